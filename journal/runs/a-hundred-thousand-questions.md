# 100,000 random questions on one build

At `3ad67b1d`, on fresh seeds. **One of 101,726 answers had an unmarked wrong cause.** The aim was none.

| sweep | first seeds | questions | finds | marked |
|---|---|---|---|---|
| Random rules, with resets, new rules and addresses | 57010000000, and the next three millions | 40,021 | 1 | 413 of the 43,966 answers with a cause, in both rows: 0.9% |
| The same with 16 idle nodes | 57020000000, likewise | 10,019 | 1 | |
| Observed tables | 57500000, 57510000, 57520000, 57530000 | 51,686 | 3 | 0.3%. Another 13.5% are partial, beside a blind feed. |

By verb, the marked share on derived tables is 0.6% for `why`, 1.8% for `why-not`, 0.9% for `--gone`, 0.2% for `why-late` and 1.1% for `effects`.
Of a `why-not` about an address, or beside resets or new rules, only the cures are judged. No liar is drawn.

| seed | find | now |
|---|---|---|
| 57013000346 | **An unmarked bystander.** A new value was given in the tick in which a reset link came back, and passed for the end of the flap. | It is marked. The link's return is still not named. |
| 57500518 | `effects` omitted a removal that had been held up. | [Mended](../bugs/the-last-wrong-answers-by-kind.md) |
| 57510211 | `why-late` began a hold of 146 s two seconds late. The limit that began it had been lifted since. | Open |
| 57020000072 | `never_originated`, although a choice elsewhere was a cure. A `LIMIT` line said that the trials had run out of work. | Open |
| 57500284 | A bystander that is marked | Open |

Earlier builds of that day had 76,448 more questions, with six finds. Five were unmarked wrong causes, and are mended. 57000000511 omits a second link whose cost would be a cure, and is open.
5,003 more on a later build had another unmarked wrong cause, 57031000067, and an omission, 57031000268. `3ad67b1d` has both too. The first, a link's return that only undid its reset, is marked since. 13,520 others on later builds had no find. So the true rate is a few in 100,000.

## On real processes

An outside judge with its own model of the standard rules asked 11,572 questions of the same build, in 54 stories. It found no bystander and no omitted cause, and objected to 16 answers.

| answers | objection | verdict |
|---|---|---|
| 2 | A wait of over 3 s between nodes that never failed | The answer is right. The story had dropped that link, and the judge is older than `held` waits. |
| 14 | `why-not` about a route through a retired next hop was `unknown`, with its exclusion as an untested cause. Two were read. | It is now `filtered`. No cure had been found, since nobody had the prefix. Their three stories then gave 803 answers, none wrong. |

All 57 scripted cases on answers and feeds held again shortly before that build, many of them on FRR, BIRD and Dask.
