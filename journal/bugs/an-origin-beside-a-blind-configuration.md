# An origin beside a blind configuration

**Found by** an independent test of the fixes to the feeds.

**How it showed.** While `config` was blind or slow to read, a complete `why` gave a new static route as its own cause, without the edit.

**Cause.** For an origin, the doubts of `changed` atoms were passed over. And the lease vouched for the old digest while `show_config` ran.

**Fix.** Those doubts count, if they stand from 1 s before until 2 s after. Without that, as an independent test found, a session that came up just after its daemon, or ended with it, had no cause. `config` is blind once a read is late.

**Tests.** `a_route_is_not_its_own_cause_while_the_configuration_cannot_be_read`, `a_slow_command_is_reported_while_it_runs`.
