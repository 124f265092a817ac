# Three holes in asking the fleet for the time

All three were found by reading [that fix](fast-notaries.md). The tests are in `crates/seal/tests/clock_steps.rs`.

| how it showed | cause | fix | test |
|---|---|---|---|
| One liar and one frozen node stopped the sealing after a real outage. | Together they set half of the correct notaries back, and the liar then sided with each half. The half that was right had no step to tell, so no quorum followed one. Only slewing was left, at ten hours for each hour. | A notary whose clock is already at a step counts toward it. | `a_liar_and_a_frozen_node_do_not_keep_the_notaries_apart` |
| Notaries that booted a year ahead sealed that year, although most nodes vouched against it. | They started from the last seal, and so had a real step to make. They told it by their own wall clocks. | They tell no later time than most nodes vouch for. | `notaries_that_boot_with_clocks_far_ahead_leap_only_to_the_time_of_the_fleet` |
| A notary that restarted just after its boot believed its fast clock. | It had saved that clock before the fleet replied, and a saved clock is not doubted. | It saves none until then. | `a_restart_before_the_fleet_has_replied_makes_no_fast_clock_believed` |

**What failed.** The second fix was not enough at first. After an outage of a minute, one seal that was behind made every node stop vouching, since the minute of drift was counted from the last agreement.
It now counts from the first seal that disagrees.

**Cost.** A liar and a frozen node could still [stop the sealing for a minute](clocks-apart-stalled-the-seals.md) after a reboot of the notaries.
