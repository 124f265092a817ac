# BIRD's configuration was missed or misdated

**How it showed.** An independent test of the feeds, on real daemons found it. A file with an old date was logged before it was loaded. A restarted tap vouched for its last digest while an edit was pending. Included files and `configure undo` were not seen.

**Cause.** The script went by one file's time of modification, and an empty output stood for the saved configuration.

**Fix.** It prints the time of the load as a name and follows `include`. The tap keeps two outputs by name, and is blind if it knows neither. A first version went by each file's ctime, and started processes for each file: a second independent test blinded it with `chmod`, and made it late with 400 files.

**Tests.** `a_name_alone_stands_for_what_was_loaded_then`, and `a_local_pref_and_a_shut_session_are_first_causes` in `crates/inquest/tests/routers.rs`.
