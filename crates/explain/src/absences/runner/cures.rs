//! A runner for the test of a cure. Every message arrives, unless its link is down or it is a cause itself,
//! and a trial may bring a link back.

use std::ops::{Deref, DerefMut};

use foldhash::{HashMap, HashSet};
use inquest_log::Entry;
use inquest_lookups::{Premises, SMALL_FLEET, WhyNotFinding, WhyNotQuery};
use inquest_roster::NodeId;
use inquest_rules::{Kind, Order, Pattern, Pin, Program, Tuple};
use itertools::Itertools;

use super::super::nominees::Link;
use super::{Edit, Runner, Stop};
use crate::graph::Graph;

/// If the rules for the asked tuple read more rows than this, those that they have derived are taken to stay.
const FEW_ROWS: usize = 64;

/// Something that a cure does.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(in super::super) enum Remedy {
    /// Of an input or a choice.
    Edit(Edit),
    /// Of a belief that has not kept up.
    Deliver(Edit),
    Reconnect(Link),
    RestoreRules,
}

/// The messages of a sender that stay on their way: those under some keys, or all.
pub(in super::super) type HeldBack = (NodeId, Option<Pattern>);

#[derive(Default)]
pub(super) struct Testing {
    held_back: Vec<HeldBack>,
    /// The nodes that stood still, and that make no choice until a link from them is back.
    paused: Vec<NodeId>,
    /// In a large fleet under plain rules, only these are asked whether they would send what any node may.
    speakers: Vec<NodeId>,
    /// Whether each link that has been met is down.
    is_down: HashMap<Link, bool>,
    /// See [`Runner::load_ways`].
    loaded: HashSet<(NodeId, Pattern)>,
    /// The links that are back in this trial.
    reconnected: Vec<Link>,
    /// See [`Runner::take_turns`].
    is_stepwise: bool,
    /// What the rules for the asked tuple take from the log, and not from the model.
    staying: HashMap<Pattern, Tuple>,
}

/// The graph, which several runners can take turns at.
pub(in super::super) struct Lent<'g, 'w>(pub Option<&'g mut Graph<'w>>);

impl<'g, 'w> Runner<'g, 'w> {
    pub fn for_cures(
        graph: &'g mut Graph<'w>,
        root: usize,
        keys: &Pattern,
        held_back: Vec<HeldBack>,
        speakers: Vec<NodeId>,
    ) -> Self {
        let node = graph.vertices[root].id.node();
        let staying = graph.staying_under(root, keys).unwrap_or_default();
        let resets =
            graph.why_not.reasons.iter().filter_map(|it| match graph.step_at(it.2)?.record.entry {
                Entry::Reset { peer, .. } => Some(peer),
                _ => None,
            });
        let paused = resets.filter(|it| graph.why_not.stood_still.contains(it)).collect();
        let testing = Testing { held_back, paused, speakers, staying, ..Testing::default() };
        let mut runner = Self { keeps_lag: false, ..Self::with(graph, root, keys, Some(testing)) };
        if let Some((fleet, testing)) = runner.fleet.as_ref().zip(runner.testing.as_mut()) {
            testing.is_down.extend(fleet.severed().map(|it| (it, true)));
        }
        runner.reading(node, keys)
    }

    /// The links that have been met, and that were reset and have not come back.
    pub fn severed(&self) -> Vec<Link> {
        let links = self.testing.iter().flat_map(|it| &it.is_down);
        links.filter(|it| *it.1).map(|it| *it.0).sorted().collect()
    }

    /// Whether all links from a node that have been met are down.
    pub fn is_cut_off(&self, node: NodeId) -> bool {
        let links = self.testing.iter().flat_map(|it| &it.is_down);
        links.filter(|it| it.0.1 == node).map(|it| *it.1).all_equal_value() == Ok(true)
    }

    pub fn is_heard(&self, sender: NodeId) -> bool {
        self.model.rules(sender).is_some()
    }

    /// Whether a belief that lags stays as it is, until an edit names it.
    pub fn is_held_back(&self, node: NodeId, key: &Tuple) -> bool {
        let mut held_back = self.testing.iter().flat_map(|it| &it.held_back);
        self.keeps_lag
            || held_back.any(|(sender, sends)| {
                *sender == key.peer()
                    && sends.as_ref().is_none_or(|it| it.matches_key(key.mirrored(node).key()))
            })
    }

