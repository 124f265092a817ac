"""The connection to a node."""

import contextlib
import json
import os
import queue
import socket
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from concurrent.futures import TimeoutError as FutureTimeout
from typing import Any, TypeVar

from .messages import Change, Edit, InquestError, Logged, Update, drop, put

PROTOCOL = 1
MAX_LINE_BYTES = 4 << 20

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

    def __init__(self, path: str, tables: Iterable[str]) -> None:
        self._connection = _Connection(path)
        self._updates: queue.Queue[Update | InquestError] = queue.Queue(maxsize=1)
        self._closed = False
        self._connection.send({"watch": list(tables)})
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
        reason = "the connection to the node has ended"
        changes: list[Change] = []
        for line in self._connection.lines():
            if line["type"] == "error":
                reason = line["message"]
                break
            changes.extend(Change(**change) for change in line["changes"])
            if not line.get("more"):
                self._updates.put(Update(changes, is_state=line["type"] == "state"))
                changes = []
        self._connection.close()
        self._updates.put(InquestError(reason))


class Node:
    """A connection to the node on this machine. Any thread may use it."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = os.fspath(path)
        self._connection = _Connection(self._path)
        self._lock = threading.Lock()
        self._last_id = 0
        self._tickets: dict[int, Ticket] = {}
        self._watches: list[Watch] = []
        self._ended: InquestError | None = None
        self.name = self._connection.node
        threading.Thread(target=self._read, name="inquest-node", daemon=True).start()

    # `urgent` confirms sooner: `lab bench record`, whose writes are urgent, had a median of about
    # 500 ms (docs/figures.md). The gain over a plain batch was not measured;
    # journal/confirming-at-the-seal.md says why both wait for the seal. It is off because it closes
    # a block early, which takes more syncs and disk. Turn it on when someone waits for the write.
    def submit(
        self, edits: Iterable[Edit], *, who: str = "", why: str = "", urgent: bool = False
    ) -> Ticket:
        """Sends up to 16,384 edits, to be logged in order. Blocks only if the node is overloaded.

        `urgent` makes the node copy the batch to its witnesses at once, not within a second.
        """
        changes = [{"put" if edit.present else "drop": edit.tuple} for edit in edits]
        ticket = Ticket()
        with self._lock:
            if self._ended:
                raise self._ended
            self._last_id += 1
            number = self._last_id
            self._tickets[number] = ticket
        self._connection.send(
            {"id": number, "changes": changes, "who": who, "why": why, "urgent": urgent}
        )
        return ticket

    def put(self, *tuples: str, who: str = "", why: str = "", urgent: bool = False) -> Ticket:
        return self.submit(map(put, tuples), who=who, why=why, urgent=urgent)

    def drop(self, *tuples: str, who: str = "", why: str = "", urgent: bool = False) -> Ticket:
        return self.submit(map(drop, tuples), who=who, why=why, urgent=urgent)

    def watch(self, *tables: str) -> Watch:
        """Follows tables until the watch or this connection is closed."""
        watch = Watch(self._path, tables)
        self._watches.append(watch)
        return watch

    def close(self) -> None:
        """Batches that were sent may still be logged, but their tickets fail."""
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
        with self._lock:
            self._ended = ended
        for ticket in self._tickets.values():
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


class _Connection:
    """JSON lines on the node's socket."""

    def __init__(self, path: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.settimeout(None)
        try:
            self._socket.connect(path)
        except OSError as error:
            self._socket.close()
            raise InquestError(
                f"cannot reach a node at {path}: {error.strerror or error}; "
                "check that it runs, and the `socket` in its config"
            ) from None
        self._reader = self._socket.makefile("rb")
        self._sending = threading.Lock()
        self._is_mid_line = False
        hello = json.loads(self._reader.readline() or "{}")
        if hello.get("protocol") != PROTOCOL:
            self.close()
            other = f"{path} does not speak stream protocol {PROTOCOL}"
            raise InquestError(hello.get("message", other))
        self.node: str = hello["node"]

    def send(self, line: dict[str, Any]) -> None:
        try:
            written = json.dumps(line, separators=(",", ":"), ensure_ascii=False, allow_nan=False)
            text = written.encode() + b"\n"
        except ValueError as error:
            raise InquestError(f"cannot send that as JSON in UTF-8: {error}") from None
        if len(text) > MAX_LINE_BYTES:
            raise InquestError(f"a line holds at most {MAX_LINE_BYTES} bytes; split the batch")
        try:
            with self._sending:
                # What an interrupted send has left must not spoil the next line.
                start = b"\n" if self._is_mid_line else b""
                self._is_mid_line = True
                self._socket.sendall(start + text)
                self._is_mid_line = False
        except OSError as error:
            raise InquestError(f"cannot send to the node: {error.strerror}") from None

    def lines(self) -> Iterator[dict[str, Any]]:
        with self._reader, contextlib.suppress(OSError):
            for text in self._reader:
                if text.endswith(b"\n"):
                    yield json.loads(text)

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._socket.close()


def _wait(future: Future[T], timeout: float | None) -> T:
    try:
        return future.result(timeout)
    except FutureTimeout:
        raise TimeoutError("the node has not answered yet; the batch is still on its way") from None
