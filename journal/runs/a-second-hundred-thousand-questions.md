# A second 100,000 random questions on one build

At `0382b5c8`, on fresh seeds that were fixed beforehand, after [the fixes](../bugs/wrong-answers-left-by-the-first-sweep.md) for [the first sweep](a-hundred-thousand-questions.md).
**The judges objected to 15 of 100,205 answers on derived tables, and to 11 of 69,700 on observed tables.** Five and seven of those name a wrong cause. The aim was none.

| sweep | first seeds | questions | finds |
|---|---|---|---|
| Random rules, with resets, new rules and addresses | 57060000000 and the next seven millions; 57070000000 and the next three | 60,138 | 8 |
| The same with 16 idle nodes | 57080000000, 57081000000 | 10,022 | 0 |
| With leases and quotas | 15760000000 and the next three millions | 20,027 | 6 |
| Plain rules | 5760000000, 5761000000 | 10,018 | 1 |
| Observed tables, 500 systems each | 57700000 to 57750000, in steps of 10,000 | 69,700 | 11 |
| The outside judge of the standard rules, on real processes and without failures | 57900 to 57935 | 6,924 | 0 |

On derived tables, 844 of the 88,005 right answers with a cause are marked, or 1.0%: 0.7% for `why`, 2.1% for `why-not`, 0.6% for `--gone`, 0.2% for `why-late` and 1.0% for `effects`.
On observed tables 0.4% are marked, and 13.5% are partial beside a blind feed. No liar is drawn.

Each seed below also fails at `4ef9e61f`, so none comes from those fixes. None is mended. The first sweep found 2 on derived tables, but did not draw the range with leases. **The true rate is 1 or 2 in 10,000.**

## Derived tables

| seeds | find |
|---|---|
| 57071000029 | **A bystander.** `why` of a value that came and went names a link over which it only echoed. |
| 57067000305 | **A bystander** in `why-late`. Untraced. |
| 5761000336 | **`unreachable`** names an input whose cure has to drop another of the same table. |
| 57064000240, 57073000131 | **`why-not` names** what no longer stands, and calls a refusal tested that no cure ends. Untraced. |
| 15761000029, 15762000322 | `why-not` omits a change that alone keeps the tuple away. In the first, that is an origin which outbids another on a far path. |
| 15760000300, 57061000197 | `why-not` has a longer cure, and omits one of a single edit: another quota, and an input that a rule of its own reads. |
| 57062000192 | `--gone` omits one of two inputs that each hold the tuple up. Untraced. |
| 15761000197, twice | `why-late` says "no time" of a value that had waited a second for a threshold. What was ready is a count of links, which has no value of the asked key. |
| 15762000136, 57067000025, 57073000281 | `why-not` is `unknown`, although one of its marked causes is a cure. |

## Observed tables

| seeds | find |
|---|---|
| 57700402, 57730048, 57730219, 57740227, 57740288, 57750061, 57750438 | **A bystander** in `why --from`. In the first, it came after the removal, and its trial keeps a block away that would have come back too. The others are untraced. |
| 57700020, 57750276 twice | `why --from` omits a cause. |
| 57740182 | `why-not` omits an obstacle. |

One fix came after this build. `cb7b5710` no longer names a link's return from before the window, which a staged test had caught and no random story did.
