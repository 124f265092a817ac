# Three full witnesses stopped a healthy owner

**How it showed.** With its three witnesses' disks full, a node of ten confirmed nothing, though six others were free.

**Cause.** The full ones counted towards the five keepers, which left two spares. A sixth needed a trial, and four late nodes of ten made the fleet "late".
Spares that declined also used up the twelve quick tries.

**Fix.** Once three keepers have been full for 4 s, one more is allowed if that is all that lacks. A keeper that has been full for a minute is not counted, so an
owner whose spares filled up too gets on as well. A spare that declines at once is no try.

**What failed.** Not counting any keeper that had been full for 4 s gave eleven copies of a log when disks filled one after another.

**Cost.** Three copies that cannot grow, three that do and the owner's are seven. Six is not possible there unless a witness deletes sealed history. The spares
delete theirs once the witnesses are back.

**Tests.** `an_owner_gets_past_witnesses_that_stay_full_…` and `an_owner_gets_past_spares_that_have_filled_up_too` in `proto/tests/copies/overload.rs`.
