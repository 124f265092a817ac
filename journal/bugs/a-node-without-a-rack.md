# A node without a rack became a witness of every log

**Found by** an independent test of the operator's tools: `roster add` without `--rack`, in a fleet of one or two racks.

**Cause.** A host without a rack counts as a rack of its own, and each log gets a witness in up to three other racks, whatever their size.

**Fix.** `roster add` refuses to leave the rack out if all other nodes have one. The line of witnesses stays as it is: every release must work out the same one from a roster,
and a rack that the operator does name must have a copy of every log if there are only two.

**Test.** A step of `the_loss_of_a_whole_rack_loses_no_confirmed_write`.

**Cost.** A script that adds nodes to a fleet with racks must name the rack.
