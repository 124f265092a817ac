# Open: answers that lack a cause or an effect

The tests are in `crates/check/tests/lies/causes.rs`, and are expected to fail.

| what is missing | test |
|---|---|
| Under rules with a loop, `why` does not show a change that altered no message on the way to the key, such as the withdrawal of an unused fallback. | `known_issue_under_a_loop_a_change_that_no_message_showed_is_missed` |
| Under such rules, `effects` can lack a change that depends on the input, but that another one set off. That was 2 of 3,850 seeded stories. | `known_issue_under_a_loop_effects_miss_a_change_that_another_set_off` |
| `why` does not show a paused node that only kept a better offer from arriving. | `known_issue_a_better_offer_that_never_came_is_not_explained` |

No record on the way to the key points to any of these. Finding them means running the rules of every node that the key could depend on, which for a route is the whole fleet,
and any node that is down would then make every `why` partial. That was not tried.

A key that rests on a choice, or on a link that reset during the burst, is not rerun at all, so a change that cancels out can still be named there. No story covers that.
