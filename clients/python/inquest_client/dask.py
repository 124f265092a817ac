"""Records a Dask scheduler's tasks and workers, under `programs/dask.rules`.

client.register_plugin(Recorder("/run/inquest/app.sock"))
"""

import asyncio
import hashlib
import os
from typing import Any

from distributed import Scheduler, SchedulerPlugin

from .feed import Feed
from .messages import drop, fact, put

MAX_NAME_BYTES = 120
"""A change cites up to three keys, which must fit in its note."""


def task_name(key: object) -> str:
    """How a task is named in questions: `load-3`, or `sum/0/1` for a key with parts."""
    whole = "/".join(map(str, key)) if isinstance(key, tuple) else str(key)
    name = "".join(letter if letter.isprintable() else " " for letter in whole)
    encoded = name.encode()
    if name == whole and len(encoded) <= MAX_NAME_BYTES:
        return name
    digest = hashlib.sha256(whole.encode(errors="backslashreplace")).hexdigest()[:12]
    return f"{encoded[: MAX_NAME_BYTES - 13].decode(errors='ignore')}~{digest}"


class Recorder(SchedulerPlugin):
    """Runs in the scheduler, and never holds it up. `socket` is that of the node beside it."""

    name = "inquest"

    def __init__(self, socket: str | os.PathLike[str]) -> None:
        self._socket = os.fspath(socket)

    async def start(self, scheduler: Scheduler) -> None:
        self._scheduler, self._feed = scheduler, Feed(self._socket, "dask")
        self._workers: set[str] = set()
        self._order: dict[object, int] = {}
        self._changes = 0
        self._last_worker = ("", "")
        """The stimulus under which a worker last came or went, and its key."""
        self._keep_whole()

    async def close(self) -> None:
        await asyncio.to_thread(self._feed.close)

    def add_worker(self, scheduler: Scheduler, worker: str) -> None:
        self._workers.add(worker)
        self._feed.observe([put(fact("worker", *self._worker_row(worker)))])

    def remove_worker(
        self, scheduler: Scheduler, worker: str, *, stimulus_id: str, **_: Any
    ) -> None:
        if worker in self._workers:
            self._workers.remove(worker)
            self._last_worker = (stimulus_id, fact("worker", task_name(worker)))
            self._feed.observe([drop(self._last_worker[1])], why=task_name(stimulus_id))

    def transition(
        self, key: Any, start: Any, finish: Any, *_: Any, stimulus_id: str, **__: Any
    ) -> None:
        self._keep_whole()
        # Dask releases a dead worker's tasks before it calls `remove_worker`.
        if len(self._workers) > len(self._scheduler.workers):
            for worker in self._workers - self._scheduler.workers.keys():
                self.remove_worker(self._scheduler, worker, stimulus_id=stimulus_id)
        own, task = fact("task", task_name(key)), self._scheduler.tasks.get(key)
        cites = [own] if key in self._order else []
        if finish == "forgotten" or task is None:
            self._order.pop(key, None)
            return self._feed.observe([drop(own)], cites=cites)
        if stimulus_id == self._last_worker[0]:
            cites.append(self._last_worker[1])
        if start == "waiting" and task.dependencies:
            last = max(task.dependencies, key=lambda it: self._order.get(it.key, 0))
            cites.append(fact("task", task_name(last.key)))
        elif finish == "processing" and task.processing_on:
            cites.append(fact("worker", task_name(task.processing_on.address)))
        self._changes += 1
        self._order[key] = self._changes
        why = task_name(task.exception_text) if finish == "erred" else ""
        self._feed.observe([put(fact("task", *self._task_row(key)))], why=why, cites=cites)

    def _keep_whole(self) -> None:
        if not self._feed.is_whole:
            self._workers = set(self._scheduler.workers)
            self._feed.replace("worker", map(self._worker_row, self._workers))
            self._feed.replace("task", map(self._task_row, self._scheduler.tasks))

    def _worker_row(self, address: str) -> list[str]:
        return [task_name(address), task_name(self._scheduler.workers[address].name)]

    def _task_row(self, key: Any) -> list[str]:
        task = self._scheduler.tasks[key]
        worker = task.processing_on or min(task.who_has or [], key=str, default=None)
        return [task_name(key), task.state, task_name(worker.address) if worker else "none"]
