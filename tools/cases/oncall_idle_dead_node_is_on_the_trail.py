"""A spare node that is dead makes `why-not` of a rollout partial, with a gap that is said to be on the trail (P91, P24).

r-1 rolls out a version to its canary r-2, and then to r-3. r-5 is in the roster, but has never had an input or a message, and no tuple
names it. It has been dead for over 18 s. An operator recalls the version at r-1. `why-not r-3 'running(api, 42)'` names the recall, with
a tested cure. But it exits 3, with `GAP r-5 … (on the trigger path; asking again may help)`, until r-5 is started or retired.
docs/trust.md makes a cut-off node a gap for `why-not` only if a trail or a trial leads to it, or no cause is found elsewhere. Under
the shipped rules it is listed as `CUT OFF`. In a large fleet some node is always dead.
CONTROL=1 leaves r-5 running.

Right: the answer is complete, and exits 0.
"""

import time

from _answer import answered, blames, give, verdict
from _user import CONTROL
from harness import cluster, expect, unstaged

RULES = """
input approved(service: text -> version: int).
input recalled(service: text, version: int).
input host(peer: node -> stage: text).
input controller(peer: node).
derived target(service: text -> version: int).
message desired(peer: node, service: text -> version: int).
derived running(service: text -> version: int).
message healthy(peer: node, service: text -> version: int).
derived ok(service: text, peer: node -> version: int).
derived proven(service: text -> version: int).
rule pick: target(S, V) :- approved(S, V), not recalled(S, V).
rule to_canary: desired(H, S, V) :- target(S, V), host(H, "canary").
rule run: running(S, V) :- controller(C), desired(C, S, V).
rule report: healthy(C, S, V) :- running(S, V), controller(C).
rule hear: ok(S, H, V) :- host(H, _), healthy(H, S, V).
rule prove: proven(S, V) :- target(S, V), every host(H, "canary") has ok(S, H, V).
rule to_prod: desired(H, S, V) :- proven(S, V), host(H, "prod").
"""

with cluster(6, rules=RULES) as lab:
    if not CONTROL:
        lab.kill("r-5")
    give(lab, "r-2", "+controller(r-1)")
    give(lab, "r-3", "+controller(r-1)")
    give(lab, "r-1", "+host(r-2, canary)", "+host(r-3, prod)", "+approved(api, 42)")
    time.sleep(24)
    lab.do("put", "r-1", "recalled(api, 42)")
    answer = answered(lab, "why-not", "r-3", "running(api, 42)")
    if not blames(answer, "r-1", "recalled"):
        unstaged(verdict(answer))
    gaps = [(gap["node"], gap["on_trigger_path"]) for gap in answer["missing"]]
    expect(
        answer["exit"] == 0,
        f"{verdict(answer)}; the gaps, and whether each is on the trail: {gaps}",
    )
