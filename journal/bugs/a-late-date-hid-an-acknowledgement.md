# A receive was verified with a date after its acknowledgement

**Found by** the simulator: seed 12000002490 with `--lie random`.

**How it showed.** A liar dated one receive 256 ms late. It had acknowledged the message 100 ms before that date. `why` verified the receive.

**Cause.** The check saw the acknowledgement, and tried to prove it false. It was true: the records after the receive had their real dates again. With no claim proven, the step passed.

**Fix.** Such an acknowledgement shows that the dates go back between the step and the position that it names. A bisection finds the place, and proves it as `misdated`. The step is unverified. That claim is an old one, and is false of every correct log.

**Test.** `a_receive_that_is_dated_after_its_acknowledgement_is_not_verified`, whose seed failed before. **Cost.** None without such an acknowledgement.
