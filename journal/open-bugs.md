# Open bugs, leads and untraced failures

[Known issues](../docs/known-issues.md) has the bugs that were shown. This has their seeds, and all that is only suspected or was not tried.
`sim S` is `inquest lab simulate --trace --runs 1 --seed S`. `rr S` is the judge of random rules with `INQUEST_SEED=S INQUEST_QUESTIONS=1`, and `rr16` adds `INQUEST_IDLE=16`.

## Seeds

| seeds | what breaks |
|---|---|
| `sim` 9300001051, 6600000218; 8250001134 with `--lie random` | A large answer misses a liar that a small one names. |
| `sim` 9630000526, 7037337908; perhaps 6600000156, 6600000224, 6600000290, 6600000304, 6600000308 | `recover` doubts a node that kept its disk. |
| `sim` 9410010016, 9410000337 | `effects` leaves out an effect; a verified step hangs only from a false one. Untraced. Both hold under 0.4.0, whose runs and judges differ. |
| `sim` 9410000122 with `--lie random` | A liar's needless renewal in a change of rules is verified, as in 0.4.0. |
| `sim` 9410010418 with `--lie random` | The answer depends on which steps share a cell, as in 0.4.0. |
| `sim` 9410000100; 9410010042 with `--lie random` | After a rollback, an event past the log's end has a gap that says `retry`. |
| `rr` 10000500470, 10000500712 | `why` omits a needed change, or what ended an attempt. |
| `sim` 5100000022 | An answer under a seal of former notaries is refused offline. Not tried on real processes. |
| `sim` 6600000152, 6600000272 | Did not end in 60 s on busy cores. |
| `rr` 612060004; `rr16` 612220061 | `why-not` omits one of several cures. |
| `rr` 96000961, 97000967; `rr16` 612010228, 612070004, 612160102 | `why-not` has a wrong outcome or a bystander. 97000967 and 612160102 are in no test. |
| `rr` 97000260, 612230082, 612180112 | `effects` or `why-late` goes by a value that stood for milliseconds. |
| sequence `21 expire:4 restore-notaries:7 rebuild:7 rotate:6 recover-forgetting:6 damage:7` | A whole log is lost, and `--trust-tail` does not help. Untraced. |
| sequence `229 damage:3 compact:3` | Damage to the last sealed block in every copy loses the log, while `/ready` gives 200. |
| `tools.history run --nodes 10 --seconds 100`: 88200, 88212 | A verified send in flight is gone when asked again. Two staged tries did not repeat it. |
| the same: 88202, 88204, 88100 | Not rerun. The first is probably mended by the fix for a rotation beside a cut; the second is a seventh copy. |
| promise check 510737871 | Not rerun: a false cost with no liar named after a backup, and a horizon 20 s behind after all notaries are restored. |
| promise check 771203 | On overloaded cores, the horizon stood for 46 s after a partition healed. `congestion.rs` wants 8 round trips, and a committee of 7 has 6 peers. |

## Read or seen once, and not attempted

- Answers: a misdated commitment in a cell, a false tick and lies behind leads go unnamed. A third node's unchecked note can excuse a gap. An expired signature turns an answer partial. An event id names another record after a rollback.
  `rotate` clears a liar from `status`. `Graph::slice`, `longest_transit_ms` and `add_dependents_at` still go by later rules. `why` within flapping can name an undone change, and gives no lead to a withdrawal at a silent node.
- Availability: a lying leader can leave out all notes, a lying keeper holds up a restored node, and `effects` of a link that came up can run out of time. An overloaded gateway is slow to refuse beside a large question.
  No test has a false gateway that sends a proof in parts. A check of a time that may be real or the cluster's takes a refusal for ambiguity. `status` twice gave an earlier horizon than the call before.
- Feeds: `get` shows a cut AS path with no mark. A late tap guesses a session's families. BIRD's `configure` with another file is not seen. A route that arrives with 65535:6 was missing from `route`,
  and under FRR's `graceful-shutdown` one had local-pref 0. A `Feed` without a lease repeats batches after its node restarts.

## Sweeps that are owed

All sequences of four steps and 5,000 seeds of them; 20,000 simulator seeds; 200,000 random questions, whose judge has yet to learn addresses and observed tables;
every verb beside every lie through a gateway; 50 history runs in a row; and a test that compares each complete `get` with all three daemons under pauses and kills.
