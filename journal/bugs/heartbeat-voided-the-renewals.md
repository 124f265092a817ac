# A pause of the whole fleet could reset a link

**How it showed.** `deploy::absences::a_pause_of_the_whole_fleet_changes_no_route` failed once on a busy machine: both peers of one node reset it as silent the moment
they woke. 144 further pauses on real processes did not repeat it.

**Cause.** The node had been stopped between signing a heartbeat and sending it. Its peers got that heartbeat together with renewals for the cursor before it. They took
every parked batch that the renewals allowed in one go. The heartbeat moved the cursor and so voided the renewals, and the next batch moved log time past the hold time.
The first guess, that a starved replay thread had held the node up, was wrong.

**Fix.** A node that is catching up takes parked batches one date at a time, and looks again at what its renewals allow. It may then ask once more, 250 ms later.

**Test.** `proto/src/recorder/tests/mid_tick.rs`.
