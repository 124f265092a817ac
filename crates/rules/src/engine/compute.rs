//! The functions and relations of [`crate::expr`], on words.

use inquest_roster::short::Short;

use super::values::Values;
use super::word::{Word, first_byte, from_node, is_short, len, to_node};
use crate::expr::{Function, Relation, is_on_path};
use crate::value::{FIRST_LONG_INT, int_bytes, read_int};

/// The path without nodes.
pub(super) const EMPTY_PATH: Word = 1;
/// A short word has room for a path of this many nodes.
const SHORT_PATH: u8 = 3;

impl Values {
    /// `None` if there is no value. A function of one argument ignores `b`, and a `List` has one.
    #[inline]
    pub fn apply(&mut self, function: Function, a: Word, b: Word) -> Option<Word> {
        let has_nodes = first_byte(a) > 0;
        match function {
            Function::Min => Some(if self.order(a, b).is_le() { a } else { b }),
            Function::Max => Some(if self.order(a, b).is_ge() { a } else { b }),
            Function::Len => Some(self.int(first_byte(a).into())),
            Function::First => has_nodes.then(|| from_node(to_node(a << 8))),
            Function::Last => {
                let last = |path: &[u8]| path.last_chunk().map(|&node| u16::from_be_bytes(node));
                self.with(a, last).map(from_node)
            }
            Function::List => Some(1 << 56 | Word::from(to_node(a)) << 40 | 3),
            Function::Concat => self.concat(a, b),
            Function::OnBytes(function) => {
                let bytes = self.with(a, |a| self.with(b, |b| function.apply(a, b)))?;
                Some(self.word(&bytes))
            }
            _ => Some(self.int(function.calculate(self.number(a), self.number(b))?)),
        }
    }

    #[inline]
    pub fn relates(&self, relation: Relation, a: Word, b: Word) -> bool {
        match relation {
            Relation::Order(order) => self.order(a, b) == order,
            Relation::OnPath if is_short(b) => (0..SHORT_PATH).fold(false, |found, place| {
                found | (place < first_byte(b)) & (to_node(b << (8 + 16 * place)) == to_node(a))
            }),
            Relation::OnPath => self.with(b, |path| is_on_path(to_node(a).to_be_bytes(), path)),
            Relation::WithinPrefix | Relation::OnAsPath | Relation::Subset => {
                self.with(a, |a| self.with(b, |b| relation.holds(a, b)))
            }
        }
    }

    #[inline]
    pub fn int(&mut self, number: u64) -> Word {
        if number < u64::from(FIRST_LONG_INT) {
            return number << 56 | 1;
        }
        let (bytes, skipped) = int_bytes(number);
        self.word(&bytes[skipped..])
    }

    #[inline]
    pub fn number(&self, int: Word) -> u64 {
        match first_byte(int) {
            small @ ..FIRST_LONG_INT => small.into(),
            _ => self.with(int, read_int),
        }
    }

