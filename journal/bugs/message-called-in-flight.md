# A message that had arrived was shown in flight

After any link reset, `why-not` verified that the sender's last offer "had not arrived". It took a send to be in flight unless the
receiver believed it during the window, and a belief that a reset had dropped before the window did not count.

Now only a send that stands at the end of the window can be in flight, and the receiver is asked what became of its key since it was
sent (`WhyNotQuery::Fate`). If a reset dropped the key, the reset is the cause. That search is not bounded by snapshots. It costs one
lookup for each such send.

Test: `a_message_that_arrived_before_a_reset_is_not_in_flight`.
