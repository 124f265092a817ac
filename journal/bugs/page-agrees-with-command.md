# The page said something else than the command

Six ways, all in `web/src`. `web/test/agreement.test.js` has a test for each. None costs anything but as noted.

| how it showed | cause | fix |
|---|---|---|
| With a neighbour's log unreadable, the heading blamed the node that was asked, or said "No change". | The heading took the question's node, and any nearby change as proof of none. | It names the nodes of the gaps. With a gap on the trigger path it says unknown, and so does the command, which had the second mistake too. |
| "Held" listed a false route under "complete", with no liar. | Only the tuples of the follow-up `find` were drawn, and its errors were dropped. | The page waits for that answer, and shows its trust, faults, gaps or error. The timeline's follow-up had the same hole. |
| A history with only an end had 1 change, and not 44. | The form sent `at`. | `history` and `changes` send `to`. |
| `why-not` with no node or no tuple answered `changes`. | The fallback for the plain box applied to every question. | Only for `why`. |
| An event's id left the form. A reloaded link lost the start of its path. | An empty tuple hid the id. The path was rebuilt from the selected step. | The id is kept, and the link names the step whose path is shown. A link with `around` shows its exact window. |
| A changed token could not be given. The job `r-3 backup` was read as a node and a name. | The status only retried. The box split on any node's name. | The status opens again, and asks. The box first asks whether the words are a job, which costs one small question. |

The box also waited only 1.5 s for the nodes' names, and then read the same words differently. It now waits for them.
