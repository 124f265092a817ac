"""Records a Dask scheduler's tasks and workers, under `programs/dask.rules`.

client.register_plugin(Recorder("/run/inquest/app.sock"))
"""

import asyncio
import functools
import hashlib
import os
from collections.abc import Callable, Iterable
from typing import Any

from distributed import Scheduler, SchedulerPlugin

from .feed import CHANGES_PER_LINE, RENEW_EVERY, Feed
from .messages import Edit, drop, fact, put

MAX_NAME_BYTES = 120
"""A change cites up to three keys, which must fit in its note."""
UNANNOUNCED = ("new_task", "add_replica", "remove_replica")
"""The scheduler's methods that can change a task's row without telling its plugins."""
OPTIONAL = ("awaits", "failed_input")
"""The tables that older rules lack."""

_recorders: dict[str, "Recorder"] = {}
"""The latest for each socket."""


def task_name(key: object) -> str:
    """How a task is named in questions: `load-3`, or `sum/0/1` for a key with parts."""
    whole = "/".join(map(str, key)) if isinstance(key, tuple) else str(key)
    name = "".join(letter if letter.isprintable() else " " for letter in whole)
    if name == whole and len(name.encode()) <= MAX_NAME_BYTES:
        return name
    return _with_digest(name, whole)


def _with_digest(name: str, whole: str) -> str:
    digest = hashlib.sha256(whole.encode(errors="backslashreplace")).hexdigest()[:12]
    return f"{name.encode()[: MAX_NAME_BYTES - 13].decode(errors='ignore')}~{digest}"


class _SchedulerFeed(Feed):
    """A scheduler that is too busy to renew still tells its plugin of every change."""

    _stall_ms = float("inf")


