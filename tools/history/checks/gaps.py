"""A gap needs a reason that the list of faults and lies bears out."""

import re
from collections import defaultdict
from math import inf

from ..record import QUESTIONS, Call, History, Json, seconds
from ..timeline import Timeline
from . import HORIZON_S, RECOVERY_S, Findings
from .blame import HIDING


def gaps_fill_after_healing(history: History) -> Findings:
    """Once nothing has changed for 20 s, each gap is one that cannot be helped.

    So is one that calls itself permanent, at any time, unless its node is in quarantine.
    """
    timeline = Timeline(history)
    for call in history.of(*QUESTIONS, "audit"):
        faults = timeline.changing(call.start - RECOVERY_S, call.end)
        gaps = call.reply.get("missing", [])
        if faults:
            barred = timeline.struck({"quarantine"}, call.end, call.start - RECOVERY_S)
            gaps = [gap for gap in gaps if gap.get("retry") is False and gap["node"] not in barred]
        if call.reply and (gaps or not faults):
            gaps = [gap for gap in gaps if not _may_stay(gap, call, timeline)]
            yield f"[{call}] still lacks {gaps[0]}" if gaps else None


def the_past_stays_answerable(history: History) -> Findings:
    """What a correct node had sealed is served if it is in reach, or if only one machine is not.

    A machine that went for good over 20 s ago does not count, as its copies have been made anew.
    """
    timeline = Timeline(history)
    sealed: dict[str, dict[str, float]] = defaultdict(dict)
    for call in history.as_learned():
        if call.verb == "status":
            rows = call.reply.get("nodes", [])
            sealed[call.machine] |= {row["name"]: seconds(row["sealed_until"]) for row in rows}
        elif call.reply:
            span = call.start - RECOVERY_S, call.end
            lately = timeline.lost_to(call.machine, timeline.changing(*span))
            machines = {history.setup.machines[node] for node in lately}
            excused = timeline.out_of_reach(call.machine, *span) if len(machines) > 1 else set()
            needed = seconds(call.args["to"]) + HORIZON_S
            owed = {node for node, until in sealed[call.machine].items() if until > needed}
            excused |= timeline.struck({"total-loss"}, call.end, call.start - RECOVERY_S)
            owed = set(filter(history.is_correct, owed - excused))
            gaps = [gap for gap in call.reply["missing"] if gap["node"] in owed and gap["retry"]]
            if machines:
                yield f"[{call}] lacks {gaps[0]}" if gaps else None


def _may_stay(gap: Json, call: Call, timeline: Timeline) -> bool:
    """Four kinds of gap may stay.

    One is at a liar that hides its log. One is at a node that had gone for good by the window's
    end. The others are permanent. They name a node that has lost every copy of its log, or else
    one that the answer names too: a liar, or one that had lost a tail by the window's end.
    A `get` about a time after a total loss is complete again.
    """
    liars, by_then = timeline.setup.liars, seconds(call.args["to"]) + HORIZON_S
    gone = [fault for fault in timeline.outages if fault.end == inf and fault.start <= by_then]
    if HIDING & {*liars.get(gap["node"], [])} or gap["node"] in timeline.lost_to("", gone):
        return True
    culprits = {gap["node"], *re.findall(r"r-\d+", gap["reason"])}
    lost = culprits & timeline.struck({"total-loss"}, call.end)
    if lost and not gap.get("retry"):
        since = seconds(call.args["to"]) - timeline.time_gained(call.end) - HORIZON_S
        return call.verb != "get" or bool(lost & timeline.struck({"total-loss"}, call.end, since))
    culprits &= {fault["node"] for fault in call.reply["faults"]}
    culprits = {one for one in culprits if one in liars or timeline.has_lost_a_tail(one, by_then)}
    # The gaps of an audit do not say whether they are permanent. A limit is.
    return bool(culprits) and not gap.get("retry", "over a limit" not in gap["reason"])
