# Sealing was slow to resume after a cut

**Found by** reading, while tracing a quorum that took 16 s to come back on 2,400 nodes. That run's logs were lost, so this is not known to have been its cause.

**Cause.** Wishes for the next round that were sent during a cut are lost. They are repeated ever more seldom: every 10 s at 2,400 nodes, and later still with an allowance. Nothing else moved the round on.

**Fix.** A notary that has given up on a round sends its wish to any that greets it without having wished. The first wish that it hears from a notary makes it repeat its own, if that is old.

**Test.** `sealing_resumes_soon_after_a_long_cut`.

**Cost.** One more message from each notary to every other when a quorum returns.
