"""One named check for each promise.

A check yields once for each case that it looked at: None if the promise held, and otherwise what
broke it. So the report can tell a promise that held from one that was never put to the test.
"""

from collections.abc import Callable, Iterator

from ..record import History

Findings = Iterator[str | None]
Check = Callable[[History], Findings]
