# An outage of the store blinded the present

**Found by** an independent test of the operator's tools: `admin_store_outage_blinds_the_present`. With the store down, `get` did not show a write of a second ago.

**Cause.** A log's first block counts as opened in 1970. So where the lookback began before the log, every question read that block to place the lookback's start.

**Fix.** If the first block closes well after that start, the lookback begins at position 0, and no block is read. `get`, `find` and `changes` about recent times now need no store.

**Test.** `recent_states_need_no_store`.

## Still open

`why`, `why-not`, `history` and `effects` about a recent change still have a gap if a step cites an old record, as each route cites its link. `View::cause` reads that record itself, or its copy in the snapshot at the lookback's start. Both are archived.
`why` then shows nothing, since it cannot read its root's step. With a `--lookback` below `--hot`, all four are complete.

| option | why not yet |
|---|---|
| Read the copy in the last snapshot, which the nodes have | A liar's copy may differ from the record that the answer shows, so the kernel would have to compare them. That changes what every saved answer reads. |
| Do so only if the record cannot be had | Two complete answers could then differ by who served pages. |

`known_issue_a_recent_change_is_explained_without_the_store` shows it.
