# One slow disk beside dead notaries put the horizon behind

**Who found it.** An independent test of the core.

**How it showed.** Two of seven notaries were down, and another took 1.2 s a sync. The horizon was up to 21 s behind. With all five disks that slow, it held.

**Cause.** Notaries [allow for the slowest disk that a quorum needs](slow-disks.md), but counted those that were down as fast. So each seal failed round after round, until the timeouts had grown.

**Fix.** While any notary says that a write takes over 0.4 s, all of them keep telling of their own disks. One that has neither done that nor given up on a round lately counts as down.
A liar counts once, as slow or as down, so liars alone still stretch no timeout. The message is one that 0.4.0 reads.

| other sign of who is down | why not |
|---|---|
| Who has signed the last seal | The leader picks the signers, so a lying one could stretch its own timeout. |
| The same messages, every 0.9 s | Tried first. If the deaths came after the disk was slow, rounds failed before they were noticed, and the horizon reached 12.5 s. |
| Who was silent in the last round that failed | It goes stale, and to refresh it costs a failed round. |

**Test.** `the_horizon_holds_while_the_quorum_needs_the_one_slow_disk`.

**Cost.** While a disk is that slow, each notary sends every other a few bytes: every 0.3 s in a small fleet, and every 4 s in one of 2,400.
