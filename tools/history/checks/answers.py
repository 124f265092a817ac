"""No false green, and no silent gaps."""

from itertools import pairwise
from math import inf

from ..record import (
    QUESTIONS,
    READ_BACK,
    SUBMIT,
    TOO_NEW,
    TOO_OLD,
    WRITES,
    Call,
    History,
    Json,
    Vertex,
    rfc3339,
    seconds,
)
from ..tuples import Advert, Link, Route, key, topic
from . import Findings
from .bursts import QUIET_S

COMMANDS = (*QUESTIONS, *WRITES, READ_BACK, SUBMIT, "status", "faults", "audit", "changes")
CHANGES_OF_ONE_KEY = (
    *({"input", "retract"}, {"choice", "retract"}, {"appear", "replace", "disappear"}),
    *({"send"}, {"receive", "disappear"}),
)
RECORDS = {kind for kinds in CHANGES_OF_ONE_KEY for kind in kinds}


def records_hold_still(history: History) -> Findings:
    """One record reads the same in every answer that shows it, partial ones included."""
    seen: dict[str, tuple[Vertex, Call]] = {}
    for answer in history.answers():
        for vertex in answer.vertices:
            if vertex.kind in RECORDS:
                old, source = seen.setdefault(vertex.id, (vertex, answer))
                if source is not answer:
                    held = old[:5] == vertex[:5]
                    yield None if held else f"{old} in [{source}] is {vertex} in [{answer}]"


def gaps_are_listed(history: History) -> Findings:
    """An answer is partial exactly if it lists a gap, and no vertex lacks its causes unsaid."""
    for answer in history.answers():
        ids = {vertex.id for vertex in answer.vertices}
        gaps = answer.reply["missing"]
        problems = ["says neither"] if answer.complete == bool(gaps) else []
        problems += [f"has a gap {gap}" for gap in gaps if gap["under"] not in {None, *ids}]
        for vertex in answer.vertices:
            if vertex.status != "verified" and not vertex.reason:
                problems.append(f"gives no reason for {vertex.id}")
            if answer.verb != "effects" and not set(vertex.causes) <= ids:
                problems.append(f"lacks a cause of {vertex.id}")
            ends = vertex.kind == "receive" and not vertex.causes and answer.verb == "why"
            if ends and answer.complete and not answer.reply["faults"]:
                problems.append(f"ends at the receive {vertex.id}")
        yield f"[{answer}] {problems[0]}" if problems else None


def exit_codes_match(history: History) -> Findings:
    """No command crashes or hangs, and an answer's exit code says what the answer does."""
    for call in history.of(*COMMANDS):
        expected = {0} if call.reply else {1, TOO_NEW, TOO_OLD}
        if call.reply.get("horizon_state") == "stale":
            expected = {TOO_NEW}
        if "complete" in call.reply and not call.through_gateway:
            expected = {due_code(call)}
        yield None if call.code in expected else f"[{call}] exited with {call.code}: {call.error}"


def due_code(answer: Call) -> int:
    has_a_liar = any(fault["kind"] == "lied" for fault in answer.bearing_faults)
    return 4 if has_a_liar else 0 if answer.clean else 3


def verified_steps_follow(history: History) -> Findings:
    """A verified route adds up from its causes, and a verified receive is what was sent.

    Causes that are folded are taken from any other answer that shows them.
    """
    shown = {v.id: v for answer in history.answers() for v in answer.vertices}
    for answer in history.answers():
        by_id = {vertex.id: vertex for vertex in answer.vertices}
        for vertex in answer.vertices if answer.verb == "why" else []:
            causes = [by_id[cause] for cause in vertex.causes if cause in by_id]
            if vertex.status == "verified" and causes:
                if vertex.folded_causes and vertex.id != answer.reply["root"]:
                    held = _fell_back(vertex, causes) and _adds_up(vertex, shown, history)
                else:
                    held = _follows(vertex, causes)
                yield None if held else f"[{answer}] verified {vertex} from {causes}"


def verified_is_connected(history: History) -> Findings:
    """A path of verified vertices leads from the question to each verified cause."""
    for answer in history.of("why"):
        if not answer.vertices:
            continue
        verified = {v.id: v for v in answer.vertices if v.status == "verified"}
        bursts = [*answer.reply.get("bursts", []), *_net_change(answer)]
        waiting = [answer.reply["root"], *(b[end] for b in bursts for end in ("first", "last"))]
        sound = (burst for burst in bursts if _has_verified_trail(burst["last"], answer))
        lasts = {burst["last"]: _weighed_until(burst, answer) for burst in sound}
        flaps = (burst for burst in bursts if burst["before"] == burst["after"])
        tried = (burst for burst in flaps if _has_verified_trail(burst["first"], answer))
        lasts = {burst["first"]: seconds(burst["from"]) + QUIET_S for burst in tried} | lasts
        while waiting:
            if vertex := verified.pop(waiting.pop(), None):
                waiting += vertex.causes
                waiting += [v.id for v in verified.values() if _is_compared(v, vertex)]
                if until := lasts.get(vertex.id):
                    waiting += [v.id for v in verified.values() if _is_rerun(v, vertex, until)]
                if vertex.kind == "reset":
                    waiting += [v.id for v in verified.values() if _is_undelivered(v, vertex)]
        stray = sorted({*verified, *(set(answer.reply["root_causes"]) - _verified(answer))})
        yield f"[{answer}] trusts {stray[:3]} with no verified path" if stray else None


