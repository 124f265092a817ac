# Saving a proof unpacked every part

**Found by** the last review of 0.4.0. With `--save`, a client unpacked every page that a gateway had sent in parts, to learn its hash. A page can unpack to a thousand times its size.

**Fix.** Hashes only make the file smaller. Past 64 bytes for each byte received of a log, or at its first damaged page, its pages are saved as they came.

**Test.** `a_proof_is_saved_without_unpacking_parts_that_swell` fails on the old code. `parts_under_another_seal_change_no_answer` covers what the review found untested, and needed no fix.

**Cost.** A log whose true pages are that well packed takes more room in the file.
