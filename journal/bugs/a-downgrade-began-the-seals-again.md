# A downgrade began the seals again

**Who found it.** An independent test of the operator's tools saw it once. We repeated it on five processes.

**How it showed.** A fleet was upgraded from 0.4.0, and then started with 0.4.0 again. Nothing refused that, and the seals began again at height 1. Answers stayed right in that run, but it is a rollback that nobody was told of.

**Cause.** A notary's base now has entries that 0.4.0 cannot decode. That release takes such a file for damaged, and so every notary for empty. Nothing in a data folder said which release had written it.

**Options.** The new entries could move to a file of their own. But the store has new files too, and no test runs a downgrade, so that would only hide the rest. A number at the end of `identity` makes 0.4.0 stop with a decoding
error, which looks like a damaged disk and invites a wipe.

**Fix.** The name in `identity` is followed by the words "in a format that needs inquest 0.5.0 or later". Earlier releases refuse a folder under another name, and print that name. This release refuses any other such words.

**Tests.** `crates/inquest/tests/deploy/downgrades.rs`. Both fail on the earlier binary.

**Cost.** A node that has once started on this release goes back to 0.4.0 only on an empty folder, or a backup. If the disk is full at that start, the folder is marked at the next.
