# A cut of 4 s reset links

**Who found it.** An independent test of the core, which dropped all packets between seven nodes.

**How it showed.** Links were reset and routes changed, although the manual allows 4.5 s.

**Cause.** TCP repeats after about 0.2, 0.6, 1.4, 3.0 and 6.2 s. After a cut of 4 s, a connection stayed silent until it timed out. The new one then waited for the next heartbeat, and the hold time is 6 s.

**Fix.** A node that has had no message of a link for 2 s probes the peer's address with bare connections, 20 a second for 5 s. If the first few get no answer and a later one does, it resets its connections to that peer, and dials.
A sender signs a heartbeat as soon as it has a new connection. The kernel of a paused or busy peer answers the first probe, and then nothing is done.

| other option | why not |
|---|---|
| A shorter `TCP_USER_TIMEOUT` | It also ends connections to a peer that reads slowly, and a dial in the cut still waits a second for its repeat. |
| `TCP_RTO_MAX_MS` | Only the newest kernels have it, and its least value is more than the 0.25 s that the promise leaves. |
| Dial again on silence alone | It would throw away what waits in the socket of a paused peer. |

**Tests.** `a_node_that_misses_heartbeats_dials_again_as_soon_as_a_cut_ends` and `a_new_connection_brings_a_heartbeat_at_once`.

**Cost.** One bare connection whenever a link falls silent for 2 s, and up to 100 tries if the machine is out of reach. One signature for each new connection that carries a link.
