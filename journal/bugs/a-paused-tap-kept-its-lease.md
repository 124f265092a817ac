# A paused tap vouched for a route that had gone

**How it showed.** An independent test of 0.4.0 found it. After 15 s of SIGSTOP, `get` about the pause was complete and wrong, and the loss bore the time of the return.

**Cause.** A run had one `since`, and best paths bear the time at which they are read.

**Fix.** After a stall of over a second, records are held until the tap has caught up. If anything but dated packets had news, the lease leaves the stall out and its changes are found. Ending the lease at every stall was simpler, but a hole makes `why` partial for all older changes, also where nothing was missed. A first version took every late best path for undated, and gave gaps when 5,000 prefixes loaded on a busy machine; they now take the times of their captured packets. Starting afresh would have blinded every session.

**Tests.** `a_stall_in_which_a_best_path_changed_at_an_unknown_time_has_no_lease`, `a_stall_in_which_only_packets_came_loses_neither_its_lease_nor_their_times` in `crates/tap/src/tests/vouching.rs`.
