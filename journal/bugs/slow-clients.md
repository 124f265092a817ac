# Slow clients hung a gateway

**How it showed.** Four clients that read large answers slowly left every other large question waiting, with no deadline. 256 clients that uploaded a
byte every 3 s got every question a 503.

**Cause.** A streamed answer kept its question's memory slot until the last byte. An export took its turn before it read its body.

**Fix.** An answer is written out whole, and its slot is freed before the first byte is sent. An upload is read before its turn. Only freeing the slot
would have left the memory of slow transfers unbounded, so each direction has its own budget, past which a large transfer gets a 503. A question waits
at most 50 s for memory, and then gets a 503 too.

**Tests.** `inquest/tests/gateway/slow_clients.rs`, and the unit tests of `gateway/src/transfer.rs` and `query/src/memory.rs`.

**Cost.** Large JSON is no longer streamed, so an answer and its text are both in memory for a moment.
