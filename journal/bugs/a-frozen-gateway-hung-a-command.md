# A frozen gateway hung a command

**How it showed.** An independent test of the gateway found it. The command printed nothing for five minutes.

**Cause.** One limit covered the wait for a reply and its transfer.

**Fix.** A reply must begin within 115 s, and may stall for 10 s.

**Tests.** `a_frozen_gateway_is_given_up_soon_after_it_should_have_refused`.
