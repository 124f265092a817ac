# Junk displaced a long roster offer

**How it showed.** It was a known issue with a test, left by the developer who made [the last attempt](junk-kept-a-long-offer-out.md). A stranger that sent 32 MiB while a true offer of over 16 KiB was on its way displaced it.

**Cause.** An offer was kept until it was whole, since only then could its signature be checked.

**Fix.** Versions go in pages of up to 16 KiB, one after another on one connection. A longer version is sent twice, as the bytes that the root signed. The taker only hashes the first copy, and keeps a hash
for each 16 KiB. If the root has signed it, the pieces of the second are compared with those hashes and kept. All connections that bring one version fill one buffer.

| option | why not |
|---|---|
| Short pages alone | One version with long rules, or a few hundred new nodes, is too long. |
| Show a root signature first | Anyone who has seen the roster or a saved answer can replay one, and then send junk. |
| Shares of room by address | A stranger can have many addresses, or share one with a true peer. |

**Tests.** `net/src/offers/tests.rs`. `a_long_offer_passes_while_later_junk_and_stalled_copies_come` takes the place of the known issue's test. The two tests of the shared room went with it.

**Cost.** A long version travels twice. A node that is far behind saves its roster once for each hundred versions. No released build speaks this protocol.

**What stays.** A flood of connections can still displace any other before its handshake or its offer ends. The offerer then starts again from the last version that was taken.
