# A wrong answer that 0.4.0 saved exited 0

**Found by** independent tests of `check`. A file that omits a liar or a cause passed with a `CHECKS` line. Any operator could make more: leave out the pages of a newer check, and label the file as older.
A `why-late` under that label also passed without its edges, and any answer without its `LIMIT` lines.

**Cause.** An older file was held to the standard of its own checker, which has known holes. Some checks were even skipped without the `CHECKS` line.

**What cannot be had offline.** Where the lie is on a page that 0.4.0 never read, a true file and a wrong one differ only in hashes of pages that neither has. A check passes both or neither.

| option | why not |
|---|---|
| Pass both, with a warning | Scripts read the exit code, and the label is the saver's choice for ever. |
| Refuse both, and no more | About half of the true files of 0.4.0 could never be confirmed again. |
| Fetch the missing pages under the file's own seal | It does nothing for a seal by former notaries, and an old row names keepers that have left. |
| **Refuse both offline, and ask the cluster again** | Chosen. A sealed past does not change, so a true file agrees with the new answer. |

**Fix.** An older file is confirmed only by today's checks, with no excuse. If that has gaps, the lenient check runs, but only to tell `UNSURE` from `REVISED`. Without `--roster`, `check` then asks the file's question,
with the file's vertices drawn in, and compares as it does offline. That also confirms true files that were `REVISED` for lack of a page, and those whose notaries have been replaced.
A file must have each of today's edges, `LIMIT` lines and unverified vertices. True `why-late` answers of 0.4.0 differ only by showing another cited condition, so only that is allowed.

**Tests.** `an_answer_that_lacks_a_newer_check_is_confirmed_only_by_the_cluster_and_if_it_is_true` and `an_older_label_passes_no_why_late_that_lacks_an_edge` were written with the fix, and not run on the code before.
The build before exits 0 for the five files that the golden test now lists as `UNTRACED`. That test also has the cluster confirm each answer of 0.4.0,
and `a_saved_answer_is_confirmed_by_the_cluster_once_its_notaries_have_new_keys` runs on real processes.

**Cost.** Offline, 73 of the 142 stored true files of 0.4.0 that passed are now `UNSURE`: most `effects`, `why-late` and `history`, and under half of `why` and `why-not`. Those files were picked for their variety.
Such a file cannot be confirmed past the retention, or if its gaps have filled since. It is checked twice.
