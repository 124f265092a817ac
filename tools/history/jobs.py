"""A client that runs small jobs, evicts an output of each, and asks about them."""

import random
import time
from collections.abc import Callable

from .product import Product
from .record import Json, Setup, rfc3339

#: For a job to finish, and again for the news of an eviction to reach its coordinator.
RUNNING_S = 2
MOST_TASKS = 8
TEAM = 4


class Jobs:
    def __init__(
        self,
        product: Product,
        setup: Setup,
        draw: random.Random,
        index: int,
        ask: Callable[[tuple[str, Json]], None],
        now: Callable[[], float],
    ) -> None:
        self.product, self.setup, self.random = product, setup, draw
        self.index, self.ask, self.now, self.submitted = index, ask, now, 0

    def run_one(self) -> None:
        job = self._draw()
        if self.product.submit(job).code != 0:
            return
        time.sleep(RUNNING_S)
        done = {"node": job["node"], "tuple": f"done({job['job']})"}
        before = self._this_instant()
        task = self.random.choice([*job["workers"]])
        eviction = {"node": job["workers"][task], "tuples": [f"evict({job['job']}, {task})"]}
        self.product.call("put", eviction)
        time.sleep(RUNNING_S)
        after = self._this_instant()
        self.ask(("why", done | before))
        self.ask(("why-late", done | before))
        self.ask(("why", done | after))
        self.ask(("why-not", done | after))

    def _draw(self) -> Json:
        self.submitted += 1
        coordinator, *team = self.random.sample(self.setup.nodes, TEAM)
        tasks = [f"t{number}" for number in range(self.random.randint(2, MOST_TASKS))]
        return {
            "node": coordinator,
            "job": f"client-{self.index}-{self.submitted}",
            "workers": {task: self.random.choice(team) for task in tasks},
            "parents": {
                task: self.random.sample(tasks[:number], min(number, self.random.randint(0, 2)))
                for number, task in enumerate(tasks)
            },
        }

    def _this_instant(self) -> Json:
        return dict.fromkeys(("from", "to"), rfc3339(self.now()))
