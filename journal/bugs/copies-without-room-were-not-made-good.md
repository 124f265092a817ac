# Two flaws of the rule for room

**Found by** an independent test of [that change](../decisions/room-for-copies.md), on real processes, before any release.

| how it showed | cause | fix |
|---|---|---|
| A witness on a new disk with too little room stayed a witness, and the log stayed at two whole copies. 0.6.0 filled that disk, and then took a spare. | Only spares said that they lack room. | Witnesses do too, and the owner finds a spare at once. It tries the witness again each minute. `/ready` says to make room. |
| The log of a gone owner passed ten nodes without room. Three running nodes then had it whole, but answers were partial and `COPIES` never cleared. | Keepers went down the line without limit. Questions looked at nine nodes, and `status` at six. | All three go by one number, `HEIRS`, which is 32. |

**Tests.** `a_witness_without_room_…` and `but_it_goes_no_further_than_askers_look` in `proto/tests/copies/room.rs`. That questions and `status` look so far was shown only on real processes.

**Cost.** For a gone owner whose log the first keepers lack, a question asks up to 23 more nodes, and `status` up to 26.
