"""Several nodes come back from one backup. A sound copy of every log is always left."""

import contextlib
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .checks import HORIZON_S
from .faults import Faults
from .record import Json

#: For clients to get some writes confirmed.
WRITING_S = 3
DRAWS = 200


class Backups(Faults):
    def _kinds(self) -> dict[str, Callable[[list[str]], None]]:
        return super()._kinds() | {
            "late-witnesses": self._late_witnesses,
            "one-backup": self._one_backup,
            "lying-witnesses": self._lying_witnesses,
            "old-witnesses": self._old_witnesses,
            "old-notaries": self._old_notaries,
            "old-quorum": self._old_quorum,
        }

    def _late_witnesses(self, nodes: list[str]) -> None:
        """A node comes back before its witnesses, on a disk that lacks writes that it confirmed."""
        witnesses = self._witnesses(nodes[0])
        self._back_up(nodes)
        with self._unsealed([*nodes, *witnesses]) as notaries:
            self._go_on_as(self.random.choice(("old-copy", "empty-disk", "flipped-bits")))
            with self._also("kill", witnesses):
                self._stop([*nodes, *witnesses])
                if self.fault.kind == "flipped-bits":
                    self._damage_own_log(nodes[0], self.random.randrange(1, 2_000))
                elif self.fault.kind == "old-copy":
                    self._restore(nodes)
                else:
                    shutil.rmtree(self._data(nodes[0]))
                self._start([*nodes, *notaries])
                self._start_later(witnesses)

    def _one_backup(self, nodes: list[str]) -> None:
        """A node and two of its witnesses go back to one backup. The third is correct and late."""
        early, late = self._early_and_late(nodes[0])
        self._back_up([*nodes, *early])
        with self._unsealed([*nodes, *early, *late]) as notaries:
            self._go_on_as("old-copy")
            with self._also("old-copy", early), self._also("kill", late):
                self._stop([*nodes, *early, *late])
                self._restore([*nodes, *early])
                self._start([*nodes, *early, *notaries])
                self._start_later(late)

    def _lying_witnesses(self, nodes: list[str]) -> None:
        """A node loses its disk, and two witnesses show an old copy of its log as all they have."""
        early, late = self._early_and_late(nodes[0])
        self._back_up(early)
        with self._unsealed([*nodes, *early, *late]) as notaries:
            self._go_on_as("empty-disk")
            with self._also("kill", early), self._also("pause", late):
                self._stop([*nodes, *early])
                self._signal(late, signal.SIGSTOP)
                shutil.rmtree(self._data(nodes[0]))
                for witness in early:
                    copy = self._copy_at(witness, nodes[0])
                    old = self._backup(witness) / "logs" / copy.name
                    shutil.rmtree(copy, ignore_errors=True)
                    if old.exists():
                        old.rename(copy)
                try:
                    self._start([*nodes, *early, *notaries])
                    time.sleep(WRITING_S + self.random.choice(self.outages))
                finally:
                    self._resume(late)

    def _old_witnesses(self, nodes: list[str]) -> None:
        """A correct node restarts with the only sound copy of its log."""
        witnesses = self._witnesses(nodes[0])[:3]
        if self._leaves_copies(witnesses, self._rows()):
            self._back_up(witnesses)
            self._roll_back(witnesses, nodes)
        self.fault.kind = ""

    def _old_notaries(self, _: list[str]) -> None:
        """Only two notaries are up, on disks that know nothing of the latest seals."""
        old = self.random.sample([row["name"] for row in self._rows() if row["notary"]], 2)
        self._back_up(old, HORIZON_S)
        self._roll_back(old, [node for node in self.nodes if node not in old])

    def _old_quorum(self, _: list[str]) -> None:
        """A quorum of the notaries goes back to a backup, while the other nodes run."""
        rows, self.fault.kind = self._rows(), ""
        notaries = [row["name"] for row in rows if row["notary"]]
        for _draw in range(DRAWS):
            old = self.random.sample(notaries, len(notaries) * 2 // 3 + 1)
            if self._leaves_copies(old, rows):
                self._back_up(old, HORIZON_S)
                return self._roll_back(old, [], is_quorum=True)

    def _roll_back(self, old: list[str], later: list[str], *, is_quorum: bool = False) -> None:
        """Restores and starts some nodes, while others that were killed with them are down."""
        self.fault.targets = old
        self._go_on_as("old-copy")
        with self._also("kill", later):
            self._stop([*old, *later])
            self._restore(old)
            for node in old if is_quorum else []:
                self.product.must("restore", node)
            self._start(old)
            if later:
                time.sleep(WRITING_S)
                self._start(later)
            if is_quorum:
                plan = self.product.must("recover", "--restored", *old, "--yes")["plan"]
                self.fault.doubts = plan["doubts"]
        self._go_on_as("")

    def _leaves_copies(self, old: list[str], rows: list[Json]) -> bool:
        unsound = {*old, *self.setup.liars}
        correct = (row for row in rows if row["name"] not in self.setup.liars)
        return all({row["name"], *row["witnesses"][:3]} - unsound for row in correct)

    def _early_and_late(self, node: str) -> tuple[list[str], list[str]]:
        witnesses = self._witnesses(node)
        late = [one for one in witnesses if one not in self.setup.liars][-1:]
        return [one for one in witnesses if one not in late], late

    def _back_up(self, nodes: list[str], age_s: float = WRITING_S) -> None:
        """Copies disks of a healthy fleet, which then confirms more writes."""
        self.fault.kind = ""
        self._await_sealed(self.nodes)
        for node in nodes:
            shutil.rmtree(self._backup(node), ignore_errors=True)
            with self._also("pause", [node]):
                self._copy([node], self._backup(node))
        time.sleep(age_s)

    def _restore(self, nodes: list[str]) -> None:
        for node in nodes:
            shutil.rmtree(self._data(node))
            self._backup(node).rename(self._data(node))

    def _backup(self, node: str) -> Path:
        return self.folder / f"backup-{node}"

    @contextlib.contextmanager
    def _unsealed(self, spared: list[str]) -> Iterator[list[str]]:
        """Stops sealing, and lets the nodes log more writes. Gives the notaries that it killed."""
        notaries = [n for n in self.setup.notaries if n in self.nodes and n not in spared]
        with self._also("kill", notaries):
            self._stop(notaries)
            time.sleep(WRITING_S)
            yield notaries
