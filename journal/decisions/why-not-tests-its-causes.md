# A why-not runs a cure for each cause

**Problem.** `why-not` kept each suspect that its search had failed to clear. Under random rules one answer in 3,000 named a bystander or had a wrong outcome, and nothing told it from a right one.
The search has four methods (cheapest ways, rehearsal, trials and planner), and each had its own idea of what is enough.

**Decision.** One last pass, `absences/trials/testing`, decides what is tested, in a model of its own. The four methods only suggest cures. The pass runs each, leaves out what it can do without, and
tries further ones for the causes that are left, the cheap ones first. The answer lists every cure that a mark rests on, so the judge and the user can run them too.

## Options

| option | result |
|---|---|
| Call a cause tested if one of the four methods had confirmed it | Not built. The rehearsal runs one node's rules on the rows that an absence read, and knows no choices, resets or other paths. Most ordinary answers rest on it alone, and it yields no list of edits. |
| Drop a cause that fails | Not built. The causes that fail are mostly those of a tuple which no inputs could give, and the answer would then have nothing. |
| Run a long cure again without each edit | A chain of 200 unfinished tasks took 70 s of CPU in its test, against 1 s without the pass, and ran out of work. |
| Under plain rules, make all edits and take them back one at a time | 2.9 s. Chosen for cures of over eight edits. An edit is needed if the tuple goes, or a choice that is needed is no longer allowed. |
| In a large fleet, run only the nodes that the answer shows | Not built. It cannot show that an edit is needed, since another path may do without it. The notes are at hand anyway. |

## What the cures then showed

A cause can pass and still mislead, since nearly any input is in some cure with a value that it never had. So the search changed too (`absences/revisions.rs`).

- A dropped host of size 4 passed as the cause of "nothing has size 8", by coming back with size 1,048,576. A removal now has to help with what it removed.
- In a deadlock of choices, "nobody runs a second copy here" passed, and came first. The inputs that close a cycle of several keys now do.
- Guesses cannot solve `Rate * 7 + 3 == Total`. A failed condition now says which side is larger, and the interval between two guesses that fail differently is halved.
- For a hop and a cost on 40 nodes, the planner's random attempts used up their work and found nothing. Cutting off each winner where it arrives, and making up the cost along the way, finds a cure in one attempt.

## Wrong guesses

- The gaps that the pass met were dropped, so that it could only add marks. Then a complete answer depended on the asker's budget, and a gateway could have chosen the marks by withholding a page. Such a page is now a gap.
- A reset stood for a link alone. Where it stands for a paused worker, the model let that worker finish its task, and the reset failed its test.
- Causes that failed were moved last even when the pass had run out of work. That put a limit before the leak of 200 prefixes that tripped it.
- What a count lacks was put first beside any standing input. In an election, that named voters who were never asked before the vetoes. It now needs all causes to be values.
- In a large fleet, only the nodes of the causes were asked for a message that any node may send. One cure in 4,000 then failed in the judge's model, by an echo from another node. That shortcut is now for plain rules alone.
- The first bound on marks was 5%, before it had been measured. The fixed seeds have 5.5%, of which most are choices that no order of edits allows.

## Left

- The inputs of an excluded node are not run, so they are always marked.
- `--gone` tests nothing if over 1,024 things hold a job up. It has a `LIMIT` line then.
- Of cures that need two values which never stood, one is returned, and the inputs of the others are not named.
