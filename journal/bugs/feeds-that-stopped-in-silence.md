# A `Feed` lost observations and still called itself whole

**Found by** an independent test of the clients.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a moment without file descriptors, a `Feed` never logged again, and a watch that reconnects waited for ever. | Making the socket raised `OSError`, which ended their threads. | It is an `InquestError`, so both try again. A feed also outlasts a lack of threads. | `test_a_feed_outlasts_a_lack_of_file_descriptors` |
| What a forked child observed was never logged. | The child has the queue, and no thread that sends it. | In a child, the calls raise and `is_whole` is false. | `test_a_forked_child_cannot_use_its_parents_feed` |
| A Dask recorder that replaced one with another socket missed scattered data and moves. | The old one put the scheduler's methods back over the new one's wrappers. | A recorder takes off only a wrapper that is still outermost. Any other only passes calls on. | `test_a_recorder_that_was_replaced_leaves_its_successor_whole` |

**Cost.** One `getpid` for each call. A parent still vouches for its tables if its child ignores the error.
