"""A standby whose node crashed and came back, and whose application stayed silent, is named by no `why` of the outage.

r-1 leads and r-2 stands by, on leases of 3 s. r-2's node is killed, and started 7 s later; its application never beats again.
Then r-1 falls silent, and nobody leads. `why r-0 'leader()' --from` a time before both is complete, and names nothing at r-2:
neither its last beat nor the reset. With r-2 renewing, r-2 would lead. `why-not` has the beat, but without `ran_out` and after the tick.
A pause of r-2 for 7 s does the same (PAUSE=1). 0.6.0 omits it too: this is oncall_silent_standby_is_never_named with an ordinary crash.

Right (P85, P11; causes.md: "That includes a standby that fell silent earlier"): a cause at r-2.
Cause (read, not traced): after the link's return, r-0 believes the old `renew` anew, which is after the tick at which it ran out.
`Overdue::behind` (lookups/.../trail/deadline.rs) seeks the crossing only `since` that record, and finds none.
CONTROL=1 leaves r-2's node running.
"""

import os
import time

from _answer import answered, give, held, instant, verdict
from _user import LEASES
from harness import cluster, expect, root_causes, unstaged

CONTROL = os.environ.get("CONTROL") == "1"
PAUSE = os.environ.get("PAUSE") == "1"

with cluster(5, rules=LEASES) as lab:
    give(lab, "r-0", "+member(r-1, 9)", "+member(r-2, 5)", "+ttl(3)")
    for member in "12":
        give(lab, f"r-{member}", "+store(r-0)")
    for tick, members in enumerate(["12"] * 5 + ["1"] * 10 + [""] * 7, 100):
        if tick == 103:
            start = instant()
        if tick == 105 and not CONTROL:
            (lab.pause if PAUSE else lab.kill)("r-2")
        if tick == 112 and not CONTROL:
            (lab.resume if PAUSE else lab.start)("r-2")
        for member in members:
            give(lab, f"r-{member}", f"+beat({tick})")
        give(lab, "r-0", f"+clock({tick})")
        time.sleep(1)
    if held(lab, "r-0", "leader()"):
        unstaged("somebody still leads")
    answer = answered(lab, "why", "r-0", "leader()", "--from", start)
    print(verdict(answer))
    expect(
        any("r-2" in it["node"] + it["tuple"] for it in root_causes(answer)),
        "no cause is at the standby",
    )
