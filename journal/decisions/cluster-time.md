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

A suspended laptop looked like a step, since the monotonic clock stops. The steady clock is now the boot clock.

## Restarts

At first a notary believed its wall clock whenever it started. We had dismissed the machine's uptime, because a fleet that
starts cold has usually been rebooted. Seed 40010400 of the simulator showed what that missed. While all clocks were 2 s ahead,
one notary of five restarted and two others met a full disk, after which a notary starts over within its process. Each took
the wall clock, and those three were the median. A rolling upgrade or a crash loop during a time server's accident would do the same.

| option | verdict |
|---|---|
| Never leap, and catch up at a tenth | Three days off would take thirty to make up. |
| Ask an operator before any leap | Every long outage would need a person, for an accident that is far rarer. |
| Ask the nodes that stayed up | It helps only where the uptime does too, unless just the notaries were rebooted, and they may be liars. [Added later](../bugs/fast-notaries.md). |
| **Note when the machine booted, by the notary's clock, under the kernel's boot id** | Kept. One small file, written again after each 250 ms of slewing. |

The note only caps the start. A wall clock that is behind it is still believed down to the last seal, so that an outage
can use up a lead that the cluster has.

A *right* jump forward, as after a virtual machine was frozen for a day, is followed once [a quorum has held it](../bugs/corrected-clocks.md).

After a reboot of the whole fleet nothing is left to go by. A fleet that was off for three days, and one that was off for a minute and boots with clocks
three days fast, have the same disks and read the same clocks. Every notary must act alike in both, and in the first it has to
resume. So the wall clock is believed there, unless that would expire all history, and the rest of the system works with time that is ahead.

## "Now"

The seal alone gives only a bound on a node's log time, 4 s above the next seal, and waiting for that would triple the
wait of every `get`. So the node is asked, while the horizon is on its way anyway. The bound is used when it is silent or
says something incredible, so that a liar can delay a question about itself and not block it.
