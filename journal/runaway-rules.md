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
- A reset or an upgrade cannot be refused, since the log must have it. The node stops recording instead.

The test of random programs now lets one of its two engines try some steps under a random budget and roll back. Every later
event must still be the same in both.
