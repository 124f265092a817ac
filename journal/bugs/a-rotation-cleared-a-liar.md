# A rotation cleared a liar

**Found by** a reading of the manual, which warned of it.

**How it showed.** After `roster rotate` of a proven liar, `status` listed no liar, although the same machine ran on.

**Cause.** Evidence counts only under a node's present key. That must stay: evidence has no date that can be trusted, so whoever finds a replaced key could frame a correct node.

**Fix.** A change of the roster that gives an active node a new key first asks the notaries for evidence. It refuses for a proven liar, and says to quarantine and readmit it. A version that is signed offline is not checked.

**Test.** The incident test now tries the rotation. **Cost.** One more round of calls for each rotation.
