"""The Dask plugin in a real scheduler, against a real node. INQUEST names the binary."""

import importlib.util
import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path
from unittest import mock

from test_feed import RULES, OneNode, now
from test_node import HOST, PATIENCE, free_ports

if not importlib.util.find_spec("distributed"):
    raise unittest.SkipTest("needs dask[distributed]")

from distributed import Client, Event, LocalCluster, wait

from inquest_client.dask import Recorder, _recorders


def work(seconds: float, *_: object) -> None:
    time.sleep(seconds)


class Recorded(OneNode):
    @contextmanager
    def recorded(self, workers: int) -> Iterator[Client]:
        options = {"n_workers": workers, "threads_per_worker": 1, "host": "127.0.0.1"}
        with LocalCluster(dashboard_address=None, **options) as cluster, Client(cluster) as client:
            client.register_plugin(Recorder(self.socket))
            yield client


class OlderRules(Recorded):
    def setUp(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            older = Path(folder, "dask.rules")
            older.write_text(RULES.read_text().partition("observed awaits")[0])
            with mock.patch("test_feed.RULES", older):
                super().setUp()

    def test_rules_without_the_table_awaits_still_get_every_task(self) -> None:
        with self.recorded(1) as client:
            self.wait_until(lambda: self.whole("task", now()) == [])
            load = client.submit(work, 0.2, key="load")
            wait(_report := client.submit(work, 0, load, key="report"), PATIENCE)
            self.assertTrue(self.ask("why-late", "s", "report")["complete"])


class Dask(Recorded):
    def test_why_late_names_a_killed_dask_worker(self) -> None:
        with self.recorded(2) as client:
            load = client.submit(work, 0, key="load")
            part = client.submit(work, 3, load, key="part")
            report = client.submit(work, 0, part, key="report")
            pids = client.run(os.getpid)
            deadline = time.monotonic() + PATIENCE
            while not (busy := [it for it, keys in client.processing().items() if "part" in keys]):
                self.assertLess(time.monotonic(), deadline)
            os.kill(pids[busy[0]], signal.SIGKILL)
            wait(report, PATIENCE)
            answer = self.ask("why-late", "s", "report")
        cause = self.first_cause(answer)
        self.assertEqual(cause["kind"], "retract", answer)
        self.assertIn(busy[0], cause["tuple"])
        self.assertGreaterEqual(answer["waits"][0]["ms"], 3_000)

    def test_a_complete_answer_has_the_schedulers_own_tasks(self) -> None:
        def assert_same() -> None:
            held = client.who_has().items()
            true = sorted(f"task({key}, memory, {workers[0]})" for key, workers in held)
            self.assertEqual(self.whole("task", now()), true)

        with self.recorded(2) as client:
            table = client.scatter({"table": [1, 2]})["table"]
            wait(report := client.submit(sum, table, key="report"), PATIENCE)
            assert_same()
            client.retire_workers(list(client.who_has([report])["report"]))
            assert_same()
            client.unregister_scheduler_plugin("inquest")
            wait(unseen := client.submit(len, table, key="unseen"), PATIENCE)
            without = now()
            client.register_plugin(Recorder(self.socket))
            self.kill_node()
            wait(_later := client.submit(abs, unseen, key="later"), PATIENCE)
            self.start_node()
            assert_same()
            self.assertIsNone(self.whole("task", without))

    def test_a_recorder_that_was_replaced_leaves_its_successor_whole(self) -> None:
        socket = os.path.realpath(self.socket)
        with self.recorded(1) as client:
            client.register_plugin(Recorder(f"{socket}-mistyped"))
            client.register_plugin(Recorder(socket))
            self.wait_until(lambda: not _recorders[f"{socket}-mistyped"]._wrappers)
            _kept = client.scatter({"given": 1})
            self.wait_until(lambda: "given" in "".join(self.whole("task", now()) or []))
            _recorders[f"{socket}-mistyped"]._feed.close(0)

    def test_complete_answers_are_true_while_the_scheduler_is_paused_and_killed(self) -> None:
        samples: list[tuple[str, list[str], bool]] = []
        futures: list[object] = []

        def sample(client: Client, is_healthy: bool) -> None:
            futures.append(client.submit(work, 0, key=f"t{len(samples)}"))
            wait(futures, PATIENCE)
            true = sorted(f"task({key}, memory, {at[0]})" for key, at in client.who_has().items())
            samples.append((now(), true, is_healthy))

        for _ in range(2):
            port = str(free_ports(1)[0])
            place = ["--host", HOST, "--no-dashboard", "--dashboard-address", f"{HOST}:0"]
            scheduler = self.start_dask("scheduler", *place, "--port", port)
            worker = self.start_dask("worker", f"{HOST}:{port}", *place, "--no-nanny")
            client = Client(f"{HOST}:{port}", timeout=PATIENCE)
            client.register_plugin(Recorder(self.socket))
            sample(client, True)
            scheduler.send_signal(signal.SIGSTOP)
            samples.append((now(), samples[-1][1], False))
            self.wait_until(lambda: b"FEEDS" in self.output("status"))
            scheduler.send_signal(signal.SIGCONT)
            self.process.send_signal(signal.SIGSTOP)
            sample(client, True)
            self.process.send_signal(signal.SIGCONT)
            self.whole("task", now())
            self.kill_node()
            sample(client, False)
            scheduler.kill()
            worker.kill()
            scheduler.wait()
            client.close()
            futures.clear()
            self.start_node()
            samples.append((now(), [], False))
        with self.recorded(1):
            samples.append((now(), [], True))
            for at, true, is_healthy in samples:
                self.assertIn(self.whole("task", at), [true] if is_healthy else [true, None])

    def start_dask(self, part: str, *arguments: str) -> subprocess.Popen[bytes]:
        command = [sys.executable, "-m", f"distributed.cli.dask_{part}", *arguments]
        found_here = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL, env=found_here)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def test_a_queued_task_waits_for_the_one_before_it_and_that_for_a_replaced_worker(self) -> None:
        with self.recorded(1) as client:
            gate = Event("gate")
            parts = client.map(lambda _: gate.wait(), range(6), key=[f"p{it}" for it in range(6)])
            self.wait_until(lambda: any(client.processing().values()))
            [(worker, pid)] = client.run(os.getpid).items()
            os.kill(pid, signal.SIGKILL)
            gate.set()
            wait(parts, PATIENCE)
            at = now()
            for part in parts:
                cause = self.first_cause(self.ask("why-late", "s", str(part.key), "--at", at))
                self.assertTrue(cause["kind"] == "retract" and worker in cause["tuple"], cause)

    def test_why_not_shows_the_input_for_which_a_task_waits(self) -> None:
        with self.recorded(2) as client:
            inputs = {it: client.submit(Event(it).wait, key=it) for it in ("left", "right")}
            report = client.submit(work, 0, *inputs.values(), key="report")
            self.wait_until(lambda: len(self.whole("task", now()) or []) == 3)
            while inputs:
                cause = self.first_cause(self.ask("why-not", "s", "task(report, memory, _)"))
                [name] = [it for it in inputs if cause["tuple"] == f"awaits(report, {it})"]
                Event(name).set()
                wait(inputs.pop(name), PATIENCE)
            wait(report, PATIENCE)
            self.assertEqual(self.whole("awaits", now()), [])

    def test_why_late_counts_a_lost_attempt_but_not_the_time_that_a_result_stood(self) -> None:
        def began() -> datetime:
            answer = self.ask("why-late", "s", "report")
            first = min([answer["changes"][-1]["time"], *(it["from"] for it in answer["waits"])])
            return datetime.strptime(first, "%Y-%m-%dT%H:%M:%S.%f%z")

        def once_sealed() -> datetime:
            self.whole("task", at := now())
            self.whole("task", now())
            return datetime.fromtimestamp(int(at) / 1_000, timezone.utc)

        def kill(worker: str) -> None:
            os.kill(client.run(os.getpid, workers=[worker])[worker], signal.SIGKILL)
            self.wait_until(lambda: worker not in client.nthreads())

        with self.recorded(3) as client:
            report = client.submit(Event("gate").wait, key="report")
            self.wait_until(lambda: "processing" in str(self.whole("task", now())))
            running = once_sealed()
            kill(next(it for it, keys in client.processing().items() if keys))
            Event("gate").set()
            wait(report, PATIENCE)
            self.assertLess(began(), running)
            for lose in (lambda it: client.retire_workers([it]), kill):
                done = once_sealed()
                lose(client.who_has([report])["report"][0])
                self.wait_until(lambda: client.who_has([report])["report"])
                self.assertGreater(began(), done)

    def test_why_late_explains_the_run_of_a_task_that_has_been_forgotten(self) -> None:
        with self.recorded(1) as client:
            start = now()
            client.get({"load": (work, 1), "report": (work, 0, "load")}, "report")
            self.wait_until(lambda: self.whole("task", now()) == [])
            for task in ("task(report, memory, _)", "report"):
                for window in ((), ("--from", start)):
                    answer = self.ask("why-late", "s", task, *window)
                    self.assertGreaterEqual(sum(it["ms"] for it in answer["waits"]), 1_000, answer)

    def test_why_late_counts_the_time_before_an_input_died_with_its_worker(self) -> None:
        with self.recorded(1) as client:
            load = client.submit(work, 1, key="load")
            report = client.submit(lambda _: Event("gate").wait(), load, key="report")
            self.wait_until(lambda: "task(report, processing" in str(self.whole("task", now())))
            [(worker, pid)] = client.run(os.getpid).items()
            os.kill(pid, signal.SIGKILL)
            self.wait_until(lambda: worker not in client.nthreads())
            Event("gate").set()
            wait(report, PATIENCE)
            answer = self.ask("why-late", "s", "report")
            submitted = self.ask("history", "s", "task(load)")["changes"]
        running = next(it["time"] for it in submitted if "processing" in it["tuple"])
        self.assertLessEqual(min(it["from"] for it in answer["waits"]), running, answer)

    def test_why_not_tells_a_running_task_from_one_that_cannot_run(self) -> None:
        with self.recorded(1) as client:
            wait(load := client.submit(work, 0, key="load"), PATIENCE)
            wait(broken := client.submit(work, -1, load, key="broken"), PATIENCE)
            chain: dict[tuple[str, int], object]
            chain = {("chain", it): (work, 0, ("chain", it - 1)) for it in (1, 2)}
            chain |= {("chain", 0): (work, -1, None)}
            wait(_last := client.get(chain, ("chain", 2), sync=False), PATIENCE)
            _futures = [
                client.submit(work, 0, broken, key="after"),
                client.submit(work, 0, load, key="train", resources={"GPU": 1}),
                client.submit(lambda _: Event("gate").wait(), load, key="slow"),
            ]
            self.wait_until(lambda: "task(slow, processing" in str(self.whole("task", now())))
            for task, outcome, cause in (
                ("train", "filtered", "task(train, no-worker"),
                ("slow", "not_chosen", "task(slow, processing"),
                ("after", "filtered", "task(broken, erred"),
                ("chain/2", "filtered", "task(chain/0, erred"),
            ):
                answer = self.ask("why-not", "s", f"task({task}, memory, _)")
                self.assertEqual((answer["outcome"], len(answer["root_causes"])), (outcome, 1))
                self.assertIn(cause, self.first_cause(answer)["tuple"])
            Event("gate").set()

    def test_why_not_names_the_worker_that_took_a_tasks_scattered_input_with_it(self) -> None:
        with self.recorded(1) as client:
            table = client.scatter({"table": [1, 2]})["table"]
            _join = client.submit(lambda _: Event("gate").wait(), table, key="join")
            self.wait_until(lambda: "task(join, processing" in str(self.whole("task", now())))
            [(worker, pid)] = client.run(os.getpid).items()
            os.kill(pid, signal.SIGKILL)
            self.wait_until(lambda: self.whole("task", now()) == [])
            answer = self.ask("why-not", "s", "task(join, memory, _)")
        self.assertEqual(answer["outcome"], "withdrawn")
        self.assertIn(worker, self.first_cause(answer)["tuple"])

    def test_why_not_names_each_input_that_has_failed_until_it_is_tried_again(self) -> None:
        def fail_once(name: str) -> None:
            if not Event(f"mended-{name}").is_set():
                Event(name).wait()
                raise ValueError(name)

        with self.recorded(2) as client:
            inputs = {it: client.submit(fail_once, it, key=f"in-{it}") for it in ("east", "west")}
            merge = client.submit(work, 0, *inputs.values(), key="merge")
            report = client.submit(work, 0, merge, key="report")
            for name, future in inputs.items():
                Event(name).set()
                wait([future, report], PATIENCE)
            answer = self.ask("why-not", "s", "task(report, memory, _)")
            causes = [it["tuple"] for it in answer["vertices"] if it["id"] in answer["root_causes"]]
            self.assertEqual(sorted(causes), [f"task(in-{it}, erred, none)" for it in inputs])
            for name in inputs:
                Event(f"mended-{name}").set()
            client.retry([*inputs.values(), report])
            self.wait_until(lambda: self.whole("failed_input", now()) == [])

    def test_a_cancelled_task_does_not_cite_an_input_that_succeeded(self) -> None:
        with self.recorded(2) as client:
            slow = client.submit(Event("gate").wait, key="slow")
            wait(sound := client.submit(work, 0, key="sound"), PATIENCE)
            _report = client.submit(work, 0, slow, sound, key="report")
            self.wait_until(lambda: self.whole("awaits", now()))
            slow.cancel()
            self.wait_until(lambda: self.whole("task(report)", now()) == [])
            self.assertNotIn("task(sound", str(self.ask("why", "s", "task(report)")["vertices"]))
            Event("gate").set()

    def test_a_failed_input_is_the_cause_and_keys_that_look_alike_stay_apart(self) -> None:
        with self.recorded(1) as client:
            wait(load := client.submit(work, -1, key=("load", 0)), PATIENCE)
            wait(_report := client.submit(work, 0, load, key="report"), PATIENCE)
            wait(_namesake := client.submit(work, 0, key="load/0"), PATIENCE)
            self.assertIn("load/0", self.first_cause(self.ask("why", "s", "task(report)"))["tuple"])
            self.assertEqual(len(self.whole("task", now()) or []), 3)
