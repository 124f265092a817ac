"""What the loss_ cases share."""

from __future__ import annotations

import base64
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from _lost import Stream, shifted
from _ops import Site
from harness import Json, unstaged

WRITE = "originate(10.9.0.0/16)"
PADDED_RULES = "input mark(n: int).\ninput pad(n: int -> {}).\n".format(
    ", ".join(f"c{n}: text" for n in range(14))
)


def put(site: Site, node: str, write: str = WRITE) -> str:
    """When it was confirmed."""
    reply = site.ask("put", node, write)
    return reply["time"] if reply["exit"] == 0 else unstaged(f"the write is not confirmed: {reply}")


def get(site: Site, node: str, at: str, pattern: str = "originate(_)") -> Json:
    return site.ask("get", node, pattern, "--at", at + " cluster")


def brief(answer: Json) -> str:
    gaps = [(gap["reason"], gap.get("retry")) for gap in answer.get("missing", [])]
    return f"exits {answer['exit']} with {answer.get('tuples')}, gaps {gaps} {answer.get('error', '')}".strip()


def status(site: Site, *kinds: str) -> list[str]:
    return [line for line in site.run("status").stdout.splitlines() if line.startswith(kinds)]


def witnesses(site: Site, node: str) -> list[str]:
    return next(it["witnesses"] for it in site.ask("status")["nodes"] if it["name"] == node)


def blocks_file(site: Site, keeper: str, owner: str) -> Path:
    return site.data(keeper) / "logs" / owner[2:] / "00000000.blocks"


def frames(site: Site, keeper: str, owner: str) -> dict[int, list[int]]:
    """For each stored block of the first file, where its parts start and the last one ends (docs/formats.md)."""
    path, found = blocks_file(site, keeper, owner), {}
    content = path.read_bytes() if path.exists() else b""
    for number, (at,) in enumerate(struct.iter_unpack("<Q", content[: 8 * 4096])):
        if 0 < at < len(content) - 8:
            (count,) = struct.unpack_from("<I", content, at + 4)
            found[number] = [
                at + it for it in struct.unpack_from(f"<{count + 1}I", content, at + 8)
            ]
    return found


def flip_a_bit(site: Site, keeper: str, owner: str, block: int) -> None:
    at = frames(site, keeper, owner)[block][-1] - 2
    with blocks_file(site, keeper, owner).open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


def replace_disk(site: Site, node: str) -> None:
    site.stop(node)
    site.wipe(node)
    site.install(node)
    site.start(node)


@contextmanager
def days_ago(days: int) -> Iterator[None]:
    """Processes that are started meanwhile have their wall clocks so many days back."""
    clocks = shifted(-days)
    os.environ.update(clocks)
    try:
        yield
    finally:
        for name in clocks:
            del os.environ[name]


def force_snapshot(site: Site, node: str, batches: int = 18) -> None:
    stream = Stream(site.home(node) / "app.sock")
    for _ in range(batches):
        stream.write(
            [{("put", "drop")[n % 2]: "evict(pad, t)"} for n in range(16_000)], urgent=True
        )
    stream.socket.close()


def cold_blocks(site: Site, keeper: str, owner: str) -> list[int]:
    return [
        number
        for number, parts in frames(site, keeper, owner).items()
        if len(set(parts)) < len(parts)
    ]


def close_blocks(site: Site, node: str, count: int) -> None:
    """Until the node's log has more than so many."""
    while max(frames(site, node, node)) < count:
        site.do("put", node, "evict(pad, t)")
        site.do("drop", node, "evict(pad, t)")


def pad() -> Json:
    """A change that takes about 2.5 KB of a log."""
    texts = ", ".join(f'"{base64.b64encode(os.urandom(180)).decode()}"' for _ in range(14))
    return {"put": f"pad(0, {texts})"}