    /// What was asked about after some remedies, and the choices among them that were made. Those come last,
    /// and in their order, each as soon as the rules allow it.
    pub fn trial_of<'r>(
        &mut self,
        remedies: &'r [Remedy],
        old_rules: Option<&'w Program>,
    ) -> Result<(Vec<Tuple>, Vec<&'r Edit>), Stop> {
        let (choices, inputs): (Vec<_>, Vec<_>) =
            remedies.iter().filter_map(Remedy::edit).partition(|it| self.choice_of(it).is_some());
        let links = remedies.iter().filter_map(|it| match it {
            Remedy::Reconnect(link) => Some(*link),
            _ => None,
        });
        self.testing.iter_mut().for_each(|it| it.reconnected = links.clone().collect());
        self.other_rules = old_rules.filter(|_| remedies.contains(&Remedy::RestoreRules));
        loop {
            let rows = self.trial(&inputs)?;
            if choices.is_empty() {
                return Ok((rows, Vec::new()));
            }
            let (cells, made) = (self.cells.len(), self.choose(choices.clone())?);
            self.read_on();
            if !self.load() && self.cells.len() == cells {
                return Ok((self.asked_now(), made));
            }
        }
    }

    /// Goes on from the last trial, at a cost that goes by each choice alone. Under plain rules no choice forbids
    /// another, so the fleet settles only when one is not allowed yet.
    fn choose<'e>(&mut self, mut choices: Vec<&'e Edit>) -> Result<Vec<&'e Edit>, Stop> {
        let (mut made, mut keys, mut applied) = (Vec::new(), HashSet::default(), 0);
        let is_plain = self.is_plain();
        choices.retain(|it| !self.is_paused(it.node));
        loop {
            let count = made.len();
            for choice in std::mem::take(&mut choices) {
                if keys.contains(&(choice.node, &choice.key)) {
                    continue;
                }
                let mut is_allowed = (is_plain || applied == made.len()) && self.allows(choice);
                if !is_allowed && applied < made.len() {
                    self.go_on(&made[std::mem::replace(&mut applied, made.len())..])?;
                    is_allowed = self.allows(choice);
                }
                keys.extend(is_allowed.then_some((choice.node, &choice.key)));
                if is_allowed { &mut made } else { &mut choices }.push(choice);
            }
            if made.len() == count {
                return self.go_on(&made[applied..]).map(|()| made);
            }
        }
    }

    /// Adds some edits to the last trial.
    fn go_on(&mut self, edits: &[&Edit]) -> Result<(), Stop> {
        edits.iter().for_each(|edit| self.apply(edit));
        self.edits.get_or_insert_default().extend(edits.iter().copied().cloned());
        self.settle_edits()
    }

    /// Whether the rules may settle in more than one state, as routes do that go by policy.
    pub fn may_race(&self) -> bool {
        self.program().is_recursive(self.cells[0].keys.table()) && !self.has_shortest_paths()
    }

    /// Later trials have the nodes act in that order, and may settle after each edit.
    pub fn take_turns(&mut self, order: Order, is_stepwise: bool) {
        self.model.take_turns(order);
        self.testing.iter_mut().for_each(|it| it.is_stepwise = is_stepwise);
    }

    pub(super) fn is_stepwise(&self) -> bool {
        self.testing.as_ref().is_some_and(|it| it.is_stepwise)
    }

    /// Whether the search can go by the rules alone, as for a job. A further choice then ends nothing.
    pub fn is_plain(&self) -> bool {
        is_plain(self.program(), &self.cells[0].keys)
    }

    /// Under plain rules, the edits without each of which a cure loses its match, or a choice that it needs. They
    /// are taken back one at a time, since a job's cure has too many to run the rest of it for each.
    pub fn needed_in(&mut self, cure: &[Remedy], asked: &Pattern) -> Result<Vec<Remedy>, Stop> {
        self.trial_of(&[], None)?;
        let before = |it: &Remedy| {
            let edit = it.edit()?;
            Some(Edit { to: self.model.get(edit.node, edit.key.key()).cloned(), ..edit.clone() })
        };
        let undoings = cure.iter().filter_map(|it| Some((it, before(it)?))).collect_vec();
        self.trial_of(cure, None)?;
        let (whole, mut needed, mut choices) =
            (self.model.checkpoint(), Vec::new(), Vec::<&Edit>::new());
        for (remedy, undoing) in undoings.into_iter().rev() {
            match remedy {
                Remedy::Deliver(Edit { node, key, .. }) => {
                    self.model.pin(*node, key, Some(Pin::Always(undoing.to)));
                }
                _ => self.apply(&undoing),
            }
            self.settle_edits()?;
            let mut work_left = u64::MAX;
            let mut is_forbidden = |it: &&Edit| {
                it.to.iter().any(|to| self.model.allows(it.node, to, &mut work_left) == Ok(false))
            };
            let changes = self.staying().into_iter().flat_map(|_| self.model.changes_since(whole));
            let gone = changes.filter(|it| it.node == self.node() && it.after.is_none());
            let gone = gone.filter_map(|it| it.before).collect_vec();
            if !self.asked_without(&gone).iter().any(|it| asked.matches(it))
                || choices.iter().rev().any(&mut is_forbidden)
            {
                needed.push(remedy.clone());
                choices.extend(remedy.edit().filter(|it| self.choice_of(it).is_some()));
            }
            self.spend((u64::MAX - work_left) as usize);
            self.model.roll_back(whole);
        }
        Ok(needed)
    }

    /// Loads what the rules read for some choices. Each new cell has the last trial run again, so that trial is
    /// ended first. Returns whether it was.
    pub fn load_ways(&mut self, choices: &[(NodeId, Pattern)]) -> Result<bool, Stop> {
        let Some(testing) = &mut self.testing else { return Ok(false) };
        let new = choices.iter().filter(|&it| testing.loaded.insert(it.clone())).collect_vec();
        if !new.is_empty() {
            self.trial(&[])?;
        }
        new.iter().for_each(|(node, choice)| _ = self.ways(*node, choice, true));
        Ok(!new.is_empty())
    }

    fn is_paused(&self, node: NodeId) -> bool {
        self.testing.as_ref().is_some_and(|it| {
            it.paused.contains(&node) && it.reconnected.iter().all(|link| link.1 != node)
        })
    }

    /// The keys of choices that the rules have looked up, and that the last trial has not made.
    pub fn unmade_choices(&self) -> Vec<(NodeId, Pattern)> {
        let choices = self.cells.iter().filter(|it| self.graph.is_choice_table(&it.keys));
        let unmade = choices.filter(|it| {
            self.is_heard(it.node) && self.model.select(it.node, &it.keys).next().is_none()
        });
        unmade.map(|it| (it.node, it.keys.clone())).collect()
    }

    /// The tuple that an edit's key has in the logs.
    pub fn replaced_by(&self, edit: &Edit) -> Option<Tuple> {
        self.rows(edit.node, &self.program().pattern_of_key(edit.key.key())?, false).pop()
    }

    /// The inputs and choices that a node has after the last trial.
    pub fn given_at(&self, node: NodeId) -> Vec<Tuple> {
        let keys = self.model.slice().given();
        keys.iter().flat_map(|it| self.model.select(node, it)).cloned().collect()
    }

    /// See [`Graph::staying_under`].
    pub(super) fn staying(&self) -> Option<&HashMap<Pattern, Tuple>> {
        Some(&self.testing.as_ref()?.staying).filter(|it| !it.is_empty())
    }

    /// The peers that are asked for some of a node's beliefs, unless all are.
    pub(super) fn speakers(&self, keys: &Pattern, premises: &Premises) -> Option<Vec<NodeId>> {
        let Premises::Believed { rows, .. } = premises else { return None };
        let is_large = self.graph.cluster.roster().members().nth(SMALL_FLEET).is_some();
        let testing = self
            .testing
            .as_ref()
            .filter(|_| is_large && keys.peer().is_none() && self.is_plain())?;
        Some(testing.speakers.iter().copied().chain(rows.iter().map(Tuple::peer)).collect())
    }

    /// Takes down those of a node's links that it has reset.
    pub(super) fn sever(
        &mut self,
        node: NodeId,
        peers: impl Iterator<Item = NodeId>,
    ) -> Option<()> {
        for peer in peers {
            if !self.testing.as_ref()?.is_down.contains_key(&(node, peer)) {
                let found =
                    self.graph.why_not_query(node, WhyNotQuery::Severed(peer), Some(self.root));
                let is_down = matches!(found, Some(WhyNotFinding::Severed(Some(_))));
                self.model.set_session(node, peer, !is_down);
                self.testing.as_mut()?.is_down.insert((node, peer), is_down);
            }
        }
        Some(())
    }

    /// In a large fleet, an excluded sender comes back with the inputs that it has noted.
    pub(super) fn reconnect(&mut self) -> Option<()> {
        let program = self.program();
        for &(node, sender) in &self.testing.as_ref()?.reconnected {
            self.model.set_session(node, sender, true);
            if self.fleet.as_ref().is_some_and(|it| !it.roster.is_active(sender)) {
                self.model.set_rules(sender, Some(program));
            }
        }
        Some(())
    }
}

