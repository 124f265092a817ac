"""Concurrent users of one cluster. They judge nothing; they only leave a record.

Every question names its window exactly, so that it can be asked again. A write gives
`originate(P)` and `deny(PEER, P)` for a prefix P that is used once. The standard load never gives
a `deny`, so the history of that table is a node's ledger of these writes.
"""

import itertools
import random
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from .jobs import Jobs
from .product import Product
from .record import READ_BACK, SETTLE, TOO_OLD, Call, Json, Setup, rfc3339, seconds
from .stream import STREAMED, stream

LEDGER = "deny(_, _)"
LINKS = "link(_)"
#: Prefixes that are originated once and stay, for the census of routes.
BEACONS = ("10.255.0.1/32", "10.255.0.2/32", "10.255.0.3/32")
#: The load takes a link down in the first 2 s of every 15. A census falls well clear of that.
FLAP_PERIOD_S = 15
CENSUS_PHASES_S = (7, 11)
RETRY_AFTER_S = 15
#: The last audit of every node covers the run, or this much of its end.
LAST_AUDIT_S = 120
LAST_CLIENTS = 8
#: A write or a horizon that is further in the future shows that the cluster's time is ahead.
AHEAD_S = 1
#: An application gives this many inputs in a row.
STREAMED_AT_ONCE = 3
#: Resets are counted in windows of this length.
RESETS_S = 5

Question = tuple[str, Json]
T = TypeVar("T")


@dataclass
class Write:
    node: str
    peer: str
    prefix: str
    time: float


