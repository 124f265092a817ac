"""Lies have names, and nobody else is blamed."""

import re
from collections.abc import Mapping
from itertools import pairwise
from math import inf

from ..record import History, rfc3339, seconds
from ..timeline import CHANGE_THE_KEY, LOSE_A_TAIL, Timeline
from ..tuples import Advert, Link, Route
from . import HORIZON_S, Findings
from .answers import RECORDS
from .repeats import SPREAD_S

#: The lies that the standard load gives a chance to tell, and that one correct witness proves.
SEEN_BY_WITNESSES = {
    *("false-send", "false-receipt", "false-cause", "stale-belief", "hide-better"),
    *("drop-acked", "suppress-send", "false-snapshot", "backdate"),
    *("hide-withdrawal", "hide-change", "false-before", "false-obstacle"),
}
#: The lies that can keep a liar's log from its witnesses or from an asker.
HIDING = {"withhold-log", "random"}
#: The offences that a log shows by itself, and how long its witnesses may take to report one.
IN_THE_LOG = {"does-not-follow", "inconsistent", "unindexed", "bad-batch", "unbatched"}
PROVING_S = 10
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
    enough that a vertex gives this as its reason.
    """
    timeline = Timeline(history)
    for answer in history.answers():
        named = {fault["node"] for fault in answer.reply["faults"]}
        liars = {fault["node"] for fault in answer.reply["faults"] if fault["kind"] == "lied"}
        said = (REPLACED_KEY.match(vertex.reason) for vertex in answer.vertices if vertex.reason)
        rebuilt = {match[1] for match in said if match} & timeline.rebuilt(answer.end)
        for vertex in answer.vertices:
            if vertex.status == "faulty":
                yield None if vertex.node in liars else f"[{answer}] names nobody for {vertex}"
            elif vertex.status == "unverified" and answer.complete:
                yield None if named or rebuilt else f"[{answer}] names nobody for {vertex}"


def liars_spoil_no_correct_trail(history: History) -> Findings:
    """A complete answer is all verified, unless a step is at or mentions a liar or a hurt disk."""
    timeline = Timeline(history)
    for answer in (one for one in history.answers() if one.complete and one.vertices):
        unsound = {*history.setup.liars, *timeline.struck(LOSE_A_TAIL, answer.end)}
        steps = " ".join(f"{vertex.node} {vertex.tuple}" for vertex in answer.vertices)
        if not unsound & {*re.findall(r"r-\d+", steps)}:
            doubted = [vertex for vertex in answer.vertices if vertex.status != "verified"]
            yield f"[{answer}] doubts {doubted[0]}" if doubted else None


def a_false_route_names_a_liar(history: History) -> Findings:
    """A complete `why` that shows a route whose cost is not that of its path names a liar on it.

    A liar's own links are what it says they are, and nothing is held against a replaced key. The
    trail ends at an offer from before the lookback, and so does not reach a liar behind that.
    """
    timeline = Timeline(history)
    for answer in (one for one in history.of("why") if one.complete and history.setup.costs):
        named = {fault["node"] for fault in answer.reply["faults"] if fault["kind"] == "lied"}
        costs = {
            (n, peer): cost for n, own in history.setup.costs.items() for peer, cost in own.items()
        }
        links = (
            (v.node, Link.parse(v.tuple)) for v in answer.vertices if not history.is_correct(v.node)
        )
        costs |= {(node, link.peer): link.cost for node, link in links if link}
        rekeyed = timeline.struck(CHANGE_THE_KEY, answer.end)
        old = [Advert.parse(v.tuple) for v in answer.vertices if v.kind == "standing"]
        for vertex in answer.vertices:
            if vertex.kind in ("appear", "replace") and (route := Route.parse(vertex.tuple)):
                is_true = route.cost == sum(costs.get(hop, -inf) for hop in pairwise(route.path))
                is_true |= any(_extends(route, offer, costs) for offer in old if offer)
                is_doubted = rekeyed & {*route.path, vertex.node} and not answer.clean
                held = is_true or named & {*route.path, vertex.node} or is_doubted
                yield None if held else f"[{answer}] names nobody for {vertex}"


def _extends(route: Route, offer: Advert, costs: Mapping[tuple[str, str], float]) -> bool:
    """Whether a route is that offer, plus the true cost of the hops since."""
    since = route.path[: len(route.path) - len(offer.path) + 1]
    cost = offer.cost + sum(costs.get(hop, -inf) for hop in pairwise(since))
    return (route.prefix, route.path, route.cost) == (offer.prefix, since[:-1] + offer.path, cost)


def no_lie_is_verified(history: History) -> Findings:
    """No answer verifies a record that another shows to be faulty, partial answers included."""
    # A standing vertex also says that its record still held, which a later lie can make false.
    shown = ((v, a) for a in history.answers() for v in a.vertices if v.kind != "standing")
    faulty = {v.id: a for v, a in shown if v.status == "faulty"}
    for answer in history.answers():
        lies = [v for v in answer.vertices if v.kind in RECORDS and v.id in faulty]
        for lie in lies:
            held = lie.status != "verified"
            yield None if held else f"[{answer}] verifies {lie}, faulty in [{faulty[lie.id]}]"


def liars_are_named(history: History) -> Findings:
    """By the end, `status` has named each liar whose log shows its lie."""
    faults = [fault for call in history.of("status") for fault in call.reply.get("faults", [])]
    named = {fault["node"] for fault in faults if fault["kind"] == "lied"}
    for liar, lies in history.setup.liars.items():
        if SEEN_BY_WITNESSES & set(lies) and not HIDING & set(lies):
            yield None if liar in named else f"{liar} told {lies}, and `status` never named it"


def lies_are_proven_as_they_arrive(history: History) -> Findings:
    """`status` names a liar 10 s after a false record of its log, unless a fault hindered that."""
    timeline, told = Timeline(history), dict[str, float]()
    for answer in history.answers():
        for v in (v for v in answer.vertices if v.status == "faulty" and v.kind in RECORDS):
            offences = {
                fault["offence"] for fault in answer.reply["faults"] if fault["node"] == v.node
            }
            if offences <= IN_THE_LOG and not HIDING & {*history.setup.liars.get(v.node, [])}:
                told[v.node] = min(told.get(v.node, inf), seconds(v.time))
    for liar, time in told.items():
        status = next((s for s in timeline.statuses if s.start > time + PROVING_S), None)
        if not status or not timeline.has_quorum(status.machine, time, status.end):
            continue
        keepers = {liar, *timeline.witnesses(liar, time, status.end)}
        if not keepers & timeline.troubled(status.machine, time, status.end):
            held = any(f["node"] == liar and f["kind"] == "lied" for f in status.reply["faults"])
            yield (
                None
                if held
                else f"[{status}] is silent about what {liar} logged at {rfc3339(time)}"
            )


def proven_liars_are_flagged(history: History) -> Findings:
    """An answer that shows a record of a liar that `status` has named says so, whatever is cached.

    The evidence is with the notaries, and is not held against a node that has a new key.
    """
    timeline, proven = Timeline(history), dict[str, float]()
    for call in history.as_learned():
        liars = {f["node"] for f in call.reply.get("faults", []) if f["kind"] == "lied"}
        if call.verb == "status":
            proven = dict.fromkeys(liars, call.end) | proven
        elif call.reply and timeline.is_sealing(call):
            liars |= {fault["node"] for fault in call.reply["known_liars"]}
            owners = {v.node for v in call.vertices if v.kind in RECORDS}
            for node in owners - timeline.struck(CHANGE_THE_KEY, call.end):
                if proven.get(node, call.start) < call.start - SPREAD_S:
                    yield None if node in liars else f"[{call}] is silent about the liar {node}"


def saved_files_check(history: History) -> Findings:
    """Each saved file passes `check` with any roster version, and gives the digest that was shown.

    An edited one fails. Once keys have left the roster, `check` may say that a file rests on them.
    It may say that a recovery has put a file in doubt, if it gives a new gap for such a span that
    begins by the end of the file's window.
    """
    timeline = Timeline(history)
    for call in history.calls:
        for file in call.checked:
            is_old = file.get("former") and timeline.struck({*CHANGE_THE_KEY, "gone"}, call.end)
            held = file["code"] in ((0, 3) if is_old else (0,))
            held = held and file.get("digest") == call.reply.get("digest")
            if doubted := file.get("doubted"):
                end = seconds(doubted["to"]) + HORIZON_S
                is_due = any(timeline.is_in_doubt(gap, -inf, end) for gap in doubted["gaps"])
                held = file["code"] == 3 and is_due
            held = file["code"] == 1 if file.get("edited") else held
            yield None if held else f"[{call}] saved {file}"
