# A node with a rotated key could not start on an empty disk

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `roster rotate` and the loss of its disk, a node exited with "is not the key that roster version 0 lists". The `rotate --key` that it advised was refused, since it changed nothing.

**Cause.** The later versions lived only in the data folder, and the node judged its key before it spoke to a peer.

**Fix.** If no version that it has lists the key for anybody, the node first asks its peers for later ones, and takes offers from peers that it does not know. They list the key, and the root's signature
vouches for what they send. While no peer runs, it waits and says why. Once it has reached most of them, or 16, and 5 s bring no such version, it exits as before. Another node's key, or a former one, is still refused at once.

To write the roster beside the config would need a writable `/etc`, and would not survive the loss of the machine. To exit after a fixed time would break a cold start in any order.

**Tests.** `a_node_with_a_rotated_key_comes_back_on_an_empty_disk_before_or_after_its_peers` and `a_node_exits_if_its_peers_do_not_list_its_key_either`.

**Cost.** A key that no roster lists is refused about 6 s later, and only once peers run.
