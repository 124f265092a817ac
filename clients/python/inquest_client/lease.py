"""Which time a feed may vouch for."""

from collections.abc import Iterable


class Lease:
    """Follows a feed's batches, by their sequence numbers, as they go to the node."""

    def __init__(self) -> None:
        self.stale: dict[str, int] = {}
        """The tables that the node may have wrong, each until it is replaced after that batch."""
        self._run: tuple[int, int] | None = None
        """The first batch of the run, and since when it vouches."""
        self._ended = (0, 0)
        """The batch and the time after which another run may begin."""

    def end(self, sequence: int, seen: int, lost: Iterable[str] = ()) -> None:
        """Nothing up to that batch can be vouched for. The tables in `lost` lack a change."""
        self._run, self._ended = None, max(self._ended, (sequence, seen))
        self.stale |= dict.fromkeys(lost, self._ended[0])

    def replaced(self, table: str, sequence: int) -> None:
        if self.stale.get(table, sequence) < sequence:
            del self.stale[table]

    def since(self, sequence: int, start: int) -> int | None:
        """That of the batch's lease, if it may have one. A new run would begin at `start`."""
        if not (self._run or self.stale) and sequence > self._ended[0] and start > self._ended[1]:
            self._run = (sequence, start)
        return self._run[1] if self._run and self._run[0] <= sequence else None
