# Nothing said that the loss of one rack stops the sealing

**Found by** a review, which paused the largest of three equal racks. The journal had the quorum of 397 notaries as 259, and the manual blamed a liar.

**Cause.** The quorum is `2n/3 + 1`, so the largest of three racks always has more seats than may be down.

**Fix.** `roster init` and `status` name such a rack, and the manual is corrected. That is no cure. A smaller quorum needs a roster format, and more seats: over nine for each liar.

**Test.** `three_equal_racks_get_a_warning_and_four_do_not`. **Cost.** None.
