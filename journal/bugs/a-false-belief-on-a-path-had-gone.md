# A why-not did not name a liar on its path

**Found by** a review of the smaller answers in large fleets.

**How it showed.** A node believed an offer that it was never sent, and the prefix was then withdrawn. In a fleet of over 16, `why-not` went through that node, and did not name it.

**Cause.** A large fleet's answer checks its path only within the window. A small one shows the trail of the change that ended the route, and meets the lie there.

**Fix.** Each link on a path is compared with its sender for the 10 s before the tuple went. No vertex rests on that time, so it adds only a proven lie, or a gap for a page that was not served.

**What failed.** The patch beside this entry traces the value whose path the search follows. That is the steadiest value, and a false one mostly is not.

**Still open.** A false derivation in that time, a lie before it, and one on a dead path that the answer does not follow. Each leaves the answer true. To find them all, a question would replay the whole of each log that it reads, as witnesses do.

**Test.** `a_false_belief_upstream_is_named_after_it_has_gone`, which was a known issue. **Cost.** One account for each link of a path, in logs that are read anyway.
