# `get` listed an invalid input, and named nobody

**How it showed.** A sweep of the simulator found it in seed 2330003004. A liar logged a `link` whose value does not fit the table. `get` listed it as `invalid(…)`, in a complete answer with no fault.

**Cause.** A list is checked by a replay, which compares derived tuples with the rules and beliefs with their senders. An input is the node's own word, so nothing looked at it. Only a vertex was held to its table.

**Fix.** The replay of a span validates the inputs and choices under the keys that it is about. One that does not fit is proof of the offence `does-not-follow`. The node is named only if that claim holds.

**Tests.** `an_input_that_does_not_fit_its_table_names_its_node_in_a_list`, for `get` and `find`, and the seed.

**Cost.** One validation for each such record, and no further reads in a true log. It was not measured.

**Not checked.** A list with a valid input that a liar logged under another kind of cause.
