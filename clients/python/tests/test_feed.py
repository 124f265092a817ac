"""Feeds and the Dask plugin against a real node. INQUEST names the binary."""

import importlib.util
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from test_node import HOST, INQUEST, PATIENCE, free_ports

from inquest_client import Feed, InquestError, Node, drop, fact, put

RULES = Path(__file__).parents[3] / "programs/dask.rules"


def work(seconds: float, *_: object) -> None:
    time.sleep(seconds)


class OneNode(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.inquest, self.socket = [INQUEST, "--dir", folder.name], Path(folder.name, "sockets/s")
        nodes = Path(folder.name, "nodes.txt")
        nodes.write_text(f"s {HOST}:{free_ports(1)[0]}\n")
        init = [*self.inquest, "roster", "init", str(nodes), "--program", str(RULES)]
        subprocess.run(init, check=True, capture_output=True)
        self.start_node()

    def start_node(self) -> None:
        quiet = {**os.environ, "INQUEST_LOG": "error"}
        self.process = subprocess.Popen([*self.inquest, "node", "s"], env=quiet)
        self.addCleanup(self.process.wait)
        self.addCleanup(self.process.kill)
        deadline = time.monotonic() + PATIENCE
        while True:
            try:
                with Node(self.socket) as node:
                    node.put().logged(PATIENCE)
                return
            except InquestError:
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.05)

    def kill_node(self) -> None:
        self.process.kill()
        self.process.wait()

    def ask(self, *question: str) -> Any:
        """Waits for an answer that asking again would not add to."""
        deadline = time.monotonic() + PATIENCE
        while True:
            command = [*self.inquest, *question, "--json"]
            answer = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
            if "missing" in answer and not any(gap["retry"] for gap in answer["missing"]):
                return answer
            self.assertLess(time.monotonic(), deadline, answer)

    def first_cause(self, answer: Any) -> Any:
        return next(it for it in answer["vertices"] if it["id"] == answer["root_causes"][0])

    def test_a_feed_gives_each_change_once_through_a_restart_of_its_node(self) -> None:
        with Feed(self.socket, "dask") as feed:
            began = str(time.time_ns() // 1_000_000 + 1)
            time.sleep(0.002)
            for number in range(400):
                feed.observe([put(fact("task", "a", f"state {number % 2}", "none"))])
                if number == 200:
                    self.ask("get", "s", "task(a)")
                elif number == 300:
                    self.kill_node()
            ended = str(time.time_ns() // 1_000_000)
            self.start_node()
            history = self.ask("history", "s", "task(a)", "--from", began, "--to", ended)
        self.assertEqual((history["complete"], history["change_count"]), (True, 400))

    def test_a_whole_table_replaces_the_nodes_and_any_text_is_quoted(self) -> None:
        odd = 'a "b", c\\ (_)'
        with Feed(self.socket, "dask") as feed:
            feed.observe([put(fact("worker", name, "old")) for name in ("gone", odd)])
            feed.replace("worker", [[odd, "_"], ["new", ""]])
        with Node(self.socket) as node:
            state = node.watch("worker").next(PATIENCE).changes
        self.assertCountEqual([it.values for it in state], [[odd, "_"], ["new", ""]])

    def test_the_time_from_a_refused_change_until_a_whole_table_is_a_gap(self) -> None:
        with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
            feed.replace("worker", [])
            self.assertTrue(self.ask("get", "s", "worker")["complete"])
            feed.observe([put("worker(lost, w)"), put("worker(no tuple")])
            deadline = time.monotonic() + PATIENCE
            while feed.is_whole:
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.01)
            lacking = str(time.time_ns() // 1_000_000)
            time.sleep(0.005)
            feed.replace("worker", [["lost", "w"]])
            self.assertFalse(self.ask("get", "s", "worker", "--at", lacking)["complete"])
            whole = self.ask("get", "s", "worker")
        self.assertEqual((whole["complete"], whole["tuples"]), (True, ["worker(lost, w)"]))

    def test_a_citation_in_the_same_millisecond_is_followed(self) -> None:
        with Feed(self.socket, "dask") as feed:
            feed.observe([put("worker(w, w)")])
            feed.observe([put("task(a, running, w)")], cites=["worker(w)"])
            feed.observe([drop("worker(w)")], why="killed")
            feed.observe([put("task(a, waiting, none)")], cites=["task(a)", ("s", "worker(w)")])
            feed.observe([put("task(a, done, none)")], cites=["task(a)"])
            feed.observe([put("worker(w, again)")])
            self.assertEqual(
                self.first_cause(self.ask("why-late", "s", "task(a)"))["note"], "killed"
            )

    def test_a_node_and_its_watch_reconnect(self) -> None:
        with Node(self.socket) as node:
            workers = node.watch("worker", reconnect=True)
            self.assertEqual(workers.next(PATIENCE).changes, [])
            self.kill_node()
            with self.assertRaises(InquestError):
                node.put("worker(lost, w)").logged(PATIENCE)
            self.start_node()
            node.put("worker(later, w)").logged(PATIENCE)
            self.assertTrue((update := workers.next(PATIENCE)).is_state)
            changes = update.changes or workers.next(PATIENCE).changes
            self.assertEqual([it.values for it in changes], [["later", "w"]])

    @unittest.skipUnless(importlib.util.find_spec("distributed"), "needs dask[distributed]")
    def test_why_late_names_a_killed_dask_worker(self) -> None:
        from distributed import Client, LocalCluster, wait

        from inquest_client.dask import Recorder

        options = {"n_workers": 2, "threads_per_worker": 1, "host": "127.0.0.1"}
        with LocalCluster(dashboard_address=None, **options) as cluster, Client(cluster) as client:
            client.register_plugin(Recorder(self.socket))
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
