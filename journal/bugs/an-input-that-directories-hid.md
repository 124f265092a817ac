# An input that later directories hid

**Found by** a review of the directories.

**How it showed.** A liar listed an input in its block's directory and in no later one. `get` showed it, and a second later did not. Neither answer named the liar.

**Cause.** A derived tuple is worked out again, and a belief is held against its sender. Nothing but the index speaks for an input or a choice, and each lookup asked only directories that agreed.

**Fix.** A question about an input or a choice looks its keys up once more at the window's end, with no directories. A difference leads to the directory that is malformed.
Also, an answer now lists the asked node under `known_liars` even if it shows no record of it. An empty `get` did not.

| option | result |
|---|---|
| Do without directories for every input that a replay reads | Not built. Each step reads several inputs, so it gives up most of what directories gained. |
| Wait for a witness's evidence | That was the state before. All three may lie. |

**What no bounded check can find.** A liar can also leave its input out of a merged run or a snapshot. Only a replay of all that came before shows that, as its witnesses and drawn nodes make. The same goes for an input that is hidden under a derived tuple, or
among over 16,384 index entries. In each case the answer is that of a node that had retracted the input.

**Test.** `an_input_that_only_its_own_directory_lists_names_its_liar`, which was a known issue. Every other question about an input, in the staged tests and the simulator, runs the new lookup on a correct node.

**Cost.** For such a question, up to 32 more runs at each asked node, and one more round trip.
