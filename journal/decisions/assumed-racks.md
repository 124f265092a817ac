# Copies in a fleet that names no racks

**Problem.** Without `rack=`, a log's witnesses were the next three hosts in the file. A review ran it: the copies of r-0 were on r-0 to r-3. Lists of machines
go rack by rack, so with racks of 20 one rack had every copy of 17 of its logs. Nodes of 0.5.0 must work out the same witnesses from a roster as newer ones.

| option | verdict |
|---|---|
| Warn | The default still loses the data. |
| Refuse a file without racks | Breaks every script, and small fleets have one rack. |
| Order the ring by a hash, in a new roster format | With two racks, one log in eight still has all copies in one. An existing fleet either moves every copy, or gains nothing. |
| Shuffle the nodes in the first roster | Needs no format, but a node's number is no longer its line, and folders are named by it. Hosts that are added later still go to the ring's end, side by side. |
| Give runs of neighbouring hosts an assumed rack | Chosen. It is only data, so 0.4.0 and 0.5.0 place copies by it too, and it covers growth. |

**The size of a run.** My first thought was four or five runs of equal size. A last run that is short then witnesses many logs, since every log wants a witness in three other racks.
With a size of at most a quarter of the hosts there are always four full runs, and every node keeps exactly four logs (checked for 8 to 69, 400 and 2,400 hosts).
The size is a prime because of lists that take racks in turn, which were safe before: with an even size, two alternating racks would get all copies in one.
The test then showed that the next prime below can be too small for the copies to span half of the list. So 19 and 43 hosts get 4 and 10.

**What it does not do.** Under eight hosts nothing changes. With 8 to 19 hosts the size is 2 to 4, and a list that takes racks in turn can be unlucky. So can one of 43.
Hosts that a roster already has keep their witnesses, since moving them all would copy the whole fleet's history unasked. Loopback addresses get no rack, being one machine.

**Tests.** `crates/inquest/src/admin/racks.rs`, and `crates/inquest/tests/deploy/racks.rs`.
