# Folding the hunt

**Problem.** `why` after a withdrawal is a quarter of the incident questions. On 1,000 nodes it showed 700 vertices at over 100 nodes, and read 810 logs and 41 MB.
A flip reads about 170 logs and 3 to 5 MB. Saved answers showed where the vertices came from:

- Each passing fallback on a trail was shown with its whole dead path.
- With 5% liars, a withdrawal mostly ends with a stale route that one liar keeps. That path had 90 hops, of which 85 lay behind the liar.
- The hunt lasted 26 s and had pauses of over a second, so the last change's trail passed 15 to 25 nodes, although each folded its own changes.
- Behind a reset in the hunt, the undelivered send began another such trail.

**Roofline.** A node with a verified vertex costs its peers' logs, and hubs have 64. The answer needs the first change's trail (4 or 5 nodes), and what the last value still rests on (none, or 5 up to a liar).
A flip has the same two parts. So the floor is a flip's cost, and only cheaper logs go below it.

## Decision

1. **Under a loop, supports are shown only while they last.** A send or a fallback gets edges to its supports if the root rests on it and its key has that value at the window's end, or if it is a send on a trail.
   The window's end is the same for every asker, which [the end of the sealed log was not](../bugs/a-fallback-lost-its-conditions.md). A log that is not sealed that far is a gap.
2. **What is left out is traced.** A correct node passes on a false cost, so an answer that only checked its own vertices could show one and name nobody. The trace compares each record with those that it cites,
   and each receive with its send. That is one log and about 6 KB for a hop, and no peers. It is skipped behind a node whose own log shows that it keeps the dead path.
3. **A long hunt is folded at the asked node**, from its last change to the one that ended the best value. That burst's span is checked anyway, so the fold reads nothing.
   A hunt that finds a way out is not folded like this: its last trail runs along the new path, and has a cause of its own.
4. **Trials stand in for the trails behind a reset** in such a hunt, if the fleet's inputs account for the change. What a liar ignored in it is searched for leads last.

The cause that this drops is a reset in the middle of the hunt, which the trials do not need. `why --last` and `--event` still show it.

## What each step gained

`lab bench cost` on 1,000 nodes with 50 liars: `why` after a withdrawal, mean and most. The machine had a load of over 100, so trust the counts more than the times.

| step | questions | vertices | logs | proof, MB | client CPU, ms | round trips |
|---|---|---|---|---|---|---|
| Before | 21 | 702, 830 | 812, 854 | 41, 48 | 1,961, 2,331 | 16, 38 |
| Fallbacks without their supports, and the trace | 6 | 178, 221 | 549, 595 | 22, 25 | 1,002, 1,126 | 24, 66 |
| Replaced sends too, and the long fold | 11 | 101, 160 | 347, 446 | 16, 20 | 468, 606 | 16, 44 |
| The fold passes values that recur; no prefetch of trails that are left out | 17 | 53, 102 | 204, 317 | 6.8, 14 | 275, 613 | 8, 32 |
| Ignored news comes last; a trail that lacks a page is asked for whole | 21 | 51, 78 | 195, 243 | 6.3, 8.5 | 221, 337 | 7, 16 |

Flips gained from the first two steps. A cost that rose went from 95 vertices and 7.4 MB to 58 and 4.3, and a death from 100 and 5.1 to 49 and 2.8.

The way to a cause that is on no trail stopped at its first step that was still being checked, which took two round trips for each hop.
Going on took the two slowest questions on 300 nodes from 29 and 25 round trips to 18 and 12, and their gateway CPU to about a third.

Trials waited for every dispute, and for the trials of other bursts. Running them side by side took the most round trips on 300 nodes from 20 to 13, and a death on 1,000 from 13 to 10.

A burst was replayed by itself, and again within the span of the window's bursts. It now is only if the wider span fails. That gain was not told apart from other work.

## When the asked node lies

Thirty questions seldom ask a liar. Of 451, one was wrong: the asked node hid better offers, so no trial ended as it did, and the search key by key then sought the end of every offer in the hunt.
That took 147 MB and ended in gaps at correct nodes. The search for what the new value needs is now left out after a hunt, and at a liar if it leads to over 64 comparisons. Leads in a hunt are sought earliest first, one at a time.
That question then took 8.7 MB and had the withdrawal as a lead. Two others went from 117 to 8.7 MB and from 50 to 12. The two changes were not measured apart, nor again with the bound of 64.

