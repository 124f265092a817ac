//! A program's plans as operations on registers of words, made once for each engine.

use std::cmp::Ordering;

use super::compute::EMPTY_PATH;
use super::lookup::{Lookup, Matcher, Register};
use super::store::Store;
use super::values::Values;
use super::word::Word;
use crate::expr::{Expr, Function, MAX_SLOTS, Relation};
use crate::plan::{Probe, Step};
use crate::rule::{Atom, Check, Occurrence, Role, Rule};
use crate::table::Preference;
use crate::{Kind, Program, RuleId, Table, Type};

/// The level of the sends. Each derived table has one too, above those of the tables that read it.
pub(super) const SENDS: usize = 0;
/// The registers from here on hold the parts of an expression.
const FIRST_TEMPORARY: Register = MAX_SLOTS as Register;

pub(super) struct Code {
    pub rules: Vec<RuleCode>,
    /// By space.
    pub uses: Vec<Uses>,
}

/// What the rules do with one space.
#[derive(Default)]
pub(super) struct Uses {
    pub readers: Vec<Reader>,
    /// Whether a body reads it other than in a plain atom.
    pub is_read_indirectly: bool,
}

pub(super) struct RuleCode {
    pub id: RuleId,
    pub space: u8,
    pub level: usize,
    pub constants: Box<[(Register, Word)]>,
    /// The head's columns.
    pub stem: Box<[Register]>,
    pub peer: Option<Register>,
    pub values: Box<[Register]>,
    /// With each column counted among the values.
    pub preferences: Box<[Preference]>,
    pub atoms: usize,
    /// The tables of the plain atoms, one bit each.
    pub needs: u128,
    /// What each `count` ranges over, and each `every` with its partners.
    pub gathers: Box<[(Lookup, Option<Lookup>)]>,
    /// Whether one solution tells all about a derivation and, for a send, about its key.
    pub is_telling: bool,
    /// Binds the head's key, or the whole of a choice.
    pub head: Matcher,
    pub by_key: Box<[Op]>,
}

/// An [`Occurrence`].
pub(super) struct Reader {
    pub rule: RuleId,
    pub role: Role,
    /// The tables of the other plain atoms, one bit each.
    pub needs: u128,
    pub names_key: bool,
    /// Whether this is a plain atom whose key the head's key determines.
    pub is_pinned: bool,
    pub seed: Matcher,
    pub plan: Box<[Op]>,
}

/// Each passes or fails, except that `Each` runs the rest of the plan for every row that matches.
pub(super) enum Op {
    /// A plain atom whose whole key is given.
    Get(Box<Lookup>),
    Each(Box<Lookup>),
    Not(Box<Lookup>),
    Count {
        rows: Box<Lookup>,
        to: Register,
    },
    Sum {
        rows: Box<Lookup>,
        of: Register,
        to: Register,
    },
    Every(Box<(Lookup, Lookup)>),
    Load {
        word: Word,
        to: Register,
    },
    Copy {
        from: Register,
        to: Register,
    },
    Apply {
        function: Function,
        a: Register,
        b: Register,
        to: Register,
    },
    Equal {
        a: Register,
        b: Register,
        expected: bool,
    },
    Test {
        relation: Relation,
        a: Register,
        b: Register,
        expected: bool,
    },
    /// Fails if the head's first preference, in `column`, is worse than the machine's bar.
    Contend {
        column: Register,
        by_length: bool,
        highest: bool,
    },
}

struct Compiler<'a> {
    program: &'a Program,
    store: &'a mut Store,
    /// Whether any atom compares a path by its word.
    compares_paths: bool,
}

impl Code {
    /// Also gives `store` an index on each set of columns that a plan looks up.
    pub fn new(program: &Program, store: &mut Store, values: &mut Values) -> Self {
        let mut compiler = Compiler { program, store, compares_paths: false };
        let rules = program.rules.iter().map(|rule| compiler.rule(rule, values)).collect();
        let mut uses = Vec::new();
        for readers in &program.readers {
            uses.push(Uses {
                is_read_indirectly: readers.iter().any(|it| !matches!(it.role, Role::Plain(_))),
                readers: readers.iter().map(|reader| compiler.reader(reader)).collect(),
            });
        }
        let has_path_key = |it: &Table| it.types[..it.key_columns].contains(&Type::Path);
        values.allow_young(!compiler.compares_paths && !program.tables.iter().any(has_path_key));
        Self { rules, uses }
    }

