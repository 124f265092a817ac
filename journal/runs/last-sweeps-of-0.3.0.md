# The last sweeps of 0.3.0

`lab simulate`, on a machine that was busy with other work.

| commit | seeds | from | red |
|---|---|---|---|
| `9059d75` | 3,250 | 2310100000 | 2310100749, 2310102510, 2310102546 |
| `9059d75` | 2,800 | 2310200000 | none |
| `5730e33` | 2,250 | 2310110000 | 2310112126 |
| `f2614d1` | 1,750 | 2310120000 | 2310120047, 2310120595, 2310121624 |
| `a1bb72e`, with the change of `c4b36be` | 500 | 2310400000 | none |

All seven red seeds verified [a send as not taken](../a-taken-send-called-untaken.md) beside a liar, and pass on the code of the last row. None accused a correct node, changed an answer or lost a write.
The judge was not changed. At this rate of one in 1,500, the last row is too small to show that nothing is left.

`--edits 2 --reach 6` ran at `9059d75`, and not again: 10,233 cases and 646,417 answers, none red.
