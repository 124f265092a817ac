# `effects` passed a liar

**How it showed.** A liar acknowledged a message and dropped it, or logged it without its effects. `effects` was clean, with the message in flight
or the trail ending there. `effects NODE` missed a message about a key that the liar never logged.

**Cause.** Each listed effect was checked, and nothing checked the list.

**Fix.** The keys that each vertex can affect are replayed from its time on, and so is each message in flight at its receiver. A vertex older than ten
minutes is replayed in its own step and in the last ten minutes, and `checked_from` says so. `effects NODE` asks every node what it has from
that node. A send whose session started again after a reset shows both of its receives.

**Tests.** The two `effects_…` tests in `lies/unproven.rs`, and `lies/deliveries.rs`. The simulator compares `effects` with the lawful run.

**Cost.** A replay for each affected key. `effects NODE` is partial while any node is overdue or cannot be read, like `find`.
