# A node's restart in a refresh kept a withdrawn route

**How it showed.** An independent test of the feeds found it. `heard` had it, with no gap.

**Cause.** The start of the second family's table cleared the mark that the first one's start was missed.

**Fix.** The mark is kept for each family.

**Tests.** `a_refresh_whose_start_the_node_missed_ends_no_blindness` in `crates/tap/src/tests/sessions.rs`.
