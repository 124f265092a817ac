# A passive tap

## How to listen

BMP gives no Adj-RIB-Out in FRR or GoBGP, and a TCP proxy drops every route when it dies. So the tap copies packets, and learns the best paths as an iBGP peer that only listens.

- **It is that peer itself.** A new session gives the whole table again, which is all that a restart needs. It waits for the daemon's OPEN and answers in the same AS, so it needs no number in its config. FRR resets a session whose local end is 127.0.0.1, since zebra knows no interface for it; from 127.0.0.2 to the router's own address works on all three.
- **An idle BIRD 2.0 sat on its table for 3 s,** until its own keepalive timer woke it. The tap sends a KEEPALIVE every 250 ms.
- **GoBGP sends no End-of-RIB** unless graceful restart is configured. Its first table counts as whole after a quiet second.
- **`bgpkit-parser` reads all but the prefixes.** It takes a list that begins with the default route for ADD-PATH, and has one ADD-PATH flag for all families.
- **libpcap was not used,** since it must be installed. An `AF_PACKET` socket from `socket2` and 17 instructions of BPF do the same.

## A link that goes down sends nothing

The daemon's NOTIFICATION never reaches the wire, so the tap also asks the kernel which connections are established, before it passes on any best path.

| source | CPU for one look, IPv4 and IPv6 |
|---|---|
| `/proc/net/tcp` | 25 ms, in an empty namespace on a machine with 125 GB. It walks the hash table of the whole machine. |
| `sock_diag` | under 4 ms, which is what all of `ss -tn` takes there |

With the first, best paths were dated 30 to 130 ms late on a busy machine.

## What a wrong guess cost

- Any packet that looked like an UPDATE made a session, so a scanner could add rows, and a forged source could close a real session's routes. Now only a connection on which the daemon has sent a KEEPALIVE counts, and a packet's direction comes from the kernel.
- A change of the configuration carried its own thread's time. Since a feed's times never go back, packets that were still queued were dated up to 40 ms late. It now takes the last packet's time.

## What following the manual found

The lab starts its taps before its daemons. Four routers that were already running, with taps under the unit's user and capabilities, showed more:

- A COMMUNITIES attribute of three bytes made FRR withdraw the route. The parser passed over it, and a complete answer blamed an edit 11 s earlier. The tap now checks attributes by RFC 7606.
- `get` lacked a selected path with `NO_ADVERTISE`, with no gap. A `doubt` on `heard` itself would read every heard path for each `get`, so those paths have a table of their own.
- BIRD's "Last reconfiguration" wavers by a millisecond, which was logged as two edits in five minutes. And an edit that was loaded 20 s after it was saved was named without its lines. `deploy/show-bird-config` prints the file only once it is loaded.
- GoBGP's TCP keepalives are numbered one below the stream. A tap that joined at one reported a hole.
- A refresh without markers was logged as news. It is now `found`. Ending blindness after a quiet time was rejected: it is a guess, and GoBGP's `softresetin` asks its peer for nothing, so one direction would stay blind anyway.
- By reading: `route-map TURKEY` hid its line as a secret, and at a line's end the next too. A wrong name under `[peers]` was spooled, and so outlived its repair.

## The spool

Every sighting goes through the spool, so there is one path. The spool holds what was seen, and not changes: the feeder works those out against a mirror of the node's tables, which it
reads at each connection. So a tap can start while its node is down, and a node that comes back on an older disk is brought up to date. The lease holds the spool's offset.

## The state limit

A snapshot must fit one block, and a block one message of 256 MiB. The old limit took the engine's estimate for the truth, as if nothing compressed. `state_limit` raises the estimate's bound only; each
large snapshot is still measured, and stops growth near 192 MiB. Going further needs snapshots that span blocks.

## Figures

One run each, in a release build without LTO, on 32 shared cores with a load average above 100. The tests are in `crates/inquest/tests/routers.rs`.

| run | result |
|---|---|
| 40 flaps in 10 s, asked five routers away | 80 changes at r1 and at r6, which is what r6's table version says. The trial kept 20 to 31. |
| 5,000 prefixes load | none of 61 sampled trails has a mark |
| `measure_real_updates_through_real_daemons`: five minutes of RIS rrc06, IPv4, ten times as fast | 445 of 452 prefixes reached r6, with 1,099 changes. Each `why` ended at its feed, and `get` equalled the tables of all three FRRs. |
| `measure_a_million_prefixes`: two feeds and three peers at one FRR, six million tuples, on 8 cores | Loaded in 71 s, where FRR's memory stopped growing at 59 s. `why` from a cold command took 105 ms at the median of 20, and 169 ms at most. |
| `fuzz/run tap` for four minutes | 3.4 million inputs, no panic |
| memory in that run, resident and peak | node 1.6 and 2.1 GB; tap 0.53 and 0.63 GB; each of three witnesses about 1.0 and 1.4 GB; bgpd 2.6 GB |
| both runs again after the independent check, on 3 cores | The same counts for RIS. The million loaded in 77 s, `why` took 75 ms at the median and 107 ms at most, and the peaks of memory were the same. |
