# An attestation passed what signatures convict

**How it showed.** An equivocator logged one offer, signed another, and attested the one that it had signed. `why-not` was clean while the liar
was up, and named it once a witness served its log. Other lies passed because two logs *seemed* to agree: an offer hidden behind a fresh
withdrawal, a receive with no batch, a belief held through a silence.

**Cause.** There were two paths. The cheap one compared the receiver's log with the sender's word, and read signatures only where something
looked wrong. Each sweep found one more thing that did not look wrong.

**Fix.** There is one path, and no attestation is sent or believed. At both ends of every account the asker reads the commitment that the
receiver held, and what the sender's pages had at that cursor. The list of sends in between starts at that cursor, and no longer at the last
acknowledgement, which also closes the hole after a hold time without one. A link that has run out is compared for ten minutes, whatever the
lookback (seeds 57004581 and 58019373).

Which pages a task reads now differs from 0.2.0. A request names its checker in the place of the old flag. A node of another release refuses it, and
the asker takes whole blocks.

**Tests.** `lies/unproven.rs`, `lies/sources.rs` and `lies/deliveries.rs`.

**Cost.** `lab bench wide --nodes 16 --rate 50 --liars 0`, 48,625 vertices, in a debug build: 4.1 to 6.7 MB, and 9 to 11 round trips.
The median went from 1.7 to 7.3 s. That is one run each, on five cores of a machine that was busy with other work, so the ratio is rough.

Answers that 0.2.0 saved lack the senders' pages, so `check` cannot confirm them.

**Wrong guess.** That attestations could stay for "nothing was sent". A sender that kept a logged send back would then be named only when a witness answered.