    fn concat(&mut self, a: Word, b: Word) -> Option<Word> {
        let nodes = first_byte(a).checked_add(first_byte(b))?;
        if nodes <= SHORT_PATH {
            let nodes_of = |path: Word| path & (Word::MAX >> 16 << 8);
            let joined = nodes_of(a) | nodes_of(b) >> (16 * first_byte(a));
            return Some(Word::from(nodes) << 56 | joined | (len(a) + len(b) - 1) as Word);
        }
        let mut joined = Short::new();
        self.append(a, &mut joined);
        joined[0] = nodes;
        self.with(b, |path| joined.append(&path[1..]));
        Some(self.path(&joined))
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering;

    use inquest_roster::NodeId;

    use super::*;
    use crate::Value;
    use crate::expr::{Env, Expr};

    fn encoded(values: impl IntoIterator<Item = Value>) -> Vec<Vec<u8>> {
        values.into_iter().map(|value| value.encode().unwrap()).collect()
    }

    /// A checker computes on bytes. If it differed from the engine, it would convict a correct node.
    #[test]
    fn words_compute_as_bytes_do() {
        use Function::*;
        let edges = [0, 1, 2, 247, 248, 256, 1 << 24, 1 << 48, 1 << 56, 1 << 63, u64::MAX];
        let ints = encoded(edges.iter().flat_map(|&it| [it, it.saturating_sub(1)]).map(Value::Int));
        let nodes = encoded([0, 1, 2, 3, 256, u16::MAX].map(|it| Value::Node(NodeId(it))));
        let paths = encoded([0, 1, 2, 3, 4, 19, 127, 128, 248, 255].iter().flat_map(|&len| {
            [0, 1, u16::MAX - 2]
                .map(|first| (0..len).map(move |it| NodeId(first.wrapping_add(it))))
                .map(|path| Value::Path(path.collect()))
        }));
        let texts = ["", "a", "abcdef", "abcdefg", "abcdefh", "abddefg", "é"];
        let texts = encoded(texts.map(|it| Value::Text(it.into())));
        let prefixes =
            ["0.0.0.0/0", "10.0.0.0/8", "10.0.0.1/32", "::/0", "1::/48", "1::/64", "1::1/128"];
        let prefixes = encoded(prefixes.map(|it| Value::Prefix(it.parse().unwrap())));
        let as_paths = [0, 1, 2, 64, 127].iter().flat_map(|&len| {
            [1, 248, 65_000].map(|first| Value::AsPath((0..len).map(|it| first + it / 2).collect()))
        });
        let as_paths = encoded(as_paths);
        let sets = [&[][..], &["0:1"], &["0:1", "65000:2"], &["0:1", "1:2:3"], &["1:2:3"]];
        let sets = encoded(
            sets.map(|set| Value::Communities(set.iter().map(|it| it.parse().unwrap()).collect())),
        );
        use crate::bgp::Function as Bgp;
        let of_as_paths =
            [Bgp::Concat, Bgp::First, Bgp::Last, Bgp::Rest, Bgp::Hops, Bgp::Public].map(OnBytes);
        let cases: [(_, _, &[_], &[_]); 10] = [
            (&as_paths, &as_paths, &of_as_paths, &[]),
            (&as_paths, &as_paths, &[Len, Min, Max], &[]),
            (&ints, &as_paths, &[OnBytes(Bgp::Only)], &[Relation::OnAsPath]),
            (&sets, &sets, &[OnBytes(Bgp::Union), OnBytes(Bgp::Size), Min], &[Relation::Subset]),
            (&ints, &ints, &[Add, Subtract, Multiply, Divide, Remainder, Min, Max], &[]),
            (&paths, &paths, &[Concat, Len, First, Last, Min, Max], &[]),
            (&texts, &texts, &[Len, Min, Max], &[]),
            (&nodes, &nodes, &[List, Min, Max], &[]),
            (&nodes, &paths, &[], &[Relation::OnPath]),
            (
                &prefixes,
                &prefixes,
                &[Min, Max, OnBytes(Bgp::PrefixLength)],
                &[Relation::WithinPrefix],
            ),
        ];
        let orders = [Ordering::Less, Ordering::Equal, Ordering::Greater].map(Relation::Order);
        let (mut values, mut env) = (Values::default(), Env::default());
        values.allow_young(true);
        for (lefts, rights, functions, relations) in cases {
            for (left, right) in lefts.iter().flat_map(|a| rights.iter().map(move |b| (a, b))) {
                let a = if lefts == &paths { values.path(left) } else { values.word(left) };
                let b = values.word(right);
                env.start(NodeId(0), &[(1, left.clone()), (2, right.clone())]);
                for &function in functions {
                    let slots = if function == List { 1..2 } else { 1..3 };
                    let span =
                        Expr::Apply(function, slots.map(Expr::Slot).collect()).eval(&mut env);
                    let expected = span.map(|span| values.word(env.at(span)));
                    let found = values.apply(function, a, b);
                    let agrees =
                        found.zip(expected).map_or(found == expected, |(a, b)| values.equal(a, b));
                    assert!(agrees, "{function:?} {left:?} {right:?}");
                }
                for &relation in relations.iter().chain(orders.iter().filter(|_| lefts == rights)) {
                    assert_eq!(values.relates(relation, a, b), relation.holds(left, right));
                }
            }
        }
    }
}
