"""Notices that an application which polls its source has stopped."""

import itertools
from collections import deque

KEPT = 8
ROUTINE = 3
"""After so many polls, the next is expected."""


class Polls:
    """The times of the calls that say that a source was looked at."""

    def __init__(self, least_ms: int) -> None:
        self._least_ms = least_ms
        self._renewals: deque[int] = deque(maxlen=KEPT)
        self._tables: dict[str, deque[int]] = {}
        self._has_observed = False

    def renewed(self, now: int) -> None:
        self._renewals.append(now)

    def replaced(self, table: str, now: int) -> None:
        if not self._has_observed:
            self._tables.setdefault(table, deque(maxlen=KEPT)).append(now)

    def observed(self) -> None:
        """An application that is told of changes replaces a table only to catch up."""
        self._has_observed = True
        self.start_again()

    def start_again(self) -> None:
        self._tables.clear()

    def is_overdue(self, now: int) -> bool:
        """Whether some poll has stayed away for twice as long as it ever has of late."""
        return any(
            now - times[-1]
            > max(self._least_ms, *(2 * (b - a) for a, b in itertools.pairwise(times)))
            for times in (self._renewals, *self._tables.values())
            if len(times) >= ROUTINE
        )
