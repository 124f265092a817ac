//! Pins what the bytes of a request mean, so that nobody changes them and forgets to raise [`QUERIES`].
//!
//! `encoding.txt` has one sample of each kind of task, as bytes and as what they decode to. The samples are
//! found by decoding random bytes, so a new kind needs no code here.

use std::collections::BTreeMap;
use std::fmt::{Debug, Write};

use inquest_check::Task;
use inquest_find::{Family, Hop, QUERIES, Request};
use itertools::{Itertools, iproduct};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::de::DeserializeOwned;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/encoding.txt");
/// More than any enum has variants.
const VARIANTS: u8 = 100;
/// Random bytes seldom make a task that has many patterns.
const TRIES: usize = 120;

/// Gives how many of the bytes make a value, and that value.
type Decode = fn(&[u8]) -> Option<(usize, String)>;

const TYPES: [(&str, Decode); 4] = [
    ("Task", decode::<Task>),
    ("Request", decode::<Request>),
    ("Family", decode::<Family>),
    ("Hop", decode::<Hop>),
];

#[test]
fn requests_mean_what_they_did_under_this_version() {
    let text = std::fs::read_to_string(FILE).unwrap();
    let (version, lines) = text.split_once('\n').unwrap();
    let mut kept = BTreeMap::new();
    for line in lines.lines().filter(|_| version == QUERIES.to_string()) {
        let (name, bytes, value) = line.splitn(3, ' ').collect_tuple().unwrap();
        let (bytes, (_, decode)) =
            (hex::decode(bytes).unwrap(), TYPES.into_iter().find(|it| it.0 == name).unwrap());
        assert_eq!(
            decode(&bytes),
            Some((bytes.len(), value.to_owned())),
            "nodes would misread this. Raise QUERIES or, if only a name has changed, delete its line in {FILE}"
        );
        kept.insert(kind_of(value), line.to_owned());
    }
    let new = samples().into_iter().filter(|(kind, _)| !kept.contains_key(kind)).collect_vec();
    if std::env::var_os("INQUEST_RECORD").is_some() {
        let mut text = format!("{QUERIES}\n");
        kept.extend(new);
        kept.values().for_each(|line| writeln!(text, "{line}").unwrap());
        return std::fs::write(FILE, text).unwrap();
    }
    assert_eq!(new, [], "run this test with INQUEST_RECORD=1");
}

/// The line of the longest sample of each kind.
fn samples() -> BTreeMap<String, String> {
    let (mut rng, mut found) = (ChaCha8Rng::seed_from_u64(1), BTreeMap::<_, (_, _)>::new());
    let tasks = iproduct!(0..VARIANTS, 0..VARIANTS).map(|(one, two)| (TYPES[0], vec![0, one, two]));
    let others = iproduct!(TYPES, 0..VARIANTS).map(|(of, first)| (of, vec![first]));
    for ((name, decode), start) in tasks.chain(others).flat_map(|it| std::iter::repeat_n(it, TRIES))
    {
        let rest = (0..200).map(|_| [0, 0, 1, 1, 1, 2][rng.random_range(0..6)]);
        let bytes = start.into_iter().chain(rest).collect_vec();
        let Some((length, value)) = decode(&bytes) else { continue };
        let sample = (length, format!("{name} {} {value}", hex::encode(&bytes[..length])));
        let best = found.entry(kind_of(&value)).or_default();
        *best = sample.max(std::mem::take(best));
    }
    found.into_iter().map(|(kind, (_, line))| (kind, line)).collect()
}

fn decode<T: DeserializeOwned + Debug>(bytes: &[u8]) -> Option<(usize, String)> {
    let (value, rest) = postcard::take_from_bytes::<T>(bytes).ok()?;
    Some((bytes.len() - rest.len(), format!("{value:?}")))
}

/// Its outermost name. For a query, that of its variant, and of the variant in that if it groups others.
fn kind_of(value: &str) -> String {
    let names = value.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
    let groups = ["Query", "Trail", "WhyNot", "Observed"];
    names.take_while_inclusive(|it| groups.contains(it)).join(" ")
}
