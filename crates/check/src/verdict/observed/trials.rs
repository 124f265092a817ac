//! What a rule would have given if one of a tuple's grounds had had another value.

use inquest_roster::NodeId;
use inquest_rules::explain::{Branch, Explanation, Observations};
use inquest_rules::{Pattern, Program, Tuple};
use itertools::Itertools;

use super::reading::Sighting;

/// The way in which a rule gave a tuple.
#[derive(Clone)]
pub(super) struct Support<'w> {
    pub tuple: Sighting<'w>,
    pub rule: &'w Explanation,
    pub grounds: Vec<Sighting<'w>>,
    /// The pattern of each `not`.
    pub negated: Vec<Pattern>,
}

/// Just these tuples stand, and every `not` holds.
struct Given<'a>(Vec<(NodeId, &'a Tuple)>);

impl<'w> Support<'w> {
    pub fn holds_with(&self, program: &Program, ground: Sighting, value: Option<&Tuple>) -> bool {
        let head = program.pattern_of(&self.tuple.it.tuple);
        head.and_then(|head| self.head_with(program, &head, ground, value)).is_some()
    }

    /// What the tuple's key would have.
    pub fn value_with(
        &self,
        program: &Program,
        ground: Sighting,
        value: Option<&Tuple>,
    ) -> Option<Tuple> {
        let old = &self.tuple.it.tuple;
        let head = self.head_with(program, &program.pattern_of_key(old.key())?, ground, value)?;
        filled(program, &head, old)
    }

    fn head_with(
        &self,
        program: &Program,
        head: &Pattern,
        ground: Sighting,
        value: Option<&Tuple>,
    ) -> Option<Pattern> {
        let rows = self.grounds.iter();
        let rows = rows
            .filter_map(|it| Some((it.node, if it.is(&ground) { value? } else { &it.it.tuple })));
        let branches =
            program.explain(self.rule, self.tuple.node, head, &mut Given(rows.collect()));
        branches.into_iter().find_map(|branch| match branch {
            Branch::Holds { head, .. } => Some(head),
            _ => None,
        })
    }

    /// The grounds with the greatest [share](Self::share).
    pub fn carriers(&self, program: &Program) -> Vec<Sighting<'w>> {
        self.grounds.iter().copied().max_set_by_key(|it| self.share(program, it))
    }

    pub fn is_carried_by(&self, program: &Program, ground: &Sighting) -> bool {
        self.carriers(program).iter().any(|it| it.is(ground))
    }

    /// For each column of the tuple, whether a ground has that value. The ground with the greatest
    /// share carries the tuple, as a route does an announcement. The others only let it pass.
    pub fn share(&self, program: &Program, ground: &Sighting) -> Vec<bool> {
        let theirs = program.values(&ground.it.tuple);
        program.values(&self.tuple.it.tuple).iter().map(|it| theirs.contains(it)).collect()
    }
}

impl Observations for Given<'_> {
    type Row = ();

    fn rows(&mut self, node: NodeId, keys: &Pattern, _: bool) -> Vec<((), Tuple)> {
        let rows = self.0.iter().filter(|it| it.0 == node && keys.matches(it.1));
        rows.map(|it| ((), it.1.clone())).collect()
    }

    fn blockers(&mut self, _: NodeId, _: &Pattern) -> Vec<()> {
        Vec::new()
    }
}

/// A column that `head` leaves open keeps its `old` value.
pub(super) fn filled(program: &Program, head: &Pattern, old: &Tuple) -> Option<Tuple> {
    let columns = program.pattern_values(head).into_iter();
    let columns = columns.zip(program.values(old)).map(|(new, old)| new.or(old));
    program.tuple(old.table(), &columns.collect::<Option<Vec<_>>>()?).ok()
}
