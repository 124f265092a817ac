# Keys that stay unpacked

## The problem

Signatures were 40% of the CPU of 300 idle nodes, three fifths of a notary's thread, and 8% of a node at the full rate. Every notary checks every head, so the share grows with the fleet.

## The floor

A check must unpack `R`, which is one square root and 3.7 µs, and take its part of a multiplication. Both libraries also unpacked the key for each signature, although a cluster has only its roster's keys.

## Options

µs a signature, as the best of 40 runs on a busy EPYC. The two columns are curve25519-dalek's backends.

| | AVX2 | AVX-512 |
|---|---|---|
| Alone: AWS-LC, which has no such backend | 29 | 28 |
| **Alone: the key and its multiple by 2^128 are kept, so half the doublings go** | 26 | 16 |
| The same, the first time that a key is met | 47 | 40 |
| 5 in a batch: ed25519-zebra | 24 | 17 |
| **With kept keys** | 19 | 12 |
| 265: ed25519-zebra | 17 | 14 |
| **With kept keys** | 12 | 8.3 |
| 1,000: ed25519-zebra | 16 | 14 |
| **With kept keys** | 11 | 7.4 |

No library takes unpacked keys in a batch, so the equation of ZIP 215 is now written out in `roster/src/zip215.rs`, on curve25519-dalek's arithmetic. It replaces two libraries and the fallback between them.
ed25519-zebra stays as the tests' oracle. The weights of a batch now come from each `k` and `s`, and not from a second encoding of all messages.

Eight square roots at once would take most of what is left, but that means field arithmetic of our own. Not tried.

The AVX-512 backend is picked at run time, but only compiled in with `--cfg curve25519_dalek_backend="avx512"`.
