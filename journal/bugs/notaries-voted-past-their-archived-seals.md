# Notaries voted past their archived seals

**Found by** an independent test of the operator's tools: `admin_one_roster_change_blinds_the_archive`. With empty disks and a `roster.json` that was one version behind, the fleet sealed from height 1 again.

**Cause.** A seal under an unknown roster version counted as a failure of the store, for which no notary waits. Empty notaries also founded a cluster while the store was down.

**Fix.** The notary is told what the archive has, and knows when it has not been told. It does not vote below a seal that it cannot check yet, and founds no cluster until the store has said that it has no seal.
`status` says `RECOVER` in both cases, although no node has a seal.

Each notary also replaced its object every fourth seal in a fleet of four, which makes a million versions in 40 days. It now does so at most every eighth.

**Tests.** `notaries_whose_roster_is_too_old_for_their_archived_seals_do_not_vote` and `what_was_given_up_while_the_store_was_down_comes_back_with_it`.

**Cost.** A new cluster whose roster names an archive starts only once that answers. With under eight notaries, the archived seal can be up to eight seals old, divided by their number.

**A regression of the fix.** A test of it flipped one bit of an archived seal's roster version. That notary never voted again, and never replaced the object. A liar could leave such an object for the machine that replaces it.
A seal that only leads to an unknown version is now checked under its own, so no single damaged field holds a notary. `a_damaged_archived_seal_that_names_a_later_roster_is_replaced` shows it.
A first try asked for one signature by a known key. That let true seals pass unheeded, since a signature covers the fingerprint of its version, which an old roster lacks.
So the liar's object is left: one with both versions ahead holds its successor until the operator deletes it.
