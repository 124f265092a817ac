# Trials among many changes, on real nodes

Trials now cost only the changes near a value's way. This looked for a cause that they then miss.

24 correct nodes with 44 links had four prefixes. Within two seconds they were given 26 random changes: costs, cuts, filters and further origins. Then one origin withdrew.
Twelve nodes were asked `why` about each prefix over that window. The same folders were then started with the build from before those changes, and asked again.

| questions | with several causes | other digest | other causes |
|---|---|---|---|
| 48 | 19 | 0 | 2 |

The two were about the withdrawn prefix, and lacked a change that would have ended the route by itself. The trials were not at fault, but [a shortcut for lost routes](../decisions/leads-from-the-notes.md#wrong-guesses).
With that mended, all 24 nodes gave the same causes for that prefix under both builds.

Gateways, resets and restores were not tried.
