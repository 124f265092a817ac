# A why that skipped passing offers did not say so

**How it showed.** Where a node heard over 64 passing offers, `why` did not look for what ended the short-lived ones. Only the manual said so.

**Fix.** The answer has `limits`, with a sentence for each search that stopped early, and the screen and the page show them. It is no gap: most withdrawals
in a large, healthy fleet set off such a hunt, and all that the answer lists is verified. A node is named only if an offer was really left out.

**Test.** `a_search_that_skips_passing_offers_says_so` and `a_rerun_of_too_many_changes_says_so`, in `crates/check/tests/lies/causes.rs`.

**Cost.** None.
