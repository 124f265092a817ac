"""An application on a node's socket, which writes a few inputs in a row and watches them."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .record import FLOOD, STREAM, Call, Json

#: All that applications give, as a pattern.
STREAMED = "evict(stream, _)"
#: A node that takes longer to greet or to log a write is not recording.
LOGGING_S = 10
CONFIRMING_S = 3
#: Together, over twice the changes that a node queues.
FLOOD_BATCHES, FLOOD_KEYS = 80, 1000
FLOODING_S = 60


def stream(path: Path, node: str, tuples: list[str]) -> Call:
    """Gives each tuple in a batch of its own, and then the first again."""
    reply: Json = {"logged": {}, "confirmed": [], "watched": []}
    call = Call(STREAM, {"node": node, "tuples": tuples}, "", time.time(), 0, 1, reply)
    batches = [*tuples, tuples[0]]
    try:
        with socket.socket(socket.AF_UNIX) as link, link.makefile("r") as lines:
            link.settimeout(LOGGING_S)
            link.connect(str(path))
            for word in map(json.loads, lines):
                if word["type"] == "hello":
                    _send(link, [{"watch": ["evict"]}])
                elif word["type"] == "state" and not word["more"] and "sent" not in reply:
                    reply["sent"] = time.time()
                    puts = ({"id": n, "changes": [{"put": one}]} for n, one in enumerate(batches))
                    _send(link, list(puts))
                elif word["type"] == "changes":
                    reply["watched"] += [
                        c["tuple"] for c in word["changes"] if c["tuple"] in tuples
                    ]
                elif word["type"] == "logged" and not word["rejected"]:
                    reply["logged"].setdefault(batches[word["id"]], word["time"])
                    if word["id"] == len(tuples):
                        call.code, call.end = 0, time.time()
                        link.settimeout(CONFIRMING_S)
                elif word["type"] == "confirmed":
                    reply["confirmed"].append(batches[word["id"]])
                # A reply can overtake what is on its way to the watcher.
                is_seen = {*reply["confirmed"]} <= {*reply["watched"]}
                if is_seen and len(reply["confirmed"]) == len(batches):
                    break
                due = call.end + CONFIRMING_S if call.end else call.start + LOGGING_S
                if time.time() > due + (0 if is_seen else CONFIRMING_S):
                    break
    except (OSError, ValueError) as error:
        call.error = str(error)
    call.end = call.end or time.time()
    return call


def flood(path: Path, node: str, job: str) -> Call:
    """Puts and drops the same keys in turn, as fast as the node reads them."""
    reply: Json = {"logged": [], "watched": 0}
    args = {"node": node, "job": job, "batches": FLOOD_BATCHES, "keys": FLOOD_KEYS}
    call = Call(FLOOD, args, "", time.time(), 0, 1, reply)
    keys = [f"evict({job}, t{number})" for number in range(FLOOD_KEYS)]
    batches: list[Json] = [
        {"id": number, "changes": [{("put", "drop")[number % 2]: key} for key in keys]}
        for number in range(FLOOD_BATCHES)
    ]
    due = [(number % 2 == 0, key) for number in range(FLOOD_BATCHES) for key in keys]
    coming = iter(due)
    try:
        with (
            socket.socket(socket.AF_UNIX) as link,
            link.makefile("r") as lines,
            ThreadPoolExecutor(1) as writer,
        ):
            link.settimeout(FLOODING_S)
            link.connect(str(path))
            _send(link, [{"watch": ["evict"]}])
            any(word["type"] == "state" and not word["more"] for word in map(json.loads, lines))
            writer.submit(_send, link, batches)
            for word in map(json.loads, lines):
                if word["type"] == "logged" and not word["rejected"]:
                    reply["logged"].append([word["id"], word["time"]])
                for change in word["changes"] if word["type"] == "changes" else []:
                    if change["values"][0] == job:
                        seen = (change["present"], change["tuple"])
                        reply["watched"] += seen == next(coming, None)
                if (len(reply["logged"]), reply["watched"]) == (len(batches), len(due)):
                    call.code = 0
                if call.code == 0 or time.time() > call.start + FLOODING_S:
                    break
    except (OSError, ValueError) as error:
        call.error = str(error)
    call.end = time.time()
    return call


def _send(link: socket.socket, words: list[Json]) -> None:
    link.sendall("".join(f"{json.dumps(word)}\n" for word in words).encode())
