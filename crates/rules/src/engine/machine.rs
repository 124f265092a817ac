//! Runs compiled plans over the store. It must find what [`crate::solve`] finds.

use std::cmp::Ordering;

use foldhash::HashMap;
use inquest_roster::{NodeId, Position};
use smallvec::SmallVec;

use super::budget::Budget;
use super::code::{Op, RuleCode};
use super::fact::Row;
use super::lookup::{Lookup, Register, Registers, Way};
use super::origin::Origin;
use super::slots::NONE;
use super::space::Rows;
use super::store::Store;
use super::values::Values;
use super::word::{Mixer, Word, first_byte, from_node, to_node};
use crate::MAX_SUPPORT;
use crate::compile::MAX_LITERALS;
use crate::expr::ME;

/// In a group larger than this, `every` remembers what it found missing.
const SMALL_GROUP: usize = 32;
const MAX_REMEMBERED_GROUPS: usize = 4096;

/// Memory that outlasts one run. Within the budget, it never affects a result.
pub(super) struct Scratch {
    pub meter: Budget,
    /// Set by an `every` that has too many rows ever to hold.
    pub has_met_wide_group: bool,
    pub registers: Registers,
    /// The record of each plain atom.
    pub matched: [Position; MAX_LITERALS],
    /// For large groups, the buckets and peers of the rows that failed an `every` when it last ran.
    /// While one of them still fails there is no need to read the group, so filling it takes
    /// linear time.
    suspects: HashMap<u32, Vec<(u32, u16)>>,
}

pub(super) struct Machine<'a> {
    pub store: &'a Store,
    pub values: &'a mut Values,
    pub scratch: &'a mut Scratch,
    /// If set, solutions whose first preference is worse than this may be left out.
    pub bar: Option<Word>,
}

impl Scratch {
    pub fn new(me: NodeId) -> Box<Self> {
        let (matched, suspects) = Default::default();
        let (meter, has_met_wide_group, registers) = (Budget::UNLIMITED, false, [0; _]);
        let mut scratch =
            Box::new(Self { meter, has_met_wide_group, registers, matched, suspects });
        scratch.registers[usize::from(ME)] = from_node(me.0);
        scratch
    }
}

impl<'a> Machine<'a> {
    #[inline]
    pub fn start(&mut self, rule: &RuleCode) {
        self.bar = None;
        for &(register, word) in &rule.constants {
            self.set(register, word);
        }
    }

    /// Calls `found` for each solution, with its variables bound.
    #[inline]
    pub fn solve(&mut self, rule: &RuleCode, plan: &[Op], found: &mut dyn FnMut(&mut Self)) {
        self.run(plan, MAX_SUPPORT - rule.atoms, found);
    }

    #[inline(always)]
    pub fn get(&self, register: Register) -> Word {
        self.scratch.registers[usize::from(register)]
    }

