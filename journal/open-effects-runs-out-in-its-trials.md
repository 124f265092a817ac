# Open: `effects` of one origination runs out of time in its trials

**Found by** the history checker on 10 nodes, seeds 7310033 and 7310063. The question took 80 s, of which 83% was in `Trials::differences`.

**Guess.** Without the origin the model hunts up to its limit on work, and each try at the verdict runs that trial again.

**Attempt.** [The patch](open-effects-runs-out-in-its-trials.patch) keeps the trial's result between tries. A staged full mesh of 10 nodes never reached the limit, and took the same work with and without it.
So nothing shows that it helps, and it is not merged. It was not tried on the recorded clusters.
