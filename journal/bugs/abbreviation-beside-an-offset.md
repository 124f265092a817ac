# `+0100 EST` was read as `+0100`

**How it showed.** It was a known issue. The developer who fixed it also found that `EST Asia/Tokyo` was read as EST, and that a whole day's zones were never compared.
An independent tester of the clients found that `today 01:00-02:00` was read as one time without the promised note.

**Cause.** An offset was held only against a zone's name, and only with a time of day. The note on ranges was left out wherever there was a date.

**Fix.** An abbreviation must have meant that offset in some zone, then or in the other season. The note on ranges is left out only for a stamp that has a date, and seconds or a `T`.

**What was not done.** To refuse every unknown abbreviation. Mail and Java write some that the database lacks, such as `+0800 (SGT)`. The offset then counts, with a note.

**Tests.** The tables and the two tests of notes in `query/src/when.rs`.

**Cost.** An abbreviation that the database has only with another meaning is refused, such as `+0300 AST`. The error says to leave one out.
