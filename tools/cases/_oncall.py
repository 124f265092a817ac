"""For the cases from on-call work: a lease that is renewed once a second, and a job with pinned tasks."""

from __future__ import annotations

import json

from _answer import answered
from harness import Json, Lab, eventually, unstaged

# Sixteen tasks in a row, four on each of r-2 to r-5.
CHAIN = {f"t{n}": (f"r-{2 + n // 4}", [f"t{n - 1}"] if n else []) for n in range(16)}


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
