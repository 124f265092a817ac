# A full disk never drained into the archive

**Found by** an independent test of the operator's tools: `admin_full_disk_never_drains_to_archive`.

**Cause.** A keeper saves a stub of 0.4 MB before it deletes a file, and a full disk has no room for that.

**Fix.** It then makes an empty stub, which takes no block, deletes the file, and fetches the stub's content from its own catalog in the archive. A stub that cannot be read is now fetched again too.
A reserve was not chosen: the recorder retries four times a second, and would take the room first.

**A second cause** showed when the same case was run with a restart: three of four files stayed. A file is due by a sealed head that the copy has, which was kept only in memory, and a full disk's copies are behind every new seal.
That head is now saved whenever a file becomes due.

**Tests.** `a_full_disk_leaves_its_files_to_the_archive_and_fetches_their_stubs_later` and `a_copy_that_has_fallen_behind_the_seals_moves_its_files_after_a_restart`.

**Cost.** Until the content is back, a question about that file takes two more requests.
