"""Tells an application that polls its source from one that is told of changes."""

ROUTINE = 3
"""A call that has come this often, and not just in a burst, is a poll."""


class Polls:
    """The calls that an application makes again and again, each by its table or None."""

    def __init__(self, burst_ms: int) -> None:
        self._burst_ms = burst_ms
        self._calls: dict[str | None, tuple[int, int]] = {}
        """When each first came, and how often."""
        self._last: dict[str | None, int] = {}
        """When each poll last came."""
        self._has_observed = False

    def renewed(self, now: int) -> None:
        self._count(None, now)

    def replaced(self, table: str, now: int) -> None:
        if not self._has_observed:
            self._count(table, now)

    def observed(self) -> None:
        """An application that is told of changes replaces a table only to catch up."""
        self._has_observed = True
        self._last = {call: last for call, last in self._last.items() if call is None}

    def lost(self) -> None:
        """A `replace` that makes a loss good is no sign of polling."""
        self._calls.clear()

    def oldest(self) -> int | None:
        """When the poll last came that has stayed away longest, if there are polls."""
        return min(self._last.values(), default=None)

    def _count(self, call: str | None, now: int) -> None:
        first, count = self._calls.get(call, (now, 0))
        self._calls[call] = (first, count + 1)
        if call in self._last or (count + 1 >= ROUTINE and now - first >= self._burst_ms):
            self._last[call] = now
