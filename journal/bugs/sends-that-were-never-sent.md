# A send that was never sent was verified

**How it showed.** `why` about an equivocator's own send was clean. After anybody had asked at the receiver, the same question named the liar.
A partial `effects` verified the same send.

**Cause.** Only a receive in the answer led to the receiver's log.

**Fix.** `verdict/sends.rs` finds the receiver's signed batch for each send that has no receive in the answer, and for each listed change of a send.
If there is no such batch, the message was delayed or lost. If the receiver cannot be read, the send is unverified. A batch that was signed before
the send counts only as a lie, since a node that lost its tail uses positions again.

**Tests.** `lies/deliveries.rs`.

**Cost.** One more log and one more round for such a question.
