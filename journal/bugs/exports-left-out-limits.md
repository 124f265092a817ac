# Exports left out an answer's limits

**How it showed.** An independent tester of the clients exported an answer with a `LIMIT` line. Neither DOT nor PROV had a trace of it.

**Cause.** The field came after the exports were written.

**Fix and test.** Each limit is a box or an entity, like a gap: `both_formats_say_where_a_search_stopped`. It costs nothing.

The same tester found that the incident guide promised too much: after `readmit`, a saved answer that lists the liar under `KNOWN` exits 3 with the new roster. That is by design, and the guide now says so.
