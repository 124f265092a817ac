# Moving a fleet to roster format 3

## The problem

Eras, sealed losses and absences change what convicts a node, so they can start only once no node of 0.3.0 runs. Format 1 had two
bugs that could not be fixed while nodes signed in it: two versions of one number were confused (`forks-in-the-first-format.md`), and an
unconfirmed tail looked like one that 0.2.0 had confirmed (`open-false-loss-in-the-first-format.md`).

## Choices

| choice | rejected | why |
|---|---|---|
| Only `roster upgrade` and `recover` sign format 3 | Any change that finds no old node, as 0.3.0 did for format 2 | A `revoke` in the middle of a roll, or any offline change, would strand the old nodes that are down. |
| Offline, `upgrade` stops at format 2 | Go to 3 | Askers then stop reading the nodes' lists of losses. Those must be signed as doubts in the same version, and only running nodes have them. |
| `upgrade` needs a quorum, and `lab start` every node | One rule | An operator can answer for a node that is down. A command that upgrades unasked cannot. |
| A node remembers new versions in format 1, and does not go by them | Refuse them | An offer has 16 KiB, so a node on an empty disk gets a long chain in pages, and the first may end in format 1. |
| Kept heads become a doubt unless a keeper proves that the sealed log has them | Import them all | In 0.3.0 they made a gap only if the log lacked them. A doubt is for good. |
| `push` still refuses a format 1 version that no running node has | Delete it with the other code for 0.2.0 | It is about a stored file, and without it a correct node can be accused. |
| `recover` refuses to run without `--restored`, except for a late disk | An empty default | A restored node that is taken for sound vouches for its own shortened log. |

None of the rejected options was built.

## What the new default showed

Most in-memory tests had started in format 1. In format 3, 18 of them failed. Sixteen set a signer's version number without giving it the chain, which only format 1
allows. I first took one of those, `no_claim_holds_after_a_storm`, for a bug in the replay of a `Lost` record. One pins a hash of format 1, and one known issue did not show.
All 153 tests of the simulator's crate passed unchanged.

A lab of five nodes was rolled from the binary of 0.3.0, with a write after each restart and one roster change halfway. It stayed in format 2 until the last
`lab start`, and `status` listed no fault.
