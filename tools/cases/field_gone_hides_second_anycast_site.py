"""Two real routers announce one anycast prefix, and `why-not --gone` names only the one in use (P11, P62).

r-0 and r-1 both have `network 10.4.0.0/16` and peer with r-2, which passes the best path on to r-3. `why-not r-3 --gone` is complete, exits 0, and names
one site and its sessions, all with `tested`. The other site is in no vertex, although r-2's `heard` has its path. After the named site has withdrawn,
the route still stands. Under the standard rules the same question names both (report_gone_hides_other_origin). Control: only r-0 has the prefix.

Right: each site that has the prefix is a cause.
Cause: `Inquiry::follow_holders` in explain/src/observed/stays.rs follows only the grounds of the value that stands, and not others that would give the key.
"""

import time

from _answer import PREFIX, answered, verdict
from _feed import CONTROL, routers
from _field import edit, start_frr
from harness import expect, root_causes

SITES = [0] if CONTROL else [0, 1]

with routers([(0, 2), (1, 2), (2, 3)]) as net:
    start_frr(
        net,
        {
            site: f" network 10.{50 + site}.0.0/16\n" + f" network {PREFIX}\n" * (site in SITES)
            for site in (0, 1)
        },
    )
    for site in SITES:
        net.settle(2, f"heard({PREFIX}, 192.0.2.{4 * site + 1})")
    net.settle(3, f"route({PREFIX})")
    time.sleep(6)
    answer = answered(net.lab, "why-not", "r-3", PREFIX, "--gone")
    named = [
        site for site in SITES if any(cause["node"] == f"r-{site}" for cause in root_causes(answer))
    ]
    for site in named:
        edit(net, site, "address-family ipv4 unicast", f"no network {PREFIX}")
    time.sleep(4)
    stands = "10.4.0.0" in net.vtysh(3, "show bgp ipv4 unicast")
    expect(not stands, f"the route stands after every named site has withdrawn; {verdict(answer)}")
