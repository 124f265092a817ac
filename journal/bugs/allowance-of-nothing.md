# An allowance of nothing stopped a correct source

**How it showed.** A liar named an allowance of 0 before anything had been sent to it. Its neighbour cut off a correct peer, or refused its own application, as
soon as that had filled a quarter of its state.

**Cause.** An allowance's floor is a quarter more than what stood when it was first named, which was nothing. It then lay in wait while the sends grew far past it.

**Fix.** An allowance is void while nothing stands at that peer, and once the sends exceed it by a quarter. That costs a correct peer nothing: it names none before
it holds much, and has to cut the link anyway once that many messages are on their way.

**What failed.** Taking one only from a peer with standing sends is not enough, since the liar can wait for the first send.

**Tests.** `an_allowance_that_no_correct_node_would_name_…` and `an_allowance_is_void_once_it_is_left_far_behind_…` in `proto/src/recorder/tests/capacity.rs`.

**Still open.** A liar that names what a smaller correct node would. [No rule can tell them apart.](pressure-on-the-wrong-peer.md)
