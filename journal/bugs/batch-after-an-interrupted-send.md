# The Python client dropped the batch after an interrupted one

**How it showed.** An independent tester of the clients interrupted a large `submit` while the node was paused, and then sent a clean-up batch. That was never logged, its ticket never settled, and the
batch after it was confirmed. The tester also found that `socket.setdefaulttimeout` ended an idle connection.

**Cause.** The next line was joined to the half that had been sent, and the node refused both as one line without an id. The socket took the process's default timeout.

**Fix.** After an interrupted send, the next line begins with a newline. The socket has no timeout.

**What was not done.** To close the connection, which would fail the clean-up batch and every open ticket.

**Tests.** `test_the_batch_after_an_interrupted_one_is_logged` and `test_a_default_timeout_of_sockets_ends_no_connection` in the client's tests.

**Cost.** None.
