# What hundreds of short history runs found

CI's two history runs failed in about one CI run of three. We ran both with CI's flags, eight at a time on eight cores, on CI's seed and on fresh ones.
A seed fixes the faults and the lies, but not the timing or the questions.

The first 24 runs of CI's seed all passed. So we added 45 s of questions to most runs, and 15% to the time of faults, which a quiet machine fills with one more.
Random windows found nothing either. Windows from a prefix's birth to just after its withdrawal did.

| build, on CI's seed | runs | failed | why |
|---|---|---|---|
| 366b3a75 | 72 | 14 | 10 [a late untaken send](../decisions/causes-of-a-window.md), 2 a false `held`, 1 a seventh copy, 1 a gateway that gave up |
| 83765b54, with the fix for the copy | 72 | 13 | 8 a false `held`, 6 the unrecorded kill; one had both |
| 45f685ae to bf384f1a | 174 | 1 | [a seventh copy](needless-seventh-copies.md) during an upgrade |

That does not yet show a rate under 1%, which takes 300 runs. CI's own failure of `verified_is_connected` never came again, and its record was not kept.

## Fixed

| symptom | cause | fix |
|---|---|---|
| During an upgrade a gateway gave up on a log that four correct nodes served | Two questions fetched the same blocks from nodes of 0.3.0. The slower one found each page in the cache, used none of the reply, and so took each source for useless. | A reply counts if the job no longer stops at the same pages. |
| Seven or eight copies after three notaries were killed | They were one node's witnesses. A last seal that came just after their last word passed for a sign that sealing went on. | The seventh copy needs a seal from after they were found silent. That can cost one seal's time. |
| `why-late` said that a route was `held` for a link's flap, by a time that no vertex showed | The receiver took its end down first. So the route was lost before the hold began, and did not count as one that only comes back. | The loss is compared with when the offer was ready. That record is always a vertex. |
| An answer named a node for `lost_data`, and the same question later did not (P19) | The owner had signed that it could not read a page. A witness served the page, and the answer still listed the `damage`, and so exited 3. | It is listed only beside a gap in that log. |
| A permanent gap at a liar's correct neighbour: they "disagree on what was sent" (P26) | The liar dated a heartbeat before an earlier, true batch. Its log was then compared as of that date, and no claim holds against the true batch. The record has no pages, so this is inferred from its offences and staged. | The proof against the heartbeat settles the dispute, if the receiver shows its signed batch. |
| After a start of the whole fleet, times were refused as ambiguous by 3 to 6 s, with all clocks right | A node's log time stands still while it catches up. It took that for the time of its wall clock too, and so noted that the dates before had been ahead. | It samples the cluster's clock. |
| After clocks had been a minute behind, a restart moved questions by that minute | Until it dated records again, a node reported the lead that it had last saved. | In the same boot it counts on from that date by the uptime. |
| After `recover`, a partial answer verified a send that the earlier, complete one lacked (P25) | A doubt covered the origin's notes. So the trials of a hunt checked more links, and met one more message on its way. Only gaps that can fill kept such a message unverified. Over one staged hunt in 15 showed it. | It is unverified if the trials lack a node's inputs for good, too. |

## The judge

`verified_is_connected` allowed a cause that a rerun found up to 5 s after the burst. For the difference between a window's ends that is wrong: the manual weighs every change in the window,
and `a_change_that_took_over_from_an_undone_cause_long_after_is_named` demands one that came 20 s later. The limit is now the window's end for that one difference, and 5 s for every other burst.
In return `net_change` must lie in the window, alter the value, end with a listed burst, and have two changes of the asked key as its ends. Each condition has a doctored record.

`gaps_fill_after_healing` let a lost tail explain a gap only from the answer's earliest vertex on. But a burst begins after 5 quiet seconds, and the answer has to check those too.
In one run the neighbours held the lost commitments until 3.6 s before a burst. The check now counts the quiet time, and no more.

The fault `damaged-backlog` ends with a kill, which was not recorded as beginning then. A witness that is killed explains a late seal for 20 s, and those had run out before it died. It is now a record of its own.

After `old-quorum`, `recover` gives restored logs the doubts that the manual lists, and the judge took their gaps for violations. No flag of `recover` avoids them once the restored notaries have sealed again.
The fault now records the plan's doubts. One counts only if its node was restored, and was down at some time in it. It explains a permanent gap at that node, in an answer that needs that time, and a file that `check` calls doubted.

## Open, on other seeds than CI's

| check | fault | cause |
|---|---|---|
| `copies_stay_within_six` | `damaged-backlog` | Three witnesses are [slow to give up](needless-seventh-copies.md#left) a tail that its owner has abandoned. |
