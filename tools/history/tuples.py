"""The standard program's tuples, read from the text that the commands print."""

import re
from typing import NamedTuple

#: The tables that have a peer before their prefix or job.
PEER_FIRST = {"deny", "advert", "assign", "source", "accepted", "fetch", "data", "stored"}
#: The tables that have neither, and bear on every prefix or job.
GENERAL = {"link", "reset", "disk_failed"}


class Link(NamedTuple):
    peer: str
    cost: int

    @staticmethod
    def parse(text: str) -> "Link | None":
        match = re.fullmatch(r"link\((\S+), (-?\d+)\)", text)
        return Link(match[1], int(match[2])) if match else None


class Route(NamedTuple):
    prefix: str
    hop: str
    cost: int
    path: tuple[str, ...]

    @staticmethod
    def parse(text: str) -> "Route | None":
        match = re.fullmatch(r"route\((\S+), (\S+), (-?\d+), \[(.*)\]\)", text)
        return Route(match[1], match[2], int(match[3]), _path(match[4])) if match else None


class Advert(NamedTuple):
    #: The other end: the sender at a receiver, and the receiver at a sender.
    peer: str
    prefix: str
    cost: int
    path: tuple[str, ...]

    @staticmethod
    def parse(text: str) -> "Advert | None":
        match = re.fullmatch(r"advert\((?:to )?(\S+), (\S+), (-?\d+), \[(.*)\]\)", text)
        return Advert(match[1], match[2], int(match[3]), _path(match[4])) if match else None


def topic(text: str) -> str | None:
    """The prefix or job that a tuple is about, if it is about one."""
    table, _, fields = text.removesuffix(")").partition("(")
    return None if table in GENERAL else fields.split(", ")[table in PEER_FIRST]


def key(text: str) -> tuple[str, ...]:
    """A tuple's table, and its fields up to its prefix or job."""
    table, _, fields = text.removesuffix(")").partition("(")
    return table, *fields.split(", ")[: 1 + (table in PEER_FIRST)]


def _path(text: str) -> tuple[str, ...]:
    return tuple(text.split(", "))
