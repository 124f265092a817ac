"""Observations, with their own times and a lease."""

import contextlib
import itertools
import logging
import os
import secrets
import threading
import time
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from .clock import Clock
from .connection import Connection
from .lease import Lease
from .messages import Column, Edit, InquestError, fact, put, wire
from .polls import Polls
from .spelling import differences

RENEW_EVERY = 0.25
STALL_MS = 2_000
"""An application that has not looked for this long may have missed something."""
CHANGES_PER_LINE = 1_024
PATIENCE = 30.0

log = logging.getLogger(__name__)


@dataclass
class _Batch:
    sequence: int
    seen: int
    follows_stall: bool
    edits: list[Edit] = field(default_factory=list)
    why: str = ""
    cites: list[dict[str, str]] = field(default_factory=list)
    whole: tuple[str, list[list[Column]]] | None = None
    """A table, and all of its rows."""
    refusal: str = ""
    begun: frozenset[str] | None = None
    """The tables that had been given whole when it was first sent."""

    def tables(self) -> set[str]:
        changed = {edit.tuple.partition("(")[0].strip() for edit in self.edits}
        return {self.whole[0]} if self.whole else changed


class _RefusedError(InquestError):
    """The node did not take a line."""


class Feed:
    """Gives observed tables to the node on this machine. Any thread may use it, and none waits.

    It keeps `limit` batches in memory until the node has confirmed them, and gives each once,
    through any restart of the node. If one is lost or refused, `is_whole` turns false, `error`
    says why, and the time until the application has called `replace` for its tables is a gap. So
    is the time until it has replaced each table in which an earlier feed left tuples.

    An application that polls its source calls `renew` when it is up to date, or `replace` again and
    again. Once it has done so for 2 s, the feed vouches only up to the last call, and over 2 s
    between two calls are a gap. With `renews` false that is so from the start. Otherwise the
    application is itself the source, and the feed vouches while this process runs. A feed that
    begins with `replace` does not vouch for a table before it has given it.
    Batches of an `optional` table are left out while the rules lack it. A forked child cannot use
    its parent's feed.
    """

    _stall_ms: float = STALL_MS

    def __init__(
        self,
        path: str | os.PathLike[str],
        name: str,
        *,
        limit: int = 1 << 20,
        renews: bool = True,
        optional: Iterable[str] = (),
    ) -> None:
        self._path, self._name, self._limit, self._renews = os.fspath(path), name, limit, renews
        self._changed = threading.Condition()
        self._unsent: deque[_Batch] = deque()
        self._unconfirmed: deque[_Batch] = deque()
        self._clock = Clock()
        self._began = self._seen = self._clock.now()
        # Its sequences also tell it from a rival, which may begin in the same millisecond.
        self._first = self._began << 20 | secrets.randbits(19)
        self._last = self._first - 1
        self._logged = 0
        self._confirmed: _Batch | None = None
        self._lease = Lease()
        self._last_since: int | None = None
        self._tables: set[str] | None = None
        """Those of this feed, once the node has said which."""
        self._unlisted: set[str] = set()
        """The tables that lack a change, and that only later rules can give to this feed."""
        self._listed_at = 0
        self._optional = set(optional)
        self._lacking: set[str] = set()
        self._other: int | None = None
        """The sequence of another feed, while that one is the last to have written."""
        self._given: set[str] = set()
        self._replaced: set[str] = set()
        """By the application, since the last loss."""
        self._polls = Polls(STALL_MS)
        self._begun: frozenset[str] | None = None
        """The tables that the node has had whole, in lower case. None stands for all of them."""
        self._of_run: Iterable[str] = ()
        """The tables that the node listed when it last got a new `since`."""
        self._process = os.getpid()
        self._has_begun = self._has_connected = self._is_closed = self._is_listening = False
        self.error: str | None = None
        """Why a batch was last lost or refused."""
        for work in [self._run, self._keep_renewing] if renews else [self._run]:
            threading.Thread(target=work, name="inquest-feed", daemon=True).start()

    @property
    def is_whole(self) -> bool:
        """False at first and after a loss, until every table that needs it has been replaced."""
        if self._is_forked():
            return False
        with self._changed:
            return bool(self._replaced) and self._replaced.issuperset(self._lease.stale)

    def lacks(self, table: str) -> bool:
        """Whether the node has said that its rules lack that optional table."""
        with self._lock():
            return table in self._lacking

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
        """Gives a whole table. What differs from the node's is logged as found, not as seen."""
        self._add(whole=(table, [list(row) for row in rows]))

    def renew(self) -> None:
        """Says that every change up to now has been reported."""
        with self._lock():
            self._renew()
            if self._renews:
                self._polls.renewed(self._seen)

    def _renew(self) -> None:
        with self._changed:
            last = self._unsent[-1] if self._unsent else None
            is_renewal = last and last.sequence != self._first and not (last.edits or last.whole)
            if last and is_renewal and not last.follows_stall:
                self._unsent.pop()
            if self._has_begun:
                self._add()

    def close(self, timeout: float = PATIENCE) -> None:
        """Waits that long for the node to confirm all that was observed."""
        if self._is_forked():
            return
        with self._changed:
            self._renew_if_alive()
            last = self._last
            self._renews = False
            self._changed.wait_for(lambda: self._oldest() > last or self._is_closed, timeout)
            self._is_closed = True
            self._changed.notify_all()

    def __enter__(self) -> "Feed":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _is_forked(self) -> bool:
        return os.getpid() != self._process

    def _lock(self) -> threading.Condition:
        """A forked child has the queue and the lock, but none of the threads."""
        if self._is_forked():
            raise InquestError(f"feed {self._name} belongs to the process that made it")
        return self._changed

    def _add(self, **content: Any) -> None:
        with self._lock():
            if len(self._unsent) + len(self._unconfirmed) >= self._limit:
                self._lose(
                    [*self._unconfirmed, *self._unsent], "too many batches wait for the node"
                )
                self._unsent.clear()
                self._unconfirmed.clear()
            before, self._seen = self._seen, self._clock.now()
            looked = min(before, self._polls.oldest() or before)
            has_stalled = self._has_begun and self._seen - looked > self._stall_ms
            self._last += 1
            batch = _Batch(self._last, self._seen, has_stalled, **content)
            self._given |= batch.tables()
            if batch.whole and not self._has_begun:
                self._begun = frozenset()
            if batch.whole:
                self._polls.replaced(batch.whole[0], batch.seen)
            elif batch.edits:
                self._polls.observed()
            self._replaced.update(batch.whole[:1] if batch.whole else ())
            self._unsent.append(batch)
            self._has_begun = True
            self._changed.notify_all()

    def _oldest(self) -> float:
        return next((it.sequence for it in self._unconfirmed or self._unsent), float("inf"))

    def _lose(self, batches: list[_Batch], reason: str, others: Iterable[str] = ()) -> None:
        tables = {table for batch in batches for table in batch.tables()}.union(others)
        if self._tables is not None:
            # The node takes a table's name in any case.
            spelled = {it.lower(): it for it in self._tables}
            tables = {it if it in self._tables else spelled.get(it.lower(), it) for it in tables}
            self._unlisted |= tables - self._tables
            tables &= self._tables
        log.warning(
            "feed %s has a gap until %s is replaced: %s", self._name, sorted(tables), reason
        )
        last = batches[-1]
        self._lease.end(last.sequence, last.seen, tables)
        later = (it for it in (*self._unconfirmed, *self._unsent) if it.sequence > last.sequence)
        self._replaced = {it.whole[0] for it in later if it.whole}
        self._polls.lost()
        self.error = reason

    def _refuse(self, sequence: int | None, reason: str) -> None:
        """Without a number, it is the first batch that has no reply.

        The connection must end. The batch gets one more try, since the node may have been stopping.
        """
        with self._changed:
            for batch in self._unconfirmed:
                if batch.sequence == sequence or (
                    sequence is None and batch.sequence > self._logged
                ):
                    if batch.refusal:
                        self._lose([batch], batch.refusal)
                        self._unconfirmed.remove(batch)
                    batch.refusal = reason
                    return

    def _keep_renewing(self) -> None:
        while self._renews:
            self._renew_if_alive()
            time.sleep(RENEW_EVERY)

    def _renew_if_alive(self) -> None:
        with self._changed:
            if self._renews and self._polls.oldest() is None:
                self._renew()

    def _run(self) -> None:
        while not self._is_closed:
            try:
                self._give(Connection(self._path))
            except _RefusedError as error:
                log.warning("the node refuses feed %s: %s", self._name, error)
            except InquestError as error:
                log.debug("feed %s waits for its node: %s", self._name, error)
            except (RuntimeError, MemoryError) as error:
                log.warning("feed %s lacks a thread or memory: %r", self._name, error)
            time.sleep(RENEW_EVERY)

    def _give(self, connection: Connection) -> None:
        listener = threading.Thread(target=self._listen, args=(connection,), daemon=True)
        try:
            self._resume(connection.feeds.get(self._name))
            self._is_listening = True
            listener.start()
            # Its confirmation stands for those of the batches that an earlier connection gave.
            connection.send({"id": self._logged, "changes": []})
            while listener.is_alive() and not self._is_closed:
                with self._changed:
                    if not self._changed.wait_for(self._can_send, RENEW_EVERY):
                        continue
                    batch = self._unsent.popleft()
                    self._unconfirmed.append(batch)
                try:
                    self._send(connection, batch)
                except _RefusedError as error:
                    return self._refuse(batch.sequence, str(error))
                except TypeError as error:
                    return self._refuse(batch.sequence, f"a value has the wrong type: {error}")
        finally:
            connection.close()
            if listener.is_alive():
                listener.join()

    def _resume(self, tables: list[str] | None) -> None:
        """Goes on after what the node has."""
        since, until, logged = self._last_lease()
        is_ours = self._is_ours(logged)
        lacking = {table for table in self._optional if not self._is_in_rules(table)}
        other = logged if logged and not is_ours else None
        is_first = self._tables is None
        can_tell = self._has_connected and bool(tables or self._last_since)
        has_rival = can_tell and other not in (None, self._other)
        left = [table for table in tables or () if (is_first or has_rival) and self._state(table)]
        with self._changed:
            self._other, self._has_connected = other, True
            self._lacking, self._of_run = lacking, tables or ()
            self._unlisted |= lacking
            if tables:
                stale = dict.fromkeys(left, 0) | self._lease.stale
                self._lease.stale = {table: stale[table] for table in tables if table in stale}
                self._tables = set(tables)
            self._logged = 0
            self._unsent.extendleft(reversed(self._unconfirmed))
            self._unconfirmed.clear()
            if has_rival:
                self._add()
                self._lose([self._unsent[-1]], "another feed has written", {*left, *self._given})
                self._confirmed = None
            while is_ours and self._unsent and self._unsent[0].sequence <= logged:
                self._logged = self._unsent[0].sequence
                self._unconfirmed.append(self._unsent.popleft())
            # A node that does not list its feeds keeps no sequence during a gap.
            keeps_count = tables or not self.error
            if keeps_count and self._confirmed and logged < self._confirmed.sequence:
                self._lose([self._confirmed], "the node has lost confirmed batches", self._given)
                self._confirmed = None
            if since > until and self._unconfirmed and self._logged == logged:
                partial = self._unconfirmed.pop()
                self._lose([partial], partial.refusal or "the node rejected a change")

    def _last_lease(self, is_settled: bool = False) -> list[int]:
        return next(iter(self._state(self._name, is_settled)), [0, 0, 0])

    def _is_ours(self, sequence: int) -> bool:
        return self._first - 1 <= sequence <= self._last

    def _is_in_rules(self, table: str) -> bool:
        self._ask({"id": 0, "changes": []})
        try:
            return bool(self._ask({"watch": [table]}, "state"))
        except _RefusedError:
            # A node that is stopping refuses this too.
            self._ask({"id": 0, "changes": []})
            return False

    def _can_send(self) -> bool:
        """A whole table is compared with the node's, so all before it must be logged."""
        is_logged = not self._unconfirmed or self._unconfirmed[-1].sequence <= self._logged
        return bool(self._unsent) and (is_logged or not self._unsent[0].whole)

    def _send(self, connection: Connection, batch: _Batch) -> None:
        step = self._clock.step()
        if self._unlisted and batch.seen >= self._listed_at:
            self._take_new_tables(batch)
        if batch.tables() and batch.tables() <= self._lacking:
            batch.edits, batch.whole, batch.cites = [], None, []
        if self._other and (batch.whole or batch.edits or batch.sequence == self._first):
            self._take_over(batch, batch.seen + step)
        if batch.whole:
            self._send_whole(*batch.whole, batch.seen + step)
        with self._changed:
            if batch.begun is None:
                self._note_tables(batch)
            if batch.follows_stall:
                self._lease.end(batch.sequence - 1, batch.seen - 1)
            if batch.whole:
                self._lease.replaced(batch.whole[0], batch.sequence)
            # A feed that begins with a change, and not with a table, had empty tables until then.
            was_empty = batch.sequence == self._first and not batch.whole
            since = self._lease.since(batch.sequence, self._began if was_empty else batch.seen)
        line: dict[str, Any] = {"id": batch.sequence, "seen": batch.seen + step, "why": batch.why}
        line |= {"changes": wire(batch.edits), "cites": batch.cites}
        since = None if since is None else since + step
        if since != self._last_since:
            self._wait_for_earlier(batch)
            self._of_run = self._listed()
            # On a node that does not list its feeds, only the first lease takes over.
            if connection.feeds or self._last_since:
                self._notice_a_rival()
        self._last_since = since
        # A node that does not list its feeds takes no lease without a `since`.
        if (since is not None or connection.feeds) and not self._other:
            line["lease"] = {"feed": self._name, "since": since, "sequence": batch.sequence}
            if batch.begun is not None and connection.takes_partial_leases:
                without = (it for it in self._of_run if it.lower() not in batch.begun)
                line["lease"]["without"] = sorted(without)
        self._write(connection, line)

    def _write(self, connection: Connection, line: dict[str, Any]) -> None:
        checked = _checked(line)
        if self._is_closed and (line.get("changes") or "lease" in line):
            raise InquestError("the feed is closed")
        connection.send(checked)

    def _note_tables(self, batch: _Batch) -> None:
        """A table that is first given whole may have had rows before, so its run begins there."""
        if self._begun is None and self._tables:
            self._begun = frozenset(map(str.lower, self._tables))
        if batch.whole and self._begun is not None and batch.whole[0].lower() not in self._begun:
            batch.follows_stall |= batch.sequence != self._first
            self._begun |= {batch.whole[0].lower()}
        batch.begun = self._begun

    def _take_over(self, batch: _Batch, seen: int) -> None:
        """Ends the other feed's run, before it can vouch for a change of this one."""
        if self._tables:
            claim = {"feed": self._name, "since": None, "sequence": batch.sequence - 1}
            self._ask({"id": 0, "changes": [], "seen": seen, "lease": claim})
            if left := [it for it in self._tables - self._lease.stale.keys() if self._state(it)]:
                with self._changed:
                    self._lease.end(batch.sequence - 1, batch.seen - 1, left)
        self._other = None

    def _notice_a_rival(self, *, is_settled: bool = False) -> None:
        """The node takes a new run whoever wrote last. The next connection deals with the rival."""
        logged = self._last_lease(is_settled)[2]
        if logged not in (0, self._other) and not self._is_ours(logged):
            raise InquestError("another feed has written")

    def _take_new_tables(self, batch: _Batch) -> None:
        asked_at, tables = self._clock.now(), None if self._tables is None else self._listed()
        # A node that does not list its feeds is asked about each table.
        known = set(filter(self._is_in_rules, self._optional)) if tables is None else tables
        with self._changed:
            self._listed_at, self._tables = asked_at, tables
            if new := self._unlisted & known:
                self._unlisted -= new
                self._lacking -= new
                before = _Batch(batch.sequence - 1, batch.seen - 1, False)
                self._lose([before], "a table was given before the rules had it", new)

    def _listed(self) -> set[str]:
        with contextlib.closing(Connection(self._path)) as connection:
            return set(connection.feeds.get(self._name, ()))

    def _wait_for_earlier(self, batch: _Batch) -> None:
        """A refusal stops only the batches of its run. One of the next run would hide it."""

        def is_logged() -> bool:
            earlier = (it for it in reversed(self._unconfirmed) if it is not batch)
            return all(it.sequence <= self._logged for it in itertools.islice(earlier, 1))

        with self._changed:
            self._changed.wait_for(lambda: is_logged() or not self._is_listening)
            if not self._is_listening:
                raise InquestError("the connection to the node has ended")

    def _send_whole(self, table: str, rows: list[list[Column]], seen: int) -> None:
        """These lines have no lease, so the node would take them beside a successor's run."""

        def give(edits: list[Edit]) -> None:
            for start in range(0, len(edits), CHANGES_PER_LINE):
                changes = wire(edits[start : start + CHANGES_PER_LINE])
                if self._tables:
                    self._notice_a_rival(is_settled=True)
                self._ask({"id": 0, "changes": changes, "seen": seen, "found": True})

        give([put(text) for text in sorted({fact(table, *row) for row in rows})])
        gone, again = differences(rows, self._state(table))
        give([Edit(table + text, False) for text in gone])
        give([put(table + text) for text in again])

    def _state(self, table: str, is_settled: bool = False) -> list[list[Any]]:
        """Unless it `is_settled`, waits for the batches that are on their way into the log."""
        if not is_settled:
            self._ask({"id": 0, "changes": []})
        lines = self._ask({"watch": [table]}, "state")
        return [change["values"] for line in lines for change in line["changes"]]

    def _ask(self, line: dict[str, Any], kind: str = "logged") -> list[dict[str, Any]]:
        """The reply of that kind, on a connection of its own."""
        connection, replies = Connection(self._path), []
        try:
            self._write(connection, line)
            for reply in connection.lines():
                if reason := _refusal(reply):
                    raise _RefusedError(reason)
                replies += [reply] if reply["type"] == kind else []
                if replies and not reply.get("more"):
                    return replies
            raise InquestError("the connection to the node has ended")
        finally:
            connection.close()

    def _listen(self, connection: Connection) -> None:
        try:
            self._take_replies(connection)
        finally:
            with self._changed:
                self._is_listening = False
                self._changed.notify_all()

    def _take_replies(self, connection: Connection) -> None:
        for reply in connection.lines():
            with self._changed:
                if reason := _refusal(reply):
                    return self._refuse(reply.get("id"), reason)
                if reply["type"] == "logged":
                    self._logged = reply["id"]
                while (
                    reply["type"] == "confirmed"
                    and self._unconfirmed
                    and self._oldest() <= reply["id"]
                ):
                    self._confirmed = self._unconfirmed.popleft()
                self._changed.notify_all()


def _checked(line: dict[str, Any]) -> dict[str, Any]:
    try:
        Connection.check(line)
    except InquestError as error:
        raise _RefusedError(error) from None
    return line


def _refusal(reply: dict[str, Any]) -> str:
    if reply["type"] == "error":
        return str(reply["message"])
    return str(reply["rejected"][0]["reason"]) if reply.get("rejected") else ""
