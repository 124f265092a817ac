# An older command could not decode a gateway's proof

**How it showed.** An independent test of mixed releases found it (`lease_answers_across_releases`). Gateways are upgraded first. A 0.6.0 command that was
over 8 ms from a new gateway, and so asked for a proof, exited 1 on a question about a lease: "does not reply like a gateway of this version".

**Cause.** A proof comes with the tasks that the gateway's walk ran, as hints, and so does each part that is sent during the walk. The encoding has no lengths, so
one unknown kind of task makes the whole reply undecodable. `TrailQuery::RanOut` and `LogQuery::Receives` are new since 0.6.0.

**Fix.** A command names its release in the header `Inquest-Release`. The gateway sends tasks, in replies and in parts, only to its own release. Any other finds its
tasks itself, as it does for a saved answer. A list of the kinds that each release knows would keep more hints, but would have to be right for every later kind.

A large proof also lists its first tasks. That list is encoded apart, and every release that reads it goes on without it if it cannot decode it.

**Tests.** `a_client_of_another_release_is_sent_no_tasks_and_gets_the_same_answer` and `parts_have_tasks_only_for_a_client_of_this_release`.

**Cost.** Between releases, or behind a proxy that drops the header, a command checks a proof only once all of it has come, and in several passes. That was not measured.

**What remains.** A proof has the pages that the gateway's search read. Where a command of another release searches otherwise, it lists a gap.
