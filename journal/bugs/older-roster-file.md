# An older roster file let a revoked operator back in

**How it showed.** Nodes ran with a version from their roster file, were restarted with an older file, and forgot the revocation in it.

**Cause.** Only versions that came over the network were saved in the data folder.

**Fix.** A node saves its chain when it starts, and keeps trying if the disk is full.

**Test.** `an_older_roster_file_lets_nobody_back_in`.
