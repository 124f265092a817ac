# `why-not` gave a gap where a rule would cite too many causes

A rule that would cite over 262,144 records gives nothing. For an `every` over 131,072 rows, `why-not` had a gap and did not name that limit.

The rules did report the limit, but as an ordinary failed condition. The search then looked for earlier values and retractions among all those rows, and ran into its own
limit of 100,000 changes. A window that held the rows' insertion did the same. If partners were missing as well, those were blamed, although to give them would not help.

The limit is now an obstacle of its own, `Obstacle::TooWide`, and is tested for first. Nothing that is put back makes a group smaller, so such a way is not searched further
and has no trials. A window with too many changes to visit is replayed, and its end is explained.

Test: `a_rule_that_would_cite_too_much_is_explained_by_that_limit` in `lies/limits.rs`.

Cost: a failed `every` is counted once more.
