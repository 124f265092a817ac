# A wrong answer that 0.4.0 saved exited 0

**Found by** independent tests of `check`. A file that omits a liar or a cause passed with a `CHECKS` line. Any operator could make more: leave out the pages of a newer check, and label the file as older.
A `why-late` under that label also passed without its edges, and any answer without its `LIMIT` lines.

**Cause.** An older file was held to the standard of its own checker, which has known holes. Some checks were even skipped without the `CHECKS` line.

**What cannot be had offline.** Take two runs in which `r-1` offers `r-2` the same route, and later withdraws it. In one, its link costs what the offer says. In the other it does not, and the offer is made up.
Every other log is the same. A `history` that 0.4.0 saved downstream has no page of that link, so the two files differ only in hashes of pages that neither has, and in signatures on those. A check passes both or neither.

| option | result |
|---|---|
| Pass both, as before | A file passes even where its own pages, or the cluster, show it to be wrong. |
| Refuse both offline | Built first. Of 142 stored true files that passed, 73 exited 3, and so did two of golden set 4. That breaks the promise that saved answers stay checkable. |
| Fetch the missing pages under the file's own seal | It does nothing for a seal by former notaries, and an old row names keepers that have left. |
| **Prove all that the file shows, and ask the cluster about the rest** | Chosen. All 142 pass offline, 73 with a `CHECKS` line. In reach of the cluster, no wrong file passes. |

**Fix.** An older file first gets today's check, with no excuse. Only if that has gaps may newer *searches* end where its pages do. The checks of its own records' dates, rules, acknowledgements and losses are no longer excused, nor is a short list of tainted tuples.
It must have each of today's edges, `LIMIT` lines and unverified vertices. True `why-late` answers of 0.4.0 differ only by showing another cited condition, so only that is allowed.

Without `--roster`, `check` then asks the file's question, with the file's vertices drawn in, and compares as it does offline. That also confirms true files that were `REVISED` for lack of a page, and those whose notaries have been replaced.

**Tests.** `the_cluster_tells_a_true_older_answer_from_one_with_a_liar_beyond_its_pages` and `an_older_label_passes_no_why_late_that_lacks_an_edge` were written with the fix, and not run on the code before.
The golden test has the cluster confirm each answer of 0.4.0, and `a_saved_answer_is_confirmed_by_the_cluster_once_its_notaries_have_new_keys` runs on real processes.

**Cost.** Such a file is checked twice, and costs a question. If the cluster is down, `check` takes a few seconds more.