    #[inline]
    pub fn rule(&self, id: RuleId) -> &RuleCode {
        &self.rules[usize::from(id.0)]
    }

    #[inline]
    pub fn uses(&self, space: u8) -> &Uses {
        &self.uses[usize::from(space)]
    }

    /// The level of a derived or outgoing space.
    pub fn level(program: &Program, space: u8) -> usize {
        let stratum = program.strata.iter().position(|&other| other == space);
        stratum.map_or(SENDS, |stratum| program.strata.len() - stratum)
    }
}

impl Compiler<'_> {
    fn rule(&mut self, rule: &Rule, values: &mut Values) -> RuleCode {
        let (head, body, table) = (&rule.head, &rule.body, self.program.table_at(rule.head.space));
        let registers = |terms: &[_]| terms.iter().filter_map(|&(_, slot)| slot).collect();
        let mut given = head.clone();
        given.terms.truncate(if table.kind == Kind::Choice {
            usize::MAX
        } else {
            head.key_columns
        });
        let gathers = body.filters.iter().filter_map(|filter| match &filter.check {
            Check::Count { rows, .. } => Some((self.lookup(rows), None)),
            Check::Every { rows, has } => Some((self.lookup(rows), Some(self.lookup(has)))),
            _ => None,
        });
        let gathers = gathers.collect();
        let among_values =
            |it: &Preference| Preference { column: it.column - table.key_columns, ..it.clone() };
        RuleCode {
            id: rule.id,
            space: head.space,
            level: Code::level(self.program, head.space),
            constants: body.constants.iter().map(|(to, bytes)| (*to, values.word(bytes))).collect(),
            stem: registers(head.stem()),
            peer: head.terms[head.stem().len()..head.key_columns].first().and_then(|it| it.1),
            values: registers(&head.terms[head.key_columns..]),
            preferences: table.preferences.iter().map(among_values).collect(),
            atoms: body.atoms.len(),
            needs: tables(body.atoms.iter()),
            gathers,
            is_telling: !body.gathers() && (!head.is_message || self.program.is_functional(rule)),
            head: self.matcher(&Probe::new(&given, None, body.known)),
            by_key: self.plan(rule, &rule.by_key),
        }
    }

    fn reader(&mut self, occurrence: &Occurrence) -> Reader {
        let Occurrence { rule: id, role, seed, names_key, plan } = occurrence;
        let rule = &self.program.rules[usize::from(id.0)];
        let loose = seed.atom.key_slots() & !rule.head.key_slots() & !rule.body.known;
        Reader {
            rule: *id,
            role: *role,
            needs: tables(plan.iter().filter_map(Step::probe).map(|probe| &probe.atom)),
            names_key: *names_key,
            is_pinned: matches!(role, Role::Plain(_)) && loose == 0,
            seed: self.matcher(seed),
            plan: self.plan(rule, plan),
        }
    }

    fn plan(&mut self, rule: &Rule, steps: &[Step]) -> Box<[Op]> {
        let preference = self.program.table_at(rule.head.space).preferences.first();
        let contest = preference.and_then(|it| Some((it, rule.head.terms[it.column].1?)));
        let gives = |step: &Step, slot: Register| match step {
            Step::Join(probe) => probe.binds(slot),
            Step::Filter { filter, binds } => {
                *binds && rule.body.filters[*filter].check.gives() == 1 << slot
            }
        };
        let decided = contest.and_then(|(_, slot)| steps.iter().position(|step| gives(step, slot)));
        let (early, late) = steps.split_at(decided.map_or(0, |step| step + 1));

        // Most candidates lose on the first preference, so tests that can wait for it do.
        let check = |step: &Step| match step {
            Step::Filter { filter, .. } => Some(&rule.body.filters[*filter].check),
            Step::Join(_) => None,
        };
        let is_quick = |step: &&Step| match check(step) {
            Some(check) => !matches!(check, Check::Count { .. } | Check::Every { .. }),
            None => step.probe().is_some_and(Probe::is_exact),
        };
        let (slow, quick) =
            early.split_at(early.len() - early.iter().rev().take_while(is_quick).count());
        let (tests, quick): (Vec<_>, Vec<_>) =
            quick.iter().partition(|step| matches!(check(step), Some(Check::Test { .. })));

        let mut ops = Vec::new();
        slow.iter().chain(quick).for_each(|step| self.step(rule, step, &mut ops));
        ops.extend(contest.map(|(&Preference { by_length, highest, .. }, column)| Op::Contend {
            column,
            by_length,
            highest,
        }));
        tests.into_iter().chain(late).for_each(|step| self.step(rule, step, &mut ops));
        ops.into()
    }

    fn step(&mut self, rule: &Rule, step: &Step, ops: &mut Vec<Op>) {
        let (check, binds) = match step {
            Step::Join(probe) if probe.is_exact() => {
                return ops.push(Op::Get(self.lookup(probe).into()));
            }
            Step::Join(probe) => return ops.push(Op::Each(self.lookup(probe).into())),
            Step::Filter { filter, binds } => (&rule.body.filters[*filter].check, *binds),
        };
        let free = FIRST_TEMPORARY;
        let settle = |from, to| match binds {
            true => Op::Copy { from, to },
            false => Op::Equal { a: from, b: to, expected: true },
        };
        let last = match check {
            Check::Let { slot, value } => {
                let from = expression(value, free, ops);
                match ops.last_mut() {
                    Some(Op::Apply { to, .. }) if binds && from == free => return *to = *slot,
                    _ => settle(from, *slot),
                }
            }
            &Check::Test { ref left, relation, ref right, expected } => {
                let (a, b) = (expression(left, free, ops), expression(right, free + 1, ops));
                match relation {
                    Relation::Order(Ordering::Equal) => Op::Equal { a, b, expected },
                    _ => Op::Test { relation, a, b, expected },
                }
            }
            Check::Not(rows) => Op::Not(self.lookup(rows).into()),
            Check::Count { slot, rows, of } => {
                let rows = self.lookup(rows).into();
                ops.push(match *of {
                    Some(of) => Op::Sum { rows, of, to: free },
                    None => Op::Count { rows, to: free },
                });
                settle(free, *slot)
            }
            Check::Every { rows, has } => Op::Every((self.lookup(rows), self.lookup(has)).into()),
        };
        ops.push(last);
    }

    fn lookup(&mut self, probe: &Probe) -> Lookup {
        self.compares_paths |= probe.compares(Type::Path);
        let (space, shape) = (probe.atom.space, self.store.space(probe.atom.space).shape);
        Lookup::new(probe, &shape, |mask| self.store.index(space, mask))
    }

    fn matcher(&mut self, probe: &Probe) -> Matcher {
        self.compares_paths |= probe.compares(Type::Path);
        Matcher::new(probe, &self.store.space(probe.atom.space).shape, 0)
    }
}

