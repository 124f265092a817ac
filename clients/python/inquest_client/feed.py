"""Observations, with their own times and a lease."""

import itertools
import logging
import os
import threading
import time
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from .connection import Connection
from .messages import Column, Edit, InquestError, fact, put, wire

RENEW_EVERY = 0.25
CHANGES_PER_LINE = 1_024
PATIENCE = 30.0

log = logging.getLogger(__name__)


@dataclass
class _Batch:
    sequence: int
    since: int | None
    """None while the node lacks a change, so that no lease may vouch for its tables."""
    seen: int
    edits: list[Edit] = field(default_factory=list)
    why: str = ""
    cites: list[dict[str, str]] = field(default_factory=list)
    whole: tuple[str, list[list[Column]]] | None = None
    """A table, and all of its rows."""


class Feed:
    """Gives observed tables to the node on this machine. Any thread may use it, and none waits.

    It keeps `limit` batches in memory until the node has confirmed them, and gives each once,
    through any restart of the node. If one is lost or refused, `is_whole` turns false, and the
    time until the application calls `replace` is a gap.
    """

    def __init__(self, path: str | os.PathLike[str], name: str, *, limit: int = 1 << 20) -> None:
        self._path, self._name, self._limit = os.fspath(path), name, limit
        self._changed = threading.Condition()
        self._unsent: deque[_Batch] = deque()
        self._unconfirmed: deque[_Batch] = deque()
        self._seen = _now()
        self._since: int | None = self._seen
        self._sequences = itertools.count(self._seen << 20)
        self._is_closed = False
        self.is_whole = False
        self._thread = threading.Thread(target=self._run, name="inquest-feed", daemon=True)
        self._thread.start()

    def observe(
        self, edits: Iterable[Edit], *, why: str = "", cites: Iterable[str | tuple[str, str]] = ()
    ) -> None:
        """Reports up to 16,383 changes as seen now.

        Each of `cites` is a key, or a node and a key, whose last change led to these.
        """
        cited = [
            {"key": it} if isinstance(it, str) else {"node": it[0], "key": it[1]} for it in cites
        ]
        self._add(edits=list(edits), why=why, cites=cited)

    def replace(self, table: str, rows: Iterable[Sequence[Column]]) -> None:
        """Gives a whole table. What differs from the node's is logged as found, not as seen.

        Write each column as a watch gives it.
        """
        self._add(whole=(table, [list(row) for row in rows]))

    def close(self, timeout: float = PATIENCE) -> None:
        """Waits that long for the node to confirm all that was observed."""
        with self._changed:
            last = self._add()
            self._changed.wait_for(lambda: self._oldest() > last, timeout)
            self._is_closed = True
            self._changed.notify_all()

    def __enter__(self) -> "Feed":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _add(self, **content: Any) -> int:
        with self._changed:
            if len(self._unsent) + len(self._unconfirmed) >= self._limit:
                self._start_afresh("too many batches wait for the node")
            self._seen = max(self._seen, _now())
            if "whole" in content:
                self._since, self.is_whole = self._since or self._seen, True
            batch = _Batch(next(self._sequences), self._since, self._seen, **content)
            self._unsent.append(batch)
            self._changed.notify_all()
            return batch.sequence

    def _oldest(self) -> float:
        return next((it.sequence for it in self._unconfirmed or self._unsent), float("inf"))

    def _start_afresh(self, reason: str) -> None:
        log.warning("feed %s starts afresh, which leaves a gap: %s", self._name, reason)
        self._unsent.clear()
        self._unconfirmed.clear()
        self._since, self._seen = None, max(self._seen + 1, _now())
        self.is_whole = False

    def _run(self) -> None:
        while not self._is_closed:
            try:
                self._give(Connection(self._path))
            except InquestError as error:
                log.debug("feed %s waits for its node: %s", self._name, error)
            time.sleep(RENEW_EVERY)

    def _give(self, connection: Connection) -> None:
        listener = threading.Thread(target=self._listen, args=(connection,), daemon=True)
        try:
            logged = next((int(row[2]) for row in self._state(self._name)), 0)
            with self._changed:
                self._unsent.extendleft(reversed(self._unconfirmed))
                self._unconfirmed.clear()
                is_ours = self._unsent and logged <= self._unsent[-1].sequence
                while is_ours and self._unsent and self._unsent[0].sequence <= logged:
                    self._unconfirmed.append(self._unsent.popleft())
            listener.start()
            while listener.is_alive() and not self._is_closed:
                with self._changed:
                    if not self._changed.wait_for(lambda: self._unsent, RENEW_EVERY):
                        self._add()
                    batch = self._unsent.popleft()
                    self._unconfirmed.append(batch)
                self._send(connection, batch)
        finally:
            connection.close()
            if listener.is_alive():
                listener.join()

    def _send(self, connection: Connection, batch: _Batch) -> None:
        line: dict[str, Any] = {"id": batch.sequence, "seen": batch.seen, "why": batch.why}
        if batch.whole:
            table, rows = batch.whole
            # The node's table is read on another connection, once it has logged all before.
            with self._changed:
                self._changed.wait_for(lambda: self._oldest() >= batch.sequence, PATIENCE)
            self._send_whole(table, rows, batch.seen)
        line |= {"changes": wire(batch.edits), "cites": batch.cites}
        if batch.since is not None:
            line["lease"] = {"feed": self._name, "since": batch.since, "sequence": batch.sequence}
        try:
            connection.check(line)
        except InquestError as error:
            with self._changed:
                return self._start_afresh(str(error))
        connection.send(line)

    def _send_whole(self, table: str, rows: list[list[Column]], seen: int) -> None:
        def give(edits: list[Edit]) -> None:
            for start in range(0, len(edits), CHANGES_PER_LINE):
                changes = wire(edits[start : start + CHANGES_PER_LINE])
                self._ask({"id": 0, "changes": changes, "seen": seen, "found": True}, "logged")

        tuples = {fact(table, *row) for row in rows}
        give([put(text) for text in sorted(tuples)])
        held = (fact(table, *row) for row in self._state(table))
        give([Edit(text, False) for text in held if text not in tuples])

    def _state(self, table: str) -> list[list[Any]]:
        self._ask({"id": 0, "changes": []}, "logged")
        lines = self._ask({"watch": [table]}, "state")
        return [change["values"] for line in lines for change in line["changes"]]

    def _ask(self, line: dict[str, Any], kind: str) -> list[dict[str, Any]]:
        """The reply of that kind, on a connection of its own."""
        connection, replies = Connection(self._path), []
        try:
            connection.send(line)
            for reply in connection.lines():
                if reply["type"] == "error" or reply.get("rejected"):
                    reason = reply.get("message") or reply["rejected"][0]["reason"]
                    log.warning("the node refuses feed %s: %s", self._name, reason)
                    raise InquestError(reason)
                replies += [reply] if reply["type"] == kind else []
                if replies and not reply.get("more"):
                    return replies
            raise InquestError("the connection to the node has ended")
        finally:
            connection.close()

    def _listen(self, connection: Connection) -> None:
        for reply in connection.lines():
            with self._changed:
                if reply["type"] == "error" or reply.get("rejected"):
                    return self._start_afresh(
                        reply.get("message") or reply["rejected"][0]["reason"]
                    )
                while (
                    reply["type"] == "confirmed"
                    and self._unconfirmed
                    and self._oldest() <= reply["id"]
                ):
                    self._unconfirmed.popleft()
                self._changed.notify_all()


def _now() -> int:
    return time.time_ns() // 1_000_000
