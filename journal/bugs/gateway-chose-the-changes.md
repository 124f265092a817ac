# A gateway chose the question, the commands and the time

`changes --gateway` printed a reply to another question, with shell commands that the gateway wrote. `--at sealed` took a replayed
horizon.

**Cause.** The reply was printed as it came, and the horizon was not compared with any clock.

**Fix.** The client compares the question, checks that each key is one that it asked about, and writes the commands itself. It drops the
gateway's notes. `sealed` exits 5 if the horizon is over 10 s old, and names that time.

**Test.** `a_gateway_chooses_neither_the_question_nor_the_commands_nor_the_time`.

**Cost.** A client cannot tell a replay from a real stall, or from its own clock being ahead. It must then give the time that the refusal
names. Asking the nodes directly is unchanged.
