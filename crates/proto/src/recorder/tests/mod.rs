//! Recorders joined by a faulty wire under a virtual clock. Witnesses and notaries play no part.

mod absences;
mod accuser;
mod acks;
mod away;
mod capacity;
mod drops;
mod forger;
mod leases;
mod links;
mod mid_tick;
mod overload;
mod padding;
mod readmission;
mod restarts;
mod runaway;
mod saved_renewals;
mod statements;
mod watches;
mod wire;
