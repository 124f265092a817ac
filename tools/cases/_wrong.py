"""What the cases about wrong or missing causes share."""

from __future__ import annotations

import json
from datetime import UTC, datetime

from harness import Json, Lab, cluster, eventually, unstaged


def now() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def answer(lab: Lab, *args: object) -> Json:
    reply = lab.ask(*args)
    if "vertices" not in reply:
        unstaged(f"{args} gives no answer: {reply}")
    return reply


def await_route(lab: Lab, node: str, prefix: str, via: str | None) -> None:
    """Waits until the node's sealed route has that next hop, or until it has none."""

    def holds() -> bool:
        tuples = lab.ask("get", node, f"route({prefix})").get("tuples")
        return tuples is not None and [text.split(", ")[1] for text in tuples] == (
            [via] if via else []
        )

    if not eventually(holds):
        unstaged(f"{node} never has {prefix} via {via}")


def words(reply: Json, field: str) -> list[str]:
    """The vertices that `root_causes` or `leads` lists, as `NODE KIND TUPLE`."""
    by_id = {vertex["id"]: vertex for vertex in reply["vertices"]}
    return ["{node} {kind} {tuple}".format(**by_id[id]) for id in reply.get(field) or []]


def offered(reply: Json) -> list[str]:
    """All that the answer puts forward: its causes, those of its bursts, and its leads."""
    bursts = {
        **reply,
        "causes": [id for burst in reply.get("bursts") or [] for id in burst["causes"]],
    }
    return [*words(reply, "root_causes"), *words(bursts, "causes"), *words(reply, "leads")]


def with_bystanders(
    links: list[tuple[int, int, int]], hub: int, nodes: int = 34
) -> list[tuple[int, int, int]]:
    """Adds stubs at `hub` until the fleet has so many nodes. Past 32, `why-not` takes a short cut."""
    first = 1 + max(max(a, b) for a, b, _ in links)
    return links + [(hub, stub, 1) for stub in range(first, nodes)]


def rules_without_workers() -> str:
    """The standard rules with another name for `ready`, so that the lab's own workers leave the tasks to the case."""
    with cluster(1) as lab:
        rules: str = json.loads((lab.dir / "roster.json").read_text())["versions"][0]["roster"][
            "program"
        ]
    return rules.replace("ready", "runnable")
