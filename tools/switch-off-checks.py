#!/usr/bin/env python3
"""Shows that the checker's tests can fail.

Switches off each condition of "verified" in turn, in a scratch copy of the working tree, and runs
the test that must notice. Exits 1 if one stays green. Give names to run only those switches.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent


class Switch(NamedTuple):
    name: str
    test: str
    # Each is a file under crates/, some text that occurs once in it, and what takes its place.
    patches: list[tuple[str, str, str]]


NO_BELIEFS = (
    "proof/src/accounts.rs",
    "let [Some(first), Some(last)] = account.span",
    "if true { return (Trust::Verified, None) } let [Some(first), Some(last)] = account.span",
)

SWITCHES = [
    Switch(
        "sealed-certificate",
        "conditions::sealed_needs_the_notaries",
        [("sealed/src/seal/certificate.rs", "if signed < quorum {", "if false {")],
    ),
    Switch(
        "sealed-pages",
        "conditions::sealed_needs_the_hash_of_each_page",
        [
            ("lookups/src/log_check.rs", "page.hash() == reference.hash", "true"),
            ("find/src/fetched.rs", "|held| held.sent.reference() == *reference", "|_| true"),
            (
                "log/src/pages.rs",
                "Ok(page) if page.reference() == *reference",
                "Ok(page) if true",
            ),
        ],
    ),
    Switch(
        "follows",
        "conditions::follows_needs_a_trigger_with_a_bearing",
        [("lookups/src/queries/step.rs", "vec![Claim::DoesNotFollow { position }, ", "vec![")],
    ),
    Switch(
        "matches",
        "bursts::a_false_value_in_flight_names_the_liar_upstream_of_its_sender",
        [
            (
                "lookups/src/queries/source.rs",
                "&& message_out(self.message.tuple.peer(), send).as_ref() == Some(&self.message)",
                "|| true",
            ),
        ],
    ),
    Switch(
        "after",
        "confrontation::a_belief_that_was_only_just_withdrawn_is_not_a_cause",
        [("sealed/src/rule/replay.rs", "false => self.accuse_key(key),", "false => Ok(()),")],
    ),
    Switch(
        "before",
        "before::a_step_taken_late_cannot_be_blamed_on_a_correct_peer",
        [
            (
                "sealed/src/rule/replay.rs",
                "self.compare_stale()?;",
                "if self.step.is_none() { self.stale.clear() } self.compare_stale()?;",
            )
        ],
    ),
    Switch(
        "one-cursor",
        "before::a_link_cannot_be_put_back_between_a_choice_and_a_later_step",
        [("proof/src/kernel.rs", "self.agree_on_cursors();", "")],
    ),
    Switch(
        "connected",
        "conditions::connected_keeps_a_liar_from_framing_a_true_event",
        [("proof/src/kernel/connection.rs", "if vertex.trust == Trust::Verified {", "if true {")],
    ),
    Switch(
        "same-vertex",
        "drafts::a_search_cannot_put_another_fact_under_a_verified_mark",
        [("proof/src/kernel.rs", "&& is_the_same()", "")],
    ),
    Switch(
        "beliefs",
        "confrontation::confrontation_finds_an_offer_that_was_left_out",
        [NO_BELIEFS],
    ),
]


def copy_tree(scratch: Path) -> None:
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / name, scratch / name)
    for name in [".cargo", "crates", "programs"]:
        shutil.copytree(ROOT / name, scratch / name, copy_function=shutil.copy)


def failing_tests(scratch: Path) -> set[str]:
    command = ["cargo", "test", "--locked", "-p", "inquest-check", "--test", "lies", "--"]
    command += [switch.test for switch in SWITCHES]
    target = str(ROOT / "target" / "switched")
    env = {**os.environ, "CARGO_TARGET_DIR": target, "CARGO_PROFILE_DEV_OPT_LEVEL": "0"}
    run = subprocess.run(command, check=False, cwd=scratch, env=env, capture_output=True, text=True)
    if "test result:" not in run.stdout:
        sys.exit(f"the tests did not run:\n{run.stderr}")
    lines = (line.split() for line in run.stdout.splitlines() if line.endswith("... FAILED"))
    return {words[1] for words in lines}


def failing_without(switch: Switch, scratch: Path) -> set[str]:
    originals = {}
    for name, text, replacement in switch.patches:
        path = scratch / "crates" / name
        originals[path] = path.read_text()
        if originals[path].count(text) != 1:
            sys.exit(f"{switch.name}: `{text}` is not in {name} exactly once; update this script")
        path.write_text(originals[path].replace(text, replacement))
    failing = failing_tests(scratch)
    for path, original in originals.items():
        path.write_text(original)
    return failing


def main(names: list[str]) -> int:
    if unknown := set(names) - {switch.name for switch in SWITCHES}:
        sys.exit(f"no such switch: {', '.join(sorted(unknown))}")
    noticed = True
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        copy_tree(scratch)
        if failing := failing_tests(scratch):
            sys.exit(f"red with nothing switched off: {', '.join(sorted(failing))}")
        for switch in SWITCHES:
            if names and switch.name not in names:
                continue
            failing = failing_without(switch, scratch)
            noticed &= switch.test in failing
            colour = "red" if switch.test in failing else "GREEN"
            print(f"{switch.name:19}{colour:6}{switch.test}", flush=True)
    return 0 if noticed else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
