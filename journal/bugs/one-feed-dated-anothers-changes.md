# One feed's large table moved another feed's changes to a later time

**Found by** an independent test of the clients.

**How it showed.** `client_large_replace_misdates_other_feed`: after one feed replaced 70,000 rows, a change in another's backlog was dated 5 s late, and a complete `get` about the time between gave the old value.

**Cause.** The node remembers when 65,536 keys last changed without a lease, and one time stands for the rest. That time was shared by all feeds.

**Fix.** Each feed has its own keys and its own such time.

**Test.** `the_many_keys_of_one_feed_date_no_change_of_another`.

**Cost.** Up to 65,536 keys for each feed, in place of that many in all.
