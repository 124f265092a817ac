# A mass withdrawal reset sound links

**Found by** an independent test of the limits, as `limit_mass_withdrawal_resets_sound_links`.

**How it showed.** The origin of 500,000 prefixes died. Its neighbour gave up its link to the next node, "since too many messages wait for it", and so routes went that never had to do with the origin.

**Cause.** A queue may hold 262,144 messages plus twice the live keys. Withdrawals are queued just as their keys stop being live.

**Fix.** The bound goes by the most live keys since the queue was last empty. A send is live until the flush that withdraws it, and the review of a tick comes before its flush, so each is counted.

**Test.** `the_withdrawal_of_a_whole_table_keeps_the_session`. **Cost.** A queue may stay as large as it could be when the table stood, for ten hold times at most.
