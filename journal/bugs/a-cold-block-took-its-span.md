# One damaged block took the rest of its compacted span

**How it showed.** It was a known cost of [the cold form](../decisions/the-cold-form.md). An independent test of data loss retired a node, and flipped a bit of one block in all three compacted copies. A later write, in a sound block, could not be read.

**Cause.** A cold block is rebuilt from all blocks since its snapshot. Only the rebuilt block can be checked against the signed head.

**Fix.** Each compacted file has XOR parity for each span, and a witness mends a block from that before it asks others. Files that 0.4.0 compacted get theirs at the first start.
A witness that has given up a block of a span says at once that it lacks the later ones, so that a refill goes on below them and `accept-loss` covers them.

| option | verdict |
|---|---|
| Read the inputs of the later block alone | No hash covers them, so nothing would be verified. |
| Correct a single bit by the CRC | Disks lose sectors more often than bits. |
| Keep one copy whole once the owner is gone | It takes 17 core-hours and four times the room, for one copy. |
| **Parity** | Taken. Rows are as wide as the largest cold frame, so the snapshot adds nothing to their size. |

**Tests.** `each_block_that_a_cold_one_needs_is_mended_without_another_copy` and `a_blank_sector_or_slot_in_a_compacted_file_is_mended_and_the_parity_expires_with_the_file`.

**Cost.** One more cold block for each span, which is about a fortieth at the standard load (computed). After the upgrade, a witness reads its compacted files once.

**Limit.** Two faults in the same columns of one span, in every copy, still cost the rest of the span.
