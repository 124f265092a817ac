"""Real partitions: firewall rules in a network namespace that holds nothing but this run.

Each machine has its own loopback address, but all dial from the same one. So a machine's nodes run
under its own group id, by which the firewall marks the connections that they open.
"""

import ctypes
import shutil
import subprocess

CLONE_NEWNET = 0x4000_0000
FIRST_GROUP = 5000
TABLE = """table inet history {
chain dial { type filter hook output priority 0; }
chain cut { type filter hook input priority 0; }
}
"""


class Network:
    """A machine without an address, such as the clients', only dials."""

    def __init__(self) -> None:
        self.groups: dict[str, int] = {}

    @staticmethod
    def enter() -> "Network | None":
        """Moves this process into a namespace of its own, if it has the right and the tools."""
        if not all(map(shutil.which, ("nft", "ip"))) or ctypes.CDLL(None).unshare(CLONE_NEWNET):
            return None
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return Network() if _nft(TABLE).returncode == 0 else None

    def tell_apart(self, machines: set[str]) -> None:
        for group, machine in enumerate(sorted(machines), FIRST_GROUP):
            self.groups[machine] = group
            _add("dial", f"ct state new meta skgid {group} ct mark set {group}")

    def cut(self, senders: list[str], receivers: list[str]) -> None:
        """No packet goes from a sender to a receiver, whichever of them dialled."""
        for way, diallers, dialled in (
            ("original", senders, receivers),
            ("reply", receivers, senders),
        ):
            marks = ", ".join(str(self.groups.get(machine, 0)) for machine in diallers)
            hosts = ", ".join(machine for machine in dialled if machine in self.groups)
            ends = f"ct mark {{ {marks} }} ct original ip daddr {{ {hosts} }}"
            _add("cut", f"{ends} ct direction {way} drop")

    def heal(self) -> None:
        _nft("flush chain inet history cut").check_returncode()


def _add(chain: str, rule: str) -> None:
    _nft(f"add rule inet history {chain} {rule}").check_returncode()


def _nft(rules: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["nft", "-f", "-"], input=f"{rules}\n", text=True, check=False)
