//! Recorder, links, witness and recovery as state machines.
