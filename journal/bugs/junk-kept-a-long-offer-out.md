# Junk kept a long roster offer out

**How it showed.** A stranger that left 32 MiB of offers unfinished had every other offer of over 16 KiB refused, for 8 s at a time. Finished junk used up the time that all strangers shared.

**Fix.** The oldest unfinished offer gives up its room, as unfinished messages between nodes do. Offers have no share of time any more. One costs time in proportion to its length, as short ones always did, and takes one turn in the queue.

**Test.** `an_offer_of_any_length_passes_while_junk_holds_all_the_room` in `net/src/offers.rs`. The share of time has none.

**Cost.** A flood of offers can keep the gossip thread busy, and delay each peer's item by one offer.

**What is left.** A stranger that sends 32 MiB while a real offer is on its way, or faster than the node decodes, still displaces it. Nothing tells the two apart before the root's signature on the whole version has come.
That was [fixed later](junk-displaced-a-long-offer.md), with a new form of offer and other tests.
