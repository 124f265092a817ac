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

**A side effect.** Applied to every log, the fix moved `the_work_for_a_counting_chain_grows_in_step_with_it` from a ratio of 4.95 to 5.01, past its limit of 5.
The work of both chains together fell by 0.7%, but the meter counts the long one in steps of 1.2%. The fix now applies only to logs that have filled a file, so younger ones read the pages that 0.6.0 read.
That test still has under 1% to spare, since each receive searches the index of all sends.
