# The silent caps of `why-not`, and its last wrong seeds

**Found by** a review of the checker's constants, and by the judge of random rules.

| bug | cause | fix | test |
|---|---|---|---|
| `--gone` named none of 120 backups. | Over 96 holders were called idle if the tuple stood without all spare inputs. Those included a block under a `not`. | The cited holders are also taken away by themselves. | `many_holders_are_named_although…` |
| `--gone` named a member of an `every` in a fleet with many links. | No holder was tried there, since a cut could take any link. | Where the rules need trials, the cited holders are tried. A tuple that takes a detour counts as gone. | `gone_leaves_out_what_a_rule_only_cites…` |
| Over 24 doubted changes or distant sources were all named, untried. | A bare limit | A `Cap` each | `too_many_sources_to_try_have_a_limit_line` |
| The planner gave up, and a withdrawal or an awaited choice looked like all that was lacking. | The same | A `Cap` | The test of all caps |
| An observed `why-not` with `_` left out the keys behind the last 256 changes. | The same | A `LIMIT` line | `a_search_that_leaves_out_older_keys_says_so` |
| A quota below its use was not named (seed 20000000120). | No guessed value solved a difference. | Standing inputs also get the numbers that solve the asked tuple's failed conditions. | The example `a_quota_that_is_less…`, which failed before |

Each named test fails on the code before. A line for every search that finds no cure was tried first. It was on 1.5% of random why-nots, mostly right ones about tuples that nothing could give.
Guessed values have no line of their own: there is always another number, and the manual says which are tried.

**Cost.** For `--gone` under such rules in a large fleet, a trial for each cited holder, and more for the spare ones.

## Seeds that were the judge's mistakes

- 612060004 and 612220061: the named input is a cure with a number that the story lacks. The judge now tries the numbers beside those that the rules work out, as it did for bystanders. Its own model must still bear the cure out.
- 612070004 and 612160102: the cure takes an idle node, and the judge's model has none. With five real nodes it accepts both, and they are among the examples.

## Still open

In 96000961 and 97000967, choices allow one another round a ring, each with the last one's number plus one. The search cannot work back through `N == M + 1`, so it asks for any value.

## No fix is possible

A dead node that was cut off makes a `why-not` about a lost route partial. Until it is back, it looks the same as one that runs behind a partition and has begun to originate the prefix. Its reset is then a cause.
An answer that called itself complete would gain that cause later: `the_gap_at_a_node_that_was_cut_off_can_hide_a_cause`. Retiring the node ends the gap.
