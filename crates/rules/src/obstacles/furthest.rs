//! Which obstacles tell where a tuple got furthest, and what a table can rest on.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use inquest_roster::{NodeId, Position};

use super::{Obstacle, Way};
use crate::evaluate::Reader;
use crate::expr::{Env, Slots};
use crate::rule::{Check, Role, Rule};
use crate::{Facts, Kind, Pattern, Program, RuleId, Table, TableId, Type, Value};

impl Program {
    /// Whether the table's tuples can rest on a chain of messages that no choice breaks and that
    /// the rules do not bound, as routes do. Their absence can then take in the whole fleet.
    pub fn is_recursive(&self, table: TableId) -> bool {
        let all = || self.tables_that(|it| Self::is_recursive_among(&[self], it.id));
        self.recursive.get_or_init(all).contains(&table)
    }

    /// The same, if each node may be under any of some versions.
    pub fn is_recursive_among(versions: &[&Self], table: TableId) -> bool {
        // Whatever is left after as many steps back as there are tables lies on a circle.
        let mut reached = 1_u128 << (table.0 % 128);
        for _ in 0..versions.iter().map(|it| it.tables.len()).max().unwrap_or(0) {
            let rules = versions.iter().flat_map(|program| {
                let tables = program.tables.iter().filter(|table| reached >> table.id.0 & 1 == 1);
                let derived = tables.filter(|table| table.kind != Kind::Choice);
                derived.flat_map(|table| program.writers_of(table.head_space()))
            });
            let reads = rules.flat_map(|rule| rule.body.reads());
            let next = reads.fold(0, |set, (_, atom)| set | 1 << (atom.space / 2));
            if std::mem::replace(&mut reached, next) == next {
                break;
            }
        }
        reached != 0
    }

    /// Whether a why-not about the table runs the rules again with each change undone.
    ///
    /// Two kinds of table do without, unless they also rest on a negated rule, a test of values or
    /// the like. For one that rests on itself, as routes do, it would take the whole fleet each time. For one that rests
    /// on choices which lead to more choices, as jobs do, no rule says what would have been chosen.
    pub fn needs_trials(&self, table: TableId) -> bool {
        let all = || self.tables_that(|it| it.kind != Kind::Input && self.is_hard_to_search(it));
        self.tried.get_or_init(all).contains(&table)
    }

    /// Whether one of the table's own rules tests values, and reads two numbers of which one may be the time. That one
    /// is the same for all of the table's keys.
    pub fn may_have_deadline(&self, table: TableId) -> bool {
        let rules = self.table(table).into_iter().flat_map(|it| self.writers_of(it.head_space()));
        rules.filter(|it| tests_values(it)).any(|rule| {
            let numbered = rule.body.atoms.iter().filter(|atom| {
                atom.terms[atom.key_columns..].iter().any(|it| it.0 == Type::Int && it.1.is_some())
            });
            numbered.clone().count() > 1
                && numbered.into_iter().any(|it| it.key_slots() & rule.head.key_slots() == 0)
        })
    }

    fn tables_that(&self, test: impl Fn(&Table) -> bool) -> BTreeSet<TableId> {
        self.tables.iter().filter(|it| test(it)).map(|it| it.id).collect()
    }

    fn is_hard_to_search(&self, table: &Table) -> bool {
        let read = self.reads_under([table]);
        let reads = |test: &dyn Fn(Role, &Table) -> bool| read.iter().any(|it| test(it.0, it.1));
        let written = read.iter().map(|it| it.1).chain([table]);
        let allowing = self.reads_under(written.clone().filter(|it| it.kind == Kind::Choice));
        let leads_to_choice = |table: &Table| allowing.iter().any(|it| it.1.id == table.id);
        let mut rules = written.flat_map(|it| Vec::from_iter(self.writers_of(it.head_space())));
        // Taking away what one rule forbids may take away what another needs.
        let is_needed =
            |table: &Table| reads(&|role, it| role != Role::Negated && it.id == table.id);
        if reads(&|role, it| role == Role::Negated && (!is_given(it) || is_needed(it)))
            || rules.clone().any(tests_values)
        {
            true
        } else if reads(&|_, it| it.id == table.id) && self.is_recursive(table.id) {
            reads(&|role, _| role == Role::Gathered) || rules.any(joins_on_values)
        } else if reads(&|_, it| it.kind == Kind::Choice && leads_to_choice(it)) {
            !table.preferences.is_empty() || reads(&|_, it| !it.preferences.is_empty())
        } else {
            true
        }
    }

