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

from .record import QUESTIONS, READ_BACK, SUBMIT, TOO_NEW, TOO_OLD, Call, Json, Recorder, Vertex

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
        command = "get" if verb == READ_BACK else verb
        words = [command, *(args[name] for name in ("node", "tuple") if name in args)]
        words += args.get("tuples", [])
        words += [f"--{name}={args[name]}" for name in ("from", "to") if name in args]
        words += [f"--{flag}" for flag in ("gone", "last") if args.get(flag)]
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

    def submit(self, job: Json) -> Call:
        """Starts a job whose tasks are pinned, and whose lost outputs stay lost."""
        tasks = [
            {"id": task, "parents": job["parents"][task], "worker": worker}
            for task, worker in job["workers"].items()
        ]
        with tempfile.NamedTemporaryFile("w", prefix="history-", suffix=".json") as file:
            json.dump({"workflow": {"specification": {"tasks": tasks}}}, file)
            file.flush()
            start, flags = time.time(), ("--job", job["job"], "--no-retry", "--no-wait")
            code, output, error = self.run("lab", "submit", job["node"], file.name, *flags)
        call = Call(SUBMIT, job, self.machine, start, time.time(), code, _parse(output), error)
        self.recorder.call(call)
        return call

    def fetch(self, verb: str, args: Json, *, save: bool = False) -> Call:
        """Asks through the gateway, which keeps pages, seals and findings between questions."""
        query = {name: "true" if value is True else value for name, value in args.items()}
        query |= {"format": "saved"} if save else {}
        url = f"{self.gateway}/api/{verb}?{urllib.parse.urlencode(query)}"
        call = Call(verb, args, self.machine, time.time(), 0, 0, through_gateway=True)
        try:
            with DIRECT.open(url, timeout=PATIENCE_S) as response:
                body = response.read()
                call.reply = _parse(body.decode())
        except urllib.error.HTTPError as refusal:
            call.code = EXIT_CODE_OF_STATUS.get(refusal.code, 1)
            call.error = refusal.read().decode()
        except OSError as error:
            call.code, call.error = None, str(error)
        call.end = time.time()
        if save and call.reply:
            with tempfile.NamedTemporaryFile(prefix="history-", suffix=".json") as file:
                Path(file.name).write_bytes(body)
                call.checked = [self._check(Path(file.name))]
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
        roster = str(self.folder / "roster.json")
        code, output, error = self.run("check", str(path), "--roster", roster)
        if code != 0:
            kept = self.recorder.folder / f"unchecked-{time.time():.3f}.json"
            kept.write_bytes(path.read_bytes())
        return {
            "file": path.name,
            "code": code,
            "error": error,
            "digest": _parse(output).get("digest"),
        }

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
        reply["vertices"] = [Vertex._make(map(row.get, Vertex._fields)) for row in rows]
    reply.pop("proof", None)
    reply.pop("rosters", None)
    return reply
