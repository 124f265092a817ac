# A noted cost hid a cut

**Found by** reviews of the notes before 0.4.0.

**How it showed.** Two ends of a link had different costs, and the cheaper one noted its peer's. A cut further up then seemed idle, and a clean `why` left it out.

**Cause.** Notes were held against a log only where they disagreed with a peer's, or with a belief at the cut.

**Fix.** Where undoing a cut changes what nodes hear, each link that this reaches is tried at no cost and with its session up. If the cut then makes a difference, that link's node is checked.
Under shortest paths that is enough: if the cut matters at any cost of the link, it matters at none. `why` and `why-not` share this.

| option | |
|---|---|
| Read the 32 nearest logs around each idle link | Not built. Links always change, so most questions would read 256 more logs. |
| List each node that is proven `misnoted` in every answer that uses notes | Built, and taken out. A proof carries evidence only with a log that it read, and every saved answer about routing would depend on that liar's key. |
| Try the costs first, and read only where one decides | Built, for 64 links around the 8 latest cuts. |

**What no check can find.** Past those bounds, or with two such liars on one path, false costs can still hide a cut. A liar gets the same answer by giving the higher cost as a real input, which
nobody can check and no witness can prove. So reading every log would not close this. False notes only add the certainty of being caught by a witness.

**Test.** `a_noted_cost_that_matches_the_peers_hides_no_cut`, which was a known issue. It now asks `why-not` too, up to 22 hops from the liar, and with true notes.
The offence is the same as before, so there is no new ground for an accusation.

**Cost.** With idle cuts, up to 8 full trials and 128 short ones, and a log for each node whose cost decides.
