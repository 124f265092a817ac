//! What every node has noted. Notes make no vertex, and a node whose notes are unknown is no gap
//! until a caller says that it matters.

use std::sync::Arc;

use inquest_log::Unread;
use inquest_roster::NodeId;

use super::gaps::GapReason;
use super::graph::Graph;
use crate::notes::{FleetNotes, NotesQuery, Unknown};
use crate::queries::Finding;
use crate::{LogQuery, Task};

impl Graph<'_> {
    /// None while a finding is wanted.
    pub fn fleet_notes(&mut self, query: &NotesQuery) -> Option<Arc<FleetNotes>> {
        if let Some(known) = self.verifier.fleet_notes.lock().get(query) {
            return Some(known.clone());
        }
        let (wanted, read) = (self.wanted.len(), std::mem::take(&mut self.read));
        let mut fleet = FleetNotes::default();
        for row in self.seal.rows() {
            let (node, end) = (row.head.signer, row.head.body.closed);
            let task = Task::Query(LogQuery::Notes(Box::new(query.until(end))));
            let unknown = match self.find(node, &task) {
                Some(Ok(Finding::Notes(notes))) => {
                    fleet.earlier.extend_from_slice(&notes.earlier);
                    fleet.changes.extend_from_slice(&notes.changes);
                    fleet.unsearched = fleet.unsearched.max(notes.unsearched);
                    (end < query.to).then_some(Unknown::Unsealed { end })
                }
                Some(Ok(_)) => Some(Unknown::Lost),
                Some(Err(error)) => Some(Unknown::Unread(error)),
                None => None,
            };
            fleet.unknown.extend(unknown.map(|unknown| (node, unknown)));
        }
        self.read = read;
        fleet.changes.sort_by_key(|it| (it.time, it.node, it.position));
        let fleet = (self.wanted.len() == wanted).then(|| Arc::new(fleet))?;
        // A page that nobody has served may yet come for another task.
        if !fleet.unknown.iter().any(|(_, unknown)| matches!(unknown, Unknown::Unread(_))) {
            self.verifier.fleet_notes.lock().insert(query.clone(), fleet.clone());
        }
        Some(fleet)
    }

    /// Lists a node of [`FleetNotes::unknown`] as a gap.
    #[allow(dead_code)]
    pub fn notes_gap(&mut self, node: NodeId, unknown: &Unknown, under: Option<usize>) {
        let reason = match *unknown {
            Unknown::Unsealed { .. } | Unknown::Unread(Unread::Unsealed) => {
                return self.unsealed(node, under);
            }
            Unknown::Lost => GapReason::Doubt {
                reason: "it has lost a part of its log of that time".to_owned(),
                retry: false,
            },
            Unknown::Unread(Unread::Malformed(flaw)) => GapReason::Malformed(flaw),
            Unknown::Unread(error) => {
                let task = Task::Query(LogQuery::Notes(Box::default()));
                return self.unread(node, task, error, under);
            }
        };
        self.gap(node, under, reason);
    }
}
