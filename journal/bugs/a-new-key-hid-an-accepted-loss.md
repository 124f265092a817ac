# A new key hid an accepted loss from `status`

**How it showed.** An independent test of the operator's tools accepted the loss of a whole log, and rotated the node's key. `status` said `LOST none`.

**Cause.** Such a loss is in the log, and not in the row. `status` showed it only as a fault, and a fault under a former key is not listed.

**Fix.** `status` reads the span from that evidence, under any key, and lists it like the others. Under a former key the node is marked "perhaps", since a thief could have signed it.

**Tests.** `status_lists_the_loss_of_a_whole_log_under_a_new_key_too`.

**Cost.** None.
