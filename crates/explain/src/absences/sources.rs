//! Where the asked thing comes from in a large fleet, such as the origins of a prefix, going by the notes.

use std::sync::Arc;

use inquest_roster::{NodeId, Roster};
use inquest_rules::{Pattern, Program, Tuple, Type, Value};
use inquest_sealed::cap::Cap;
use inquest_sealed::notes::{FleetNotes, Note, Noted};
use itertools::Itertools;

use crate::graph::Graph;

/// How many withdrawals behind a gap are shown.
const WITHDRAWALS: Cap = Cap::new(16, "only {} of the withdrawals behind the gap are shown");

impl<'w> Graph<'w> {
    /// Whether a tuple names a node that has taken the asked thing back, and no other node has that. No
    /// change on its way could then give a value that lasts. It is taken to be so if only a gap or a
    /// wanted finding could show otherwise, so that asking again only adds to the answer.
    pub(super) fn is_dead_path(&mut self, tuple: &Tuple, under: usize) -> bool {
        let wanted = self.wanted.len();
        self.has_lost_its_source(tuple, under) == Some(true) || self.wanted.len() > wanted
    }

    fn has_lost_its_source(&mut self, tuple: &Tuple, under: usize) -> Option<bool> {
        let (roster, notes, mut sources) = self.noted_sources()?;
        let mut named = self.nodes_in(tuple);
        named.retain(|&it| roster.is_active(it));
        let is_unknown = |node: NodeId| notes.unknown.iter().any(|it| it.0 == node);
        sources.retain(|it| !is_unknown(it.node) || self.cut_off_since(it.node).is_some());
        let silent = named.iter().copied().filter(|&it| is_unknown(it)).collect_vec();
        if sources.iter().any(|it| it.what.is_standing_input()) {
            return Some(false);
        }
        let is_lost = match sources.iter().find(|it| named.contains(&it.node)) {
            Some(Noted { node, what: Note::Input { tuple, .. }, .. }) => {
                let key = self.cluster.latest_program().pattern_of_key(tuple.key())?;
                self.absence(*node, &key, Some(under)).is_none_or(|it| it.standing.is_empty())
            }
            _ => {
                // The source may be any of these, so the path rests on their word.
                let cut_off = silent.iter().filter(|&&it| self.cut_off_since(it).is_some());
                cut_off
                    .collect_vec()
                    .into_iter()
                    .for_each(|&it| self.prover.unsealed(it, self.prover.root));
                !silent.is_empty()
            }
        };
        self.doubt_notes(roster, &[&notes], |_| is_lost);
        Some(is_lost)
    }

    /// If every source has been taken back, and a gap that may fill has kept the search from them, they
    /// are leads. None if that is not so.
    pub(super) fn lead_to_withdrawals(&mut self, root: usize) -> Option<()> {
        let mut gaps = self.gaps.iter().filter(|_| self.ended().is_some());
        let gap = gaps.find(|it| it.retry() && it.under.is_some_and(|at| at != root))?.under?;
        let (.., sources) = self.noted_sources()?;
        if sources.is_empty() || sources.iter().any(|it| it.what.is_standing_input()) {
            return None;
        }
        let first = self.vertices.len();
        for Noted { node, what, .. } in
            WITHDRAWALS.take(&sources, self.cluster, &mut self.trails.limits)
        {
            let Note::Input { tuple, .. } = what else { continue };
            let key = self.cluster.latest_program().pattern_of_key(tuple.key());
            let removal = key.and_then(|key| self.removal(*node, &key, root)?.position);
            let lead = removal.and_then(|it| self.record(*node, it, Some(root)));
            if let Some(lead) = lead.filter(|&at| at >= first) {
                self.trails.leads.push(lead);
                self.trails.behind.insert(lead, gap);
            }
        }
        self.expand_from(first);
        Some(())
    }

    /// As [`Self::sources_in`] for a why-not in a large fleet, with the notes that they are from.
    fn noted_sources(&mut self) -> Option<(&'w Roster, Arc<FleetNotes>, Vec<Noted>)> {
        let root = self.root.filter(|_| !self.is_about_staying())?;
        let asked = self.pattern_of(root)?.clone();
        let roster = self.large_fleet(self.vertices[root].id.node(), &asked)?;
        let (own, shared) = self.own_and_shared(&self.slice(&asked));
        let notes = self.noted(own)?;
        let sources = self.sources_in(&notes, self.cluster.program(roster.version)?, &shared)?;
        let sources = sources.into_iter().cloned().collect();
        Some((roster, notes, sources))
    }

    /// The notes of the inputs that the asked tuple could get its prefix or text from, since no rule can
    /// make one up. None if it has none, or if they may be among the `shared` inputs.
    pub(super) fn sources_in<'n>(
        &self,
        notes: &'n FleetNotes,
        program: &Program,
        shared: &[Pattern],
    ) -> Option<Vec<&'n Noted>> {
        let is_thing = |it: &Value| {
            let columns = shared.iter().filter_map(|it| program.table(it.table()));
            matches!(it.ty(), Type::Prefix | Type::Text)
                && !program.constants(it.ty()).contains(it)
                && columns.flat_map(|it| &it.columns).all(|column| column.ty != it.ty())
        };
        self.subject().into_iter().find(is_thing)?;
        let is_source = |it: &&Noted| matches!(&it.what, Note::Input { tuple, .. } if program.is_joined(tuple.table()));
        Some(notes.earlier.iter().filter(is_source).collect())
    }
}
