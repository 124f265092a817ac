"""A gap needs a reason that the list of faults and lies bears out."""

import re
from collections import defaultdict
from math import inf

from ..record import QUESTIONS, Call, History, Json, seconds
from ..timeline import LOSE_A_TAIL, SEALING_S, Timeline
from ..tuples import topic
from . import HORIZON_S, RECOVERY_S, Findings
from .blame import HIDING
from .bursts import QUIET_S

#: How far the horizon must pass a node for it to be cut off.
CUT_OFF_S = 18


def gaps_fill_after_healing(history: History) -> Findings:
    """Each gap is one that a fault explains for now, or one that cannot be helped."""
    timeline = Timeline(history)
    for call in (call for call in history.of(*QUESTIONS, "audit") if call.reply):
        gaps = [gap for gap in call.reply["missing"] if not _is_passing(gap, call, timeline)]
        gaps = [gap for gap in gaps if not _is_a_flooders_delay(gap, call, timeline)]
        gaps = [gap for gap in gaps if not _may_stay(gap, call, timeline)]
        gaps = [gap for gap in gaps if not _is_in_doubt(gap, call, timeline)]
        yield f"[{call}] still lacks {gaps[0]}" if gaps else None


def only_the_silent_are_cut_off(history: History) -> Findings:
    """A node that is cut off sealed nothing more until the horizon had passed the window, and 18 s.

    The answer has no gap there, and shows nothing that the node logged meanwhile.
    """
    statuses = [call for call in history.of("status") if call.reply]
    for answer in history.answers():
        for node in answer.reply.get("cut_off", []):
            since = seconds(answer.reply["silent_since"][node])
            passed = max(seconds(answer.args["to"]), since + CUT_OFF_S)
            earlier = (s for s in statuses if seconds(s.reply["horizon"]) < passed)
            rows = (row for s in earlier for row in s.reply["nodes"] if row["name"] == node)
            ends = [row["sealed_until"] for row in rows if row["sealed_until"]]
            shown = [vertex.time for vertex in answer.vertices if vertex.node == node]
            held = all(seconds(time) <= since for time in ends + shown) and all(
                gap["node"] != node for gap in answer.reply["missing"]
            )
            yield None if held else f"[{answer}] lists {node} as cut off"


def an_accepted_loss_is_listed(history: History) -> Findings:
    """Once the node is back, `status` names it for lost data."""
    timeline = Timeline(history)
    for status in filter(timeline.is_sealing, timeline.statuses):
        faults = status.reply["faults"] + status.reply.get("former_faults", [])
        named = {fault["node"] for fault in faults if fault["kind"] == "lost_data"}
        back = timeline.struck({"total-loss"}, status.start - RECOVERY_S)
        for node in back - timeline.troubled(status.machine, status.start, status.end):
            yield None if node in named else f"[{status}] is silent about the loss of {node}"


def the_past_stays_answerable(history: History) -> Findings:
    """What a correct node had sealed is served if it is in reach, or a sound witness is.

    So it is if only one machine is out of reach, not counting those that went for good long ago.
    """
    timeline = Timeline(history)
    sealed: dict[str, dict[str, float]] = defaultdict(dict)
    #: The witnesses that a node has had throughout.
    steady: dict[str, set[str]] = {}
    for call in history.as_learned():
        if call.verb == "status":
            rows = call.reply.get("nodes", [])
            sealed[call.machine] |= {row["name"]: seconds(row["sealed_until"]) for row in rows}
            for row in rows:
                steady[row["name"]] = steady.get(row["name"], {*row["witnesses"]}) & {
                    *row["witnesses"]
                }
        elif call.reply:
            away = timeline.troubled(call.machine, call.start, call.end)
            gone = [f for f in timeline.during(0, call.start - RECOVERY_S) if f.end == inf]
            machines = {history.setup.machines[n] for n in away - timeline.lost_to("", gone)}
            unsound = away | timeline.struck(LOSE_A_TAIL, call.end) | {*history.setup.liars}
            excused = {n for n in away if len(machines) > 1 and steady.get(n, set()) <= unsound}
            needed = seconds(call.args["to"]) + HORIZON_S
            owed = {node for node, until in sealed[call.machine].items() if until > needed}
            excused |= timeline.struck({"total-loss"}, call.end, call.start - RECOVERY_S)
            owed = set(filter(history.is_correct, owed - excused))
            gaps = [gap for gap in call.reply["missing"] if gap["node"] in owed and gap["retry"]]
            if away:
                yield f"[{call}] lacks {gaps[0]}" if gaps else None