class Clients:
    def __init__(self, product: Product, setup: Setup, seed: int, index: int, pause_s: float):
        """`index` keeps the prefixes of several processes apart."""
        self.product, self.setup, self.index, self.pause_s = product, setup, index, pause_s
        self.random = random.Random(f"clients {seed} {index}")
        self.stopping = threading.Event()
        self.lock = threading.Lock()
        self.written = 0
        self.writes: list[Write] = []
        self.standing: list[Write] = []
        self.asked: list[Question] = []
        #: The questions that failed or lack a correct node's log, and when each was last asked.
        self.open: dict[str, tuple[float, Question]] = {}
        #: How often a question has been told that asking again will not help.
        self.tries: Counter[str] = Counter()
        self.named: set[tuple[str, str]] = set()
        #: The nodes that were lately overdue, which audits favour.
        self.troubled: deque[str] = deque(maxlen=50)
        self.overdue: list[str] = []
        #: The nodes that a fault is about to hit or has hit, if known. Writes favour them.
        self.aimed: list[str] = []
        self.counted_until = self.resets_until = int(time.time())
        self.streamed = itertools.count()
        #: The latest time that the cluster has shown while it was ahead of real time.
        self.latest = 0.0
        #: How far the cluster's time was ahead at the last quick write.
        self.ahead_s = 0
        self.jobs = Jobs(product, setup, self.random, index, self._ask_first, self._now)

    def place_beacons(self) -> None:
        correct = [node for node in self.setup.nodes if node not in self.setup.liars]
        for node, prefix in zip(self.random.sample(correct, len(BEACONS)), BEACONS, strict=True):
            self.product.call("put", {"node": node, "tuples": [f"originate({prefix})"]})

    def work(self, meanwhile: Callable[[], None]) -> None:
        """Runs every kind of client until `meanwhile` returns."""
        steps: list[Callable[[], object]] = [self._ask_again, self._retry]
        steps += [self._write, self._ask_new] * 3
        steps += [self._audit, self._read_ledger, self._watch, self._take_census]
        steps += [self.jobs.run_one, self._follow_a_prefix, self._write_and_read]
        steps += [self._stream, self._stream, self._count_resets]
        with ThreadPoolExecutor(len(steps)) as pool:
            loops = [pool.submit(self._repeat, step) for step in steps]
            try:
                meanwhile()
            finally:
                self.stopping.set()
            for loop in loops:
                loop.result()

    def settle(self) -> None:
        """Once all is healed: reads back every write, fills every gap and audits every node."""
        began, end = time.time(), self._now()
        window = self._since_start(end)
        ledgers = [{"node": node, **window} for node in self.setup.nodes]
        for row in self.product.call("status", {}).reply.get("nodes", []):
            if window["from"] < (row["sealed_until"] or "") < rfc3339(end - RETRY_AFTER_S):
                ledgers.append({"node": row["name"], **window, "to": row["sealed_until"]})
        for table in (LEDGER, STREAMED):
            _at_once(self._ask, [("history", {**one, "tuple": table}) for one in ledgers])
        done = Call(SETTLE, window, self.product.machine, began, time.time(), 0)
        self.product.recorder.call(done)

        instant = next(t for t in itertools.count(int(began) - 4) if _is_census(t))
        time.sleep(max(0, instant - time.time()))
        state = {"tuple": "originate(_)", **_at(end)}
        questions = _census(instant + self.ahead_s)
        questions += [("get", {"node": n, **state}) for n in self.setup.nodes]
        questions += [question for _, question in self.open.values()]
        _at_once(self._ask, questions + self.random.sample(self.asked, min(len(self.asked), 100)))
        window = {**window, "from": max(window["from"], rfc3339(end - LAST_AUDIT_S))}
        audits = [{"node": node, **window} for node in self.setup.nodes]
        _at_once(partial(self.product.call, "audit", save=True), audits)
        self._watch()
        self.product.call("faults", {}, save=True)
        self.product.check_kept_files()

    def _now(self) -> float:
        """Questions follow a cluster whose time is ahead, or they would miss its writes."""
        return max(time.time(), self.latest)

    def _follow(self, shown: str | None) -> bool:
        """Takes note of a time that the cluster has shown. True if that is ahead."""
        if ahead := seconds(shown) > time.time() + AHEAD_S:
            with self.lock:
                self.latest = max(self.latest, seconds(shown))
        return ahead

    def _since_start(self, end: float) -> Json:
        since = max(self.setup.started, end - self.setup.retention_s / 2)
        return {"from": rfc3339(since), "to": rfc3339(end)}

    def _repeat(self, step: Callable[[], object]) -> None:
        while not self.stopping.wait(self.random.uniform(0, 2 * self.pause_s)):
            step()

    def _write_and_read(self) -> None:
        call = self._write()
        if call.code == 0:
            args = {"node": call.args["node"], "tuple": call.args["tuples"][0]}
            relayed = bool(self.product.gateway) and self.random.random() < 0.5
            if self.random.random() < 0.3:
                del args["node"]
            self.product.call(READ_BACK, args, relayed=relayed)

    def _stream(self) -> None:
        node = self.random.choice(
            self.random.choice((self.setup.nodes, self.aimed or self.setup.nodes))
        )
        path = self.product.folder / "sockets" / node
        if node not in self.setup.liars and path.exists():
            names = (f"s{self.index}-{next(self.streamed)}" for _ in range(STREAMED_AT_ONCE))
            tuples = [STREAMED.replace("_", name) for name in names]
            self.product.recorder.call(stream(path, node, tuples))

    def _count_resets(self) -> None:
        if (end := self.resets_until + RESETS_S) < time.time() - RESETS_S:
            window = {"from": rfc3339(self.resets_until), "to": rfc3339(end)}
            self.product.call("changes", {"tuple": "reset", **window})
            self.resets_until = end

    def _follow_a_prefix(self) -> None:
        """Asks about a prefix's whole life at some node, in each way that a user can."""
        if not self.writes:
            return
        write = self.random.choice(self.writes[-self.random.choice((5, 100)) :])
        born = min(one.time for one in self.writes if one.prefix == write.prefix)
        window = {"from": rfc3339(born - 5), "to": rfc3339(min(self._now(), write.time + 3))}
        node = self.random.choice(self.setup.nodes)
        args = {"node": node, "tuple": f"route({write.prefix})", **window}
        self._ask_first(("history", args))
        self._ask_first(("why", args))
        if self.product.gateway:
            self.product.fetch("why", args)
            self.product.call("why", args, save=True)
            self.product.fetch("why", args, save=True)
            self.product.call("why", args, relayed=True)

    def _write(self) -> Call:
        with self.lock:
            if len(self.standing) > 20 and self.random.random() < 0.5:
                verb, write = "drop", self.standing.pop(self.random.randrange(len(self.standing)))
            else:
                self.written += 1
                prefix = f"10.{self.index}.{self.written // 256}.{self.written % 256}/32"
                node = self._writer()
                peer = self.random.choice([other for other in self.setup.nodes if other != node])
                verb, write = "put", Write(node, peer, prefix, 0)
        tuples = [f"originate({write.prefix})", f"deny({write.peer}, {write.prefix})"]
        call = self.product.call(verb, {"node": write.node, "tuples": tuples})
        done = Write(write.node, write.peer, write.prefix, call.start)
        if write.node not in self.setup.liars and self._follow(call.reply.get("time")):
            done.time = seconds(call.reply["time"])
        if write.node not in self.setup.liars and call.is_quick_write:
            self.ahead_s = round(done.time - call.start)
        with self.lock:
            self.writes.append(done)
            if verb == "put" and call.code == 0:
                self.standing.append(done)
        return call

    def _writer(self) -> str:
        """A write to a node that is down holds up its client, so those get fewer."""
        nodes = self.random.choice((self.setup.nodes, self.aimed or self.setup.nodes))
        node = self.random.choice(nodes)
        return self.random.choice(self.setup.nodes) if node in self.overdue else node

    def _ask_new(self) -> None:
        if not self.writes:
            return
        write = self.random.choice(self.writes[-self.random.choice((5, 50, 5000)) :])
        node, route = self.random.choice(self.setup.nodes), f"route({write.prefix})"
        origin = {"node": write.node, "tuple": f"originate({write.prefix})"}
        then = min(self._now(), write.time + self.random.choice((0.1, 1, 10)))
        span = {"from": rfc3339(write.time - 1), "to": rfc3339(then)}
        lately = _at(max(self.setup.started, self._now() - self.random.choice((0, 3, 20))))
        questions: list[Question] = [
            ("why", {"node": node, "tuple": route, **_at(then)}),
            ("why", {"node": node, "tuple": route, **lately}),
            ("why", {"node": node, "tuple": route, "last": True, **lately}),
            ("why-late", {"node": node, "tuple": route, **span}),
            ("why", {"node": node, "tuple": "route(_)", **lately}),
            ("why", {"node": node, "tuple": f"route({self.random.choice(BEACONS)})", **lately}),
            ("why", {"node": node, "tuple": "partition(_, _, _)", **lately}),
            ("why", {**origin, **lately}),
            ("why-not", {"node": node, "tuple": route, **span}),
            ("why-not", {"node": node, "tuple": route, "gone": True, **span}),
            ("why-not", {"node": node, "tuple": f"advert(_, {write.prefix})", **span}),
            ("why-not", {**origin, **self.random.choice((span, lately))}),
            ("why-not", {**origin, "gone": True, **self.random.choice((span, lately))}),
            ("effects", {**origin, **span}),
            ("history", {"node": node, "tuple": route, **span}),
            ("get", {"node": node, "tuple": route, **lately}),
            ("get", {**origin, **lately}),
        ]
        self._ask_first(self.random.choice(questions))

    def _read_ledger(self) -> None:
        window = self._since_start(self._now())
        node = self.random.choice(self.setup.nodes)
        self._ask_first(("history", {"node": node, "tuple": LEDGER, **window}))

    def _take_census(self) -> None:
        while self.counted_until < time.time() - 4 and not self.stopping.is_set():
            self.counted_until += 1
            if _is_census(self.counted_until):
                for question in _census(self.counted_until + self.ahead_s):
                    self._ask_first(question)

    def _ask_again(self) -> None:
        if self.asked:
            self._ask(self.random.choice(self.asked[-self.random.choice((20, 500, 100_000)) :]))

    def _retry(self) -> None:
        with self.lock:
            due = [one for when, one in self.open.values() if when < time.time() - RETRY_AFTER_S]
        for question in self.random.sample(due, min(len(due), 4)):
            self._ask(question)

    def _audit(self) -> None:
        nodes = self.random.choice((self.setup.nodes, [*self.troubled] or self.setup.nodes))
        now, node = self._now(), self.random.choice(nodes)
        since = now - self.random.choice((5, 20, 60))
        window = {"from": rfc3339(since), "to": rfc3339(now - self.random.choice((0, 3)))}
        self.product.call("audit", {"node": node, **window}, save=True)

    def _watch(self) -> None:
        status = self.product.call("status", {}).reply
        self._follow(status.get("horizon"))
        self.overdue = status.get("overdue", [])
        self.troubled.extend(self.overdue)
        named = {(fault["node"], fault["kind"]) for fault in status.get("faults", [])}
        if not named <= self.named:
            self.named |= named
            self.product.call("faults", {}, save=True)

    def _ask_first(self, question: Question) -> None:
        self._ask(question)
        self.asked.append(question)

    def _ask(self, question: Question) -> Call:
        way = self.random.random()
        if way < 0.35 and self.product.gateway:
            call = self.product.fetch(*question, save=way < 0.1)
        else:
            relayed = way < 0.5 and bool(self.product.gateway)
            call = self.product.call(*question, save=self.random.random() < 0.45, relayed=relayed)
        gaps = [gap for gap in call.reply.get("missing", []) if gap["node"] not in self.setup.liars]
        with self.lock:
            for_good = call.reply and not any(gap["retry"] for gap in gaps)
            self.tries[call.question] += bool(for_good)
            if call.code == TOO_OLD or (for_good and (not gaps or self.tries[call.question] > 2)):
                self.open.pop(call.question, None)
            else:
                self.open[call.question] = (call.end, question)
        return call


def _at_once(job: Callable[[T], object], inputs: list[T]) -> None:
    with ThreadPoolExecutor(LAST_CLIENTS) as pool:
        list(pool.map(job, inputs))


def _at(instant: float) -> Json:
    return {"from": rfc3339(instant), "to": rfc3339(instant)}


def _is_census(second: int) -> bool:
    return second % FLAP_PERIOD_S in CENSUS_PHASES_S


def _census(instant: float) -> list[Question]:
    tuples = [LINKS, *(f"route({prefix})" for prefix in BEACONS)]
    return [("find", {"tuple": one, **_at(instant)}) for one in tuples]
