"""`why-not` of a lapsed standby that was then removed names neither the removal nor its lapse, and has no cure.

r-1, r-2 and r-3 rank in that order, on leases of 3 s. r-2 falls silent, later r-1, and r-3 leads. Then r-0 drops `member(r-2)`.
`why-not r-0 'leader(r-2, _)'` is complete. It names r-1's lapse, which only helped, the latest tick, and the ABSENCE of
`member(r-2)`, as if that had never been given. It lists no cure, although putting the member back and a beat of r-2 is one.

Right (P11, P84, P85): the drop of `member(r-2, 5)` and r-2's last beat are causes.
Cause: not traced. See also f6-why_not_blames_a_lapse_that_helped.
CONTROL=1 has r-1 never take part.
"""

import os
import time

from _answer import answered, give, verdict
from _user import LEASES
from harness import cluster, expect, root_causes

CONTROL = os.environ.get("CONTROL") == "1"
with cluster(5, rules=LEASES) as lab:
    give(lab, "r-0", "+member(r-1, 9)", "+member(r-2, 5)", "+member(r-3, 3)", "+ttl(3)")
    for member in "123":
        give(lab, f"r-{member}", "+store(r-0)")
    for tick, members in enumerate(["123"] * 4 + ["13"] * 5 + ["3"] * 6, 100):
        for member in members.strip("1" if CONTROL else ""):
            give(lab, f"r-{member}", f"+beat({tick})")
        time.sleep(0.1)
        give(lab, "r-0", f"+clock({tick})")
        if tick == 113:
            give(lab, "r-0", "-member(r-2)")
        time.sleep(1)
    answer = answered(lab, "why-not", "r-0", "leader(r-2, _)")
    causes = root_causes(answer)
    print(
        [(it["node"], it["kind"], it["tuple"], it.get("tested")) for it in causes],
        answer.get("cure"),
        answer.get("limits"),
    )
    expect(
        any(it["kind"] == "retract" for it in causes) and any(it["node"] == "r-2" for it in causes),
        verdict(answer),
    )
