# A destroyed node kept a row that nobody could read

**Found by** an independent test of restores.

**How it showed.** One notary survived, one node was destroyed, and the rest were restored. After `recover`, all of that node's past had a gap that said `retry`, although three restored copies ran.

**Cause.** The plan kept the survivor's later row while any keeper of it was away. A later head proves no block of an earlier copy.

**Fix.** Beside a restored keeper, the plan takes the latest head that a copy has. A disk that turns up later extends the log, as any late disk does.

**Test.** "but others have an earlier copy" in `seal/tests/plans.rs`. That scene had expected the unreadable row.

**Cost.** A node that was only down during `recover` keeps a doubt from the backup on. The plan lists it under `SILENT` first.
