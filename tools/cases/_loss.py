"""What the loss_ cases share."""

from __future__ import annotations

from _lost import Stream
from _ops import Site
from harness import Json, unstaged

WRITE = "originate(10.9.0.0/16)"


def put(site: Site, node: str, write: str = WRITE) -> str:
    """When it was confirmed."""
    reply = site.ask("put", node, write)
    return reply["time"] if reply["exit"] == 0 else unstaged(f"the write is not confirmed: {reply}")


def get(site: Site, node: str, at: str, pattern: str = "originate(_)") -> Json:
    return site.ask("get", node, pattern, "--at", at + " cluster")


def status(site: Site, *kinds: str) -> list[str]:
    return [line for line in site.run("status").stdout.splitlines() if line.startswith(kinds)]


def witnesses(site: Site, node: str) -> list[str]:
    return next(it["witnesses"] for it in site.ask("status")["nodes"] if it["name"] == node)


def force_snapshot(site: Site, node: str, batches: int = 18) -> None:
    stream = Stream(site.home(node) / "app.sock")
    for _ in range(batches):
        stream.write(
            [{("put", "drop")[n % 2]: "evict(pad, t)"} for n in range(16_000)], urgent=True
        )
    stream.socket.close()
