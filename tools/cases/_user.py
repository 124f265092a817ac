"""For the cases from everyday use: the switch for a control run, the times in an answer, and a feed."""

from __future__ import annotations

import json
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import datetime

from harness import Json, Lab, unstaged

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
ENDPOINTS = """
feed agent.
observed probe(pod: text -> state: text) from agent.
observed worker(peer: node) from agent.
observed cordon(pod: text) from agent.
observed endpoint(pod: text) from agent.
observed server(-> peer: node) from agent.
observed backend(pod: text) from agent.
explain listing: endpoint(Pod) :- worker(Peer), probe(Pod, "ok") at Peer, not cordon(Pod).
explain copy: backend(Pod) :- server(Peer), endpoint(Pod) at Peer.
"""


@contextmanager
def feeds(lab: Lab, nodes: int = 4) -> Iterator[Callable[..., None]]:
    """Runs the feed `agent` at each node. Gives `see(node, *changes)`, where a change is `+tuple` or `-key`."""
    since, lock, over, apps, sent = (
        int(time.time() * 1000),
        threading.Lock(),
        threading.Event(),
        {},
        {},
    )
    for node in (f"r-{n}" for n in range(nodes)):
        app = socket.socket(socket.AF_UNIX)
        app.settimeout(60)
        app.connect(str(lab.dir / "sockets" / node))
        apps[node], sent[node] = (app, app.makefile()), 0

    def send(node: str, *changes: str) -> None:
        with lock:
            sent[node] += 1
            batch = [{"put" if change[0] == "+" else "drop": change[1:]} for change in changes]
            lease = {"feed": "agent", "since": since, "sequence": sent[node]}
            line = {
                "id": sent[node],
                "changes": batch,
                "seen": int(time.time() * 1000),
                "lease": lease,
            }
            apps[node][0].sendall(json.dumps(line).encode() + b"\n")
            for reply in map(json.loads, apps[node][1]):
                if reply["type"] == "error" or reply.get("rejected"):
                    unstaged(f"{node} refuses {changes}: {reply}")
                if reply["type"] == "logged":
                    return

    def see(node: str, *changes: str) -> None:
        send(node, *changes)
        time.sleep(0.1)

    def renew() -> None:
        while not over.wait(0.3):
            for node in apps:
                send(node)

    renewer = threading.Thread(target=renew, daemon=True)
    renewer.start()
    try:
        see("r-0", "+worker(r-1)")
        see("r-3", "+server(r-0)")
        time.sleep(6)
        yield see
    finally:
        over.set()
        renewer.join()
