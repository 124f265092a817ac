"""Attach an application to its Inquest node: inputs and choices in, changes out.

with Node("/run/inquest/app.sock") as node:
    routes = node.watch("route")
    node.put("originate(10.4.0.0/16)", who="bgpd", why="ticket 4711").confirmed(timeout=10)
    for update in routes:
        print(update.changes)
"""

from .feed import Feed
from .messages import Change, Column, Edit, InquestError, Logged, Update, Value, drop, fact, put
from .node import Node, Ticket, Watch

__all__ = [
    "Change",
    "Column",
    "Edit",
    "Feed",
    "InquestError",
    "Logged",
    "Node",
    "Ticket",
    "Update",
    "Value",
    "Watch",
    "drop",
    "fact",
    "put",
]
