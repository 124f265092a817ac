# A false cursor inside a cell

**Found by** a sweep of simulator seeds: 20000001461 with `--lie random`.

**How it showed.** A liar altered the `sent_at` of one receive in a batch. A step later in that batch named the liar when it was checked by itself, and passed in a cell.

**Cause.** In the middle of a batch, a link's cursor comes from the last receive, of whichever key. A cell read one cursor for each commitment, and so took those in between on trust.

**Fix.** A cell holds the cursors at all its moments against one another, and against the receives in its accounts. If they rise in step, the check at the batch's end implies
each earlier one. If not, the steps that rest on that link are checked one by one. This accuses nobody.

To check the batch's hash would also do, but reads every receive of a batch that may have thousands.

**Test.** `a_cell_meets_an_altered_receive_of_another_key_in_its_batch`, which was a known issue. `no_shift_of_a_receive_and_no_input_inside_a_batch_makes_cells_matter` tries 72 such batches.

**Cost.** Up to two lookups of a link for each moment and each receive of a cell, mostly in pages that it has read.
