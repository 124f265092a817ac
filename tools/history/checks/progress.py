"""A failure may cost time, but only so much."""

from ..record import QUESTIONS, TOO_OLD, WRITES, Call, History, seconds
from ..timeline import SILENCING, Timeline
from . import HORIZON_S, Findings

#: How long a witness may be silent before another has taken its place in the seal.
REPLACEMENT_S = 15
COPIES = 3


def nodes_come_back(history: History) -> Findings:
    """A correct node that is in reach of a quorum is sealed within 10 s of now."""
    timeline = Timeline(history)
    for status in _with_quorum(timeline):
        lost = timeline.troubled(status.machine, status.start, status.end)
        for row in status.reply.get("nodes", []):
            if history.is_correct(row["name"]) and row["name"] not in lost:
                held = status.start - seconds(row["sealed_until"]) <= HORIZON_S
                yield None if held else f"[{status}] has {row['name']} at {row['sealed_until']}"


def copies_return_to_three(history: History) -> Findings:
    """A working node has three witnesses, and none that has been gone for 15 s."""
    timeline = Timeline(history)
    for status in _with_quorum(timeline):
        lost = timeline.troubled(status.machine, status.start, status.end)
        gone: set[str] = set()
        for fault in timeline.during(status.start, status.end):
            if fault.covers(status.start - REPLACEMENT_S, status.end):
                gone |= timeline.cut_off(status.machine, fault)
                gone |= timeline.nodes_of(fault.targets if fault.kind in SILENCING else [])
        for row in status.reply.get("nodes", []):
            if history.is_correct(row["name"]) and row["name"] not in lost:
                held = len(set(row["witnesses"]) - gone - {row["name"]}) >= COPIES
                yield None if held else f"[{status}] has {row['name']} with {row['witnesses']}"


def service_goes_on(history: History) -> Findings:
    """With a quorum in reach, every question gets an answer, even if a partial one."""
    timeline = Timeline(history)
    for call in history.of(*QUESTIONS, "audit"):
        if call.code != TOO_OLD and timeline.is_sealing(call):
            yield None if call.reply else f"[{call}] failed: {call.error}"


def writes_go_on(history: History) -> Findings:
    """A running node confirms every write while a quorum is in reach."""
    timeline = Timeline(history)
    for call in history.of(*WRITES):
        node = call.args["node"]
        is_running = node not in timeline.troubled(call.machine, call.start, call.end)
        if is_running and history.is_correct(node) and timeline.is_sealing(call):
            yield None if call.reply else f"[{call}] failed: {call.error}"


def _with_quorum(timeline: Timeline) -> list[Call]:
    return list(filter(timeline.is_sealing, timeline.statuses))
