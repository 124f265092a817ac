//! Column values and their bytes.
//!
//! ```text
//! int    = 0..=247 | 247 + n, n big-endian bytes       the shortest form only
//! node   = 2 big-endian bytes
//! text   = length, UTF-8 without control characters
//! prefix = bits, network bytes                         bits + 64 for IPv6; host bits are zero
//! path   = length, that many nodes
//! ```
//!
//! [`crate::bgp`] has AS paths and communities.
//! Each value has one encoding, and the order of values is the order of their bytes, so the engine
//! compares without decoding.

use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;

use inquest_roster::NodeId;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::bgp::{self, Community};

pub(crate) const FIRST_LONG_INT: u8 = 248;
const IPV6_OFFSET: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    Int,
    Node,
    Text,
    Prefix,
    Path,
    AsPath,
    Communities,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Int(u64),
    Node(NodeId),
    /// At most 255 bytes, without control characters.
    Text(String),
    /// Without host bits.
    Prefix(IpNet),
    /// At most 255 nodes.
    Path(Vec<NodeId>),
    /// At most 127 numbers.
    AsPath(Vec<u32>),
    /// At most 126, where a large one counts as three.
    Communities(BTreeSet<Community>),
}

impl Type {
    pub(crate) const ALL: [Self; 7] = [
        Self::Int,
        Self::Node,
        Self::Text,
        Self::Prefix,
        Self::Path,
        Self::AsPath,
        Self::Communities,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Int => "int",
            Self::Node => "node",
            Self::Text => "text",
            Self::Prefix => "prefix",
            Self::Path => "path",
            Self::AsPath => "aspath",
            Self::Communities => "communities",
        }
    }

    pub(crate) fn max_bytes(self) -> usize {
        match self {
            Self::Int => 9,
            Self::Node => 2,
            Self::Text => 256,
            Self::Prefix => 17,
            Self::Path => 511,
            Self::AsPath | Self::Communities => 1 + 4 * bgp::MAX_WORDS,
        }
    }

    /// Takes one value's bytes off the front of `rest`.
    #[inline]
    pub(crate) fn take<'a>(self, rest: &mut &'a [u8]) -> Option<&'a [u8]> {
        let first = *rest.first()?;
        let following = match self {
            Self::Int => usize::from(first.saturating_sub(FIRST_LONG_INT - 1)),
            Self::Node => 1,
            Self::Text => usize::from(first),
            Self::Prefix => usize::from(prefix_bits(first).div_ceil(8)),
            Self::Path => 2 * usize::from(first),
            Self::AsPath | Self::Communities => 4 * usize::from(first),
        };
        rest.split_off(..=following)
    }

    /// Whether `bytes` are exactly the encoding of one value.
    pub(crate) fn admits(self, mut bytes: &[u8]) -> bool {
        self.take_valid(&mut bytes).is_some() && bytes.is_empty()
    }

    /// As [`Self::take`], unless the bytes are not the encoding of a value.
    #[inline(always)]
    pub(crate) fn take_valid<'a>(self, rest: &mut &'a [u8]) -> Option<&'a [u8]> {
        self.take(rest).filter(|bytes| self.is_canonical(bytes))
    }

    #[inline(always)]
    pub(crate) fn is_canonical(self, taken: &[u8]) -> bool {
        let [first, tail @ ..] = taken else { return false };
        match self {
            Self::Int => match tail {
                [] => true,
                [only] => *only >= FIRST_LONG_INT,
                [high, ..] => *high != 0,
            },
            Self::Node | Self::Path => true,
            Self::AsPath => usize::from(*first) <= bgp::MAX_WORDS,
            Self::Communities => bgp::communities(taken).is_some(),
            Self::Text => {
                tail.iter().fold(true, |plain, byte| plain & matches!(byte, b' '..=b'~'))
                    || str::from_utf8(tail).is_ok_and(|text| !text.contains(char::is_control))
            }
            Self::Prefix => {
                let bits = prefix_bits(*first);
                let host_mask = (1u8 << (bits.wrapping_neg() % 8)) - 1;
                let max_bits = if *first < IPV6_OFFSET { 32 } else { 128 };
                bits <= max_bits && tail.last().is_none_or(|last| last & host_mask == 0)
            }
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl Value {
    pub fn ty(&self) -> Type {
        match self {
            Self::Int(_) => Type::Int,
            Self::Node(_) => Type::Node,
            Self::Text(_) => Type::Text,
            Self::Prefix(_) => Type::Prefix,
            Self::Path(_) => Type::Path,
            Self::AsPath(_) => Type::AsPath,
            Self::Communities(_) => Type::Communities,
        }
    }

    /// `None` if the value is outside its type's limits.
    pub(crate) fn encode(&self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        match self {
            Self::Int(number) => push_int(&mut bytes, *number),
            Self::Node(node) => bytes.extend(node.0.to_be_bytes()),
            Self::Text(text) => {
                bytes.push(u8::try_from(text.len()).ok()?);
                bytes.extend(text.as_bytes());
            }
            Self::Prefix(net) if *net != net.trunc() => return None,
            Self::Prefix(net) => {
                let (bits, kept) = (net.prefix_len(), usize::from(net.prefix_len().div_ceil(8)));
                match net.addr() {
                    IpAddr::V4(address) => bytes.extend([bits].iter().chain(&address.octets())),
                    IpAddr::V6(address) => {
                        bytes.extend([bits + IPV6_OFFSET].iter().chain(&address.octets()));
                    }
                }
                bytes.truncate(1 + kept);
            }
            Self::Path(nodes) => {
                bytes.push(u8::try_from(nodes.len()).ok()?);
                bytes.extend(nodes.iter().flat_map(|node| node.0.to_be_bytes()));
            }
            Self::AsPath(numbers) => bytes = bgp::encode_words(numbers.iter().copied())?,
            Self::Communities(set) => bytes = bgp::encode_communities(set)?,
        }
        self.ty().admits(&bytes).then_some(bytes)
    }

    pub(crate) fn decode(ty: Type, bytes: &[u8]) -> Option<Self> {
        let (&first, tail) = bytes.split_first().filter(|_| ty.admits(bytes))?;
        let node = |pair: &[u8; 2]| NodeId(u16::from_be_bytes(*pair));
        Some(match ty {
            Type::Int => Self::Int(read_int(bytes)),
            Type::Node => Self::Node(node(bytes.first_chunk()?)),
            Type::Text => Self::Text(str::from_utf8(tail).ok()?.to_owned()),
            Type::Prefix => {
                let mut octets = [0; 16];
                octets[..tail.len()].copy_from_slice(tail);
                let address = match first {
                    ..IPV6_OFFSET => IpAddr::from(*octets.first_chunk::<4>()?),
                    _ => IpAddr::from(octets),
                };
                Self::Prefix(IpNet::new(address, prefix_bits(first)).ok()?)
            }
            Type::Path => Self::Path(tail.as_chunks().0.iter().map(node).collect()),
            Type::AsPath => Self::AsPath(bgp::words(bytes).collect()),
            Type::Communities => Self::Communities(bgp::communities(bytes)?),
        })
    }
}

#[inline]
pub(crate) fn push_int(bytes: &mut Vec<u8>, number: u64) {
    let (encoded, skipped) = int_bytes(number);
    encoded[skipped..].iter().for_each(|&byte| bytes.push(byte));
}

/// The encoding of `number`, after as many unused bytes as the second value says.
#[inline]
pub(crate) fn int_bytes(number: u64) -> ([u8; 9], usize) {
    let mut bytes = [0; 9];
    bytes[1..].copy_from_slice(&number.to_be_bytes());
    if number < u64::from(FIRST_LONG_INT) {
        return (bytes, 8);
    }
    let skipped = number.leading_zeros() as usize / 8;
    bytes[skipped] = u8::MAX - skipped as u8;
    (bytes, skipped)
}

#[inline]
pub(crate) fn read_int(bytes: &[u8]) -> u64 {
    match bytes {
        [] => 0,
        [small] => u64::from(*small),
        [_, digits @ ..] => digits.iter().fold(0, |number, &digit| number << 8 | u64::from(digit)),
    }
}

pub(crate) fn prefix_bits(first: u8) -> u8 {
    first.checked_sub(IPV6_OFFSET).unwrap_or(first)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn ints_sort_as_their_bytes() {
        let numbers = [0, 1, 247, 248, 255, 256, 65_535, 65_536, 1 << 56, u64::MAX];
        let encoded = numbers.map(|number| Value::Int(number).encode().unwrap());
        assert!(encoded.is_sorted());
        assert_eq!(encoded.map(|bytes| read_int(&bytes)), numbers);
    }

    #[test]
    fn a_value_has_exactly_one_encoding() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for ty in Type::ALL {
            let mut admitted = 0;
            for _ in 0..200_000 {
                let bytes: Vec<u8> = (0..rng.random_range(0..5)).map(|_| rng.random()).collect();
                if let Some(value) = Value::decode(ty, &bytes) {
                    assert_eq!(value.encode(), Some(bytes));
                    admitted += 1;
                }
            }
            assert!(admitted > 100, "{ty}");
        }
    }

    #[test]
    fn values_outside_the_limits_have_no_encoding() {
        assert_eq!(Value::Text("x".repeat(256)).encode(), None);
        assert_eq!(Value::Text("a\u{1b}[2J".into()).encode(), None);
        assert_eq!(Value::Path(vec![NodeId(1); 256]).encode(), None);
        assert_eq!(Value::Prefix("10.0.0.1/8".parse().unwrap()).encode(), None);
    }
}
