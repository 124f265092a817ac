//! A large fleet's inputs at the end of the window, from its notes, and a model that runs on them.
//!
//! The search first follows the path by which the tuple last came. It then undoes every other change in
//! the model, and follows the path of each that brings the tuple. Where the logs lack what the model
//! gives, it goes on from what they have. If no change would do, it goes to the links that are half there.

use std::sync::Arc;

use foldhash::HashSet;
use inquest_lookups::{Finding, LastChange, LogQuery, SMALL_FLEET, Step, Task, floods};
use inquest_roster::{NodeId, Roster};
use inquest_rules::{Cause, Event, Model, Pattern, Program, Slice, Tuple};
use inquest_sealed::cap::Cap;
use inquest_sealed::notes::{FleetNotes, Note, Noted, NotesQuery, Unknown};
use itertools::{Either, Itertools};

use crate::graph::Graph;
use crate::notes::{Costs, End, MAX_REGIONS, region};

/// Each costs a log.
const CUT_ENDS: Cap =
    Cap::new(256, "notes were held against the logs at only {} ends of the links that are down");

/// What the nodes have noted of the inputs of a slice.
pub(super) struct Fleet<'w> {
    pub roster: &'w Roster,
    /// Those of one thing, such as a prefix, and those that all questions share, such as the links.
    pub own: Arc<FleetNotes>,
    pub shared: Arc<FleetNotes>,
}

