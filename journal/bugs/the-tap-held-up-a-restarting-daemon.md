# The tap held up a daemon that restarted

**Found by** an independent test of the connectors, as `client_tap_stalls_a_graceful_restart`. A restarted FRR routed nothing for six minutes.

**Cause.** The tap offered graceful restart, to get End-of-RIB markers, and never sent one. A restarting daemon waits for that marker from each such peer.
A daemon also waits for a configured neighbor that is not there at all, so the manual's own configuration did the same harm while the tap was down.

**Fix.** The tap sends its markers in the same write as its OPEN. It also sets the restart bit. Without that, FRR would count a tap that is back first as its only peer, and end the wait before any real table had come.
The manual makes the tap a dynamic neighbor in FRR and GoBGP, which exists only while it is connected. In BIRD it turns graceful restart off for that session.

Each of these restarted the middle one of three routers, and waited 20 s for a route to pass it. The tap had the fix.

| daemon | the tap's session | tap runs | tap is down |
|---|---|---|---|
| FRR 8.4, graceful restart | a neighbor | 1.5 s | 1.5 s |
| FRR, `update-delay` | a neighbor | 1.5 s | **waits** |
| FRR, `update-delay` | dynamic | 1.0 s | 1.5 s |
| GoBGP 3.10 `-r` | a neighbor | 0.5 s | **waits** |
| GoBGP `-r` | dynamic | 0.0 s | 0.5 s |
| BIRD 2.0 `-R` | a neighbor | 0.5 s | **waits** |
| BIRD `-R` | dynamic | **waits** | **waits** |
| BIRD `-R` | `graceful restart off` | 0.5 s | 6.1 s |

My guess that a dynamic neighbor would do for BIRD too was wrong: its listening protocol takes the lock, and never has a session.
Without graceful restart BIRD sends no End-of-RIB. So the tap asks such a daemon for its table once more, and takes the end marker of that refresh (RFC 7313).

**Test.** `no_daemon_waits_for_a_tap_that_runs_or_is_down`, on the three daemons, and `the_tap_ends_its_empty_table_at_once`.

**Cost.** Operators must change the tap's session. BIRD may send its table twice when the tap connects.

**Left.** FRR starts the timers of `update-delay` and `max-med on-startup` at its first session, which may be the tap's. A tap that freezes in the 250 ms between its connection and its OPEN counts for `update-delay`. Both were read, not tried.
