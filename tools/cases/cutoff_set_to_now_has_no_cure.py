"""An operator's cutoff that was set to the present time is taken for a clock, and `why-not` loses its only cure. New.

`fresh(N) :- build(N, B), cutoff(Q), B >= Q`, as for "revoke all that was issued before now". The operator moves `cutoff` once,
from 1,000 s ago to now. `why-not fresh(a)` names that put, but has no CURE and no LIMIT. 0.6.0 and 50516029 say "puts cutoff(OLD)".

Right (P82): the cure that takes the operator's one edit back.
Cause: `may_tell_time && pace.tells_time()` in `turns_a_clock_back` (explain/src/absences/trials/testing/vetting.rs, 766a3f3e)
no longer asks whether the number is routine.
CONTROL=1 moves the cutoff to a day ahead.
"""

import os
import time

from harness import cluster, expect

AHEAD = 86_400 if os.environ.get("CONTROL") == "1" else 0
RULES = """
input cutoff(-> at: int).
input build(name: text -> at: int).
derived fresh(name: text).
rule recent: fresh(N) :- build(N, B), cutoff(Q), B >= Q.
"""

with cluster(4, rules=RULES) as lab:
    now = int(time.time())
    lab.do("put", "r-1", f"build(a, {now - 500})", f"cutoff({now - 1000})")
    time.sleep(1)
    lab.do("put", "r-1", f"cutoff({int(time.time()) + AHEAD})")
    print(lab.run("why-not", "r-1", "fresh(a)").stdout)
    answer = lab.ask("why-not", "r-1", "fresh(a)")
    expect(
        answer["exit"] or answer.get("cure"),
        "a complete answer has no cure for one edit of an operator",
    )
