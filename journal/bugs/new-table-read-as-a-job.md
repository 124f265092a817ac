# A new table's name was read as a job

**How it showed.** An independent tester of the clients added a table with `roster rules`, and wrote to it. With the roster file from before, `get r-0 drained` asked for `done(drained)`,
found nothing, and exited 0.

**Cause.** Words were read again under a newer roster only after an error, or if they gave a node by an alias. The old rules took the word for a job without an error.

**Fix.** A bare word that is no node, prefix or event is also read again after a new seal.

**Test.** `an_old_roster_file_takes_no_new_table_for_a_job`, on real processes.

**Cost.** A question by a job's bare name fetches a seal first, which waits a few seconds if no notary answers.
