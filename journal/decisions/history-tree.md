# The history tree

A head has to prove any block, by number, position or time, after older blocks have expired. Notaries keep only heads,
and have to check that one extends another. We weighed three shapes on paper, and built the last.

| shape | outcome |
|---|---|
| Each header links back 1, 2, 4, ... blocks | The smallest blocks, but a notary cannot check a link without the old header that it names. |
| A mountain range whose peaks are chained, one to a page | A restart needs every peak, and the page of the tallest may have expired. |
| A mountain range with all peaks in the root page | The last block is all that a restart needs. Each block pays 43 bytes a peak. |

Measured with `examples/pack` in `crates/log`, at one block a second:

| blocks | proof of one old record | pages | idle block |
|---|---|---|---|
| 181 | 5.7 KB (mean of 2,000 records) | | |
| 25,920 | 7.0 KB | 19 | 411 bytes |
| 259,200 | 7.4 KB | 22 | 494 bytes |
| 2,592,000 (30 days) | 7.8 KB | 26 | 557 bytes |

A history 100 times as long adds a tenth to the proof. An idle node writes about 48 MB of pages a day, mostly peaks.

A node that has lost every copy knows only its sealed head, not the peaks under it. So a root can name a lost head, and
start a new range after it. Old blocks stay provable through that head if a copy turns up.

A page's hash covers its id and its uncompressed content. Unpacking is separate from decoding: bytes that do not unpack
are the supplier's fault, and content that has the right hash but does not decode is the signer's. That split lets a
malformed log convict its signer, and never an honest node whose pages a third party has damaged.
