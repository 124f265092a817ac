"""`why-not` of a lease that ran out, and whose holder was then banned, omits the holder's silence and gives no cure. 0.6.0 names it.

r-1 renews a lease at r-0 19 times, a second apart, and stops. It runs out at clock(22). Two seconds later r-0 bans r-1.
`why-not r-0 'live(db, r-1)'` is complete, and names the ban and the tick. r-1 is not a cause, and nothing has `ran_out`.
0.6.0 names "r-1 put want(db, 21), which ran out" first, and then the ban. So does this build after only 9 renewals (RENEWALS=9),
with the cure "r-1 puts want, r-0 drops ban".

Right (P10, P11, P85; causes.md: "each renewal that ran out and mattered"): r-1's last renewal is a cause.
Cause: not traced. The builds 0afad844 and 50516029 have it too, so it is older than 766a3f3e.
CONTROL=1 gives no ban.
"""

import os
import time

from _lost import Stream
from harness import cluster, expect, root_causes

CONTROL = os.environ.get("CONTROL") == "1"
RENEWALS = int(os.environ.get("RENEWALS", 19))
RULES = """
input server(peer: node).
input want(lock: text -> until: int).
input client(peer: node).
input ban(peer: node).
input clock(-> now: int).
message renew(peer: node, lock: text -> until: int).
derived live(lock: text, peer: node).
rule ask: renew(Server, Lock, Until) :- server(Server), want(Lock, Until).
rule alive: live(Lock, Peer) :- client(Peer), renew(Peer, Lock, Until), clock(Now), Now <= Until, not ban(Peer).
"""

with cluster(4, rules=RULES) as lab:

    def write(node: str, **change: str) -> None:
        Stream(lab.dir / "sockets" / node).write([change], until="logged")

    write("r-0", put="client(r-1)")
    write("r-1", put="server(r-0)")
    for tick in range(RENEWALS + 7):
        write("r-0", put=f"clock({tick})")
        if tick < RENEWALS:
            write("r-1", put=f"want(db, {tick + 3})")
        if tick == RENEWALS + 5 and not CONTROL:
            write("r-0", put="ban(r-1)")
        time.sleep(1)
    print(lab.run("why-not", "r-0", "live(db, r-1)").stdout)
    answer = lab.ask("why-not", "r-0", "live(db, r-1)")
    causes = [(it["node"], it["tuple"]) for it in root_causes(answer)]
    expect(
        answer["exit"] or any(node == "r-1" for node, _ in causes),
        f"a complete answer names only {causes}",
    )
