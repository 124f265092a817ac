# The tap vouched for a session that had died

**Found by** an independent test of the connectors, as `client_lost_address_freezes_best_paths`. A link took the address in `router` with it, and complete answers kept a dead route for 945 s.

**Cause.** The tap gave its session up only if the socket said so. No packet could reach it, and it had no hold timer.

**Fix.** The session now needs evidence that it lives. The kernel must go on listing the daemon's socket and its address, which the tap reads at least four times a second.
Each KEEPALIVE must be acknowledged within a second, and the daemon must send something within the hold time. Otherwise `route` is blind.

**Test.** `a_session_is_given_up_once_the_daemons_socket_or_address_has_gone` and `a_daemon_that_is_silent_for_the_hold_time_is_given_up`.

**Cost.** A daemon that hangs for 9 s sends its table again afterwards.
