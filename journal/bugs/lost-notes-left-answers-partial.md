# Lost notes left answers partial, although the logs had them

**Found by** reading, and listed as a known issue. The three cases of [lost](full-disks-lost-the-notes.md) [notes](ready-without-the-notes.md) ended in it.

**Cause.** A question did read every node's chain when no notary served a page, but always listed a gap. That was for fear of a liar whose chain differs from what it gave the notaries.
Notaries have since come to [check that every header names the notes](headers-that-named-other-notes.md) that they file.

**Fix.** The chains stand in with no gap, on three conditions:

| there is still a gap if | since |
|---|---|
| some node's chain, or a log that is read in its place, is not served | the notaries' log might have had a cause there |
| a chain's checkpoint is not what its changes add up to | notaries go by each checkpoint, and a reader of the chain only by the first |
| the fleet was founded before format 5, and not even the head of the log is served | only the head tells whether that time is read as the nodes' own word |

We first had only the first and the third. We then asked each complete question in the tests of `check` again with no notary. Of 20,476, 37 became partial, and one gave another complete answer:
a liar had cleared its changes and kept its checkpoints. With the second condition none differed, of the 372 in the modules on notes, leads, reruns and expiry.

Senders were also missed if the list of lags was served, the list of senders was not, and a chain was of no use. That had been hidden by the gap.

**Tests.** In `check/tests/lies/notes/filed.rs`. Three that demanded the gap now demand the same whole answer. Two new ones demand the gap, and a third has an upgraded fleet.

**Cost.** None while notaries serve. Otherwise a question reads every log, as it did before.

## Not done: making the volume again

The seal names a volume by its hash, so it would have to be made again to the byte. Its entries follow from the chains only while no node lags. Where a lag begins and ends depends on
the time of each seal and on which heads it took, and nothing keeps those. Any restart of over 18 s, or one liar, makes a lag, so a large fleet has few segments without one. This is by reading, and was not tried.

It needs a change of format: each segment's lags in the contents, or a vote that replaces a segment. `known_issue_notaries_make_a_volume_again_that_all_have_lost` shows it. Until then, questions about those minutes are slower.
