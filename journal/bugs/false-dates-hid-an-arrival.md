# False dates showed an arrived message as in flight

**How it showed.** In simulator seed 2100003093, `effects` showed a message on its way to a node that had logged it, and did not name that node.

**Cause.** The receive is searched from the date of the send. The receiver had backdated it, so the search began behind it. The check of the receiver's state from that date on should have
met a batch from its future, but the batch was signed in the very millisecond of the send.

A staged test then found the mirror image, which the simulator cannot tell: a sender that dates a send after its arrival. It was named, but the message was verified as in flight.

**Fix.** If the search finds nothing, it goes back to the start of the block, or of the lookback if the node already held a later batch. A receive found there counts if its batch is no older than
the send, since a sender that lost its log uses positions again. A proven liar's message is not verified as in flight if its receiver's cursor had passed it.

**Tests.** `a_receiver_cannot_backdate_an_arrival_out_of_sight`, `a_send_that_is_dated_after_its_arrival_is_not_verified_as_in_flight`, and the seed.

**Cost.** Two more lookups for each message that is not found at once.
