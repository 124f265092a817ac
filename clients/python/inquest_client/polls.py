"""Tells an application that polls its source from one that is told of changes."""

from collections import Counter

ROUTINE = 3
"""A table that has been replaced this often, with no loss to make good, is polled."""


class Polls:
    """The tables that an application replaces again and again."""

    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()
        self._last: dict[str, int] = {}
        """When each polled table was last replaced."""
        self._has_observed = False

    def replaced(self, table: str, now: int) -> None:
        self._counts[table] += 1
        if self._counts[table] >= ROUTINE and not self._has_observed:
            self._last[table] = now

    def observed(self) -> None:
        """An application that is told of changes replaces a table only to catch up."""
        self._has_observed = True
        self._last.clear()

    def lost(self) -> None:
        self._counts.clear()

    def oldest(self) -> int | None:
        """The last poll of the table that has waited longest, if any is polled."""
        return min(self._last.values(), default=None)
