# Open: an input has `before` only where it is the root

**Found by** [the fix for receives](one-receive-two-readings.md). The root takes `before` from the list of changes. A cause takes it from its own step, which does not look up what an input replaced.

| option | result |
|---|---|
| Drop it at the root | It costs nothing, but changes digests and takes away a field that programs read. |
| Look it up for each input in an answer | [Built](an-inputs-old-value.patch). The known issue's test passes, and a `why` over ten nodes moves 748,537 bytes in place of 745,871, in as many round trips. |

The patch did not fail. It is not applied, since it has not been run on the simulator, the golden sets, large answers or compacted logs. It also adds a rule to the digest, so that old digests stay, which a second checker must follow.

**Test.** `known_issue_an_input_reads_the_same_as_the_root_and_as_a_cause`.
