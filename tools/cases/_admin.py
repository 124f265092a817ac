"""What the admin_ cases share: a fleet whose blocks close every 25 ms, so that a file reaches the archive in two minutes."""

from __future__ import annotations

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from _loss import force_snapshot
from _ops import Site, names
from harness import BINARY, eventually, unstaged

FILE_BLOCKS = 4096


def archive(site: Site) -> Path:
    return site.folder / "archive"


@contextmanager
def archiving(count: int, *flags: object, hot: str = "5s") -> Iterator[Site]:
    """A chain that `lab up` founds, and that then runs from config files. `flags` go to that command."""
    with tempfile.TemporaryDirectory() as folder:
        site, links = Site(Path(folder), BINARY), Path(folder) / "links.txt"
        archive(site).mkdir()
        links.write_text("".join(f"r-{n} r-{n + 1} 1\n" for n in range(count - 1)))
        try:
            try:
                site.do(
                    "lab",
                    "up",
                    "--topology",
                    links,
                    "--archive",
                    f"file://{archive(site)}",
                    "--hot",
                    hot,
                    *flags,
                )
            finally:
                site.run("lab", "down")
            for node in names(count):
                site.install(node)
                shutil.move(site.dir / "nodes" / node, site.data(node))
            site.start(*names(count))
            site.await_ready(*names(count))
            yield site
        finally:
            site.kill(*list(site.processes))


def blocks(site: Site, node: str) -> int:
    return int.from_bytes(
        (site.data(node) / "logs" / node[2:] / "length").read_bytes()[:8], "little"
    )


def archive_file(site: Site, *nodes: str, file: int = 0) -> None:
    """Returns once that file of each node's log is on no running node. It needs a later snapshot."""
    if not eventually(
        lambda: all(blocks(site, it) > (file + 1) * FILE_BLOCKS + 20 for it in nodes), 300
    ):
        unstaged("the logs do not fill a file")
    for node in nodes:
        force_snapshot(site, node)
    copies = [
        site.data(keeper) / "logs" / it[2:] / f"{file:08}.blocks"
        for it in nodes
        for keeper in site.processes
    ]
    if not eventually(lambda: not any(it.exists() for it in copies), 200):
        unstaged("the files do not move to the archive")
