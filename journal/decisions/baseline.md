# The baseline

Tag `baseline` is commit `b263dfe`, on which the five end-to-end checks passed on real
processes (`crates/inquest/tests/{routing,jobs}.rs`). It proves every confrontation from both logs,
follows pointers hop by hop, and keeps no pages between questions.

Three runs each on a quiet 32-vCPU AMD EPYC, with 5% liars:

| `inquest lab bench` | cluster | figure |
|---|---|---|
| `everyday`, 50 a second | 64 nodes at 5,000 events a second | p50 5.9, 3.4, 3.8 s; p99 21.8, 8.5, 8.5 s; 8 MB a question |
| `wide` | 300 nodes, no other load | 3.6, 3.8, 4.5 s; 10 to 17 MB; 3.1 to 3.6 s to check offline |
| `deep` | the same, 20 ms round trips | 51, 52, 33 s; 1,692, 1,701, 998 round trips |
| `absent` | 64 nodes | 308, 182, 183 ms |
| `record` | 64 nodes at 20,000 | 14.9, 15.1, 14.6 µs and 15.4, 15.1, 14.7 bytes an event; 208 to 225 MB |

It is not a release, and has known holes: see [the review](../runs/checker-review.md) and
[hunting liars](hunting-liars.md). Its wire messages and saved answers differ from later ones.
