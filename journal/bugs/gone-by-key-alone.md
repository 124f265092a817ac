# `why-not --gone` ignored values, the window and `not`, and stopped at 64 causes

It looked for any removal of the key, even before the window, and followed only the first 64 records that a tuple cited. So it said that a
route stayed when it left, and was clean over a liar in a job of over 31 tasks. What was never held had a verified "kept" vertex.

A tuple now went if a change in the window took away a match and left none. All supports are followed, and so is each absence under a `not`,
as a why-not of its own. What never stood is an absence. The cost is a vertex for every support.

Tests: `reasons/staying.rs`.
