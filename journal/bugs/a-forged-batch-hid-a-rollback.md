# A forged batch hid that a rollback had taken its send

**Found by** the simulator: seed 20000000426 with `--lie random`.

**How it showed.** Two complete answers, before and after a rollback, had different digests. The second lacked the unverified trail behind a liar's receive.

**Cause.** The receive's batch was forged, so its check ended before it asked the sender about that time. Only such a question lists the sender's losses.

**Fix.** A receive that has neither a send before it nor a signed batch lists its sender's losses at that time.

**Test.** `a_send_that_a_rollback_took_is_a_gap_although_its_receiver_forged_the_batch`, whose seed failed before. **Cost.** None.
