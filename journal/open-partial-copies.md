# Writes that exist on one disk and do not come back

In both cases the span is a permanent gap, and `status` lists the node under `LOST`. No fix has been tried.

- **A retired witness has the start of a log whose every whole copy is lost.** It hands over only a copy that reaches the sealed head, so `accept-loss`
  goes on without those writes. Test: `known_issue_a_retired_witness_…` in `crates/inquest/tests/deploy/remnants.rs`.
- **A founder sealed alone, and gets a new key before it meets the fleet.** Those writes are under the former key, and no head under the new one names them.
  Test: `known_issue_a_founder_that_sealed_alone_…` in `crates/inquest/tests/deploy/founding.rs`.
