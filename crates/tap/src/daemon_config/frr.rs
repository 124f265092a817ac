//! The few statements of FRR's configuration that the tap reads. Any other text has none of them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use inquest_rules::IpNet;

use crate::sighting::{Family, Range};

pub type Words<'a> = Vec<&'a str>;

#[derive(Default)]
pub struct Statements<'a> {
    /// Those outside route maps and lists.
    pub lines: Vec<Words<'a>>,
    /// For each of them, the family whose section it is in.
    families: Vec<Option<Family>>,
    /// The statements of each entry that permits, by the name of its map.
    maps: BTreeMap<&'a str, Vec<Vec<Words<'a>>>>,
    /// What each prefix list (true) or access list permits.
    lists: BTreeMap<(bool, &'a str), Vec<Range>>,
    /// The members of each peer group.
    groups: BTreeMap<&'a str, Vec<IpAddr>>,
}

impl<'a> Statements<'a> {
    pub fn of(text: &'a str) -> Self {
        let (mut all, mut entry, mut family) = (Self::default(), None, Some(Family::V4));
        for words in text.lines().map(|line| Words::from_iter(line.split_whitespace())) {
            match words[..] {
                ["route-map", name, action, ..] => {
                    entry = (action == "permit").then_some(name);
                    all.maps.entry(name).or_default().extend(entry.map(|_| Vec::new()));
                }
                ["match" | "set" | "call", ..] => {
                    let entry = entry.and_then(|name| all.maps.get_mut(name)?.last_mut());
                    entry.into_iter().for_each(|entry| entry.push(words.clone()));
                }
                [version @ ("ip" | "ipv6"), "prefix-list", name, ref rest @ ..] => {
                    all.lists.entry((true, name)).or_default().extend(range(version, rest, true));
                }
                ["access-list", name, ref rest @ ..]
                | ["ipv6", "access-list", name, ref rest @ ..] => {
                    let range = range(words[0], rest, false);
                    all.lists.entry((false, name)).or_default().extend(range);
                }
                ["neighbor", peer, "peer-group", group] => {
                    all.groups.entry(group).or_default().extend(peer.parse::<IpAddr>());
                }
                ["bgp", "listen", "range", range, "peer-group", group] => {
                    let range = range.parse::<IpNet>().ok();
                    let only = range.filter(|it| it.prefix_len() == it.max_prefix_len());
                    all.groups.entry(group).or_default().extend(only.map(|it| it.addr()));
                }
                ["address-family", "ipv6"] | ["address-family", "ipv6", "unicast"] => {
                    family = Some(Family::V6)
                }
                ["address-family", "ipv4"]
                | ["address-family", "ipv4", "unicast"]
                | ["exit-address-family"]
                | ["router", ..] => family = Some(Family::V4),
                ["address-family", ..] => family = None,
                _ => {
                    all.lines.push(words);
                    all.families.push(family);
                }
            }
        }
        all
    }

    /// Each statement about a neighbor or its group: the address, the family and the further words.
    pub fn of_neighbors(&self) -> impl Iterator<Item = (IpAddr, Family, &[&'a str])> {
        let all = self.lines.iter().zip(&self.families).filter_map(|(words, family)| {
            let ["neighbor", name, ref rest @ ..] = words[..] else { return None };
            let members = self.groups.get(name).into_iter().flatten().copied();
            let family = (*family)?;
            Some(members.chain(name.parse()).map(move |peer| (peer, family, rest)))
        });
        all.flatten()
    }

    /// Whether nothing turns IPv4 off for that neighbor.
    pub fn has_ipv4_by_default(&self, peer: IpAddr) -> bool {
        !self.lines.iter().any(|words| match words[..] {
            ["no", "neighbor", name, "activate"] => {
                name.parse() == Ok(peer)
                    || self.groups.get(name).is_some_and(|it| it.contains(&peer))
            }
            _ => words[..] == ["no", "bgp", "default", "ipv4-unicast"],
        })
    }

    /// The `set` statements of a map, and of those that it calls.
    pub fn actions(&self, map: &'a str) -> Vec<&Words<'a>> {
        let (mut next, mut seen, mut actions) = (vec![map], BTreeSet::from([map]), Vec::new());
        while let Some(map) = next.pop() {
            for words in self.maps.get(map).into_iter().flatten().flatten() {
                match words[..] {
                    ["call", called] if seen.insert(called) => next.push(called),
                    ["set", ..] => actions.push(words),
                    _ => {}
                }
            }
        }
        actions
    }

    /// All the prefixes of a family that a map may permit, and perhaps more. None if an entry
    /// matches by other things alone.
    pub fn permitted(&self, map: &str, family: Family) -> Option<Vec<Range>> {
        let list = |words: &Words<'a>| match words[..] {
            ["match", "ip" | "ipv6", "address", "prefix-list", name] => {
                self.lists.get(&(true, name))
            }
            ["match", "ip" | "ipv6", "address", name] => self.lists.get(&(false, name)),
            _ => None,
        };
        let lists = self.maps.get(map)?.iter().map(|entry| entry.iter().find_map(list));
        let ranges = lists.collect::<Option<Vec<_>>>()?.into_iter().flatten().copied();
        Some(ranges.filter(|it| family.has(&it.within)).collect())
    }
}

/// What an entry of a list permits. Without bounds, a prefix list `is_exact`, and an access list is not.
fn range(version: &str, words: &[&str], is_exact: bool) -> Option<Range> {
    let (["seq", _, "permit", prefix, bounds @ ..] | ["permit", prefix, bounds @ ..]) = words
    else {
        return None;
    };
    let any = if version == "ipv6" { "::/0" } else { "0.0.0.0/0" };
    let within = if *prefix == "any" { any } else { prefix }.parse::<IpNet>().ok()?.trunc();
    let bound = |name| bounds.windows(2).find(|it| it[0] == name)?[1].parse().ok();
    let is_exact = is_exact && bounds.is_empty() && *prefix != "any" || bounds == ["exact-match"];
    let longest = if is_exact { within.prefix_len() } else { within.max_prefix_len() };
    Some(Range {
        within,
        shortest: bound("ge").unwrap_or(within.prefix_len()),
        longest: bound("le").unwrap_or(longest),
    })
}
