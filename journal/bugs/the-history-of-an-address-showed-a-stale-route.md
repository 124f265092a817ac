# The history of an address ended on a stale route

**Found by** an independent test as an engineer on call.

**How it showed.** A default route changed while a /16 hid it. Then the /16 went, and `history` showed only the default's old value (`oncall_history_of_address_shows_stale_route`).

**Cause.** A change under a longer prefix is rightly left out, and nothing said what the address had after a removal. On observed tables, the shorter prefixes were left out altogether if a longer one stood at the window's end.

**Fix.** Each removal is followed by what took over, as `fallbacks` in JSON. That is a field of its own, since `changes` is under the digest of saved answers. Observed tables list each prefix's changes while it was in force.

**Tests.** `the_history_of_an_address_shows_what_took_over` and `the_history_of_an_address_has_each_prefix_while_it_was_in_force`.

**Cost.** If an address lost a match, one more round trip, with a lookup for each shorter prefix.
