"""`why` of a failover omits that the successor only came, or came back, within the window.

r-1 leads on a lease of 3 s. Within the window, r-2 gives its first beat ever, and goes on. Then r-1 falls silent, and r-2 leads.
`why r-0 'leader()' --from` is complete, and names r-1's last beat and the tick, and nothing at r-2. With just those changes, nobody leads.
The same if r-2 had lapsed before the window and came back in it. 0.6.0 omits it too.

Right (P83: the named changes together give the new value; causes.md: "the new value needs it"): a beat of r-2 is a cause.
Cause: `find_overdue` (explain/src/deadlines.rs) drops every steady beat of another member as `routine`, without asking whether that
member's lease stood at the window's start.
CONTROL=1 has r-2 beat just once, shortly before the failover. It is then named.
"""

import os
import time

from _answer import answered, give, held, instant, verdict
from _user import LEASES
from harness import cluster, expect, root_causes, unstaged

CONTROL = os.environ.get("CONTROL") == "1"

with cluster(5, rules=LEASES) as lab:
    give(lab, "r-0", "+member(r-1, 9)", "+member(r-2, 5)", "+ttl(3)")
    for member in "12":
        give(lab, f"r-{member}", "+store(r-0)")
    plan = ["1"] * 9 + ["", "", "2", "", ""] if CONTROL else ["1"] * 5 + ["12"] * 4 + ["2"] * 5
    for tick, members in enumerate(plan, 100):
        if tick == 103:
            start = instant()
        for member in members:
            give(lab, f"r-{member}", f"+beat({tick})")
        time.sleep(0.1)
        give(lab, "r-0", f"+clock({tick})")
        time.sleep(1)
    if "r-2" not in held(lab, "r-0", "leader()"):
        unstaged("r-2 does not lead")
    answer = answered(lab, "why", "r-0", "leader()", "--from", start)
    print(verdict(answer))
    expect(
        any(it["node"] == "r-2" for it in root_causes(answer)),
        "no cause is at r-2, which had never beaten before the window",
    )
