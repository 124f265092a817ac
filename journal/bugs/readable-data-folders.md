# Data folders that everyone could read

**How it showed.** Outside systemd, a node's data folder had the default mode, so any user of the machine could read four logs. `accept-loss` also printed a node's text as it came.

**Fix.** A node sets its folder to mode 700 when it starts, or 710 if its socket is inside. The text is escaped.

**Test.** `other_users_of_the_machine_cannot_read_a_data_folder`.
