# Sequences of faults and repairs, with an archive

`archive_sweep` runs the simulator's sequences with the real archivist, files of 8 blocks, and 8 s of hot time. The store goes down, fails some requests, or cuts and changes objects without an error.
A write counts as destroyed only if no disk and no object has its block.

No run came near the 5,000 that were planned. About 2,000 ran in all, on builds that changed in between. The last took about 900 from seed 10,000.

## What they found

- [An earlier doubt hid the loss of a whole log,](../bugs/an-earlier-doubt-hid-a-lost-log.md) in silence. It needs no archive.
- [A store that lied for a moment cut a branch for good.](../bugs/a-lying-store-cut-a-branch-for-good.md)
- [The archive had no proof of sealing.](../bugs/the-archive-had-no-proof-of-sealing.md)
- [One rotten block hid its file.](../bugs/a-rotten-block-hid-its-file.md)
- A branch from the archive went back only to a snapshot. Its owner could not find the fork, so a drop became a `CONFLICT` (482, 1064). It now goes back to the fork, if that is within 24 files.
- A witness left the start of a lost log in the archive, since the new log had a snapshot. The owner then waited for that start for ever (2283).
- To order a late write, an owner needed the label of an archived block whose loss it had accepted. It never got ready (2227).
- A listed branch whose copies were all lost was not taken from the archive again (2398).

## Still open

None of these is silent.

| seeds | what happens |
|---|---|
| 2265, 2412, 2784, 10112, 10303, 10331, 10851 | A node is retired between `--without-archive` and the store's return. Its witnesses take the branch, but nothing asks for the `recover` that would list it. Its time stays a gap until `recover --trust-tail`. A plain one was not tried. |
| 2023, 2309, 10120, 10247, 10414, 10887 | A node whose own disk is sound admits a lost span after the others were restored. The judge calls that unfair. Not traced to the end. |
| 2418, 2576, 10396, 10429, 10666, 10685, 10756 | After several faults in a row, a write that the store has stays a gap. Four of them expire the logs. Untraced. |
| 2588 | After two total losses, `status` asks for `recover` again and again. |

## Where the judge is more lenient with a store

- A write that has expired counts as destroyed after any fault of a disk.
- A question's lookback is cut to the time that has not expired.
- A write whose block could not be read when it was confirmed is not judged.
- The operator waits after mending the store, for as long as it has lied, and makes one more visit.
