# Idle nodes write 40% more bytes than at 3682a922

**Found by** an independent test of the fixes for lost data. It is no bug, but the price of [a witness's proof](a-key-ended-before-recover.md).

Nine idle nodes, over 60 s, by `wchar` and `syscw` in `/proc/PID/io`:

| | 3682a922 | a59c6cc9 |
|---|---|---|
| A plain node | 5.7 KB/s in 30 writes | 7.8 KB/s in 30 writes |
| of which `notary/votes` | 1.2 KB/s | 3.3 KB/s |
| A notary | 8.0 KB/s in 41 writes | 11.9 KB/s in 44 writes |

All of a plain node's growth is in the journal that takes its three witnessed rows with each seal. They ride on a write that it makes anyway, and that journal is compacted.
