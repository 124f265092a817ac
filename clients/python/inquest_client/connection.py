"""The node's socket."""

import contextlib
import json
import socket
import threading
from collections.abc import Iterator
from typing import Any

from .messages import InquestError

PROTOCOL = 1
MAX_LINE_BYTES = 4 << 20


class Connection:
    """JSON lines on the node's socket."""

    def __init__(self, path: str) -> None:
        try:
            self._socket = socket.socket(socket.AF_UNIX)
        except OSError as error:
            raise InquestError(f"cannot make a socket: {error.strerror}") from None
        self._socket.settimeout(None)
        try:
            self._socket.connect(path)
        except OSError as error:
            self._socket.close()
            raise InquestError(
                f"cannot reach a node at {path}: {error.strerror or error}; "
                "check that it runs, and the `socket` in its config"
            ) from None
        self._reader = self._socket.makefile("rb")
        self._sending = threading.Lock()
        self._is_mid_line = False
        try:
            hello = json.loads(self._reader.readline())
        except (OSError, ValueError):
            hello = {"message": f"the connection to {path} ended, or gave no greeting"}
        if hello.get("protocol") != PROTOCOL:
            self.close()
            other = f"{path} does not speak stream protocol {PROTOCOL}"
            raise InquestError(hello.get("message", other))
        self.node: str = hello["node"]
        self.feeds: dict[str, list[str]] = hello.get("feeds", {})
        self.takes_partial_leases: bool = hello.get("partial_leases", False)

    @staticmethod
    def check(line: dict[str, Any]) -> bytes:
        """The line as it is sent, if it can be."""
        try:
            written = json.dumps(line, separators=(",", ":"), ensure_ascii=False, allow_nan=False)
            text = written.encode() + b"\n"
        except ValueError as error:
            raise InquestError(f"cannot send that as JSON in UTF-8: {error}") from None
        if len(text) > MAX_LINE_BYTES:
            raise InquestError(f"a line holds at most {MAX_LINE_BYTES} bytes; split the batch")
        return text

    def send(self, line: dict[str, Any]) -> None:
        text = self.check(line)
        try:
            with self._sending:
                # What an interrupted send has left must not spoil the next line.
                start = b"\n" if self._is_mid_line else b""
                self._is_mid_line = True
                self._socket.sendall(start + text)
                self._is_mid_line = False
        except OSError as error:
            raise InquestError(f"cannot send to the node: {error.strerror}") from None

    def lines(self) -> Iterator[dict[str, Any]]:
        with self._reader, contextlib.suppress(OSError):
            for text in self._reader:
                if text.endswith(b"\n"):
                    yield json.loads(text)

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._socket.close()
