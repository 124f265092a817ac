"""What goes to a node, and what comes back."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import TypeAlias

Value: TypeAlias = int | str | list[str] | list[int] | None
"""A number; a node, prefix or text; a path or communities; an AS path; or None for the value of a
tuple that went away."""

Column: TypeAlias = int | str | Sequence[str] | Sequence[int]
"""The same, as `fact` takes it."""


class InquestError(Exception):
    """The node turned something down, or the connection to it ended."""


@dataclass(frozen=True)
class Edit:
    """An input or a choice, given or taken back."""

    tuple: str
    present: bool


def fact(table: str, *columns: Column) -> str:
    """The text of a tuple or a key, with each value quoted as it needs: `fact("job", name)`."""

    def written(value: Column) -> str:
        if isinstance(value, str):
            return '"' + value.replace("\\", "\\\\").replace('"', '\\"') + '"'
        if isinstance(value, int):
            return str(int(value))
        return f"[{', '.join(map(str, value))}]"

    return f"{table}({', '.join(map(written, columns))})"


def wire(edits: Iterable[Edit]) -> list[dict[str, str]]:
    """As the socket takes them."""
    return [{"put" if edit.present else "drop": edit.tuple} for edit in edits]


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
