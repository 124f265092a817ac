# Review of the judges that changed for 0.6.0

A model that wrote none of these changes made this review, by reading only. No test was run, and the edits below were not compiled.
It covers `d6f829a0` to `13bd9a40`. The tests of marked restores have [their own review](review-of-marked-restores.md).

## Weaker without ground

| | test or judge | what now passes | smallest edit |
|---|---|---|---|
| 1 | `counterfactuals/observed/judge.rs`, `grade` | If all gaps are at the blind node, only noise is refused. Any logged bystander passes as a tested cause, and so do faults and unverified vertices. Partial answers are bounded at 20%, but only a quarter of the stories are blind, and pinned seeds have no bound. | Before `Grade::Partial`, require no faults and only verified vertices. Then run the verb's checks for bystanders on the tested causes or effects alone. |
| 2 | `counterfactuals/observed.rs` | Seeds 0 to 39 were judged in full. They now draw noise, so about a quarter get the excuse of row 1, and a quarter a longer delay. | Add `assert_right(&Vec::from_iter(0..40))` beside `judge_seeds(0..60)`. |
| 3 | `observed/judge.rs`, `why_since` | `is_needed` also excuses a standing ground from before the window, even if it is called tested. That was a bystander. | `let is_needed = *own >= self.first && (…)`. |
| 4 | `counterfactuals/verbs/overdue.rs` | A cause with `ran_out` is taken out before the check for bystanders. It need only alter some key in the fleet, so the expiry of an unrelated lease passes as tested. | In `would_matter`, keep only the keys that `past.reach([self.question.pattern.clone()])` has, unless the cause is untested. |
| 5 | `lies/older.rs`, `WRONG_AFTER_ALL` | One answer of 0.4.0 must now be refused. It is partial and lists the blind tap's gap, though not on its trigger path. The story's own test still asks only for a partial answer with nothing unexplained. The change to P12 and P37 allows less searching, and no new refusal. | Empty the list, and put the new check under `since_checker`. Until then the name belongs in `SHORT_PROOFS`, as a known issue. |
| 6 | `when.rs`, `reads_one_time_from_every_kind_of_log` | Each stamp may span 0 or 999 ms, so one with `.000` may cover a second. | Expect 0 for a fraction or a number of 13 or more digits, and otherwise 999. |
| 7 | `lies/earlier.rs` | The wide window begins 1 ms earlier. Nothing asserts any longer that `r-4` is tainted from `before` itself. | Also ask from `before`, and assert that. |

## The other changes

| test or judge | change | verdict |
|---|---|---|
| `choices.rs`, `why.rs`, `effects.rs`, `has_no_bystander` | A bystander passes if it is untested. At most 1% to 6% of a fixed sweep's answers may have a mark. | Weaker, and follows `causes.md`. |
| `has_no_bystander` | A cause passes if a returned cure undoes it. The judge runs that cure, and checks that it needs each edit. | As strict |
| The outcome `unknown` | It passes only if all causes are untested. The checks for omitted causes still run. | Weaker, and follows `causes.md` and P11. |
| `remedies.rs`, `is_past` | An answer about a deadline may have no cure. Cures were not checked before, and its causes still face the check for bystanders. | As strict, and follows `causes.md`. One such vertex excuses all causes, so it could be narrowed to those with the mark. |
| `observed/judge.rs`, the rest | It also judges `--gone` and noise. In a whole answer, even an untested bystander fails. | Stricter |
| `lies/renewals.rs` | The cause is the last renewal, with the tick's time, and no other. | As strict, and follows `causes.md`. |
| `lies/notes/false_notes.rs` | A false cost far from a cut counts as the same input would. | Weaker, and follows the change to P57. |
| `lies/observed/doubts.rs` | It uses the tuple that the tap now gives, and also asserts that another prefix is whole. | As strict |
| `SHORT_PROOFS`, `untraced_fallback` | The same eleven names, and the same label 4 | As strict |
| `bench/judge.rs` | A planned liar counts as one before its order has arrived. It counted as one from that order before. | As strict |
| The lab's writes | They are tried again for 120 s in place of 30 s, and also after `Stalled` and `Interrupted`. | More patient. This is how causes are planted, and no limit of the judge. |
| `sim/promises` | Ids have eras. Needless doubts count only after marked restores. | As strict, but for the doubts, which follow the change to P47. |
| `sequences/judge.rs`, `is_listed_as_unordered` | A write may lose to one of another incarnation in the same era, if `status` lists the key. | Weaker. It is no listed change, but rests on the accepted cost of cases that look the same. |
| `tools/history` | A quorum's restore is marked, and a shorter retention has `--yes`. | Follows the changes to P45 and P47. It no longer plays an unmarked restore of a quorum. |
| `durability.rs` | The damage moves to the block's header, since a write on a sound page is now kept. `losses/pages.rs` covers that. | As strict |
| `deploy/upgrades.rs` | A recovery leads to format 5. | As strict |
| The gateway's guard | Root is refused too. The test of sockets only moved. | Stricter |
| The table of spans in `when.rs` | A whole second spans 999 ms, as the changelog says. | As strict |
| `tap/tests/sessions.rs` | The check for a needless gap now uses the manual's configuration. Without it there is a gap after 7 s. | Weaker only outside the manual's setup, and follows P64. |

## Known issues

Of 60 `known_issue_` tests in Rust, 29 are gone, and one is new. None went without a fix, a mark or a changed promise.
One is neither fixed nor marked: the false cost in notes, which follows the change to P57. These are marked, and not all fixed:

| tests | mark |
|---|---|
| Six of bystanders, in `counterfactuals/main.rs` and `absence.rs` | `tested: false` |
| An earlier false withdrawal | A `LIMIT` line. The lost routes are still left out. |
| Two of writes in two histories | `CONFLICT`, an accepted cost |
| Two of writes under a former key | A gap until `--trust-tail`, which P50 and an accepted cost allow. One plain test now expects that violation. |

## What was done about it

Rows 2, 3, 4, 6 and 7 are as strict again. Row 5's answer is a known issue. Row 1 now refuses a fault; its check for bystanders is still owed.

## The edits after that

Another model read the later edits to the judges of sequences, `why-not` and observed tables, up to `ffb9cb2d`. It found that no silent loss could newly pass, and three checks too loose. All three are mended.

| judge | what passed |
|---|---|
| Sequences | A needless doubt of an added node that had recorded, and was waiting |
| `cures_alone` | Any outcome `happened` |
| The pin of two observed stories | Any kind of mistake, and a bystander whose answer had some other mark |

At `ffb9cb2d`, the 5,000 sequences from seed 56300000 lost no write silently and showed no stale value. One left a write as a gap (56304796).
