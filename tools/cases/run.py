"""Runs the cases, each of which is expected to show its bug. Exits 1 if one does not."""

from __future__ import annotations

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUG_SHOWS = 1


def shows_its_bug(case: Path) -> bool:
    done = subprocess.run([sys.executable, "-B", case], capture_output=True, text=True)
    verdict = {0: "HOLDS", BUG_SHOWS: "expected"}.get(done.returncode, "NOT SET UP")
    last = (done.stdout.strip().splitlines() or [""])[-1]
    print(f"{verdict:10} {case.stem:46} {last[:200]}", flush=True)
    return done.returncode == BUG_SHOWS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=6)
    parser.add_argument("prefixes", nargs="*", default=[""])
    options = parser.parse_args()
    named = tuple(options.prefixes)
    cases = [it for it in sorted(HERE.glob("[a-z]*_*.py")) if it.stem.startswith(named)]
    if not cases:
        parser.error("no case starts with that")
    with ThreadPoolExecutor(options.jobs) as pool:
        return 0 if all(list(pool.map(shows_its_bug, cases))) else 1


if __name__ == "__main__":
    sys.exit(main())
