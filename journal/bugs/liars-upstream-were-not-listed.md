# Proven liars upstream were not listed

**Found by** reviews of the smaller answers, before 0.4.0.

**How it showed.** `get`, `history` and `effects` traced a route through a proven liar, met no lie, and did not mention it. Its lie was before the window, or about another key.

**Cause.** `known_liars` had only the nodes whose records an answer shows.

**Fix.** It also has each node that a value was traced through, whose state was checked upstream, or whose sends a fold skips. So no fold or window hides a liar that a witness has proven.
A peer that was only asked what it had sent is not listed: a hub always has a liar among those.

**What a question does not look for.** It finds a lie only in the keys and times that it rests on. To find any lie in a log that it opens, it would have to replay 30 days of that log.

| lie | why it is left to witnesses |
|---|---|
| Before the window | What still stands of it is checked when it is used. The rest has no part in the answer. |
| A false tick | To read the records would not help. The liar can give them the tick's date. |
| On a dead path beside a why-not | Those logs are not read, and the cause is the same without that path. |
| On a trail to a lead that is not needed | That trail is not read either. |

**Test.** `a_liar_upstream_is_listed_however_old_its_lie_and_one_beside_the_way_is_not`.

**Cost.** An asker that first learns of such a liar reaches its verdict twice. The saved answer carries the evidence.
