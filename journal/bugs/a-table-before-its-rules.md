# A table that came before its rules was vouched for

**Found by** an independent test of the feeds.

**How it showed.** An application was upgraded seconds before its rules, so a `replace` was refused. Once the rules came, complete answers lacked those rows.

**Cause.** The client forgot a lost table that the node did not list, so that a mistyped name would not end its lease for good.

**Fix.** It remembers such tables, and asks for the list again before it vouches for more time. That costs a connection for each renewal, and only after such a refusal.

**Test.** `test_a_table_that_was_given_before_its_rules_is_a_gap_until_it_is_replaced`.
