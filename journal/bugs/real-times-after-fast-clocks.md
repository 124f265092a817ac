# Real times after fast clocks

**How it showed.** After a quorum had run with clocks ahead, `get` at the real time of a write was complete without it, or exited 5 for good.
`history --from` a date that was still to come covered one instant. `why --event` exited 6 for a record that was kept.

**Cause.** A typed time was taken for the cluster's, and nothing recorded how far ahead that had been. `why --event` counted retention from the seal.

**Fix.** Each node notes leaps, reboots and slews of its dates against its uptime. An asker works back from the present lead through the notes of up to 15 notaries,
and moves the window if most of them agree. The question that is then asked and proven is in the cluster's time, so digests and saved files are as before.
The notes need no wall clock that was right at the time. The seal was no place for them: 0.2.0 would refuse the header.

**What cannot be done.** A whole fleet that boots with fast clocks reads what one that was off for that long reads, so it dates records ahead. Those dates are signed, and later
records cannot be dated before them. Letting the cluster's time stand still instead would stop every hold time. So each time after the leap is shown twice, by the cluster and later by true
clocks, and only whoever types it knows which is meant. Both are asked. If the answers differ the time is ambiguous, as at the end of summer time, until it ends in `real` or `cluster`.

**Tests.** `a_start_with_fast_clocks_hides_no_history_and_denies_no_write`, `a_small_lead_denies_no_write_at_its_real_time`, `a_time_that_was_shown_twice_is_refused_until_it_names_its_clock`, and those in `node/src/shifts.rs` and `query/src/leads.rs`.

**Cost.** A question with a time takes one more round trip, which a gateway shares for a second. If half of the notaries are silent it waits a second, or six if those that reply know of a lead. A node syncs one small file
each minute, and every 2.5 s while the time slews. An ambiguous time costs two questions.

**What is left.** A lead under 2 s is ignored. With several reboots before the correction, the last ones are blamed first. Most notaries on empty disks forget an earlier lead.

## Slewed clocks

A time daemon that slews the wall clock slews the uptime with it, so a lead that it took away left no note, and earlier real times were read as dates.

Measuring against the raw oscillator alone was rejected: 50 ppm is 1.5 s over a night's stop, which reads as a leap. The node now watches how far the daemon moves the uptime against the oscillator, and counts that
only above 300 ppm. ntpd slews at 500, and chrony at up to 83,000. Tests: `a_lead_that_a_time_daemon_slews_away_is_remembered`, on made-up clock readings. No real daemon was run. A slew while the node is stopped is still not noted.
