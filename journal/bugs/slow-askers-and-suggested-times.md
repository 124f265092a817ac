# Slow askers, and times in suggested commands

**How it showed.** An asker whose own clock was slow had a time inside a recent stop of the fleet moved, with a note, and was answered about another time. After fast clocks, the commands
that `why`, `changes` and `faults` suggest exited 2, and asked for ` cluster`.

**Cause.** For a time that the cluster had leapt over, the asker's clock alone decided how far ahead the cluster was. But a slow asker and a fleet that booted with fast clocks read the
same. And only the `ASKED` line named its clock.

**Fix.** Where the asker's clock is behind the notaries', no absolute time is moved. One that the boot could explain is read both ways, and refused if the answers differ. A relative time
is moved, since it is as long ago by either clock. Every suggested command, and each link of the web page, names its clock once the notaries tell of any lead.

**Found on the way.** `03:12-03:15` was read as 03:12 at the offset -03:15, and `PST` in July as Manila's time. Both are refused, as are two zones, of which one was ignored, and a stray word beside `Z`. `+0100 UTC` and `+00:00[Asia/Tokyo]` are two zones as well. A minute that the cluster had reached, but the asker had not,
was cut to its first instant. `'03:12:07 cluster'` was looked for before the asker's now, and not the cluster's.

**Tests.** `an_asker_with_a_slow_clock_has_no_time_moved_but_a_relative_one` and `the_commands_that_an_answer_suggests_work_after_fast_clocks` in `crates/inquest/tests/deploy/clocks.rs`,
and those in `query/src/leads.rs` and `query/src/when.rs`.

**Cost.** A question about now asks the notaries for their notes too, at the same time as it asks the node for its time. Through a gateway, that comes before the question and not after it.
