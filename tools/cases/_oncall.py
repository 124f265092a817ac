"""For the cases from on-call work: a lease that is renewed once a second, and a job with pinned tasks."""

from __future__ import annotations

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager

from _answer import answered, give
from _user import LEASES
from harness import Json, Lab, cluster, eventually, unstaged

# Sixteen tasks in a row, four on each of r-2 to r-5.
CHAIN = {f"t{n}": (f"r-{2 + n // 4}", [f"t{n - 1}"] if n else []) for n in range(16)}


class Leases:
    """r-0 keeps the leases, of 3 s. r-1 ranks above r-2. Ticks are Unix seconds."""

    def __init__(self, lab: Lab) -> None:
        self.lab, self.tick = lab, int(time.time())

    def run(self, ticks: int, *members: str) -> None:
        """For so many seconds the clock ticks, and these members renew just before it does."""
        for _ in range(ticks):
            self.tick += 1
            time.sleep(max(0, self.tick - time.time()))
            for member in members:
                give(self.lab, member, f"+beat({self.tick})")
            give(self.lab, "r-0", f"+clock({self.tick})")


@contextmanager
def leases() -> Iterator[Leases]:
    with cluster(5, rules=LEASES) as lab:
        give(lab, "r-0", "+member(r-1, 9)", "+member(r-2, 5)", "+ttl(3)")
        give(lab, "r-1", "+store(r-0)")
        give(lab, "r-2", "+store(r-0)")
        yield Leases(lab)


def submit(
    lab: Lab, tasks: dict[str, tuple[str, list[str]]], *flags: str, seconds: float = 0.25
) -> None:
    """r-1 runs the job `nightly`, given as `{task: (worker, parents)}`. The lab runs a task in a thousandth of its stated time."""
    rows = [
        {"id": task, "worker": worker, "parents": parents}
        for task, (worker, parents) in tasks.items()
    ]
    file = lab.folder / "job.json"
    times = [{"id": task, "runtimeInSeconds": seconds * 1000} for task in tasks]
    file.write_text(
        json.dumps({"workflow": {"specification": {"tasks": rows}, "execution": {"tasks": times}}})
    )
    lab.do("lab", "submit", "r-1", file, "--job", "nightly", *flags)


def complete(lab: Lab, *question: object) -> Json:
    """The answer, once no log that it needs is missing."""
    if not eventually(lambda: lab.ask(*question).get("complete"), 30):
        unstaged(f"{question[:3]} stays partial")
    return answered(lab, *question)
