//! What may be a cause, and how each could be otherwise.

use std::cmp::Reverse;

use inquest_proof::Id;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, Program, Tuple, Type, Value};
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::super::Reason;
use super::super::cures::{Goal, Leaf, Way};
use super::super::runner::{Change, Difference, Edit};
use super::Trials;
use crate::draft::is_self_reported;

/// Something that may be a cause.
#[derive(Default)]
pub(super) struct Suspect {
    /// Set if the search proposed it.
    pub leaf: Option<Leaf>,
    pub change: Option<Change>,
    /// How it could be otherwise. For a change, the first undoes it.
    pub edits: Vec<Edit>,
    /// The values that a rule asks of it, and that it never had.
    pub wanted: Vec<Edit>,
    /// It could be otherwise in more ways than those.
    pub is_open: bool,
    /// The keys of an input or a choice that was never given, and that the search did not propose.
    pub vacancy: Option<Pattern>,
    pub part: Part,
    /// It is one of several changes to one table of one node that together ended the last match. They
    /// count as one deed.
    pub has_tipped: bool,
    /// It forbids a choice the value that is needed.
    pub blocks_a_choice: bool,
    /// It is a choice that has kept up, or one whose absent new value is named instead.
    pub is_acquitted: bool,
    /// For a cure that the search did not propose, or that is an earlier value.
    pub path: Vec<Difference>,
}

/// The part that a suspect has in a cure.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    Alone,
    /// Alone, but not by being undone.
    WithOtherValue,
    InPair,
    InLongCure,
    #[default]
    NoneFound,
}

impl<'w> Trials<'_, 'w> {
    /// The proposed causes in their order, the beliefs that lag, and the changes, newest first.
    pub(super) fn gather(&mut self, root: usize, proposed: &[Leaf], ways: &[Way]) {
        let (mut undelivered, unmissed) =
            (self.runner.undelivered(), &self.runner.graph.why_not.unmissed);
        undelivered.retain(|it| {
            !unmissed.iter().any(|(node, keys)| *node == it.node && keys.matches_key(it.key.key()))
        });
        self.gather_proposed(proposed, ways);
        for edit in undelivered {
            // One of the two may be lying, and so hiding a cure.
            let graph = &mut *self.runner.graph;
            let (to, peer) = (graph.question.scope.to, edit.key.peer());
            if let Some(belief) = graph.cluster.latest_program().pattern_of_key(edit.key.key()) {
                graph.verify_span(edit.node, &belief, to, to, Some(root));
                if !graph.is_out(peer) || graph.sealed_until(peer) >= Some(to) {
                    graph.verify_upstream(peer, &belief.mirrored(edit.node), to, Some(root));
                }
            }
            self.suspects.push(Suspect { edits: vec![edit], ..Suspect::default() });
        }
        self.gather_changes();
    }

    pub(super) fn gather_proposed(&mut self, proposed: &[Leaf], ways: &[Way]) {
        let wanting = ways.iter().flat_map(|way| way.leaves.iter().map(|it| (it.1, way.goal)));
        let wanting = wanting.into_group_map();
        for &leaf in proposed {
            let suspect = self.proposed(leaf, wanting.get(&leaf.2).map_or(&[], |it| it));
            self.suspects.push(Suspect { leaf: Some(leaf), ..suspect });
        }
    }

    /// Adds those that have been read and are no suspects yet.
    pub(super) fn gather_changes(&mut self) {
        let mut changes = self.runner.last_changes();
        let id = |(node, change): &Change| (*node, change.position);
        let known: foldhash::HashSet<_> =
            self.suspects.iter().filter_map(|it| it.change.as_ref()).map(id).collect();
        changes.retain(|change| !known.contains(&id(change)) && !change.1.earlier.is_empty());
        changes.sort_by_key(|(node, change)| Reverse((change.time, change.position, *node)));
        self.suspects.extend(changes.into_iter().map(Suspect::of));
    }

    /// `wanting` are the goals that have the leaf in a way. They may name the value that is needed.
    fn proposed(&mut self, (reason, _, at): Leaf, wanting: &[Goal]) -> Suspect {
        let graph = &*self.runner.graph;
        let (node, names) = (graph.vertices[at].id.node(), graph.cluster.latest_program());
        let record = graph.step_at(at).map(|step| &step.record);
        let input = record.filter(|it| is_self_reported(&it.entry)).and_then(|it| it.entry.event());
        let key = match (input, reason) {
            (Some(input), _) => names.pattern_of_key(input.tuple.key()),
            (_, Reason::NeverGiven | Reason::NeverWired | Reason::NotChosen) => {
                graph.pattern_of(at).map(Pattern::keys_only)
            }
            _ => None,
        };
        let Some(key) = key.filter(Pattern::is_exact) else {
            return Suspect { is_open: true, ..Suspect::default() };
        };
        let wanted = wanting.iter().filter_map(|goal| match &graph.vertices[goal.vertex()?].id {
            Id::Absent(_, pattern) if pattern.keys_only() == key => Some((**pattern).clone()),
            _ => None,
        });
        let wanted = wanted.chain([key.clone()]).unique().collect_vec();
        let change = input.and_then(|_| self.runner.last_change(node, &key));
        let mut suspect = change.clone().map(Suspect::of).unwrap_or_default();
        let now = change.as_ref().and_then(|it| it.1.now.as_ref());
        let columns = names.table(key.table()).map_or(&[][..], |table| &table.columns);
        for pattern in &wanted {
            let edits = if *pattern == key { &mut suspect.edits } else { &mut suspect.wanted };
            edits.extend(extremes(names, (node, pattern), now));
        }
        suspect.edits = suspect.edits.into_iter().unique().collect();
        suspect.is_open = columns.iter().any(|it| !it.is_key && it.ty != Type::Int);
        suspect
    }
}

