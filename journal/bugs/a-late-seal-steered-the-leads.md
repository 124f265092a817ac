# A late seal steered the search for leads

An outside check saw two complete `why`s behind a liar, of which one had 30 more vertices. Its answers were not kept.

Trials decide when the search for leads may stop. A node whose seal is late takes part with the messages that its peers logged, so a change at it or behind it seems to do nothing.
Such a node is a gap only if it could alter a value that the trials have tried. That test had three holes.

| hole | now |
|---|---|
| The trials were given up at once if a lost belief was news to them, and then nothing was tested. But it was news only because the late node's withdrawal seemed to do nothing. | The test runs on that path too. |
| The test ran when the trials were set up, and not after the later ones that end the search. | It runs again at the end. |
| The trial that shows whether a pinned message could have won was not among them. | It is, where some node's notes are unknown. |

`ignored_inputs::sweep` now asks each story again with each router sealed only up to each earlier second, and with each log withheld. A complete answer must have the same vertices.
Seed 1106 shows the first hole: 36 vertices and two leads, against 24 and one. The other two were found by reading.

## Wrong guesses

- We first asked only at a correct node, and 500 stories showed nothing. There the trials for causes run too, and make the gap. Only a question at the liar itself has no others.
- We took the first hole for too rare to mend, and staged a story for the second by hand. That had its gap anyway.
- Known evidence steers the search too, by design, and a gateway has more of it. That lowers a status, which the report did not mention.