    #[inline(always)]
    pub fn all<'b>(
        &'b self,
        registers: &'b [Register],
    ) -> impl ExactSizeIterator<Item = Word> + Clone + 'b {
        registers.iter().map(|&register| self.get(register))
    }

    /// The row that a derived table holds under the key of a rule's head.
    #[inline]
    pub fn held(&self, rule: &RuleCode) -> Option<(&'a [Word], Origin<'a>)> {
        let rows = self.store.rows(rule.space);
        let row = rows.at(rows.find(self.all(&rule.stem), 0))?;
        Some((rows.shape().values_of(row), rows.origin(row)))
    }

    /// From now on, solutions that lose to these values on the first preference may be left out.
    #[inline]
    pub fn raise_bar(&mut self, rule: &RuleCode, values: &[Word]) {
        self.bar = rule.preferences.first().map(|preference| values[preference.column]);
    }

    /// Orders this solution against another derivation, as [`crate::Table::rank`] does.
    #[inline]
    pub fn rank(&self, rule: &RuleCode, values: &[Word], origin: Origin) -> Ordering {
        let mut orders = rule.preferences.iter().map(|it| {
            self.prefer(
                self.get(rule.values[it.column]),
                values[it.column],
                it.by_length,
                it.highest,
            )
        });
        let by_values = || self.values.order_all(self.all(&rule.values), values);
        let order = orders.find(|order| order.is_ne()).unwrap_or_else(by_values);
        order.then_with(|| self.rank_origin(rule, origin))
    }

    /// The tie-break of [`Self::rank`]. The plain atoms' records tell a rule's solutions apart.
    #[inline]
    pub fn rank_origin(&self, rule: &RuleCode, origin: Origin) -> Ordering {
        let (plain, other) = (self.scratch.matched.iter(), origin.support.iter());
        rule.id.cmp(&origin.rule).then_with(|| plain.take(rule.atoms).cmp(other.take(rule.atoms)))
    }

    /// Appends what a solution's `count` and `every` ranged over.
    pub fn gather(&mut self, rule: &RuleCode, support: &mut Vec<Position>) {
        for (rows, has) in &rule.gathers {
            let mut gathered = SmallVec::<[_; 4]>::new();
            let family = self.store.rows(rows.space).family;
            self.each(rows, |machine, bucket, position, peer| {
                gathered.push((
                    family.stem(bucket),
                    peer,
                    position,
                    has.as_ref().and_then(|has| machine.first(has)),
                ));
                true
            });
            gathered.sort_unstable_by(|a, b| {
                self.values.order_all(a.0.iter().copied(), b.0).then(a.1.cmp(&b.1))
            });
            for (_, _, position, partner) in gathered {
                support.push(position);
                support.extend(partner);
            }
        }
    }

    /// `room` is how many more records the support may cite. Recurses once for each `Each`.
    fn run(&mut self, mut plan: &[Op], mut room: usize, found: &mut dyn FnMut(&mut Self)) {
        let cites =
            |room: &mut usize, count| room.checked_sub(count).map(|it| *room = it).is_some();
        while let Some(op) = plan.split_off_first() {
            let passes = match *op {
                Op::Get(ref atom) => {
                    self.one(atom).map(|position| self.set_matched(atom, position)).is_some()
                }
                Op::Each(ref atom) => {
                    return self.each(atom, |machine, _, position, _| {
                        machine.set_matched(atom, position);
                        machine.run(plan, room, found);
                        true
                    });
                }
                Op::Not(ref rows) => {
                    self.store.space(rows.space).len() == 0 || self.first(rows).is_none()
                }
                Op::Count { ref rows, to } => {
                    let count = self.count(rows);
                    let word = self.values.int(count as u64);
                    self.set(to, word) && cites(&mut room, count)
                }
                Op::Sum { ref rows, of, to } => self
                    .sum(rows, of)
                    .is_some_and(|(count, word)| self.set(to, word) && cites(&mut room, count)),
                Op::Every(ref atoms) => {
                    let is_wide = self.has_more_rows(&atoms.0, room / 2);
                    self.scratch.has_met_wide_group |= is_wide;
                    !is_wide
                        && self.every(&atoms.0, &atoms.1).is_some_and(|it| cites(&mut room, 2 * it))
                }
                Op::Load { word, to } => self.set(to, word),
                Op::Copy { from, to } => self.set(to, self.get(from)),
                Op::Apply { function, a, b, to } => {
                    let (a, b) = (self.get(a), self.get(b));
                    self.values.apply(function, a, b).is_some_and(|word| self.set(to, word))
                }
                Op::Equal { a, b, expected } => {
                    self.values.equal(self.get(a), self.get(b)) == expected
                }
                Op::Test { relation, a, b, expected } => {
                    self.values.relates(relation, self.get(a), self.get(b)) == expected
                }
                Op::Contend { column, by_length, highest } => self.bar.is_none_or(|bar| {
                    self.prefer(self.get(column), bar, by_length, highest).is_le()
                }),
            };
            if !passes {
                return;
            }
        }
        found(self);
    }

    /// Shows `visit` the bucket, position and peer of each row that matches, while it returns true.
    #[inline(always)]
    fn each(
        &mut self,
        atom: &Lookup,
        mut visit: impl FnMut(&mut Self, u32, Position, u16) -> bool,
    ) {
        let rows @ Rows { space, family } = self.store.rows(atom.space);
        let peer = atom.peer.map(|register| to_node(self.get(register)));
        let mut bucket = self.first_bucket(rows, atom);
        while bucket != NONE {
            let stem = family.words(bucket);
            let mut unread = match peer {
                Some(peer) => rows.at(rows.place(bucket, peer)).map_or(&[][..], |row| row.cells),
                None => family.rows(space.member, bucket),
            };
            family.remember(bucket);
            while let Some(cells) = unread.split_off(..usize::from(space.member.width)) {
                if !self.scratch.meter.visit() {
                    return;
                }
                let row = Row { stem, cells };
                if atom.rest.unify(row, &mut self.scratch.registers)
                    && !visit(self, bucket, row.position(), row.peer())
                {
                    return;
                }
            }
            bucket = match atom.way {
                Way::Stem => NONE,
                Way::Index(index) => space.indexes[usize::from(index)].next(bucket),
                Way::All => family.next_with(space.member, bucket + 1),
            };
        }
    }

    /// The first bucket that may match, or `NONE`.
    #[inline(always)]
    fn first_bucket(&self, Rows { space, family }: Rows, atom: &Lookup) -> u32 {
        match atom.way {
            _ if space.len() == 0 => NONE,
            Way::Stem => family.bucket_of(self.all(&atom.key)),
            Way::Index(index) => {
                space.indexes[usize::from(index)].first(family, self.all(&atom.key))
            }
            Way::All if atom.peer.is_some_and(|it| !space.has_peer(to_node(self.get(it)))) => NONE,
            Way::All => family.next_with(space.member, 0),
        }
    }

    /// How many rows may match, counting one for each bucket of an index.
    fn size(&self, atom: &Lookup) -> usize {
        let rows = self.store.rows(atom.space);
        match atom.way {
            Way::Stem => rows.in_bucket(self.first_bucket(rows, atom)).count(),
            Way::Index(index) => {
                rows.space.indexes[usize::from(index)].size(self.first_bucket(rows, atom))
            }
            Way::All => rows.space.len(),
        }
    }

    /// False if that would take counting them one by one.
    fn has_more_rows(&self, atom: &Lookup, most: usize) -> bool {
        self.store.space(atom.space).len() > most && atom.counts_buckets && self.size(atom) > most
    }

    /// The record that matches an atom whose whole key is given.
    #[inline(always)]
    fn one(&mut self, atom: &Lookup) -> Option<Position> {
        let rows = self.store.rows(atom.space);
        let peer = atom.peer.map_or(0, |register| to_node(self.get(register)));
        let row = rows.at(rows.find(self.all(&atom.key), peer))?;
        atom.rest.unify(row, &mut self.scratch.registers).then(|| row.position())
    }

    /// Some record that matches.
    #[inline(never)]
    fn first(&mut self, atom: &Lookup) -> Option<Position> {
        let mut first = None;
        self.each(atom, |_, _, position, _| {
            first = Some(position);
            false
        });
        first
    }

    #[inline(never)]
    fn count(&mut self, rows: &Lookup) -> usize {
        if rows.counts_buckets {
            return self.size(rows);
        }
        let mut count = 0;
        self.each(rows, |_, _, _, _| {
            count += 1;
            true
        });
        count
    }

    /// The number of rows and their sum, unless that overflows.
    #[inline(never)]
    fn sum(&mut self, rows: &Lookup, of: Register) -> Option<(usize, Word)> {
        let (mut count, mut total) = (0, Some(0_u64));
        self.each(rows, |machine, _, _, _| {
            count += 1;
            total = total.and_then(|it| it.checked_add(machine.values.number(machine.get(of))));
            total.is_some()
        });
        Some((count, self.values.int(total?)))
    }

    /// The number of rows, if each has its partner.
    #[inline(never)]
    fn every(&mut self, rows: &Lookup, has: &Lookup) -> Option<usize> {
        // Two groups may share an id, because a suspect is checked in full before it counts.
        let id = || {
            Mixer::default()
                .hash(self.all(&rows.given).chain([std::ptr::from_ref(rows).addr() as Word]))
        };
        let is_large =
            self.store.space(rows.space).len() > SMALL_GROUP && self.size(rows) > SMALL_GROUP;
        let group = is_large.then(id);
        let remembered = group.and_then(|group| self.scratch.suspects.remove(&group));
        let mut suspects = remembered.unwrap_or_default();
        while suspects.pop_if(|suspect| !self.still_fails(*suspect, rows, has)).is_some() {}

        let (mut count, mut holds) = (0, suspects.is_empty());
        if holds {
            self.each(rows, |machine, bucket, _, peer| {
                count += 1;
                if machine.one(has).is_none() {
                    holds = false;
                    suspects.extend(group.map(|_| (bucket, peer)));
                }
                holds || group.is_some()
            });
        }
        if let Some(group) = group.filter(|_| !holds) {
            if self.scratch.suspects.len() >= MAX_REMEMBERED_GROUPS {
                self.scratch.suspects.clear();
            }
            self.scratch.suspects.insert(group, suspects);
        }
        holds.then_some(count)
    }

    fn still_fails(&mut self, (bucket, peer): (u32, u16), rows: &Lookup, has: &Lookup) -> bool {
        let space = self.store.rows(rows.space);
        let row = space.at(space.place(bucket, peer));
        row.is_some_and(|row| rows.all.unify(row, &mut self.scratch.registers))
            && self.one(has).is_none()
    }

    /// `Less` if `a` is the better.
    #[inline(always)]
    fn prefer(&self, a: Word, b: Word, by_length: bool, highest: bool) -> Ordering {
        let order =
            if by_length { first_byte(a).cmp(&first_byte(b)) } else { self.values.order(a, b) };
        if highest { order.reverse() } else { order }
    }

    /// Always passes.
    #[inline(always)]
    fn set(&mut self, register: Register, word: Word) -> bool {
        self.scratch.registers[usize::from(register)] = word;
        true
    }

    #[inline(always)]
    fn set_matched(&mut self, atom: &Lookup, position: Position) {
        self.scratch.matched[usize::from(atom.place) % MAX_LITERALS] = position;
    }
}