    /// What the rules for some tables read, and the rules for those, down to inputs.
    pub(crate) fn reads_under<'a>(
        &'a self,
        tables: impl IntoIterator<Item = &'a Table>,
    ) -> Vec<(Role, &'a Table)> {
        let (mut queue, mut read) = (Vec::from_iter(tables), Vec::new());
        let mut reached: HashSet<_> = queue.iter().map(|table| table.id).collect();
        while let Some(head) = queue.pop() {
            let rules = self.writers_of(head.head_space());
            for (role, atom) in rules.flat_map(|rule| rule.body.reads()) {
                let table = self.table_at(atom.space);
                read.push((role, table));
                queue.extend(
                    (table.kind != Kind::Input && reached.insert(table.id)).then_some(table),
                );
            }
        }
        read
    }

    /// The constants in the rules that a column of some type could hold.
    pub fn constants(&self, ty: Type) -> impl Iterator<Item = Value> {
        let constants = self.rules.iter().flat_map(|rule| &rule.body.constants);
        constants.filter(move |it| ty.admits(&it.1)).filter_map(move |it| Value::decode(ty, &it.1))
    }

    /// Whether some message rests on this table.
    pub fn reaches_peers(&self, table: TableId) -> bool {
        self.reads_under(self.messages()).iter().any(|(_, read)| read.id == table)
    }

    /// Whether some rule needs a tuple of this table to be absent.
    pub fn is_negated(&self, table: TableId) -> bool {
        let mut reads = self.rules.iter().flat_map(|rule| rule.body.reads());
        reads.any(|(role, atom)| role == Role::Negated && atom.space / 2 == table.0)
    }

    /// Whether another version of the program works a table out in the same way.
    pub fn has_same_rules(&self, other: &Self, table: TableId) -> bool {
        let [own, others] = [self, other].map(|program| {
            let rules = program.rules.iter().filter(|rule| rule.head.space / 2 == table.0);
            let rules: Vec<_> = rules.map(|rule| (&rule.head, &rule.body)).collect();
            (rules, program.table(table).map(|it| &it.preferences))
        });
        own == others
    }

    /// Whether some rule takes values from a tuple of this table.
    pub fn is_joined(&self, table: TableId) -> bool {
        self.rules.iter().flat_map(|rule| &rule.body.atoms).any(|atom| atom.space / 2 == table.0)
    }

    pub(super) fn keep_furthest<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        reader: &Reader<F>,
        ways: &mut Vec<Way>,
    ) {
        if ways.iter().any(|way| way.rule != ways[0].rule) {
            self.drop_turned_away(me, pattern, reader, ways);
        }
        for way in ways {
            let is_given = |missing: &Pattern| is_given(self.table_at(missing.space()));
            if way.missing().any(is_given)
                && self.about_subject(me, pattern, way).any(|it| !reader.list(it).is_empty())
            {
                for obstacle in &mut way.obstacles {
                    if let Obstacle::Missing(missing) = obstacle
                        && is_given(missing)
                    {
                        *obstacle = Obstacle::Unmet(missing.clone());
                    }
                }
            }
        }
    }

    /// Rules often come in pairs, such as one for a local tuple and one for a remote one. A rule
    /// that wants another value of a tuple is beside the point if a second rule has taken that
    /// tuple up. So is one that waits for a message from the node itself.
    fn drop_turned_away<F: Facts>(
        &self,
        me: NodeId,
        pattern: &Pattern,
        reader: &Reader<F>,
        ways: &mut Vec<Way>,
    ) {
        let is_from_me = |way: &Way| way.missing().any(|it| it.peer() == Some(me));
        if !ways.iter().all(is_from_me) {
            ways.retain(|way| !is_from_me(way));
        }
        let mut refused: HashMap<RuleId, Vec<Position>> = HashMap::default();
        for way in ways.iter() {
            refused.entry(way.rule).or_insert_with(|| {
                let atoms = self.atoms(me, pattern, way).map(|(_, wanted)| wanted);
                let with_values = atoms.filter(|wanted| wanted.keys_only() != *wanted);
                let lacking = with_values.filter(|wanted| reader.list(wanted.clone()).is_empty());
                let others = lacking.flat_map(|wanted| reader.list(wanted.keys_only()).to_vec());
                others.map(|(position, _)| position).collect()
            });
        }
        let went_on = ways.iter().filter(|way| refused[&way.rule].is_empty());
        let taken: HashSet<_> = went_on.flat_map(|way| way.on.iter().copied()).collect();
        refused.retain(|_, others| others.iter().any(|other| taken.contains(other)));
        ways.retain(|way| !refused.contains_key(&way.rule));
    }

    /// What each plain atom of a way's rule wants, if that is about the pattern's subject.
    pub fn about_subject(
        &self,
        me: NodeId,
        pattern: &Pattern,
        way: &Way,
    ) -> impl Iterator<Item = Pattern> {
        let rule = &self.rules[usize::from(way.rule.0)];
        let (subject, peer) = subject_and_peer(rule, self.table_at(pattern.space()), way.bound);
        let is_about =
            move |slots| if subject == 0 { slots & peer == 0 } else { slots & subject != 0 };
        self.atoms(me, pattern, way).filter(move |it| is_about(it.0)).map(|it| it.1)
    }

    /// The plain atoms of a way's rule: their variables, and as much as the question gives.
    fn atoms(
        &self,
        me: NodeId,
        pattern: &Pattern,
        way: &Way,
    ) -> impl Iterator<Item = (Slots, Pattern)> {
        let (rule, mut env) = (&self.rules[usize::from(way.rule.0)], Env::default());
        env.start(me, &rule.body.constants);
        rule.suppose(pattern, &mut env);
        rule.body.atoms.iter().map(move |atom| {
            let table = self.table_at(atom.space);
            (atom.slots(), atom.pattern(table, atom.given(way.bound), &env))
        })
    }
}

