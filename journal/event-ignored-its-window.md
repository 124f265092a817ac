# `why --event` ignored a window

**How it showed.** An independent tester gave `--at` beside `--event`, and it made no difference.

**Cause.** An event has its own time, and nothing refused another.

**Fix.** The command refuses the two together. The API still ignores the window, since the web page's links from a timeline carry it.

**Test.** A row of the table of mistakes in `inquest/tests/incident.rs`. It also showed that an error in the options printed no JSON under `--json`, as the manual promises for every failure. It does now.

**Cost.** A script that gives both now exits 2.
