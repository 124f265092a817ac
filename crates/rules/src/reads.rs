//! What a key can depend on, going by the rules alone.

use std::collections::BTreeSet;

use inquest_roster::{NodeId, Position};

use crate::expr::{Env, ME, Slots};
use crate::rule::{Atom, Body, Check, Role, Rule};
use crate::{Cause, Event, Kind, Pattern, Program, RuleId, Table, TableId, Tuple};

impl Program {
    /// Whether rules join these tuples with those of `table` at one node, with no message between.
    /// A job's `done` is so joined with `job`, and a worker's `output` is not. Rules that
    /// put `me` in a column are for a node that plays two parts, and join nothing.
    pub fn is_held_with(&self, keys: &Pattern, table: &Table) -> bool {
        let mut joined = BTreeSet::from([table.head_space()]);
        loop {
            let known = joined.len();
            for rule in &self.rules {
                let atoms = rule.body.reads().map(|(_, atom)| atom).chain([&rule.head]);
                let atoms = Vec::from_iter(atoms);
                let names_me = atoms.iter().flat_map(|it| &it.terms).any(|it| it.1 == Some(ME));
                if !names_me && atoms.iter().any(|atom| joined.contains(&atom.space)) {
                    joined.extend(atoms.iter().map(|atom| atom.space));
                }
            }
            if joined.len() == known {
                return joined.contains(&keys.space());
            }
        }
    }

    /// The inputs and received messages that the rules read for these keys, directly or through
    /// derived tuples and choices. An input or a received message reads itself.
    pub fn sources(&self, me: NodeId, keys: &Pattern) -> Vec<Pattern> {
        self.sources_among(me, keys, &[Kind::Input])
    }

    /// The same, with each choice in place of what allows it.
    pub fn sources_and_choices(&self, me: NodeId, keys: &Pattern) -> Vec<Pattern> {
        self.sources_among(me, keys, &[Kind::Input, Kind::Choice])
    }

    fn sources_among(&self, me: NodeId, keys: &Pattern, given: &[Kind]) -> Vec<Pattern> {
        let (mut seen, mut sources) = (BTreeSet::new(), BTreeSet::new());
        let mut queue = vec![keys.keys_only()];
        while let Some(keys) = queue.pop() {
            let Some(table) = self.table_of(&keys).filter(|_| seen.insert(keys.clone())) else {
                continue;
            };
            if given.contains(&table.kind) || (table.kind == Kind::Message && !keys.is_outgoing()) {
                sources.insert(keys);
                continue;
            }
            queue.extend(self.read_for(me, &keys));
        }
        sources.into_iter().collect()
    }

    /// The keys that the rules for some keys read themselves.
    pub fn read_for(&self, me: NodeId, keys: &Pattern) -> Vec<Pattern> {
        let (rules, env) = (self.writers_of(keys.space()), &mut Env::default());
        rules.flat_map(|it| self.read_by(me, (&it.head, &it.body), keys, env)).collect()
    }

    /// Whether a rule for some keys has the table of `read` after the `has` of an `every`.
    pub fn needs_partners(&self, keys: &Pattern, read: &Pattern) -> bool {
        let mut filters = self.writers_of(keys.space()).flat_map(|rule| &rule.body.filters);
        filters.any(
            |it| matches!(&it.check, Check::Every { has, .. } if has.atom.space == read.space()),
        )
    }

    /// All keys, at any node, from which some versions of the rules can carry a change to these. That
    /// includes `explain` rules.
    pub fn upstream(versions: &[&Self], keys: &Pattern) -> Vec<Pattern> {
        let (mut seen, mut queue) = (BTreeSet::new(), vec![keys.at_any_node()]);
        let env = &mut Env::default();
        while let Some(keys) = queue.pop() {
            if !seen.insert(keys.clone()) {
                continue;
            }
            queue.push(keys.outgoing());
            for program in versions.iter().filter(|it| it.table_of(&keys).is_some()) {
                let rules = program.writers_of(keys.space()).map(|it| (&it.head, &it.body));
                let explanations = program.explanations().iter().map(|it| (&it.head, &it.body));
                for (head, body) in
                    rules.chain(explanations.filter(|it| it.0.space == keys.space()))
                {
                    let read = program.read_by(NodeId(0), (head, body), &keys, env);
                    queue.extend(read.iter().map(Pattern::at_any_node));
                }
            }
        }
        seen.into_iter().collect()
    }

    fn read_by(
        &self,
        me: NodeId,
        (head, body): (&Atom, &Body),
        keys: &Pattern,
        env: &mut Env,
    ) -> Vec<Pattern> {
        env.start(me, &body.constants);
        let Some(bound) = head.assume(keys.given(), body.known, env) else { return Vec::new() };
        let read = body.reads().map(|(_, atom)| {
            atom.pattern(self.table_at(atom.space), atom.given(bound) & atom.key_mask(), env)
        });
        read.collect()
    }

    /// The key of `read`, and those of its values that can decide whether a rule gives a tuple that
    /// is `wanted`. Which of several tuples is preferred is left aside.
    pub fn part_read(&self, wanted: &Pattern, read: &Tuple) -> Option<Pattern> {
        let whole = self.pattern_of(read)?;
        let mut columns = 0;
        for rule in self.writers_of(wanted.space()) {
            let deciding = rule.deciding(wanted);
            for (_, atom) in rule.body.reads().filter(|(_, atom)| atom.space == read.space()) {
                columns |= atom.key_mask() | atom.given(deciding);
            }
        }
        let kept = whole.given().enumerate().map(|(at, it)| it.filter(|_| columns >> at & 1 == 1));
        let part = Pattern::new(self.table_of(&whole)?.shape, read.space(), kept);
        Some(if columns == 0 { whole.keys_only() } else { part })
    }

