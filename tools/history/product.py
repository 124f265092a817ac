"""The `inquest` binary and its gateway, driven as a user would."""

import contextlib
import json
import os
import random
import re
import subprocess
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from .record import (
    ATTEMPT,
    PROCESS,
    QUESTIONS,
    READ_BACK,
    RECHECK,
    SUBMIT,
    TOO_NEW,
    TOO_OLD,
    Call,
    Json,
    Recorder,
    Vertex,
)

#: A command that takes longer has hung.
PATIENCE_S = 120
EXIT_CODE_OF_STATUS = {400: 2, 409: TOO_NEW, 410: TOO_OLD}
PANIC = re.compile(r"panicked|overflowed its stack|memory allocation of \d+ bytes failed")
#: The share of saved files that are also edited, checked against the first roster, and kept.
SAMPLED = 0.1
MOST_KEPT = 40
#: In the record's folder.
FIRST_ROSTER = "first-roster.json"
#: In the cluster's folder, once its time has leapt ahead.
HAS_LEAPT = "fleet.leapt"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Product:
    def __init__(self, binary: Path, folder: Path, recorder: Recorder, machine: str) -> None:
        self.binary, self.folder = binary.resolve(), folder.resolve()
        self.recorder, self.machine = recorder, machine
        self.gateway: str | None = None
        #: Some saved files, each with the digest that was shown.
        self.kept: list[tuple[bytes, str | None]] = []

    def run(
        self, *words: str, env: dict[str, str] | None = None, group: int | None = None
    ) -> tuple[int | None, str, str]:
        """Runs a command without recording it. Gives its exit code, output and errors."""
        try:
            done = subprocess.run(
                self._command(*words),
                capture_output=True,
                text=True,
                timeout=PATIENCE_S,
                stdin=subprocess.DEVNULL,
                env={**os.environ, **(env or {})},
                group=group,
            )
        except subprocess.TimeoutExpired:
            return None, "", f"still running after {PATIENCE_S} s"
        return done.returncode, done.stdout, done.stderr.strip()[-600:]

    def must(
        self, *words: str, env: dict[str, str] | None = None, group: int | None = None
    ) -> Json:
        code, output, error = self.run(*words, env=env, group=group)
        if code != 0:
            raise CommandFailed(f"`inquest {' '.join(words)}` exited with {code}: {error}")
        return _parse(output)

    def call(self, verb: str, args: Json, *, save: bool = False, relayed: bool = False) -> Call:
        """Runs and records a command. With `save`, `check` judges every file that it saves.

        A `relayed` question gets its proof from the gateway, and checks that itself.
        """
        command = ("get" if "node" in args else "find") if verb == READ_BACK else verb
        words = [command, *(args[name] for name in ("node", "tuple") if name in args)]
        words += args.get("tuples", [])
        words += [f"--{name}={value}" for name, value in self._window(args).items()]
        words += [f"--{flag}" for flag in ("gone", "last") if args.get(flag)]
        words += [f"--gateway={self.gateway}"] if relayed else []
        with tempfile.TemporaryDirectory(prefix="history-") as scratch:
            target = scratch if verb == "faults" else f"{scratch}/saved.json"
            start = time.time()
            code, output, error = self.run(*words, *(["--save", target] if save else []))
            call = Call(verb, args, self.machine, start, time.time(), code, _parse(output), error)
            call.relayed = relayed
            for path in sorted(Path(scratch).iterdir()):
                call.checked += self._check_saved(path.read_bytes(), call.reply.get("digest"))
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
        query |= self._window(args)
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
            call.checked = self._check_saved(body, call.reply["digest"])
        self.recorder.call(call)
        return call

    def attempt(self, tried: str, *words: str, allowed: bool) -> None:
        start = time.time()
        code, _, error = self.run(*words)
        self._note(ATTEMPT, {"tried": tried, "allowed": allowed}, start, code, error)

    def knock(self, tried: str, headers: dict[str, str], *, allowed: bool) -> None:
        """An attempt at the gateway. Only a refusal of access counts as exit code 1."""
        request = urllib.request.Request(f"{self.gateway}/api/tables", headers=headers)
        start, code, error = time.time(), None, ""
        try:
            with DIRECT.open(request, timeout=PATIENCE_S):
                code = 0
        except OSError as failure:
            code, error = 1 if getattr(failure, "code", 0) in (401, 403) else None, str(failure)
        self._note(ATTEMPT, {"tried": tried, "allowed": allowed}, start, code, error)

    def note_process(self, name: str, problem: str) -> None:
        self._note(PROCESS, {"node": name}, time.time(), 0, problem)

    def read_logs(self) -> None:
        for path in sorted(self.folder.glob("logs/*.log")):
            text = path.read_text(errors="replace")
            panic = PANIC.search(text)
            self.note_process(path.stem, f"printed: {text[panic.start() :][:300]}" if panic else "")

    def check_kept_files(self) -> None:
        for text, digest in self.kept:
            call = Call(RECHECK, {}, self.machine, time.time(), 0, 0, {"digest": digest})
            call.checked, call.end = self._check_today(text), time.time()
            self.recorder.call(call)

    @contextlib.contextmanager
    def serving(self, env: dict[str, str] | None = None) -> Iterator[None]:
        command, whole = self._command("serve", "--listen", "127.0.0.1:0"), os.environ | (env or {})
        (self.folder / "logs").mkdir(exist_ok=True)
        with (
            (self.folder / "logs" / "gateway.log").open("a") as log,
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=whole) as process,
        ):
            try:
                assert process.stdout is not None
                self.gateway = _parse(process.stdout.readline().decode()).get("url")
                yield
            finally:
                self.gateway, code = None, process.poll()
                self.note_process("gateway", "" if code is None else f"exited with {code}")
                process.kill()

    def _note(self, verb: str, args: Json, start: float, code: int | None, error: str) -> None:
        self.recorder.call(Call(verb, args, self.machine, start, time.time(), code, error=error))

    def _check_saved(self, text: bytes, digest: str | None) -> list[Json]:
        latest = self.folder / "roster.json"
        checked = self._check_today(text)
        if random.random() < SAMPLED:
            checked.append(self._check(text, self.recorder.folder / FIRST_ROSTER))
            self.kept.insert(random.randint(0, len(self.kept)), (text, digest))
            del self.kept[MOST_KEPT:]
            if vertices := (saved := json.loads(text)).get("vertices"):
                random.choice(vertices)["tuple"] = "originate(10.254.0.0/32)"
                checked.append(self._check(json.dumps(saved).encode(), latest, edited=True))
        return checked

    def _check_today(self, text: bytes) -> list[Json]:
        """A file that a later roster doubts must still pass with one that does not."""
        checked = [self._check(text, self.folder / "roster.json")]
        if "doubted" in checked[0]:
            checked.append(self._check(text, self.recorder.folder / FIRST_ROSTER))
        return checked

    def _check(self, text: bytes, roster: Path, *, edited: bool = False) -> Json:
        name = f"unchecked-{time.time():.6f}.json"
        with tempfile.NamedTemporaryFile(prefix="history-", suffix=".json") as file:
            Path(file.name).write_bytes(text)
            code, output, error = self.run("check", file.name, "--roster", str(roster))
        if code != int(edited):
            (self.recorder.folder / name).write_bytes(text)
        said = _parse(output)
        former = bool(said.get("former_key") or said.get("former_notaries"))
        found = {"digest": said.get("digest"), "former": former, "edited": edited}
        if said.get("doubted"):
            saved = json.loads(text)
            found["doubted"] = {
                "gaps": [gap for gap in said["missing"] if gap not in saved["missing"]],
                "to": saved["question"]["to"],
            }
        return {"file": name, "code": code, "error": error, **found}

    def _window(self, args: Json) -> dict[str, str]:
        """The checks go by the cluster's dates, which after a leap ahead are not real times."""
        clock = " cluster" if (self.folder / HAS_LEAPT).exists() else ""
        return {name: f"{args[name]}{clock}" for name in ("from", "to") if name in args}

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
