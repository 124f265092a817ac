# A rerun that never ended, and one that was skipped in silence

**How it showed.** Under a rule such as `full(K) :- size(K, N), N > 120`, 40 items were added to a table of 100. `why` took 19 s with its offline check, and with 3,000 items it had not ended after 30 s.
A quorum of 20 votes got a `LIMIT` line, although every vote that was named counts.

**Cause.** No single item is needed, so each was tried with thousands of subsets of the others. The smallest and largest subsets came first, and a threshold in the middle
was never reached. The only bound counted evaluations, and each of those reads and keeps a copy of the whole table.

**Fix.** The rivals are first undone one after another, and each cause is tried where the value moves. That settles a threshold in about two runs for each change.
A rerun also counts the tuples that it reads, and stops at 4 million. The search for bystanders stops at half of either bound, so the causes that were found are kept.

**Skipped in silence.** If a node upstream gave an input and did not send what follows from it, or a link reset, the rerun did not match the logs. The answer then came from the
weaker comparison of one key at a time, with nothing to show it, so any liar in reach could switch the rerun off. It now has a `LIMIT` line. The rerun still does not go on without that node.

**Tests.** `crates/check/tests/lies/reruns.rs`, and "a search that stopped at a limit says so" in `web/test/trails.test.js`.

**Cost.** A burst of 100 changes to a table of more than about 40,000 tuples is weighed one key at a time, and says so.
