# Askers read losses from the roster and the seal

**Problem.** Whether an answer was complete depended on lists that the asker collected. A gateway could leave one out, three notaries that had not heard of a loss ruled it out,
a lone witness could rule out nothing, and a thief of a replaced key could add one. Each had a test that was expected to fail.

**Decision.** Under roster format 3 a gap for lost writes comes only from `Row::lost` and the roster's doubts (`check/src/losses.rs`). `changes`, `audit` and `status` use the same source.
The wait of 12 s after a rollback, the second round of asking witnesses, and hearsay about rollbacks are deleted.

| question | chosen | what lost, and why |
|---|---|---|
| Whose doubts apply to a proof? | Those of its own roster version, and of the checker's latest | Its own alone: a gateway picks that version. The price is that a true saved answer from the lost history becomes `UNSURE`; its bytes do not show which history it is of. |
| Does an admission still travel as evidence? | Yes, but it only names the node | The row alone: scripts read `faults` for `lost_data`, and a fault needs its node's signature. |
| A lookback that begins among lost blocks | That log gets a shorter lookback | A floor of 0, as after a total loss. The serving node must find the same floor, and has no row, so that needed a new field in every request. |
| Time that expired before the retention was raised | A permanent gap if a page is missing, by the end that the raising version notes | Exit 6: downtime expires nothing, so the data may still be there. A sealed span: keepers also expire the logs of dead owners. |
| No notary in reach | Exit 5 if any other node replies | Always 5: a cluster that is down must stay an error. |

A raise of the retention that was signed with no seal in reach notes no end, so its gap still says `retry`.

## Rollbacks in random runs

No random run had ever lost a seal. Now a quorum goes back to a backup amid new rules, rotations and quarantines, and in four runs of ten it seals a second history first.
The judge had to learn three things. A lost confirmed write must lie in a listed span, and must be back if a sound disk had it. Answers from a lost history cannot be held against the final logs,
so they are only compared with later complete ones. And an event id of the lost history names another record afterwards (seed 4500000102).
