# A refill stopped at the first hole

**How it showed.** An independent test of data loss damaged one block in every copy, or restored a fleet so that a log had a hole. It then replaced one disk at a time. All history before the hole was gone, with every `/ready` at 200.

**Cause.** A block is asked for by the hash that the next one names. Below a hole, nothing named one.

**Fix.** [A source shows its last block in the hole, and the tail proves it.](one-meaning-of-whole.md) Copies that 0.4.0 left short ask again every 15 s, and so heal once their sources are upgraded.

**Tests.** `crates/proto/tests/copies/holes.rs`.

**Cost.** Two more round trips for each hole.
