# The roster outgrew a message

**How it showed.** At 2,400 nodes a version has 545 KB, and the chain travelled whole in a message of at most 32 MiB. No node took version 61.

**Fix.** Nodes and commands send only the changes that the other end lacks, in pages of 4 MiB. The file keeps the versions between the first and the latest as changes. In memory,
versions share their members, duties are worked out when first needed, and a fingerprint of the second format hashes only the changes.
Whole chains still go to and from release 0.2.0.

**Test.** `thousands_of_versions_of_a_large_roster_stay_small`.
