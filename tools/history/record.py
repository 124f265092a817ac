"""What a run leaves for the judge: a folder with the setup, the calls and the faults.

`setup.json` describes the cluster. Each `*.calls.gz` holds one client process's calls, as JSON
lines. `faults.jsonl` has a line for each fault. Times are Unix seconds on a correct clock.
"""

import gzip
import json
import sys
import threading
import zlib
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from datetime import UTC, datetime
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]

QUESTIONS = ("why", "why-not", "why-late", "effects", "history", "get", "find")
#: Only the node that served a page can be caught at these offences.
IN_SERVING = ("false-reply", "damage")
WRITES = ("put", "drop")
#: A `get` with no time, asked just after a write.
READ_BACK = "read-back"
#: `lab submit`, with the coordinator as `node`, the `job`, and each task's `workers` and `parents`.
SUBMIT = "submit"
#: Not a command, but the span of a client's last reads, once every fault was over.
SETTLE = "settle"
#: An application's session on a node's socket, with the `tuples` that it gave in that order. Its
#: reply has when each was `logged`, those `confirmed`, and those `watched`.
STREAM = "stream"
#: An application that gives `batches` in a row, which put and drop the same `keys` of a `job`. Its
#: reply has the id and time of each that was `logged`, and how many changes it `watched` in order.
FLOOD = "flood"
#: A look at a process or at what it printed. Anything wrong is its `error`.
PROCESS = "process"
#: A look at the disks. Its reply has the `keepers` of each log.
COPIES = "copies"
#: Something that was `tried`, and whether it is `allowed`.
ATTEMPT = "attempt"
#: A file that was saved earlier, checked again at the end. Its reply has the `digest` shown then.
RECHECK = "recheck"
#: The fault in which all machines boot with clocks ahead.
REBOOT_AHEAD = "reboot-ahead"
#: The exit codes of a question that is newer than the horizon, and of one that is past retention.
TOO_NEW, TOO_OLD = 5, 6
#: A write is confirmed at its seal, which normally comes within this long.
QUICK_S = 1.5


class Vertex(NamedTuple):
    id: str
    node: str
    time: str
    kind: str
    tuple: str
    status: str
    reason: str | None
    self_reported: bool
    trigger: str | None
    causes: list[str]
    #: The vertex behind which this one was found, as the start of a lead's trail.
    behind: str | None = None
    #: Set if the trigger skips changes.
    folded: Json | None = None
    #: For a passing fallback, the ids of what it rested on.
    folded_causes: list[str] | None = None


@dataclass
class Setup:
    nodes: list[str]
    #: The machine of each node.
    machines: dict[str, str]
    notaries: list[str]
    #: The kinds of lie that each liar was told to tell.
    liars: dict[str, list[str]]
    started: float
    #: How far back a question may be about.
    retention_s: float = 30 * 86_400
    #: The true cost of each node's link to each of its peers.
    costs: dict[str, dict[str, int]] = field(default_factory=dict)

    @staticmethod
    def read(folder: Path) -> "Setup":
        return Setup(**json.loads((folder / "setup.json").read_text()))


@dataclass
class Call:
    """One command, or one request to a gateway."""

    verb: str
    #: `node`, `tuple` or `tuples`, `from`, `to`, `gone` and `last`, as far as the verb takes them.
    args: Json
    machine: str
    start: float
    end: float
    #: The exit code. None if it had to be killed; a gateway's status is turned into one.
    code: int | None
    reply: Json = field(default_factory=dict)
    error: str = ""
    through_gateway: bool = False
    #: A command with `--gateway`.
    relayed: bool = False
    #: What `check` said of each file that the call saved: `file`, `code`, `error` and `digest`,
    #: whether it names `former` keys or notaries, and whether the file was `edited` first.
    #: If it is `doubted`, that has the new `gaps` and the end of the window, `to`.
    checked: list[Json] = field(default_factory=list)

    @property
    def question(self) -> str:
        """Equal for two calls that ask the same."""
        return json.dumps([self.verb, self.args], sort_keys=True)

    @property
    def complete(self) -> bool:
        return bool(self.reply.get("complete"))

    @property
    def clean(self) -> bool:
        """Complete, with no fault that bears on it and every vertex verified."""
        verified = all(vertex.status == "verified" for vertex in self.vertices)
        return self.complete and verified and not self.bearing_faults

    @property
    def bearing_faults(self) -> list[Json]:
        """All but those of nodes that only served bad pages, and of which nothing is shown."""
        faults: list[Json] = self.reply.get("faults", [])
        if self.verb not in QUESTIONS:
            return faults
        holders = self.reply.get("nodes", [])[: len(self.reply.get("tuples", []))]
        shown = {self.args.get("node"), *holders, *(vertex.node for vertex in self.vertices)}
        return [f for f in faults if f["offence"] not in IN_SERVING or f["node"] in shown]

    @property
    def is_quick_write(self) -> bool:
        """Confirmed so soon that its date shows how the cluster's time stands to real time."""
        return self.verb in WRITES and self.code == 0 and self.end - self.start < QUICK_S

    @property
    def vertices(self) -> list[Vertex]:
        vertices: list[Vertex] = self.reply.get("vertices", [])
        return vertices

    def __str__(self) -> str:
        words = " ".join(f"{name}={value}" for name, value in self.args.items())
        via = " (gateway)" if self.through_gateway else " (--gateway)" if self.relayed else ""
        return f"{rfc3339(self.start)} {self.machine}{via}: {self.verb} {words}"


