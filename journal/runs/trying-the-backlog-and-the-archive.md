# Trying the backlog and the archive as a user

Each was tried on real processes by someone who had not written it. Each is one run.

## A hub that falls behind

21 nodes with a hub of 20 peers, asked for 12,000 events a node a second on three shared cores, and recording about 9,000. Seed 77.

| step | result |
|---|---|
| The hub was frozen for 1, 2, 3 and 3 s | No reset, and nobody overdue |
| `withhold-acks` and `flood` beside it | Only links to the first liar were given up. The horizon was 3.2 s behind. |
| The hub was stopped and started | No reset between correct nodes |
| The load ended | Nobody overdue. A `why` about a write from meanwhile was complete and right. |

Nothing broke. A lag of a whole minute, and a change of rules during one, were not tried.

## The archive

Five nodes, a folder, and `--hot 10s`. A renamed folder, truncated objects and a flipped bit in every 300 bytes each gave a gap, and named nobody.

- Once, a `get` was still partial 33 s after the flipped objects were put back. A second trial on six nodes was complete again after 10 s, which is how long a window is cached. The first is not explained.
- The gap does not mention the archive, and `status` has no line for it. The spot check, which logs damage, comes only every two minutes.

Lying uploaders, S3 and a restore were not tried here. Only the archive's own tests have those.
