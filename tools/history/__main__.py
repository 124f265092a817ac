"""The command line: `python3 -m tools.history`, from the repository's root."""

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from .checks import RECOVERY_S
from .checks.blame import SEEN_BY_WITNESSES
from .clients import Clients
from .compound import CompoundFaults
from .faults import Faults
from .judge import judge
from .network import Network
from .product import FIRST_ROSTER, Product
from .record import History, Recorder, Setup

OTHER_LIES = (
    *("rewrite-log", "erase-log", "equivocate", "false-input", "false-accusation"),
    *("bad-witness", "bad-notary", "withhold-log", "withhold-acks", "flood", "random"),
    *("delay-acked", "late-step", "keep-after-reset", "hide-rival"),
)


def main() -> int:
    options = _parser().parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if options.command == "run":
        return _run(options)
    if options.command == "clients":
        recorder = Recorder(options.record, f"{options.machine}-{options.index}")
        product = Product(options.binary, options.dir, recorder, options.machine)
        known = (options.record / "setup.json").exists()
        tell = options.index == 0
        setup = Setup.read(options.record) if known else _prepare(product, options, tell=tell)
        _drive(product, setup, options, None)
        return 0
    return 0 if judge(History.read(options.record), options.show) else 1


def _run(options: argparse.Namespace) -> int:
    """One machine: makes a cluster, drives it under faults, and judges the record."""
    if not (network := Network.enter()):
        print("No partitions are made: they need `nft`, `ip` and the right to make a namespace.")
    folder = Path(tempfile.mkdtemp(prefix="history-"))
    record = options.record or folder / "record"
    product = Product(options.binary, folder / "cluster", Recorder(record, "local"), "local")
    shape = f"--nodes {options.nodes} --rate {options.rate} --seed {options.seed} --machines 8"
    if options.short_retention:
        shape += f" --short-retention {options.short_retention}"
    try:
        first = Product(
            options.upgrade_from or options.binary, product.folder, product.recorder, ""
        )
        first.must("lab", "up", "--liars", "5", *shape.split())
        setup = _prepare(first, options, tell=True)
        faults = CompoundFaults(product, setup, options.seed, options.longest, network)
        _drive(product, setup, options, faults)
    finally:
        product.run("lab", "down")
    product.read_logs()
    if not judge(History.read(record), options.show):
        print(
            f"Seed {options.seed} failed. Its record is {record}, and its cluster {product.folder}"
        )
        return 1
    shutil.rmtree(folder)
    return 0


def _prepare(product: Product, options: argparse.Namespace, *, tell: bool) -> Setup:
    """Reads who lies from the lab's folder, and gives each liar two more kinds of lie."""
    plan = json.loads((product.folder / "lab.json").read_text())
    members = product.must("roster", "show")["nodes"]
    draw, liars = random.Random(f"lies {options.seed}"), {}
    for number, first in plan["liars"].items():
        name = plan["topology"]["names"][int(number)]
        lies = options.lie or [draw.choice(sorted(SEEN_BY_WITNESSES)), draw.choice(OTHER_LIES)]
        for lie in lies if tell else []:
            product.must("lab", "lie", name, lie)
        dashed = "".join(f"-{c.lower()}" if c.isupper() else c for c in first).lstrip("-")
        liars[name] = [dashed, *lies]
    setup = Setup(
        nodes=[member["name"] for member in members],
        machines={member["name"]: member["address"].rpartition(":")[0] for member in members},
        notaries=[member["name"] for member in members if member["notary"]],
        liars=liars,
        started=time.time(),
    )
    setup.retention_s = options.short_retention or setup.retention_s
    for link in plan["topology"]["links"]:
        one, other = (plan["topology"]["names"][link[end]] for end in "ab")
        setup.costs.setdefault(one, {})[other] = link["cost"]
        setup.costs.setdefault(other, {})[one] = link["cost"]
    shutil.copy(product.folder / "roster.json", product.recorder.folder / FIRST_ROSTER)
    product.recorder.setup(setup)
    return setup


def _drive(
    product: Product, setup: Setup, options: argparse.Namespace, faults: Faults | None
) -> None:
    def meanwhile() -> None:
        if faults:
            if options.upgrade_from:
                faults.upgrade(options.upgrade_from)
            if options.short_retention:
                faults.await_expiry()
            faults.make(options.seconds, options.fault, clients.aimed)
            time.sleep(RECOVERY_S)
            faults.look()
            return
        deadline = time.time() + options.seconds
        while time.time() < deadline and not (product.recorder.folder / "stop").exists():
            time.sleep(1)

    clients = Clients(product, setup, options.seed, options.index, options.pause)
    clients.aimed += options.favour
    with product.serving():
        if options.index == 0:
            clients.place_beacons()
        clients.work(meanwhile)
        clients.settle()


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tools.history")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="test a new cluster on this machine, with local faults")
    clients = commands.add_parser("clients", help="record calls to a running lab cluster")
    judging = commands.add_parser("judge", help="hold a record to every promise")
    for command in (run, clients):
        command.add_argument("--binary", type=Path, default=Path("target/release/inquest"))
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--seconds", type=float, default=300, help="how long faults go on")
        command.add_argument("--pause", type=float, default=0.5, help="a client's mean pause, in s")
        command.add_argument("--lie", action="append", help="a kind for the liars [default: drawn]")
        # Makes the faults meet expired logs. Off because expiry takes up to 25 minutes. Turn it on
        # after a change to retention. The gain was not measured; journal/runs/promise-checks.md has
        # the runs that use it.
        command.add_argument("--short-retention", type=int, help="as for `lab up`, in s")
    run.add_argument("--nodes", type=int, default=20)
    run.add_argument("--rate", type=int, default=1000, help="events a node a second")
    run.add_argument("--longest", type=float, default=24, help="the longest outage, in s")
    run.add_argument("--fault", action="append", help="a kind of fault to make [default: all]")
    run.add_argument("--record", type=Path, help="a new folder in which to keep the record")
    # Checks a rolling upgrade too. Off because it needs an older build. `.ci/run` turns it on
    # (journal/decisions/quick-ci.md).
    run.add_argument("--upgrade-from", type=Path, help="an older binary, on which the nodes begin")
    run.set_defaults(index=0, favour=[])
    clients.add_argument("--dir", type=Path, required=True, help="a folder made by `lab up`")
    clients.add_argument("--record", type=Path, required=True)
    clients.add_argument("--machine", required=True, help="this machine, as the faults name it")
    clients.add_argument("--index", type=int, default=0, help="0, 1, ...: one for each process")
    clients.add_argument("--favour", nargs="*", default=[], help="nodes that get half the writes")
    judging.add_argument("record", type=Path)
    for command in (run, judging):
        command.add_argument("--show", type=int, default=5, help="violations listed for each check")
    return parser


if __name__ == "__main__":
    sys.exit(main())
