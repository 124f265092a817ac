# A node that saw no seal ran ahead of the cluster's time

**Who found it.** An independent test of the core.

**How it showed.** While the cluster's time worked off a lead, a node was paused for 140 s. It then dated its writes 14 s ahead, and had no routes for as long.

**Cause.** Slewing seals gain 0.9 s a second. Without seals, the node counted at full speed, and log time cannot go back.

| option | outcome |
|---|---|
| Count at 0.9 whenever the wall clock is behind | Not built. A node whose own clock is wrong would fall behind by a tenth, and lose its links in a partition. |
| Keep the pace of the last 16 seals, until the wall clock is met | Taken. Each pair of seals votes, so late ones do not matter. Alone it did not fix the case (12.7 s ahead), whose pause begins a few seconds after a start. |
| After a pause with the wall clock behind, date nothing until a new seal comes | Taken too. It does nothing for a partition. |

**Tests.** `a_node_that_was_paused_comes_back_at_the_clusters_time`, `a_node_that_is_cut_off_keeps_the_clusters_pace`, and those of `proto/src/clock.rs`.

**Cost.** After a pause of over 5 s, a node whose wall clock is behind waits for a seal, for at most 2 s.

**What stays.** A node that is cut off before the seals begin to slew sees just what it would if only its own clock had stepped. It runs ahead by a tenth of the cut:
`known_issue_a_node_that_is_cut_off_before_all_clocks_step_back_keeps_the_clusters_pace`.
