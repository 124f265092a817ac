# A restart deleted the log of a node that was long down

**How it showed.** An independent test of data loss let a node stay down for longer than the retention, retired its witnesses, and restarted the fleet. All three adopted copies were deleted, with the inputs that still stood.

**Cause.** A starting keeper takes itself for released until it has found the owner to be down. A released copy expired whole once its tail was old.

**Fix.** That holds only for a retired owner. Any other copy keeps its last snapshot until three keepers vouch for each run of its blocks, and for those that it has aside. A keeper vouches for what has expired on its own disk.

**Tests.** `a_restart_deletes_no_copy_of_a_log_whose_owner_has_long_been_down` and `a_surplus_copy_with_a_hole_goes_once_others_have_the_rest`.

**Cost.** A spare that has blocks of an abandoned branch keeps its copy until they expire.
