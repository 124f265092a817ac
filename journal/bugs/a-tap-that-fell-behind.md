# A tap that fell behind left a needless gap

**Found by** looping the router tests with two labs on each core. `five_thousand_prefixes_load_and_nothing_is_unexplained` failed in 5 runs of 8.

**How it showed.** Routes were `found`, and up to 11 s had no lease, although the tap had missed no packet.

**Cause.** After it read best paths, the tap passed over the packets that date further ones until it had listed the sockets. With a backlog that step took over a second, which counted as a pause at an unknown time.
Reading showed the opposite mistake too: after a pause between a packet and the read of its best path, that bore the time of the pause's end, under the lease.

**Fix.** The tap notes since when captured best paths are unread. Before it gives an input that is over 250 ms later, it gives them with their own time. While it is behind, it reads only what packets date.

**Tests.** `crates/tap/src/capture/tests.rs`, and that router test, which then passed 17 times of 17 with two tests on each core.

**Cost.** None was seen.
