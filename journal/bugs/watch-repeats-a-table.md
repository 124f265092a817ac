# A watch that names a table many times

**How it showed.** One `watch` line of 400 KB took a node past 2 GiB.

**Cause.** The recorder copied a table for each mention, and for each `watch` line that was waiting.

**Fix.** A subscription keeps each table once, and a connection's next `watch` waits until the last one's state is written.

**Test.** `each_watch_gets_a_table_once_however_often_it_names_it` in `inquest/tests/applications.rs`.
