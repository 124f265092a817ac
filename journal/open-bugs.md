# Open bugs, leads and untraced failures

[Known issues](../docs/known-issues.md) has the bugs that were shown. This has their seeds, and all that is only suspected or was not tried.
`sim S` is `inquest lab simulate --trace --runs 1 --seed S`. `rr S` is the judge of random rules with `INQUEST_SEED=S INQUEST_QUESTIONS=1`, and `rr16` adds `INQUEST_IDLE=16`.

## Seeds

| seeds | what breaks |
|---|---|
| `sim` 20000002444, 20000002526, 20000002548, 20000002692, 20000002712, 20000002742 | `recover` doubts a sound log, in 8 of 446 runs. Untraced; probably the survivor that was down during the restore. |
| `sim` 20000001461 with `--lie random` | A large answer misses a liar that a small one names. |
| `sim` 20000000669, 20000001413, 20000002085, 20000000581 with `--lie random` | A partial answer verifies too much; leads differ; a verified reset that the judge cannot link. Untraced. |
| `sim` 20000002028, 20000000222, 12000002272; 20000002701 with `--lie random` | A gap with no cause. Untraced. Seed 21000 of the test of every verb showed the last kind once. |
| `sim` 12000001894, 20000000248 | The gap "readmission notes no end". Probably the judge lacks that cause. |
| `sim` 6600000152, 6600000272, 6651200028, 6651200052, 20000002579, 20000002831 | Did not end on busy cores. |
| `rr` 96000961, 97000967, 25000000395, 25000000986; `rr16` 612010228 | `why-not` has a wrong outcome, a bystander or too few causes. |
| `rr` 25000000662, 25000000941, 5120000087; `rr16` 24000000769 | `why-not` has a bystander. In no test. |
| `rr` 97000260, 20008002434, and the cases in `counterfactuals/known_issues` | Other verbs have a bystander or omit a change. |
| sequence `2578 wipe-keepers:3 restore-behind:2 damage:2 rotate:2 recover-naming-one:2` | A silent loss. |
| sequences `2177 quarantine:9 restart:1 retire:9 restore-notaries:9 damage:9`, `3065 quarantine:2 restore-behind:4 damage:2`, `3128 quarantine:5 restore-beside-stale-disks:7 restore-beside-late-disk:8 damage:5`, `47140 damage:3 restore-beside-late-disk:4 retire:3`, `47175 damage:3 restart:3 restore-beside-late-disk:4` | A gap that cannot fill says `retry`. |
| sequences `2405 retire:8 wipe-keepers:6 rotate:6`, `2637 recover-with-times:7 damage:0 restore-beside-stale-disks:9 rebuild:0`, `413 rotate:0 restart:3 rebuild:2 restore-beside-late-disk:0 wipe-keepers:0 rotate:0` | A write needs `--trust-tail`. |
| sequences `2442 wipe-keepers:6 retire:6 restore-beside-stale-disks:7 quarantine:5 wipe-keepers:4`, `47427 wipe-keepers:0 restore-one:1 replace-disks:0 racks:0` | The manual leads to no ready fleet. Untraced. |
| `tools.history run --nodes 10 --seconds 100`: 5120013, 5120004 | `get` at a liar has a gap for an earlier loss, untraced; a gateway's false gap after a total loss. |
| the same: 88200, 88212, 88202, 88204, 88100, 5120001, 5120012 | Probably mended, and not rerun. |
| `lab bench incident` on 300 nodes, 831462 | On a busy host, 15 of 200 questions were refused and the median was 1.9 s, against 62 ms under 0.4.0. Perhaps a regression. |
| promise check 510737871 | Not rerun: a false cost with no liar named after a backup, and a horizon 20 s behind after all notaries are restored. |
| promise check 771203 | The horizon stood for 46 s. Probably mended in `congestion.rs`, and not rerun. |

## Read or seen once, and not attempted

- Data: the era for a running node's lost end may hide an earlier restore. A forgotten later backup may stay hidden if a second restore follows. Idle nodes wrote 40% more bytes than at 3682a922, once.
  `audit` reads nothing if its window begins in expired time. An emptied notary reports a false margin.
- Answers: a false tick and lies behind leads go unnamed. An expired signature turns an answer partial. An offline `rotate` still clears a liar. A later retirement stops a why-not from checking that peer,
  and trials outside why-not still take in later rules. `why` gives no lead to a withdrawal at a silent node. `effects` stays partial beside a retired neighbour. `why-not` of a stale choice lists healthy replicas after the true cause.
- Availability: a lying keeper holds up a restored node, and a lying leader can leave out the notes of a few nodes. A check of a time that may be real or the cluster's takes a refusal for ambiguity.
  `status` can give a horizon 0.3 s earlier than the call before.
- Feeds: `get` shows a cut AS path with no mark. A late tap guesses a session's families. BIRD's `configure` with another file is not seen. A route that arrives with 65535:6 was missing from `route`,
  and under FRR's `graceful-shutdown` one had local-pref 0. Dask's `why-late` counted a later move of a result as a wait. nginx's default limit of 1 MB breaks the page's export of a large answer.
- Judges: none checks that a burst about an address was ever its longest match. The test of damaged lines takes a lease's `since` from the parser. Three that accept more have had no second reader:
  `has_left_unsealed` in `tools/history`, `may_be_overwritten` in the sequences, and "names no cure" for random rules.

## Sweeps that are owed

| sweep | run so far, on changing builds |
|---|---|
| All sequences of four steps, and 5,000 seeds | All of two steps, 3,900 of 29,791 of three, and 2,900 seeds |
| 20,000 simulator seeds | 9,169, of which 43 broke |
| 200,000 random questions, with observed tables | 110,000 without those, of which 31 were wrong |
| 50 history runs in a row | 14, of which 7 failed |
