# A lone founder on an empty disk

**How it showed.** A cluster was founded with one node and grown to four. That node lost its disk, fell back to its first roster,
sealed an empty log alone, and confirmed writes that no other node had.

**Cause.** In its first roster it had nobody to ask, and it refused the later nodes' keys.

**Fix.** Those nodes keep dialling it, and name the cluster in the handshake. A node with an empty log, in a roster of three or fewer, listens for 3 s before
its notary runs. If it refuses a key meanwhile, it founds nothing until it gets a longer roster, and says so. Larger rosters have
[other notaries to ask](notaries-on-old-disks.md).

Letting strangers hand over the roster would need no operator, but opens the port to any key. A mark beside the key needs a
writable folder, and goes with the same disk.

**Test.** `a_lone_founder_on_an_empty_disk_waits_for_the_roster_of_its_grown_cluster`, in `crates/inquest/tests/deploy/founding.rs`.

**Cost.** The first start of up to three nodes takes 3 s more. The founder needs `roster push`, or a current `roster.json`.

**What is left.** If every later node is down during those 3 s, the founder sees just what it saw on its first day.
