# Testing the causes of older answers

## The problem

An earlier release's answer was [proven as a draft](a-kernel-that-checks-drafts.md), and then held against today's search if that lacked no page. Of 368 sampled files,
23 wrong ones passed with every cause looking as good as any other, and 29 that counted as true were refused.

The search was the only judge of causes. Where it lacked a page, nothing judged them. Where it lacked none, any difference refused the file, although an absence has many true cures.

## The choice

The file's own causes are put to the tests of docs/causes.md, on the file's own graph (`explain/src/claims/causes.rs`). A test reads far less than a search.

| a cause or effect | result |
|---|---|
| Passes, or passes in today's search | `tested` |
| Fails with every page at hand, and today's search does not name it | The file is `REVISED`. |
| Neither | `[UNTESTED]`, as in a live answer |

The tests run beside the kernel and not in it. They need the runner and the model, which are over 5,000 lines, and they decide `tested`, never `status`.

| change, by itself | effect on the sample |
|---|---|
| The tests | They find a bystander in 3 wrong files of 0.4.0 and in 4 of 0.5.0. The search refutes those too, so the gain is the marks, and the next row. |
| A `why-not` may name other causes if they pass, and if it has each change that alone is a cure | 11 true files pass |
| An observation is sought in every snapshot, if the block of its time is missing | 2 |
| An absence is replayed if its sender's lookup lacks a page | 1 |
| `live: false` is proven by the state | 1 |
| A gap that only the search meets, and that may fill, means "not searched" | 1 |

Nine files of 0.5.0 were labelled true and are not. Eight come from the tests that pinned that release's known bugs. The ninth says `withdrawn` of a tuple that never stood, like a file of 0.4.0 that is labelled wrong.
They are now labelled so, and eight are refused. The ninth was, until the search of observed tables came to read a page that its proof lacks. It now passes with its cause `UNTESTED`.
So each further lookup of the search can cost a refutation, and never a true file.

| option that lost | why |
|---|---|
| Exit 3 if any cause is untested | It refuses 47 of the 299 true files, and a live answer with an untested cause exits 0. |
| Let a search that lacks pages refute by a tested cause that the file omits | 2 more wrong files are refuted, and no true one. But a partial search can name a cause that the whole one does not. |
| Count an absent choice as tested if it is part of a cure | 2 wrong files passed. A choice that waits for other edits only goes with them. |
| Prove absences as in a large fleet, where one replay vouches for the next | It proved no further file. |

## What remains

**23 of the 60 files of 0.4.0 that differ from a later checker's answer still exit 0,** with a `CHECKS` line.

- In 12, some cause is now marked `UNTESTED`. That includes the bystander in each of the four that are known to name one.
- In 7, every named cause passes today's test. They omit a cause, or differ in their waits or bursts.
- 4 name no cause. They are partial answers with the outcome `unknown`.

Some also showed a false outcome or wait, which is [mended](../bugs/wrong-answers-left-by-the-first-sweep.md#older-answers). The rest is within the promise: every vertex, link and fault is proven, and the file "is not searched again for further causes". A link that only a trial shows is proven as far as a live answer's is, by the
kernel's rule that a change can travel along it. Whether it mattered is the mark on the cause that it leads to.

**4 of the 152 true files of 0.4.0 are refused offline,** and none of 0.5.0's 147. Each lacks a page that the check of a vertex reads: the end of a receive's step, the start of a window, or a link's session.
0.5.0 passed them by leaving that check out for old files. Nothing else in the file proves the vertex, so exit 0 would claim more than is proven. In reach of the cluster, the check has those pages.

On 22 real nodes of 0.5.0 with a liar, all 126 answers to random questions passed offline, 15 of them with a `CHECKS` line and 6 with an untested cause. Asked again, those 15 were confirmed.
