"""Times that stay right when the machine's clock is set."""

import time

SMALLEST_STEP_MS = 100


class Clock:
    """Unix milliseconds, as they would be had nobody set the clock since this was made."""

    def __init__(self) -> None:
        self._boot_ns = max(time.time_ns() - _uptime_ns() for _ in range(3))
        self._step = 0

    def now(self) -> int:
        return (self._boot_ns + _uptime_ns()) // 1_000_000

    def step(self) -> int:
        """What to add to such a time, for the machine's clock as it is now."""
        before, wall, after = self.now(), time.time_ns() // 1_000_000, self.now()
        if not before - SMALLEST_STEP_MS <= wall - self._step <= after + SMALLEST_STEP_MS:
            self._step = wall - after
        return self._step


def _uptime_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)
