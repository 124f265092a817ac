# What a feed cannot tell apart

**Found by** independent tests of the feeds. In each case, two histories give the feed the same inputs.

| case | the history that looks the same | what a gap for both would cost |
|---|---|---|
| A best path was heard with `no-advertise` while the tap was down. | No such path was heard. The daemon tells no client of either. | No `get` of `route` would be complete until every session is refreshed, which for GoBGP means reset. |
| A table is first given after another. | The application never has rows in it, as in the manual's example. | A program for 0.4.0 that leaves a table alone would never get a lease. |
| BIRD is configured from another file. | It loaded the same file again. It shows only the time. | Each reload would be a change of `config`, and a guessed cause. |
| A family first appears on a session while the tap is down. | The session lacks that family. Only the OPENs say. | A session of one family would stay blind until it restarts. |

The second has `test_known_issue_a_table_that_is_first_given_late_is_a_gap_until_then`.
