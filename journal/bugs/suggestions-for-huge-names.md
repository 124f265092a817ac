# A suggestion for a huge name took minutes

**How it showed.** `rules check` on a file with two names of 400 KB had not ended after 20 s. By reading, an unknown node's name of 4 MiB on the socket had the same cost
in a fleet of thousands. With four nodes it took 0.3 s.

**Cause.** The search for the name that was meant costs the product of the lengths.

**Fix.** A word of over 255 bytes gets no suggestion, and only the first 64 bytes of a node's name are compared.

**Tests.** `a_slip_in_a_huge_name_…` in `rules/tests/rules/limits.rs`, and `only_the_start_of_a_huge_name_…` in `roster/tests/chain.rs`.
