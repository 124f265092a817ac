# Choices dropped by an accepted loss

**How it showed.** After `accept-loss` at a node with an intact disk, sealed choices were gone. The command also returned before the loss was durable, and could wait for ever.

**Cause.** The state was emptied, and each choice was checked again, without beliefs and in the order of last changes.

**Fix.** Refused choices are tried again until none is added. If one is still refused and the log is whole, the node keeps its state and
signs the lost span instead. Logging the choice unchecked was rejected: release 0.2.0's witnesses would prove that a lie, and any liar
could escape the `allow` rules by admitting a loss. The command returns once the node records, and gives up after a minute.

A signed span had three holes, now closed: `find` ignored it, a new key ended it, and a gateway that reached no notary missed it.

**Tests.** `an_accepted_loss_keeps_every_choice_and_its_gap_outlasts_a_new_key_and_the_notaries`, `a_block_that_is_damaged_in_every_copy_costs_only_its_own_writes`.

**What is left.** If the log cannot be rebuilt, choices that the surviving inputs do not allow are lost with it. The node prints each.
