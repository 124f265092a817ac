#!/usr/bin/env python3
"""Measures how a lab cluster recovers from faults that you cause meanwhile.

    recovery.py watch INQUEST SECONDS > watch.jsonl    on a machine that can ask
    recovery.py machine SECONDS > NAME.jsonl           on each machine that has nodes
    recovery.py report NAME:START:END... -- FILE...    with each fault's Unix times

`watch` reads `status` each second, and asks four questions a second about one past instant.
`machine` notes the CPU in use and the copies of logs on the disk. Both use $INQUEST_DIR.
"""

import json
import os
import random
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Row = dict[str, Any]
PREFIX = "10.99.0.0/16"
QUESTIONS_PER_S = 4

# How long after a fault its effects are looked for, unless another fault comes first.
AFTERMATH_S = 150


def note(**row: object) -> None:
    sys.stdout.write(json.dumps({"at": time.time(), **row}) + "\n")
    sys.stdout.flush()


def run(*command: str) -> tuple[int, Row]:
    done = subprocess.run([*command, "--json"], capture_output=True, text=True, check=False)
    return done.returncode, json.loads(done.stdout or "{}")


def each_second(seconds: float, work: Callable[[], None]) -> None:
    end = time.time() + seconds
    while time.time() < end:
        work()
        time.sleep(1 - time.time() % 1)


def watch(inquest: str, seconds: float) -> None:
    plan = json.loads((Path(os.environ["INQUEST_DIR"]) / "lab.json").read_text())
    names = plan["topology"]["names"]
    liars = {names[int(index)] for index in plan["liars"]}
    correct = [name for name in names if name not in liars]
    run(inquest, "put", correct[0], f"originate({PREFIX})")
    time.sleep(10)
    instant = run(inquest, "status")[1]["horizon"]

    def status() -> None:
        fleet = run(inquest, "status")[1]
        overdue = sorted(set(fleet.get("overdue", names)) - liars)
        accused = {it["node"] for it in fleet.get("faults", [])} - liars
        lag_ms, events = fleet.get("horizon_lag_ms", 10**6), fleet.get("events")
        note(overdue=overdue, accused=sorted(accused), lag_ms=lag_ms, events=events)

    def ask(node: str) -> None:
        began = time.time()
        code, answer = run(inquest, "why", node, f"route({PREFIX})", "--at", instant)
        digest = answer["digest"] if answer.get("complete") else None
        note(asked=node, code=code, digest=digest, took_s=time.time() - began)

    with ThreadPoolExecutor(64) as pool:

        def second() -> None:
            pool.submit(status)
            for node in random.sample(correct, QUESTIONS_PER_S):
                pool.submit(ask, node)

        each_second(seconds, second)


def machine(seconds: float) -> None:
    nodes = Path(os.environ["INQUEST_DIR"]) / "nodes"

    def second() -> None:
        ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
        logs = {path.parent for path in nodes.glob("*/logs/*/*.blocks")}
        copies = Counter(log.name for log in logs)
        note(all_ticks=sum(ticks), idle_ticks=ticks[3] + ticks[4], copies=copies)

    each_second(seconds, second)


def cpu_percent(machines: list[list[Row]], start: float, end: float) -> list[int]:
    spans = [[row for row in rows if start <= row["at"] <= end] for rows in machines]
    share = [
        (rows[-1]["idle_ticks"] - rows[0]["idle_ticks"])
        / (rows[-1]["all_ticks"] - rows[0]["all_ticks"])
        for rows in spans
        if len(rows) > 1
    ]
    return sorted(round(100 * (1 - idle)) for idle in share)


def most_copies(machines: list[list[Row]], start: float, end: float) -> int:
    most = 0
    for at in range(int(start), int(end)):
        known = [[row for row in rows if row["at"] <= at][-1:] for rows in machines]
        copies = sum((Counter(row["copies"]) for rows in known for row in rows), Counter[str]())
        most = max([most, *copies.values()])
    return most


def report(faults: list[str], paths: list[str]) -> None:
    files = [[json.loads(line) for line in Path(path).read_text().splitlines()] for path in paths]
    machines = [rows for rows in files if rows and "copies" in rows[0]]
    rows = sorted((row for rows in files for row in rows), key=lambda row: row["at"])
    spans = [(name, float(a), float(b)) for name, a, b in (it.split(":") for it in faults)]
    for name, start, end in spans:
        until = min([end + AFTERMATH_S] + [later for _, later, _ in spans if later > start])
        seen = [row for row in rows if "overdue" in row and end <= row["at"] < until]
        # A horizon that stands still lists nobody as overdue.
        late = [row["at"] - end for row in seen if row["overdue"] or row["lag_ms"] > 5_000]
        before = [row for row in rows if row.get("events") and start - 30 <= row["at"] < start]
        rate = (before[-1]["events"] - before[0]["events"]) / (before[-1]["at"] - before[0]["at"])
        print(f"{name}: calm for good after {max(late, default=0):.0f} s,", end=" ")
        print(f"of {seen[-1]['at'] - end:.0f} watched;", end=" ")
        print(f"at most {most_copies(machines, start, until)} copies")
        print(
            f"  before: {rate:.0f} events a second, CPU {cpu_percent(machines, start - 30, start)}"
        )
        print(f"  overdue in every fifth second: {[len(row['overdue']) for row in seen[::5]]}")
    asked = [row for row in rows if "asked" in row and row["at"] < until]
    digests: defaultdict[str, set[str | None]] = defaultdict(set)
    for row in asked:
        digests[row["asked"]] |= {row["digest"]} - {None}
    waits = sorted(row["took_s"] for row in asked)
    print(f"questions by exit code: {dict(Counter(row['code'] for row in asked))}", end="; ")
    print(f"not complete: {sum(row['digest'] is None for row in asked)}", end="; ")
    print(f"p50 {waits[len(waits) // 2]:.2f} s, p99 {waits[len(waits) * 99 // 100]:.2f} s")
    print(f"complete answers that changed: {sum(len(it) > 1 for it in digests.values())}", end="; ")
    print(
        f"correct nodes at fault: {sorted({it for row in rows for it in row.get('accused', [])})}"
    )


def main() -> None:
    match sys.argv[1:]:
        case ["watch", inquest, seconds]:
            watch(inquest, float(seconds))
        case ["machine", seconds]:
            machine(float(seconds))
        case ["report", *rest] if "--" in rest:
            report(rest[: rest.index("--")], rest[rest.index("--") + 1 :])
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
