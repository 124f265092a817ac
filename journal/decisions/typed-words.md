# Typed words

**Problem.** Used as someone on call would, the first release refused most pasted times, guessed silently at others, and answered a typo
with a green "none". Each such answer was true of the question as it was read.

## Times

A list of formats was the first plan. Logs differ mostly in the order of the same few words (weekday, date, time of day, zone), so the
reader sorts words by kind, and only the date has a list of formats. 28 spellings of one instant are a test.

Abbreviations come from the zone database, not from a table: the reader's own zone first, which also tells the two passes of a repeated
hour apart, and otherwise all zones that used the name that day. If they disagree it is refused. That refuses `PST` outside America,
because Manila uses it, which is right if tiresome.

A time of day two minutes ahead meant yesterday. A note would have been missed by scripts, and the usual cause is a zone one hour off,
so the coming hour is refused. Further ahead, yesterday is plausible, and gets a note.

## Typos

| option | verdict |
|---|---|
| Compare names without case | Changes the meaning of stored tuples. |
| Ask again with the nearest name | A script that waits for `job-2` would be told about `job-1`. |
| Exit 2 for any unknown name | Breaks the same script. |
| **After an empty answer, ask what does exist. Exit 2 only for another case or a bare name, and otherwise add a note** | Chosen. |

The follow-ups are ordinary checked questions, so they work through a gateway and need nothing new of a node. The table that lists
names is found from the rules: the input whose columns are the pattern's first text columns. The first version ran them after every
`why-not`, and listed all jobs of the fleet. On 300 nodes that added 46 MB and 2.1 s to an answer of 50 ms. Now they follow only an answer
that explains nothing, and try the exact name first.

## Downloads that are the answer on the screen

| option | verdict |
|---|---|
| Keep each answer at the gateway | Fails behind a balancer with two gateways, and after a restart. |
| Send every format with the answer | About five times the bytes. |
| **Draw the page from the saved answer's own text, and post that back for an export** | Chosen. It cannot differ, and the download works with the gateway down. |

## After a quarantine

`find` listed a quarantined node as a gap for good, because a readmission would extend its log over that time and change the answer.
Skipping it by the latest roster breaks "the past holds still" for just that reason. Its own log cannot say when it was out either,
since witnesses may hold a tail that is sealed only after the readmission. The other nodes' logs can: each block names its roster
version. A node is left out of an instant if most logs were then under a roster that quarantines it, which no later event changes and
no liar decides. The price is a gap for the second or two that the new roster takes to reach those logs.
