"""Routing keeps converging, on every side of a partition."""

from collections import defaultdict
from collections.abc import Callable

from ..clients import BEACONS, LINKS
from ..record import Call, History, seconds
from ..timeline import SILENCING, Timeline
from ..tuples import Link, Route
from . import Findings

#: The 6 s for which beliefs outlive their sender, and time to converge.
CONVERGENCE_S = 10
#: How far a node with a wrong clock may be from the instant of a census.
SKEW_S = 4
#: For so long after it has stalled, a node signs heartbeats so far ahead.
UNSTEADY_S, AHEAD_S = 30, 12
STALLING = {"pause", "lost-quorum"}

Links = dict[str, dict[str, int]]


def routing_converges(history: History) -> Findings:
    """At a steady instant each correct node holds the best route that its neighbours offer.

    A liar can offer anything, so this is checked hop by hop instead of against shortest paths.
    Without liars the two are the same.
    """
    censuses: dict[str, dict[str, Call]] = defaultdict(dict)
    timeline = Timeline(history)
    for answer in history.of("find"):
        running = _sides(timeline, seconds(answer.args["to"])) or {}
        unread = [gap["node"] for gap in answer.reply.get("missing", []) if gap["node"] in running]
        if answer.reply and not any(map(history.is_correct, unread)):
            censuses[answer.args["to"]][answer.args["tuple"]] = answer
    beacons = {f"originate({prefix})" for prefix in BEACONS}
    placed = max(
        (put.end for put in history.of("put") if beacons & {*put.args["tuples"]}), default=0
    )
    for instant, answers in censuses.items():
        side_of = _sides(timeline, seconds(instant))
        if side_of is None or LINKS not in answers or seconds(instant) < placed + CONVERGENCE_S:
            continue
        links: Links = defaultdict(dict)
        for node, text in _rows(answers.pop(LINKS)):
            if link := Link.parse(text):
                links[node][link.peer] = link.cost
        signed_ahead = _signed_ahead(timeline, seconds(instant))
        for answer in answers.values():
            routes = {node: route for node, text in _rows(answer) if (route := Route.parse(text))}
            for node in filter(history.is_correct, side_of):
                hop = routes[node].hop if node in routes else node
                if hop in signed_ahead and side_of.get(hop) != side_of[node]:
                    continue
                peers = [peer for peer in links[node] if side_of.get(peer) == side_of[node]]
                problem = _misrouted(node, peers, links, routes, history.is_correct)
                yield problem and f"[{answer}] {node} {problem}"


def _misrouted(
    node: str,
    peers: list[str],
    links: Links,
    routes: dict[str, Route],
    is_correct: Callable[[str], bool],
) -> str | None:
    offers = {
        peer: Route(theirs.prefix, peer, theirs.cost + links[node][peer], (node, *theirs.path))
        for peer in filter(is_correct, peers)
        if (theirs := routes.get(peer)) and node in links[peer] and node not in theirs.path
    }
    held = routes.get(node)
    if held and held.hop != node:
        offered = held == offers.get(held.hop) if is_correct(held.hop) else held.hop in peers
        if not offered:
            return f"holds {held}, which is not on offer"
    better = [offer for offer in offers.values() if not held or offer.cost < held.cost]
    return f"holds {held}, though offered {better[0]}" if better else None


def _sides(timeline: Timeline, instant: float) -> dict[str, int] | None:
    """The side of each running node, or None if a fault came or went too lately."""
    real = timeline.real_time(instant)
    if real is None:
        return None
    start, end = real - CONVERGENCE_S - SKEW_S, real + SKEW_S
    side_of = dict.fromkeys(timeline.setup.nodes, 0)
    for fault in timeline.during(start, end):
        if not fault.covers(start, end) or not (fault.sides or fault.kind in SILENCING):
            return None
        for number, side in enumerate(fault.sides):
            side_of.update(dict.fromkeys(timeline.nodes_of(side) & side_of.keys(), number))
        for node in timeline.nodes_of(fault.targets):
            side_of.pop(node, None)
    return side_of


def _signed_ahead(timeline: Timeline, instant: float) -> set[str]:
    """The nodes that had just stalled when an outage began, while their heartbeats may last."""
    real, nodes = timeline.real_time(instant) or instant, set[str]()
    for fault in timeline.during(real, real):
        if real < fault.start + AHEAD_S + CONVERGENCE_S:
            earlier = timeline.during(fault.start - UNSTEADY_S, fault.start)
            stalls = [it for it in earlier if it.kind in STALLING and it.end <= fault.start]
            nodes |= timeline.lost_to("", stalls)
    return nodes


def _rows(answer: Call) -> list[tuple[str, str]]:
    return list(zip(answer.reply["nodes"], answer.reply["tuples"], strict=True))
