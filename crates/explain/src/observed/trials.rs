//! What a rule would have given if one of a tuple's grounds had had another value.

use inquest_roster::NodeId;
use inquest_rules::explain::{Branch, Explanation, Observations};
use inquest_rules::{Pattern, Program, Tuple, Value};
use itertools::Itertools;

use super::reading::NodeObservation;

/// The way in which a rule gave a tuple.
#[derive(Clone)]
pub(super) struct Support<'w> {
    pub tuple: NodeObservation<'w>,
    pub rule: &'w Explanation,
    pub grounds: Vec<NodeObservation<'w>>,
    /// The pattern of each `not`.
    pub negated: Vec<Pattern>,
}

/// A ground, and the value that it is to have.
pub(super) type Trial<'a> = (NodeObservation<'a>, Option<&'a Tuple>);

/// Just these tuples stand, and every `not` holds. A row is the place of its ground.
struct Given<'a>(Vec<(NodeId, Option<&'a Tuple>)>);

impl<'w> Support<'w> {
    pub fn holds_with(
        &self,
        program: &Program,
        ground: NodeObservation,
        value: Option<&Tuple>,
    ) -> bool {
        self.gives(program, &self.tuple.it.tuple, &[(ground, value)])
    }

    /// Whether the rule would give a tuple. It is not taken to if a `not` would ask for something else.
    pub fn gives(&self, program: &Program, tuple: &Tuple, trials: &[Trial]) -> bool {
        let Some(head) = program.pattern_of(tuple) else { return false };
        let branches = program.explain(self.rule, self.tuple.node, &head, &mut self.given(trials));
        branches
            .iter()
            .any(|it| matches!(it, Branch::Holds { negated, .. } if *negated == self.negated))
    }

    /// The grounds on which a condition would fail, if one had another value.
    pub fn compared(
        &self,
        program: &Program,
        head: &Pattern,
        (ground, value): (NodeObservation, &Tuple),
    ) -> Vec<NodeObservation<'w>> {
        let given = &mut self.given(&[(ground, Some(value))]);
        let branches = program.hindrances(self.rule, self.tuple.node, head, given).into_iter();
        let places =
            branches.flat_map(|it| if let Branch::Fails { on } = it { on } else { Vec::new() });
        places.map(|place| self.grounds[place]).collect()
    }

    /// What the tuple's key would have.
    pub fn value_with(
        &self,
        program: &Program,
        ground: NodeObservation,
        value: Option<&Tuple>,
    ) -> Option<Tuple> {
        self.value_in(program, &[(ground, value)])
    }

    /// The same, with other values for several grounds.
    pub fn value_in(&self, program: &Program, trials: &[Trial]) -> Option<Tuple> {
        let old = &self.tuple.it.tuple;
        let (key, given) = (program.pattern_of_key(old.key())?, &mut self.given(trials));
        let branches = program.explain(self.rule, self.tuple.node, &key, given);
        branches.into_iter().find_map(|branch| match branch {
            Branch::Holds { head, .. } => filled(program, &head, old),
            _ => None,
        })
    }

    fn given<'a>(&'a self, trials: &[Trial<'a>]) -> Given<'a> {
        let value = |ground: &NodeObservation<'a>| match trials.iter().find(|it| it.0.is(ground)) {
            Some(&(_, value)) => value,
            None => Some(&ground.it.tuple),
        };
        Given(self.grounds.iter().map(|it| (it.node, value(it))).collect())
    }

    /// The grounds with the greatest [share](Self::share).
    pub fn carriers(&self, program: &Program) -> Vec<NodeObservation<'w>> {
        self.grounds.iter().copied().max_set_by_key(|it| self.share(program, it))
    }

    pub fn is_carried_by(&self, program: &Program, ground: &NodeObservation) -> bool {
        self.carriers(program).iter().any(|it| it.is(ground))
    }

    /// The ground with the greatest [share]
    /// carries the tuple, as a route does an announcement. The others only let it pass.
    pub fn share(&self, program: &Program, ground: &NodeObservation) -> Vec<bool> {
        share(program, &self.tuple.it.tuple, &ground.it.tuple)
    }

    /// Whether a ground says where the rule finds another, as the name of a source does.
    pub fn picks(
        &self,
        program: &Program,
        ground: &NodeObservation,
        other: &NodeObservation,
    ) -> bool {
        let [own, theirs, head] =
            [ground, other, &self.tuple].map(|it| program.values(&it.it.tuple));
        let place = Some(Value::Node(other.node));
        own.iter()
            .any(|it| it.is_some() && (*it == place || theirs.contains(it) && !head.contains(it)))
    }
}

impl Observations for Given<'_> {
    type Row = usize;

    fn rows(&mut self, node: NodeId, keys: &Pattern, _: bool) -> Vec<(usize, Tuple)> {
        let rows = self.0.iter().enumerate().filter(|(_, it)| it.0 == node);
        rows.filter_map(|(place, it)| Some((place, it.1.filter(|it| keys.matches(it))?.clone())))
            .collect()
    }

    fn blockers(&mut self, _: NodeId, _: &Pattern) -> Vec<usize> {
        Vec::new()
    }
}

/// For each column of a tuple, whether a ground has that value.
pub(super) fn share(program: &Program, tuple: &Tuple, ground: &Tuple) -> Vec<bool> {
    let theirs = program.values(ground);
    program.values(tuple).iter().map(|it| theirs.contains(it)).collect()
}

/// A column that `head` leaves open keeps its `old` value.
pub(super) fn filled(program: &Program, head: &Pattern, old: &Tuple) -> Option<Tuple> {
    let columns = program.pattern_values(head).into_iter();
    let columns = columns.zip(program.values(old)).map(|(new, old)| new.or(old));
    program.tuple(old.table(), &columns.collect::<Option<Vec<_>>>()?).ok()
}
