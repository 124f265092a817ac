# Which absence is the reason

A why-not meets many absences, and nearly all are beside the point: every node but one never originated a prefix. Release 1
found the right *set* of them, and then often named the wrong one, or showed far too many.

| question | release 1 said | it should have said |
|---|---|---|
| An address whose prefix is filtered upstream | never originated | the filter |
| An export that a relation forbids | never originated | the relation |
| A route at its old cost | `Cost + LinkCost` did not hold | the change of cost |
| A job with two lost outputs, one made good | the eviction that was undone | the other |
| A route behind a paused node | "this node had no originate" | unknown, with that gap |
| A shuffle of 100 by 100 with one failed disk | 1.2 million vertices, 17 s | the disk |

## Ranks

Obstacles now have ranks, and only those of the best rank are causes (`verdict/absences/reasons.rs`). The thing existed and was stopped; or
something ended it and still stands; or an input was taken back, or a choice not made; or a condition failed; and only then, nobody gave it.

Two ideas do most of the work, and both come from the rules alone.

**The subject.** The values in the asked key that are not nodes say what the question is about. An input that has one is a source,
and any other is wiring. Missing wiring is a reason only if the rule had a tuple about the subject in hand. That is looked up in
every atom of the rule, since the first to fail may hide it: our first plan used only the atoms matched so far, which
gives two answers for `origin(P), peer(N, "customer")` and for the same atoms swapped.

**Twins.** A node sends nothing to itself, so rules come in pairs, one local and one remote. The explosion in jobs was all in the
twin that did not apply: "it would be here if it had been placed here, which any node could have done". A rule is left out
if it wants another value of a tuple that a second rule has taken up. We first tested only the atom at which the rule failed. The
oracle for jobs failed at its first seed, because `read_local` fails at `output` before it looks at `wants`.

## Not searching the fleet for a withdrawal

After a withdrawal every node lacks the route, so the search visited them all: 41,000 vertices at 2,400 nodes, and the whole chase
besides. Now the record that ended the last match is explained with folded edges, and one more question asks whether its cause
still stands. Only if it was undone is the fleet searched.

We first followed only the key's last change. On 120 loaded nodes the fleet was still searched for withdrawn routes. The likely reason is that a flap
or a reset, since undone, set off the end of the chase; a staged case shows that it can. So the first change of the burst is followed too.

That gives up one thing. If a second origin has appeared since and is filtered, only the withdrawal is named. Undoing it would
bring the route back, so it is a true cause.

Small fleets keep the full search, and so their digests. We weighed three tests of "small":

| test | verdict |
|---|---|
| Try the search, and give up past 24 nodes | Keeps the most digests. But with an unreadable node in the trial, the partial answer and the complete one have different shapes, and asking again must only add. It also costs each question up to two round trips. |
| The latest roster has over 32 nodes | An old answer's digest would change when the fleet grows. |
| The asked node's roster at the time had over 32 nodes | Chosen. |

## Like absences

Of more than 16 missing tuples of one table, one of each sort is followed, where a sort is what it lacks one level down, and from
whom. Any one of them is enough to hold the job up, so each leads to a true cause. We guessed that 64 sorts would be cheap. But each
reduce task reads and replays all its inputs, and with one sort for each of 40 workers a shuffle of 300 by 300 had 1,191 vertices and 15,027
findings. The eight commonest sorts give 233 and 3,295. A failed worker lacks all of its tasks, so it is among them.

In a window, whatever was missing early and came later is left out. Without that, a window that began before the job retold all of it,
twins included.

A chain is as deep as it is long. After ten round trips, the finder asks every node of the job why it has not sent each kind of message
that the walk has met. The findings are then there when the verdict gets to them.

Release build, 40 nodes in one process, with every node's serving on the asker's cores, and no network:

| stuck job | question | vertices | round trips | all of it | of which serving |
|---|---|---|---|---|---|
| chain of 2,000 | `done` | 89 | 4 | 0.19 s | 0.15 s |
| | the last output | 11,997 | 15 | 1.4 s | 0.9 s |
| | the same, over the window in which it was submitted | 11,997 | 16 | 3.6 s | 2.1 s |
| shuffle of 1,000 by 1,000 | `done` | 70 | 4 | 1.9 s | 1.4 s |
| | the same, over the window in which it ran | 70 | 4 | 11 s | 6.8 s |

The last row was the replay, which ran an `every` over all of its rows again at each step. Since that was fixed, the same question about a
shuffle of 1,900 by 100 takes 5.8 s, of which 3.3 s is serving.

## Not replaying every absence

A replay for each of 41,000 absences would ask every link twice. An absence that read nothing but the node's own inputs, and
empty tables, is instead verified by the absences under it, down to each belief, which is held against its sender's log. We forgot
at first that doubt must then travel up: the exhaustive search of liars' edits found 72 cases of a verified absence over a faulty one.

## Addresses

An address has 33 covering prefixes, and a liar could hide any of them. Checking each against each peer made 264 questions at a node with
eight peers. A peer is now asked once, which of them it sent anything for.

## The oracle

`check/tests/lies/reasons` runs each case twice, with one planted cause and without. Whatever only the second run holds is asked about in
the first, and the planted cause must come first. The cases are 300 random programs, 60 topologies and 40 jobs.

It showed one limit. For a value that never existed, such as a cost that a filter has always ruled out, no log says what would have given it.
The answer is then the condition or the selection that it fails.

## A link that came back made a why-not cover the fleet

In one run on 200 nodes, 88 of 113 why-nots about a withdrawal had 3,500 vertices and no cause, and they took the p99 of all questions to 41 s.
Earlier seeds had shown none of this. A liar that withholds acknowledgements keeps a withdrawn route until its link is reset, 16 s later. So
the last burst at nearly every node began with that reset. The link then came back, the why-not took the cause to be undone, and it fell back
on listing the absence at every node. At 2,400 nodes there are about four such liars, and such an answer has 43,000 vertices.

`why` already looked behind the reset, and found the withdrawal that could not be delivered. Now a why-not does so before it calls a reset
undone, and both go on through up to eight resets in a row. Sixteen such questions went from about 3,500 vertices (14 of them) to between 7 and 153,
and each verified the withdrawal or showed it as a lead.

The choice between the short answer and the long one is in the digest, so it must not depend on the seal. It goes by the sender's log alone,
and a sender that has not sealed as far as the reset is a gap. Whether the withdrawal was sealed in time still decides only between cause and lead.
