# After retention is raised

An independent tester of the operator's tools found the second of these, and suspected the first from the code.

**A row lapsed too soon (fixed).** A row stopped binding by the shortest retention since its roster version. So a liar that stayed silent for the old retention could come back with
another log, although questions still reached its past. A version that lengthens retention now notes how far each log was sealed. Nothing after that point had expired, so a row that
is not before it lapses only by later versions. A row from an older backup lapses as before.

Tests: `a_longer_retention_keeps_a_silent_nodes_row_binding` and `a_longer_retention_notes_how_far_each_log_is_sealed`.

Cost: about ten bytes for each node in that version. A version that is signed with no seal in reach, or in the first format, notes nothing, and the old retention then still counts.

**That fix lost data (fixed).** An independent tester of it restored the notaries from a backup older than retention, and raised retention while a node was down. The note made that node's
stale row bind again, so it gave up its intact log: 44 events stayed sealed, of 29,553. A row that has lapsed, by the seal's time or the command's clock, is no longer noted.
Test: `but_not_for_a_row_that_has_lapsed`.

**A version that noted nothing (partly fixed).** The next version that is signed in format 2 with a seal in reach now notes each row that still binds and would lapse early.
The upgrade steps ask for such a version anyway. Tests: `a_later_version_is_to_note_a_row_that_still_binds_and_has_no_note` and `so_does_the_next_version_after_one_that_noted_nothing`.
Until then the old retention counts, since no seal says when a version took effect: `known_issue_a_longer_retention_that_notes_nothing_keeps_a_row_binding`.

| option | verdict |
|---|---|
| Refuse to lengthen retention without a note | A mistaken `retention 1` could not be undone while sealing has stopped, or during an upgrade. |
| Note the command's clock | Answers and readmitted nodes take a note as proof that the log was sealed so far. |
| Let the longer retention count without a note | That is the lost log above. |

**Expired time is a gap that says "asking again may help" (open).** Nothing that an asker can check shows what was deleted.

| option | verdict |
|---|---|
| Exit 6 for what was past the old retention when it was raised | If a mistaken `retention 1` is undone at once, history that every disk still has could never be asked about. |
| Call every gap in that time permanent | Deletion lags, and skips time in which the fleet was off. A node that is merely down would then get a false "will not help". |

Test: `known_issue_time_that_expired_before_retention_was_raised_is_a_permanent_gap`.

**Later (fixed).** The noted ends tell what had expired. Where the raise noted none, the node's own log tells when it took up that version: the asker halves the span
from the lookback to the head, up to 16 times, until it reads a block under the old version. It does so only once an old page is missing from a log whose last block was served.
