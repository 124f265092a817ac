# `why-not --gone` said that a prefix never went, although it did

Asked about an address, the root was the longest prefix at the window's end. If that had gone for a moment while a shorter one covered the address,
the outcome was right, but the verified root was false. The simulator found it with seed 91000379.

The root is now the address itself in that case, with the prefix below it. It costs one more query. Test: `an_address_stays_although_its_prefix_went_for_a_moment`.
