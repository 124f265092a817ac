# An address in a value column, or a second address, meant a host route

**How it showed.** An independent tester of the clients found it. With `lease(acme, 10.4.0.0/16)` confirmed, `get` and `find` of `lease(acme, 10.4.9.9)` found
nothing, and `why-not` said `never_originated`. So did `acl(10.1.1.1, 10.2.2.2)`.

**Cause.** The longest match was found by keys alone, so the /32 counted as held. The parser kept only the first address.

**Fix.** In a value column, the match is the longest prefix that a tuple has there, or last had. Two addresses are refused, since no match is longest in two columns.
The first fix left `why-not 'served(_, 10.4.9.9)'` with no cause: any address switched the trials off. Now only an address that lacks several prefixes does.

A second tester then saw `why` explain a shorter prefix that another key's longer one hid, in 22 of 2,500 random questions. Such a change no longer counts.

**Tests.** `a_shorter_prefix_in_a_value_is_no_change_while_a_longer_one_stands`,
`an_address_in_a_value_means_the_prefix_that_covers_it`, `only_one_column_may_be_an_address`.

**Cost.** `why-not` by address runs the trials that its prefix would. Not measured.
