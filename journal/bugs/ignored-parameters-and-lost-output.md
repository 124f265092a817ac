# The API ignored parameters, and unwritten output exited 0

`/api/find?node=…` listed every node with status 200. `get --json > /dev/full` exited 0.

**Cause.** Only the command line's parser knew which options a verb takes. Every write error was taken for a closed pipe.

**Fix.** `Query::check_fits` refuses the misfits for every client. A failed write is kept, and ends the command with exit 1 after it has
done the rest, such as `--save`.

**Test.** `a_parameter_that_would_be_ignored_is_refused`, `output_that_cannot_be_written_is_an_error`.

**Cost.** A script that sent such a parameter now gets 400.
