# `check` showed what it had not proven

**Found by** an independent test of trust in 0.6.0, as the cases `trust_check_passes_invented_headline` and `trust_check_passes_stripped_untested`.

**How it showed.** An operator edited a saved answer and signed it again. If the file claimed an earlier release, `check` said `VALID` over an
invented headline, cure, pending message or `CUT OFF` line. A file of the current release passed without its `UNTESTED` marks.

**Cause.** For an earlier release's file, `judge` compared a list of fields, and the file's own answer was then shown. So each field that was not
on the list was trusted. The excuse for files from before `tested` did not ask whether the file was older. `show` printed the file's text.

**Fix.** The default is reversed. `proven_part` (`check/src/saved/older/shown.rs`) is the only way from an older file's text to a screen. It
starts from an empty answer and copies the fields that `judge` proves, which now include bursts, folds, leads, and who was late or cut off.
All else is taken from today's search or left out: notes, cures, waits, retries, reasons, `LIMIT` lines and how an observation is accounted for.
`show` checks a file that has a proof, and prints the result. Without a roster it prints only the proven part of an older file.

**Option that lost.** Refusing each file with a field that cannot be confirmed would refuse true answers whenever a search changes, since a proof
has only the pages that its own search read. So a program that reads an older file's JSON should read `show --json`.

**Tests.** `older/mutations.rs` takes the smallest answer of 0.6.0 that has each field, changes, removes or grafts that field, signs the file as
checker 6 and as checker 7, and demands that nothing false is shown. It found four more holes in the first version of this fix: `live` outside
`effects`, a trigger on an absence, a `why-not` with no outcome, and a needed node that was listed as cut off.
`a_file_without_its_marks_is_refused_or_shown_with_them` has the second case. `older/0.6.0.jsonl.zst` holds 181 answers of that release.

**Cost.** `show` takes as long as `check` where it has a roster. An older answer whose pages do not carry today's search loses its notes and cure.
All 2,225 sampled answers of 0.6.0 pass, 27 of them with a `CHECKS` line. If today's search came to differ for each of them, 17 would be `REVISED`:
those are partial, or about excluded nodes. One more wrong answer of an earlier release is now refuted.

**What the fix left.** A test of it gave one burst the causes of another, and deleted the pages that today's search needs. Offline, `check` then blamed an outage on an event 15 s later. 0.6.0 refuses that file, since it takes none under format 5 for older.
The causes of each burst now come only from today's search. The end of `a_lapse_lets_no_older_answer_move_causes_between_its_bursts` shows it. A true older answer with too few pages no longer says what caused its earlier bursts.
