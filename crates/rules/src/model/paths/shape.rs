//! Finds out whether a slice computes shortest paths, and runs its rules for one link.
//!
//! That takes one derived key which is passed on in one message, and which gets strictly worse at each
//! hop by its own `prefer`. Such rules have just one settled state, whatever else they test or compute.

use inquest_roster::NodeId;
use inquest_roster::short::Short;

use crate::expr::{Expr, Function, Slot, Slots};
use crate::model::Slice;
use crate::model::tables::At;
use crate::plan::{Goal, Plan, Probe, Start, Step};
use crate::rule::{Atom, Body, Check, Role, Rule};
use crate::solve::{Scratch, Solver};
use crate::table::Preference;
use crate::value::read_int;
use crate::{Kind, Table, Tuple, Type};

/// The leading preferences of a value as one number: lower is better.
pub(super) type Distance = u128;
pub(in crate::model) const UNREACHABLE: Distance = 1 << 100;
/// The second preference is a length, which is in the lowest bits.
const SECOND_BITS: u32 = 8;

pub(in crate::model) struct Shape<'p> {
    pub table: &'p Table,
    pub message: &'p Table,
    /// The one key of the table, and the message's key columns before its peer.
    key: Tuple,
    stem: Vec<u8>,
    measures: Vec<Preference>,
    /// The rules for the table that read no message.
    sources: Vec<&'p Rule>,
    sends: Vec<Hop<'p>>,
    learns: Vec<Hop<'p>>,
}

/// A rule that makes a message of the table's tuple, or the reverse.
struct Hop<'p> {
    rule: &'p Rule,
    /// Matches that tuple. `plan` goes on from there, with the head's key given.
    seed: Probe,
    plan: Plan,
    /// The rule without that tuple, which can only pass more often. It binds these slots.
    gate: Plan,
    gated: Slots,
    /// The same, with the peer given.
    gate_of_link: Plan,
    /// For each measure, some of what the rule adds to it.
    growth: Vec<Vec<&'p Expr>>,
}

impl<'p> Shape<'p> {
    pub fn of(slice: &Slice<'p>) -> Option<Self> {
        let version = slice.versions.first()?;
        let [messages] = &slice.messages()[..] else { return None };
        let (program, message) = (version.program, version.program.table(messages.table())?);
        let reads = |rule: &Rule, space| rule.body.reads().filter(|it| it.1.space == space).count();
        let rules = || version.rules.iter().map(|(rule, _)| *rule);
        let table = program.table_at(rules().find(|it| reads(it, message.space()) > 0)?.head.space);
        let [keys] = slice.patterns(table.space()) else { return None };
        let to_first = messages.with_peer(NodeId(0));
        let [_, stem @ .., _, _] = to_first.exact_key()? else { return None };
        let (key, stem) = (Tuple::new(keys.exact_key()?, &[]), stem.to_vec());
        let (measures, sources, sends, learns) = Default::default();
        let mut shape = Self { table, message, key, stem, measures, sources, sends, learns };
        for rule in rules() {
            let gives = [table, message].map(|it| it.head_space() == rule.head.space);
            match (gives, [table, message].map(|it| reads(rule, it.space()))) {
                ([true, _], [0, 0]) => shape.sources.push(rule),
                ([true, _], [0, 1]) => shape.learns.push(Hop::new(rule, message)?),
                ([_, true], [1, 0]) => shape.sends.push(Hop::new(rule, table)?),
                ([false, false], [0, 0]) => {}
                _ => return None,
            }
        }
        let is_alike =
            |other| [table, message].iter().all(|it| program.derives_alike(other, it.id));
        // The paths are worked out last, so no other rule may read them, in any version.
        let is_apart = |rule: &Rule| {
            shape.has(rule.head.space) || rule.body.reads().all(|it| !shape.has(it.1.space))
        };
        let fits = table.kind == Kind::Derived
            && slice.versions.iter().all(|version| {
                is_alike(version.program) && version.rules.iter().all(|(rule, _)| is_apart(rule))
            });
        (fits && shape.find_measures().is_some()).then_some(shape)
    }

    /// Takes preferences until one of them must grow at each hop.
    fn find_measures(&mut self) -> Option<()> {
        let first = Preference { column: self.table.key_columns, by_length: false, highest: false };
        let preferences = self.table.preferences.iter().chain([&first]);
        for (rank, it) in preferences.enumerate().take(2) {
            let ty = if it.by_length { Type::Path } else { Type::Int };
            (!it.highest && self.table.types.get(it.column) == Some(&ty)).then_some(())?;
            (rank == 0 || it.by_length).then_some(())?;
            let mut columns = self.message.key_columns..self.message.types.len();
            let growth: Vec<_> = columns.find_map(|carrier| {
                let sends = self.sends.iter().map(|hop| hop.adds(it.column, carrier));
                sends.chain(self.learns.iter().map(|hop| hop.adds(carrier, it.column))).collect()
            })?;
            let hops = self.sends.iter_mut().chain(&mut self.learns);
            hops.zip(growth).for_each(|(hop, terms)| hop.growth.push(terms));
            self.measures.push(it.clone());
            if [&self.sends, &self.learns].iter().any(|hops| hops.iter().all(Hop::must_grow)) {
                return Some(());
            }
        }
        None
    }

