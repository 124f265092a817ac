"""Three members fall silent at once, and `why` of the lost quorum names just one, whose renewal would have changed nothing.

A quorum needs two of three leases of 3 s. All three stop after the same tick. `why r-0 'quorum()' --from` is complete, and names
r-2's last beat, tested and with `ran_out`, and the tick. With r-2 alone renewing the quorum is lost all the same, and r-1 and r-3 are no different.

Right (P83, P85; causes.md: "Each renewal that ran out and mattered"): all three are named.
Cause (read, not traced): the trail has one lapse, which `pass_lapses` calls tested with its tick. `renewals_that_mattered` tries each
other one alone, and never together with that one.
CONTROL=1 has r-1 go on. Both of the others are then named.
"""

import os
import time

from _answer import answered, give, held, instant, verdict
from _user import LEASES
from harness import cluster, expect, root_causes, unstaged

CONTROL = os.environ.get("CONTROL") == "1"
RULES = (
    LEASES
    + """derived quorum(-> on: int).
rule most: quorum(1) :- ttl(_), N = count live(_), N >= 2.
"""
)

with cluster(5, rules=RULES) as lab:
    give(lab, "r-0", "+member(r-1, 9)", "+member(r-2, 5)", "+member(r-3, 3)", "+ttl(3)")
    for member in "123":
        give(lab, f"r-{member}", "+store(r-0)")
    for tick, members in enumerate(["123"] * 6 + ["1" if CONTROL else ""] * 7, 100):
        if tick == 103:
            start = instant()
        for member in members:
            give(lab, f"r-{member}", f"+beat({tick})")
        time.sleep(0.1)
        give(lab, "r-0", f"+clock({tick})")
        time.sleep(1)
    if held(lab, "r-0", "quorum()"):
        unstaged("the quorum stands")
    answer = answered(lab, "why", "r-0", "quorum()", "--from", start)
    print(verdict(answer))
    named = {it["node"] for it in root_causes(answer)}
    expect(
        named >= {"r-2", "r-3"} | (set() if CONTROL else {"r-1"}), "a silent member is not named"
    )