/// The edits that give a match of a pattern, other than the tuple that stands `now`. Comparisons and selections mostly
/// turn one way, so the extremes speak for all other numbers.
pub(super) fn extremes(
    names: &Program,
    (node, pattern): (NodeId, &Pattern),
    now: Option<&Tuple>,
) -> Vec<Edit> {
    let columns = names.table(pattern.table()).map_or(&[][..], |table| &table.columns);
    let held = now.map(|it| names.values(it)).unwrap_or_default();
    let tuples = [0, 1 << 20].into_iter().filter_map(|number| {
        let values = names.pattern_values(pattern).into_iter().zip(columns).enumerate();
        let values = values.map(|(place, (value, column))| {
            let extreme = (column.ty == Type::Int).then_some(Value::Int(number));
            value.or(extreme).or_else(|| held.get(place)?.clone())
        });
        names.tuple(pattern.table(), &values.collect::<Option<Vec<_>>>()?).ok()
    });
    let edit = |it: Tuple| Edit { node, key: it.key_only(), to: Some(it) };
    tuples.filter(|it| Some(it) != now).map(edit).collect()
}

impl Suspect {
    pub fn of((node, change): Change) -> Self {
        let edit = |to: &Option<Tuple>| Edit { node, key: change.key.clone(), to: to.clone() };
        let edits = change.earlier.iter().map(edit).collect();
        Self { change: Some((node, change)), edits, ..Self::default() }
    }

    pub fn vacant(keys: Pattern, edit: Edit, path: Vec<Difference>) -> Self {
        Self { vacancy: Some(keys), edits: vec![edit], path, ..Self::default() }
    }

    pub fn is_cure_if_undone(&self) -> bool {
        self.part == Part::Alone && self.change.is_some()
    }

    /// Whether it is a change to how things were. If the tuple has never stood, the first value of an
    /// input is rather part of how they were set up.
    pub fn is_upset(&self, has_ended: bool) -> bool {
        self.change.as_ref().is_some_and(|(_, change)| has_ended || change.earlier[0].is_some())
    }

    /// Whether it only gave a key another value. That took nothing from a tuple that has never stood.
    pub fn is_new_value(&self) -> bool {
        self.is_upset(false) && self.change.as_ref().is_some_and(|it| it.1.now.is_some())
    }

    pub fn time(&self) -> Option<Time> {
        self.change.as_ref().map(|(_, change)| change.time)
    }

    /// Whether the search proposed it, and no trial can show that it is no cure.
    pub fn is_untestable(&self) -> bool {
        self.is_open
            && self.leaf.is_some_and(|it| !matches!(it.0, Reason::Condition | Reason::Cycle))
    }

    /// Whether it is a message or a choice that has yet to come.
    pub fn is_awaited(&self) -> bool {
        let outcome = self.leaf.map(|(reason, ..)| reason.outcome());
        matches!(outcome, Some(Outcome::SentNotReceived | Outcome::NeverSent | Outcome::NotChosen))
    }

    /// Whether it is a belief that has not kept up with its sender.
    pub fn is_lagging(&self) -> bool {
        self.leaf.is_none() && self.change.is_none() && self.vacancy.is_none()
    }
}
