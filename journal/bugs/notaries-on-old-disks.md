# Notaries on old or empty disks

**How it showed.** With a quorum of notaries restored or emptied, heights got second seals, or the cluster was founded anew. Sealed writes
went, complete answers changed, and nodes that had never failed were not sealed again until the old height was reached.

**Cause.** A starting notary asked only the other notaries where they stood, and they had come from the same backup.

**Fix.**

- Every node saves its row of the latest seal, with the certificate. A starting notary asks all notaries and 64 nodes, and votes only
  when all have answered, or 2 s after a quorum has. A notary with no seal at all waits for every active notary.
- A notary that is shown a later seal fetches it. If nobody has its table after 3 s, the notaries *skip*: the next seal follows that
  seal's height, time and horizon, with the rows of the latest table that they have. Nodes then offer their logs again.
- Two excerpts that no one history has are a proof, which every node saves and passes on. A node whose log goes from before the lost
  horizon straight to a later start admits that span, which is a permanent gap.

| option | verdict |
|---|---|
| Every node keeps the whole seal | Over a gigabyte a second at 2,400 nodes. |
| Wait for every node | No fleet could start with a node down. |
| Each notary skips on its own table | One that then took a better table could not check a header that it was locked on. So the leader sends its table along, and a notary with a later one only objects. |
| A gap for all nodes | Most lose nothing, and their answers can be complete. |

**Wrong guesses.** The first seal after a skip took new heads at first. Then no surviving node's row went back, and nobody had a proof.
Counting only active notaries toward the quorum of answers stopped a handover from retired ones. And waiting for a quorum of answers stopped a rolling
upgrade, since release 0.2.0 gives none; its greetings now count.

**Tests.** `crates/seal/tests/rollbacks.rs`, and `notaries_on_old_or_empty_disks_seal_no_height_twice_and_lose_nothing` in the simulator.

**Cost.** One more sync a second on each node that is no notary. A restarted notary does not vote for up to 2 s while a node is down. A new cluster has no
seal until all its notaries have started. A skip takes 3 to 5 s.

**What is left.** After a skip, a liar can replace the part of its own log that the older table lacks, which [is then a gap](liar-replaced-its-past.md). A node that is down for good keeps its older row, or
none if all tables were lost. A node that was merely down at the lost horizon admits a gap too. A backup that is newer than that horizon, about 2 s before
the last seal, shows none.
