"""r-1 is master, lapses, comes back for one renewal, and lapses again. `why master` about the second lapse alone
should not name the first, which was undone before the window (P54). CONTROL=1: r-1 comes back for five renewals."""

import os
import time

from _limit import Writer
from harness import cluster, expect, root_causes

RULES = """input beat(role: text -> t: int). input boss(peer: node). input clock(k: int -> t: int).
input member(peer: node). input role(role: text). message hb(peer: node, role: text -> t: int).
derived alive(role: text, peer: node). derived quorum(role: text).
derived master(role: text -> peer: node) prefer min peer.
rule a: hb(B, R, T) :- beat(R, T), boss(B).
rule b: alive(R, P) :- member(P), hb(P, R, T), clock(0, N), N < T + 4000.
rule c: quorum(R) :- role(R), A = count alive(R, _), M = count member(_), 2 * A > M.
rule d: master(R, P) :- alive(R, P), quorum(R).
"""
# The seconds in which each member is silent.
BACK = 13 if os.environ.get("CONTROL") else 17
SILENT = {1: [*range(9, BACK), *range(18, 99)], 2: [], 3: [], 4: [], 5: []}
with cluster(6, rules=RULES) as lab:
    nodes, marks = [Writer(lab, f"r-{n}") for n in range(6)], []
    nodes[0].give([f"member(r-{n})" for n in range(1, 6)] + ["role(db)"])
    for node in nodes[1:]:
        node.give(["boss(r-0)"])
    for second in range(23):
        now = int(time.time() * 1000)
        for n, silent in SILENT.items():
            nodes[n].give([f"beat(db, {now})"] * (second not in silent))
        time.sleep(0.35)
        nodes[0].give([f"clock(0, {now})"])
        time.sleep(0.5)
        marks.append(time.strftime("%FT%T", time.gmtime(t := time.time())) + f"{t % 1:.3f}Z"[1:])
        time.sleep(0.16)
    question = ["why", "r-0", "master(db)", "--from", marks[19], "--to", marks[22]]
    print(lab.run(*question).stdout)
    named = [it["tuple"] for it in root_causes(lab.ask(*question)) if it["node"] == "r-1"]
    expect(len(named) == 1, f"it names {named}")