pub(super) fn is_given(table: &Table) -> bool {
    matches!(table.kind, Kind::Input | Kind::Choice)
}

/// Whether a rule has a condition on more than where a tuple has been.
fn tests_values(rule: &Rule) -> bool {
    let tests = rule.body.filters.iter().filter(|it| matches!(it.check, Check::Test { .. }));
    tests.flat_map(|it| &it.variables).any(|(.., ty)| !matches!(ty, Type::Node | Type::Path))
}

/// Whether a rule wants a certain value of some key.
fn joins_on_values(rule: &Rule) -> bool {
    let atoms = || rule.body.reads().map(|(_, atom)| atom);
    let mut values = atoms().flat_map(|it| &it.terms[it.key_columns..]).filter_map(|it| it.1);
    values.any(|slot| {
        let has_it = |slots: &Slots| slots >> slot & 1 == 1;
        atoms().map(|it| it.slots()).chain([rule.body.known]).filter(has_it).count() > 1
    })
}

/// The variables of the head that say what a question is about, and the one that names a message's
/// peer. A prefix or a job is a subject. A node is one only if nothing else is.
fn subject_and_peer(rule: &Rule, table: &Table, bound: Slots) -> (Slots, Slots) {
    let (mut things, mut nodes, mut peer) = (0, 0, 0);
    for (column, &(ty, slot)) in rule.head.terms.iter().enumerate() {
        let slot = slot.map_or(0, |slot| 1 << slot) & bound & !rule.body.known;
        match ty {
            _ if table.kind == Kind::Message && column + 1 == table.key_columns => peer = slot,
            Type::Node => nodes |= slot,
            _ if column < table.key_columns => things |= slot,
            _ => {}
        }
    }
    (if things == 0 { nodes } else { things }, peer)
}
