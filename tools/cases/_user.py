"""For the cases from everyday use: the switch for a control run, the times in an answer, and a feed."""

from __future__ import annotations

import os
from datetime import datetime

from harness import Json

CONTROL = os.environ.get("CONTROL") == "1"


def seconds(stamp: str) -> float:
    return datetime.fromisoformat(stamp.replace("Z", "+00:00")).timestamp()


def root(answer: Json) -> Json:
    return next(vertex for vertex in answer["vertices"] if vertex["id"] == answer["root"])


def waited(answer: Json, kind: str | None = None) -> int:
    """The milliseconds that `why-late` accounts for."""
    return sum(wait["ms"] for wait in answer.get("waits", []) if kind in (None, wait["kind"]))


# A member is live while its last heartbeat is at most `ttl` ticks old. The live member of the highest rank leads.
LEASES = """
input store(peer: node).
input beat(-> tick: int).
input clock(-> tick: int).
input ttl(-> ticks: int).
input member(peer: node -> rank: int).
message renew(peer: node -> tick: int).
derived live(peer: node).
derived leader(-> peer: node, rank: int) prefer max rank.
rule send: renew(Store, Tick) :- store(Store), beat(Tick).
rule alive: live(Peer) :- member(Peer, _), renew(Peer, Tick), ttl(Ttl), clock(Now), Now <= Tick + Ttl.
rule lead: leader(Peer, Rank) :- live(Peer), member(Peer, Rank).
"""

# r-0 lists a pod of a worker while its probe passes and it is not cordoned. r-3 copies that list.