impl Graph<'_> {
    /// The derived tuples that stand among many which the rules for an absence read, such as a job's finished
    /// tasks. To run the rules for all of those would cost far more than the question. None if a cure could
    /// end one by a way that the search does not see.
    fn staying_under(&mut self, root: usize, keys: &Pattern) -> Option<HashMap<Pattern, Tuple>> {
        let node = self.vertices[root].id.node();
        let program = self.prover.program_at(node, self.prover.question.scope.to, Some(root))?;
        (is_plain(program, keys)
            && !self.is_about_staying()
            && self.kind_of(keys)? == Kind::Derived)
            .then_some(())?;
        let read =
            &self.absence(node, keys, Some(root)).filter(|it| it.read.len() > FEW_ROWS)?.read;
        let rows =
            read.iter().filter_map(|(_, it)| Some((program.pattern_of_key(it.key())?, it.clone())));
        Some(rows.filter(|it| self.kind_of(&it.0) == Some(Kind::Derived)).collect())
    }
}

fn is_plain(program: &Program, keys: &Pattern) -> bool {
    !program.needs_trials(keys.table()) && !program.is_recursive(keys.table())
}

impl Remedy {
    pub fn edit(&self) -> Option<&Edit> {
        match self {
            Self::Edit(edit) | Self::Deliver(edit) => Some(edit),
            _ => None,
        }
    }
}

impl<'w> Deref for Lent<'_, 'w> {
    type Target = Graph<'w>;

    fn deref(&self) -> &Graph<'w> {
        self.0.as_ref().expect("only the runner that has the graph is used")
    }
}

impl DerefMut for Lent<'_, '_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0.as_mut().expect("only the runner that has the graph is used")
    }
}
