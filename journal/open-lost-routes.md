# Open: a lost selection among routes can list a cause that does not matter

`r-0` and `r-1` both originate a prefix, and `r-2` reaches `r-1` more cheaply through `r-0` than directly. `why-not r-2 'route(PREFIX, r-1)'` lists what the
winner rests on and the loser does not. That includes `r-0`'s origin, although the way through `r-0` would win without it. In seeded stories, this has not
kept a change that alone cures the question from being named.

[Trials](why-not-missed-a-better-rival.md) would leave it out. They are not made here, because they would read the whole fleet for a question about two
paths, and one dead node anywhere would make it partial. A replica that stops at nodes whose routes the edit cannot reach might do.

Test: `known_issue_a_route_is_not_lost_to_an_origin_that_another_would_replace`.
