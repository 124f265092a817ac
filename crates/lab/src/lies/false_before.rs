//! Says that a record replaces an older value of its key than the one that it really does.

use std::collections::BTreeMap;

use inquest_log::{Entry, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Event, Tuple};

use super::story::{MAX_TOLD, Plot, Story};

#[derive(Default)]
pub(super) struct FalseBefore {
    /// For each key, the first value that it saw there, and the latest.
    values: BTreeMap<Vec<u8>, (Position, Tuple, Tuple)>,
}

impl Story for FalseBefore {
    fn record(&mut self, plot: &mut Plot, record: &mut Record) {
        let Entry::Event { event: Event { tuple, present, cause }, .. } = &mut record.entry else {
            return;
        };
        let Cause::Rule { replaces, .. } = cause else { return };
        if let Some((position, first, latest)) = self.values.get_mut(tuple.key()) {
            let last = std::mem::replace(latest, tuple.clone());
            if last != *first && (*present || replaces.is_some()) {
                *replaces = Some(*position);
                plot.told_at(record.position, tuple);
            }
        } else if *present && plot.concerns(tuple) && self.values.len() < MAX_TOLD {
            self.values
                .insert(tuple.key().to_vec(), (record.position, tuple.clone(), tuple.clone()));
        }
    }
}
