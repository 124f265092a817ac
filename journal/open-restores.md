# Open: what restored notaries and founders still break

An independent test of the fixes found these. The first six were staged on real processes, mostly once, and each has its script in
`tools/known_issues/`. No fix has been tried. Paths are under `crates/`.

| script | where | fix to try |
|---|---|---|
| `old_notary_backup_erases_state`: the backup is older than retention, so a healthy node's row goes back to a head that it has expired. It goes on from its restored witnesses' old blocks, without a confirmed write. | proto `copies/recovery/descent.rs`, `copies/recovery.rs`; seal `notary/canvassing.rs` | Go on from no base that is older than retention. Never cut an own log that only lacks expired blocks. |
| `founders_found_again`: the founders of a cluster that has grown come back empty or old, with their first roster, and seal a second history. | node `founding.rs` covers three nodes at most, and `start.rs` only empty logs. | A node that is refused shows its root-signed roster. |
| `rollback_denies_retired_write`: a restore of the notaries loses a retired node's last row, and `find` denies its write. | check `verdict/members.rs`; seal `ledger.rs`; proto `node/rollbacks.rs` | Take its row from a certified lost seal, or else keep it as a gap. |
| `two_histories_stop_sealing`: six of seven notaries, on two histories, seal nothing until the seventh starts. | seal `notary/voting.rs`, `canvassing.rs`, `remembering.rs`: a notary changes history only on a proposal. | Let the canvass return a seal that is later but lower. |
| `rollback_blames_restarted_node`: a node that only restarted between the backup and the restore admits a lost span. | proto `node/rollbacks.rs` | Admit nothing if the log has the node's own row of the lost seal. |
| `stranger_stops_small_fleet`: a revoked key that keeps calling holds up a wiped notary of three. The wait of founders caused this. | node `founding.rs` | End the wait once a peer shows a seal. Count no key that an earlier version lists. |
| Only read: a liar that names an allowance before any send fixes its floor at 0, so a correct source is cut off at a quarter of the state. | proto `recorder/allowance.rs` | Take one only from a peer with standing sends. |
