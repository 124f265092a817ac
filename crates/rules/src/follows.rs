//! Whether an event follows from the records that it cites, and what it can cause in turn.

use inquest_roster::short::Short;
use inquest_roster::{NodeId, Position};
use smallvec::SmallVec;

use crate::expr::{Env, Slots};
use crate::plan::Probe;
use crate::rule::{Role, Rule};
use crate::solve::{Row, Rows, Scratch, Solver, Source};
use crate::{Cause, Event, Invalid, Kind, MAX_SUPPORT, Pattern, Program, RuleId, Tuple};

/// Why no correct node would have logged an event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Misstep {
    #[error("its tuple is invalid: {0}")]
    Invalid(#[from] Invalid),
    #[error("a tuple of its table cannot come about in that way")]
    WrongKind,
    #[error("the rule that it cites is not the one for this tuple")]
    WrongRule,
    /// `record` gave `None` for a position in the support, or for `replaces`.
    #[error("it cites record {0}, which is not an event")]
    NotAnEvent(Position),
    #[error("it rests on record {0}, which holds no valid tuple")]
    NotPresent(Position),
    #[error("the rule does not give this tuple from the records that it cites")]
    NotDerived,
    #[error("it does not replace a value of its own key")]
    WrongReplaces,
    #[error("it repeats the record that it replaces")]
    NoChange,
    #[error("its trigger, record {0}, has no bearing on it")]
    IrrelevantTrigger(Position),
}

/// A change, as far as its bearing on others goes.
#[derive(Clone, Copy)]
pub(crate) struct Trigger<'a> {
    pub position: Position,
    pub key: &'a [u8],
    pub present: bool,
}

