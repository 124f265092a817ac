# A second lie under a new key

**How it showed.** A liar was quarantined and readmitted, and told the same kind of lie again. `status` listed nobody.

**Cause.** A replay reports each kind of offence once, and it outlived the key.

**Fix.** It forgets what it has proven when the head's key changes. A block whose label could not be read was also skipped for good; like one with
a damaged page, it now waits for the repair. All three witnesses replay, and the simulator's test of "proven in 10 s" is that of 0.1.0.

**Test.** `a_lie_is_proven_again_under_a_new_key` in `proto/src/recorder/tests/padding.rs`.
