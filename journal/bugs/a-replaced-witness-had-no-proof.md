# A replaced witness had no proof of its last blocks

**Found by** the test of sequences (`1256 racks:1 rebuild:9 restore-beside-late-disk:9`). A witness took blocks while its successor caught up. It alone survived a restore,
the owner's key had ended, and the confirmed writes in those blocks needed `--trust-tail`.

**Cause.** The notaries give a witness only [the rows that name it](a-key-ended-before-recover.md) among the first three holders. They cannot know what any other has.

**Fix.** The owner does know. It sends its own certified row to each witness that answers and is not named. A released witness gets the next row too, after the few blocks that lead to it,
since no seal need have the block with which its copy ends. The witness checks the certificate, so a thief of the owner's key gains nothing, and saves the row for the survey.

| not taken | why |
|---|---|
| The notaries send a row to all nine holders | A former witness stays listed for good, and the later rows would displace the one that its copy reaches. |
| The witness fetches a whole seal | That is every 12 s on 2,400 nodes, and the log has gone on by then. |

**Test.** `a_witness_has_the_proof_of_the_blocks_that_it_took_while_it_was_replaced`, which was expected to fail before.

**Cost.** One certificate is checked and one file saved for each seal while a log has more than three witnesses. Release 0.4.0 drops the message.
A spare that is shed under overload gets no further row.
