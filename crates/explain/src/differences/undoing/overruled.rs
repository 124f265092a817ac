//! Where the logs on a trail overrule the fleet's notes.
//!
//! A liar can note an input and then ignore it, so that correct nodes believe other things than the model
//! does. The beliefs of the nodes on the trail are therefore read at both ends of the period.
//!
//! | a belief that the model lacks at the start         | what is done                                      |
//! |----------------------------------------------------|---------------------------------------------------|
//! | is the same at the end                             | Trials take it as the log has it.                 |
//! | has ended, and would have won                      | No trial can show why, so its trail is followed.  |
//!
//! Where the notes alone end with another value, the links that this rests on are read too. A liar is on one.

use std::collections::{BTreeMap, BTreeSet};

use inquest_roster::NodeId;
use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use super::WhyTrials;
use crate::differences::past::{Past, SupportingBelief, Unfit};
use crate::differences::round::Round;
use crate::differences::search::Place;
use crate::differences::trials::End;
use crate::graph::Graph;

/// Beyond so many nodes, only the notes are used.
const MAX_NODES: usize = 64;

/// What some nodes have logged.
#[derive(Default)]
pub(super) struct Believed {
    nodes: Vec<NodeId>,
    /// By node and key, at both ends of the period.
    beliefs: BTreeMap<(NodeId, Tuple), [Option<Tuple>; 2]>,
}

/// The beliefs that the model lacks, that have ended, and that would have won.
#[derive(Default)]
pub(super) struct Unmodelled {
    /// The records that ended them.
    pub ends: Vec<Place>,
    /// Whether one of them came from a source that the trials do not know to be lost.
    pub is_news: bool,
    /// What the notes alone rest another last value on, if pins now hide that.
    pub overruled: Vec<SupportingBelief>,
    /// Whether that rests on a belief which the model has from the start, and the logs do not.
    pub has_phantom: bool,
    /// Whether another such belief has lasted.
    pub has_pins: bool,
}

impl<'w> WhyTrials<'w> {
    /// Asks for the beliefs of the nodes that the answer shows, those on the last change's trails first.
    pub(super) fn believed(&self, graph: &mut Graph<'w>, past: &mut Past<'w>) -> Believed {
        // The logs are not searched for the end of each offer in a hunt.
        if self.change.before == self.change.after
            || !self.change.is_in_loop
            || graph.ends_in_a_hunt()
        {
            return Believed::default();
        }
        let shown =
            graph.trails_of(self.under).into_iter().chain(0..graph.trails.digested.unwrap_or(0));
        let nodes = shown.map(|at| graph.vertices[at].id.node()).unique().take(MAX_NODES).collect();
        let mut believed = Believed { nodes, ..Believed::default() };
        believed.nodes.retain(|&node| {
            let Ok(ends) = past.beliefs_at_ends(graph, node) else { return false };
            for (end, beliefs) in ends.into_iter().enumerate() {
                for belief in beliefs {
                    let both = believed.beliefs.entry((node, belief.key_only())).or_default();
                    both[end] = Some(belief.clone());
                }
            }
            true
        });
        believed
    }

    /// The first trials on the notes, with the lasting beliefs as the logs have them.
    pub(super) fn first_round(
        &self,
        graph: &mut Graph<'w>,
        past: &mut Past<'w>,
        believed: Believed,
    ) -> Result<(Round<'w>, Unmodelled), Unfit> {
        let Believed { nodes, beliefs } = believed;
        let mut round = self.round(graph, past, End::Last)?;
        if nodes.is_empty() {
            return Ok((round, Unmodelled::default()));
        }
        let modelled =
            round.step(("first", nodes.clone()), move |it, _| it.first_beliefs(&nodes))?;
        let modelled = BTreeSet::from_iter(modelled);
        let mut overruled = round.step("another", |it, _| it.behind_another_value())?;
        let has_phantom = overruled.iter().any(|SupportingBelief { receiver, belief, .. }| {
            let logged = beliefs.get(&(*receiver, belief.key_only())).and_then(|it| it[0].as_ref());
            logged != Some(belief) && modelled.contains(&(*receiver, belief.clone()))
        });
        let (mut is_pinned, mut ended) = (false, Vec::new());
        for ((node, key), [first, last]) in beliefs {
            if first.clone().is_none_or(|it| modelled.contains(&(node, it))) {
                continue;
            } else if first == last {
                is_pinned |= past.hear(graph, node, &key);
            } else {
                ended.extend(first.map(|it| (node, it)));
            }
        }
        if is_pinned || !graph.wanted.is_empty() {
            round = self.round(graph, past, End::Last)?;
        }
        overruled.retain(|it| is_pinned && !past.is_unknown(it.belief.peer()));
        let unmodelled =
            Unmodelled { overruled, has_phantom, has_pins: is_pinned, ..Unmodelled::default() };
        if ended.is_empty() {
            return Ok((round, unmodelled));
        }
        let paths = ended.iter().map(|(node, it)| (*node, it.clone(), graph.nodes_in(it)));
        let paths = paths.collect_vec();
        let winners = round.step(("would win", ended), move |it, _| it.would_win(paths))?;
        let is_foreseen = winners.iter().all(|it| it.2);
        let ends = winners
            .iter()
            .filter_map(|(node, it, _)| Some((*node, past.end_of(graph, *node, it)?)));
        Ok((round, Unmodelled { ends: ends.collect(), is_news: !is_foreseen, ..unmodelled }))
    }

    /// Holds a sender's log against its rules, where that lacks the send which the trials expect.
    pub(super) fn check_unsent(
        &self,
        graph: &mut Graph<'w>,
        past: &Past,
        sender: NodeId,
        send: &Pattern,
    ) {
        let until = past.period.until;
        graph.verify_span(sender, send, until, until, Some(self.under));
    }
}
