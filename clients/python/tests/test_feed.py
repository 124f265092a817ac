"""Feeds and the Dask plugin against a real node. INQUEST names the binary."""

import contextlib
import errno
import functools
import itertools
import json
import os
import select
import shutil
import socket
import subprocess
import tempfile
import threading
import time
import unittest
import unittest.mock
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from test_node import HOST, INQUEST, PATIENCE, free_ports

from inquest_client import Feed, InquestError, Node, drop, fact, put
from inquest_client.connection import Connection
from inquest_client.feed import CHANGES_PER_LINE, STALL_MS
from inquest_client.polls import ROUTINE, Polls
from inquest_client.spelling import differences

RULES = Path(__file__).parents[3] / "programs/dask.rules"


def now() -> str:
    """A time that is after all that was done, and before all that follows."""
    time.sleep(0.005)
    at = time.time_ns() // 1_000_000
    time.sleep(0.005)
    return str(at)


def unlisting(it: Connection, path: str, init: Any = Connection.__init__) -> None:
    """Connects as to a node of 0.4.0, which does not list its feeds."""
    init(it, path)
    it.feeds = {}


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

    def output(self, *arguments: str) -> bytes:
        return subprocess.run([*self.inquest, *arguments], capture_output=True, check=False).stdout

    def ask(self, *question: str) -> Any:
        """Waits for an answer that asking again would not add to."""
        deadline = time.monotonic() + PATIENCE
        while True:
            answer = json.loads(self.output(*question, "--json"))
            if "missing" in answer and not any(gap["retry"] for gap in answer["missing"]):
                return answer
            self.assertLess(time.monotonic(), deadline, answer)

    def wait_until(self, holds: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE
        while not holds():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def whole(self, table: str, at: str) -> list[str] | None:
        """None if the answer has a gap."""
        answer = self.ask("get", "s", table, "--at", at)
        return sorted(answer.get("tuples", [])) if answer["complete"] else None

    def first_cause(self, answer: Any) -> Any:
        return next(it for it in answer["vertices"] if it["id"] == answer["root_causes"][0])


class Feeds(OneNode):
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

    def test_a_feed_that_has_lost_a_batch_still_gives_each_later_one_once(self) -> None:
        def unconfirmed(connection: Connection, lines: Any = Connection.lines) -> Iterator[Any]:
            return (reply for reply in lines(connection) if reply["type"] != "confirmed")

        with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
            feed.replace("task", [])
            began = now()
            with unittest.mock.patch.object(Connection, "lines", unconfirmed):
                feed.observe([put("worker(no tuple")])
                self.wait_until(lambda: feed.error)
                for number in range(20):
                    feed.observe([put(fact("task", "a", f"state {number}", "none"))])
                self.wait_until(lambda: feed._state("task") == [["a", "state 19", "none"]])
                self.kill_node()
            self.start_node()
            feed.replace("worker", [])
            history = self.ask("history", "s", "task(a)", "--from", began, "--to", now())
        self.assertEqual((history["complete"], history["change_count"]), (False, 20))

    def test_a_refusal_is_not_hidden_by_a_new_run_behind_it_in_the_backlog(self) -> None:
        self.kill_node()
        with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
            feed.observe([put("worker(lost, w)"), put("worker(no tuple")])
            with feed._changed:
                feed._seen -= 2 * STALL_MS
                feed.observe([put("task(a, later, none)")])
            self.start_node()
            self.wait_until(lambda: feed._state("task"))
            self.assertTrue(feed.error)

    def test_a_feed_does_not_vouch_for_a_node_that_was_restored_behind_it(self) -> None:
        data, backup = (self.socket.parents[1] / name for name in ("nodes", "backup"))
        with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
            for name, source, copy in (("old", data, backup), ("new", backup, data)):
                feed.replace("worker", [["w", name]])
                self.wait_until(lambda: not any(it.whole for it in feed._unsent.copy()))
                self.wait_until(lambda: not any(it.whole for it in feed._unconfirmed.copy()))
                self.kill_node()
                shutil.rmtree(copy, ignore_errors=True)
                shutil.copytree(source, copy)
                self.start_node()
            self.wait_until(lambda: not feed.is_whole)
            stale = now()
            feed.replace("worker", [["w", "new"]])
            tables = [self.whole("worker", at) for at in (stale, now())]
        self.assertEqual(tables, [None, ["worker(w, new)"]])

    def test_a_row_that_the_node_spells_otherwise_does_not_change_in_a_replace(self) -> None:
        with Feed(self.socket, "dask") as feed:
            feed.replace("worker", [])
            began = now()
            for _ in range(2):
                feed.replace("worker", [[7, 7]])
            history = self.ask("history", "s", 'worker("7")', "--from", began, "--to", now())
        self.assertEqual(history["change_count"], 1)
        given: list[Any] = ["A", "2001:DB8::/32", ["1:2", "1:1"]]
        held: list[Any] = ["A", "2001:db8::/32", ["1:1", "1:2"]]
        self.assertEqual(differences([given], [held]), ([], []))
        gone, again = differences([given], [held, ["a", *held[1:]]])
        self.assertEqual((len(gone), len(again)), (2, 1))

    def test_a_whole_table_replaces_the_nodes_and_any_text_is_quoted(self) -> None:
        odd = 'a "b", c\\ (_)'
        with Feed(self.socket, "dask") as feed:
            feed.observe([put(fact("worker", name, "old")) for name in ("gone", odd)])
            feed.replace("worker", [[odd, "_"], ["new", ""], [7, 7]])
        with Node(self.socket) as node:
            state = node.watch("worker").next(PATIENCE).changes
        self.assertCountEqual([it.values for it in state], [[odd, "_"], ["new", ""], ["7", "7"]])

    def test_the_time_from_a_refused_change_until_a_whole_table_is_a_gap(self) -> None:
        with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
            feed.replace("worker", [])
            self.assertTrue(self.ask("get", "s", "worker")["complete"])
            feed.observe([put("worker(lost, w)"), put("worker(no tuple")])
            self.wait_until(lambda: not feed.is_whole)
            lacking = str(time.time_ns() // 1_000_000)
            time.sleep(0.005)
            feed.replace("worker", [["lost", "w"]])
            self.assertFalse(self.ask("get", "s", "worker", "--at", lacking)["complete"])
            whole = self.ask("get", "s", "worker")
        self.assertEqual((whole["complete"], whole["tuples"]), (True, ["worker(lost, w)"]))

    def test_a_refused_change_is_a_gap_in_whatever_case_its_table_is_written(self) -> None:
        with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
            feed.replace("worker", [])
            feed.observe([put("Worker(lost, w)"), put("Worker(no tuple")])
            self.wait_until(lambda: feed.error)
            lacking = now()
            feed.replace("worker", [["lost", "w"]])
            self.assertEqual(self.whole("worker", now()), ["worker(lost, w)"])
            self.assertIsNone(self.whole("worker", lacking))

    def test_a_new_feed_vouches_for_no_table_until_it_has_replaced_all_the_old_ones(self) -> None:
        with Feed(self.socket, "dask") as feed:
            feed.observe([put("worker(w, old)"), put("task(a, old, w)")])
        with Feed(self.socket, "dask") as feed:
            times = [now()]
            for table in ("task", "worker"):
                feed.replace(table, [])
                times.append(now())
            self.assertEqual([self.whole("worker", at) for at in times], [None, None, []])

    def test_a_feed_vouches_for_no_table_that_another_has_written_beside_it(self) -> None:
        with Feed(self.socket, "dask") as first, self.assertLogs("inquest_client.feed"):
            first.replace("worker", [["w", "first"]])
            self.assertEqual(self.whole("worker", now()), ["worker(w, first)"])
            with Feed(self.socket, "dask") as second:
                second.replace("worker", [["w", "second"]])
                self.assertEqual(self.whole("worker", now()), ["worker(w, second)"])
            self.wait_until(lambda: not first.is_whole)
            stale = now()
            first.replace("worker", [["w", "first"]])
            tables = [self.whole("worker", at) for at in (stale, now())]
        self.assertEqual(tables, [None, ["worker(w, first)"]])

    def test_two_feeds_of_one_millisecond_tell_each_other_apart(self) -> None:
        began = time.time_ns() // 1_000_000
        with (
            unittest.mock.patch("inquest_client.feed.Clock.now", return_value=began),
            unittest.mock.patch("secrets.randbits", side_effect=[300_000, 100_000]),
        ):
            first, second = Feed(self.socket, "dask"), Feed(self.socket, "dask")
        with first, second:
            self.assertFalse(first._is_ours(second._first) or second._is_ours(first._first))

    def test_a_feed_that_stood_still_notices_a_rival_that_came_and_went(self) -> None:
        with Feed(self.socket, "dask") as first, self.assertLogs("inquest_client.feed"):
            first.replace("worker", [["w", "first"]])
            self.whole("worker", now())
            with first._changed:
                with Feed(self.socket, "dask") as second:
                    second.replace("worker", [])
                first._seen -= 2 * STALL_MS
                first.renew()
            self.wait_until(lambda: not first.is_whole)

    def test_a_feed_takes_over_with_its_first_call_and_the_rows_that_stand_then(self) -> None:
        for rows, table in (([], []), ([["w", "old"]], None)):
            with Feed(self.socket, "dask") as old:
                old.replace("worker", [])
                self.whole("worker", now())
                new = Feed(self.socket, "dask")
                self.wait_until(functools.partial(getattr, new, "_has_connected"))
                old.replace("worker", rows)
            with new:
                with new._changed:
                    new.observe([])
                    new.renew()
                between = now()
                new.replace("worker", [])
                self.assertEqual(self.whole("worker", between), table)

    def test_an_optional_table_that_the_rules_lack_costs_no_gap(self) -> None:
        for init in (Connection.__init__, unlisting):
            with (
                unittest.mock.patch.object(Connection, "__init__", init),
                Feed(self.socket, "dask", optional=["pool"]) as feed,
            ):
                feed.replace("worker", [])
                feed.replace("pool", [["p"]])
                self.assertEqual((self.whole("worker", now()), feed.error), ([], None))

    def test_an_optional_table_in_new_rules_is_a_gap_beside_an_older_node_too(self) -> None:
        rules = self.socket.parents[1] / "new.rules"
        rules.write_text(RULES.read_text() + "observed pool(name: text) from dask.\n")
        with (
            unittest.mock.patch.object(Connection, "__init__", unlisting),
            Feed(self.socket, "dask", optional=["pool"]) as feed,
            self.assertLogs("inquest_client.feed"),
        ):
            feed.replace("pool", [["p"]])
            self.wait_until(lambda: feed._confirmed)
            self.output("roster", "rules", str(rules))
            self.wait_until(lambda: feed._is_in_rules("pool"))
            stale = now()
            feed.replace("pool", [["p"]])
            tables = [self.whole("pool", at) for at in (stale, now())]
            self.assertEqual(tables, [None, ["pool(p)"]])

    def test_a_table_that_was_given_before_its_rules_is_a_gap_until_it_is_replaced(self) -> None:
        rules = self.socket.parents[1] / "new.rules"
        rules.write_text(RULES.read_text() + "observed pool(name: text) from dask.\n")
        with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
            feed.replace("pool", [["p"]])
            self.wait_until(lambda: feed.error)
            self.output("roster", "rules", str(rules))
            self.wait_until(lambda: "pool" in feed._listed())
            stale = now()
            feed.replace("pool", [["p"]])
            tables = [self.whole("pool", at) for at in (stale, now())]
        self.assertEqual(tables, [None, ["pool(p)"]])

    def test_a_feed_reports_a_bad_row_and_goes_on(self) -> None:
        bad: Any
        for bad in ("a" * 300, "\ud800", None, 1.5):
            with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
                feed.replace("worker", [[bad, "w"]])
                feed.replace("task", [])
                feed.observe([put("task(a, later, none)")])
                self.wait_until(lambda: feed.error)
                lacking = now()
                self.assertFalse(feed.is_whole)
                feed.replace("worker", [])
                self.assertEqual(self.whole("task", now()), ["task(a, later, none)"])
                self.assertEqual((self.whole("worker", lacking), feed.is_whole), (None, True))

    def test_time_in_which_the_process_stood_still_is_a_gap(self) -> None:
        with Feed(self.socket, "dask") as feed:
            feed.replace("worker", [])
            with feed._changed:
                during = now()
                time.sleep(STALL_MS / 1_000)
            feed.renew()
            after = now()
            self.assertEqual([self.whole("worker", at) for at in (during, after)], [None, []])

    def test_a_planned_restart_of_the_node_loses_no_batch(self) -> None:
        with Feed(self.socket, "dask") as feed:
            feed.replace("task", [])
            self.whole("task", now())
            self.process.terminate()
            count = 0
            while self.process.poll() is None:
                feed.observe([put(fact("task", str(count := count + 1), now(), "none"))])
            self.start_node()
            self.assertEqual((len(self.whole("task", now()) or []), feed.error), (count, None))

    def test_a_node_that_dies_before_its_greeting_is_an_ordinary_error(self) -> None:
        with socket.socket(socket.AF_UNIX) as hung:
            hung.bind(path := f"{self.socket}-hung")
            hung.listen()

            def die() -> None:
                select.select([hung], [], [], PATIENCE)
                hung.close()

            threading.Thread(target=die).start()
            self.assertRaises(InquestError, Connection, path)

    def test_a_backlog_keeps_its_true_times_when_the_clock_is_corrected(self) -> None:
        self.kill_node()
        with unittest.mock.patch("time.time_ns", lambda true=time.time_ns: true() + 3_600 * 10**9):
            feed = Feed(self.socket, "dask")
            feed.replace("worker", [])
        with feed:
            before = now()
            feed.observe([put("worker(w, w)")])
            after = now()
            self.start_node()
            self.assertEqual(
                [self.whole("worker", at) for at in (before, after)], [[], ["worker(w, w)"]]
            )

    def test_a_table_that_is_first_given_late_is_a_gap_until_then(self) -> None:
        with Feed(self.socket, "dask") as feed:
            feed.replace("task", [])
            early = now()
            self.assertEqual([self.whole(it, early) for it in ("task", "worker")], [[], None])
            just_before = now()
            feed.replace("worker", [["w", "all along"]])
            tables = [self.whole("worker", at) for at in (early, just_before, now())]
            self.assertEqual(tables, [None, None, ['worker(w, "all along")']])

    def test_neither_a_change_nor_a_refused_table_stands_for_a_whole_table(self) -> None:
        for is_refused in (True, False):
            with Feed(self.socket, "dask") as feed:
                if is_refused:
                    with self.assertLogs("inquest_client.feed"):
                        feed.replace("task", [["a" * 300, "done", "none"]])
                        self.wait_until(lambda: feed.error)
                feed.replace("task", [])
                feed.observe([drop("worker(w)")])
                at = now()
                self.assertEqual([self.whole(it, at) for it in ("task", "worker")], [[], None])

    def test_a_table_of_new_rules_is_a_gap_until_it_is_given(self) -> None:
        rules = self.socket.parents[1] / "new.rules"
        rules.write_text(RULES.read_text() + "observed pool(name: text) from dask.\n")
        with Feed(self.socket, "dask") as feed:
            feed.observe([put("worker(w, w)")])
            self.assertEqual(self.whole("task", now()), [])
            self.output("roster", "rules", str(rules))
            self.wait_until(lambda: "pool" in feed._listed())
            self.assertIsNone(self.whole("pool", now()))
            with feed._changed:
                feed._seen -= 2 * STALL_MS
                feed.renew()
            self.assertIsNone(self.whole("pool", now()))
            feed.replace("pool", [])
            self.assertEqual(self.whole("pool", now()), [])

    def test_a_feed_that_is_older_than_a_table_may_begin_with_it(self) -> None:
        rules = self.socket.parents[1] / "new.rules"
        rules.write_text(RULES.read_text() + "observed pool(name: text) from dask.\n")
        with Feed(self.socket, "dask") as feed:
            self.wait_until(lambda: feed._has_connected)
            self.output("roster", "rules", str(rules))
            self.wait_until(lambda: "pool" in feed._listed())
            feed.replace("pool", [["a"]])
            at = now()
            self.assertEqual([self.whole(it, at) for it in ("pool", "task")], [["pool(a)"], None])

    def test_a_feed_vouches_for_no_table_that_an_operator_has_changed(self) -> None:
        with Feed(self.socket, "dask") as feed, self.assertLogs("inquest_client.feed"):
            feed.replace("worker", [["w", "w"]])
            self.whole("worker", now())
            self.output("drop", "s", "worker(w)")
            self.wait_until(lambda: not feed.is_whole)
            stale = now()
            feed.replace("worker", [["w", "w"]])
            tables = [self.whole("worker", at) for at in (stale, now())]
        self.assertEqual(tables, [None, ["worker(w, w)"]])

    def test_a_feed_that_is_closed_within_a_table_gives_no_more_of_it(self) -> None:
        def close_after(it: Connection, line: dict[str, Any], send: Any = Connection.send) -> None:
            send(it, line)
            if line.get("found"):
                feed.close(0)

        others = set(threading.enumerate())
        with unittest.mock.patch.object(Connection, "send", close_after):
            feed = Feed(self.socket, "dask")
            feed.replace("worker", [[it, "w"] for it in range(3 * CHANGES_PER_LINE)])
            self.wait_until(lambda: set(threading.enumerate()) <= others)
        self.assertEqual(len(feed._state("worker")), CHANGES_PER_LINE)

    def test_a_forked_child_cannot_use_its_parents_feed(self) -> None:
        with Feed(self.socket, "dask") as feed:
            feed.replace("worker", [])
            if not (child := os.fork()):
                try:
                    feed.observe([put("worker(w, w)")])
                except InquestError:
                    os._exit(feed.is_whole)
                os._exit(2)
            self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_a_feed_outlasts_a_lack_of_file_descriptors(self) -> None:
        lack = OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        with unittest.mock.patch("socket.socket", side_effect=lack) as make:
            feed = Feed(self.socket, "dask")
            feed.replace("worker", [["w", "w"]])
            self.wait_until(lambda: make.called)
        with feed:
            self.assertEqual(self.whole("worker", now()), ["worker(w, w)"])

    def test_a_feed_whose_polls_have_stopped_vouches_for_nothing_until_the_next(self) -> None:
        names = (f"name-{it}" for it in itertools.count())
        polls: list[tuple[bool, Callable[[Feed], None]]] = [
            (False, Feed.renew),
            (True, Feed.renew),
            (True, lambda it: it.replace("worker", [])),
            (True, lambda it: it.replace("worker", [["w", next(names)]])),
        ]
        for renews, poll in polls:
            with Feed(self.socket, "dask", renews=renews) as feed:
                feed.replace("worker", [])
                for _ in range(ROUTINE + 1):
                    time.sleep(STALL_MS / 1_000 / (ROUTINE - 0.5))
                    poll(feed)
                stopped = int(now())
                time.sleep(STALL_MS / 1_000)
                poll(feed)
                back = now()
                poll(feed)
                self.assertIsNone(self.whole("worker", str(stopped + STALL_MS // 4)))
                self.assertIsNotNone(self.whole("worker", back))

    def test_a_table_that_is_replaced_only_to_catch_up_is_not_polled(self) -> None:
        after_losses, beside_changes, in_a_burst = Polls(1), Polls(1), Polls(20)
        beside_changes.observed()
        for call in range(1, 20):
            after_losses.replaced("worker", call)
            after_losses.lost()
            beside_changes.replaced("worker", call)
            in_a_burst.replaced("worker", call)
            in_a_burst.renewed(call)
        self.assertEqual({it.oldest() for it in (after_losses, beside_changes, in_a_burst)}, {None})

    def test_one_poll_does_not_stand_for_that_of_another_table(self) -> None:
        polls = Polls(1)
        for call in range(1, 20):
            polls.replaced("worker", call)
            polls.replaced("task", min(call, 5))
        self.assertEqual(polls.oldest(), 5)

    def test_a_late_event_leaves_an_earlier_answer_true(self) -> None:
        def give(name: str, seen: str) -> None:
            lease = {"feed": "dask", "since": int(began)}
            changes = [{"put": f"worker(w, {name})"}] if name else []
            node.send({"id": 1, "changes": changes, "seen": int(seen), "lease": lease})
            self.assertFalse(next(it for it in replies if it["type"] == "logged")["rejected"])

        with contextlib.closing(Connection(str(self.socket))) as node:
            began, replies = now(), node.lines()
            give("old", now())
            written, asked = now(), now()
            give("", now())
            give("new", written)
            ended = now()
            give("", now())
        history = self.ask("history", "s", "worker(w)", "--from", asked, "--to", ended)
        self.assertEqual(self.whole("worker", asked), ["worker(w, old)"])
        self.assertEqual([it["tuple"] for it in history["changes"]], ["worker(w, new)"])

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