impl<'w> Graph<'w> {
    /// The roster of a node, if following some of its keys from log to log could lead through all of a
    /// large fleet.
    pub(crate) fn large_fleet(&mut self, node: NodeId, keys: &Pattern) -> Option<&'w Roster> {
        self.cluster.roster().members().nth(SMALL_FLEET)?;
        let roster = self.roster_of(node)?;
        floods(self.cluster.program(roster.version)?, roster, keys).then_some(roster)
    }

    /// Whether the asked key can come from any node of a large fleet.
    pub(crate) fn is_in_large_fleet(&mut self) -> bool {
        let (node, keys) = self.question.subject.about();
        node.zip(keys).and_then(|(node, keys)| self.large_fleet(node, keys)).is_some()
    }

    /// The one that a node was under at the end of the window.
    pub(super) fn roster_of(&mut self, node: NodeId) -> Option<&'w Roster> {
        let to = self.question.scope.to;
        let version = match self.prover.query(node, LogQuery::Version(to), self.prover.root)? {
            Finding::Version(first, covering) => covering.unwrap_or(*first),
            _ => return None,
        };
        self.cluster.rosters().version(version)
    }

    /// Asks now for what the trials of a lost selection will read, since this try is lost anyway.
    pub(super) fn ask_ahead_of_trials(&mut self, root: usize) -> Option<()> {
        self.why_not.outset.filter(|it| it.floods() && !self.why_not.selections.is_empty())?;
        let slice = self.ask_for_beliefs(root)?;
        let (own, shared) = self.own_and_shared(&slice);
        self.noted(own).and(self.noted(shared)).map(drop)
    }

    /// Every trial starts from what the nodes of the answer believe.
    pub(super) fn ask_for_beliefs(&mut self, root: usize) -> Option<Slice<'w>> {
        let slice = self.slice(self.pattern_of(root)?);
        for (node, keys) in self.owners().into_iter().sorted().cartesian_product(slice.messages()) {
            self.find(node, &Task::Query(LogQuery::state(&keys)));
        }
        Some(slice)
    }

    /// What some keys depend on, with what allows each choice there.
    pub(crate) fn slice_of(&self, programs: &[&'w Program], keys: &Pattern) -> Slice<'w> {
        let mut asked = vec![keys.keys_only()];
        loop {
            let slice = Slice::new(programs, &asked);
            let mut choices = slice.given();
            choices.retain(|it| self.is_choice_table(it) && !asked.contains(it));
            if choices.is_empty() {
                return slice;
            }
            asked.append(&mut choices);
        }
    }

    /// What stood under some keys at the end of the window, or had been taken away. None while a
    /// finding is wanted.
    pub(super) fn noted(&mut self, keys: Vec<Pattern>) -> Option<Arc<FleetNotes>> {
        let (since, to) = (self.question.scope.cutoff(), self.question.scope.to);
        match keys.is_empty() {
            true => Some(Arc::default()),
            false => self.fleet_notes(&NotesQuery { keys, since, from: to, to }),
        }
    }

    /// The same as each member's tuples, with a gap for each one that may have others.
    pub(super) fn noted_by_members(
        &mut self,
        roster: &Roster,
        keys: Vec<Pattern>,
    ) -> Option<Vec<(NodeId, Tuple)>> {
        let notes = self.noted(keys)?;
        self.doubt_notes(roster, &[&notes], |_| true);
        let inputs = notes.earlier.iter().filter_map(|noted| match &noted.what {
            Note::Input { tuple, .. } if roster.is_active(noted.node) => {
                Some((noted.node, tuple.clone()))
            }
            _ => None,
        });
        Some(inputs.collect())
    }

    /// The inputs of a slice that belong to one thing, and those that do not.
    pub(super) fn own_and_shared(&self, slice: &Slice) -> (Vec<Pattern>, Vec<Pattern>) {
        slice.given().into_iter().partition(|it| !it.is_whole_table())
    }

    /// A model with the inputs of all nodes. One that has not sealed the window runs on its last ones.
    pub(super) fn load_fleet(
        &mut self,
        roster: &'w Roster,
        keys: &Pattern,
    ) -> Option<(Fleet<'w>, Model<'w>)> {
        let slice = Arc::new(self.slice(keys));
        let mut notes = self.notes_of(&slice)?;
        if !notes.iter().any(|it| it.is_own_word) {
            self.check_suspects(roster, &slice, &mut notes);
        }
        self.overrule_notes(&slice, &mut notes);
        self.prover.relied_on.extend(notes[1].givers());
        self.why_not.tests.notes.insert(keys.keys_only(), notes.clone());
        self.fleet_on(roster, slice, notes)
    }

    /// Call this once all vertices are there, so that each node whose notes they contradict is named.
    pub(crate) fn overrule_loaded_notes(&mut self) {
        // The test of its causes will read them anyway.
        let is_tested = self.floods() && !self.why_not.reasons.is_empty();
        let asked = self.root.filter(|_| is_tested).and_then(|it| self.pattern_of(it));
        if let Some(keys) = asked.map(Pattern::keys_only).filter(|it| !it.address())
            && !self.why_not.tests.notes.contains_key(&keys)
            && let Some(notes) = self.notes_of(&self.slice(&keys))
        {
            self.why_not.tests.notes.insert(keys, notes);
        }
        let loaded = std::mem::take(&mut self.why_not.tests.notes).into_iter();
        for (keys, mut notes) in loaded.sorted_by(|one, other| one.0.cmp(&other.0)) {
            self.overrule_notes(&self.slice(&keys), &mut notes);
            self.why_not.tests.notes.insert(keys, notes);
        }
    }

    /// Takes a node's records in place of its notes, if the answer shows an input that those lack.
    fn overrule_notes(&mut self, slice: &Slice, notes: &mut [Arc<FleetNotes>; 2]) {
        for (query, part) in self.queries_for(slice).iter().zip(notes) {
            let is_unnoted = |&at: &usize| {
                let Some(Step { record, .. }) = self.step_at(at) else { return false };
                let input = record.entry.event().filter(|it| it.cause == Cause::Input);
                input.is_some_and(|Event { tuple, .. }| {
                    query.since < record.time
                        && query.keys.iter().any(|it| it.matches_key(tuple.key()))
                        && !part.by(self.vertices[at].id.node()).any(|it| {
                            matches!(&it.what, Note::Input { tuple: noted, .. } if noted == tuple
                                || it.position > record.position && noted.key() == tuple.key())
                        })
                })
            };
            let unnoted = (0..self.vertices.len()).filter(is_unnoted);
            let nodes = unnoted.map(|at| self.vertices[at].id.node()).collect_vec();
            self.check_notes(query, part, &nodes);
        }
    }

    /// Those that [`Self::notes_of`] makes.
    fn queries_for(&self, slice: &Slice) -> [NotesQuery; 2] {
        let (since, to) = (self.question.scope.cutoff(), self.question.scope.to);
        let (own, shared) = self.own_and_shared(slice);
        [shared, own].map(|keys| NotesQuery { keys, since, from: to, to })
    }

    /// As [`Self::load_fleet`], without looking for suspects again.
    pub(super) fn reload_fleet(
        &mut self,
        roster: &'w Roster,
        keys: &Pattern,
    ) -> Option<(Fleet<'w>, Model<'w>)> {
        let (slice, known) = (self.slice(keys), self.why_not.tests.notes.remove(&keys.keys_only()));
        let mut notes = known.or_else(|| self.notes_of(&slice))?;
        self.overrule_notes(&slice, &mut notes);
        self.fleet_on(roster, Arc::new(slice), notes)
    }

    /// The shared come first.
    fn notes_of(&mut self, slice: &Slice) -> Option<[Arc<FleetNotes>; 2]> {
        let (own, shared) = self.own_and_shared(slice);
        let (own, shared) = (self.noted(own), self.noted(shared));
        Some([shared?, own?])
    }

    fn fleet_on(
        &mut self,
        roster: &'w Roster,
        slice: Arc<Slice<'w>>,
        notes: [Arc<FleetNotes>; 2],
    ) -> Option<(Fleet<'w>, Model<'w>)> {
        let (mut model, [shared, own]) = (self.models().model_of(slice, &notes, End::First), notes);
        let fleet = Fleet { roster, own, shared };
        let usual = self.cluster.program(roster.version).map(|it| &**it);
        let is_alike = self.cluster.only_program().is_some();
        for (node, _) in self.cluster.roster().members() {
            if !(is_alike && roster.is_active(node)) {
                model.set_rules(node, usual.filter(|_| roster.is_active(node)));
            }
        }
        if !is_alike {
            let unknown: HashSet<_> = fleet.unknown().map(|it| it.0).collect();
            let known = roster.active().filter(|node| !unknown.contains(node)).collect_vec();
            let (to, root) = (self.question.scope.to, self.root);
            let programs = self.programs_at(&known, to, root);
            known.into_iter().zip(programs).for_each(|(node, it)| model.set_rules(node, it));
        }
        Some((fleet, model))
    }

    /// The standing inputs that forbid something, the latest first.
    pub(super) fn filters_in(&self, notes: &FleetNotes) -> Vec<(NodeId, Tuple)> {
        let latest = notes.earlier.iter().sorted_by_key(|it| it.time).rev();
        let filters = latest.filter_map(|noted| match &noted.what {
            Note::Input { tuple, present: true, .. } if self.rules.is_negated(tuple.table()) => {
                Some((noted.node, tuple.clone()))
            }
            _ => None,
        });
        filters.collect()
    }

    /// False notes can make a filter seem idle. These are the nodes around each one that does.
    fn around_filters(
        &mut self,
        slice: &Arc<Slice<'w>>,
        notes: &[Arc<FleetNotes>; 2],
    ) -> Option<Vec<NodeId>> {
        let mut filters = self.filters_in(&notes[1]);
        filters.retain(|(node, _)| notes[1].unknown.iter().all(|it| it.0 != *node));
        let root = self.root.filter(|_| !filters.is_empty())?;
        let (asked, keys) = (self.vertices[root].id.node(), self.pattern_of(root)?.keys_only());
        let mut work = self.verifier.max_tried as u64;
        let actual =
            self.models().settled_model_of(slice.clone(), notes, End::First, &mut work).ok()?;
        let mut suspects = Vec::new();
        for (node, filter) in filters.into_iter().take(MAX_REGIONS) {
            let mut trial = actual.clone();
            trial.take(node, &filter);
            trial.settle(&mut work).ok()?;
            if trial.select(asked, &keys).ne(actual.select(asked, &keys)) {
                continue;
            }
            suspects.extend(self.named_in_other_beliefs(&actual, node));
            suspects.extend(region(&actual, &trial, &[(node, None)]).into_iter().map(|it| it.0));
        }
        Some(suspects)
    }

    /// Both ends of each link that is down between two members with known notes, the latest first.
    pub(super) fn cut_ends(&self, roster: &Roster, notes: [&FleetNotes; 2]) -> Vec<NodeId> {
        self.cuts(roster, notes).into_iter().flat_map(|it| it.0).unique().collect()
    }

    /// Those links, each once for every note that cuts it.
    fn cuts<'n>(
        &self,
        roster: &Roster,
        notes: [&'n FleetNotes; 2],
    ) -> Vec<([NodeId; 2], &'n Noted)> {
        let names = self.cluster.latest_program();
        let ends = |noted: &Noted| match &noted.what {
            Note::Input { tuple, present, .. }
                if *present == self.rules.is_negated(tuple.table()) =>
            {
                Some([noted.node, names.nodes_named(tuple).next()?])
            }
            Note::Reset { peer, .. } => Some([noted.node, *peer]),
            _ => None,
        };
        let unknown: HashSet<_> = notes.iter().flat_map(|it| &it.unknown).map(|it| it.0).collect();
        let is_known = |node: &NodeId| {
            roster.is_active(*node) && self.seal.row(*node).is_some() && !unknown.contains(node)
        };
        let cuts = notes[0].eventful().sorted_by_key(|it| it.time).rev();
        let cuts = cuts.filter_map(|it| Some((ends(it)?, it)));
        cuts.filter(|it| it.0.iter().all(is_known)).collect()
    }

    /// The nodes whose noted costs keep one of the latest cuts from making a difference.
    fn dear_behind_cuts(
        &self,
        actual: &Model,
        cuts: &[([NodeId; 2], &Noted)],
    ) -> Option<Vec<NodeId>> {
        let (root, names) = (self.root?, self.cluster.latest_program());
        let (asked, keys) = (self.vertices[root].id.node(), self.pattern_of(root)?.keys_only());
        let (mut costs, mut suspects) = (Costs::new(names, (asked, &keys)), Vec::new());
        let link = |&[one, other]: &[NodeId; 2]| [one.min(other), one.max(other)];
        let mut work = self.verifier.max_tried as u64;
        for ends in cuts.iter().map(|it| link(&it.0)).unique().take(MAX_REGIONS) {
            let mut trial = actual.clone();
            for (_, Noted { node, what, .. }) in cuts.iter().filter(|it| link(&it.0) == ends) {
                match what {
                    Note::Input { before: Some(tuple), .. } => trial.give(*node, tuple),
                    Note::Input { tuple, .. } => trial.take(*node, tuple),
                    Note::Reset { peer, .. } | Note::Opened { peer } => {
                        trial.set_session(*node, *peer, true)
                    }
                }
            }
            if costs.is_spent() || trial.settle(&mut work).is_err() {
                break;
            } else if trial.select(asked, &keys).eq(actual.select(asked, &keys)) {
                suspects.extend(costs.deciding(actual, &trial, ends));
            }
        }
        Some(suspects)
    }

    /// False notes behind a link that is down can make it seem idle. The beliefs at its ends show that.
    fn behind_cuts(
        &mut self,
        roster: &Roster,
        slice: &Arc<Slice<'w>>,
        notes: &[Arc<FleetNotes>; 2],
    ) -> Vec<NodeId> {
        let ends = self.cut_ends(roster, [&notes[0], &notes[1]]);
        if ends.is_empty() {
            return Vec::new();
        }
        let mut work = self.verifier.max_tried as u64;
        // Trials on a model that does not settle rule nothing out.
        let Ok(actual) =
            self.models().settled_model_of(slice.clone(), notes, End::First, &mut work)
        else {
            return Vec::new();
        };
        let ends = CUT_ENDS.take(ends, self.cluster, &mut self.trails.limits);
        let dear = self.dear_behind_cuts(&actual, &self.cuts(roster, [&notes[0], &notes[1]]));
        let named = ends.into_iter().flat_map(|node| self.named_in_other_beliefs(&actual, node));
        named.chain(dear.into_iter().flatten()).collect()
    }

    fn named_in_other_beliefs(&mut self, model: &Model, node: NodeId) -> Vec<NodeId> {
        let mut named = Vec::new();
        for beliefs in model.slice().messages() {
            let held = self
                .prover
                .state(node, &beliefs, self.prover.root)
                .into_iter()
                .flat_map(|it| &it.held);
            let held = held.filter_map(|it| Some(&it.entry.event()?.tuple));
            named.extend(self.named_off_the_model(model, node, held));
        }
        named
    }

    /// Holds their notes against the logs, and those of peers that differ about a link. The shared come first.
    fn check_suspects(
        &mut self,
        roster: &Roster,
        slice: &Arc<Slice<'w>>,
        notes: &mut [Arc<FleetNotes>; 2],
    ) {
        let mut suspects = self.around_filters(slice, notes).unwrap_or_default();
        suspects.extend(self.behind_cuts(roster, slice, notes));
        suspects.extend(&notes[0].pairs(self.cluster.latest_program()).disputed);
        for (query, part) in
            self.queries_for(slice).iter().zip(notes).filter(|it| !it.0.keys.is_empty())
        {
            self.check_notes(query, part, &suspects);
        }
    }

    /// Lists the gaps and losses of those members that `matter` and whose notes may lack something.
    pub(super) fn doubt_notes(
        &mut self,
        roster: &Roster,
        notes: &[&FleetNotes],
        mut matter: impl FnMut(NodeId) -> bool,
    ) {
        let unknown = notes.iter().flat_map(|it| &it.unknown).unique_by(|it| it.0);
        for (node, unknown) in unknown.filter(|it| roster.is_active(it.0) && matter(it.0)) {
            let root = self.root;
            if !(matches!(unknown, Unknown::Unsealed { .. }) && self.spares(*node, root)) {
                self.notes_gap(*node, unknown, root);
            }
        }
        let searched =
            inquest_sealed::Scope { from: self.question.scope.cutoff(), ..self.question.scope };
        for node in roster.active() {
            if self.seal.row(node).is_none() && matter(node) {
                self.prover.unsealed(node, self.prover.root);
            } else if self.may_have_lost(node) && matter(node) {
                self.note_losses_in(node, searched);
            } else if !self.cluster.roster().is_active(node) && matter(node) {
                self.note_unsealed_loss(node);
            }
        }
        self.unsearched = notes.iter().map(|it| it.unsearched).fold(self.unsearched, Ord::max);
    }
}

impl Fleet<'_> {
    /// All notes but the first values of shared inputs that forbid nothing.
    pub fn changes(&self, program: &Program) -> impl Iterator<Item = &Noted> {
        let shared = match self.shared.earlier.has_table(|it| program.is_negated(it)) {
            true => Either::Left(self.shared.earlier.iter()),
            false => Either::Right(self.shared.eventful()),
        };
        self.own.earlier.iter().chain(shared)
    }

    pub fn unknown(&self) -> impl Iterator<Item = &(NodeId, Unknown)> {
        self.own.unknown.iter().chain(&self.shared.unknown)
    }

    /// Each receiver with a sender whose link had been reset, and had not come back.
    pub fn severed(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        let link = |noted: &Noted| match noted.what {
            Note::Reset { peer, .. } => Some((noted.node, peer)),
            _ => None,
        };
        self.own.eventful().chain(self.shared.eventful()).filter_map(link).unique()
    }

    /// In order, the nodes that one's standing inputs name.
    pub fn heard_by(&self, names: &Program, node: NodeId) -> impl Iterator<Item = NodeId> {
        let named = self.own.by(node).chain(self.shared.by(node)).filter_map(|it| match &it.what {
            Note::Input { tuple, present: true, .. } => Some(names.nodes_named(tuple)),
            _ => None,
        });
        named.flatten().sorted()
    }

    /// The nodes whose standing inputs name a sender. Unless a rule takes a message from anyone, no
    /// others act on what it sends.
    pub fn listeners(&self, names: &Program, sender: NodeId) -> impl Iterator<Item = NodeId> {
        let naming = [&self.own, &self.shared].map(|it| it.naming(names, Some(sender)));
        naming.into_iter().flatten().filter(|it| it.what.is_standing_input()).map(|it| it.node)
    }
}

