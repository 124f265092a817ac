# Open: what restored notaries and founders still break

An independent test of the fixes found these. The first six were staged on real processes, mostly once, and each has its script in
`tools/known_issues/`. No fix has been tried. Paths are under `crates/`.

| script | where | fix to try |
|---|---|---|
| `old_notary_backup_erases_state`: the backup is older than retention, so a healthy node's row goes back to a head that it has expired. It goes on from its restored witnesses' old blocks, without a confirmed write. | proto `copies/recovery/descent.rs`, `copies/recovery.rs`; seal `notary/canvassing.rs` | Go on from no base that is older than retention. Never cut an own log that only lacks expired blocks. |
| `rollback_denies_retired_write`: a restore of the notaries loses a retired node's last row, and `find` denies its write. | check `verdict/members.rs`; seal `ledger.rs`; proto `node/rollbacks.rs` | Take its row from a certified lost seal, or else keep it as a gap. |
| `rollback_blames_restarted_node`: a node that only restarted between the backup and the restore admits a lost span. | proto `node/rollbacks.rs` | Admit nothing if the log has the node's own row of the lost seal. |
| Only read: a liar that names an allowance before any send fixes its floor at 0, so a correct source is cut off at a quarter of the state. | proto `recorder/allowance.rs` | Take one only from a peer with standing sends. |
