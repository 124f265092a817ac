//! Variables while a rule runs, and the expressions and conditions over them.

use std::cmp::Ordering;

use inquest_roster::NodeId;
use inquest_roster::short::{copy, order, same};

use crate::value::{int_bytes, read_int};
use crate::{Type, Value, bgp};

pub(crate) const MAX_SLOTS: usize = 64;

/// Where a rule keeps a variable or a constant.
pub(crate) type Slot = u8;
/// A set of slots, one bit each.
pub(crate) type Slots = u64;

/// The slot of `me`.
pub(crate) const ME: Slot = 0;

/// The slots' values, on a stack of bytes that the solver cuts back as it backtracks.
#[derive(Clone)]
pub(crate) struct Env {
    /// Only the first `height` are in use.
    bytes: Vec<u8>,
    height: usize,
    spans: [Span; MAX_SLOTS],
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Span {
    start: u32,
    end: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Expr {
    Slot(Slot),
    Apply(Function, Vec<Expr>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Function {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Min,
    Max,
    Len,
    First,
    Last,
    List,
    Concat,
    OnBytes(bgp::Function),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    /// Holds if the left side compares to the right side in this way.
    Order(Ordering),
    OnPath,
    WithinPrefix,
    OnAsPath,
    Subset,
}

impl Default for Env {
    fn default() -> Self {
        Self { bytes: vec![0; 256], height: 0, spans: [Span::default(); MAX_SLOTS] }
    }
}

impl Env {
    #[inline]
    pub fn start(&mut self, me: NodeId, constants: &[(Slot, Vec<u8>)]) {
        self.height = 0;
        self.bind(ME, &me.0.to_be_bytes());
        for (slot, bytes) in constants {
            self.bind(*slot, bytes);
        }
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> &[u8] {
        self.at(self.spans[usize::from(slot)])
    }

    #[inline]
    pub fn at(&self, span: Span) -> &[u8] {
        &self.bytes[span.start as usize..span.end as usize]
    }

    #[inline(always)]
    pub fn bind(&mut self, slot: Slot, bytes: &[u8]) {
        self.spans[usize::from(slot)] = self.push(bytes);
    }

    /// Gives `slot` the value at `span` if `binds`, and otherwise tells whether it has that value.
    pub fn settle(&mut self, slot: Slot, span: Span, binds: bool) -> bool {
        if binds {
            self.spans[usize::from(slot)] = span;
        }
        binds || same(self.get(slot), self.at(span))
    }

    pub fn push_int(&mut self, number: u64) -> Span {
        let (bytes, skipped) = int_bytes(number);
        self.push(&bytes[skipped..])
    }

    pub fn height(&self) -> usize {
        self.height
    }

    pub fn cut(&mut self, height: usize) {
        self.height = height;
    }

    #[inline(always)]
    fn push(&mut self, bytes: &[u8]) -> Span {
        let span = self.reserve(bytes.len());
        copy(&mut self.bytes[span.start as usize..], bytes);
        span
    }

    #[inline(always)]
    fn reserve(&mut self, len: usize) -> Span {
        let start = self.height;
        self.height += len;
        if self.height > self.bytes.len() {
            self.grow();
        }
        Span { start: start as u32, end: self.height as u32 }
    }

    #[cold]
    fn grow(&mut self) {
        self.bytes.resize(2 * self.height, 0);
    }

    /// A path of the nodes in `pieces`, unless it would be too long.
    fn push_path(&mut self, pieces: &[Span]) -> Option<Span> {
        let nodes = pieces.iter().map(|piece| piece.end - piece.start).sum::<u32>() / 2;
        let start = self.push(&[u8::try_from(nodes).ok()?]).start;
        for piece in pieces {
            let to = self.reserve((piece.end - piece.start) as usize);
            let (below, above) = self.bytes.split_at_mut(to.start as usize);
            copy(above, &below[piece.start as usize..piece.end as usize]);
        }
        Some(Span { start, end: self.height as u32 })
    }
}

impl Span {
    /// A path without its length.
    fn nodes(self) -> Self {
        Self { start: self.start + 1, ..self }
    }
}

impl Expr {
    /// `None` if there is no value: an overflow, a division by zero, or an end of an empty path.
    #[inline]
    pub fn eval(&self, env: &mut Env) -> Option<Span> {
        match self {
            Self::Slot(slot) => Some(env.spans[usize::from(*slot)]),
            Self::Apply(function, arguments) => function.apply(arguments, env),
        }
    }

    /// The slot that it is, unless that is `bound`.
    pub fn open_slot(&self, bound: Slots) -> Option<Slot> {
        match *self {
            Self::Slot(slot) if bound >> slot & 1 == 0 => Some(slot),
            _ => None,
        }
    }

    /// If it builds a path, and only one part of that is an open slot, binds that so that it gives the path in
    /// `whole`. Returns what it has bound, or None if it cannot give that path.
    pub fn solve_path(&self, whole: Slot, bound: Slots, env: &mut Env) -> Option<Slots> {
        let is_known = |it: &Self| it.slots() & !bound == 0;
        let (known, slot, is_front_known) = match self {
            Self::Apply(Function::List | Function::Concat, _) if is_known(self) => {
                let path = self.eval(env)?;
                return env.settle(whole, path, false).then_some(0);
            }
            Self::Apply(Function::Concat, parts) => match &parts[..] {
                [front, Self::Slot(back)] if is_known(front) => (front, *back, true),
                [Self::Slot(front), back] if is_known(back) => (back, *front, false),
                _ => return Some(0),
            },
            _ => return Some(0),
        };
        let (known, whole) = (known.eval(env)?.nodes(), env.spans[usize::from(whole)].nodes());
        let length = known.end - known.start;
        let rest = match is_front_known {
            true => env
                .at(whole)
                .starts_with(env.at(known))
                .then(|| Span { start: whole.start + length, ..whole }),
            false => env
                .at(whole)
                .ends_with(env.at(known))
                .then(|| Span { end: whole.end - length, ..whole }),
        };
        let path = env.push_path(&[rest?])?;
        env.settle(slot, path, true).then_some(1 << slot)
    }

    /// If it adds a known number to an open slot or takes one from it, binds that so that it gives the number in
    /// `whole`. Returns what it has bound, or None if it cannot give that number.
    pub fn solve_sum(&self, whole: Slot, bound: Slots, env: &mut Env) -> Option<Slots> {
        let Self::Apply(function @ (Function::Add | Function::Subtract), parts) = self else {
            return Some(0);
        };
        let is_sum = *function == Function::Add;
        let (open, known) = match &parts[..] {
            [open, known] if known.slots() & !bound == 0 => (open, known),
            [known, open] if is_sum && known.slots() & !bound == 0 => (open, known),
            _ => return Some(0),
        };
        let Some(slot) = open.open_slot(bound) else { return Some(0) };
        let known = known.eval(env)?;
        let (whole, known) = (read_int(env.get(whole)), read_int(env.at(known)));
        let value =
            env.push_int(if is_sum { whole.checked_sub(known) } else { whole.checked_add(known) }?);
        env.settle(slot, value, true).then_some(1 << slot)
    }

    pub fn slots(&self) -> Slots {
        match self {
            Self::Slot(slot) => 1 << slot,
            Self::Apply(_, arguments) => arguments.iter().fold(0, |all, it| all | it.slots()),
        }
    }
}

impl Function {
    fn apply(self, arguments: &[Expr], env: &mut Env) -> Option<Span> {
        if self == Self::List {
            let mut nodes = smallvec::SmallVec::<[Span; 4]>::new();
            for argument in arguments {
                nodes.push(argument.eval(env)?);
            }
            return env.push_path(&nodes);
        }
        let a = arguments.first()?.eval(env)?;
        let b = arguments.get(1).map_or(Some(a), |argument| argument.eval(env))?;
        let has_nodes = a.end - a.start > 1;
        match self {
            Self::Min => Some(if env.at(a) <= env.at(b) { a } else { b }),
            Self::Max => Some(if env.at(a) >= env.at(b) { a } else { b }),
            Self::Len => Some(env.push_int(u64::from(*env.at(a).first()?))),
            Self::First => has_nodes.then(|| Span { start: a.start + 1, end: a.start + 3 }),
            Self::Last => has_nodes.then(|| Span { start: a.end - 2, end: a.end }),
            Self::List | Self::Concat => env.push_path(&[a.nodes(), b.nodes()]),
            Self::OnBytes(function) => function.apply(env.at(a), env.at(b)).map(|it| env.push(&it)),
            _ => Some(env.push_int(self.calculate(read_int(env.at(a)), read_int(env.at(b)))?)),
        }
    }

    /// For the functions from two ints to an int.
    #[inline]
    pub fn calculate(self, a: u64, b: u64) -> Option<u64> {
        match self {
            Self::Add => a.checked_add(b),
            Self::Subtract => a.checked_sub(b),
            Self::Multiply => a.checked_mul(b),
            Self::Divide => a.checked_div(b),
            Self::Remainder => a.checked_rem(b),
            _ => None,
        }
    }
}

impl Relation {
    pub fn holds(self, left: &[u8], right: &[u8]) -> bool {
        match self {
            Self::Order(Ordering::Equal) => same(left, right),
            Self::Order(wanted) => order(left, right) == wanted,
            Self::OnPath => left.first_chunk().is_some_and(|&node| is_on_path(node, right)),
            Self::OnAsPath => bgp::is_on_as_path(left, right),
            Self::Subset => bgp::is_subset(left, right),
            Self::WithinPrefix => {
                match (Value::decode(Type::Prefix, left), Value::decode(Type::Prefix, right)) {
                    (Some(Value::Prefix(inner)), Some(Value::Prefix(outer))) => {
                        outer.contains(&inner)
                    }
                    _ => false,
                }
            }
        }
    }
}

/// Compares eight nodes at a time, so that the processor has few branches to guess.
#[inline]
pub(crate) fn is_on_path(node: [u8; 2], path: &[u8]) -> bool {
    fn ends<const N: usize>(node: [u8; 2], nodes: &[[u8; 2]]) -> Option<bool> {
        let has =
            |some: &[[u8; 2]; N]| some.iter().fold(false, |found, &other| found | (other == node));
        let last = has(nodes.last_chunk()?);
        Some(nodes.as_chunks().0.iter().fold(last, |found, some| found | has(some)))
    }
    let nodes = path.get(1..).unwrap_or_default().as_chunks().0;
    ends::<8>(node, nodes)
        .or_else(|| ends::<4>(node, nodes))
        .unwrap_or_else(|| nodes.contains(&node))
}
