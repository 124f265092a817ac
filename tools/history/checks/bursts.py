"""Plain `why` lists the true bursts, names causes that bear on them, and keeps leads apart."""

import re
from dataclasses import replace

from ..record import Call, History, Json, seconds
from ..timeline import Timeline
from . import Findings

QUIET_S = 5
#: How far the times of two correct nodes' records may be apart.
SKEW_S = 1.5
CLIENTS_ROUTE = re.compile(r"route\((10\.\S+/32)\)")
LEAD_KINDS = {"input", "retract", "choice", "reset"}


def bursts_match_history(history: History) -> Findings:
    """The bursts of `why` are the changes that `history` lists, split at each quiet 5 s."""
    lists = {answer.question: answer for answer in history.of("history") if answer.clean}
    for answer in history.of("why"):
        listed = lists.get(replace(answer, verb="history").question)
        if not listed or not answer.complete or not history.is_correct(answer.args["node"]):
            continue
        true = _bursts(listed)
        whole = listed.reply["change_count"] == len(listed.reply["changes"])
        if true and whole and not answer.reply.get("more_bursts"):
            said = [
                {name: burst[name] for name in true[0]} for burst in answer.reply.get("bursts", [])
            ]
            # The earliest burst is followed back past the start of the window.
            if said and said[-1]["from"] < answer.args["from"]:
                true[-1] = said[-1] | {name: true[-1][name] for name in ("to", "last", "after")}
            held = said == true and answer.reply["root"] == true[0]["last"]
            yield None if held else f"[{answer}] lists {said}, and not {true}"


def route_causes_are_relevant(history: History) -> Findings:
    """A clean `why` about a route has a root cause: a write of that prefix, a link or a reset."""
    for answer in history.of("why"):
        asked = CLIENTS_ROUTE.fullmatch(answer.args["tuple"])
        if asked and answer.clean and answer.reply["root"]:
            causes = [v.tuple for v in answer.vertices if v.id in answer.reply["root_causes"]]
            stray = [c for c in causes if asked[1] not in c and not c.startswith(("link", "reset"))]
            yield None if causes and not stray else f"[{answer}] gives the causes {causes}"


def effects_are_of_the_write(history: History) -> Findings:
    """Clean `effects` of a prefix's input have its route at that node, and no other prefix."""
    for answer in history.of("effects"):
        if answer.clean and answer.reply["root"] and history.is_correct(answer.args["node"]):
            prefix = answer.args["tuple"].removeprefix("originate(").removesuffix(")")
            stray = [v.tuple for v in answer.vertices if prefix not in v.tuple]
            routes = {v.node for v in answer.vertices if v.tuple.startswith("route(")}
            held = not stray and answer.args["node"] in routes
            yield None if held else f"[{answer}] has routes at {routes}, and {stray[:3]}"


def waits_fit_the_trail(history: History) -> Findings:
    """The waits of a clean `why-late` are at its vertices, longest first, and none outlasts it.

    But a node that a recorded fault stopped just after the change reports a wait until it woke.
    """
    timeline = Timeline(history)
    for answer in history.of("why-late"):
        if answer.clean and (waits := answer.reply.get("waits")):
            times = {vertex.id: seconds(vertex.time) for vertex in answer.vertices}
            lengths = [wait["ms"] for wait in waits]
            held = lengths == sorted(lengths, reverse=True)
            for wait in waits:
                longest_s = max(times.values()) - min(times.values())
                if _is_until_it_woke(wait, answer, changed := times[answer.reply["root"]]):
                    longest_s = max(longest_s, _stood_still_s(timeline, wait["node"], changed))
                held &= wait["vertex"] in times and wait["ms"] <= 1000 * (longest_s + SKEW_S)
            yield None if held else f"[{answer}] has the waits {waits[:3]}"


def leads_are_kept_apart(history: History) -> Findings:
    """A lead is an unverified input, choice, reset or why-not's absence, and no root cause."""
    for answer in history.answers():
        by_id = {vertex.id: vertex for vertex in answer.vertices}
        for name in answer.reply.get("leads", []):
            lead = by_id.get(name)
            kinds = LEAD_KINDS | ({"absent"} if answer.verb == "why-not" else set())
            # An input from before the lookback is shown as standing.
            kinds |= {"standing"} if lead and lead.self_reported else set()
            held = lead and lead.kind in kinds and lead.status == "unverified"
            held = held and name not in answer.reply["root_causes"]
            yield None if held else f"[{answer}] has the lead {lead or name}"


def _is_until_it_woke(wait: Json, answer: Call, changed: float) -> bool:
    is_its_own = wait["node"] == answer.args["node"] and wait["self_reported"]
    return is_its_own and wait["kind"] == "in_flight" and seconds(wait["from"]) == changed


def _stood_still_s(timeline: Timeline, node: str, changed: float) -> float:
    """For how long from a change a fault kept its node from running, if one had struck by then."""
    real = timeline.real_time(changed) or changed
    stops = (
        backs[node] - real
        for fault, backs in timeline.recoveries
        if node in timeline.nodes_of(fault.targets) and fault.start <= real + SKEW_S
    )
    return max(stops, default=0)


def _bursts(listed: Call) -> list[Json]:
    """Latest first. A flip to the same tuple only renews its causes, so it begins or ends none."""
    bursts: list[Json] = []
    began = 0
    for number, change in enumerate(listed.reply["changes"]):
        if change["change"] == "flip" and change["before"] == change["tuple"]:
            continue
        if not bursts or seconds(change["time"]) - seconds(bursts[0]["to"]) >= QUIET_S:
            gone = change["tuple"] if change["change"] == "disappear" else change["before"]
            bursts.insert(0, {"from": change["time"], "first": change["id"], "before": gone})
            began = number
        after = None if change["change"] == "disappear" else change["tuple"]
        bursts[0] |= {"to": change["time"], "last": change["id"], "after": after}
        bursts[0]["changes"] = number - began + 1
    return bursts