    /// Whether a space is that of its table or its message.
    pub fn has(&self, space: u8) -> bool {
        [self.table.id.0, self.message.id.0].contains(&(space / 2))
    }

    /// Whether a rule gives a value with no message.
    pub fn is_source(&self, rule: &Rule) -> bool {
        self.sources.iter().any(|&it| std::ptr::eq(it, rule))
    }

    /// Whether an atom is in a rule for one link, and has that link's peer in each column of nodes.
    pub fn is_about_the_peer(&self, rule: &Rule, atom: &Atom) -> bool {
        let hop = self.sends.iter().chain(&self.learns).find(|it| std::ptr::eq(it.rule, rule));
        hop.is_some_and(|hop| {
            let message = hop.message();
            let peer = message.terms[message.key_columns - 1];
            peer.1.is_some() && atom.terms.iter().all(|it| it.0 != Type::Node || *it == peer)
        })
    }

    pub fn distance(&self, tuple: &Tuple) -> Distance {
        self.measures.iter().fold(0, |distance, it| {
            let bytes = self.table.measure(it, tuple.value()).unwrap_or(&[0]);
            (distance << SECOND_BITS) + size(it, bytes)
        })
    }

    /// The key under which a node holds the message from `sender`.
    pub fn belief_key(&self, sender: NodeId) -> Tuple {
        Tuple::new(&Short::joined(&[self.message.space()], &self.columns(sender)), &[])
    }

    /// The best value that a node has with no message.
    pub fn own(&self, at: &At, scratch: &mut Scratch) -> Option<Tuple> {
        at.best(self.table, self.sources.iter().copied(), (&self.key, &[]), scratch)
    }

    /// What a node with this `value` sends to a peer.
    pub fn send(&self, at: &At, value: &Tuple, to: NodeId, scratch: &mut Scratch) -> Option<Tuple> {
        pass(&self.sends, self.message, at, value, &self.columns(to), scratch)
    }

    /// The best value that a node makes of one belief.
    pub fn learn(&self, at: &At, belief: &Tuple, scratch: &mut Scratch) -> Option<Tuple> {
        pass(&self.learns, self.table, at, belief, &self.key.key()[1..], scratch)
    }

    /// By peer: those that a node may send to, and the least that this adds to a distance.
    pub fn receivers(&self, at: &At, scratch: &mut Scratch) -> Vec<(NodeId, Distance)> {
        let mut found = Vec::new();
        for hop @ Hop { rule, .. } in &self.sends {
            let mut solver = Solver::new(rule, at.1, at, scratch);
            if rule
                .head
                .assume_bytes(&self.stem, rule.body.known, &mut solver.scratch.env)
                .is_some()
            {
                solver.solve(&hop.gate, |solver| {
                    let peer = hop.peer().and_then(|it| solver.scratch.env.get(it).first_chunk());
                    let peer = peer.map(|&it| NodeId(u16::from_be_bytes(it)));
                    found.extend(peer.map(|peer| (peer, self.growth(hop, solver.scratch))));
                });
            }
        }
        found.sort_unstable();
        found.dedup_by_key(|it| it.0);
        found
    }

    /// The same for one peer.
    pub fn cost_to(&self, at: &At, receiver: NodeId, scratch: &mut Scratch) -> Option<Distance> {
        self.least_growth(&self.sends, at, receiver, scratch)
    }

    /// The least that a node adds to the distance of a message from `sender`.
    pub fn cost_from(&self, at: &At, sender: NodeId, scratch: &mut Scratch) -> Distance {
        self.least_growth(&self.learns, at, sender, scratch).unwrap_or(UNREACHABLE)
    }

    fn least_growth(
        &self,
        hops: &[Hop],
        at: &At,
        peer: NodeId,
        scratch: &mut Scratch,
    ) -> Option<Distance> {
        let (columns, mut least) = (self.columns(peer), None);
        for hop @ Hop { rule, .. } in hops {
            let mut solver = Solver::new(rule, at.1, at, scratch);
            let env = &mut solver.scratch.env;
            if hop.message().assume_bytes(&columns, rule.body.known, env).is_some() {
                solver.solve(&hop.gate_of_link, |it| {
                    least = Some(least.unwrap_or(UNREACHABLE).min(self.growth(hop, it.scratch)));
                });
            }
        }
        least
    }

    fn growth(&self, hop: &Hop, Scratch { env, .. }: &mut Scratch) -> Distance {
        self.measures.iter().zip(&hop.growth).fold(0, |distance, (measure, terms)| {
            let sizes =
                terms.iter().filter_map(|it| it.eval(env).map(|it| size(measure, env.at(it))));
            (distance << SECOND_BITS) + sizes.sum::<Distance>()
        })
    }

