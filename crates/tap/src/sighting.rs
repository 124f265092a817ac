//! What the tap has seen, as it is spooled. It does not depend on what the node holds.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};

use inquest_roster::Time;
use inquest_rules::{Community, IpNet};
use serde::{Deserialize, Serialize};

/// A reason of [`Sighting::Down`].
pub const NO_PACKET: &str = "its socket closed with no packet, as when a link goes down";

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The tap has watched without a break from then on.
    pub since: Time,
    pub seen: Time,
    pub sightings: Vec<Sighting>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sighting {
    /// A run begins, with only these sessions up.
    Began(Vec<IpAddr>),
    Announced(Rib, Vec<Destination>, Attributes),
    Withdrawn(Rib, Vec<Destination>),
    /// The whole table of a family follows, until `EndOfTable`.
    StartOfTable(Rib, Family),
    EndOfTable(Rib, Family),
    /// With a reason, the tap cannot see all of it from now on. Without, it can again.
    Blind(Rib, Option<String>),
    /// `is_found` if it was up before the tap saw it.
    Up {
        peer: IpAddr,
        local: IpAddr,
        is_found: bool,
    },
    Down {
        peer: IpAddr,
        by_peer: bool,
        reason: String,
    },
    Config {
        digest: String,
        difference: String,
        is_found: bool,
    },
    /// The configuration cannot be read for this reason, or can again.
    ConfigUnread(Option<String>),
    /// Announced in reply to a request for the table, and so perhaps long ago too.
    Repeated(Rib, Vec<Destination>, Attributes),
    /// These happened at some time while the tap was held up.
    Found(Vec<Sighting>),
    /// These have an AS path or communities that were too long to keep whole.
    Cut(Vec<Sighting>),
    /// Whether the tap and the receiver may have different bytes. An acknowledgement will tell.
    Unsure(Rib, bool),
    /// Whether the tap's session lacks that.
    Lacks(Need, bool),
    /// By its configuration, the daemon keeps from the tap all that is within these halves of aggregates.
    /// With such a setting, it may keep back any path.
    Withholds {
        aggregates: Vec<Destination>,
        setting: Option<String>,
    },
    /// It is given again now and then, since the node does not hold all of it.
    Policy(Policy),
    /// A new configuration, with the statements that it adds (true) and removes.
    Edit {
        digest: String,
        difference: String,
        statements: Vec<(Statement, bool)>,
    },
    /// Whether some best path has another value of that attribute than the daemon selected.
    Masked(Mask, bool),
    /// All the peers that may have a session which the tap cannot follow, each with the reason.
    Unseen(BTreeMap<IpAddr, String>),
    /// The daemon tries to open a session.
    Tried {
        peer: IpAddr,
        local: IpAddr,
    },
    /// All the peers that are shut in a configuration that was found.
    Shut(Vec<IpAddr>),
    /// A best path has this AS as a member of the router's confederation.
    Member(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mask {
    Med,
    NextHop(Family),
}

/// A statement whose effect needs no policy to tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Statement {
    /// The router has this prefix as its own.
    Network(IpNet),
    /// It has no session with this peer.
    Shutdown(IpAddr),
}

/// What the daemon's configuration says beside [`Sighting::Withholds`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    pub conditions: Vec<Condition>,
    pub session: Export,
    /// Whether it may set NO_ADVERTISE on routes of its own, which no packet would show.
    pub hides_own_routes: bool,
    /// Whether it is in graceful shutdown, in which FRR gives every iBGP peer the local-pref 0.
    pub is_draining: bool,
}

/// What the daemon does to the best paths on their way to the tap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Export {
    #[default]
    Unknown,
    All,
    Filtered,
    Rewritten,
}

/// Some prefixes are announced, or kept back, while the router has any route in `watched`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub purpose: Purpose,
    pub prefixes: Vec<Range>,
    pub watched: Vec<Range>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Peer(IpAddr),
    Aggregate,
    /// An aggregate that suppresses its parts, which the tap therefore only hears.
    Summary,
}

/// The prefixes within one that have these lengths.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub within: IpNet,
    pub shortest: u8,
    pub longest: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Rib {
    Best,
    Heard(IpAddr),
    Sent(IpAddr),
    /// What was heard with NO_ADVERTISE. The daemon does not tell the tap if it selects that.
    Unadvertised(IpAddr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Family {
    V4,
    V6,
}

/// What the tap's session must have, to carry some best paths as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Family(Family),
    /// IPv6 next hops for IPv4 routes. Without them the daemon gives its own address.
    MixedFamilies,
    /// Long-lived graceful restart. Without it the daemon keeps back the paths that it has marked as stale.
    StaleRoutes,
    /// Extended messages. Without them the daemon keeps back a path with long attributes.
    LongMessages,
}

/// A prefix, and its ADD-PATH identifier or 0.
pub type Destination = (IpNet, u32);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attributes {
    pub next_hop: IpAddr,
    pub path: Vec<u32>,
    pub local_pref: u32,
    pub med: u32,
    pub communities: BTreeSet<Community>,
}

impl Default for Attributes {
    fn default() -> Self {
        let (path, communities) = Default::default();
        Self { next_hop: Ipv4Addr::UNSPECIFIED.into(), path, local_pref: 0, med: 0, communities }
    }
}

impl Family {
    pub const ALL: [Self; 2] = [Self::V4, Self::V6];

    /// None unless it is IPv4 or IPv6 unicast.
    pub fn of(afi: u16, safi: u8) -> Option<Self> {
        match (afi, safi) {
            (1, 1) => Some(Self::V4),
            (2, 1) => Some(Self::V6),
            _ => None,
        }
    }

    pub(crate) fn has(self, prefix: &IpNet) -> bool {
        matches!(prefix, IpNet::V4(_)) == (self == Self::V4)
    }
}

impl Range {
    pub(crate) fn only(prefix: IpNet) -> Self {
        Self { within: prefix, shortest: prefix.prefix_len(), longest: prefix.prefix_len() }
    }

    pub(crate) fn has(&self, prefix: &IpNet) -> bool {
        (self.shortest..=self.longest).contains(&prefix.prefix_len())
            && self.within.contains(prefix)
    }
}
