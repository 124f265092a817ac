# Too long a line blocked its sender

**How it showed.** In a partition, an application that wrote a line of 8 MiB blocked in `write`. In a healthy fleet it got `Broken pipe`, and the Python client showed only that.

**Cause.** The node stopped reading at 4 MiB, and kept the connection open until earlier batches were confirmed.

**Fix.** The node skips the rest of the line, and then shuts its reading side, so later writes fail. The Python client refuses such a batch before it sends it.

**Tests.** `too_long_a_line_blocks_no_application_in_a_partition` in `inquest/tests/applications.rs`, and `test_a_batch_too_long_for_a_line_…` in the Python client's tests.
