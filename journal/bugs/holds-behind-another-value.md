# `why-late` lost a hold if the key had another value meanwhile

**Found by** an independent test with users' own rules. Release 0.4.0 has both.

| how it showed | cause | fix |
|---|---|---|
| Version 2 waited 8 s behind a pin at version 1, and the answer said that nothing waited. | A step that replaced a value counted as held up only under `prefer`, and with a better value. | It also counts if its trigger ended a match of a `not`, and its tuple was no candidate before. The hold begins when that very tuple was ready. |
| A site waited 8 s for a certificate, and the client's answer had 3 ms. | The site's message had come at once, with a date that the client refused. Its key only got a new value, so no step looked held up. The finder suspected the loop in the rules, which has no part in it. | If a new value leads, through new values alone, to a tuple that had been absent, the step's other conditions on topic were held up. |

**Tests.** `a_value_that_a_pin_kept_out_was_held_up` and `what_arrived_with_a_value_of_no_use_was_held_up_until_the_next`, after the finder's scripts.

**Cost.** One more lookup for each new value on such a trail.
