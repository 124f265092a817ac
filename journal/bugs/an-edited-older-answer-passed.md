# An edited answer passed under an older label

**Found by** an independent test of [the new check of older files](true-saved-answers-were-revised.md). An operator could repeat vertices, add any `LIMIT` line or `behind`, strip edges and notes, or make a healthy link the cause of an absence. `check` exited 0.

**Cause.** The comparison allowed whatever seemed harmless, which was far more than true files need. An edge from an absence could lead to any key that the table depends on, at any node.

**Fix.** The differences between true files of 0.4.0 and today's answers were listed, and only those kinds are allowed. Ids and edges are unique, each `LIMIT` line must be today's too, and notes and edges must be there.
A further edge from an absence must lead to an absence at the same node that its rules need.

Looking for the same mistake found more. `searched_from` could be any text, and an effect's trigger any of its causes. Worse, a trial could lack its pages, and a trial that is cut short keeps bystanders and misses causes.
All three are gone. A page is now excused only for a check or search that the older checker never made.

**Test.** `an_older_label_hides_no_cause_behind_a_withheld_page`, which was not run on the code before, and seven more forgeries in `an_older_label_passes_another_drawing_and_no_false_vertex_edge_or_conclusion`, after those with which the tester showed it.

**Cost.** A true file whose `LIMIT` line has since gone, or whose trials now read more, is `REVISED`: about 25 of 5,500, in place of four.