    /// Whether the rules may give a tuple of this `rule` without the key of `read`: by another rule, by
    /// another match, or with a smaller group.
    pub fn may_do_without(
        &self,
        me: NodeId,
        (rule, tuple): (RuleId, &Tuple),
        read: &Tuple,
    ) -> bool {
        let (Some(whole), env) = (self.pattern_of(tuple), &mut Env::default()) else { return true };
        self.writers_of(tuple.space()).any(|Rule { id, head, body, .. }| {
            env.start(me, &body.constants);
            let Some(bound) = head.assume(whole.given(), body.known, env) else { return false };
            if *id != rule {
                let is_from_me = |atom: &Atom| {
                    let given = atom.given(bound) & atom.key_mask();
                    atom.pattern(self.table_at(atom.space), given, env).peer() == Some(me)
                };
                return !body.atoms.iter().filter(|it| it.is_message).any(is_from_me);
            }
            let groups = body.filters.iter().filter_map(|filter| match &filter.check {
                Check::Count { rows, .. } | Check::Every { rows, .. } => Some(&rows.atom),
                _ => None,
            });
            let open = body.atoms.iter().filter(|it| it.key_mask() & !it.given(bound) != 0);
            open.chain(groups).any(|atom| atom.space == read.space())
        })
    }

    /// Whether a tuple like `read` can keep a rule for some keys from holding.
    pub fn may_hinder(&self, keys: &Pattern, read: &Tuple) -> bool {
        let mut atoms = self.writers_of(keys.space()).flat_map(|rule| rule.body.reads());
        atoms.any(|(role, atom)| atom.space == read.space() && !matches!(role, Role::Plain(_)))
    }

    /// Whether a tuple came although another stood, and not because of it: all that its rule does with
    /// the other is to demand a partner for it, in an `every`.
    pub fn only_demands(&self, member: &Event, position: Position, derived: &Event) -> bool {
        let (Cause::Rule { rule, ref support, .. } | Cause::Choice { rule, ref support }) =
            derived.cause
        else {
            return false;
        };
        let Some(Rule { body, .. }) = self.rule(rule) else { return false };
        let is_read = |atom: &Atom| atom.space == member.tuple.space();
        let ranges = body.filters.iter().filter(
            |filter| matches!(&filter.check, Check::Every { rows, .. } if is_read(&rows.atom)),
        );
        let is_other =
            |role| matches!(role, Role::Plain(place) if support.get(place) != Some(&position));
        let reads = body.reads().filter(|&(role, atom)| is_read(atom) && !is_other(role)).count();
        member.present && derived.present && reads > 0 && reads == ranges.count()
    }

    /// Whether a rule has an `every` over the table of a tuple.
    pub fn is_ranged_over(&self, rule: RuleId, member: &Tuple) -> bool {
        let mut filters = self.rule(rule).into_iter().flat_map(|rule| &rule.body.filters);
        filters.any(
            |it| matches!(&it.check, Check::Every { rows, .. } if rows.atom.space == member.space()),
        )
    }

    /// Whether the tuples of a table say what has to be done: an `every` goes over them, or over what comes of them.
    pub fn is_demanded(&self, table: TableId) -> bool {
        let checks = self.rules.iter().flat_map(|rule| &rule.body.filters);
        let members = checks.filter_map(|it| match &it.check {
            Check::Every { rows, .. } => Some(self.table_at(rows.atom.space)),
            _ => None,
        });
        let members = Vec::from_iter(members);
        let read = self.reads_under(members.iter().copied());
        !self.is_negated(table)
            && read.iter().map(|it| it.1).chain(members).any(|it| it.id == table)
    }

    /// Whether a rule for `derived` has the table of `read` under a `count`, an `every`, or a `not` of many keys.
    pub fn gathers(&self, derived: &Tuple, read: &Tuple) -> bool {
        let mut atoms = self.writers_of(derived.space()).flat_map(|rule| rule.body.reads());
        atoms.any(|(role, atom)| {
            let is_open = atom.key_mask() & !atom.given(Slots::MAX) != 0;
            atom.space == read.space()
                && (role == Role::Gathered || role == Role::Negated && is_open)
        })
    }
}

impl Rule {
    /// The slots that are compared with something, or that go into a `wanted` column of the head.
    fn deciding(&self, wanted: &Pattern) -> Slots {
        let given = self.head.terms.iter().zip(wanted.given()).filter(|(_, it)| it.is_some());
        let head = given.filter_map(|(&(_, slot), _)| slot);
        let mut deciding = head.fold(self.body.known, |slots, slot| slots | 1 << slot);
        let terms = self.body.reads().flat_map(|(_, atom)| &atom.terms);
        let slots = terms.filter_map(|&(_, slot)| Some(1 << slot?));
        let mut seen = 0;
        for slot in slots.chain(self.body.filters.iter().map(|filter| filter.check.gives())) {
            deciding |= seen & slot;
            seen |= slot;
        }
        // Each round goes one computed value further back.
        for filter in self.body.filters.iter().flat_map(|_| &self.body.filters) {
            if matches!(filter.check, Check::Test { .. }) || filter.check.gives() & deciding != 0 {
                deciding |= filter.needs;
            }
        }
        deciding
    }
}
