# Large questions beside small ones

| where a small question waited | change |
|---|---|
| In the one pool for checking, behind a piece of work that takes seconds. At a gateway's client, in the global pool. | Long pieces have their own threads, of lower priority, at both. |
| For one of four large slots, when it had 300 vertices and 64 MiB by estimate: up to 3.6 s. | A class of 128 MiB that large questions may not take. |
| At the nodes, behind large questions that nobody yet knew to be large. | A wave of over 600 tasks marks a question before it is sent. |

I expected the first to lead, and it gave nothing by itself. The third did. All slow questions fell in the first 5 s, while 50 large ones
still used the nodes' prompt threads and hedged to every witness.

`--beside-wide 50 --workers 10`, on the fleet of [hedging.md](hedging.md#result), one run each. With 40 and with 235 workers, planting the jobs overloaded those 32 cores.

| | small: p50, p99 | the last of 50 large | the gateway's memory |
|---|---|---|---|
| before | 116 ms, 2.7 s | 43 s | 4.2 GB |
| own threads and classes (`b5af0b2`) | 131 ms, 4.3 s | 38 s | 4.2 GB |
| and the wide wave (`c65e470`) | 44 ms, 1.0 s | 37 s | 4.1 GB |

Both targets are missed. Small questions are slow in the first 2 s, and then take at most 0.21 s in the gateway; they wait for the nodes' replies. A large one costs the gateway about
3 s of CPU, and its client checks it again on the same 8 cores.

On 40 nodes that share 4 cores with the gateway, `why` about a shuffle of 200 by 200 (362,000 vertices) took 14 s alone. Forty askers at once all had it after 11 s, in
1.8 GB. With 16 different ones, small questions took 11 ms at the median and 0.95 s at worst, in 7.2 GB. But the first large answer came after 64 s, and only five within 100 s:
each runs until it outgrows 512 MiB, and then starts again in the one slot above. Pausing in place would save that work, and hold the slots below meanwhile. It was not built.
