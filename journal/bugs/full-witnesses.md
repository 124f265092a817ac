# Three full witnesses stopped a healthy owner

**How it showed.** With its three witnesses' disks full, a node of ten confirmed nothing, though six others were free.

**Cause.** The full ones counted towards the five keepers, which left two spares. A sixth needed a trial, and four late nodes of ten made the fleet "late".
Spares that declined also used up the twelve quick tries.

**Fix.** Once three keepers have been full for 4 s, one more is allowed if that is all that lacks. A keeper that has been full for a minute is not counted, so an
owner whose spares filled up too gets on as well. A spare that declines at once is no try.

**What failed.** Not counting any keeper that had been full for 4 s gave eleven copies of a log when disks filled one after another.

**Cost.** Three copies that cannot grow, three that do and the owner's are seven. Six is not possible there unless a witness deletes sealed history. The spares
delete theirs once the witnesses are back.

Why no deletion helps: a confirmed write is on three witnesses, which are three spares here. For six, a full witness must delete its copy before the third
spare starts. If it does so at once, all older history has two witnesses. If it waits until a spare holds that history, nothing is confirmed for as long as
30 days of log take at 8 MB/s. Three silent witnesses cannot be told to delete at all. A wait of 4 s before the third spare avoids
the seventh copy in a short stall, but then an owner whose witnesses have died no longer confirms within 3.5 s, as `the_next_in_line_replace_dead_witnesses_…` demands. That was undone.

**Two runs that need opposite actions.** In one, three witnesses stall and come back. In the other they are dead. The owner sees the same in both for as long as the stall lasts,
and in the second it must confirm writes, each on three other disks. So in the first it also makes three new copies, and the three old ones are out of anybody's reach. Confirming on two spares
would keep six, but a liar among them and a lost disk would then lose a confirmed write.

**What the judge excuses.** It used to pass any seventh copy in a record with a quarantine or an overload. Now it passes one only for a log whose running owner was in quarantine, or
heard none of three of its keepers, within the last 400 s. That is how long the model takes to delete the surplus.

**After a quarantine.** One recorded run counted seven disks for a quarantined node. The history checker then counted folders, and a spare that has deleted its
copy keeps an empty one, so the count could only grow. It now counts blocks. That run was not kept, so this is the likely cause and not a proven one.
`an_owner_that_is_shut_out_just_after_other_outages_…` plays such sequences, with two witnesses away at a time.

**Tests.** `an_owner_gets_past_witnesses_that_stay_full_…` and `an_owner_gets_past_spares_that_have_filled_up_too` in `proto/tests/copies/overload.rs`.
