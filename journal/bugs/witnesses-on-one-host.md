# Three witnesses on one host

**How it showed.** One of eight hosts had three nodes more than the others, and one log had all its witnesses there.

**Cause.** The ring is dealt out rank by rank, so its end is all one host, and the line of witnesses only skipped the owner's own.

**Fix.** In the second roster format, the line takes one node of each other host first. Spreading a large host evenly over the ring was rejected: adding one node would
then move many copies. With hosts of one size the line is as before. A version of the first format keeps its line, so that an upgraded node agrees with one of 0.2.0. Copies
move as after any roster change.

**Tests.** `witnesses_are_on_distinct_hosts_however_uneven_those_are`, `duties_under_the_first_format_stay_those_of_earlier_releases`.

**Cost.** The first nodes of the ring witness all the extra nodes of a large host, as they did before.
