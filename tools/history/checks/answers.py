"""The past holds still, no false green, and no silent gaps."""

from collections import defaultdict
from itertools import pairwise

from ..record import SETTLE, TOO_NEW, TOO_OLD, Call, History, Vertex
from ..tuples import Advert, Link, Route
from . import Findings

LISTS = ("root", "tuples", "nodes", "changes", "change_count", "outcome")
RECORDS = {"input", "retract", "choice", "appear", "replace", "disappear", "send", "receive"}


def complete_answers_agree(history: History) -> Findings:
    """Complete answers to one question have one digest, and say the same under it."""
    for first, *later in _complete_by_question(history).values():
        for answer in later:
            if answer.reply["digest"] != first.reply["digest"]:
                yield f"[{answer}] has another digest than [{first}]"
            elif _content(answer) != _content(first):
                yield f"[{answer}] differs from [{first}] under one digest"
            else:
                yield None


def statuses_hold_still(history: History) -> Findings:
    """Of two complete answers, one trusts a vertex less only if it shows a further fault."""
    for first, *later in _complete_by_question(history).values():
        for answer in later:
            pairs = (first, answer), (answer, first)
            lower = [b for a, b in pairs if _fixed(a) - _verified(b) and _faults(b) <= _faults(a)]
            yield f"[{first}] and [{answer}] verify different vertices" if lower else None


def causes_hold_still(history: History) -> Findings:
    """Clean answers to one question give the same root causes, direct or through any cache."""
    for answers in _complete_by_question(history).values():
        for first, answer in pairwise(one for one in answers if one.clean):
            held = first.reply["root_causes"] == answer.reply["root_causes"]
            yield None if held else f"[{first}] and [{answer}] give different root causes"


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


def asking_again_only_fills_in(history: History) -> Findings:
    """What a partial answer verified is part of the complete one."""
    complete = _complete_by_question(history)
    for answer in history.answers():
        if not answer.complete and answer.question in complete:
            whole = complete[answer.question][0]
            extra = sorted(_fixed(answer) - {vertex.id for vertex in whole.vertices})
            yield f"[{answer}] verified {extra[:3]}, which [{whole}] lacks" if extra else None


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
    for call in (call for call in history.calls if call.verb != SETTLE):
        expected = {0} if call.reply else {1, TOO_NEW, TOO_OLD}
        if call.reply.get("horizon_state") == "stale":
            expected = {TOO_NEW}
        if "complete" in call.reply and not call.through_gateway:
            kinds = {fault["kind"] for fault in call.reply["faults"]}
            expected = {4 if "lied" in kinds else 0 if call.clean else 3}
            doubted = {vertex.id for vertex in call.vertices if vertex.status != "verified"}
            # What lies outside the digest does not change the exit code.
            if call.complete and not kinds and doubted and doubted <= call.late_trails:
                expected = {0, 3}
        yield None if call.code in expected else f"[{call}] exited with {call.code}: {call.error}"


def verified_steps_follow(history: History) -> Findings:
    """A verified route adds up from its causes, and a verified receive is what was sent."""
    for answer in history.answers():
        by_id = {vertex.id: vertex for vertex in answer.vertices}
        for vertex in answer.vertices if answer.verb == "why" else []:
            causes = [by_id[cause] for cause in vertex.causes if cause in by_id]
            if vertex.status == "verified" and causes:
                held = _follows(vertex, causes, partial=not answer.complete)
                yield None if held else f"[{answer}] verified {vertex} from {causes}"


def verified_is_connected(history: History) -> Findings:
    """A path of verified vertices leads from the question to each verified cause."""
    for answer in history.of("why"):
        if not answer.vertices:
            continue
        verified = {v.id: v for v in answer.vertices if v.status == "verified"}
        bursts = answer.reply.get("bursts", [])
        waiting = [answer.reply["root"], *(b[end] for b in bursts for end in ("first", "last"))]
        while waiting:
            if vertex := verified.pop(waiting.pop(), None):
                waiting += vertex.causes
                if vertex.kind == "reset":
                    waiting += [v.id for v in verified.values() if _is_undelivered(v, vertex)]
        stray = sorted({*verified, *(set(answer.reply["root_causes"]) - _verified(answer))})
        yield f"[{answer}] trusts {stray[:3]} with no verified path" if stray else None


def _is_undelivered(send: Vertex, reset: Vertex) -> bool:
    is_to_it = send.kind == "send" and f"(to {reset.node}," in send.tuple
    return is_to_it and reset.tuple == f"reset({send.node})" and send.time <= reset.time


def _follows(vertex: Vertex, causes: list[Vertex], *, partial: bool) -> bool:
    route, told = Route.parse(vertex.tuple), Advert.parse(vertex.tuple)
    if vertex.kind == "receive" and told:
        sends = [c for c in causes if c.kind == "send" and c.status == "verified"]
        wanted = told._replace(peer=vertex.node)
        return all(s.node == told.peer and Advert.parse(s.tuple) == wanted for s in sends)
    if vertex.kind not in ("appear", "replace") or not route or partial:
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


def _complete_by_question(history: History) -> dict[str, list[Call]]:
    groups = defaultdict(list)
    for answer in history.answers():
        if answer.complete:
            groups[answer.question].append(answer)
    return groups


def _content(answer: Call) -> object:
    graph = [(vertex[:5], vertex.trigger, vertex.causes) for vertex in _digested(answer)]
    bursts = [{**burst, "causes": None} for burst in answer.reply.get("bursts", [])]
    return graph, bursts, [answer.reply[name] for name in LISTS]


def _faults(answer: Call) -> set[tuple[str, str]]:
    """An answer lists one fault for each offence of a node. Further ones show only as vertices."""
    listed = {(fault["node"], fault["summary"]) for fault in answer.reply["faults"]}
    return listed | {(v.node, v.id) for v in answer.vertices if v.status == "faulty"}


def _digested(answer: Call) -> list[Vertex]:
    """Leads, and withdrawals behind a reset, come after these. A later seal may add some."""
    return answer.vertices[: answer.reply.get("digested")]


def _fixed(answer: Call) -> set[str]:
    return _verified(answer) & {vertex.id for vertex in _digested(answer)}


def _verified(answer: Call) -> set[str]:
    return {vertex.id for vertex in answer.vertices if vertex.status == "verified"}
