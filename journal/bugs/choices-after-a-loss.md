# Choices dropped by an accepted loss

**How it showed.** After `accept-loss` at a node with an intact disk, sealed choices were gone. The command also returned before the loss was durable, and could wait for ever.

**Cause.** The state was emptied, and each choice was checked again, without beliefs and in the order of last changes.

**Fix.** Refused choices are tried again until none is added. If one is still refused and the log is whole, the node keeps its state and
signs the lost span instead. Logging the choice unchecked was rejected: release 0.2.0's witnesses would prove that a lie, and any liar
could escape the `allow` rules by admitting a loss. The command returns once the node records, and gives up after a minute.

A signed span had three holes, now closed: `find` ignored it, a new key ended it, and a gateway that reached no notary missed it.

**Tests.** `an_accepted_loss_keeps_every_choice_and_its_gap_outlasts_a_new_key_and_the_notaries`, `a_block_that_is_damaged_in_every_copy_costs_only_its_own_writes`.

If the log cannot be rebuilt, the state cannot be kept. A choice that rested on a belief was then refused just before its peer sent that belief again.
Now the node tries each refused choice once a second, unless a client writes its key. So it does with a choice that a spare gives back.
The test is `a_choice_returns_after_an_accepted_loss_once_its_peer_has_spoken_again`.
At first it [gave up](choices-given-up-on-a-timer.md) after 20 hold times, or at a restart.
