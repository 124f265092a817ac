# Connections, queues and gossip

A block with a snapshot can be tens of megabytes, and goes to a witness that may also be a routing peer and a fellow
notary. A link's batch has 60 ms to arrive. And 120 nodes may send whatever they like. The options below were weighed on
paper; only the chosen one was built.

## One connection a pair, with lanes

| option | why not, or why |
|---|---|
| A connection for each kind of traffic | Up to four times the handshakes, sockets and TLS buffers at a hub with 600 peers |
| One connection, strict priority | A steady stream of links could starve copies, and so confirmations |
| QUIC | Streams come free, but acknowledgements and retransmission move into the process, where they cost wakeups |
| **One connection, four lanes that take turns by 32 KiB** | A short message waits for at most three fragments, and nothing starves |

`TCP_NOTSENT_LOWAT` keeps the backlog in our queues, since bytes that the kernel holds cannot be overtaken. If two nodes
dial each other at once they keep both connections until one is idle. Closing the loser at once would drop what was in
flight on it.

Operators' calls use the same framing, with long replies in the bulk lane. With `cargo run --release --example calls`
against 64 local nodes, on a shared 32-core machine at load 49, a cold client had a reply from all 64 in 31 ms. It made
5,200 calls a second one at a time, and 206,000 with 256 in flight on four threads. Those are `Status` calls, so they
measure the transport and not the reading of a log.

## When room runs out, the hoarder loses

A limit for each peer is not enough: 120 liars times one 256 MiB block is 30 GB. A shared pool with a waiting line is
worse, because liars fill it with messages that they never finish and correct nodes wait behind them. So each shared
limit takes room from whoever has held it longest or holds most:

- the oldest unfinished message loses its connection;
- the oldest unfinished handshake is closed. The first version stopped accepting at the limit, which would have let
  2,048 silent sockets shut a node off for 8 s at a time;
- a full inbox admits a sender only up to an equal share.

A full inbox drops the message instead of blocking the connection, which would let a slow witness stall the links that
share it. The protocols already repeat what is lost.

With one of 12 nodes running the lab's `flood` lie at 1,000 events a second, no node's peak memory passed 43 MB, against
a mean of 22 MB before, and the horizon stayed 1.4 s behind.

## Evidence goes by offer

Sending each piece to every notary would be 397 connections and up to 397 MB from each of three witnesses. Instead a
node offers a list of ids to three random notaries, five times, and then to one every 4 s. Each asks for what it lacks
and offers in turn. An id names the fault and not the bytes, so three witnesses' proofs of one lie count once.

At first the id left out the accused's key. A readmitted machine that told the same kind of lie would have matched its
predecessor's id, and its evidence would not have been kept. The id now has the roster version in which that key first
appeared.

## The application stream

JSON lines with tuples as text is the slowest format considered and the easiest to speak from any language, so I
measured it before building another. A Python client gave one node 20,000 inputs a second in batches of 500 and read
20,000 routes a second back. The node's stream thread took 2.2 µs for each input and its route, and a batch was logged in
14 ms at the median and 39 ms at p99 (400 batches, load 72). Unpaced, 400,000 inputs went in at 670,000 a second. The
node had no peers. That is 30 times what is needed, so there is no binary form.
