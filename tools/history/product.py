"""The `inquest` binary and its gateway, driven as a user would."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from .record import QUESTIONS, TOO_NEW, TOO_OLD, Call, Json, Recorder, Vertex

#: A command that takes longer has hung.
PATIENCE_S = 120
EXIT_CODE_OF_STATUS = {400: 2, 409: TOO_NEW, 410: TOO_OLD}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Product:
    def __init__(self, binary: Path, folder: Path, recorder: Recorder, machine: str) -> None:
        self.binary, self.folder = binary.resolve(), folder.resolve()
        self.recorder, self.machine = recorder, machine
        self.gateway: str | None = None

    def run(self, *words: str, env: dict[str, str] | None = None) -> tuple[int | None, str, str]:
        """Runs a command without recording it. Gives its exit code, output and errors."""
        try:
            done = subprocess.run(
                self._command(*words),
                capture_output=True,
                text=True,
                timeout=PATIENCE_S,
                stdin=subprocess.DEVNULL,
                env={**os.environ, **(env or {})},
            )
        except subprocess.TimeoutExpired:
            return None, "", f"still running after {PATIENCE_S} s"
        return done.returncode, done.stdout, done.stderr.strip()[-600:]

    def must(self, *words: str, env: dict[str, str] | None = None) -> Json:
        code, output, error = self.run(*words, env=env)
        if code != 0:
            raise CommandFailed(f"`inquest {' '.join(words)}` exited with {code}: {error}")
        return _parse(output)

    def call(self, verb: str, args: Json, *, save: bool = False, relayed: bool = False) -> Call:
        """Runs and records a command. With `save`, `check` judges every file that it saves.

        A `relayed` question gets its proof from the gateway, and checks that itself.
        """
        words = [verb, *(args[name] for name in ("node", "tuple") if name in args)]
        words += args.get("tuples", [])
        words += [f"--{name}={args[name]}" for name in ("from", "to") if name in args]
        words += ["--gone"] if args.get("gone") else []
        words += [f"--gateway={self.gateway}"] if relayed else []
        with tempfile.TemporaryDirectory(prefix="history-") as scratch:
            target = scratch if verb == "faults" else f"{scratch}/saved.json"
            start = time.time()
            code, output, error = self.run(*words, *(["--save", target] if save else []))
            call = Call(verb, args, self.machine, start, time.time(), code, _parse(output), error)
            call.relayed = relayed
            call.checked = [self._check(path) for path in sorted(Path(scratch).iterdir())]
        owed = call.reply if verb in QUESTIONS else call.reply.get("faults")
        if save and owed and not call.checked:
            call.checked = [{"file": "", "code": None, "error": "nothing was saved"}]
        self.recorder.call(call)
        return call

    def fetch(self, verb: str, args: Json) -> Call:
        """Asks through the gateway, which keeps pages and seals between questions."""
        query = {name: "true" if value is True else value for name, value in args.items()}
        url = f"{self.gateway}/api/{verb}?{urllib.parse.urlencode(query)}"
        call = Call(verb, args, self.machine, time.time(), 0, 0, through_gateway=True)
        try:
            with DIRECT.open(url, timeout=PATIENCE_S) as response:
                call.reply = _parse(response.read().decode())
        except urllib.error.HTTPError as refusal:
            call.code = EXIT_CODE_OF_STATUS.get(refusal.code, 1)
            call.error = refusal.read().decode()
        except OSError as error:
            call.code, call.error = None, str(error)
        call.end = time.time()
        self.recorder.call(call)
        return call

    @contextlib.contextmanager
    def serving(self) -> Iterator[None]:
        command = self._command("serve", "--listen", "127.0.0.1:0")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout is not None
                self.gateway = _parse(process.stdout.readline()).get("url")
                yield
            finally:
                self.gateway = None
                process.kill()

    def _check(self, path: Path) -> Json:
        code, _, error = self.run("check", str(path), "--roster", str(self.folder / "roster.json"))
        if code != 0:
            kept = self.recorder.folder / f"unchecked-{time.time():.3f}.json"
            kept.write_bytes(path.read_bytes())
        return {"file": path.name, "code": code, "error": error}

    def _command(self, *words: str) -> list[str]:
        return [str(self.binary), *words, "--dir", str(self.folder), "--json"]


class CommandFailed(Exception):
    pass


def _parse(output: str) -> Json:
    try:
        reply: Json = json.loads(output)
    except ValueError:
        return {}
    if "error" in reply:
        return {}
    if "vertices" in reply:
        rows = reply["vertices"]
        reply["vertices"] = [Vertex._make(row[name] for name in Vertex._fields) for row in rows]
    return reply
