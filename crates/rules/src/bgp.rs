//! AS paths and sets of communities, and the functions that the engine and a checker both compute
//! on bytes.
//!
//! ```text
//! aspath      = n, n big-endian words                              n is at most 127
//! communities = 0 | n, s, s standard ones, large ones of 3 words   n words follow; each kind ascends
//! ```

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::value::{prefix_bits, push_int, read_int};

/// The most words in a value, and so the most numbers in an AS path.
pub const MAX_WORDS: usize = 127;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Community {
    /// RFC 1997.
    Standard(u32),
    /// RFC 8092.
    Large([u32; 3]),
}

/// A function of one argument ignores the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Function {
    PrefixLength,
    /// The path of one AS.
    Only,
    Concat,
    First,
    Last,
    Rest,
    Hops,
    Public,
    Union,
    Size,
}

impl Function {
    pub fn apply(self, a: &[u8], b: &[u8]) -> Option<Vec<u8>> {
        let int = |number: u64| {
            let mut bytes = Vec::new();
            push_int(&mut bytes, number);
            bytes
        };
        match self {
            Self::PrefixLength => Some(int(prefix_bits(*a.first()?).into())),
            Self::Only => encode_words([u32::try_from(read_int(a)).ok()?]),
            Self::Concat => encode_words(words(a).chain(words(b))),
            Self::First => words(a).next().map(|it| int(it.into())),
            Self::Last => words(a).last().map(|it| int(it.into())),
            Self::Rest => words(a).next().and_then(|_| encode_words(words(a).skip(1))),
            Self::Hops => encode_words(words(a).dedup()),
            Self::Public => encode_words(words(a).filter(|&it| !is_private(it))),
            Self::Union => encode_communities(&(&communities(a)? | &communities(b)?)),
            Self::Size => Some(int(communities(a)?.len() as u64)),
        }
    }
}

pub(crate) fn is_on_as_path(number: &[u8], path: &[u8]) -> bool {
    words(path).any(|it| u64::from(it) == read_int(number))
}

pub(crate) fn is_subset(some: &[u8], all: &[u8]) -> bool {
    communities(some).zip(communities(all)).is_some_and(|(some, all)| some.is_subset(&all))
}

pub(crate) fn words(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.get(1..).unwrap_or_default().as_chunks().0.iter().map(|&word| u32::from_be_bytes(word))
}

pub(crate) fn encode_words(words: impl IntoIterator<Item = u32>) -> Option<Vec<u8>> {
    let mut bytes = vec![0];
    bytes.extend(words.into_iter().flat_map(u32::to_be_bytes));
    let count = bytes.len() / 4;
    bytes[0] = count as u8;
    (count <= MAX_WORDS).then_some(bytes)
}

pub(crate) fn encode_communities(set: &BTreeSet<Community>) -> Option<Vec<u8>> {
    let standard = set.iter().filter(|it| matches!(it, Community::Standard(_))).count() as u32;
    let members = set.iter().flat_map(Community::words).copied();
    encode_words((!set.is_empty()).then_some(standard).into_iter().chain(members))
}

/// None unless `bytes` are the one encoding of a set.
pub(crate) fn communities(bytes: &[u8]) -> Option<BTreeSet<Community>> {
    let mut words = words(bytes);
    let standard = words.next().unwrap_or(0) as usize;
    let mut set: BTreeSet<_> = words.by_ref().take(standard).map(Community::Standard).collect();
    set.extend(words.tuples().map(|(a, b, c)| Community::Large([a, b, c])));
    (encode_communities(&set)? == bytes).then_some(set)
}

/// RFC 6996.
fn is_private(number: u32) -> bool {
    matches!(number, 64_512..=65_534 | 4_200_000_000..=4_294_967_294)
}

impl Community {
    /// What it takes in a set, which has room for one word less than [`MAX_WORDS`].
    pub fn words(&self) -> &[u32] {
        match self {
            Self::Standard(word) => std::slice::from_ref(word),
            Self::Large(words) => words,
        }
    }
}

impl fmt::Display for Community {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Standard(word) => write!(f, "{}:{}", word >> 16, word & 0xffff),
            Self::Large([a, b, c]) => write!(f, "{a}:{b}:{c}"),
        }
    }
}

impl FromStr for Community {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts: Result<Vec<u32>, _> = text.split(':').map(str::parse).collect();
        match parts.as_deref() {
            Ok(&[high @ ..=0xffff, low @ ..=0xffff]) => Ok(Self::Standard(high << 16 | low)),
            Ok(&[a, b, c]) => Ok(Self::Large([a, b, c])),
            _ => Err("a community, such as 65000:1 or 65000:1:2"),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{Type, Value};

    #[test]
    fn a_set_has_one_encoding_and_unions_and_subsets_are_those_of_sets() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut sets = Vec::new();
        for _ in 0..20_000 {
            let bytes = (0..rng.random_range(0..9)).map(|_| rng.random_range(0..4));
            let bytes = encode_words(bytes).unwrap();
            if let Some(Value::Communities(set)) = Value::decode(Type::Communities, &bytes) {
                assert_eq!(encode_communities(&set).as_ref(), Some(&bytes));
                sets.push((set, bytes));
            }
        }
        assert!(sets.iter().filter(|(set, _)| set.len() > 2).count() > 10);
        for ((a, left), (b, right)) in sets.iter().tuple_windows() {
            assert_eq!(is_subset(left, right), a.iter().all(|it| b.contains(it)));
            let union = Function::Union.apply(left, right).unwrap();
            assert_eq!(communities(&union), Some(a.iter().chain(b).copied().collect()));
            assert!(a.iter().all(|it| it.to_string().parse() == Ok(*it)));
        }
    }

    #[test]
    fn functions_of_as_paths() {
        let path = |numbers: &[u32]| encode_words(numbers.iter().copied()).unwrap();
        let int = |number| Value::Int(number).encode();
        let (long, empty) = (path(&[65_001, 65_001, 3356, 4_200_000_000, 15_169]), path(&[]));
        let of = |function: Function, a: &[u8]| function.apply(a, a);
        assert_eq!(of(Function::Hops, &long), Some(path(&[65_001, 3356, 4_200_000_000, 15_169])));
        assert_eq!(of(Function::Public, &long), Some(path(&[3356, 15_169])));
        assert_eq!(of(Function::Rest, &path(&[1, 2])), Some(path(&[2])));
        assert_eq!(
            [of(Function::First, &long), of(Function::Last, &long)],
            [65_001, 15_169].map(int)
        );
        for function in [Function::First, Function::Last, Function::Rest] {
            assert_eq!(of(function, &empty), None);
        }
        assert_eq!(of(Function::Concat, &path(&[7; 63])), Some(path(&[7; 126])));
        assert_eq!(of(Function::Concat, &path(&[7; 64])), None);
        assert_eq!(of(Function::Only, &int(1 << 32).unwrap()), None);
    }
}
