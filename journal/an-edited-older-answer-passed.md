# An edited answer passed under an older label

**Found by** an independent test of [the new check of older files](true-saved-answers-were-revised.md). An operator could repeat vertices, add any `LIMIT` line or `behind`, strip edges and notes, or make a healthy link the cause of an absence. `check` exited 0.

**Cause.** The comparison allowed whatever seemed harmless, which was far more than true files need. An edge from an absence could lead to any key that the table depends on, at any node.

**Fix.** The differences between true files of 0.4.0 and today's answers were listed, and only those kinds are allowed. Ids and edges are unique, each `LIMIT` line must be today's too, and notes and edges must be there.
A further edge from an absence must lead to an absence at the same node that its rules need.

**Test.** Six more forgeries in `an_older_label_passes_another_drawing_and_no_false_vertex_edge_or_conclusion`, after those with which the tester showed it.

**Cost.** A true file whose `LIMIT` line has since gone, or whose trial drew a standing tuple, is `REVISED`.
