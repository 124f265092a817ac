//! The rules of observed tables. No node runs them: a verifier does, to link what was seen.
//!
//! They know nothing of time. An [`Observations`] decides which tuples are near enough to count.

use inquest_roster::NodeId;

use crate::expr::{Env, Slot, Slots};
use crate::plan::Probe;
use crate::rule::{Atom, Body, Check, Role};
use crate::{Pattern, Program, TableId, Tuple};

/// A search stops after it has tried this many rows.
const MAX_TRIES: usize = 1 << 16;

/// An `explain` or a `doubt` rule.
#[derive(Debug)]
pub struct Explanation {
    pub name: String,
    pub claim: Claim,
    /// How long before an observation its explanation may have been seen.
    pub within_ms: u64,
    /// Whether it is a rule for origins with a `within`. They rest on nothing, but something sets them off.
    pub expects_trigger: bool,
    /// Whether the feed always sees a cause before its effect, so that no later change is a trigger.
    pub in_order: bool,
    /// Whether each change of the other node's key gives one change here, in the same order.
    pub in_step: bool,
    pub(crate) head: Atom,
    pub(crate) body: Body,
    /// For each plain atom, the slot of the node whose table it reads.
    pub(crate) places: Vec<Slot>,
}

/// What a rule says about the tuples that match its head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// They rest on the plain atoms. Without any, they need no cause.
    RestsOn,
    /// A change that matches the plain atom with this number can set off a change of theirs.
    Follows(usize),
    /// The feed cannot see them all.
    Doubt,
}

pub trait Observations {
    type Row: Clone;

    /// The tuples that stood or, if `changed`, those that a change gave or dropped. Others may be among them.
    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Self::Row, Tuple)>;

    /// The same, and those that do not match may be left out.
    fn matches(
        &mut self,
        node: NodeId,
        tuples: &Pattern,
        changed: bool,
    ) -> Vec<(Self::Row, Tuple)> {
        self.rows(node, &tuples.keys_only(), changed)
    }

    /// For `not`: the matches that leave no time without one.
    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Self::Row>;
}

/// How a branch of a search ended.
#[derive(Debug)]
pub enum Branch<Row> {
    /// One row for each plain atom, the pattern of each `not`, and as much of the head as they determine.
    Holds { rows: Vec<Row>, negated: Vec<Pattern>, head: Pattern },
    /// These rows match a `not`.
    Blocked { by: Vec<Row> },
    /// A condition is false for the values that these rows gave.
    Fails { on: Vec<Row> },
    /// No tuple matches this atom. Of the head, and for [`Program::hindrances`] of the `later` atoms at the
    /// rule's own node, it has as much as the atoms before it determine.
    Lacks { node: NodeId, pattern: Pattern, head: Pattern, later: Vec<Pattern> },
    /// The search was given up, so there may be further branches.
    TooLarge,
}

struct Search<'a, O: Observations> {
    program: &'a Program,
    rule: &'a Explanation,
    me: NodeId,
    observations: &'a mut O,
    env: Env,
    rows: Vec<O::Row>,
    /// For each row, the slots that it was the first to bind.
    gave: Vec<Slots>,
    negated: Vec<Pattern>,
    /// Set if the search goes on past a `not` that fails: the rows that it has passed.
    blockers: Option<Vec<O::Row>>,
    tries: usize,
    branches: Vec<Branch<O::Row>>,
}

impl Program {
    /// In the order of the file.
    pub fn explanations(&self) -> &[Explanation] {
        &self.explanations
    }

    /// Runs a rule for the tuples of node `me` that match `head`. A condition on a column that
    /// `head` leaves open is passed over.
    pub fn explain<O: Observations>(
        &self,
        rule: &Explanation,
        me: NodeId,
        head: &Pattern,
        observations: &mut O,
    ) -> Vec<Branch<O::Row>> {
        Search::new(self, rule, me, observations).run_for(head)
    }

    /// The same, with a branch for each `not` and each condition that is in the way.
    pub fn hindrances<O: Observations>(
        &self,
        rule: &Explanation,
        me: NodeId,
        head: &Pattern,
        observations: &mut O,
    ) -> Vec<Branch<O::Row>> {
        let search = Search::new(self, rule, me, observations);
        Search { blockers: Some(Vec::new()), ..search }.run_for(head)
    }