/// The change that a note of an input stands for. Only the value just before it is known.
pub(super) fn change_in(&Noted { position, time, ref what, .. }: &Noted) -> Option<LastChange> {
    let Note::Input { tuple, present, before } = what else { return None };
    let now = present.then(|| tuple.clone());
    let earlier = [before.clone(), None].into_iter().dedup().filter(|it| *it != now).collect();
    let history = vec![(time, position, before.clone())];
    Some(LastChange { position, time, key: tuple.key_only(), now, earlier, history })
}

/// The tuples that one of a model rests on, all the way up and the nearest first. Each comes with its
/// node, and the place of the one that rests on it.
pub(super) fn grounds(
    node: NodeId,
    tuples: impl IntoIterator<Item = Tuple>,
    mut support: impl FnMut(NodeId, &Tuple) -> Vec<(NodeId, Tuple)>,
) -> Vec<(NodeId, Tuple, Option<usize>)> {
    let mut steps = tuples.into_iter().map(|it| (node, it.key_only(), None)).collect_vec();
    let (mut seen, mut next) = (HashSet::default(), 0);
    while let Some((node, key, _)) = steps.get(next) {
        let new = support(*node, key).into_iter().filter(|it| seen.insert(it.clone()));
        steps.extend(new.map(|(node, key)| (node, key, Some(next))));
        next += 1;
    }
    steps
}
