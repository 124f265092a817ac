# A passing read error got a sound node named for lost data

**How it showed.** An independent tester of the core gave a node's reads `EIO` for half a second during a `get`. The node signed that its log was damaged, and `status` listed it under `LOST` for good. `audit` was clean.

**Cause.** The store takes an unreadable block for a damaged one, so that it is fetched again. It also gave `Unread::Wrong` for it, which the node signs for.

**Fix.** Such a page is `Unread::Missing`. The repair is as before.

**Test.** `a_page_that_could_not_be_read_is_missing_and_not_wrong` in `store/tests/log_store.rs`.

**Cost.** A node with a bad sector is not named. Its log and its metrics still show the errors.
