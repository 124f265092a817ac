# Fast notaries in a fleet that knows better

**How it showed.** Five notaries of eleven nodes booted with clocks an hour ahead. Writes were dated an hour ahead, and stayed ahead for ten hours.

**Cause.** We had argued that this reads like a fleet that was off for an hour, and that a step which stays reads like a correction. Both hold only if *every* machine does it.
A node that kept running has measured the outage with its monotonic clock, and nobody asked it.

**Fix.** A notary that boots, or whose wall clock is over 3 s ahead of its own, asks up to 64 nodes. A node vouches for its wall clock if that agreed with one of the last seals that it saw,
and has kept pace with its monotonic clock since. At a boot, more such nodes than may lie set the notary's clock back, though never before the last seal. Later it takes most of the nodes to
hold a step off, or a few clocks that nobody corrects would keep the cluster slow for good. Silence holds nothing off, so a fleet that was off, suspended or corrected resumes as before.

**What failed.** A reply was first dated by its arrival. A notary that was paused while it asked then took the replies for clocks that were minutes behind. They now repeat the time of asking.
And a notary in doubt at first greeted nobody back, to keep its clock from them. That also hid its lock from a quorum on empty disks, which `a_quorum_of_empty_disks_waits_for_the_other_notaries` caught.

**Tests.** In `crates/seal/tests/clock_steps.rs`, `notaries_that_boot_with_clocks_ahead_go_by_the_nodes_that_kept_running` and the three after it. With real processes,
`notaries_that_boot_with_clocks_ahead_seal_no_future_while_other_nodes_run`.

**Cost.** Three new messages, which 0.2.0 ignores. A notary that boots waits for their replies while it asks for later seals, 2 s at most. Correcting only the notaries' slow clocks no
longer moves the cluster's time: about half of the nodes must be corrected. If more nodes than may lie were frozen with both of their clocks while the notaries rebooted, the cluster starts
from their time, and leaps within a minute unless they are most of the fleet.

**What cannot be done.** Take a fleet whose clocks are all right and step an hour ahead, and one whose clocks are all an hour slow and are corrected. Every machine reads the same wall and
monotonic clocks in both, and gets the same messages. The second must follow the step, so the first does. The same holds for a boot of every machine, and for a step of most of them, since
the rest may be the ones that nobody has corrected. Only a clock outside the fleet could tell. [Questions by real time](real-times-after-fast-clocks.md) work in these cases.
