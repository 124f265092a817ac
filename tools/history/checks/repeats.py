"""One question has one answer, whoever asks it and whenever."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from ..record import Call, History, Vertex
from ..timeline import CHANGE_THE_KEY, Timeline
from . import Findings
from .answers import due_code

LISTS = ("root", "tuples", "nodes", "changes", "change_count", "outcome")
RANK = {"faulty": 0, "unverified": 1, "verified": 2}
#: How long evidence that one asker has may take to reach every other.
SPREAD_S = 5


def complete_answers_agree(history: History) -> Findings:
    """Complete answers to one question have one digest, and say the same under it."""
    for first, answer in _pairs(history):
        if answer.reply["digest"] != first.reply["digest"]:
            yield f"[{answer}] has another digest than [{first}]"
        elif _content(answer) != _content(first):
            yield f"[{answer}] differs from [{first}] under one digest"
        else:
            yield None


def leads_hold_still(history: History) -> Findings:
    """They also have the same vertices outside the digest."""
    for first, answer in _pairs(history):
        other = set(_graph(first.vertices)) ^ set(_graph(answer.vertices))
        yield f"[{first}] and [{answer}] differ in {sorted(other, key=str)[:2]}" if other else None


def statuses_hold_still(history: History) -> Findings:
    """A status changes only with new evidence, which lowers it, and whoever was named stays so."""
    for before, after, is_news in _with_evidence(history):
        was = {vertex.id: RANK[vertex.status] for vertex in before.vertices}
        moves = {v.id: RANK[v.status] - was[v.id] for v in after.vertices if v.id in was}
        wrong = [name for name, move in moves.items() if move > 0 or (move and not is_news)]
        wrong += sorted(_named(before) - _named(after))
        yield f"[{before}] and then [{after}] judge {wrong[:3]} otherwise" if wrong else None


def causes_hold_still(history: History) -> Findings:
    """So do root causes, which new evidence can only take away."""
    for before, after, is_news in _with_evidence(history):
        old, new = before.reply["root_causes"], after.reply["root_causes"]
        held = old == new or (is_news and set(new) <= set(old))
        yield None if held else f"[{before}] has the root causes {old}, and [{after}] has {new}"


def exit_codes_hold_still(history: History) -> Findings:
    """So does the exit code, unless just one asking met a false reply."""
    for before, after, is_news in _with_evidence(history):
        old, new = (
            due_code(one) if one.through_gateway else one.code or 0 for one in (before, after)
        )
        met = [{f["node"] for f in one.reply["faults"]} - _named(one) for one in (before, after)]
        held = old == new or (is_news and new > old) or met[0] != met[1]
        yield None if held else f"[{before}] exits with {old}, and [{after}] with {new}"


def asking_again_only_fills_in(history: History) -> Findings:
    """What a partial answer verified is part of the complete one."""
    complete = _complete_by_question(history)
    for answer in history.answers():
        if not answer.complete and answer.question in complete:
            whole = complete[answer.question][0]
            verified = {vertex.id for vertex in answer.vertices if vertex.status == "verified"}
            extra = sorted(verified - {vertex.id for vertex in whole.vertices})
            yield f"[{answer}] verified {extra[:3]}, which [{whole}] lacks" if extra else None


def _complete_by_question(history: History) -> dict[str, list[Call]]:
    groups = defaultdict(list)
    for answer in history.answers():
        if answer.complete:
            groups[answer.question].append(answer)
    return groups


def _pairs(history: History) -> Iterator[tuple[Call, Call]]:
    for answers in _complete_by_question(history).values():
        yield from pairwise(answers)


def _with_evidence(history: History) -> Iterator[tuple[Call, Call, bool]]:
    """Each answer with the next, and whether that shows a further fault.

    The two count in the other order if evidence had no time or no quorum to spread by, or if it
    is against a key that has since been replaced.
    """
    timeline = Timeline(history)
    for before, after in _pairs(history):
        if dropped := _faults(before) - _faults(after):
            rekeyed = timeline.struck(CHANGE_THE_KEY, after.end, before.start - SPREAD_S)
            is_soon = after.start < before.end + SPREAD_S or not timeline.is_sealing(after)
            if is_soon or {node for node, _ in dropped} <= rekeyed:
                before, after = after, before
        yield before, after, bool(_faults(after) - _faults(before))


def _graph(vertices: list[Vertex]) -> list[object]:
    return [(*vertex[:5], vertex.trigger, *vertex.causes) for vertex in vertices]


def _content(answer: Call) -> object:
    graph = _graph(answer.vertices[: answer.reply.get("digested")])
    bursts = [{**burst, "causes": None} for burst in answer.reply.get("bursts", [])]
    return graph, bursts, [answer.reply[name] for name in LISTS]


def _offences(answer: Call) -> set[tuple[str, str]]:
    """Those in the logs. A false reply is a fact about one asking, and not about the past."""
    listed = {(fault["node"], fault["offence"]) for fault in answer.reply["faults"]}
    return {(node, offence) for node, offence in listed if offence != "false-reply"}


def _named(answer: Call) -> set[str]:
    return {node for node, _ in _offences(answer)}


def _faults(answer: Call) -> set[tuple[str, str]]:
    """An answer lists one fault for each offence of a node. Further ones show only as vertices."""
    return _offences(answer) | {(v.node, v.id) for v in answer.vertices if v.status == "faulty"}
