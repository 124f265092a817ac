//! The keys that some others depend on, at any node, going by the rules alone.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use inquest_roster::NodeId;

use super::keys::KeySet;
use super::paths::{Shape, UNREACHABLE};
use crate::expr::{Env, ME};
use crate::plan::{Goal, Plan, Start};
use crate::rule::{Atom, Check, Role, Rule};
use crate::{Kind, Pattern, Program, Table, TableId, Tuple, Type};

/// The level of the sends, which come after every derived table.
const SENDS: u8 = u8::MAX;
/// To try so many patterns in turn is quicker than a lookup.
const FEW_PATTERNS: usize = 8;

/// A part of the rules' keys that reads nothing outside itself. For one route, that is the links and
/// all keys of its prefix.
pub struct Slice<'p> {
    pub(super) versions: Vec<Version<'p>>,
    /// By space. None has a message's peer, or lies within another.
    keys: Vec<Vec<Pattern>>,
    /// The same keys.
    index: KeySet,
    worked_out: Vec<u8>,
    pub(super) shape: Option<Arc<Shape<'p>>>,
    /// The spaces that only the rules for one link read, and only under that link's peer.
    narrow: Vec<u8>,
    is_layered: OnceLock<bool>,
}

/// One program, and how a model runs it.
pub(super) struct Version<'p> {
    pub program: &'p Program,
    /// The rules that give keys of the slice, each with the plan that finds all that it gives.
    pub rules: Vec<(&'p Rule, Plan)>,
    /// By space: a table is worked out after those of lower levels.
    pub levels: [u8; 256],
    /// By space: whether it selects among candidates that come round a loop.
    pub is_ranked: [bool; 256],
}

impl<'p> Slice<'p> {
    /// Each node may be under any of `versions`. A choice counts as an input, but one that is asked
    /// about also brings in what allows it.
    pub fn new(versions: &[&'p Program], asked: &[Pattern]) -> Self {
        let keys = vec![Vec::new(); 256];
        let (index, worked_out, shape, narrow, is_layered) = Default::default();
        let mut slice =
            Self { versions: Vec::new(), keys, index, worked_out, shape, narrow, is_layered };
        let mut queue = Vec::from_iter(asked.iter().map(|keys| (keys.clone(), true)));
        let (mut seen, env) = (BTreeSet::new(), &mut Env::default());
        while let Some((keys, is_asked)) = queue.pop() {
            let Some(table) = versions.iter().find_map(|it| it.table_of(&keys)) else { continue };
            let stem = table.key_columns - usize::from(table.kind == Kind::Message);
            let keys = Pattern::new(table.shape, table.space(), keys.given().take(stem));
            if !seen.insert((keys.clone(), is_asked)) {
                continue;
            }
            slice.add(keys.outgoing());
            for program in versions.iter().filter(|_| is_asked || table.kind != Kind::Choice) {
                for rule in program.writers_of(table.head_space()) {
                    queue.extend(reads(program, rule, &keys, env).map(|read| (read, false)));
                }
            }
            if matches!(table.kind, Kind::Derived | Kind::Message)
                && !slice.worked_out.contains(&table.head_space())
            {
                slice.worked_out.push(table.head_space());
            }
            slice.add(keys);
        }
        for keys in slice.index.widest() {
            slice.keys[usize::from(keys.space())].push(keys.clone());
        }
        slice.keys.iter_mut().for_each(|patterns| patterns.sort());
        slice.versions = versions.iter().map(|it| Version::new(it, versions, &slice)).collect();
        slice.shape = Shape::of(&slice).map(Arc::new);
        slice.narrow = (0..=u8::MAX).filter(|&space| slice.is_narrow(space)).collect();
        slice
    }

    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        let patterns = key.first().map_or(&[][..], |&space| &self.keys[usize::from(space)]);
        match patterns.len() {
            ..=FEW_PATTERNS => patterns.iter().any(|keys| keys.matches_key(key)),
            _ => self.index.contains(key),
        }
    }

    pub fn programs(&self) -> impl Iterator<Item = &'p Program> {
        self.versions.iter().map(|it| it.program)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Pattern> {
        self.keys.iter().flatten()
    }

    /// Whether none of its tables rests on itself.
    pub fn is_layered(&self) -> bool {
        *self.is_layered.get_or_init(|| {
            let programs = Vec::from_iter(self.programs());
            !self
                .worked_out()
                .any(|space| Program::is_recursive_among(&programs, TableId(space / 2)))
        })
    }

