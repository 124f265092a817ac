"""Real routing daemons in network namespaces, each with a tap and a node; and what the Python client's cases share.

The routers need root, and Debian's frr and bird2. The client is the installed `inquest_client`, or else that in clients/python.
"""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime

from harness import BINARY, Json, Lab, cluster, eventually, unstaged

CONTROL = os.environ.get("CONTROL") == "1"
CACHE_RULES = "feed cache.\nobserved stored(key: text -> version: int) from cache.\nobserved setting(name: text -> value: text) from cache.\n"
sys.path.append("clients/python")


def now() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def asn(router: int) -> int:
    return 65000 + router


def frr_tap(router: int) -> str:
    """The same for FRR. It ends inside `router bgp`."""
    families = "".join(
        f" address-family {it} unicast\n  neighbor 127.0.0.2 activate\n  neighbor 127.0.0.2 route-reflector-client\n exit-address-family\n"
        for it in ("ipv4", "ipv6")
    )
    return (
        f"router bgp {asn(router)}\n bgp router-id 10.255.0.{router + 1}\n no bgp network import-check\n no bgp ebgp-requires-policy\n"
        f" neighbor 127.0.0.2 remote-as {asn(router)}\n neighbor 127.0.0.2 passive\n{families}"
    )


class Routers:
    """Router N has the node r-N. Link K is the device `eK`, with 192.0.2.(4K+1) and 2001:db8:K::1 at its first end, and 2 at its second."""

    def __init__(self, lab: Lab, links: list[tuple[int, int]]) -> None:
        self.lab, self.links = lab, links
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.address: dict[int, str] = {}

    def wire(self) -> None:
        self.lab.folder.chmod(0o711)
        for router in sorted({end for link in self.links for end in link}):
            self.home(router).mkdir()
            holder = self.processes[f"net-{router}"] = subprocess.Popen(
                ["unshare", "-n", "sleep", "900"]
            )
            while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            self.run(router, "ip", "link", "set", "lo", "up")
        for k, (a, b) in enumerate(self.links):
            self.run(
                a,
                "ip",
                "link",
                "add",
                f"e{k}",
                "type",
                "veth",
                "peer",
                "name",
                f"e{k}",
                "netns",
                self.processes[f"net-{b}"].pid,
            )
            for host, router in ((1, a), (2, b)):
                self.address.setdefault(router, f"192.0.2.{4 * k + host}")
                self.run(
                    router, "ip", "address", "add", f"192.0.2.{4 * k + host}/30", "dev", f"e{k}"
                )
                self.run(
                    router,
                    "ip",
                    "address",
                    "add",
                    f"2001:db8:{k}::{host}/64",
                    "dev",
                    f"e{k}",
                    "nodad",
                )
                self.run(router, "ip", "link", "set", f"e{k}", "up")

    def home(self, router: int):
        return self.lab.folder / f"router-{router}"

    def inside(self, router: int, *words: object) -> list[str]:
        return [
            "nsenter",
            "--target",
            str(self.processes[f"net-{router}"].pid),
            "--net",
            *map(str, words),
        ]

    def run(self, router: int, *words: object) -> str:
        done = subprocess.run(
            self.inside(router, *words), capture_output=True, text=True, timeout=60
        )
        return done.stdout + done.stderr

    def spawn(self, label: str, router: int, *words: object) -> None:
        with open(self.home(router) / f"{label}.log", "ab") as log:
            self.processes[f"{label}-{router}"] = subprocess.Popen(
                self.inside(router, *words), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def tap(self, router: int, show: list[str] | None = None) -> None:
        home, peers = self.home(router), ""
        for k, (a, b) in enumerate(self.links):
            for host, peer in [(2, b)] if router == a else [(1, a)] if router == b else []:
                six = f"2001:db8:{k}::{host}".replace(":0::", "::")
                peers += f'"192.0.2.{4 * k + host}" = "r-{peer}"\n"{six}" = "r-{peer}"\n'
        (home / "tap.toml").write_text(
            f'socket = "{self.lab.dir}/sockets/r-{router}"\nspool = "spool"\nrouter = "{self.address[router]}"\n'
            f"show_config = {json.dumps(show or [])}\n[peers]\n{peers}"
        )
        self.spawn("tap", router, BINARY, "tap", "bgp", "--config", home / "tap.toml")
        if not eventually(lambda: list(home.glob("spool/*.spool")), 10):
            unstaged("the tap does not start")

    def show_frr(self, router: int) -> list[str]:
        return [
            "vtysh",
            "--vty_socket",
            str(self.home(router)),
            "-d",
            "bgpd",
            "-c",
            "show running-config",
        ]

    def frr(self, router: int, config: str) -> None:
        home = self.home(router)
        (home / "config").write_text(config)
        shutil.chown(home, "frr", "frr")
        shared = ("-P", 0, "--vty_socket", home, "-z", home / "zserv")
        self.spawn(
            "zebra",
            router,
            "/usr/lib/frr/zebra",
            "-f",
            "/dev/null",
            "-i",
            home / "zebra.pid",
            *shared,
        )
        if not eventually((home / "zebra.vty").exists, 10):
            unstaged("zebra does not start; its user must be able to reach the temporary folder")
        self.spawn(
            "daemon",
            router,
            "/usr/lib/frr/bgpd",
            "-f",
            home / "config",
            "-i",
            home / "bgpd.pid",
            *shared,
        )

    def vtysh(self, router: int, *lines: str) -> str:
        return self.run(
            router,
            "vtysh",
            "--vty_socket",
            self.home(router),
            "-d",
            "bgpd",
            *(it for line in lines for it in ("-c", line)),
        )

    def bird(self, router: int, config: str) -> None:
        (self.home(router) / "config").write_text(config)
        self.spawn(
            "daemon",
            router,
            "bird",
            "-f",
            "-c",
            self.home(router) / "config",
            "-s",
            self.home(router) / "control",
        )

    def birdc(self, router: int, *words: str) -> str:
        return self.run(router, "birdc", "-s", self.home(router) / "control", *words)

    def get(self, router: int, pattern: str, *flags: str) -> Json:
        return self.lab.ask("get", f"r-{router}", pattern, *flags)

    def settle(self, router: int, pattern: str) -> None:
        """Until that tuple stands, and no tap is blind."""

        def is_ready() -> bool:
            blind = self.lab.ask("find", "blind")
            return (
                blind["exit"] == 0
                and not blind.get("tuples")
                and bool(self.get(router, pattern).get("tuples"))
            )

        if not eventually(is_ready, 70):
            unstaged(
                f"no {pattern} at r-{router}, or a tap stays blind: {self.lab.ask('find', 'blind').get('tuples')}"
            )


@contextmanager
def routers(links: list[tuple[int, int]]) -> Iterator[Routers]:
    if os.geteuid() or not all(map(shutil.which, ("bird", "vtysh", "ip", "nsenter"))):
        unstaged("it needs root, frr, bird2 and iproute2")
    rules = subprocess.run(
        [BINARY, "rules", "bgp"], capture_output=True, text=True, check=True
    ).stdout
    with cluster(len({end for link in links for end in link}), rules=rules) as lab:
        net = Routers(lab, links)
        try:
            net.wire()
            yield net
        finally:
            for process in net.processes.values():
                process.kill()
                process.wait()


@contextmanager
def dask(workers: int):
    """A client of a local Dask cluster. An error while that shuts down does not replace the verdict."""
    from distributed import Client

    client = Client(
        n_workers=workers, threads_per_worker=1, host="127.0.0.1", dashboard_address="127.0.0.1:0"
    )
    try:
        yield client
    finally:
        with suppress(Exception):
            client.close()
