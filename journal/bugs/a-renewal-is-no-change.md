# A renewal is no change

**Found by** an independent test that modelled leases in its own rules. All answers were complete and exited 0.

A derived key gets a new record whenever its causes change, so a lease has one for each heartbeat. Three places took such a record for a change.

| how it showed | cause | fix |
|---|---|---|
| `effects` said "0 still live" of a tuple that stood. | `live` ended at the key's next record. | It ends at the next real change (`Spell`). |
| `effects` lost what came of a tuple after its first renewal. Found while fixing the above. | Later records cite the renewal, which cites no effect. | Real changes that cite a renewal are tried, and listed if they need the input. |
| An idle tick "changed" the leader. | The screen called each `replace` a change. | A renewal is called `renewed`, and counted apart. What cites it is tried. |
| `changes` ranked a steady key first, and verified that. | It counted index entries, which have no values, and so did its proof. | Nodes read the records of derived keys: all if they are few, or else until the top 100 are settled. The proof counts the real changes of the history. |

A message is sent again when its causes change, so all of this holds for receives too. The judge found that after the first fix: a new cost of a link "caused" a later route over a repeated offer, and a repeated message passed for what allowed a choice.

**Options.** Making every renewal a vertex would keep each edge a citation, but a day of heartbeats is 86,400 vertices for each tuple. So the citing change is put behind the effect, like any dependent.

What a liar has tainted still goes by records: a tuple that has been renewed on true grounds does not rest on the false step.

An independent test under load found `changes` 25 times slower than in 0.4.0, with gaps at healthy nodes. Records were read key by key, also in a recount by name, so a page was decoded once for each key in it. Now the keys of a table are read in batches of about a million records, each in the log's order, until the top is settled (`keys_are_read_together_and_only_until_the_top_is_settled`). In one run of a debug build on 4 nodes there were no gaps, but 430,000 changes still took 5 s, where a release build of 0.4.0 takes 0.3 s.

A node of 0.4.0 counts renewals. Its count is then that of the sealed records, so the asker corrects it and doubts nobody.

**Tests.** `renewals.rs` in the checker's tests, and `a_node_that_counts_renewals_is_corrected_and_not_doubted`. The judge of random rules now draws leases, and holds `live` to the log in both directions. Before the fix, that found 15 wrong answers in 3,004 questions.

**Cost.** `effects` reads each renewal of an effect, up to 16,384. `changes` of a derived table reads up to 4 million records at a node, and a derived key with over 1,000 records in the window is no longer marked as verified.
