# Two lines on the socket got no reply

An independent tester of the clients found both.

| how it showed | cause | fix | test |
|---|---|---|---|
| `echo '{"watch":["link"]}' \| nc -NU SOCKET` got `hello` and nothing else, which reads as an empty table. | The writer ended with the last reply to a batch. | It also finishes the first state of each watch. | `a_watch_gets_its_state_although_…` in `inquest/tests/applications.rs` |
| A Python ticket never settled if `why` had a lone surrogate, as a file name that is not UTF-8 gives. | The second, loose parse for the line's id failed on that text too, so the error had no id. | That parse skips all but the id. The client also refuses such a text before it sends it, which covers older nodes. | `the_error_for_a_text_that_is_not_unicode_…` there, and `test_mistakes_are_named_…` of the client |

**Cost.** A half-closed watcher keeps its place until the node has a state to give, or the application hangs up.
