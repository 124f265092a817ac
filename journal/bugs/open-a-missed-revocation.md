# Open: a node that is cut off serves a revoked key

**Who found it.** It is among [the known issues of 0.3.0](../runs/the-known-issues-of-0.3.0.md).

**How it shows.** A node misses `roster revoke`, and reaches no peer that has it. It serves its logs to that key, and logs its writes. It never confirms them, but they stand after the healing. `revoke` names the nodes that it missed.

**Why no fix is possible.** Take two runs in which the node is cut off at the same moment. In one the key is then revoked, and in the other not. The node gets the same messages in both.
In the second it must answer about sealed times and log writes, so it does in the first. A lease on operators' keys would end both promises once it ran out, just when an engineer needs answers.

To undo such writes afterwards is no better. A roster version bears no time, so the node cannot tell those before the revocation from those after it, and its application has already acted on them.

**Tests.** The two `known_issue_` tests in `crates/inquest/tests/deploy/revocations.rs`.