## Searches that could add nothing

Listing what each try at the verdict lacked showed three more shapes. In each, the search key by key followed passing offers to a cause that the answer had already.

| shape | what it does now | before | after |
|---|---|---|---|
| A stalled link parts a hunt into two bursts, as in a fifth of the withdrawals on 1,000 nodes. | The second takes the net change's cause, if the fleet's inputs need no other. | 18 round trips, 11.7 MB, 149 vertices, 507 + 429 ms at gateway and client | 9, 6.7 MB, 99, 169 + 198 ms |
| The asked node lies, and no trail is sound. | Trials with pinned messages could only give leads. They run only if the search for leads falls short. | 25 round trips, 3,616 + 816 ms, a `LIMIT` | 14, 308 + 250 ms, none |
| A hot prefix flaps hundreds of times in one burst. | Passing changes of a key on the trails are not tried. A flap from before the window is not searched if there is a net change. | 47% of answers had a `LIMIT` | under 9% |

Of 93 such questions after a withdrawal, 25 took over ten round trips, and now 8 do. All kept their root causes, leads and liars. Times are single runs on a loaded machine.

Weighed and dropped: to mark a flapping burst as cut at the window's start, and check only its end. Its replay is most of a hot question's 6 MB. But a peer that made up its middle would no longer be named.

## Wrong guesses

- **"The last trail is the cost."** On 300 nodes, 20 of an answer's 31 nodes were only on dead paths.
- **"A value that recurs marks a flap."** Late in a hunt, dead paths recur too. Most folds stopped there, after nine changes.
- **"A trace is cheap, so prefetch it."** Hop by hop, the 85 hops behind a liar took 50 round trips. A search for the send with a given path found nothing past 32 sends, so it now goes eight times as far for a trace.
- **"The verdict decides what is read."** A lookup for a lead had a whole trail as its follow-up. That fetched 22 MB for an answer that showed none of it.

## Weighed and dropped

| option | why not |
|---|---|
| Keep a fallback's receive and its send, and cut there | Each fallback then adds a node with its peers: 15 nodes in place of 11 in one answer. |
| [Hold only the ends of a hunt against the asked node's peers](ends-of-a-hunt.patch), and replay its middle on that node's log alone | It took the proof from 5.5 to 3.7 MB (8.1 to 5.2 at most), of which about 3% was other work. But a peer that made the middle up was no longer named, and could earn that by lying more often. |
| Fold straight to the window's first change | If a cost rose earlier in the window, the withdrawal has no trail. |
| Unfold the last trail whenever trials name a later cause | A flap comes first in about 7% of withdrawals, so the p99 would stay. The old path leads to that cause. |

## Three wrong answers

| answer | cause | test |
|---|---|---|
| A message in flight had a false cost, and nobody was named. | Its send was replayed, but nothing upstream of that correct sender was read. It is now traced. | `a_false_value_in_flight_names_the_liar_upstream_of_its_sender` |
| One digest, but other vertices behind a liar | Probably this, since the run's record is gone: unreadable notes were no gap at that commit, but kept the search for leads from ending early. They no longer do. | `what_lies_behind_a_liar_does_not_depend_on_which_other_nodes_are_away` |
| A flapping prefix's withdrawal was left out. | A cause whose undoing had not arrived was kept only if exactly one change followed it. | `the_last_withdrawal_of_a_flapping_prefix_is_why_it_is_gone` |

## Left

- Beside a liar, trials are run again for each round of pins and for each period. Such a question still takes 30 to 40 round trips, and 2 to 12 s at the gateway.
- `why --last` through a whole hunt was not measured.
- A burst that began with no value, or that is cut, keeps the short folds. Trials add no cause to it, so nothing would correct a fold that skips one.
- The state at the window's end is checked upstream with every peer, beside the steps themselves.
- The trials' logs, ways and leads come one after another, at two to five round trips each.
- Each message of a hunt is held against its sender's log at the asked node. At a hub that is two thirds of the bytes. Pages filed by key would cut it.
