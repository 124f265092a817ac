"""The client against real nodes. INQUEST names the binary; `cargo test` runs this file too."""

import os
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

from inquest_client import Change, InquestError, Node, Watch, drop, put

INQUEST = os.environ.get("INQUEST", str(Path(__file__).parents[3] / "target/debug/inquest"))
NAMES = ["r-0", "r-1", "r-2", "r-3"]
PATIENCE = 60.0
# A loopback address of its own, so that no other socket takes a port before its node does.
HOST = f"127.{os.getpid() // 256 % 256}.{os.getpid() % 256}.3"


def free_ports(count: int) -> list[int]:
    listeners = [socket.create_server((HOST, 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


def wait_for(watch: Watch, prefix: str, present: bool) -> Change:
    while True:
        for change in watch.next(PATIENCE).changes:
            if change.values[0] == prefix and change.present == present:
                return change


class RealNodes(unittest.TestCase):
    folder: Path
    processes: list[subprocess.Popen[bytes]]

    @classmethod
    def setUpClass(cls) -> None:
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        cls.folder = Path(folder.name)
        ports = free_ports(len(NAMES))
        lines = (f"{name} {HOST}:{port}\n" for name, port in zip(NAMES, ports, strict=True))
        (cls.folder / "nodes.txt").write_text("".join(lines))
        inquest = [INQUEST, "--dir", folder.name]
        init = [*inquest, "roster", "init", str(cls.folder / "nodes.txt")]
        subprocess.run(init, check=True, capture_output=True)
        quiet = {**os.environ, "INQUEST_LOG": "error"}
        cls.processes = [subprocess.Popen([*inquest, "node", name], env=quiet) for name in NAMES]
        for process in cls.processes:
            cls.addClassCleanup(process.wait)
            cls.addClassCleanup(process.kill)

    def connect(self, name: str) -> Node:
        deadline = time.monotonic() + PATIENCE
        while True:
            try:
                node = Node(self.folder / "sockets" / name)
            except InquestError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.05)
            else:
                self.addCleanup(node.close)
                return node

    def test_an_input_at_one_node_becomes_a_route_at_another(self) -> None:
        first, second = self.connect("r-0"), self.connect("r-1")
        self.assertEqual(first.name, "r-0")
        routes = second.watch("route")
        self.assertTrue(routes.next(PATIENCE).is_state)
        second.put("link(r-0, 7)")
        edits = [put("link(r-1, 7)"), put("originate(10.4.0.0/16)")]
        logged = first.submit(edits, who="bgpd", why="ticket 4711").confirmed(PATIENCE)
        self.assertEqual(logged.rejected, {})
        route = wait_for(routes, "10.4.0.0/16", present=True)
        self.assertEqual(route.values, ["10.4.0.0/16", "r-0", 7, ["r-1", "r-0"]])
        first.submit([drop("link(r-1)")])
        self.assertEqual(wait_for(routes, "10.4.0.0/16", present=False).values[1:], [None] * 3)

    def test_mistakes_are_named_and_the_connection_goes_on(self) -> None:
        node = self.connect("r-2")
        with self.assertRaisesRegex(InquestError, "orignate.*originate"):
            node.put("orignate(10.0.0.0/8)").logged(PATIENCE)
        with self.assertRaisesRegex(InquestError, "no table `routes`"):
            node.watch("routes").next(PATIENCE)
        with self.assertRaisesRegex(InquestError, "surrogate"):
            node.put("job(x)", why="caf\udce9").logged(PATIENCE)
        mixed = node.put("originate(10.5.0.0/16)", 'finish("job", "task", 1)')
        self.assertEqual(list(mixed.logged(PATIENCE).rejected), [1])
        with self.assertRaisesRegex(InquestError, "cannot reach a node"):
            Node(self.folder / "sockets" / "r-9")

    def test_a_batch_too_long_for_a_line_is_refused_and_the_connection_goes_on(self) -> None:
        node = self.connect("r-2")
        with self.assertRaisesRegex(InquestError, "split the batch"):
            node.put(*(f"needs({'j' * 250}, {'t' * 250}, p{n})" for n in range(16_000)))
        self.assertEqual(node.drop("job(none)").logged(PATIENCE).rejected, {})

    def test_the_batch_after_an_interrupted_one_is_logged(self) -> None:
        node = self.connect("r-2")
        send = socket.socket.sendall

        def interrupted(connection: socket.socket, text: bytes) -> None:
            send(connection, text[: len(text) // 2])
            raise KeyboardInterrupt

        patched = mock.patch.object(socket.socket, "sendall", interrupted)
        with patched, self.assertRaises(KeyboardInterrupt):
            node.drop("job(first)")
        self.assertEqual(node.drop("job(second)").logged(PATIENCE).rejected, {})

    def test_a_default_timeout_of_sockets_ends_no_connection(self) -> None:
        self.addCleanup(socket.setdefaulttimeout, socket.getdefaulttimeout())
        self.connect("r-2")
        socket.setdefaulttimeout(0.000_001)
        node = self.connect("r-2")
        self.assertEqual(node.drop("job(none)").confirmed(PATIENCE).rejected, {})

    def test_a_stream_of_batches_loses_nothing(self) -> None:
        node = self.connect("r-3")
        prefixes = [f"11.{high}.{low}.0/24" for high in range(80) for low in range(250)]
        batches = (prefixes[start : start + 500] for start in range(0, len(prefixes), 500))
        tickets = [node.put(*(f"originate({one})" for one in batch)) for batch in batches]
        for ticket in tickets:
            self.assertEqual(ticket.confirmed(PATIENCE).rejected, {})
        state = node.watch("route").next(PATIENCE)
        self.assertLessEqual(set(prefixes), {str(route.values[0]) for route in state.changes})

    def test_a_node_cut_off_keeps_logging_and_confirms_later(self) -> None:
        node = self.connect("r-2")
        routes = node.watch("route")
        node.put("originate(12.0.0.0/16)", urgent=True).confirmed(PATIENCE)
        others = [self.processes[number] for number in (0, 1, 3)]
        for process in others:
            process.send_signal(signal.SIGSTOP)
        try:
            ticket = node.put("originate(12.1.0.0/16)", urgent=True)
            ticket.logged(PATIENCE)
            wait_for(routes, "12.1.0.0/16", present=True)
            with self.assertRaises(TimeoutError):
                ticket.confirmed(timeout=1.5)
        finally:
            for process in others:
                process.send_signal(signal.SIGCONT)
        ticket.confirmed(PATIENCE)
