//! The changes of a node's rules over a period.

use std::ops::Range;

use inquest_log::{Entry, Read};
use inquest_roster::{Position, Time};
use inquest_sealed::View;

use super::Period;

#[derive(Debug)]
pub struct Upgrades {
    /// The roster version at the start.
    pub first: u32,
    /// Oldest first. Versions that keep the rules are left out.
    pub later: Vec<Upgrade>,
}

#[derive(Debug)]
pub struct Upgrade {
    /// None if the node logged no record of it.
    pub position: Option<Position>,
    pub time: Time,
    pub version: u32,
}

impl Upgrades {
    pub(super) fn read(view: &View, period: Period) -> Read<Self> {
        Self::among(view, period.positions(view)?, view.version_at(period.until)?)
    }

    /// `last` is the roster version at the end of those positions.
    pub(super) fn among(view: &View, positions: Range<Position>, last: u32) -> Read<Self> {
        let (Range { start, mut end }, mut first, mut later) = (positions, last, Vec::new());
        let program = |version| view.cluster.program(version).map(std::sync::Arc::as_ptr);
        // A later change of rules must not make an answer about the past read more.
        if (0..first).all(|version| program(version) == program(first)) {
            return Ok(Self { first, later });
        }
        while end > start {
            let block = view.log.block_at(end - 1)?;
            (first, end) = (block.roster_version, block.positions.start);
            if end < start || end <= block.origin {
                break;
            }
            let version = std::mem::replace(&mut first, view.log.block_at(end - 1)?.roster_version);
            if program(version) != program(first) {
                let record = view.log.record(end)?;
                let position = matches!(record.entry, Entry::Upgrade { .. }).then_some(end);
                later.push(Upgrade { position, time: record.time, version });
            }
        }
        later.reverse();
        Ok(Self { first, later })
    }
}
