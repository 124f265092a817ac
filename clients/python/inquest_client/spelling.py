"""Tells which of a node's rows are those of the application, which may spell them otherwise."""

import ipaddress
from collections import defaultdict
from collections.abc import Iterable, Sequence

from .messages import Column, fact

Row = Sequence[Column]


def differences(given: Iterable[Row], held: Iterable[Row]) -> tuple[list[str], list[str]]:
    """What to drop from a node that has taken the `given` rows, and what to give again then.

    A row that cannot be told among the node's is dropped with the others.
    """
    ours, theirs = ({fact("", *row): row for row in rows} for rows in (given, held))
    extra = defaultdict(list)
    for text in theirs.keys() - ours.keys():
        extra[_loosely(theirs[text])].append(text)
    respelt = {text: _loosely(ours[text]) for text in ours.keys() - theirs.keys()}
    kept = {it for it in respelt.values() if len(extra[it]) == 1}
    again = sorted(text for text, loose in respelt.items() if loose not in kept)
    return sorted(text for it in extra.keys() - kept for text in extra[it]), again


def _loosely(value: Column | Row) -> str:
    if not isinstance(value, str | int):
        parts = list(map(_loosely, value))
        are_communities = all(it.replace(":", "").isdigit() and ":" in it for it in parts)
        return ",".join(sorted(set(parts)) if are_communities else parts)
    try:
        return str(ipaddress.ip_network(str(value), strict=False))
    except ValueError:
        return str(value).lower()
