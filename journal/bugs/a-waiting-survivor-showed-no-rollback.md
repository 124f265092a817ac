# A waiting survivor showed no rollback

**Found by** reading (`sealing-early.md`), and shown on real processes by an independent test of restores.

**How it showed.** A node was waiting for a witness while it saw the seals that were later lost. It came back once the second history had grown higher. Nothing halted, and `get` exited 0 without a confirmed write.

**Cause.** A node compares only its own row in its last seal and in the next. Both had the same row, and the second seal was higher and later. Headers are not chained by hash.

**Fix.** The lost seal is higher than the first seal after the restore, and yet earlier. So a notary saves the first seal after each of its last 16 pauses, and a node shows its last seal before a pause
to nine notaries. Two headers now make a conflict whichever nodes' rows come with them. No message is new, and no liar can make up either seal.

A chain of headers would also show a second history with clocks behind. It needs a new format of the seal, and a proof over every height that a node has missed.

**Test.** `a_survivor_that_was_waiting_when_it_saw_the_lost_seals_stops_the_notaries`.

**Cost.** Nine messages from each node after a pause, and 16 certificates on a notary's disk.
