# Later rosters opened and closed gaps in the past

**How it showed.** `find` about an instant just before a retirement was complete without that node. `changes` about a dead node turned complete once it was retired.
A node that was added and not started made every past `find`, `changes` and `effects NODE` partial.

**Cause.** All three began with the latest roster, and took a log that ends before the window for a node that had retired by then.

**Fix.** The logs vote on each change of members in turn: it holds at a time once most of the nodes that it keeps had taken it up. Those nodes are all in the
fleet of that time, so a complete answer has every vote, and a node that joins later has none. A member whose log ends early is a gap, whatever became of it.
`changes` gets the same list from the verifier. It and `effects` also read the nodes that left during the window, as far as their logs go.

**Tests.** `check/tests/lies/departures.rs`, and `later_rosters_neither_open_nor_close_a_gap` on real processes.

**Cost.** Once the members have ever changed, these questions look up one block in every log first. A time at which a dead node was still a member stays partial for good.

**Wrong guess.** To take the latest version that a majority of its own members was under. A liar that joins later could then backdate its log and be that majority alone.
