"""One named check for each promise.

A check yields once for each case that it looked at: None if the promise held, and otherwise what
broke it. So the report can tell a promise that held from one that was never put to the test.
"""

from collections.abc import Callable, Iterator

from ..record import History

HORIZON_S = 10
#: How long a node that a fault has struck may take to work again: the 10 s that the seal has to
#: come back, and as long again for the node to be sealed.
RECOVERY_S = 20

Findings = Iterator[str | None]
Check = Callable[[History], Findings]