/// Adds the operations that compute `expr`, and returns the register that then holds it. They write
/// to registers from `free` on; the parser's limit on terms keeps those within the 256 that exist.
fn expression(expr: &Expr, free: Register, ops: &mut Vec<Op>) -> Register {
    let (function, arguments) = match expr {
        Expr::Slot(slot) => return *slot,
        Expr::Apply(function, arguments) => (*function, arguments),
    };
    let Some((first, others)) = arguments.split_first() else {
        ops.push(Op::Load { word: EMPTY_PATH, to: free });
        return free;
    };
    let a = expression(first, free, ops);
    if function != Function::List {
        let b = others.first().map_or(a, |second| expression(second, free + 1, ops));
        ops.push(Op::Apply { function, a, b, to: free });
        return free;
    }
    ops.push(Op::Apply { function, a, b: a, to: free });
    for other in others {
        let node = expression(other, free + 1, ops);
        ops.push(Op::Apply { function, a: node, b: node, to: free + 1 });
        ops.push(Op::Apply { function: Function::Concat, a: free, b: free + 1, to: free });
    }
    free
}

fn tables<'a>(atoms: impl Iterator<Item = &'a Atom>) -> u128 {
    atoms.fold(0, |tables, atom| tables | 1 << (atom.space / 2))
}
