#!/usr/bin/env python3
"""Measures recording in shapes that the standard load lacks, on a local lab cluster. Linux only.

    tools/shapes.py target/release/inquest SHAPE [SIZE]

idle         SIZE nodes (64) with nothing to do
hub          one node with SIZE peers (600), under the standard load
coordinator  one job of 20 tasks for each of SIZE workers (256)
flap         the link that carries SIZE prefixes (1,000,000) flaps; then its node restarts
most         one node with SIZE peers (16) is given all that it will take
overload     12 nodes on 3 cores are asked for SIZE events a second (60,000) for 50 s, then 20,000
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import deque
from itertools import cycle, takewhile
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "clients/python"))
from inquest_client import Node, drop, put

TUPLES_A_WRITE = 10_000


class Cluster:
    def __init__(self, binary, folder):
        self.binary, self.folder = binary, Path(folder)

    def run(self, *args):
        command = [self.binary, "--dir", self.folder, *map(str, args)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def up(self, links, *flags):
        topology = self.folder / "links.txt"
        topology.write_text("".join(f"r-{a} r-{b} {cost}\n" for a, b, cost in links))
        self.run("lab", "up", "--topology", topology, *flags)

    def status(self):
        command = [self.binary, "--dir", self.folder, "--json", "status"]
        return json.loads(subprocess.run(command, check=False, stdout=subprocess.PIPE).stdout)

    def events(self):
        return {node["name"]: node["events"] for node in self.status()["nodes"]}

    def pid(self, name):
        return int(re.match(r"\d+", (self.folder / "pids" / name).read_text())[0])

    def process(self, name, file):
        return Path(f"/proc/{self.pid(name)}/{file}").read_text()

    def cpu_s(self, name):
        return sum(map(int, self.process(name, "stat").split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def memory_mb(self, name, field="VmRSS"):
        return int(re.search(field + r":\s*(\d+)", self.process(name, "status"))[1]) * 1.024e-3

    def resets(self):
        return sum(log.read_text().count("is reset") for log in self.folder.glob("logs/*"))

    def settle(self):
        """Waits until nothing has been recorded for 3 s, and the seal is up to date."""
        last, quiet = None, 0
        while quiet < 3:
            time.sleep(1)
            status = self.status()
            is_quiet = status["events"] == last and not status["overdue"]
            last, quiet = status["events"], quiet + 1 if is_quiet else 0

    def measure(self, label, names, work):
        """Prints the means over the named nodes, while `work` runs."""

        def read():
            events = self.events()
            return time.time(), sum(events[n] for n in names), sum(map(self.cpu_s, names))

        before = read()
        work()
        seconds, events, cpu_s = (after - was for after, was in zip(read(), before, strict=True))
        count, status = len(names), self.status()
        report(
            label,
            seconds=seconds,
            events_per_s=events / seconds / count,
            cpu_percent=100 * cpu_s / seconds / count,
            cpu_us_per_event=1e6 * cpu_s / events if events else 0,
            memory_mb=sum(map(self.memory_mb, names)) / count,
            peak_mb=max(self.memory_mb(name, "VmHWM") for name in names),
            horizon_lag_s=status["horizon_lag_ms"] / 1e3,
            resets=self.resets(),
            faults=len(status["faults"]),
        )


def report(label, **figures):
    shown = (f"{name} {value:.{0 if value > 99 else 1}f}" for name, value in figures.items())
    print(f"{label}:", ", ".join(shown), flush=True)


def originations(numbers):
    return [f"originate({11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24)" for n in numbers]


def star(peers):
    return [(0, leaf, 1) for leaf in range(1, peers + 1)]


def idle(cluster, nodes=64):
    cluster.run("lab", "up", "--nodes", nodes)
    cluster.measure("idle", list(cluster.events()), lambda: time.sleep(10))


def hub(cluster, peers=600):
    cluster.up(star(peers), "--rate", 200, "--prefixes", 64)
    time.sleep(20)
    cluster.measure("hub", ["r-0"], lambda: time.sleep(20))


def coordinator(cluster, workers=256):
    cluster.run("lab", "up", "--nodes", workers + 1)

    def parents(task):
        return [f"t{task - workers + 1}"] if task >= workers else []

    tasks = [{"id": f"t{n}", "name": f"t{n}", "parents": parents(n)} for n in range(20 * workers)]
    file = cluster.folder / "job.json"
    file.write_text(json.dumps({"workflow": {"specification": {"tasks": tasks}}}))
    node = f"r-{workers}"

    def work():
        started = time.time()
        cluster.run("lab", "submit", node, file, "--job", "shape")
        report("job", tasks=len(tasks), seconds=time.time() - started)
        cluster.settle()

    cluster.measure("coordinator", [node], work)


def flap(cluster, prefixes=1_000_000):
    # r-3 prefers r-1, falls back on r-2, and tells r-4.
    cluster.up([(0, 1, 1), (0, 2, 1), (1, 3, 1), (2, 3, 2), (3, 4, 1)])
    for first in range(0, prefixes, TUPLES_A_WRITE):
        cluster.run(
            "put", "r-0", *originations(range(first, min(first + TUPLES_A_WRITE, prefixes)))
        )
    cluster.settle()
    for label, write in [
        ("down", ["drop", "r-3", "link(r-1)"]),
        ("up", ["put", "r-3", "link(r-1, 1)"]),
    ]:

        def work(label=label, write=write):
            started = time.time()
            try:
                cluster.run(*write)
                report(f"flap {label}", confirmed_after_s=time.time() - started)
            except subprocess.CalledProcessError:
                report(f"flap {label}", unconfirmed_after_s=time.time() - started)
            cluster.settle()

        cluster.measure(f"flap {label}", ["r-3"], work)

    os.kill(cluster.pid("r-3"), signal.SIGKILL)
    time.sleep(1)
    started = time.time()
    cluster.run("lab", "start", "r-3")
    while (cluster.folder / "logs/r-3.log").read_text().count(" recording\n") < 2:
        if time.time() > started + 120:
            sys.exit("r-3 does not record again")
        time.sleep(0.1)
    report("restart", recording_after_s=time.time() - started)


def most(cluster, peers=16):
    cluster.up(star(peers))

    def churn():
        """Keeps a few writes waiting, and ends when the witnesses hold the last."""
        groups = [originations(range(first, first + 1_000)) for first in range(0, 10_000, 1_000)]
        writes = [list(map(change, group)) for change in (put, drop) for group in groups]
        with Node(cluster.folder / "sockets/r-0") as node:
            tickets, until = deque(), time.time() + 20
            for write in takewhile(lambda _: time.time() < until, cycle(writes)):
                tickets.append(node.submit(write))
                if len(tickets) > 4:
                    tickets.popleft().logged()
            tickets[-1].confirmed(timeout=60)

    cluster.measure("most", ["r-0"], churn)


def overload(cluster, rate=60_000):
    # The nodes inherit these cores, of which the standard load takes about two thirds.
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:3])
    cluster.run("lab", "up", "--nodes", 12, "--rate", 20_000, "--prefixes", 10_000)
    os.sched_setaffinity(0, cores)
    time.sleep(20)
    cluster.run("lab", "rate", rate)
    cluster.measure("overload", list(cluster.events()), lambda: time.sleep(50))
    cluster.run("lab", "rate", 20_000)
    started = time.time()
    while cluster.status()["overdue"] and time.time() < started + 300:
        time.sleep(0.5)
    report("sealed again", after_s=time.time() - started)
    for _ in range(8):
        figures = json.loads(cluster.run("--json", "lab", "bench", "record", "--seconds", 2))
        names = ["events_per_node_s", "unreplayed_blocks_mean", "node_memory_mean_mb"]
        report("replays", after_s=time.time() - started, **{name: figures[name] for name in names})
        if figures["unreplayed_blocks_mean"] < 3:
            break


def main():
    shapes = {shape.__name__: shape for shape in [idle, hub, coordinator, flap, most, overload]}
    if len(sys.argv) < 3 or sys.argv[2] not in shapes:
        sys.exit(__doc__)
    # Not the system's folder for scratch files, which may be in memory.
    with tempfile.TemporaryDirectory(dir=".") as folder:
        cluster = Cluster(sys.argv[1], folder)
        try:
            shapes[sys.argv[2]](cluster, *map(int, sys.argv[3:]))
        finally:
            cluster.run("lab", "down")


if __name__ == "__main__":
    main()
