# A correct owner was called a liar for a page of its other branch

**Found by** the test of sequences (`720389 compact:6 rebuild:6 quarantine:7 restore-leaving-it-down:7`). A `get` that read a left branch named its owner for `false-reply`, with evidence that checked.

**Cause.** An owner signs that each page of its reply is under the head that was asked about. But a request for notes starts at a hash that the asker gives, here from the sealed row.
The store serves every branch by hash, and the left one had another page under that id. Any asker could have done that to an owner with two branches. A loss notice has the root's id, and would have done the same.

**Fix.** The owner signs only if each such hash is under that head. Otherwise its reply is unsigned, like a witness's.

**Test.** `an_owner_that_serves_two_branches_is_no_liar`, which failed before. The case of the loss notice was found by reading, and has no test.

**Cost.** One more lookup for a request for notes.
