# Open: a message that waits out a long pause of both ends

If sender and receiver are both paused for over 12 s with a message on its way, the receiver logs it under the date of its send, and not when it wakes.
The test is `known_issue_a_message_that_waited_out_a_long_pause_of_both_ends_keeps_its_date`.

No renewal may be dated over two hold times after a send that it leaves out, or any checker, 0.2.0's too, can prove the sender a liar. So the receiver must log either the message or a reset within
the pause. A reset would be dated back as well, and would deny every route that stood. A fix needs a record that admits a pause, and so a new log format.
