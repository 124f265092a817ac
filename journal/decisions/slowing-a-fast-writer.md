# Slowing a writer that outruns its witnesses

## Problem

A witness stores 32 MB of one log a second. An application that wrote 45 MB a second got no confirmation until it stopped: a lagging witness takes the newest block first, and a copy with a gap counts for nothing.
Apart from that, one connection took only 20,480 lines a second, since 1,024 batches could wait for a tick of 50 ms.

## Options

| option | why or why not |
|---|---|
| A fixed rate just below 32 MB a second | Not built. A witness on a slower disk or link would still be outrun. |
| Stop the writer while witnesses are behind | Not built. Three lying witnesses could silence an application, and so would a partition. |
| One write every 250 ms, as when peers lag | Not built. That is 4 changes a second for one application, and 16 MB for another. |
| **2 MB a second while over 32 MB are uncopied and a witness answers** | Built. It is several times the standard load, so liars gain little, and a partition slows nothing. |

## Result

One run of each, on four nodes of a debug build on a busy host. The figures before are those of 0.5.0.

| | before | after |
|---|---|---|
| 45 MB a second for 20 s: the longest time without a confirmation | until the load ended | 2.0 s, with 36 MB a second taken |
| One change in each line, on one connection | 20,480 a second | 274,000 a second |

The second gain is the queue's length alone. Its changes were already bounded, at 131,072. At that rate more than 100,000 batches wait for one seal, so a connection now keeps a million before it reports one as unconfirmed.
That can take about 200 MB in a long partition, by estimate.
