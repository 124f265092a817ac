# The last sweeps of 0.3.0

`lab simulate`, on a machine that was busy with other work.

| commit | seeds | from | red |
|---|---|---|---|
| `9059d75` | 3,250 | 2310100000 | 2310100749, 2310102510, 2310102546 |
| `9059d75` | 2,800 | 2310200000 | none |
| `5730e33` | 2,250 | 2310110000 | 2310112126 |
| `f2614d1` | 1,750 | 2310120000 | 2310120047, 2310120595, 2310121624 |
| `a1bb72e`, with the change of `c4b36be` | 500 | 2310400000 | none |
| `4e29e4e` | 3,500 | 2330000000 | 2330001388, 2330002899, 2330003004 |
| `ccb400e`, with the fixes for those three | 100 | 3284420581 | 3284420589 |
| `d385626` | 4,000 | 2350000000 | none |
| `947dce3`, with the change of `6011e79` | 800 | 2360000000 | none |
| `184807c` | 2,000 | 2370000000 | none |

The seven red seeds of the first four rows verified [a send as not taken](../bugs/a-taken-send-called-untaken.md) beside a liar, and pass on the code of the fifth row. None accused a correct node, changed an answer or lost a write.

On `4e29e4e`, one seed [listed an invalid input](../bugs/invalid-input-was-listed.md) and two [verified a send behind a lead](../bugs/verified-behind-a-lead.md). All three pass now.
Seed 3284420589 is red on `4e29e4e` too, and was [fixed later](../bugs/lead-through-a-lost-route.md).

The judge was not changed for any of those. About one fresh seed in 1,200 was red on `4e29e4e`, and none of the 6,800 in the last three rows.
The last two rows have a change to `why-not` that was [undone later](../bugs/filter-hid-a-withdrawal.md). A tester's seed, 1944165345, was red on `cfee006`, and there [the judge was wrong](../bugs/two-seeds-that-the-judge-got-wrong.md).

Seed 2370001452 took about a quarter of an hour in a test build, and ended with every promise held. It is slow on `d385626` too. Its walks take very many tries, most of each in the search for a liar's owed news.
A real asker's deadline ends such a question between tries, with a gap. One budget for all of those searches left the seed at over 100 s, and was not kept. On `e0c776d` the other 999 seeds from 2370001000 held.

`--edits 2 --reach 6` ran at `9059d75`, and not again: 10,233 cases and 646,417 answers, none red.