    /// Whether its rules select shortest paths. They then have one settled state, which is cheap to find.
    pub fn has_shortest_paths(&self) -> bool {
        self.shape.is_some()
    }

    /// Under shortest paths, the one peer whose links an input's key can alter, if it alters nothing else.
    pub fn peer_of(&self, key: &Tuple) -> Option<NodeId> {
        self.narrow.contains(&key.space()).then_some(())?;
        self.versions[0].program.nodes_named(&key.key_only()).next()
    }

    /// Under shortest paths, whether an input's key can alter only the value that its node has by itself.
    pub fn alters_no_link(&self, key: &Tuple) -> bool {
        self.shape.as_ref().is_some_and(|shape| {
            let rules = self.versions.iter().flat_map(|it| &it.rules).map(|it| it.0);
            let mut readers =
                rules.filter(|it| it.body.reads().any(|it| it.1.space == key.space()));
            readers.all(|rule| shape.is_source(rule))
        })
    }

    /// Under shortest paths, a number that is no higher for a better value.
    pub fn rank(&self, value: Option<&Tuple>) -> u128 {
        self.shape.as_ref().zip(value).map_or(UNREACHABLE - 1, |(shape, it)| shape.distance(it))
    }

    /// Its inputs and choices.
    pub fn given(&self) -> Vec<Pattern> {
        self.of_kinds(&[Kind::Input, Kind::Choice])
    }

    /// Its messages, as they are received.
    pub fn messages(&self) -> Vec<Pattern> {
        self.of_kinds(&[Kind::Message])
    }

    /// Whether one of its rules has a table under `not`.
    pub fn negates(&self, table: TableId) -> bool {
        self.versions.iter().any(|Version { program, rules, .. }| {
            let mut reads = rules.iter().flat_map(|(rule, _)| rule.body.reads());
            reads.any(|(role, it)| role == Role::Negated && program.table_at(it.space).id == table)
        })
    }

    /// Whether two programs have other rules for some of its tables.
    pub fn differs_between(&self, one: &Program, other: &Program) -> bool {
        self.worked_out().any(|space| !one.derives_alike(other, TableId(space / 2)))
    }

    /// Whether a change can matter at a node that no input names, and that has never sent anything.
    ///
    /// That takes a rule which accepts a message from anyone, and an input or choice that can name a
    /// node without that node being told.
    pub fn may_hear_strangers(&self) -> bool {
        self.versions.iter().any(|Version { program, rules, .. }| {
            let is_given = |atom: &&Atom| {
                matches!(program.table_at(atom.space).kind, Kind::Input | Kind::Choice)
            };
            let takes_from_anyone = |rule: &Rule| {
                let given = rule.body.atoms.iter().filter(is_given);
                let named = given.fold(rule.body.known, |slots, atom| slots | atom.slots());
                let mut reads = rule.body.reads().map(|(_, atom)| atom);
                reads.any(|atom| atom.is_message && !atom.names_its_peer(atom.given(named)))
            };
            let is_untold = |table: &Table| {
                table.types.iter().enumerate().any(|(column, ty)| {
                    matches!(ty, Type::Node | Type::Path)
                        && !rules.iter().any(|(rule, _)| always_tells(rule, table, column))
                })
            };
            rules.iter().any(|(rule, _)| takes_from_anyone(rule))
                && self.given().iter().filter_map(|it| program.table(it.table())).any(is_untold)
        })
    }

    /// Whether it is about one prefix or text, and its tables that are given whole can tell none from
    /// another. A model with only those inputs then serves for the slice of any other.
    pub(super) fn is_like_its_siblings(&self, asked: &Table) -> bool {
        let [ty @ (Type::Prefix | Type::Text)] = asked.types[..asked.key_columns] else {
            return false;
        };
        let mut whole = self.given().into_iter().filter(|keys| keys.is_whole_table());
        let lacks_it = |keys: Pattern| Some(!self.names()?.table_of(&keys)?.types.contains(&ty));
        self.worked_out.len() == 2
            && self.versions.iter().flat_map(|it| &it.rules).all(|(it, _)| only_passes_on(it, ty))
            && whole.all(|keys| lacks_it(keys) == Some(true))
    }

    pub(super) fn patterns(&self, space: u8) -> &[Pattern] {
        &self.keys[usize::from(space)]
    }

    pub(super) fn has_space(&self, space: u8) -> bool {
        !self.keys[usize::from(space)].is_empty()
    }

