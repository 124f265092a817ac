# A rebuilt node was called a liar

**Found by** an independent test of the operator's tools, on 0.6.0.

**How it showed.** A node hid a change from its index, and was quarantined, rebuilt and readmitted by the runbook. The new process never lied. Yet `get` showed a route that nobody originated,
and `status` listed it under `LIARS` with evidence against the new key. The runbook could be repeated without end.

**Cause.** A readmitted node went on from the log as after any restart. Its heads committed to the liar's index and notes. Only false derived tuples and sends ended, because each roster version evaluated every key.

**Fix.** Each thing that a liar can leave behind now has its end.

| left behind | what ends it |
|---|---|
| A false derived tuple or send | The version that readmits the node evaluates every key, as before. |
| False notes | A readmitted node begins a new chain of notes. |
| A false run, directory or snapshot in the last epoch; a tuple that fits no table; a belief outside its session or hold time | The node audits the last epoch before it starts. If that fails, it logs `Lost` and gives its inputs again. |
| A hidden record or a false copy from an earlier epoch | The snapshot is the state. `unindexed` and a false copy do not hold after a readmission if they held before it. Witnesses start their replay again from the snapshot. |

**Options.** A start from the inputs at every readmission is simpler. But it would cost a node whose key was only stolen its choices and the authors of its inputs.
Mending the index with lawful records works only if all lookups agree on the false state, and a liar need not see to that.

**A wrong guess.** At first a page that could not be read counted as a false state. A node on an empty disk lacks the blocks before its first record, so correct logs were cut. Now only a flaw that is shown counts.

**Test.** `a_readmitted_node_answers_for_no_lie_of_the_one_before_it` has five liars, each with and without a later snapshot. It replays the successor's blocks, and tries five claims about every record of the liar.

**Cost.** One more reading of the last epoch at a readmission. Questions read that log in place of its notes from before.
A start from the inputs is an admitted loss, so `status` names the node for `lost_data`, although no write is gone. Askers know no other way in which a state starts empty, and they need the gap.
A witness of 0.6.0 keeps its replay, and so may still accuse the new key of a record that was hidden before the last snapshot.
