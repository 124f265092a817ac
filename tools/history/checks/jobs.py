"""Answers about a client's jobs agree with the task graph and the evictions that it gave."""

import re
from collections.abc import Iterator

from ..record import SUBMIT, Call, History, Json, seconds
from ..timeline import Timeline
from . import Findings
from .writes import LOOKBACK

CLIENTS_JOB = re.compile(r"\w+\((client-\d+-\d+)[,)]")
#: How long a message may take between two running nodes before it counts as held up.
DELIVERY_S = 1.5


def job_inputs_were_given(history: History) -> Findings:
    """A job's input that is verified or a lead, at a correct node, was given to that node."""
    given = {(put.args["node"], one) for put in history.of("put") for one in put.args["tuples"]}
    for submit in history.of(SUBMIT):
        given |= {(submit.args["node"], one) for one in _inputs(submit.args)}
    for answer in history.answers():
        for v in answer.vertices:
            shown = v.status == "verified" or v.id in answer.reply.get("leads", [])
            mine = v.kind == "input" and CLIENTS_JOB.match(v.tuple)
            if shown and mine and history.is_correct(v.node):
                yield None if (v.node, v.tuple) in given else f"[{answer}] shows {v}"


def a_done_job_is_explained_whole(history: History) -> Findings:
    """A clean `why` about a job that is done has its whole graph, and each task's end."""
    for answer, submit in _about_jobs(history, "why"):
        job, roots = submit.args, [v for v in answer.vertices if v.id == answer.reply["root"]]
        if roots and roots[0].kind == "appear" and history.is_correct(job["node"]):
            wanted = {(job["node"], one) for one in _inputs(job)}
            wanted |= {(at, f"finish({job['job']}, {t}, 1)") for t, at in job["workers"].items()}
            lacking = sorted(wanted - {(vertex.node, vertex.tuple) for vertex in answer.vertices})
            yield f"[{answer}] lacks {lacking[:3]}" if lacking else None


def an_eviction_is_the_cause(history: History) -> Findings:
    """In a correct team that no fault has touched, `why` and `why-not` lead with the eviction.

    The job must have been done before it, and the news must have had time to arrive.
    """
    timeline = Timeline(history)
    puts = (put for put in history.of("put") if put.code == 0)
    evictions = {m[1]: put for put in puts if (m := CLIENTS_JOB.match(put.args["tuples"][0]))}
    finished: dict[str, float] = {}
    for answer, submit in _about_jobs(history, "why"):
        if [v for v in answer.vertices if v.id == answer.reply["root"] and v.kind == "appear"]:
            finished.setdefault(submit.args["job"], seconds(answer.args["to"]))
    for answer, submit in _about_jobs(history, "why", "why-not"):
        job, at = submit.args, seconds(answer.args["to"])
        put, team = evictions.get(job["job"]), {job["node"], *job["workers"].values()}
        if not put or seconds(put.reply["time"]) < at - history.setup.retention_s * LOOKBACK:
            continue
        if not finished.get(job["job"], at) <= seconds(put.reply["time"]) < at - DELIVERY_S:
            continue
        calm = not team & timeline.troubled(answer.machine, submit.start, min(at, answer.end))
        if calm and all(map(history.is_correct, team)):
            first = answer.reply["root_causes"][:1]
            causes = [(v.node, v.tuple) for v in answer.vertices if v.id in first]
            held = causes == [(put.args["node"], put.args["tuples"][0])]
            yield None if held else f"[{answer}] leads with {causes}, and not [{put}]"


def _about_jobs(history: History, *verbs: str) -> Iterator[tuple[Call, Call]]:
    """Each clean answer about whether a job is done, with that job's submission."""
    submits = {f"done({call.args['job']})": call for call in history.of(SUBMIT)}
    for answer in history.of(*verbs):
        if answer.clean and answer.args["tuple"] in submits:
            yield answer, submits[answer.args["tuple"]]


def _inputs(job: Json) -> set[str]:
    name, parents = job["job"], job["parents"]
    needs = {f"needs({name}, {task}, {parent})" for task in parents for parent in parents[task]}
    return {f"job({name})", *(f"task({name}, {task})" for task in parents), *needs}