    /// The spaces of its derived tuples and sends.
    pub(super) fn worked_out(&self) -> impl Iterator<Item = u8> + use<'_, 'p> {
        self.worked_out.iter().copied()
    }

    /// The version that has the most tables, and so has all of them.
    pub(super) fn names(&self) -> Option<&'p Program> {
        self.versions.iter().map(|it| it.program).max_by_key(|it| it.tables.len())
    }

    fn is_narrow(&self, space: u8) -> bool {
        let (Some(shape), [version]) = (&self.shape, &self.versions[..]) else { return false };
        self.has_space(space)
            && version.rules.iter().all(|(rule, _)| {
                let mut reads = rule.body.reads().filter(|it| it.1.space == space);
                reads.all(|(_, atom)| shape.is_about_the_peer(rule, atom))
            })
    }

    fn of_kinds(&self, kinds: &[Kind]) -> Vec<Pattern> {
        let tables = self.names().into_iter().flat_map(Program::tables);
        let tables = tables.filter(|table| kinds.contains(&table.kind));
        tables.flat_map(|table| self.keys[usize::from(table.space())].clone()).collect()
    }

    fn add(&mut self, keys: Pattern) {
        if !self.index.covers(&keys) {
            self.index.insert(&keys);
        }
    }
}

impl<'p> Version<'p> {
    fn new(program: &'p Program, versions: &[&Program], slice: &Slice) -> Self {
        let is_worked_out = |table: &&Table| {
            matches!(table.kind, Kind::Derived | Kind::Message) && slice.has_space(table.space())
        };
        let (mut rules, mut levels, mut is_ranked) = (Vec::new(), [SENDS; 256], [false; 256]);
        for table in program.tables.iter().filter(is_worked_out) {
            let writers = || program.writers_of(table.head_space());
            let plan = |rule: &Rule| rule.body.plan(rule.body.known, Start::Anywhere, Goal::Engine);
            rules.extend(writers().map(|rule| (rule, plan(rule))));
            is_ranked[usize::from(table.head_space())] = table.types.len() > table.key_columns
                && !writers().all(|rule| program.is_functional(rule))
                && Program::is_recursive_among(versions, table.id);
        }
        for (level, &space) in (0..).zip(&program.strata) {
            levels[usize::from(space)] = level;
        }
        Self { program, rules, levels, is_ranked }
    }
}

/// The keys that a rule reads for some of its own, whichever node runs it.
fn reads<'a>(
    program: &'a Program,
    rule: &'a Rule,
    keys: &Pattern,
    env: &'a mut Env,
) -> impl Iterator<Item = Pattern> + use<'a> {
    env.start(NodeId(0), &rule.body.constants);
    let bound = rule.head.assume(keys.given(), rule.body.known & !(1 << ME), env);
    let env = &*env;
    bound.into_iter().flat_map(move |bound| {
        rule.body.reads().map(move |(_, atom)| {
            atom.pattern(program.table_at(atom.space), atom.given(bound) & atom.key_mask(), env)
        })
    })
}

/// Whether a rule makes of every tuple of a table a message to the node in one of its columns.
fn always_tells(rule: &Rule, table: &Table, column: usize) -> bool {
    let (head, body) = (&rule.head, &rule.body);
    let [atom] = &body.atoms[..] else { return false };
    let variables = atom.terms.iter().filter(|(_, slot)| slot.is_some()).count();
    let may_fail = body.filters.iter().filter(|filter| {
        !matches!(filter.check, Check::Count { .. }) || filter.check.gives() & atom.slots() != 0
    });
    head.is_message
        && atom.space == table.space()
        && atom.terms[column].1 == head.terms[head.key_columns - 1].1
        && (atom.slots() & !body.known).count_ones() as usize == variables
        // The one is the test that the peer is another node.
        && may_fail.count() == 1
}

/// Whether a rule neither tests nor computes the columns of one type, nor has a constant in one.
fn only_passes_on(rule: &Rule, ty: Type) -> bool {
    let terms = rule.body.reads().map(|it| it.1).chain([&rule.head]).flat_map(|it| &it.terms);
    let computing = rule.body.filters.iter().filter(|it| it.check.probes().next().is_none());
    let used = computing.fold(rule.body.known, |all, it| all | it.needs | it.check.gives());
    terms.filter(|it| it.0 == ty).filter_map(|it| it.1).all(|slot| used >> slot & 1 == 0)
}
