# A recovery gave up a sound archive

**Found by** an independent test of the operator's tools. [The decision](../decisions/what-the-archive-lacks.md) has the options. The tests are in `crates/archive/tests/keepers/retrieval.rs`, unless a file is named.

| how it showed | cause | fix | test |
|---|---|---|---|
| `admin_half_filled_disk_costs_the_archive`: with one half-filled disk left, `accept-loss` gave up all since 1970. | The archive was searched only beyond a tail, and at the last block of a gap. | Each hole is searched, and none is given up before the part below it is back. | `no_hole_is_given_up_until_the_archived_part_below_it_is_back` |
| `admin_expired_backup_blocks_the_archive`: `recover` exited 1 at every try. | The blocks between the backup and the archive had expired, which counted as a failure. | If the way between them is certainly absent, the later of the two ends wins. | `a_backup_from_before_what_has_expired_…` |
| `admin_gone_nodes_archive_is_never_found_again`: new disks never took up a retired node's files. | A stub stands in only for a file that is `--hot` older than the head, and that head never moved. | A younger file is fetched whole. | `a_new_disk_finds_the_files_of_a_log_that_has_ended_…` |
| Known: files that a log had gone on without were never taken back. | Nothing looked for them. | Witnesses keep them as a branch, and the owner gives their writes again. | `what_was_given_up_while_the_store_was_down_…` in `crates/inquest/tests/archive` |
| Known: a fleet of one node took nothing back. | It has no witness. | The owner reads the archive, and takes only blocks under its present key. | `a_fleet_of_one_…`, in the same place |
| Known: two lying witnesses could have `recover` go on too soon. | It waited for two. | The third gets 20 s, and what it finds later comes back as a branch. | None has two liars. |

**Cost.** A keeper downloads up to one file for each hole that no peer fills. A permanent hole costs a few catalogs at each pass of the repair, until its file is archived.
