# A message was "on its way" after its withdrawal had arrived

**How it showed.** In simulator seed 91003158 a node sent an offer, withdrew it, and lost the withdrawal with the end of its log. `why-not` at the receiver verified that the offer was still in flight.

**Cause.** The send stood in the sender's log and not in the receiver's, and only a reset counted as another reason for that.

**Fix.** A send is not on its way if the receiver's last message for that key comes from a later position. The reason then lies in the gap at the sender.

**Test.** The seed, in `seeds_of_a_sweep_that_once_showed_something_false`.
