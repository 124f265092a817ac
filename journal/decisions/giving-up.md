# Giving up on a task, and not on its log

## Problem

A search for leads asked for a page that had expired. Nobody could serve it, the asker gave up on that log, and all later
tasks on it became gaps, though their pages were there. The first fix kept that one search from asking. Any lost page did the same.

| option | outcome |
|---|---|
| Keep each query from asking for what may be gone | It cannot know of a damaged page. |
| A task that lacks a page is a gap for good | A later task can bring that page. The proof then gives more offline than the answer said. |
| **It is a gap for now, and is run again whenever pages come** | The answer stays a function of the pages in its proof. |

Only a log that has used up its 30 s is closed, or a liar could drip for 30 s in each wave. A source that was silent for one
task is not asked for the next in that question.

## The answer that lacked its pages

One gateway answer in 812 had gaps "the proof lacks its pages" at running nodes, beside two unreadable logs. That happens when the
offline check gets further than the live walk did. I found one way. A finding that is taken over from another question puts its
pages in the proof, but the job could not read them once it had left the cache. `tests/lies/sharing.rs` gives two different
answers without the fix. The original answer was not kept, so I cannot show that this was its cause.

## The reply that was cut short

Not reproduced. Two things can do it. The gateway drops a client that does not read for 10 s, and the client kept idle connections
for 90 s where the gateway closes them after 60. It now keeps them for 30, and asks once more if a reply is cut.

## Open files

Only nodes, gateways and the lab raised the limit on open files. A plain command that covers 2,400 nodes would have run out at 1,024,
and listed the rest as gaps. I found this by reading: benchmarks pass their raised limit on to the commands that they start.
