# Rules that give too much

## The problem

`b(X, Y, Z) :- go(_), a(X), a(Y), a(Z)` with 1,000 `a` asks for a thousand million tuples in one step, and the node
aborted. With a message in place of `go`, any peer could do that. A liar could also log such a step, and abort its witnesses.

## Options

| option | why not |
|---|---|
| Refuse such programs when they are compiled | Routing is a product too: links times prefixes times peers. Only the data says what is too much. |
| The rule gives nothing past a limit, as for a support that is too long | The checker and every witness would have to reach the same verdict by doing the same work. |
| End the incarnation, and start again from the disk | Other clients' writes end as unknown, and every link is disturbed. |
| Run each step twice, first without keeping it | It doubles the engine's work for all, to catch a mistake that few make. |
| **Meter the step, note what each changed key held, and take it back** | |

Only the last was built. A refused step leaves no record, so the limit need not be the same on any two nodes, and can follow
the memory that there is.

## What that took

- The unit is the batch, not the message. A batch that is logged in part is a lie (`drop-acked`), so the recorder now
  runs all of a batch before it logs any of it.
- The meter counts rows visited as well as bytes. A join whose last condition always fails takes no memory and for ever.
- One step's limit is not enough: adding `a` one at a time reaches the same state in small steps. So the budget shrinks as
  the state grows, and retractions have one of their own.
- An upgrade cannot be refused, since the log must have it. The node stops recording until a later roster has rules that fit.

The test of random programs now lets one of its two engines try some steps under a random budget and roll back. Every later
event must still be the same in both.

## Resets

A reset cannot be refused either, and at first it too stopped the node. But a peer decides when it falls silent. It had three ways
to make that fatal: keep a message standing that a rule negates, build up in small steps more than one step may take back, or,
on a machine with 1 GB, simply keep the 256 MiB standing that every peer was allowed.

| option | verdict |
|---|---|
| Refuse a batch if a later reset would not fit | It takes a trial reset after each batch, for each set of peers that might fall silent. |
| Forbid negated messages | It breaks programs, and leaves the other two ways. |
| Split the reset into steps, or let the rule give nothing | Release 1's witnesses would convict the node. |
| Always log `Lost`, and start from an empty state | Always works, but lets a peer mark a correct node as having lost data. |
| Take back inputs until the reset fits, and log `Lost` if that fails | Built (`96512d3`), and taken out again. |
| **Reset the other links, and stop if that is not enough** | Kept. |

If the rules call for a thousand million tuples from the inputs that stand, then either some input goes or the node stops. The first
kept the node recording, but a peer could then cost it confirmed inputs, or mark it as having lost data, with no operator's word. That
breaks the first promise to keep a lesser one. A node that stops costs only time.

So a peer can still stop a node, under a runaway rule or by filling a hub's state. What would close that is a reset that is
spread over several steps, which needs a new kind of record. With
the routing rules the limit on what stands is now an eighth of the state's, since a retraction costs about six times a belief's weight.

One peer could also fill the state in small steps, after which every correct peer's batch was refused, and *they* were barred. Growth
is now charged to the link that brought it. The charge drifts, since a route outlasts the peer that brought it, so it is kept
only while the state is over half full.
