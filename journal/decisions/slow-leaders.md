# When every leader is slow

## The problem

On [500 machines of one core](../runs/a-thousand-machines.md), 2,400 nodes made ten seals in five minutes, although most machines were half idle.
A leader there can just keep up with one seal a second. Once one was late, every answer to that added to the next leader's load, and the fleet never came back.

The seal's test fleet shows the same cliff if each message costs its machines time (`measure_slow_machines`: 200 nodes, 60 s from a cold start). At 1.5 ms a message and 4 MB/s it seals each second.
At 1.8 ms and 3 MB/s it made five seals in a minute. A trace of its messages showed these loops:

| while seals are late | which costs the leader |
|---|---|
| Timeouts grow with each round, but begin afresh with each seal. | Every leader is replaced again, and the next is sent all reports. |
| Those who have given up on a leader hear of its seal, and ask it for the whole ledger. | On the real machines, one sent 1 GB in 20 s, just after its seal. |
| Notaries pass reports on four times a second. Each report grows with the unsealed blocks. | Some former leaders had received over 1 GB. |
| A node that two seals have missed reports to ten notaries. | Five times the bytes |
| A relay asks for the changes again after 180 ms, while they are still being sent. | Up to twice the bytes |

A profile also showed half of each machine's time in witnesses that had just started. Each second they worked out every log's keepers, which takes long if few nodes are on time.

## What each change gained

The rows add up. A cell says whether the horizon was back within 6 s by the end of the minute, or else how far behind it was. Each is one seed, and near the cliff seeds differ.

| ms a message, MB/s | 3, 4 | 3, 2 | 2, 1 | ledgers sent at 3, 4 |
|---|---|---|---|---|
| Before | 42 s | 58 s | 56 s | 161 |
| 1. Timeouts remember failed leaders. 2. A notary that is one seal behind asks for the certificate. | 43 s | 58 s | 57 s | 49 |
| 3. Notaries that allow more time pass reports on less often. | back | 46 s | 49 s | 27 |
| 4. While seals are slow, a missed node tries another pair, and not ten. | back | back, in 2 seeds of 3 | 39 s | 25 |
| 5. A relay asks other relays before the leader. | not run | back, in 2 of 2 | 43 s | |
| 6. While a seal is overdue, the wait between batches grows with the delay. | not run | back | 13 s | |

Step 6 made one of six paces worse (4 ms, 4 MB/s: 11 s behind, where it was 4), and three better. Witnesses now go through all logs once for each seal. That was not timed by itself, but they no longer stood out on the real machines.

## What it costs

After three leaders in a row have proposed and run out of time, a round may take up to 8 s longer, until punctual seals have worn that off. A liar that leads then can use it, until it is replaced for being late.
Liars cannot bring that about, unless the first leader and two that are drawn from the whole fleet all lie.

## Wrong guesses

- **"Any round that had a proposal was slow."** A review found that proposals which are refused at once counted too, and one liar twice. A round now counts only if it has lasted. With that, step 6's last cell is 26 s.
- **"Longer timeouts are the cure."** Alone, they changed nothing: a leader that receives more than it can read is late by any timeout.
- **"The tunnels' first packets are late."** They can be, but the busy machines were those that sent or received the most.

## What is left

A seal's changes still go whole to 19 relays, and from each to 20 notaries. After a stall they have several megabytes, so recovery on such machines takes over a minute.
Coded pieces through all notaries would remove that, as [at 10,000 nodes](seal-cost.md#10000-nodes).