class Recorder(SchedulerPlugin):
    """Runs in the scheduler, and never holds it up. `socket` is that of the node beside it."""

    name = "inquest"
    _feed: Feed

    def __init__(self, socket: str | os.PathLike[str]) -> None:
        self._socket = os.fspath(socket)

    async def start(self, scheduler: Scheduler) -> None:
        path = os.path.realpath(self._socket)
        if earlier := _recorders.get(path):
            earlier._detach()
            earlier._feed.close(0)
        _recorders[path] = self
        self._scheduler = scheduler
        self._feed = _SchedulerFeed(self._socket, "dask", renews=False, optional=OPTIONAL)
        self._loop = asyncio.get_running_loop()
        self._workers: dict[str, str | None] = {}
        """The nanny of each."""
        self._deaths: dict[str | None, str] = {}
        """For each nanny, the key of the worker that it has yet to replace."""
        self._arrivals: dict[str, tuple[str, int]] = {}
        """For each worker that replaced another, the key of that one, and the changes so far."""
        self._freed: dict[str, str] = {}
        """For each worker, the key of the task that last left it."""
        self._names: set[str] = set()
        self._name_of: dict[object, str] = {}
        self._rows: dict[object, list[str]] = {}
        self._touched: set[object] = set()
        self._order: dict[object, int] = {}
        self._stimuli: dict[object, str] = {}
        """That of each task's last transition."""
        self._awaited: dict[object, list[Any]] = {}
        """The inputs that each waiting task may still lack. The table `awaits` has the last."""
        self._failed_inputs: dict[str, set[str]] = {}
        """The table `failed_input`, by the names of the tasks."""
        self._readers: dict[str, set[str]] = {}
        """The same, by the names of the inputs."""
        self._optional: set[str] = set()
        """The optional tables that the rules had when all tables were last given whole."""
        self._changes = 0
        self._last_worker = ("", "")
        """The stimulus under which a worker last came or went, and its key."""
        self._wrappers = {name: self._watching(getattr(scheduler, name)) for name in UNANNOUNCED}
        for name, wrapper in self._wrappers.items():
            setattr(scheduler, name, wrapper)
        self._keep_whole()
        self._timer = self._loop.call_later(RENEW_EVERY, self._renew)

    async def close(self) -> None:
        self._detach()
        await asyncio.to_thread(self._feed.close)

    def restart(self, scheduler: Scheduler) -> None:
        for key in self._rows:
            self._touch(key)

    def log_event(self, topic: str, msg: Any) -> None:
        if topic == "stealing" and isinstance(msg, tuple) and msg[0] == "confirm":
            self._touch(msg[1])

    def add_worker(self, scheduler: Scheduler, worker: str) -> None:
        nanny = self._workers[worker] = scheduler.workers[worker].nanny
        if nanny and nanny in self._deaths:
            self._arrivals[task_name(worker)] = (self._deaths.pop(nanny), self._changes)
        self._feed.observe([put(fact("worker", *self._worker_row(worker)))])

    def remove_worker(
        self, scheduler: Scheduler, worker: str, *, stimulus_id: str, **_: Any
    ) -> None:
        if worker in self._workers:
            self._last_worker = (stimulus_id, fact("worker", task_name(worker)))
            self._deaths[self._workers.pop(worker)] = self._last_worker[1]
            self._arrivals.pop(task_name(worker), None)
            self._freed.pop(task_name(worker), None)
            self._feed.observe([drop(self._last_worker[1])], why=task_name(stimulus_id))

    def transition(
        self, key: Any, start: Any, finish: Any, *_: Any, stimulus_id: str, **__: Any
    ) -> None:
        # Dask releases a dead worker's tasks before it calls `remove_worker`.
        if len(self._workers) > len(self._scheduler.workers):
            for worker in self._workers.keys() - self._scheduler.workers.keys():
                self.remove_worker(self._scheduler, worker, stimulus_id=stimulus_id)
        task, cites = self._scheduler.tasks.get(key), self._cite(key)
        if start == "processing" and cites:
            self._freed[self._rows[key][2]] = cites[0]
        # A task that was done, or not needed, has not been waiting since then.
        is_fresh = start == "released" and self._stimuli.get(key) != stimulus_id
        cites = [] if start == "memory" or is_fresh else cites
        death = [self._last_worker[1]] if stimulus_id == self._last_worker[0] else []
        if finish == "forgotten" or task is None:
            return self._give(key, None, cites + death)
        row, cites = self._task_row(key), (cites if key in self._order else []) + death
        if inputs := self._deciding_inputs(task, start, stimulus_id):
            cites += self._cite(
                max((it.key for it in inputs), key=lambda it: self._order.get(it, 0))
            )
        elif finish == "processing":
            replaced, arrival = self._arrivals.get(row[2], ("", -1))
            worker = replaced if self._order.get(key, 0) <= arrival else fact("worker", row[2])
            cites.append(self._freed.get(row[2], worker) if start == "queued" else worker)
        self._give(key, row, cites, task_name((finish == "erred" and task.exception_text) or ""))
        self._order[key], self._stimuli[key] = self._changes, stimulus_id
        if self._gives("awaits"):
            self._give_awaited(task)
            for waiter in task.dependents if finish == "memory" else ():
                self._give_awaited(waiter)
        if finish == "erred" and self._gives("failed_input"):
            for failed in (it for it in task.dependencies if it.state == "erred"):
                self._give_failed(failed, [task])
            self._give_failed(task, [it for it in task.dependents if it.state == "erred"])

    def _deciding_inputs(self, task: Any, start: str, stimulus_id: str) -> list[Any]:
        """Those whose last changes may have put a task into its state."""
        if task.state == "erred":
            return [it for it in task.dependencies if it.state == "erred"]
        if start != "waiting":
            return []
        if task.state != "released":
            return list(task.dependencies)
        ended = (it for it in task.dependencies if it.state in ("erred", "released"))
        return [it for it in ended if self._stimuli.get(it.key) == stimulus_id]

    def _gives(self, table: str) -> bool:
        return table in self._optional and not self._feed.lacks(table)

    def _give_failed(self, failed: Any, readers: list[Any]) -> None:
        rows = [self._note_failed(reader, failed) for reader in readers]
        edits = [put(fact("failed_input", *row)) for row in rows]
        self._observe_all(edits, self._cite(failed.key))

    def _note_failed(self, reader: Any, failed: Any) -> list[str]:
        row = [self._name(reader.key), self._name(failed.key)]
        self._failed_inputs.setdefault(row[0], set()).add(row[1])
        self._readers.setdefault(row[1], set()).add(row[0])
        return row

    def _forget_failure(self, name: str) -> None:
        """The task has left the state `erred`."""
        rows = [(name, it) for it in self._failed_inputs.pop(name, ())]
        rows += [(it, name) for it in self._readers.pop(name, ())]
        for reader, failed in rows:
            self._failed_inputs.get(reader, set()).discard(failed)
            self._readers.get(failed, set()).discard(reader)
        self._observe_all([drop(fact("failed_input", *row)) for row in rows])

    def _observe_all(self, edits: list[Edit], cites: Iterable[str] = ()) -> None:
        for start in range(0, len(edits), CHANGES_PER_LINE):
            self._feed.observe(edits[start : start + CHANGES_PER_LINE], cites=cites)

    def _give_awaited(self, task: Any) -> None:
        before = self._awaited.get(task.key, [])[-1:]
        row = self._awaits_row(task)
        if row and self._awaited[task.key][-1:] != before:
            self._feed.observe([put(fact("awaits", *row))])
        elif before and not row:
            self._feed.observe([drop(fact("awaits", self._name(task.key)))])

    def _awaits_row(self, task: Any) -> list[str] | None:
        """Names the input that is to run last, so that the row seldom changes."""
        lacked = (task.state == "waiting" and task.waiting_on) or set()
        inputs = self._awaited.pop(task.key, [])
        while inputs and inputs[-1] not in lacked:
            inputs.pop()
        if not lacked:
            return None
        inputs = inputs or sorted(lacked, key=lambda it: it.priority or ())
        self._awaited[task.key] = inputs
        return [self._name(task.key), self._name(inputs[-1].key)]

    def _cite(self, key: object) -> list[str]:
        return [fact("task", name) for name in self._rows.get(key, [])[:1]]

    def _give(self, key: object, row: list[str] | None, cites: list[str], why: str = "") -> None:
        self._touched.discard(key)
        self._changes += 1
        if (old := self._rows.get(key)) and old[1] == "erred" and (not row or row[1] != "erred"):
            self._forget_failure(old[0])
        if row:
            self._rows[key] = row
            self._feed.observe([put(fact("task", *row))], why=why, cites=cites)
        elif key in self._rows:
            self._feed.observe(map(drop, self._cite(key)), cites=cites)
            name = self._rows.pop(key)[0]
            if self._awaited.pop(key, None):
                self._feed.observe([drop(fact("awaits", name))])
        if not row:
            self._names.discard(self._name_of.pop(key, ""))
            self._order.pop(key, None)
            self._stimuli.pop(key, None)

    def _watching(self, method: Callable[..., Any]) -> Any:
        @functools.wraps(method)
        def watched(task: Any, *rest: Any, **named: Any) -> Any:
            if self._wrappers:
                self._touch(getattr(task, "key", task))
            return method(task, *rest, **named)

        return watched

    def _touch(self, key: object) -> None:
        if not self._touched:
            self._loop.call_soon(self._give_touched)
        self._touched.add(key)

    def _give_touched(self) -> None:
        while self._touched and self._is_registered():
            key = self._touched.pop()
            row = self._task_row(key) if key in self._scheduler.tasks else None
            if row != self._rows.get(key):
                self._give(key, row, self._cites_of_move(key))

    def _cites_of_move(self, key: object) -> list[str]:
        """A result did not wait for its move, but a task that is taken from a worker did."""
        _, state, worker = self._rows.get(key, [""] * 3)
        if state != "memory":
            return self._cite(key)
        return [it for it in self._last_worker[1:] if it == fact("worker", worker)]

    def _is_registered(self) -> bool:
        """Dask does not tell a plugin that it has been taken off."""
        return self in self._scheduler.plugins.values()

    def _renew(self) -> None:
        if not self._is_registered():
            self._closing = self._loop.create_task(self.close())
            return
        self._keep_whole()
        self._give_touched()
        self._feed.renew()
        self._timer = self._loop.call_later(RENEW_EVERY, self._renew)

    def _detach(self) -> None:
        """A wrapper that another has wrapped since must stay. It then only passes calls on."""
        self._timer.cancel()
        while self._wrappers:
            name, wrapper = self._wrappers.popitem()
            if getattr(self._scheduler, name) is wrapper:
                setattr(self._scheduler, name, wrapper.__wrapped__)

    def _keep_whole(self) -> None:
        had, self._optional = self._optional, {it for it in OPTIONAL if not self._feed.lacks(it)}
        if not self._feed.is_whole or had != self._optional:
            self._workers = {it.address: it.nanny for it in self._scheduler.workers.values()}
            self._rows = {key: self._task_row(key) for key in self._scheduler.tasks}
            self._name_of = {key: row[0] for key, row in self._rows.items()}
            self._names = set(self._name_of.values())
            self._feed.replace("worker", map(self._worker_row, self._workers))
            self._feed.replace("task", self._rows.values())
            self._awaited.clear()
            if "awaits" in self._optional:
                rows = map(self._awaits_row, self._scheduler.tasks.values())
                self._feed.replace("awaits", filter(None, rows))
            self._failed_inputs, self._readers = {}, {}
            if "failed_input" in self._optional:
                erred = {it for it in self._scheduler.tasks.values() if it.state == "erred"}
                edges = ((it, failed) for it in erred for failed in erred & it.dependencies)
                self._feed.replace("failed_input", [self._note_failed(*it) for it in edges])

    def _worker_row(self, address: str) -> list[str]:
        return [task_name(address), task_name(self._scheduler.workers[address].name)]

    def _task_row(self, key: Any) -> list[str]:
        task = self._scheduler.tasks[key]
        workers = [task.processing_on] if task.processing_on else task.who_has or []
        names = {task_name(worker.address) for worker in workers}
        # Of a result's copies, the same one is named for as long as it lasts.
        kept = names.intersection(self._rows.get(key, [])[2:])
        return [self._name(key), task.state, min(kept or names, default="none")]

    def _name(self, key: object) -> str:
        """Of two keys written alike, such as `("a", 0)` and `"a/0"`, one gets a digest."""
        if key not in self._name_of:
            name = task_name(key)
            self._name_of[key] = _with_digest(name, repr(key)) if name in self._names else name
            self._names.add(self._name_of[key])
        return self._name_of[key]
