# The slowest why-nots, and one that covers the fleet

**Problem.** Of 999 why-nots on 1,000 recorded nodes (`lab bench cost`, seeds 706, 11 and 12), 12 took the gateway over 150 ms of CPU, and 3 over 15 round trips. The worst took 1.7 s and 127.

**Roofline.** As [before](why-not-along-one-path.md): 3 round trips and about 13 logs for one cause, and one more log for each further filter.

## Each change's own gain

Single runs on a machine that was loaded ten times over. Trust the counts more than the times. Each question met only the change in its row.

| question | change | before | after |
|---|---|---|---|
| A withdrawal, beside a dead path of 128 hops that a liar keeps alive | A refused value is not followed if its source has gone and there is no other. | 1,701 ms, 127 trips, 629 vertices | 16 vertices, and no longer among the ten slowest |
| A lost selection whose old cost a liar had made up | No planner, and no trials of what was only set up. No input gives such a value. | 505 ms | 119 ms |
| A withdrawal, where the origin's peer had made up the cost | The path is followed without the cost. It had followed what ended the route, through a hunt. | 24 trips, 42 vertices | at most 7 trips, 12 vertices |
| A region behind 124 filters | The model says which belief a route rests on. The rules had been run again at each hop, for all peers of a hub. | 384 ms | 217 ms |

After those, 5 took over 150 ms, all behind 70 filters or more, and none took over 11 trips. The nominees' trials are also kept between tries now.

**What it gives up.** The liars along a dead path are no longer named by this answer, since their logs are not read. Its cause is the same, and it has lost three leads that were bystanders.

## Beside a log that cannot be read

Both were met with `incident --silence-quarter` on 64 nodes.

| was | now |
|---|---|
| A better origin was cut off by a gap. The winner's oldest link was the only cause, and the gap was "in the background". | The cause is not established, the gap is on the trail, and the origin is the first lead. |
| Only 6 of 41 answers led to a withdrawal behind the gap, and they took up to 16 s. | The notes say who withdrew the prefix, and that record is a lead. What ended the route is not followed. |

## `absent`

It asked about a prefix that nobody had, and expected two vertices. Its answers were all partial on clusters where `incident` had run first, which kills nodes. A dead node may have begun to
originate the prefix, so "never originated" cannot be established. On 20 nodes the same question is complete, also beside a node that withholds its log, until one node is killed.

It now plants an origin that filters the prefix from every peer, and asks at the furthest node. No other log has the prefix. Each filter that keeps the route from a path of correct nodes must be a
cause or a lead, whatever gaps there are. On 48 nodes with 4 liars the worst of three took 157 ms. It was not run on more.

## One runner

Trials and the planner already run in the one model. What was left is the rehearsal, which runs one node's rules on the rows that an absence read.

- Its search for an earlier value that would pass a condition is deleted. The trials find those.
- The rest stays. The judge's examples pass without it, but it lets a plain withdrawal be answered with no model and no further log. Without it, each would get the trials and the planner.

## Mending the model after an edit

Behind a failed condition, each input is tried, and the rules' ways are then read at other nodes than the asked one. Each trial searched for the asked node's route alone, which wiped all other routes,
and the read then worked them all out from nothing. `Model::mend_at_once` has such a trial mend only the routes that its edit reaches.

| on 2,400 nodes | searched | mended |
|---|---|---|
| 100 cut links, each followed by a read of the whole model (`measure_one_prefix_on_2400_nodes`, a test build on a busy host; median and least of 101) | 657 ms, 390 ms | 4.1 ms, 2.7 ms |
| The gateway's time for the two slowest why-nots of a fleet, in the study that proposed this | 5,780 ms, 1,080 ms | 730 ms, 220 ms |

A third of the seeds of `it_ends_as_a_model_that_follows_every_message_does` run in this mode, against a model without shortcuts. The digests of that study's 511 answers stayed the same.

## What is left

- A lost selection reads 50 to 280 logs, for the peers of the winner's path. A liar there could be ignoring a better offer, so they cannot be left out.
- A region behind 100 filters reads 190 logs.
- In a fleet of up to 16 nodes, every absence is replayed over the whole window. For the hottest prefix at 8,000 events a second that took up to 4.6 s of CPU, against 0.15 s on 32 nodes.
