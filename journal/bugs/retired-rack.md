# A retired rack took a log with it

**How it showed.** A node and its three witnesses were retired in turn and then stopped. No node that stayed had its log.

**Cause.** A retired node was cut off at once, and witnesses replace a gone owner's copies only after 20 s.

**Fix.** `retire` asks who has each log that the node keeps, and waits until two nodes that stay have all of it. It refuses after 48 s. A rack that is
already dead has to be retired all the same, so a retired node may still connect to hand over its copies. It can ask for a seal, offer a log and
serve blocks, which are checked against the seal. It can fetch nothing.

**Tests.** `a_node_and_its_witnesses_are_retired_together_and_its_past_stays`, `a_dead_rack_is_retired_and_hands_over_its_logs_if_it_comes_back`.

**Cost.** Retiring a third neighbour in a row waits about 25 s, or as long as the copy takes. Whole copies are their keepers' word.
