# Two causes that set nothing off

**Found by** the judge of random rules, with resets and addresses. About half of its finds there were of these two kinds.

| `why` left out | cause | fix |
|---|---|---|
| A link that came back before the news that it then carried. | No trail leads to the new session. Trials had it only within one group of all messages that caught up, which names no record. | After the other trials, the links that came back are taken down again, by halves. For each that the value needs, the receiver's log gives the session, and the sender's log the record that opened it. |
| For an address, what kept away a longer prefix that never reached the node. | Only prefixes with a change at the asked node were weighed. | Each longer prefix gets trials of its own. Under a loop, the fleet's notes first rule out those that nobody had. |

Making each new session a change like any other was considered. A healed partition has thousands, each change costs a trial, and past 4,096 there are no trials at all.

A reset that dropped nothing looks like an idle session that ran out, so the session after it is no cause.
Nor is one in a block of roster formats 1 and 2, whose questions must keep the causes that their releases gave.

**Tests.** `a_link_that_came_back_before_the_news_is_a_cause` and `the_withdrawal_of_a_longer_prefix_that_would_have_come_is_a_cause`, which were known issues.

An independent test of the fix then found that two filters, each enough, were both left out if the longer prefix was also new in the window. Undoing all changes undid its origination too.
Removals, resets and new matches of a `not` are now tried together first (`the_first_of_two_filters_that_each_keep_a_longer_prefix_away_is_a_cause`).

**Cost.** One more trial if a link came back. Without a loop, one more lookup at each receiver, in a wave that is sent anyway. For an address, one more pass over the notes.
