"""`history` of an address ends on a route that no longer stands, and never shows the one that took over (P58).

r-4 has 10.4.0.0/16 and a default route, both through r-1. The /16 is filtered on the other path. The link to r-1 is cut, so the
address falls back to the default route, which now costs 11 in place of 3. `get` and `why` show that. `history r-4 10.4.1.1` is
complete, and lists: the default route appeared at cost 3, the /16 appeared, the /16 disappeared. So the address seems to use the
default route at cost 3, through the link that was cut. The change of the default route is left out, since the /16 still hid it.
CONTROL=1 lets the /16 go before the link is cut.

Right: the route that the address has at the window's end is somewhere in the answer.
"""

import json
import time

from _answer import DIAMOND, PREFIX, answered, held, settle
from _user import CONTROL
from harness import cluster, expect

with cluster(DIAMOND) as lab:
    lab.do("put", "r-2", f"deny(r-3, {PREFIX})")
    lab.do("put", "r-0", "originate(0.0.0.0/0)")
    time.sleep(1)
    lab.do("put", "r-0", f"originate({PREFIX})")
    time.sleep(1)
    if CONTROL:
        lab.do("drop", "r-0", f"originate({PREFIX})")
        time.sleep(1)
    lab.do("drop", "r-1", "link(r-3)")
    settle(lab, "r-4", "10.4.1.1", "r-2")
    route, answer = held(lab, "r-4", "10.4.1.1"), answered(lab, "history", "r-4", "10.4.1.1")
    listed = [f"{it['change']} {it['tuple']}" for it in answer["changes"]]
    expect(
        route in json.dumps(answer),
        f"the address has {route}, and its history (exit {answer['exit']}) is {listed}",
    )