impl Program {
    /// Checks `event` against the records that it cites: its support, its trigger and the record
    /// that it replaces. `record` gives `None` for one that is not an event.
    ///
    /// The caller checks a trigger that is not an event, that the cited records still stood, and
    /// that no other record blocks or outranks this one.
    pub fn follows<'a>(
        &self,
        me: NodeId,
        event: &Event,
        record: impl Fn(Position) -> Option<&'a Event>,
    ) -> Result<(), Misstep> {
        let Event { tuple, present, cause } = event;
        self.validate(tuple, *present)?;
        let kind = self.table_at(tuple.space()).kind;
        let is_belief = kind == Kind::Message && !tuple.is_outgoing();
        match cause {
            Cause::Input if kind == Kind::Input => Ok(()),
            Cause::Receive { .. } if is_belief => Ok(()),
            Cause::Reset { .. } if is_belief && !present => Ok(()),
            Cause::Choice { rule, support } if kind == Kind::Choice => {
                self.rests_on(me, event, *rule, support, &record)
            }
            Cause::Rule { rule, trigger, support, replaces }
                if kind == Kind::Derived || tuple.is_outgoing() =>
            {
                let old = replaces.map(|at| Old::read(event, at, *trigger, &record)).transpose()?;
                match &old {
                    _ if *present => self.rests_on(me, event, *rule, support, &record)?,
                    None => return Err(Misstep::WrongReplaces),
                    Some(old) if old.rule != *rule => return Err(Misstep::WrongRule),
                    Some(_) if !support.is_empty() => return Err(Misstep::NotDerived),
                    Some(_) => {}
                }
                let Some(change) = record(*trigger) else { return Ok(()) };
                let repeats =
                    |old: &Old| (old.tuple, old.rule, old.support) == (tuple, *rule, support);
                if *present && old.as_ref().is_some_and(repeats) {
                    return Err(Misstep::NoChange);
                }
                let (position, key) = (*trigger, change.tuple.key());
                let trigger = Trigger { position, key, present: change.present };
                let env = &mut Env::default();
                let bears = (*present && self.may_give(me, trigger, tuple, *rule, support, env))
                    || old.is_some_and(|old| self.may_end(me, trigger, old.tuple, old.rule, env));
                bears.then_some(()).ok_or(Misstep::IrrelevantTrigger(position))
            }
            _ => Err(Misstep::WrongKind),
        }
    }

    /// Whether it gives a valid choice [without causes](crate::Engine::keep_choice). Such an event does not
    /// [follow](Self::follows), and only a loss excuses it.
    pub fn is_kept_choice(&self, Event { tuple, present, cause }: &Event) -> bool {
        *cause == Cause::Input
            && *present
            && self.table(tuple.table()).is_some_and(|it| it.kind == Kind::Choice)
            && self.validate(tuple, true).is_ok()
    }

    /// False if `rule` cannot give `tuple` from a support that has `cited` in it, whatever the rest is.
    pub fn may_rest_on(&self, me: NodeId, tuple: &Tuple, rule: RuleId, cited: &Tuple) -> bool {
        let whole = [&[cited.space()], cited.columns()].concat();
        self.bears_on(me, &whole, tuple, rule, &mut Env::default(), |role, _| role != Role::Negated)
    }

    /// The keys at the same node whose records could cite this event, choices included.
    pub fn affected(&self, me: NodeId, event: &Event) -> Vec<Pattern> {
        self.affected_with(me, event, |_, _, _| None)
    }

    /// Where the event leaves a part of a rule's key open, `narrow` may list the keys.
    pub(crate) fn affected_with(
        &self,
        me: NodeId,
        event: &Event,
        mut narrow: impl FnMut(&Rule, Slots, &Env) -> Option<Vec<Pattern>>,
    ) -> Vec<Pattern> {
        let mut patterns = Vec::new();
        if self.validate(&event.tuple, event.present).is_err() {
            return patterns;
        }
        let env = &mut Env::default();
        for rule in &self.rules {
            for (_, atom) in rule.body.reads().filter(|(_, it)| it.space == event.tuple.space()) {
                env.start(me, &rule.body.constants);
                if let Some(bound) =
                    atom.assume_bytes(&event.tuple.key()[1..], rule.body.known, env)
                {
                    let given = rule.head.given(bound) & rule.head.key_mask();
                    match (given != rule.head.key_mask())
                        .then(|| narrow(rule, bound, env))
                        .flatten()
                    {
                        Some(keys) => patterns.extend(keys),
                        None => patterns.push(rule.head.pattern(
                            self.table_at(rule.head.space),
                            given,
                            env,
                        )),
                    }
                }
            }
        }
        patterns.sort();
        patterns.dedup();
        patterns
    }

    /// Whether `trigger` could have brought this derivation about.
    pub(crate) fn may_give(
        &self,
        me: NodeId,
        trigger: Trigger,
        tuple: &Tuple,
        rule: RuleId,
        support: &[Position],
        env: &mut Env,
    ) -> bool {
        let can = |role, reads_values| match role {
            Role::Plain(_) => false,
            Role::Negated => !trigger.present || reads_values,
            Role::Gathered => true,
        };
        support.contains(&trigger.position) || self.bears_on(me, trigger.key, tuple, rule, env, can)
    }

    /// Whether `trigger` could have ended the derivation of `tuple` by `rule`.
    pub(crate) fn may_end(
        &self,
        me: NodeId,
        trigger: Trigger,
        tuple: &Tuple,
        rule: RuleId,
        env: &mut Env,
    ) -> bool {
        let can = |role, _| role != Role::Negated || trigger.present;
        self.bears_on(me, trigger.key, tuple, rule, env, can)
    }

    /// Whether `rule`, with the variables that its head `tuple` shows, reads `key` in a role that
    /// `can` accepts. `can` also learns whether the atom looks at value columns.
    fn bears_on(
        &self,
        me: NodeId,
        key: &[u8],
        tuple: &Tuple,
        rule: RuleId,
        env: &mut Env,
        can: impl Fn(Role, bool) -> bool,
    ) -> bool {
        let rule = self.rule(rule).filter(|rule| rule.head.space == tuple.space());
        let (Some(rule), [space, columns @ ..]) = (rule, key) else { return false };
        env.start(me, &rule.body.constants);
        let Some(bound) = rule.head.assume_bytes(tuple.columns(), rule.body.known, env) else {
            return false;
        };
        rule.body.reads().filter(|(_, atom)| atom.space == *space).any(|(role, atom)| {
            can(role, atom.given(!0) & !atom.key_mask() != 0)
                && atom.assume_bytes(columns, bound, env).is_some()
        })
    }

    /// Runs the cited rule on the cited records alone.
    fn rests_on<'a>(
        &self,
        me: NodeId,
        event: &Event,
        rule: RuleId,
        support: &[Position],
        record: &impl Fn(Position) -> Option<&'a Event>,
    ) -> Result<(), Misstep> {
        let tuple = &event.tuple;
        let rule = self.rule(rule).filter(|rule| rule.head.space == tuple.space());
        let rule = rule.ok_or(Misstep::WrongRule)?;
        if !event.present {
            return support.is_empty().then_some(()).ok_or(Misstep::NotDerived);
        }
        let cited = Cited::read(self, support, rule.body.atoms.len(), record)?;
        let mut scratch = Scratch::default();
        let mut solver = Solver::new(rule, me, &cited, &mut scratch);
        let is_choice = matches!(event.cause, Cause::Choice { .. });
        let given = if is_choice { tuple.columns() } else { &tuple.key()[1..] };
        let mut derived = false;
        if rule.head.assume_bytes(given, rule.body.known, &mut solver.scratch.env).is_some() {
            solver.solve(&rule.by_key_in_log, |solver| {
                derived |= solver.head() == *tuple && *solver.support() == *support;
            });
        }
        derived.then_some(()).ok_or(Misstep::NotDerived)
    }
}

