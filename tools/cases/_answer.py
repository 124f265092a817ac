"""For the cases about wrong answers: inputs with exact timing, and what an answer blames."""

from __future__ import annotations

import json
import socket
import subprocess
import time
from datetime import UTC, datetime

from harness import BINARY, Json, Lab, eventually, root_causes, unstaged

PREFIX = "10.4.0.0/16"
# r-3 reaches r-0 through r-1 at cost 2, or through r-2 at cost 10. r-4 and r-5 hang behind it.
DIAMOND = [(0, 1, 1), (1, 3, 1), (0, 2, 5), (2, 3, 5), (3, 4, 1), (4, 5, 1)]
# Changes that are further apart than this are in different bursts.
QUIET = 5.5


def give(lab: Lab, node: str, *changes: str) -> None:
    """One batch on the node's socket. A change is `+tuple` or `-key`. Returns once it is logged."""
    batch = [{"put" if change[0] == "+" else "drop": change[1:]} for change in changes]
    with socket.socket(socket.AF_UNIX) as app:
        app.settimeout(60)
        app.connect(str(lab.dir / "sockets" / node))
        app.sendall(json.dumps({"id": 1, "changes": batch}).encode() + b"\n")
        for line in app.makefile():
            reply = json.loads(line)
            if reply["type"] == "error" or reply.get("rejected"):
                unstaged(f"{node} refuses {changes[:2]}: {reply}")
            if reply["type"] == "logged":
                return
    unstaged(f"{node} closed its socket")


def stamp(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds")


def instant() -> str:
    """A time that is clear of what came before and of what comes next."""
    time.sleep(0.5)
    at = time.time()
    time.sleep(0.3)
    return stamp(at)


def held(lab: Lab, node: str, pattern: str) -> str:
    return " ".join(lab.ask("get", node, pattern).get("tuples", []))


def settle(lab: Lab, node: str, pattern: str, text: str) -> None:
    """Waits until the node holds a tuple with this text in it, or none if the text is empty."""
    if not eventually(
        lambda: text in held(lab, node, pattern) if text else not held(lab, node, pattern)
    ):
        unstaged(f"{node} never holds {text or 'nothing'} for {pattern}")


def answered(lab: Lab, *question: object) -> Json:
    answer = lab.ask(*question)
    if "vertices" not in answer:
        unstaged(f"{question[:3]} exits {answer['exit']}: {answer.get('error')}")
    return answer


def blames(answer: Json, node: str, start: str) -> bool:
    return any(
        cause["node"] == node and cause["tuple"].startswith(start) for cause in root_causes(answer)
    )


def verdict(answer: Json) -> str:
    causes = "; ".join(
        f"{cause['node']} {cause['kind']} {cause['tuple']}" for cause in root_causes(answer)[:4]
    )
    outcome = f"outcome {answer['outcome']}, " if answer.get("outcome") else ""
    return f"exit {answer['exit']}, {outcome}root causes: {causes or 'none'}"


def standard_rules() -> str:
    return subprocess.run(
        [BINARY, "rules", "standard"], capture_output=True, text=True, check=True
    ).stdout


def edited(rules: str, old: str, new: str) -> str:
    if old not in rules:
        unstaged(f"the standard rules no longer have `{old}`")
    return rules.replace(old, new)
