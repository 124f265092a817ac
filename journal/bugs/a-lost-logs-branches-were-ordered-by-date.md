# The branches of a lost log were ordered by date

**Found by** reading, and listed as open.

**How it showed.** A fleet is restored with its clocks behind, and recovered. A node's whole log is then lost, and keepers have parts of both branches.
`accept-loss` took a key's value from the abandoned branch, whose dates were later. Its snapshot could even hide all of the sealed one.

**Cause.** With no page that links either branch to the sealed head, blocks were ordered and pruned by their dates alone.

**Fix.** They are ordered by era first, which each block's signature covers.

**Test.** `of_two_branches_that_nothing_links_to_the_sealed_head_the_later_era_wins`.

**What is left.** Two branches of one era are still ordered by date. They come only of a restore that was neither marked nor recovered, and [nothing on them tells](../decisions/restores-that-no-disk-shows.md) which was sealed last.
