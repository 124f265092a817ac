"""Notices that an application which polls its source has stopped."""

import itertools
from collections import deque
from collections.abc import Iterator

KEPT = 8
ROUTINE = 3


class _Habit:
    """The calls of one kind. Those that bring no news show that they come by the clock."""

    def __init__(self) -> None:
        self.content: object = None
        self._times: deque[int] = deque(maxlen=KEPT)
        self._idle_calls = self._idle_since = self._idle_ms = 0

    def add(self, now: int, content: object = None) -> None:
        self._times.append(now)
        if content == self.content:
            self._idle_since = self._idle_since or now
            self._idle_calls, self._idle_ms = self._idle_calls + 1, now - self._idle_since
        self.content = content

    def is_overdue(self, now: int, least_ms: int) -> bool:
        if self._idle_calls < ROUTINE or self._idle_ms < least_ms:
            return False
        return now - self._times[-1] > max(least_ms, 2 * max(self._intervals()))

    def _intervals(self) -> Iterator[int]:
        return (later - earlier for earlier, later in itertools.pairwise(self._times))


class Polls:
    """An application polls if it has said for some time that its source is as it was."""

    def __init__(self, least_ms: int) -> None:
        self._least_ms = least_ms
        self._renewals = _Habit()
        self._tables: dict[str, _Habit] = {}
        self._has_observed = False

    def renewed(self, now: int) -> None:
        self._renewals.add(now)

    def replaced(self, table: str, rows: object, now: int) -> None:
        if not self._has_observed:
            self._tables.setdefault(table, _Habit()).add(now, rows)

    def observed(self, now: int) -> None:
        """An application that is told of changes replaces a table only to catch up."""
        self._has_observed = True
        self.start_again()
        if self._renewals.is_overdue(now, self._least_ms):
            self._renewals = _Habit()

    def start_again(self) -> None:
        self._tables.clear()

    def is_overdue(self, now: int) -> bool:
        """Whether some poll has stayed away for twice as long as it ever has of late."""
        habits = (self._renewals, *self._tables.values())
        return any(it.is_overdue(now, self._least_ms) for it in habits)
