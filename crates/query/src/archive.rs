//! How the archive does, as `inquest status` lists it.

use std::collections::BTreeMap;

use inquest_net::ArchiveReport;
use inquest_roster::{NodeId, Rosters};
use serde::{Deserialize, Serialize};

use crate::own_reports::OwnReport;

/// On each node's own word, by its name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub url: String,
    /// Why the store fails for a node.
    pub failing: BTreeMap<String, String>,
    /// Of how many of its files the store gives no sound copy.
    pub damaged_files: BTreeMap<String, u64>,
    /// How many of its files are due, and still on its disk.
    pub waiting_files: BTreeMap<String, u64>,
}

impl ArchiveStatus {
    /// None if the roster names no archive.
    pub(crate) fn of(rosters: &Rosters, reports: &BTreeMap<NodeId, OwnReport>) -> Option<Self> {
        let mut status = Self { url: rosters.archive()?.url.clone(), ..Self::default() };
        for (&node, report) in reports {
            let ArchiveReport { trouble, waiting_files, damaged_files } = report.archive.clone();
            let name = || rosters.latest().name(node);
            status.failing.extend(trouble.map(|why| (name(), why)));
            status.damaged_files.extend((damaged_files > 0).then(|| (name(), damaged_files)));
            status.waiting_files.extend((waiting_files > 0).then(|| (name(), waiting_files)));
        }
        Some(status)
    }
}
