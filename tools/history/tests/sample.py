"""A small record in which every promise holds, and every check meets a case.

r-0 and r-1 are linked, r-7 lies, and r-3 is away from 100 to 140 s and loses its disk.
r-4 runs a job on r-5, whose output is evicted.
Asking about 20 s then meets a gap at r-3, which had last been seen sealed up to 30 s.
"""

from ..clients import LEDGER, LINKS
from ..record import (
    ATTEMPT,
    COPIES,
    FLOOD,
    PROCESS,
    READ_BACK,
    SETTLE,
    STREAM,
    SUBMIT,
    Call,
    Fault,
    History,
    Json,
    Setup,
    Vertex,
    rfc3339,
)
from ..stream import STREAMED

NODES = [f"r-{number}" for number in range(8)]
PREFIX = "10.0.0.1/32"
GIVEN = [f"originate({PREFIX})", f"deny(r-2, {PREFIX})"]
AT_ORIGIN = f"route({PREFIX}, r-0, 0, [r-0])"
LEARNED = f"route({PREFIX}, r-0, 5, [r-1, r-0])"
LIED = {"node": "r-7", "kind": "lied", "offence": "bad-batch", "summary": "it left out a message"}
LOST = {
    "node": "r-3",
    "kind": "lost_data",
    "offence": "unreached",
    "summary": "it abandoned a tail",
}
EVICTION = "evict(client-0-1, t)"
GAP = {"node": "r-3", "under": "r-1@1", "reason": "silent", "retry": True}


def sample() -> tuple[History, dict[str, Call]]:
    """The record, and its calls by name."""
    why = {"node": "r-1", "tuple": f"route({PREFIX})", **_window(20, 20)}
    change = {"change": "appear", "tuple": GIVEN[1], "time": rfc3339(10)}
    ledger = {"node": "r-0", "tuple": LEDGER, **_window(0, 20)}
    last = {**ledger, **_window(0, 205)}
    origin = {"node": "r-0", "tuple": GIVEN[0], **_window(20, 20)}
    state = {"node": "r-0", "tuple": "originate(_)", **_window(20, 20)}
    links = {"nodes": ["r-0", "r-1"], "tuples": ["link(r-1, 5)", "link(r-0, 5)"]}
    routes = {"nodes": ["r-0", "r-1"], "tuples": [AT_ORIGIN, LEARNED]}
    lie = _vertex("r-7@1", "appear", "route(11.0.0.0/8, r-7, 0, [r-7])")._replace(
        status="faulty", reason="it does not follow"
    )
    calls = {
        "put": _call("put", {"node": "r-0", "tuples": GIVEN}, 10, {"time": rfc3339(10)}),
        "ledger": _answer("history", ledger, 30, changes=[change], change_count=1),
        "get": _answer("get", state, 30, tuples=[GIVEN[0]]),
        "status": _status(40, [LIED]),
        "why": _answer("why", why, 50, root="r-1@2", root_causes=["r-0@0"], vertices=_trail()),
        "again": _answer("why", why, 60, root="r-1@2", root_causes=["r-0@0"], vertices=_trail()),
        "lie": _answer("why", {**why, "node": "r-7"}, 70, root=lie.id, vertices=[lie]),
        "input": _answer("why", origin, 71, root="r-0@0", vertices=_trail()[-1:]),
        "why-not": _answer("why-not", {**origin, **_window(5, 5)}, 72, outcome="never_originated"),
        "links": _answer("find", {"tuple": LINKS, **_window(70, 70)}, 80, **links),
        "routes": _answer("find", {"tuple": f"route({PREFIX})", **_window(70, 70)}, 80, **routes),
        "partial": _answer("why", why, 110, root="r-1@2", complete=False, missing=[dict(GAP)]),
        "outage": _status(130, [LIED]),
        "healed": _status(200, [LIED, LOST]),
        "settle": _call(SETTLE, _window(0, 210), 210, {}),
        "last": _answer("history", last, 211, changes=[change], change_count=1),
    }
    calls |= _bursts() | _job() | _operations()
    calls["read-back"] = _answer(
        READ_BACK, {"node": "r-0", "tuple": GIVEN[0]}, 11, tuples=GIVEN[:1]
    )
    calls["known"] = _answer("get", {**state, "node": "r-7"}, 201, known_liars=[dict(LIED)])
    calls["known"].reply["vertices"] = [_vertex("r-7@0", "input", "link(r-6, 1)")]
    calls["status"].reply["nodes"][3]["sealed_until"] = rfc3339(30)
    calls["why"].checked = [{"file": "saved.json", "code": 0, "error": "", "digest": "d1"}]
    calls["lie"].code, calls["lie"].reply["faults"] = 4, [dict(LIED)]
    lead = _trail()[-1]._replace(status="unverified", reason="a lead")
    calls["lie"].reply |= {"leads": [lead.id], "vertices": [lie, lead]}
    route, receive, link, *_ = _trail()
    calls["partial"].code = 3
    calls["partial"].reply["vertices"] = [route, receive._replace(causes=[]), link]
    setup = Setup(
        NODES, {node: f"m{node}" for node in NODES}, NODES[:7], {"r-7": ["drop-acked"]}, 0
    )
    setup.costs = {"r-0": {"r-1": 5}, "r-1": {"r-0": 5, "r-3": 1}}
    in_order = sorted(calls.values(), key=lambda call: call.start)
    return History(setup, in_order, [Fault("empty-disk", 100, 140, ["r-3"])]), calls


