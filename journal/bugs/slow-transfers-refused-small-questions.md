# Slow transfers got small questions refused

**How it showed.** An independent test of the gateway found it. 110 slow downloads, or 16 slow uploads, got a question of 215 vertices a 503, which no metric counted.

**Cause.** Each memory for transfers went to whoever came first. Refusals were counted where they were made, and these were forgotten.

**Fix.** A reply of up to 4 MiB cuts off the largest download if it must. A second memory for small replies would only have needed more slow clients. An upload of up to 64 KiB needs no room, and a client whose request for notes is refused asks for the whole proof. Every 503 is counted as it leaves.

**Tests.** `a_small_reply_takes_the_place_of_the_largest`, `a_small_upload_needs_no_room`.