    /// A rule's head with its constants alone, if one of those is in the value.
    pub fn state_of(&self, rule: &Explanation) -> Option<Pattern> {
        let (head, mut env) = (&rule.head, Env::default());
        env.start(NodeId(0), &rule.body.constants);
        let state = head.pattern(self.table_at(head.space), head.given(rule.body.known), &env);
        (state.keys_only() != state).then_some(state)
    }

    /// The keys at node `me` for which a rule may read the tuple `cause` of node `holder`.
    pub fn explained_by<O: Observations>(
        &self,
        rule: &Explanation,
        me: NodeId,
        cause: (NodeId, &Tuple),
        observations: &mut O,
    ) -> Vec<Branch<O::Row>> {
        let mut branches = Vec::new();
        for (env, bound) in rule.bindings(me, cause) {
            let search = Search { env, ..Search::new(self, rule, me, observations) };
            branches.extend(search.run(Some(bound)));
        }
        branches
    }

    /// The same keys, as far as `cause` alone determines them.
    pub fn heads_by(
        &self,
        rule: &Explanation,
        me: NodeId,
        cause: (NodeId, &Tuple),
    ) -> Vec<Pattern> {
        let (head, table) = (&rule.head, self.table_at(rule.head.space));
        let bindings = rule.bindings(me, cause).into_iter();
        bindings
            .map(|(env, bound)| head.pattern(table, head.given(bound), &env).keys_only())
            .collect()
    }
}

impl Explanation {
    /// That of its head.
    pub fn table(&self) -> TableId {
        TableId(self.head.space / 2)
    }

    /// Whether what matches its head needs no cause.
    pub fn is_origin(&self) -> bool {
        self.claim == Claim::RestsOn && self.body.atoms.is_empty()
    }

    /// Whether a change of one ground can have to wait for another, or for a `not`.
    pub fn can_hold_up(&self) -> bool {
        let parts = self.body.atoms.len() + self.negated().count();
        self.claim == Claim::RestsOn && !self.is_origin() && parts > 1
    }

    /// That of the plain atom at a `place`.
    pub fn table_of(&self, place: usize) -> TableId {
        TableId(self.body.atoms[place].space / 2)
    }

    /// Whether the plain atom at a `place` has `_` for a column.
    pub fn ignores(&self, place: usize, column: usize) -> bool {
        self.body.atoms[place].terms.get(column).is_some_and(|it| it.1.is_none())
    }

    pub fn reads_other_nodes(&self) -> bool {
        self.places.iter().any(|place| self.body.known >> place & 1 == 0)
    }

    /// Whether it reads a table at another node or, if not `remotely`, at its own.
    pub fn reads(&self, table: TableId, remotely: bool) -> bool {
        let mut atoms = self.body.atoms.iter().zip(&self.places);
        atoms.any(|(atom, place)| {
            atom.space / 2 == table.0 && (self.body.known >> place & 1 == 0) == remotely
        }) || !remotely && self.negated().any(|atom| atom.space / 2 == table.0)
    }

    /// For each atom that can read the tuple `cause` of node `holder`, the variables that this binds.
    fn bindings(&self, me: NodeId, (holder, cause): (NodeId, &Tuple)) -> Vec<(Env, Slots)> {
        let plain = self.body.atoms.iter().zip(self.places.iter().copied().map(Some));
        let bind = |(atom, place): (&Atom, Option<Slot>)| {
            let (mut env, mut known) = (Env::default(), self.body.known);
            let is_local = place.is_none_or(|place| known >> place & 1 == 1);
            (atom.space == cause.space() && is_local == (holder == me)).then_some(())?;
            env.start(me, &self.body.constants);
            if let Some(place) = place {
                env.bind(place, &holder.0.to_be_bytes());
                known |= 1 << place;
            }
            let bound = atom.assume_bytes(cause.columns(), known, &mut env)?;
            Some((env, bound))
        };
        plain.chain(self.negated().map(|it| (it, None))).filter_map(bind).collect()
    }

    fn negated(&self) -> impl Iterator<Item = &Atom> {
        self.body.reads().filter(|it| it.0 == Role::Negated).map(|it| it.1)
    }
}

impl<'a, O: Observations> Search<'a, O> {
    fn new(program: &'a Program, rule: &'a Explanation, me: NodeId, source: &'a mut O) -> Self {
        let (mut env, rows, branches) = (Env::default(), Vec::new(), Vec::new());
        env.start(me, &rule.body.constants);
        let (gave, negated, blockers, observations) = (Vec::new(), Vec::new(), None, source);
        Self {
            program,
            rule,
            me,
            observations,
            env,
            rows,
            gave,
            negated,
            blockers,
            tries: 0,
            branches,
        }
    }

