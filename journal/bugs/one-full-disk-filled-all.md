# One full disk filled all the others

**Found by** an independent test of the fleet's limits: `fleet_one_full_disk_fills_all`. Twenty disks had 18% free, and another program filled one. Within 40 s no node confirmed a write.
On 2,400 nodes, 10 full machines of 100 became 70, with no load.

**Cause.** A spare fetched old blocks down to the same 5% at which a node stops being a witness. It then gave up three logs, whose spares did the same.

**Fix.** [Each kind of copying stops above the reserve](../decisions/room-for-copies.md), and a spare starts on old blocks only if all of them fit.

**Tests.** `proto/tests/copies/room.rs`. The case now ends with 0 of 19 other disks full, and all 19 confirming.

**Cost.** Five new messages, which 0.6.0 drops. A fifth log now needs a tenth of the disk beside it. Where no node has that, the log stays under `COPIES` with two whole witnesses.

**Also seen.** With a tenth of all messages lost, a witness of a busy log takes over 30 s to close its gaps on 2 to 5 of 96 seeds, with or without this change.
`so_do_copies_that_trail_while_a_tenth_of_all_messages_is_lost` failed on one of its seeds while every spare asked for the size, since each message draws from the seed.
The doubling of a fetch's timeout is the cause: without it the worst seed took 12 s. But three ways to skip a doubling either failed `an_overloaded_fleet_catches_up_with_little_waste`
or gained nothing, so that is left as it was.
