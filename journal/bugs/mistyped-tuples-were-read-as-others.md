# Mistyped tuples were read as other ones

**Found by** an independent test of the clients, on 0.6.0.

**How it showed.** `drop 'job(a) job(b)'` said `saved`, and both jobs stood. `get 10.4.0.0%2F16` answered about the address 10.4.0.0.

**Cause.** Any unquoted text was a value, here `a) job(b`. And all after a `%` was dropped as the name of an interface.

**Fix.** An unquoted text must have paired brackets, and nothing may follow a closing quote. Only a link-local or multicast IPv6 address has an interface, and that has no length.

**Test.** `what_could_mean_two_things_is_refused`. **Cost.** A text such as `a)` now needs quotes.
