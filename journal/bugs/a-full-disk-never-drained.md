# A full disk never drained into the archive

**Found by** an independent test of the operator's tools: `admin_full_disk_never_drains_to_archive`.

**Cause.** A keeper saves a stub of 0.4 MB before it deletes a file, and a full disk has no room for that.

**Fix.** It then makes an empty stub, which takes no block, deletes the file, and fetches the stub's content from its own catalog in the archive. A stub that cannot be read is now fetched again too.
A reserve was not chosen: the recorder retries four times a second, and would take the room first.

**Test.** `a_full_disk_leaves_its_files_to_the_archive_and_fetches_their_stubs_later`.

**Cost.** Until the content is back, a question about that file takes two more requests.