@dataclass
class Fault:
    """A fault lasts from just before it is made until just after it is undone, or for good."""

    kind: str
    start: float
    end: float = inf
    #: Nodes, or machines for all of their nodes.
    targets: list[str] = field(default_factory=list)
    #: For a partition, the machines of each side.
    sides: list[list[str]] = field(default_factory=list)
    #: What the product did that its manual rules out, as seen by whoever made the fault.
    surprise: str = ""
    #: When undoing it began, if that took a while. Until `end`, the targets may work or not.
    undone: float | None = None
    #: How far every clock of the fleet was stepped, forward if positive. 0 for one node's clock.
    offset_s: int = 0
    #: What `recover` said that it put in doubt: each with its `node`, `from` and `until`.
    doubts: list[Json] = field(default_factory=list)

    def covers(self, start: float, end: float) -> bool:
        """Whether it was certainly in force for a whole span."""
        return self.start <= start and end <= (self.undone or self.end)


@dataclass
class History:
    setup: Setup
    calls: list[Call]
    faults: list[Fault]

    @staticmethod
    def read(folder: Path) -> "History":
        calls = [call for path in sorted(folder.glob("*.calls.gz")) for call in read_calls(path)]
        listed = folder / "faults.jsonl"
        lines = listed.read_text().splitlines() if listed.exists() else []
        faults = [Fault(**json.loads(line)) for line in lines if line.strip()]
        return History(Setup.read(folder), sorted(calls, key=lambda call: call.start), faults)

    def of(self, *verbs: str) -> list[Call]:
        return [call for call in self.calls if call.verb in verbs]

    def answers(self) -> list[Call]:
        return [call for call in self.of(*QUESTIONS) if call.reply]

    def as_learned(self) -> list[Call]:
        """The questions, each after every `status` that had replied when it was asked."""
        calls = [call for call in self.of("status") if call.reply] + self.of(*QUESTIONS)
        return sorted(calls, key=lambda call: call.end if call.verb == "status" else call.start)

    def is_correct(self, node: str) -> bool:
        return node not in self.setup.liars


class Recorder:
    """Appends to a record. Each call is a gzip member, so a record can be read while it grows."""

    def __init__(self, folder: Path, name: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self._calls = folder / f"{name}.calls.gz"
        self._lock = threading.Lock()

    def setup(self, setup: Setup) -> None:
        (self.folder / "setup.json").write_text(json.dumps(asdict(setup)))

    def call(self, call: Call) -> None:
        member = gzip.compress(json.dumps(vars(call), separators=(",", ":")).encode() + b"\n", 6)
        with self._lock, self._calls.open("ab") as file:
            file.write(member)

    def fault(self, fault: Fault) -> None:
        with self._lock, (self.folder / "faults.jsonl").open("a") as file:
            file.write(json.dumps(asdict(fault)) + "\n")


def read_calls(path: Path) -> Iterator[Call]:
    with gzip.open(path, "rt") as file:
        try:
            for line in file:
                call = Call(**json.loads(line))
                if "vertices" in call.reply:
                    call.reply["vertices"] = [_shared(row) for row in call.reply["vertices"]]
                yield call
        except (EOFError, zlib.error):
            print(f"{path} ends in the middle of a call", file=sys.stderr)


def rfc3339(time: float) -> str:
    moment = datetime.fromtimestamp(round(time, 3), UTC)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def seconds(text: str | None) -> float:
    """`status` gives no time for a node that has yet to be sealed."""
    return datetime.fromisoformat(text).timestamp() if text else -inf


def _shared(row: list[Any]) -> Vertex:
    """A long record repeats the same strings millions of times."""
    return Vertex._make(sys.intern(value) if isinstance(value, str) else value for value in row)