    fn run_for(mut self, head: &Pattern) -> Vec<Branch<O::Row>> {
        let rule = self.rule;
        let bound = (self.program.table_of(head).filter(|table| table.id == rule.table()))
            .and_then(|_| rule.head.assume(head.given(), rule.body.known, &mut self.env));
        self.run(bound)
    }

    fn run(mut self, bound: Option<Slots>) -> Vec<Branch<O::Row>> {
        if let Some(bound) = bound {
            self.descend(bound, 0);
        }
        self.branches.extend((self.tries > MAX_TRIES).then_some(Branch::TooLarge));
        self.branches
    }

    /// Atoms run as they are written, and each condition as soon as it can. `done` has a bit for
    /// each condition that has. Recurses once for each plain atom.
    fn descend(&mut self, mut bound: Slots, mut done: u64) {
        let Explanation { head, body, places, claim, .. } = self.rule;
        let is_due = |at: usize, bound: Slots, done: u64| {
            done >> at & 1 == 0 && body.filters[at].needs & !bound == 0
        };
        while let Some(at) = (0..body.filters.len()).find(|&at| is_due(at, bound, done)) {
            let check = &body.filters[at].check;
            if let Check::Not(Probe { atom, .. }) = check {
                let pattern = self.pattern(atom, bound);
                let found = self.observations.blockers(self.me, &pattern);
                match &mut self.blockers {
                    Some(blockers) => blockers.extend(found),
                    None if found.is_empty() => {}
                    None => return,
                }
                self.negated.push(pattern);
            } else if !check.computes(&mut self.env, check.gives() & !bound != 0) {
                return self.note_failure(body.filters[at].needs | check.gives());
            }
            (bound, done) = (bound | check.gives(), done | 1 << at);
        }
        let at = self.rows.len();
        let Some(atom) = body.atoms.get(at) else {
            let (head, negated) = (self.pattern(head, bound), self.negated.clone());
            let holds = Branch::Holds { rows: self.rows.clone(), negated, head };
            return self.branches.push(self.blocked().unwrap_or(holds));
        };
        let Some(&node) = self.env.get(places[at]).first_chunk() else { return };
        let (node, pattern) = (NodeId(u16::from_be_bytes(node)), self.pattern(atom, bound));
        let (probe, height, mut any) = (Probe::new(atom, None, bound), self.env.height(), false);
        let changed = *claim == Claim::Follows(at);
        for (row, tuple) in self.observations.matches(node, &pattern, changed) {
            self.tries += 1;
            if self.tries > MAX_TRIES {
                return;
            }
            if probe.unify(&tuple, &mut self.env) {
                any = true;
                let (negated, blockers) = (self.negated.len(), self.blockers.clone());
                self.rows.push(row);
                self.gave.push(atom.slots() & !bound);
                self.descend(bound | atom.slots(), done);
                self.rows.pop();
                self.gave.pop();
                self.negated.truncate(negated);
                self.blockers = blockers;
            }
            self.env.cut(height);
        }
        if !any {
            let later = body.atoms.iter().zip(places).skip(at + 1);
            let later = later.filter(|it| self.blockers.is_some() && body.known >> it.1 & 1 == 1);
            let later = later.map(|(atom, _)| self.pattern(atom, bound)).collect();
            let head = self.pattern(head, bound);
            self.branches.push(Branch::Lacks { node, pattern, head, later });
            self.branches.extend(self.blocked());
        }
    }

    fn blocked(&self) -> Option<Branch<O::Row>> {
        self.blockers.clone().filter(|it| !it.is_empty()).map(|by| Branch::Blocked { by })
    }

    /// A condition that reads some slots is false.
    fn note_failure(&mut self, mut read: Slots) {
        if self.blockers.is_none() {
            return;
        }
        let filters = || self.rule.body.filters.iter();
        while let Some(earlier) =
            filters().find(|it| it.check.gives() & read != 0 && it.needs & !read != 0)
        {
            read |= earlier.needs;
        }
        let rows = self.rows.iter().zip(&self.gave).filter(|&(_, gave)| gave & read != 0);
        let on: Vec<_> = rows.map(|(row, _)| row.clone()).collect();
        self.branches.extend((!on.is_empty()).then_some(Branch::Fails { on }));
    }

    fn pattern(&self, atom: &Atom, bound: Slots) -> Pattern {
        atom.pattern(self.program.table_at(atom.space), atom.given(bound), &self.env)
    }
}