def _is_passing(gap: Json, call: Call, timeline: Timeline) -> bool:
    """It says `retry`, and its node is not yet back, is changing a witness, or has no quorum.

    A node in quarantine is a permanent gap for as long as that lasts.
    """
    away = timeline.troubled(call.machine, call.start, call.end)
    if gap.get("retry") is False:
        barred = timeline.struck({"quarantine"}, call.end, call.start - RECOVERY_S)
        return gap["node"] in barred & away
    faults = timeline.during(call.start - HORIZON_S, call.end)
    away -= timeline.lost_to(
        "", [f for f in faults if f.end == inf and f.start < call.start - RECOVERY_S]
    )
    lately = timeline.lost_to(
        call.machine, [f for f in faults if f.start > call.start - RECOVERY_S]
    )
    witnesses = timeline.witnesses(gap["node"], call.start - RECOVERY_S, call.end)
    return bool(_culprits(gap) & away or witnesses & lately) or not timeline.is_sealing(call)


def _is_a_flooders_delay(gap: Json, call: Call, timeline: Timeline) -> bool:
    """A liar that floods seals late. `status` must agree on its end, and later show more."""
    end = re.search(r"only up to ([^\s,]+)(, and has been silent since)?$", gap["reason"])
    is_flooding = "flood" in timeline.setup.liars.get(gap["node"], [])
    if not (end and is_flooding and gap.get("retry", True)):
        return False
    before = timeline.sealed_until(gap["node"], call.start - SEALING_S)
    return before <= seconds(end[1]) < timeline.sealed_until(gap["node"], inf)


def _is_in_doubt(gap: Json, call: Call, timeline: Timeline) -> bool:
    """It is permanent and tells of a loss, in a span that `recover` named and the answer needs."""
    # A lost input of any age may be why a tuple is absent.
    start = -inf if call.verb == "why-not" else _earliest_step(call, timeline.history)
    # The reruns of `effects` begin with the quiet time before its input.
    start -= QUIET_S if call.verb == "effects" else 0
    return timeline.is_in_doubt(gap, start, seconds(call.args["to"]) + HORIZON_S)


def _may_stay(gap: Json, call: Call, timeline: Timeline) -> bool:
    """Five kinds of gap may stay.

    One is at a liar that hides its log, or has one that an audit cannot follow.
    One is at a node that had gone for good before the window's end was sealed, and is permanent
    once that is retired. The others are permanent.
    They name a node that was in quarantine at the window's end, one that has lost
    every copy of its log, or else one that the answer names too: a liar, or one that has lost a
    tail between the answer's earliest step and the window's end. A `get` about a time after a total
    loss is complete again.
    """
    liars, end = timeline.setup.liars, seconds(call.args["to"])
    if HIDING & {*liars.get(gap["node"], [])}:
        return True
    if call.verb == "audit" and gap["node"] in liars and "departs from the replay" in gap["reason"]:
        return True
    gone = [f for f in timeline.outages if f.end == inf and f.start <= end + HORIZON_S]
    if gap["node"] in timeline.lost_to("", gone) or timeline.has_left_unsealed(gap["node"], end):
        is_retired = timeline.retirements.get(gap["node"], inf) + HORIZON_S < call.start
        return not (is_retired and gap.get("retry"))
    is_excluded = "the roster excludes it" in gap["reason"] and gap.get("retry") is False
    if is_excluded and gap["node"] in timeline.struck({"quarantine"}, end, end):
        return True
    lost = _culprits(gap) & timeline.struck({"total-loss"}, call.end)
    if lost and not gap.get("retry"):
        return call.verb != "get" or bool(
            lost & timeline.struck({"total-loss"}, call.end, end - HORIZON_S)
        )
    since = _earliest_step(call, timeline.history)
    named = _culprits(gap) & {fault["node"] for fault in call.reply["faults"]}
    culprits = {n for n in named if n in liars or timeline.may_lack(n, since, end + HORIZON_S)}
    # The gaps of an audit do not say whether they are permanent. A limit is.
    return bool(culprits) and not gap.get("retry", "over a limit" not in gap["reason"])


def _earliest_step(call: Call, history: History) -> float:
    """An answer that found no change says how far back it checked that. One with a burst also
    vouches for the quiet time before it.

    `get` and `find` show no steps, but a route's are no older than its prefix. Nor are those that
    a vertex has folded.
    """
    times = [seconds(v.time) for v in call.vertices if v.kind != "input"]
    times += [seconds(burst["from"]) - QUIET_S for burst in call.reply.get("bursts", [])]
    if not call.vertices and call.reply.get("checked_from"):
        times.append(seconds(call.reply["checked_from"]))
    if call.verb in ("get", "find"):
        origin = call.args["tuple"].replace("route", "originate")
        puts = history.of("put") if origin != call.args["tuple"] else []
        times += [put.start for put in puts if origin in put.args["tuples"]]
    folded = {f"originate({topic(v.tuple)})" for v in call.vertices if v.folded_causes}
    times += [put.start for put in history.of("put") if folded & {*put.args["tuples"]}]
    return min([seconds(call.args["from"]), *times])


def _culprits(gap: Json) -> set[str]:
    return {gap["node"], *re.findall(r"r-\d+", gap["reason"])}
