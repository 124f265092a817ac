# A question about an instant in the middle of a tick took quadratic time

**Who found it.** A run of CI on a clean clone. `public_data_real_updates_on_a_real_network_match_the_oracle_and_a_dropped_link_is_found` said that a route still differed from the oracle after 90 s.

**How it showed.** The routes settled neither late nor never: in the run that we traced, the last changed about half a second after the last write. The test asks `get` of 40 nodes about one instant,
and its first instant comes some 20 ms after that write. Each such `get` took 20 s on four cores, against 0.7 s for a quiet instant. So the first pass used up all 90 s before it met a node that had not settled then.
With 3,000 routes in one tick, the answer had a permanent gap: "its part is too large to follow".

**Cause.** A node upstream owed a send at that instant, so its sends were replayed from the start of the block. That replay was quadratic in three ways.

1. A change of `route(P)` affects `advert(_, P)`. That is no single key, so all of the followed `advert(r-2, _)` was worked out again at each step.
2. Every send that was owed was compared again after each step, although it can only fall due at a flush.
3. Each send that was owed at the start searched back for the same flush.

**Fix.** A step marks only the key that both patterns match. Owed sends are compared when a tick may end. The flush is looked up once. The routing test is unchanged.

| `check` of the saved slow answer, debug build | CPU |
|---|---|
| before | 12.7 s |
| with the second fixed | 3.5 s |
| with all three | 1.3 s |

**Wrong guesses.** That overload had reset links: there was no reset. And that the second cause was the only one.

**Test.** `a_state_is_checked_while_a_node_upstream_is_in_the_middle_of_a_large_tick`. **Cost.** None.
