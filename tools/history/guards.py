"""Attempts at what a key or a request has no right to do, beside the same with the right."""

import json
import secrets
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from .faults import Faults
from .product import Product


class Guards(Faults):
    def _kinds(self) -> dict[str, Callable[[list[str]], None]]:
        return super()._kinds() | {"access": self._access}

    def _access(self, _: list[str]) -> None:
        node = self._correct_node()
        self._await_sealed(self.nodes)
        with tempfile.TemporaryDirectory(prefix="history-") as scratch:
            guest = Product(
                self.product.binary, Path(scratch), self.product.recorder, self.product.machine
            )
            self._try_keys(guest, node)
            self._try_versions(guest)
        self._try_gateways()

    def _try_keys(self, guest: Product, node: str) -> None:
        """The guest keeps the roster that lists it, so that the nodes must do the refusing."""
        key, name = guest.folder / "operator.key", f"guest-{self.random.getrandbits(32):x}"
        ask, write = ("get", node, "link(_)", "--at=sealed"), ("put", node, self._forbidden_input())

        def refused(who: str) -> None:
            guest.attempt(f"a question by {who}", *ask, allowed=False)
            guest.attempt(f"a write by {who}", *write, allowed=False)

        shutil.copy(self.folder / "roster.json", guest.folder)
        shutil.copy(self.folder / "keys" / f"{node}.key", key)
        refused("a node's key")
        key.unlink()
        public = guest.must("keygen", str(key))["key"]
        refused("an unlisted key")
        self.product.must("roster", "allow", name, public)
        shutil.copy(self.folder / "roster.json", guest.folder)
        guest.attempt("a question by a reader", *ask, allowed=True)
        guest.attempt("a write by a reader", *write, allowed=False)
        guest.attempt("a loss accepted by a reader", "accept-loss", node, "--why=-", allowed=False)
        self.product.must("roster", "revoke", name)
        refused("a revoked key")

    def _try_versions(self, guest: Product) -> None:
        for name in ("roster.json", "operator.key"):
            shutil.copy(self.folder / name, guest.folder)
        guest.attempt("a push of the true roster", "roster", "push", allowed=True)
        guest.must("keygen", str(guest.folder / "root.key"))
        guest.attempt("a version by another root key", "roster", "hold", "9", allowed=False)
        roster = json.loads((self.folder / "roster.json").read_text())
        latest = roster["versions"][-1]
        unsigned = {**latest["roster"], "version": latest["roster"]["version"] + 1}
        roster["versions"].append({**latest, "roster": unsigned})
        (guest.folder / "roster.json").write_text(json.dumps(roster))
        guest.attempt("a push of an unsigned version", "roster", "push", allowed=False)

    def _try_gateways(self) -> None:
        self.product.knock("a plain request", {}, allowed=True)
        self.product.knock("a foreign host's name", {"Host": "other.invalid"}, allowed=False)
        self.product.knock("a cross-site request", {"Sec-Fetch-Site": "cross-site"}, allowed=False)
        if self.network:
            serve = ("serve", "--listen", "0.0.0.0:0")
            self.product.attempt("a gateway off loopback with no token", *serve, allowed=False)
        token = secrets.token_hex(16)
        locked = Product(
            self.product.binary, self.folder, self.product.recorder, self.product.machine
        )
        with locked.serving({"INQUEST_TOKEN": token}):
            locked.knock("the token", {"Authorization": f"Bearer {token}"}, allowed=True)
            locked.knock("another token", {"Authorization": f"Bearer {token}0"}, allowed=False)
            locked.knock("no token", {}, allowed=False)
