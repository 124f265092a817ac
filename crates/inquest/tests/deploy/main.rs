//! Clusters made as `docs/deploy.md` says, without the lab: real `inquest node` processes.

mod absences;
mod admissions;
mod attach;
mod clocks;
mod downgrades;
mod evidence;
mod founding;
mod handovers;
mod histories;
mod late_disks;
mod losses;
mod mistakes;
mod no_notaries;
mod pending;
mod racks;
mod recovery;
mod remnants;
mod replaced;
mod retirements;
mod revocations;
mod roster;
mod saving;
mod site;
mod twins;
mod upgrades;