def _net_change(answer: Call) -> list[Json]:
    """It can begin inside a burst, so its first change is a start of its own.

    It must lie in the window, alter the value, and end with a listed burst. Both its ends must be
    changes of the root's own key, at the times that it gives.
    """
    net, vertices = answer.reply.get("net_change"), {v.id: v for v in answer.vertices}
    if not net or not {answer.reply["root"], net["first"], net["last"]} <= vertices.keys():
        return []
    root, first, last = (vertices[one] for one in (answer.reply["root"], net["first"], net["last"]))
    held = (
        len({(v.node, key(v.tuple)) for v in (root, first, last)}) == 1
        and any({root.kind, first.kind, last.kind} <= kinds for kinds in CHANGES_OF_ONE_KEY)
        and (first.time, last.time) == (net["from"], net["to"])
        and any(burst["last"] == last.id for burst in answer.reply["bursts"])
        and _is_the_windows(net, answer)
    )
    return [net] if held else []


def _is_the_windows(burst: Json, answer: Call) -> bool:
    """Whether it can be the difference between the two ends of the question's window."""
    start, end = answer.args["from"], answer.args["to"]
    is_inside = start < end and start <= burst["from"] <= burst["to"] <= end
    return bool(is_inside and burst["before"] != burst["after"])


def _weighed_until(burst: Json, answer: Call) -> float:
    """A window's difference is held against all its changes, and a burst against those near it."""
    near = seconds(burst["to"]) + QUIET_S
    is_net = burst is (answer.reply.get("net_change") or answer.reply["bursts"][0])
    spans_window = is_net and _is_the_windows(burst, answer)
    return max(near, seconds(answer.args["to"])) if spans_window else near


def _is_compared(cause: Vertex, effect: Vertex) -> bool:
    """A change that is no trigger lies behind a step of its own node, or is a send to that node.

    It is about that step's prefix or job, or bears on all, or the step resets its sender.
    """
    if cause.behind != effect.id:
        return False
    is_to_it = cause.kind in ("send", "standing") and f"(to {effect.node}," in cause.tuple
    is_related = topic(cause.tuple) in (None, topic(effect.tuple))
    is_related |= effect.tuple == f"reset({cause.node})"
    return is_related and (cause.node == effect.node or is_to_it)


def _has_verified_trail(last: str, answer: Call) -> bool:
    """A change from afar leaves no steps on its way, and may have passed any step of the trail."""
    unseen = {vertex.id: vertex for vertex in answer.vertices}
    step = unseen.pop(last, None)
    while step and step.status == "verified":
        step = unseen.pop(step.trigger or "", None)
    return step is None


def _is_rerun(cause: Vertex, last: Vertex, until: float) -> bool:
    """A rerun finds changes and untaken sends at any node, and puts them behind a burst's end.

    Each is about the burst's prefix or job, or bears on all, and is no later than `until`.
    """
    if cause.behind != last.id or cause.kind not in ("input", "retract", "choice", "reset", "send"):
        return False
    return topic(cause.tuple) in (None, topic(last.tuple)) and cause.time <= rfc3339(until)


def _is_undelivered(send: Vertex, reset: Vertex) -> bool:
    is_to_it = send.kind == "send" and f"(to {reset.node}," in send.tuple
    return is_to_it and reset.tuple == f"reset({send.node})" and send.time <= reset.time


def _fell_back(vertex: Vertex, causes: list[Vertex]) -> bool:
    """Only its trigger is shown."""
    route = Route.parse(vertex.tuple)
    if vertex.kind != "replace" or not route or [cause.id for cause in causes] != [vertex.trigger]:
        return False
    is_related = causes[0].node == vertex.node and topic(causes[0].tuple) in (None, route.prefix)
    return is_related and route.path[:2] in ((vertex.node, route.hop), (route.hop,))


def _adds_up(vertex: Vertex, shown: dict[str, Vertex], history: History) -> bool:
    """Whether a route follows from its folded causes, or else from the true links of its path.

    A liar's links are what it says. `a_false_route_names_a_liar` judges a path through one.
    """
    ids, route = [*vertex.causes, *(vertex.folded_causes or [])], Route.parse(vertex.tuple)
    if all(one in shown for one in ids):
        return _follows(vertex, [shown[one] for one in ids])
    costs = history.setup.costs
    if not (route and costs and all(map(history.is_correct, route.path))):
        return True
    return route.cost == sum(costs.get(a, {}).get(b, inf) for a, b in pairwise(route.path))


def _follows(vertex: Vertex, causes: list[Vertex]) -> bool:
    route, told = Route.parse(vertex.tuple), Advert.parse(vertex.tuple)
    if vertex.kind == "receive" and told:
        sends = [c for c in causes if c.kind == "send" and c.status == "verified"]
        wanted = told._replace(peer=vertex.node)
        return all(s.node == told.peer and Advert.parse(s.tuple) == wanted for s in sends)
    if vertex.kind not in ("appear", "replace") or not route:
        return True
    if route.hop == vertex.node:
        origin = any(cause.tuple == f"originate({route.prefix})" for cause in causes)
        return origin and route.cost == 0 and route.path == (vertex.node,)
    adverts = {Advert.parse(cause.tuple) for cause in causes}
    links = filter(None, (Link.parse(cause.tuple) for cause in causes))
    return route.path[0] == vertex.node and any(
        Advert(route.hop, route.prefix, route.cost - link.cost, route.path[1:]) in adverts
        for link in links
        if link.peer == route.hop
    )


def _verified(answer: Call) -> set[str]:
    return {vertex.id for vertex in answer.vertices if vertex.status == "verified"}
