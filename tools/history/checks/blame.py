"""Lies have names, and nobody else is blamed."""

import re

from ..record import History
from ..timeline import CHANGE_THE_KEY, LOSE_A_TAIL, Timeline
from . import RECOVERY_S, Findings
from .answers import RECORDS

#: The lies that the standard load gives a chance to tell, and that one correct witness proves.
SEEN_BY_WITNESSES = {
    *("false-send", "false-receipt", "false-cause", "stale-belief", "hide-better"),
    *("drop-acked", "suppress-send", "false-snapshot", "backdate"),
    *("hide-withdrawal", "hide-change", "false-before", "false-obstacle"),
}
#: The lies that can keep a liar's log from its witnesses or from an asker.
HIDING = {"withhold-log", "random"}
#: How long evidence that one notary has shown may take to reach every asker.
SPREAD_S = 5
REPLACED_KEY = re.compile(r"only a key that (\S+) has replaced")


def no_correct_node_is_called_a_liar(history: History) -> Findings:
    """Not by an answer, an audit or `status`."""
    for call in history.calls:
        if "faults" in call.reply:
            lies = [fault for fault in call.reply["faults"] if fault["kind"] == "lied"]
            lies += call.reply.get("known_liars", [])
            wrong = [fault for fault in lies if history.is_correct(fault["node"])]
            yield f"[{call}] names {wrong[0]['node']}: {wrong[0]['summary']}" if wrong else None


def only_hurt_disks_lose_data(history: History) -> Findings:
    """A crash, a power loss or a full disk loses nothing that a node has signed."""
    timeline = Timeline(history)
    for call in history.calls:
        for fault in call.reply.get("faults", []):
            if fault["kind"] == "lost_data" and history.is_correct(fault["node"]):
                held = fault["node"] in timeline.struck(LOSE_A_TAIL, call.end)
                yield None if held else f"[{call}] names {fault['node']}: {fault['summary']}"


def distrust_has_a_name(history: History) -> Findings:
    """A faulty vertex is at a named liar, and a complete answer distrusts only with a fault.

    Nothing signed with a replaced key is held against a node. So if one also lost its disk, it is
    enough that a vertex gives this as its reason. A message that was sealed late is only a lead.
    """
    timeline = Timeline(history)
    for answer in history.answers():
        named = {fault["node"] for fault in answer.reply["faults"]}
        liars = {fault["node"] for fault in answer.reply["faults"] if fault["kind"] == "lied"}
        said = (REPLACED_KEY.match(vertex.reason) for vertex in answer.vertices if vertex.reason)
        rebuilt = {match[1] for match in said if match} & timeline.rebuilt(answer.end)
        late = answer.late_trails
        for vertex in answer.vertices:
            if vertex.status == "faulty":
                yield None if vertex.node in liars else f"[{answer}] names nobody for {vertex}"
            elif vertex.status == "unverified" and answer.complete and vertex.id not in late:
                yield None if named or rebuilt else f"[{answer}] names nobody for {vertex}"


def liars_are_named(history: History) -> Findings:
    """By the end, `status` has named each liar whose log shows its lie."""
    faults = [fault for call in history.of("status") for fault in call.reply.get("faults", [])]
    named = {fault["node"] for fault in faults if fault["kind"] == "lied"}
    for liar, lies in history.setup.liars.items():
        if SEEN_BY_WITNESSES & set(lies) and not HIDING & set(lies):
            yield None if liar in named else f"{liar} told {lies}, and `status` never named it"


def proven_liars_are_flagged(history: History) -> Findings:
    """An answer that shows a record of a liar that `status` has named says so, whatever is cached.

    The evidence is with the notaries, and is not held against a node that has a new key.
    """
    timeline, proven = Timeline(history), dict[str, float]()
    for call in history.as_learned():
        liars = {f["node"] for f in call.reply.get("faults", []) if f["kind"] == "lied"}
        if call.verb == "status":
            proven = dict.fromkeys(liars, call.end) | proven
        elif call.reply and timeline.has_quorum(call.machine, call.start - RECOVERY_S, call.end):
            liars |= {fault["node"] for fault in call.reply["known_liars"]}
            owners = {v.node for v in call.vertices if v.kind in RECORDS}
            for node in owners - timeline.struck(CHANGE_THE_KEY, call.end):
                if proven.get(node, call.start) < call.start - SPREAD_S:
                    yield None if node in liars else f"[{call}] is silent about the liar {node}"


def saved_files_check(history: History) -> Findings:
    """Each saved file passes `check`, given only the roster, with the digest that was shown."""
    for call in history.calls:
        for file in call.checked:
            held = file["code"] == 0 and file.get("digest") == call.reply.get("digest")
            yield None if held else f"[{call}] saved {file}"