/// The record that an event replaces.
struct Old<'a> {
    tuple: &'a Tuple,
    rule: RuleId,
    support: &'a crate::Support,
}

impl<'a> Old<'a> {
    fn read(
        event: &Event,
        at: Position,
        trigger: Position,
        record: &impl Fn(Position) -> Option<&'a Event>,
    ) -> Result<Self, Misstep> {
        let Event { tuple, present, cause } = record(at).ok_or(Misstep::NotAnEvent(at))?;
        match cause {
            _ if !present || tuple.key() != event.tuple.key() => Err(Misstep::WrongReplaces),
            _ if trigger <= at => Err(Misstep::IrrelevantTrigger(trigger)),
            Cause::Rule { rule, support, .. } => Ok(Self { tuple, rule: *rule, support }),
            _ => Err(Misstep::WrongReplaces),
        }
    }
}

/// A state that consists of an event's support. Each plain atom sees only the record cited for it,
/// so that a long support costs no more than sorting it.
struct Cited<'a> {
    in_order: SmallVec<[Record<'a>; 4]>,
    by_key: SmallVec<[Record<'a>; 4]>,
}

type Record<'a> = (Position, &'a Tuple);

impl<'a> Cited<'a> {
    fn read(
        program: &Program,
        support: &[Position],
        plain_atoms: usize,
        record: &impl Fn(Position) -> Option<&'a Event>,
    ) -> Result<Self, Misstep> {
        if !(plain_atoms..=MAX_SUPPORT).contains(&support.len()) {
            return Err(Misstep::NotDerived);
        }
        let mut in_order = SmallVec::new();
        for &at in support {
            let Event { tuple, present, .. } = record(at).ok_or(Misstep::NotAnEvent(at))?;
            if !present || program.validate(tuple, true).is_err() {
                return Err(Misstep::NotPresent(at));
            }
            in_order.push((at, tuple));
        }
        let mut by_key = in_order.clone();
        by_key.sort_unstable_by_key(|&(at, tuple): &Record| (tuple.key(), at));
        by_key.dedup_by_key(|(at, _)| *at);
        if by_key.windows(2).any(|pair| pair[0].1.key() == pair[1].1.key()) {
            return Err(Misstep::NotDerived);
        }
        Ok(Self { in_order, by_key })
    }
}

impl Source for Cited<'_> {
    type Rows<'a>
        = std::slice::Iter<'a, Record<'a>>
    where
        Self: 'a;

    fn rows(&self, probe: &Probe, env: &Env) -> Self::Rows<'_> {
        let rows = probe.place.map_or(&self.by_key[..], |place| &self.in_order[place..=place]);
        let leading = (1 << probe.given.trailing_ones()) - 1;
        let mut prefix = Short::new();
        probe.atom.project(leading & probe.atom.key_mask(), env, &mut prefix);
        let rows = &rows[rows.partition_point(|(_, tuple)| tuple.key() < &prefix[..])..];
        rows[..rows.partition_point(|(_, tuple)| tuple.key().starts_with(&prefix))].iter()
    }
}

impl Rows for std::slice::Iter<'_, Record<'_>> {
    fn next_row(&mut self) -> Option<Row<'_>> {
        self.next().map(|&(position, tuple)| Row { position, tuple })
    }
}
