//! Leads behind a false absence.
//!
//! A liar's log does not show why it lacks a tuple that its rules give. It may have passed on its peers'
//! offers all the same, so what ended each of those is a lead.

use inquest_lookups::{Finding, TrailFinding, TrailQuery, WhyNotFinding, WhyNotQuery};
use inquest_proof::{Id, Trust};
use inquest_roster::{NodeId, Position};
use inquest_rules::Pattern;
use inquest_sealed::Subject;
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use crate::graph::Graph;

const ABSENCES: Cap = Cap::new(32, "leads were sought behind only {} of the false absences");

impl Graph<'_> {
    /// Each send that ended an offer, with the absence that it lies behind.
    pub(super) fn ended_offers(&mut self) -> Vec<(NodeId, Position, usize)> {
        let is_why_not = matches!(self.question.subject, Subject::WhyNot { .. });
        let vertices = self.prover.vertices.iter().enumerate().filter(|_| is_why_not);
        let false_ones = vertices.filter_map(|(at, vertex)| match (&vertex.id, &*vertex.trust) {
            (Id::Absent(node, keys), Trust::Faulty(_)) => Some((at, (*node, keys.keys_only()))),
            _ => None,
        });
        // The search has been to the senders of an absent belief anyway.
        let false_ones =
            false_ones.filter(|(_, (_, keys))| !keys.is_message() || keys.is_outgoing());
        let false_ones = false_ones.unique_by(|it| it.1.clone());
        let false_ones = ABSENCES.take(false_ones, self.prover.cluster, &mut self.trails.limits);
        let ends =
            false_ones.into_iter().filter_map(|(at, (liar, keys))| self.ends_at(liar, &keys, at));
        ends.flatten().collect()
    }

    fn ends_at(
        &mut self,
        liar: NodeId,
        keys: &Pattern,
        under: usize,
    ) -> Option<Vec<(NodeId, Position, usize)>> {
        let (time, roster) = (self.question.scope.to, self.cluster.roster());
        let query = TrailQuery::Senders { time, record: None };
        let TrailFinding::Senders(senders, _) = self.sealed_part(liar, query, time, under)? else {
            return None;
        };
        let sources = self.program_at(liar, time, Some(under))?.sources(liar, keys);
        let peers = senders.iter().copied().filter(|&it| it != liar && roster.member(it).is_some());
        let offers = sources.iter().filter(|it| it.is_message()).cartesian_product(peers);
        let offers = offers.filter(|(beliefs, peer)| beliefs.peer().is_none_or(|it| it == *peer));
        let ends = offers.filter_map(|(beliefs, peer)| {
            let end = self.removal(peer, &beliefs.mirrored(liar), under)?.position?;
            self.may_give_a_lead((peer, end), liar)?.then_some((peer, end, under))
        });
        Some(ends.collect())
    }

    /// False if a send only echoes the liar, or what set it off is named already or has been undone.
    fn may_give_a_lead(&mut self, send: (NodeId, Position), liar: NodeId) -> Option<bool> {
        let (mut aside, trail) = self.trail_aside(send)?;
        let mut vertices = trail.iter().map(|&at| &aside.vertices[at]);
        if vertices.any(|it| it.id.node() == liar) {
            return Some(false);
        } else if !aside.gaps.is_empty() || aside.first_doubt(&trail).is_some() {
            return Some(true);
        }
        let (node, position) = aside.place_of(aside.direct_cause(&trail)?)?;
        if self.reasons().iter().any(|it| self.place_of(it.1) == Some((node, position))) {
            return Some(false);
        }
        let found = aside.query(node, WhyNotQuery::IsLast(position).into(), None);
        self.take_over(&mut aside);
        Some(!matches!(found, Some(Finding::WhyNot(WhyNotFinding::IsLast(false)))))
    }
}
