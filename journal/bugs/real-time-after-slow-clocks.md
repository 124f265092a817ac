# Real time was misread after slow clocks

**Found by** an independent test of the core, on 0.6.0.

**How it showed.** All nodes' clocks were an hour slow for 45 s, so the cluster's time fell 4.5 s behind. Later, `get --at 'T real'` denied a confirmed write that had stood at T, and called that complete.

**Cause.** Nodes noted the slew, but the asker cut a negative lead to 0.

**Fix.** A lag moves or doubts a time as a lead does, by the same majorities. It counts only as far as nodes saw the dates lose it. A machine that was frozen and then set right
would otherwise put all earlier history behind. While the nodes' clocks are still slow, the asker's clock is believed if it differs from their dates by just what those have lost.
`changes` widens its window backwards, and `recover` moves `--backup` back. A gateway sends lags only to clients that ask for them, so older clients and gateways go on as before.

**Tests.** `a_lag_is_known_while_clocks_are_slow_and_after`, `neither_a_frozen_fleet_nor_a_fast_asker_makes_a_lag` and `a_time_at_which_the_cluster_was_behind_is_moved_back_or_doubted`.

**Cost.** More times exit 2 as ambiguous. A lag is not known past a reboot of most notaries while their clocks are slow.