    fn columns(&self, peer: NodeId) -> Short {
        Short::joined(&self.stem, &peer.0.to_be_bytes())
    }
}

impl<'p> Hop<'p> {
    /// None if only the tuple that it `reads` can say whom it sends to.
    fn new(rule: &'p Rule, reads: &Table) -> Option<Self> {
        let Rule { head, body, .. } = rule;
        let (Role::Plain(place), atom) = body.reads().find(|it| it.1.space == reads.space())?
        else {
            return None;
        };
        let plan = |bound| body.plan(body.known | bound, Start::After(place), Goal::Engine);
        let stem = head.stem().iter().filter_map(|it| it.1).fold(0, |all, slot| all | 1 << slot);
        let given = if head.is_message { stem } else { atom.key_slots() };
        let gate = plan(given);
        let gate_of_link = plan(if head.is_message { head.key_slots() } else { given });
        let gated = gate.iter().fold(body.known | given, |bound, step| match step {
            Step::Join(probe) => bound | probe.atom.slots(),
            Step::Filter { filter, .. } => bound | body.filters[*filter].check.gives(),
        });
        let (seed, plan) =
            (Probe::new(atom, Some(place), body.known), plan(atom.slots() | head.key_slots()));
        let hop = Self { rule, seed, plan, gate, gated, gate_of_link, growth: Vec::new() };
        (!head.is_message || gated >> hop.peer()? & 1 == 1).then_some(hop)
    }

    fn message(&self) -> &Atom {
        if self.rule.head.is_message { &self.rule.head } else { &self.seed.atom }
    }

    /// For a rule that sends.
    fn peer(&self) -> Option<Slot> {
        self.rule.head.terms[self.rule.head.key_columns - 1].1
    }

    /// What its gate knows of the terms that it adds to one column to give another. None unless that is
    /// all that it does to the column.
    fn adds(&self, read: usize, given: usize) -> Option<Vec<&'p Expr>> {
        let (read, given) = (self.seed.atom.terms[read].1?, self.rule.head.terms[given].1?);
        let mut terms = added_to(read, &Expr::Slot(given), &self.rule.body, &mut 0)?;
        terms.retain(|it| it.slots() & !self.gated == 0);
        Some(terms)
    }

    fn must_grow(&self) -> bool {
        let is_positive =
            |slot| self.rule.body.constants.iter().any(|it| it.0 == slot && it.1 != [0]);
        self.growth.last().into_iter().flatten().any(|term| match term {
            &&Expr::Slot(slot) => is_positive(slot),
            Expr::Apply(function, nodes) => *function == Function::List && !nodes.is_empty(),
        })
    }
}

/// The other terms of a sum or of a concatenation that has the slot `read` among them. It follows no
/// definition that has been `seen`.
fn added_to<'p>(read: Slot, sum: &Expr, body: &'p Body, seen: &mut Slots) -> Option<Vec<&'p Expr>> {
    fn within<'p>(
        read: Slot,
        sum: &'p Expr,
        body: &'p Body,
        seen: &mut Slots,
    ) -> Option<Vec<&'p Expr>> {
        let Expr::Apply(Function::Add | Function::Concat, sides) = sum else {
            return added_to(read, sum, body, seen);
        };
        let [left, right] = &sides[..] else { return None };
        [(left, right), (right, left)]
            .into_iter()
            .find_map(|(side, other)| Some([within(read, side, body, seen)?, vec![other]].concat()))
    }
    let &Expr::Slot(sum) = sum else { return None };
    if sum == read {
        return Some(Vec::new());
    }
    (std::mem::replace(seen, *seen | 1 << sum) >> sum & 1 == 0).then_some(())?;
    body.filters.iter().find_map(|filter| match &filter.check {
        Check::Let { slot, value } if *slot == sum => within(read, value, body, seen),
        _ => None,
    })
}

/// The best tuple that some rules make of another, under the key with these `columns`.
fn pass(
    hops: &[Hop],
    table: &Table,
    at: &At,
    read: &Tuple,
    columns: &[u8],
    scratch: &mut Scratch,
) -> Option<Tuple> {
    let mut best = None;
    for Hop { rule, seed, plan, .. } in hops {
        let mut solver = Solver::new(rule, at.1, at, scratch);
        let (env, bound) = (&mut solver.scratch.env, rule.body.known | seed.atom.slots());
        if seed.unify(read, env) && rule.head.assume_bytes(columns, bound, env).is_some() {
            solver.solve(plan, |solver| _ = table.keep_better(&mut best, solver.head()));
        }
    }
    best
}

/// A number, or the length of a path.
fn size(measure: &Preference, bytes: &[u8]) -> Distance {
    match measure.by_length {
        true => bytes.first().copied().unwrap_or_default().into(),
        false => read_int(bytes).into(),
    }
}
