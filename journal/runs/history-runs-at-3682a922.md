# History runs at 3682a922

`tools.history run --nodes 10 --seconds 100`, on a release build, with the seeds from 5120001 in order, once each. They had three cores of a busy machine,
and other tests shared those during 5120005, 5120006 and 5120009 to 5120011. Of 14 runs, 7 failed. None lost a confirmed write or called a correct node a liar.

| seed | check | what happened | state |
|---|---|---|---|
| 5120001, 5120012 | `copies_stay_within_six` | After `damaged-backlog`, the owner started again. About two seconds later three spares got copies, although its witnesses ran. The first guess, that busy witnesses passed for silent, was wrong: they refused a first block that keeps the log's time. | That cause has since been fixed. These seeds were not run again. |
| 5120004 | `gaps_fill_after_healing` | After the loss of a whole log was accepted, `why --gateway` had a `retry` gap at a sound node: "the proof lacks its pages". A direct question and a new gateway had none. With a gateway that had cached a part of a lost log, 12 of 15 answers had other vertices than direct ones. A guess: a page that is not yet at hand makes a task end as `Lost`, while the client has all pages at once. | Open. `known_issue_cached_pages_of_a_lost_log_change_no_answer` shows the other vertices. The gap did not recur, in those 15 or in 320 staged cases. |
| 5120005, 5120010 | `gaps_fill_after_healing` | A node went for good just after a partition or a cold start, before it was sealed again. Its last time is rightly a gap. The judge assumed that a log is sealed up to 10 s before its node goes. | The judge was wrong. It now allows that gap only if an outage lasted from that time until the node went, and `status` never showed the time as sealed. Both records pass. |
| 5120006 | `gaps_fill_after_healing` | `effects` left a message in flight unverified, with a permanent gap for sends that were lost 27 s earlier, in another session. The receiver was down, and still held that session. | Open: `known_issue_a_message_in_flight_on_a_new_session_needs_no_lost_send`. |
| 5120013 | `gaps_fill_after_healing` | A `get` at a liar, about a time 20 s after the whole loss of another log was accepted, had a permanent gap for that loss. One of the liar's lies is `keep-after-reset`, so it may have held a route from the lost time. | Open, and not traced further. No test. |
