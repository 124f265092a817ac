# Two complete answers differed beside a node that ran on unsealed

**Found by** staged races, each asked before and after its last node was sealed. Compared whole, 9 of 8,373 complete first answers differed from the second. One had other root causes, and the rest other untaken sends.

**Cause.** Trials decide whether an unsealed node is a gap, by giving it the inputs that it could have. Four things cleared it wrongly:

| mistake | fix |
|---|---|
| A hidden origin was tried only with no change undone. It can also make a cause of another node's idle change, such as a cut towards it. | It is tried with each set of changes that seemed idle. |
| A belief that was pinned, since its news was on its way, shielded the asked node from all such trials. The trials before the pin decide which logs are read. | While any message is untaken, an unsealed node that is heard is a gap. |
| Behind a link that had been reset it was no gap, although its log, once read, moves the untaken send elsewhere. | It is a gap if a trial rested on it and an untaken send is shown. |
| What its peers believed was taken to show that it was no origin. Its new offer can be on its way. | That no longer counts if the asked value is gone. |

**What stays.** Where the value stands, that offer can still add an untaken send to the later answer. The digest, causes and exit code were the same in the pairs that were read.
Dropping the excuse altogether ends that: no pair of 10,344 differed. But then one node that routes and does not seal makes every `why` partial at the nodes that are nearer to it than to the origin,
which `a_node_that_passes_the_route_on_is_no_gap` forbids. The attempt is to make the last `if` of `Trial::open_to` always true.

The exit code counts vertices outside the digest. These tests compare whole answers, and in none did their statuses or the exit code differ.

**Tests.** `an_unsealed_node_that_runs_on_changes_no_complete_answer`, which was expected to fail, has the seeds.

**Cost.** In these races, up to a quarter of the complete first answers now have a gap with `retry`. Each unsealed node that is heard takes two more trials for each idle change.
