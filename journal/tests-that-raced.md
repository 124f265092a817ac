# Tests that failed by chance, or could not fail

**A browser test read a field straight after a click.** The field is filled on `hashchange`, so it failed on a busy machine. It now waits for the
value. Every browser test runs with `hashchange` delayed by 700 ms, so the next such test fails at once.

**The search for a typo had 1.5 s.** That was the product's fault: a busy machine turned a refusal into "none", with exit 0. It now has 20 s, and
a note says so if it does not finish. An empty answer can so take longer while a log has no source. `gateway/typing.rs` no longer retries.

**Tests assumed how far things had got:** that a route had spread, that a job had reached a worker, that evidence had spread, that the first status was
complete. Each now waits for that. `.ok()` inside `eventually` ended the test at the first failure; `Ran::tried` does not. The sleeps in
`deploy/absences.rs` are the length of the fault, so they stay, but no longer add to the time that a node takes to exit.

**Tests passed without checking.** Some read `faults` while `faults_complete` was false; `Cluster::faults` waits for it. Those on public data returned
early without it. They are now ignored unless asked for, fail without the data, and the two on real processes have generated twins.

**CI deleted the record of a failed history run.** It is kept under `target/`. CI's clusters live on a RAM disk where there is room, since a stall of
the disk for minutes breaks promises that are about the product.
