# Fast clocks deleted history

**How it showed.** One start with clocks 28 days fast deleted every copy of history that was 12 days old, and refused questions about the rest.

**Cause.** Expiry and refusal both counted back from the seal's time, and a start after a reboot believes the clocks.

**Fix.** A running node closes a block every second, so a log measures how long it has run. Blocks expire only if the keeper's or the owner's log
has run for the whole retention since. The log is read in 256 strides, each counting for twice its blocks at most, so this needs no state and
holds for logs of earlier releases. Questions count retention from the earlier of the seal and the asker's clock, and `check` no longer tests it.

A count of running time in the seal would have been exact, but notaries of release 0.2.0 would refuse such a header.

**Tests.** `a_leap_of_the_clusters_time_expires_nothing` and `a_start_with_fast_clocks_hides_no_history_and_denies_no_write`. The test of
expiry on real nodes had made its 40 days out of outages, and now runs through a shorter retention.

**Cost.** Time in which the fleet is off frees no disk.
