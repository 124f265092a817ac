"""What goes to a node, and what comes back."""

from dataclasses import dataclass
from typing import TypeAlias

Value: TypeAlias = int | str | list[str] | None
"""A number; a node, prefix or text; a path; or None for the value of a tuple that went away."""


class InquestError(Exception):
    """The node turned something down, or the connection to it ended."""


@dataclass(frozen=True)
class Edit:
    """An input or a choice, given or taken back."""

    tuple: str
    present: bool


def put(text: str) -> Edit:
    """Gives a whole tuple, such as `link(r-1, 5)`."""
    return Edit(text, True)


def drop(text: str) -> Edit:
    """Takes a tuple back. Its key is enough, such as `link(r-1)`."""
    return Edit(text, False)


@dataclass(frozen=True)
class Logged:
    """A batch that is durable on its node."""

    time: str
    """RFC 3339, as `inquest why --at` takes it."""
    rejected: dict[int, str]
    """Why the rules refused an edit, by its place in the batch. The others were made."""


@dataclass(frozen=True)
class Change:
    """A tuple that appeared, changed or went away."""

    position: int
    present: bool
    table: str
    tuple: str
    values: list[Value]


@dataclass(frozen=True)
class Update:
    """Changes in log order."""

    changes: list[Change]
    is_state: bool
    """If true, these are all the tuples that stand: forget every earlier update."""
