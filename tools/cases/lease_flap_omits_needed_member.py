"""A quorum of 3 of 5 leases goes and comes back within the window. It comes back only because r-2 AND r-4 return.

`why` over the window should name both (P54, P83). CONTROL=1 begins the window while the quorum is gone.
"""

import os
import time

from _limit import Writer
from harness import cluster, expect, root_causes

RULES = """input beat(role: text -> t: int). input boss(peer: node). input clock(k: int -> t: int).
input member(peer: node). input role(role: text). message hb(peer: node, role: text -> t: int).
derived alive(role: text, peer: node). derived quorum(role: text).
rule a: hb(B, R, T) :- beat(R, T), boss(B).
rule b: alive(R, P) :- member(P), hb(P, R, T), clock(0, N), N < T + 4000.
rule c: quorum(R) :- role(R), A = count alive(R, _), M = count member(_), 2 * A > M.
"""
# The seconds in which each member is silent.
SILENT = {1: [], 2: range(9, 24), 3: range(19, 99), 4: range(16, 24), 5: range(19, 99)}
with cluster(6, rules=RULES) as lab:
    nodes, marks = [Writer(lab, f"r-{n}") for n in range(6)], []
    nodes[0].give([f"member(r-{n})" for n in range(1, 6)] + ["role(db)"])
    for node in nodes[1:]:
        node.give(["boss(r-0)"])
    for second in range(27):
        now = int(time.time() * 1000)
        for n, silent in SILENT.items():
            nodes[n].give([f"beat(db, {now})"] * (second not in silent))
        time.sleep(0.35)
        nodes[0].give([f"clock(0, {now})"])
        time.sleep(0.5)
        marks.append(time.strftime("%FT%T", time.gmtime(t := time.time())) + f"{t % 1:.3f}Z"[1:])
        time.sleep(0.16)
    start = marks[23 if os.environ.get("CONTROL") else 20]
    question = ["why", "r-0", "quorum(db)", "--from", start, "--to", marks[24]]
    print(lab.run(*question).stdout)
    named = {it["node"] for it in root_causes(lab.ask(*question)) if not it.get("ran_out")}
    expect({"r-2", "r-4"} <= named, f"of the returns of r-2 and r-4, it names {named - {'r-0'}}")
