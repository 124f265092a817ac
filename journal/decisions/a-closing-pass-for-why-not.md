# A closing pass for `why-not`

**Problem.** An answer claims to have every change that alone keeps the tuple away, and nothing checked that last. Random questions found such an omission about once in 20,000, mostly under rules that depend on themselves.

| option | cost |
|---|---|
| Mend each seed in the search | The next sweep finds others. |
| Undo every change in the search itself | It would read all logs before the answer is checked, and so add gaps to answers that do without them. |
| A `LIMIT` line from the test of cures | Honest, but the cause is known by then and stays unnamed. |
| **Chosen:** the test of cures finds it, and the answer is built again with it | A trial for each unnamed input, on a model that is loaded anyway. Only an answer that lacks a cause is built twice. If it then still does, it has a `LIMIT` line. |

It mends the seeds 15761000029, 15762000322 and 10173000253. The last is the example `a_change_that_the_search_left_out_is_named`.

It costs older answers a little: one wrong `why-not` of 0.4.0, `rr-21-2f3918`, lacks the pages that the pass reads. It was refuted, and now passes as not searched, with a cause marked.

**Who sets `tested`.** In a `why-not` about an absence, only `test_cures` does: by a cure, by a trial at a deadline, or for what allows a tested choice. Guesses about clocks only nominate, and a nominee that fails is left out.

## Not done

- The pass does not run under plain rules such as a job's, for an address, beside a message that is held up, for routes and the like in a fleet of over 16 nodes, or among over 256 unnamed inputs. There the search's own trials stand, with no line to say so.
- It tries no other values and no pairs. So the seeds 15760000300, 57061000197 and 57062000192 still omit a cause. 5761000336, 57064000240 and 57073000131 still name a wrong one.
- `tested` is still a public field of `Vertex`, which `why`, `effects` and observed tables set in their own places.
- No test adds and drops nominated causes at random.
