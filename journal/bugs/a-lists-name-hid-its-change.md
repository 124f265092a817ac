# A list's name hid its change

**How it showed.** An independent test of 0.4.0 found it. An edit of the community-list TURKEY was no change, and `why` blamed another edit.

**Cause.** The name has `key` in it, and configurations were compared after hiding.

**Fix.** Lines are compared by keyed hashes of what was written, so any change is noticed. Names of policies are shown.

**Tests.** `policy_is_shown_whole_whatever_its_names`, `a_change_of_what_is_hidden_is_noticed` in `crates/tap/src/daemon_config/`.
