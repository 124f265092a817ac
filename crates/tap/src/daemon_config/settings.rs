//! What the configuration says that the observer needs, and that no packet would show it.

use std::collections::BTreeSet;
use std::net::IpAddr;

use super::frr::Statements;
use super::withholding::code_of;
use crate::sighting::Family;

/// What FRR's `bgp max-med` sends unless it names a value.
const DEFAULT_MAX_MED: u32 = u32::MAX - 1;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Settings {
    /// The MEDs that the daemon may give all its peers in place of the true ones.
    pub(crate) max_meds: BTreeSet<u32>,
    /// The ports that are named for sessions with a peer.
    pub(crate) ports: BTreeSet<(IpAddr, u16)>,
    /// The families that are named for them.
    pub(crate) families: BTreeSet<(IpAddr, Family)>,
}

impl Settings {
    pub(crate) fn of(text: &[u8]) -> Self {
        let (text, mut settings) = (String::from_utf8_lossy(text), Self::default());
        settings.read_frr(&Statements::of(&text));
        let code = code_of(&text).replace([';', '{', '}', '%'], " ; ");
        let words = Vec::from_iter(code.split_whitespace());
        let protocols = words.split(|&it| matches!(it, "protocol" | "template"));
        for protocol in protocols.skip(1).filter(|it| it.first() == Some(&"bgp")) {
            settings.read_bird(protocol);
        }
        settings
    }

    fn read_frr(&mut self, frr: &Statements) {
        for words in &frr.lines {
            if let ["bgp", "max-med", "administrative", value @ ..]
            | ["bgp", "max-med", "on-startup", _, value @ ..] = &words[..]
            {
                let value = value.first().and_then(|it| it.parse().ok());
                self.max_meds.insert(value.unwrap_or(DEFAULT_MAX_MED));
            }
        }
        for (peer, family, words) in frr.of_neighbors() {
            match words {
                ["port", port] => self.ports.extend(port.parse().map(|port| (peer, port))),
                ["activate"] => _ = self.families.insert((peer, family)),
                ["remote-as", ..] if peer.is_ipv4() && frr.has_ipv4_by_default(peer) => {
                    self.families.insert((peer, Family::V4));
                }
                _ => {}
            }
        }
    }

    /// What a protocol takes from a template is not read.
    fn read_bird(&mut self, words: &[&str]) {
        let mut neighbors = words.windows(2).filter(|it| it[0] == "neighbor");
        let Some(peer) = neighbors.find_map(|it| it[1].parse().ok()) else { return };
        for pair in words.windows(2) {
            match *pair {
                ["port", port] => self.ports.extend(port.parse().map(|port| (peer, port))),
                ["ipv4", ";"] => _ = self.families.insert((peer, Family::V4)),
                ["ipv6", ";"] => _ = self.families.insert((peer, Family::V6)),
                _ => {}
            }
        }
    }
}