def _bursts() -> dict[str, Call]:
    args, time = {"node": "r-1", "tuple": f"route({PREFIX})", **_window(0, 20)}, rfc3339(10)
    change = {"id": "r-1@2", "time": time, "change": "appear", "tuple": LEARNED, "before": None}
    burst = {"from": time, "to": time, "before": None, "after": LEARNED, "changes": 1}
    burst |= {"first": "r-1@2", "last": "r-1@2"}
    trail = {"root": "r-1@2", "root_causes": ["r-0@0"], "vertices": _trail()}
    wait = {"vertex": "r-1@1", "ms": 1, "node": "r-1", "kind": "in_flight", "from": time}
    wait["self_reported"] = False
    return {
        "changes": _answer("history", args, 61, changes=[change], change_count=1),
        "late": _answer("why-late", args, 65, waits=[wait], **trail),
        "effects": _answer(
            "effects",
            {**args, "node": "r-0", "tuple": GIVEN[0]},
            66,
            root="r-0@0",
            vertices=_trail()[3:],
        ),
        "bursts": _answer("why", args, 62, bursts=[burst], **trail),
    }


def _job() -> dict[str, Call]:
    job = {"node": "r-4", "job": "client-0-1", "workers": {"t": "r-5"}, "parents": {"t": []}}
    asked = {"node": "r-4", "tuple": "done(client-0-1)"}
    done = [
        _vertex("r-4@2", "appear", "done(client-0-1)", "r-5@0", "r-4@1", "r-4@0"),
        _vertex("r-4@1", "input", "job(client-0-1)"),
        _vertex("r-4@0", "input", "task(client-0-1, t)"),
        _vertex("r-5@0", "choice", "finish(client-0-1, t, 1)"),
    ]
    stuck = {"root_causes": ["r-5@1"], "vertices": [_vertex("r-5@1", "input", EVICTION)]}
    return {
        "submit": _call(SUBMIT, job, 2, {"tasks": 1}),
        "done": _answer("why", asked | _window(4, 4), 63, root="r-4@2", vertices=done),
        "evict": _call("put", {"node": "r-5", "tuples": [EVICTION]}, 10, {"time": rfc3339(10)}),
        "stuck": _answer("why-not", asked | _window(20, 20), 64, **stuck),
    }


def _operations() -> dict[str, Call]:
    given = ["evict(stream, a)", "evict(stream, b)"]
    logged = dict.fromkeys(given, rfc3339(12))
    told = {"logged": logged, "confirmed": [], "watched": [*given]}
    changes = [{"change": "appear", "tuple": one, "time": rfc3339(12)} for one in given]
    ledger = {"node": "r-0", "tuple": STREAMED, **_window(0, 205)}
    resets = {"complete": True, "keys": [{"node": "r-1", "tuple": "reset(r-3)"}]}
    flood = {"node": "r-0", "job": "flood", "batches": 2, "keys": 3}
    flooded = {"logged": [[0, rfc3339(13)], [1, rfc3339(14)]], "watched": 6}
    counted = {"node": "r-0", "tuple": "evict(flood, t0)", **_window(13, 14)}
    return {
        "flood": _call(FLOOD, flood, 13, flooded),
        "counted": _answer("history", counted, 31, change_count=2),
        "stream": _call(STREAM, {"node": "r-0", "tuples": given}, 12, told),
        "streamed": _answer("history", ledger, 212, changes=changes, change_count=2),
        "process": _call(PROCESS, {"node": "r-0"}, 213, {}),
        "copies": _call(COPIES, {}, 213, {"keepers": {"r-0": NODES[:6]}}),
        "attempt": _call(ATTEMPT, {"tried": "a question by a reader", "allowed": True}, 213, {}),
        "resets": _call("changes", {"tuple": "reset", **_window(105, 110)}, 150, resets),
    }


def _trail() -> list[Vertex]:
    return [
        _vertex("r-1@2", "appear", LEARNED, "r-1@1", "r-1@0"),
        _vertex("r-1@1", "receive", f"advert(r-0, {PREFIX}, 0, [r-0])", "r-0@2"),
        _vertex("r-1@0", "input", "link(r-0, 5)"),
        _vertex("r-0@2", "send", f"advert(to r-1, {PREFIX}, 0, [r-0])", "r-0@1"),
        _vertex("r-0@1", "appear", AT_ORIGIN, "r-0@0"),
        _vertex("r-0@0", "input", GIVEN[0]),
    ]


def _vertex(name: str, kind: str, text: str, *causes: str) -> Vertex:
    node, trigger = name.partition("@")[0], next(iter(causes), None)
    return Vertex(name, node, rfc3339(10), kind, text, "verified", None, False, trigger, [*causes])


def _status(time: int, faults: list[Json]) -> Call:
    rows = [
        {
            "name": node,
            "notary": node != "r-7",
            "sealed_until": rfc3339(time - 2),
            "witnesses": [other for other in NODES if other not in (node, "r-3")][:3],
        }
        for node in NODES
    ]
    seal = {"horizon": rfc3339(time - 2), "seal_height": time, "roster_version": 0}
    seal["horizon_state"] = "current"
    return _call("status", {}, time, {**seal, "nodes": rows, "faults": [dict(f) for f in faults]})


def _answer(verb: str, args: Json, time: int, **fields: object) -> Call:
    lists = ("tuples", "nodes", "changes", "vertices", "missing", "faults", "root_causes")
    reply: Json = {name: [] for name in (*lists, "known_liars")}
    reply |= {"digest": "d1", "complete": True, "root": None, "change_count": 0, "outcome": None}
    reply["seal"] = {"height": time, "horizon": rfc3339(time - 2)}
    return _call(verb, args, time, reply | fields)


def _call(verb: str, args: Json, time: int, reply: Json) -> Call:
    return Call(verb, args, "mr-0", time, time + 0.1, 0, reply)


def _window(start: int, end: int) -> Json:
    return {"from": rfc3339(start), "to": rfc3339(end)}
