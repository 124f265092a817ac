"""The tap's session starts FRR's start-up timers, so a router that restarts draws traffic at once.

FRR has `bgp max-med on-startup 10`, and the tap's session as docs/routers.md gives it. Its bgpd restarts. The tap connects at once,
and the real neighbors come up 15 s later, as after a reboot. FRR starts the period with the first session that is established, which is
the tap's, so it is over by then. The neighbor gets the route with its ordinary MED from the first moment. `update-delay` starts in the same way.
Control: no tap runs, and the route has MED 4294967294 for its first 10 s.
Right (P65, and the manual's "never waits for it"): the tap changes nothing that the router announces, or the manual warns of these settings.
Cause: `Monitor::connect` dials as soon as the daemon listens, before any real session is up. 0.6.0 does the same.
"""

import time

from _feed import CONTROL, routers
from harness import eventually, expect, unstaged

FRR = """router bgp 65001
 bgp router-id 10.255.0.2
 no bgp network import-check
 no bgp ebgp-requires-policy
 bgp max-med on-startup 10
 neighbor 192.0.2.1 remote-as 65000
 neighbor 192.0.2.1 passive
 neighbor inquest peer-group
 neighbor inquest remote-as 65001
 bgp listen range 127.0.0.2/32 peer-group inquest
 address-family ipv4 unicast
  network 10.4.0.0/16
  neighbor inquest activate
  neighbor inquest route-reflector-client
 address-family ipv6 unicast
  neighbor inquest activate
  neighbor inquest route-reflector-client
"""
BIRD = """router id 10.255.0.1;
protocol device {}
protocol bgp peer { local 192.0.2.1 as 65000; neighbor 192.0.2.2 as 65001; connect delay time 1; connect retry time 1;
  error wait time 1, 1; ipv4 { import all; export all; }; }
"""

with routers([(0, 1)]) as net:

    def route() -> str:
        return net.birdc(0, "show", "route", "all")

    net.bird(0, BIRD)
    net.frr(1, FRR)
    if not eventually(lambda: "10.4.0.0/16" in route(), 30):
        unstaged("no route")
    if not CONTROL:
        net.tap(1, net.show_frr(1))
        if not eventually(lambda: net.get(1, "route(10.4.0.0/16)").get("tuples"), 30):
            unstaged("the tap has no session")
    net.birdc(0, "disable", "peer")
    daemon = net.processes["daemon-1"]
    daemon.kill()
    daemon.wait()
    net.spawn("daemon", 1, *daemon.args[daemon.args.index("--net") + 1 :])
    time.sleep(15)
    net.birdc(0, "enable", "peer")
    if not eventually(lambda: "10.4.0.0/16" in route(), 30):
        unstaged("the route does not come back")
    first = route()
    print(first)
    expect(
        "4294967294" in first,
        "the router has just started, and announces its route without the maximum MED",
    )
