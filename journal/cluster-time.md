# Time that no clock accident can poison

## The problem

With every clock an hour ahead for 15 s, the notaries' median went along, and so did every log. Neither can go back.
`get` then asked about the asker's "now", an hour behind the horizon, and was complete without new writes.

That is two faults. Time could jump, and "now" was the asker's. The second needs no accident: with one node's clock 2.8 s
fast, release 1 loses a confirmed write from `get` too.

## Bounding the speed

| option | verdict |
|---|---|
| Bound the horizon only, and let the seal's time jump | Logs follow the seal's time, so writes would still be dated an hour ahead. It also changes what a valid header is, which old notaries refuse. |
| Bound each seal against the last | A leader gains its tolerance, 0.75 s, with every seal, and can seal several times a second. |
| Ignore steps for good | A fleet whose clocks were wrong and are corrected never follows. |
| Slew each notary's own clock, and take the median as before | Kept. No message changes, and a leader's freedom does not add up. |

The rate is a tenth. Faster makes up a real step sooner, and lets an accident do more harm in the same measure. A notary
also stays within a second of the median; otherwise notaries that restart one by one during an accident each take the
wrong time, and become a majority.

A cold start cannot tell three days off from clocks that are three days fast. The machine's uptime could, unless it was
rebooted, which is the usual case. So the wall clock is believed there, unless that would expire all history, and the
rest of the system is made to work with time that is ahead.

A suspended laptop looked like a step, since the monotonic clock stops. The steady clock is now the boot clock.

## "Now"

The seal alone gives only a bound on a node's log time, 4 s above the next seal, and waiting for that would triple the
wait of every `get`. So the node is asked, while the horizon is on its way anyway. The bound is used when it is silent or
says something incredible, so that a liar can delay a question about itself and not block it.
