# `push` sent a version that could be taken for another

**How it showed.** The README listed it. The command of 0.2.0 signs a change of the hold time offline, and the new command pushes it. Nodes that are down may have another version of that number, and each side would judge
the other's logs by its own rules.

**Cause.** The [earlier fix](forks-during-an-upgrade.md) checked only the version that the new command had signed itself.

**Fix.** `push`, and every change, refuses to send a first-format version that changes rules, intervals or keys, unless a running node has it already. Such a node passes it on anyway.

**Test.** `nor_is_one_pushed_that_no_running_node_has` in `deploy/upgrades.rs`.

**Cost.** Such a change must be made again with the new command.

**What failed.** The refusal first advised to make the change again, always. An independent tester restored the founders from before a true version. Following the advice forked that version, stranded
the node that it had added, and lost that node's write. The message now says first to start a node that has the version, or to install the file.

**What is left.** Peers and files, for the reasons in the earlier entry.
