//! Sockets, disks and timers around the state machines.
