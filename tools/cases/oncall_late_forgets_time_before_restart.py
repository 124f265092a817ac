"""If a job's coordinator is down for a while, `why-late` leaves out all the time before its links were reset (P55, P87).

Sixteen tasks run in a row. After 2.4 s the coordinator is killed, and 12 s later it is started again. The workers have reset their
links meanwhile, so the tasks run again. The job is done for the first time 20 s after it was submitted. `why-late` is complete,
exits 0, and says `TOOK 12 s since` the reset, with no "at least" and no `LIMIT`. The first run and the first 6 s of the outage are in
no wait. For a job that ran for hours before the crash, hours are missing.
Under other rules, a release that a freeze held up for 16 s `TOOK 4.3 s`, with no word of the freeze, because its build server was down at the thaw.
Cause: `wait_for` in explain/src/waits.rs sets `is_over` when a receive brings back a belief that a reset took. That is meant for a
result that had been there before, but `lost_in_reset` does not ask whether the root ever stood.
CONTROL=1 kills a worker in place of the coordinator. The total is then right.

Right: the waits cover the time since the job was submitted, or the answer says that there were more.
"""

import time

from _answer import settle
from _oncall import CHAIN, complete, submit
from _user import CONTROL, root, seconds, waited
from harness import cluster, expect, unstaged

with cluster(6) as lab:
    submit(lab, CHAIN, "--no-wait")
    submitted, victim = time.time(), "r-4" if CONTROL else "r-1"
    time.sleep(2.4)
    lab.kill(victim)
    time.sleep(12)
    lab.start(victim)
    settle(lab, "r-1", "done(nightly)", "nightly")
    if lab.ask("history", "r-1", "done(nightly)")["change_count"] != 1:
        unstaged("the job had been done before")
    answer = complete(lab, "why-late", "r-1", "done(nightly)")
    took, listed = seconds(root(answer)["time"]) - submitted, waited(answer) / 1000
    expect(
        listed > took - 1 or answer.get("more_waits"),
        f"the job took {took:.1f} s, and the waits come to {listed:.1f} s (exit {answer['exit']})",
    )
