//! What the values of a question say about the tuples that a rule would need for it.
//!
//! A path names the peer that it came from. So only one message could give a route with that path, and
//! nobody has to look at the others.

use inquest_roster::NodeId;

use super::furthest::is_given;
use crate::expr::{Env, Relation, Slots};
use crate::rule::{Check, Filter, Role, Rule};
use crate::{Pattern, Program, Tuple, Type};

/// Through how many tuples of one node a path is traced.
const MAX_TRACED: usize = 64;

/// What one rule reads to give a match of some pattern, with all the values that follow from that.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Needs {
    pub present: Vec<Pattern>,
    /// Inputs and choices, each with all that the rule asks of it.
    pub absent: Vec<Pattern>,
}

impl Program {
    /// A belief with no value but its path, if every path says which peer a tuple has come from.
    pub fn pattern_by_path(&self, me: NodeId, belief: &Tuple) -> Option<Pattern> {
        let pattern = self.with_paths_only(&self.pattern_of(belief)?)?;
        let (sender, mut queue) = (belief.peer(), vec![pattern.mirrored(me)]);
        for _ in 0..MAX_TRACED {
            let Some(next) = queue.pop() else { return Some(pattern) };
            let needs = self.needs(sender, &next)?.into_iter().flat_map(|it| it.present);
            let (beliefs, own): (Vec<_>, Vec<_>) = needs.partition(Pattern::is_message);
            queue.extend(beliefs.iter().all(Pattern::is_exact).then_some(own)?);
        }
        None
    }

    /// The key and the paths of a pattern. None if it has no path.
    pub fn with_paths_only(&self, pattern: &Pattern) -> Option<Pattern> {
        let (keys, values) = (pattern.keys_only(), self.pattern_values(pattern).into_iter());
        let paths = values.map(|it| it.filter(|it| it.ty() == Type::Path));
        let kept = paths.zip(self.pattern_values(&keys)).map(|(path, key)| key.or(path));
        let kept = self.pattern(pattern.table(), &Vec::from_iter(kept)).ok()?;
        Some(if pattern.is_outgoing() { kept.outgoing() } else { kept }).filter(|it| *it != keys)
    }

    /// For each rule that could give a match. None if a rule for that table counts or negates anything
    /// but inputs and choices.
    pub fn needs(&self, me: NodeId, pattern: &Pattern) -> Option<Vec<Needs>> {
        let (mut all, mut env) = (Vec::new(), Env::default());
        self.table_of(pattern)?;
        for rule in self.writers_of(pattern.space()) {
            env.start(me, &rule.body.constants);
            let (bound, mut needs) = (rule.suppose(pattern, &mut env), Needs::default());
            for (role, atom) in rule.body.reads() {
                let (table, known) = (self.table_at(atom.space), bound.unwrap_or(0));
                let wanted = atom.pattern(table, atom.given(known), &env);
                match role {
                    Role::Plain(_) => needs.present.push(wanted),
                    _ if !is_given(table) => return None,
                    Role::Negated if atom.slots() & !known == 0 => needs.absent.push(wanted),
                    _ => {}
                }
            }
            let is_known = |it: &&Filter| {
                bound.is_some_and(|bound| (it.needs | it.check.gives()) & !bound == 0)
            };
            let may_pass = rule
                .body
                .filters
                .iter()
                .filter(is_known)
                .all(|it| it.check.computes(&mut env, false));
            all.extend((bound.is_some() && may_pass).then_some(needs));
        }
        Some(all)
    }
}

impl Rule {
    /// Binds each variable that has one value in every derivation of a match, as far as equalities, paths and
    /// sums in the key tell. None if the head cannot match.
    pub(super) fn suppose(&self, pattern: &Pattern, env: &mut Env) -> Option<Slots> {
        let mut bound = self.head.assume(pattern.given(), self.body.known, env)?;
        let checks = || self.body.filters.iter().map(|it| &it.check);
        let asked = bound;
        for check in checks() {
            if let Check::Let { slot, value } = check
                && bound >> slot & 1 == 1
            {
                bound |= value.solve_path(*slot, bound, env)?;
            }
        }
        let paths = bound & !asked;
        for check in checks().rev() {
            if let Check::Let { slot, value } = check
                && (bound & self.head.key_slots()) >> slot & 1 == 1
            {
                bound |= value.solve_sum(*slot, bound, env)?;
            }
        }
        for check in checks() {
            if let Check::Test { left, relation: Relation::Order(order), right, expected: true } =
                check
                && order.is_eq()
            {
                for (known, open) in [(left, right), (right, left)] {
                    if known.slots() & paths != 0
                        && known.slots() & !bound == 0
                        && let Some(slot) = open.open_slot(bound)
                    {
                        let value = known.eval(env)?;
                        env.settle(slot, value, true);
                        bound |= 1 << slot;
                    }
                }
            }
        }
        Some(bound)
    }
}
