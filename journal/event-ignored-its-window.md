# `why --event` ignored a window

**How it showed.** An independent tester gave `--at` beside `--event`, and it made no difference.

**Cause.** An event has its own time, and nothing refused another.

**Fix.** The command refuses the two together. The API still ignores the window, since the web page's links from a timeline carry it.

**Test.** A row of the table of mistakes in `inquest/tests/incident.rs`.

**Cost.** A script that gives both now exits 2.
