"""The connection to a node."""

import contextlib
import os
import queue
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from concurrent.futures import TimeoutError as FutureTimeout
from typing import Any, TypeVar

from .connection import Connection
from .messages import Change, Edit, InquestError, Logged, Update, drop, put, wire

REDIAL_EVERY = 0.25

T = TypeVar("T")


class Ticket:
    """A batch on its way into the log. Waiting for it is optional."""

    def __init__(self) -> None:
        self._logged: Future[Logged] = Future()
        self._confirmed: Future[None] = Future()

    def logged(self, timeout: float | None = None) -> Logged:
        """Waits until the batch is durable on this node, which needs no other node."""
        return _wait(self._logged, timeout)

    def confirmed(self, timeout: float | None = None) -> Logged:
        """Waits until the batch is copied and sealed. In a partition that is after it heals."""
        _wait(self._confirmed, timeout)
        return self.logged()

    def _fail(self, error: InquestError) -> None:
        if not self._logged.done():
            self._logged.set_exception(error)
        self._confirmed.set_exception(error)


class Watch:
    """The state of some tables, and then their changes.

    It has a connection of its own, which is read only when the application asks. The node gives a
    reader that has fallen far behind the whole state again, so neither side piles up changes.
    """

    def __init__(self, path: str, tables: Iterable[str], *, reconnect: bool = False) -> None:
        self._path, self._request, self._reconnects = path, {"watch": list(tables)}, reconnect
        self._connection = Connection(path)
        self._updates: queue.Queue[Update | InquestError] = queue.Queue(maxsize=1)
        self._closed = False
        self._connection.send(self._request)
        threading.Thread(target=self._read, name="inquest-watch", daemon=True).start()

    def next(self, timeout: float | None = None) -> Update:
        """The next update. The first has the whole state."""
        try:
            update = self._updates.get(timeout=timeout)
        except queue.Empty:
            raise TimeoutError("no change came in time") from None
        if isinstance(update, InquestError):
            self._updates.put(update)
            raise update
        return update

    def __iter__(self) -> Iterator[Update]:
        """Ends when the watch is closed, and raises if the node goes away."""
        while not self._closed:
            try:
                yield self.next()
            except InquestError:
                if not self._closed:
                    raise

    def close(self) -> None:
        self._closed = True
        self._connection.close()

    def _read(self) -> None:
        while not (refusal := self._pass_on()) and self._reconnects and not self._closed:
            self._connection.close()
            self._redial()
        self._connection.close()
        self._updates.put(InquestError(refusal or "the connection to the node has ended"))

    def _redial(self) -> None:
        while not self._closed:
            time.sleep(REDIAL_EVERY)
            with contextlib.suppress(InquestError):
                self._connection = Connection(self._path)
                self._connection.send(self._request)
                break
        if self._closed:
            self._connection.close()

    def _pass_on(self) -> str | None:
        """Until the connection ends, or the node gives this reason to refuse."""
        changes: list[Change] = []
        for line in self._connection.lines():
            if line["type"] == "error":
                return str(line["message"])
            changes.extend(Change(**change) for change in line["changes"])
            if not line.get("more"):
                self._updates.put(Update(changes, is_state=line["type"] == "state"))
                changes = []
        return None


class Node:
    """A connection to the node on this machine. Any thread may use it.

    If the node restarts, the tickets that were open fail, and the next batch connects again.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = os.fspath(path)
        self._lock = threading.Lock()
        self._last_id = 0
        self._tickets: dict[int, Ticket] = {}
        self._watches: list[Watch] = []
        self._is_closed = False
        self._connect()
        self.name = self._connection.node

    def _connect(self) -> None:
        self._connection, self._has_ended = Connection(self._path), False
        threading.Thread(target=self._read, name="inquest-node", daemon=True).start()

    # `urgent` confirms sooner: `lab bench record`, whose writes are urgent, had a median of about
    # 50 ms (docs/figures.md). The gain over a plain batch was not measured;
    # journal/decisions/confirming-at-the-seal.md says why both wait for the seal. It is off because
    # it closes a block early, which takes more syncs and disk. Turn it on when someone waits for
    # the write.
    def submit(
        self, edits: Iterable[Edit], *, who: str = "", why: str = "", urgent: bool = False
    ) -> Ticket:
        """Sends up to 16,384 edits, to be logged in order. Blocks only if the node is overloaded.

        `urgent` has the batch confirmed sooner. The node copies it to its witnesses at once, and in
        a fleet of up to 256 nodes brings the next seal forward.
        """
        changes, ticket = wire(edits), Ticket()
        with self._lock:
            if self._is_closed:
                raise InquestError("the connection to the node has ended")
            if self._has_ended:
                self._connect()
            self._last_id += 1
            number, connection = self._last_id, self._connection
            self._tickets[number] = ticket
        connection.send(
            {"id": number, "changes": changes, "who": who, "why": why, "urgent": urgent}
        )
        return ticket

    def put(self, *tuples: str, who: str = "", why: str = "", urgent: bool = False) -> Ticket:
        return self.submit(map(put, tuples), who=who, why=why, urgent=urgent)

    def drop(self, *tuples: str, who: str = "", why: str = "", urgent: bool = False) -> Ticket:
        return self.submit(map(drop, tuples), who=who, why=why, urgent=urgent)

    def watch(self, *tables: str, reconnect: bool = False) -> Watch:
        """Follows tables until the watch or this connection is closed.

        If the node goes away, the watch raises. With `reconnect` it waits for a new state.
        """
        watch = Watch(self._path, tables, reconnect=reconnect)
        self._watches.append(watch)
        return watch

    def close(self) -> None:
        """Batches that were sent may still be logged, but their tickets fail."""
        with self._lock:
            self._is_closed = True
        for watch in self._watches:
            watch.close()
        self._connection.close()

    def __enter__(self) -> "Node":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self) -> None:
        ended = InquestError("the connection to the node has ended")
        for line in self._connection.lines():
            # An error without an id is about an interrupted line, whose ticket nobody has.
            if line["id"] is not None:
                self._settle(line)
        self._connection.close()
        with self._lock:
            tickets, self._tickets, self._has_ended = self._tickets, {}, True
        for ticket in tickets.values():
            ticket._fail(ended)

    def _settle(self, line: dict[str, Any]) -> None:
        with self._lock:
            is_last = line["type"] != "logged"
            ticket = self._tickets.pop(line["id"]) if is_last else self._tickets[line["id"]]
        if line["type"] == "logged":
            rejected = {edit["index"]: edit["reason"] for edit in line["rejected"]}
            ticket._logged.set_result(Logged(line["time"], rejected))
        elif line["type"] == "confirmed":
            ticket._confirmed.set_result(None)
        else:
            ticket._fail(InquestError(line["message"]))


def _wait(future: Future[T], timeout: float | None) -> T:
    try:
        return future.result(timeout)
    except FutureTimeout:
        raise TimeoutError("the node has not answered yet; the batch is still on its way") from None
