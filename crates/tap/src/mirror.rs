//! What the node holds, so that a sighting becomes just the changes that it makes.

mod conditions;
mod untold;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::net::{IpAddr, Ipv4Addr};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use inquest_roster::Time;
use inquest_rules::Community;
use itertools::Itertools;
use serde::Serialize;
use serde_json::Value;

use self::conditions::Watch;
use self::untold::Untold;
use crate::bgp::{is_prefix_limit, is_timeout};
use crate::sighting::{
    Attributes, Destination, Export, Family, Mask, NO_PACKET, Need, Policy, Rib, Sighting,
    Statement,
};

pub const TABLES: [&str; 8] =
    ["route", "heard", "sent", "session", "neighbor", "config", "blind", "unadvertised"];
/// The rules of earlier releases lack some of these.
pub const OPTIONAL_TABLES: [&str; 7] =
    ["condition", "excess", "rewrite", "unreachable", "network", "shutdown", "member"];
/// A daemon closes a session this soon after the prefix that passed its limit.
const LIMIT_MS: u64 = 2_000;
const NO_ADVERTISE: Community = Community::Standard(0xffff_ff02);
const MAX_TEXT_BYTES: usize = 255;
const UNSURE: &str = "a packet was dropped, and nothing has been acknowledged since";
const NO_FAMILY: &str = "enable that family on the tap's session";
const NO_NEXT_HOPS: &str = "enable extended next hops on the tap's session";
const NO_STALE_ROUTES: &str = "enable long-lived graceful restart on the tap's session";
const NO_LONG_MESSAGES: &str = "enable extended messages on the tap's session";
const MAX_MED: &str = "under `bgp max-med`, the daemon gives the tap another MED than its own";
const OWN_NEXT_HOP: &str = "the daemon gives the tap its own address for a link-local next hop";
const MISSED: &str = "it missed a part of the session; refresh its routes";
const UNTOLD: &str = "the daemon sends its peers a prefix that it keeps from the tap";
const FILTERED: &str = "the tap's session has a filter, or is no route reflector's client";
const REWRITTEN: &str = "the tap's session has a policy that changes attributes";
const OWN_UNADVERTISED: &str = "its configuration may set NO_ADVERTISE on them";
/// The halves of aggregates whose parts are suppressed.
const AGGREGATES: Rib = Rib::Unadvertised(IpAddr::V4(Ipv4Addr::UNSPECIFIED));
const CUT: &str = "cut short: the AS path or the communities were too long to keep whole";

/// Changes that go to the node together.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Changes {
    pub changes: Vec<Change>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub found: bool,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub why: String,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cites_config: bool,
}

#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Put(String),
    Drop(String),
}

#[derive(Default)]
pub struct Mirror {
    /// The peers' names in the roster. They are not spooled, so that a wrong one can be mended.
    peers: BTreeMap<IpAddr, String>,
    ribs: BTreeMap<Rib, Table>,
    /// The tuples of the small tables, by the text of their keys.
    facts: BTreeMap<String, String>,
    /// The peers whose sessions are up.
    up: BTreeSet<IpAddr>,
    untold: Untold,
    /// The optional tables that the node's rules do not have.
    lacking: Vec<&'static str>,
    export: Export,
    /// None until the configuration has been read.
    watches: Option<Vec<Watch>>,
    now: Time,
    hasher: RandomState,
    out: Vec<Changes>,
    /// Whether the sighting at hand is inside a [`Sighting::Found`], and inside a [`Sighting::Cut`].
    is_found: bool,
    is_cut: bool,
    /// Whether the changes at hand are the statements of an edit.
    cites_config: bool,
    /// Set if only a new run can make the best paths whole.
    pub needs_new_run: bool,
}

#[derive(Default)]
struct Table {
    /// The hash of each one's attributes, and whether a whole table has yet to confirm it.
    routes: HashMap<Destination, (u64, bool)>,
    /// The families whose whole table is on its way, and whether the tap was blind when that began.
    refreshing: BTreeMap<Family, bool>,
    /// The families that may have stale routes, until a whole table is seen from its start.
    missed: BTreeSet<Family>,
    /// The last one that was seen to be added.
    newest: Option<(Destination, Time)>,
}

impl Mirror {
    pub fn new(peers: BTreeMap<IpAddr, String>, lacking: Vec<&'static str>) -> Self {
        Self { peers, lacking, ..Self::default() }
    }

    /// Takes a tuple of the node's state, as the socket gives its columns. None if it is not the tap's.
    pub fn restore(&mut self, table: &str, values: &[Value]) -> Option<()> {
        let text = |at: usize| values.get(at)?.as_str();
        let (rib, id, rest) = match table {
            "route" => (Rib::Best, 0, values.get(1..)?),
            "heard" | "sent" | "unadvertised" => {
                let peer = text(1)?.parse().ok()?;
                let mut ribs =
                    [Rib::Heard(peer), Rib::Sent(peer), Rib::Unadvertised(peer)].into_iter();
                (ribs.find(|rib| rib.table() == table)?, number(values.get(2)?)?, values.get(3..)?)
            }
            _ => {
                let text = |it: &Value| it.as_str().map_or_else(|| it.to_string(), Into::into);
                let columns = values.iter().map(text).collect_vec();
                let columns = columns.iter().map(String::as_str).collect_vec();
                if let ("session", [peer, "up"]) = (table, &columns[..]) {
                    self.up.extend(peer.parse::<IpAddr>());
                }
                let keys = columns.len().checked_sub(match table {
                    "member" => 0,
                    "neighbor" | "condition" | "excess" => 2,
                    _ => 1,
                })?;
                self.facts.insert(tuple(table, &columns[..keys]), tuple(table, &columns));
                return Some(());
            }
        };
        let [next_hop, path, local_pref, med, communities] = rest else { return None };
        let attributes = Attributes {
            next_hop: next_hop.as_str()?.parse().ok()?,
            path: path.as_array()?.iter().map(number).collect::<Option<_>>()?,
            local_pref: number(local_pref)?,
            med: number(med)?,
            communities: communities
                .as_array()?
                .iter()
                .map(|it| it.as_str()?.parse().ok())
                .collect::<Option<_>>()?,
        };
        let (destination, hash) = ((text(0)?.parse().ok()?, id), self.hasher.hash_one(attributes));
        self.ribs.entry(rib).or_default().routes.insert(destination, (hash, false));
        self.compare_with_best(rib, destination);
        Some(())
    }

    fn compare_with_best(&mut self, rib: Rib, destination: Destination) {
        let has_best = |it: &Table| it.routes.contains_key(&(destination.0, 0));
        match rib {
            Rib::Best => self.untold.tell(destination.0),
            Rib::Sent(_) if !self.ribs.get(&Rib::Best).is_some_and(has_best) => {
                self.untold.add(rib, destination, self.now)
            }
            _ => {}
        }
    }

    /// A filter may have taken a best path from the tap alone.
    fn compare_with_sent(&mut self, destination: Destination) {
        for (&rib, table) in &self.ribs {
            if matches!(rib, Rib::Sent(_))
                && table.routes.contains_key(&destination)
                && !self.is_blind(rib)
            {
                self.untold.add_withdrawn(rib, destination, self.now, self.export);
            }
        }
    }

    fn is_blind(&self, rib: Rib) -> bool {
        self.facts.contains_key(&tuple("blind", &[rib.table(), &rib.peer()]))
    }

    /// The wire may never show a family that the node has routes of.
    fn doubt_held(&mut self, rib: Rib) {
        let Table { routes, missed, .. } = self.ribs.entry(rib).or_default();
        missed
            .extend(Family::ALL.iter().filter(|family| routes.keys().any(|it| family.has(&it.0))));
    }

    pub fn apply(&mut self, now: Time, sightings: Vec<Sighting>) -> Vec<Changes> {
        if std::mem::replace(&mut self.now, now) == Time(0) {
            // What the node holds of a blind session may have been withdrawn long ago.
            let blind = self.ribs.keys().copied().filter(|&rib| self.is_blind(rib)).collect_vec();
            self.untold.forget(&blind);
            blind.into_iter().filter(|&rib| rib != Rib::Best).for_each(|rib| self.doubt_held(rib));
        }
        let was_blind = self.is_blind(Rib::Best);
        sightings.into_iter().for_each(|sighting| self.apply_one(sighting));
        if let Some(keeps_back) = self.untold.review(now, was_blind) {
            self.set_unseen("selected", "this router", keeps_back.then_some(UNTOLD));
        }
        std::mem::take(&mut self.out)
    }

    fn apply_as(&mut self, flag: fn(&mut Self) -> &mut bool, sightings: Vec<Sighting>) {
        *flag(self) = true;
        sightings.into_iter().for_each(|sighting| self.apply_one(sighting));
        *flag(self) = false;
    }

    fn apply_one(&mut self, sighting: Sighting) {
        match sighting {
            Sighting::Found(sightings) => self.apply_as(|it| &mut it.is_found, sightings),
            Sighting::Cut(sightings) => self.apply_as(|it| &mut it.is_cut, sightings),
            Sighting::Unsure(rib, is_unsure) => {
                self.set_for_reason(rib.table(), &rib.peer(), UNSURE, is_unsure)
            }
            Sighting::Began(up) => {
                (self.export, self.watches) = Default::default();
                self.set_blind(Rib::Best, Some("the tap has just started"));
                for peer in &self.up - &up.into_iter().collect() {
                    self.close(peer, "closed", true, "");
                }
            }
            Sighting::Announced(rib, destinations, attributes) => {
                self.announce(rib, &destinations, &attributes, false)
            }
            Sighting::Repeated(rib, destinations, attributes) => {
                self.find_unknown(rib, &destinations, &attributes);
                self.announce(rib, &destinations, &attributes, false);
            }
            Sighting::Withdrawn(rib, destinations) => {
                // What the tap never saw announced must stand for a moment, or its end leaves no record.
                self.find_unknown(rib, &destinations, &Attributes::default());
                self.withdraw(rib, destinations, false);
            }
            Sighting::StartOfTable(rib, family) => {
                let is_blind = self.is_blind(rib);
                let table = self.ribs.entry(rib).or_default();
                table.refreshing.insert(family, is_blind);
                table.missed.remove(&family);
                table
                    .routes
                    .iter_mut()
                    .filter(|(it, _)| family.has(&it.0))
                    .for_each(|(_, it)| it.1 = true);
            }
            Sighting::EndOfTable(rib, family) => {
                let table = self.ribs.entry(rib).or_default();
                let stale = table.routes.iter().filter(|(it, held)| held.1 && family.has(&it.0));
                let stale = stale.map(|(&destination, _)| destination).sorted().collect();
                let was_blind = table.refreshing.remove(&family);
                table.missed.extend(was_blind.is_none().then_some(family));
                if was_blind.is_none() && !self.is_blind(rib) {
                    self.set_blind(rib, Some(MISSED));
                }
                self.withdraw(rib, stale, was_blind != Some(false));
            }
            Sighting::Blind(rib, None)
                if self.ribs.get(&rib).is_some_and(|it| !it.missed.is_empty()) =>
            {
                self.needs_new_run |= rib == Rib::Best;
            }
            Sighting::Blind(rib, reason) => {
                self.untold.forget(reason.as_ref().map(|_| rib).as_slice());
                self.set_blind(rib, reason.as_deref());
            }
            Sighting::Up { peer, local, is_found } => {
                let node = self.peers.get(&peer).cloned();
                let (address, local) = (peer.to_string(), local.to_string());
                let neighbor = node.as_deref().map(|node| [node, &local]);
                self.set("neighbor", &[&address], neighbor.as_ref().map(|it| &it[..]), true, "");
                self.set("excess", &[&address], None, is_found, "");
                self.set("unreachable", &[&address], None, is_found, "");
                self.set("session", &[&address], Some(&["up"]), is_found, "");
                self.up.insert(peer);
                match is_found {
                    true => _ = [Rib::Heard(peer), Rib::Sent(peer)].map(|it| self.doubt_held(it)),
                    false => self.clear(peer, true),
                }
            }
            Sighting::Tried { peer, local } => {
                let (address, local) = (peer.to_string(), local.to_string());
                if let Some(node) = self.peers.get(&peer).cloned()
                    && !self.facts.contains_key(&tuple("neighbor", &[&address]))
                {
                    self.set("neighbor", &[&address], Some(&[&node, &local]), true, "");
                }
            }
            Sighting::Unseen(peers) => self.set_unseen_peers(&peers),
            Sighting::Masked(mask, is_masked) => {
                let (part, reason) = match mask {
                    Mask::Med => ("MEDs", MAX_MED),
                    Mask::NextHop(Family::V4) => ("IPv4", OWN_NEXT_HOP),
                    Mask::NextHop(Family::V6) => ("IPv6", OWN_NEXT_HOP),
                };
                self.set_for_reason("route", part, reason, is_masked);
            }
            Sighting::Down { peer, by_peer, reason } => {
                if !by_peer && is_prefix_limit(&reason) {
                    self.note_excess(peer);
                } else if reason == NO_PACKET || is_timeout(&reason) {
                    self.set("unreachable", &[&peer.to_string()], Some(&[&reason]), false, "");
                }
                self.close(
                    peer,
                    if by_peer { "closed by the peer" } else { "closed here" },
                    false,
                    &reason,
                );
            }
            Sighting::Config { digest, difference, is_found } => {
                self.set("config", &[], Some(&[&digest]), is_found, &difference)
            }
            Sighting::Edit { digest, difference, statements } => {
                self.set("config", &[], Some(&[&digest]), false, &difference);
                self.cites_config = true;
                for (statement, is_added) in statements {
                    let (table, key) = match statement {
                        Statement::Network(prefix) => ("network", prefix.to_string()),
                        Statement::Shutdown(peer) => ("shutdown", peer.to_string()),
                    };
                    let edit = if is_added { "added" } else { "removed" };
                    self.set(table, &[&key], Some(&[edit]), false, "");
                }
                self.cites_config = false;
            }
            Sighting::Member(asn) => self.set("member", &[&asn.to_string()], Some(&[]), true, ""),
            Sighting::Shut(peers) => {
                for peer in self.peers_in(r#"shutdown(""#).into_iter().chain(peers.clone()) {
                    let edit = if peers.contains(&peer) { "added" } else { "removed" };
                    self.set("shutdown", &[&peer.to_string()], Some(&[edit]), true, "");
                }
            }
            Sighting::ConfigUnread(reason) => {
                self.set_unseen("config", "this router", reason.as_deref())
            }
            Sighting::Lacks(need, is_lacking) => {
                let (table, part, reason) = match need {
                    Need::Family(Family::V4) => ("route", "IPv4", NO_FAMILY),
                    Need::Family(Family::V6) => ("route", "IPv6", NO_FAMILY),
                    Need::MixedFamilies => ("route", "IPv4 via IPv6", NO_NEXT_HOPS),
                    Need::StaleRoutes => ("selected", "stale routes", NO_STALE_ROUTES),
                    Need::LongMessages => ("selected", "long routes", NO_LONG_MESSAGES),
                };
                self.set_unseen(table, part, is_lacking.then_some(reason));
            }
            Sighting::Withholds { aggregates, setting } => {
                let mut gone = self.destinations(AGGREGATES);
                gone.retain(|it| !aggregates.contains(it));
                self.withdraw(AGGREGATES, gone, true);
                self.announce(AGGREGATES, &aggregates, &Attributes::default(), true);
                self.set_unseen("selected", "this daemon", setting.as_deref());
            }
            Sighting::Policy(Policy { conditions, session, hides_own_routes, is_draining }) => {
                self.export = session;
                let filter = (session >= Export::Filtered).then_some(FILTERED);
                let reason = filter.or(hides_own_routes.then_some(OWN_UNADVERTISED));
                self.set_unseen("selected", "its own routes", reason);
                let rewrites = (session == Export::Rewritten).then_some(REWRITTEN);
                self.set_unseen("route", "attributes", rewrites);
                let drain = is_draining.then_some(&["bgp graceful-shutdown"][..]);
                self.set("rewrite", &["local_pref"], drain, false, "");
                self.watch(conditions);
            }
        }
    }

    /// Names the prefix that took a session past its limit, unless the limit was lowered instead.
    fn note_excess(&mut self, peer: IpAddr) {
        let newest = self.ribs.get(&Rib::Heard(peer)).and_then(|it| it.newest);
        if let Some(((prefix, id), _)) = newest.filter(|it| self.now.ms_since(it.1) <= LIMIT_MS) {
            let values = [&*prefix.to_string(), &id.to_string()];
            self.set("excess", &[&peer.to_string()], Some(&values), false, "");
        }
    }

    fn destinations(&self, rib: Rib) -> Vec<Destination> {
        let all = self.ribs.get(&rib).into_iter().flat_map(|table| table.routes.keys());
        all.copied().sorted().collect()
    }

    /// If the tap is blind to a session, gives as found those of these routes that it did not know.
    fn find_unknown(&mut self, rib: Rib, destinations: &[Destination], attributes: &Attributes) {
        if rib != Rib::Best && self.is_blind(rib) {
            let routes = &self.ribs.entry(rib).or_default().routes;
            let unknown =
                destinations.iter().filter(|it| !routes.contains_key(it)).copied().collect_vec();
            self.announce(rib, &unknown, attributes, true);
        }
    }

    fn close(&mut self, peer: IpAddr, state: &str, is_found: bool, why: &str) {
        self.up.remove(&peer);
        self.set("session", &[&peer.to_string()], Some(&[state]), is_found, why);
        self.clear(peer, is_found);
    }

    fn clear(&mut self, peer: IpAddr, is_found: bool) {
        for rib in [Rib::Heard(peer), Rib::Sent(peer)] {
            self.withdraw(rib, self.destinations(rib), is_found);
            self.ribs.remove(&rib);
            self.set_blind(rib, None);
        }
    }

    fn announce(
        &mut self,
        rib: Rib,
        destinations: &[Destination],
        attributes: &Attributes,
        is_found: bool,
    ) {
        let (hash, Attributes { next_hop, path, local_pref, med, communities }) =
            (self.hasher.hash_one(attributes), attributes);
        let (path, communities) = (path.iter().format(","), communities.iter().format(","));
        let values = format!("{next_hop},[{path}],{local_pref},{med},[{communities}]");
        for &destination in destinations {
            self.compare_with_best(rib, destination);
            let table = self.ribs.entry(rib).or_default();
            let is_found = is_found
                || table
                    .refreshing
                    .iter()
                    .any(|(it, &was_blind)| was_blind && it.has(&destination.0));
            let held = table.routes.insert(destination, (hash, false));
            if held.is_none() && !is_found {
                table.newest = Some((destination, self.now));
            }
            if held.is_none_or(|held| held.0 != hash) {
                self.push(Change::Put(format!("{},{values})", rib.key(destination))), is_found, "");
            }
            if held.is_none() {
                self.count(rib, destination.0, true, is_found);
            }
        }
        match rib {
            Rib::Heard(peer) if attributes.communities.contains(&NO_ADVERTISE) => {
                self.announce(Rib::Unadvertised(peer), destinations, attributes, true);
            }
            Rib::Heard(peer) => self.withdraw(Rib::Unadvertised(peer), destinations.to_vec(), true),
            _ => {}
        }
    }

    fn withdraw(&mut self, rib: Rib, destinations: Vec<Destination>, is_found: bool) {
        if let Rib::Heard(peer) = rib {
            self.withdraw(Rib::Unadvertised(peer), destinations.clone(), is_found);
        }
        for destination in destinations {
            self.untold.remove(rib, destination);
            if self.ribs.entry(rib).or_default().routes.remove(&destination).is_some() {
                self.push(Change::Drop(rib.key(destination) + ")"), is_found, "");
                self.count(rib, destination.0, false, is_found);
                if rib == Rib::Best {
                    self.compare_with_sent(destination);
                }
            }
        }
    }

    /// Nothing ends the blindness to a peer that may have a session which the tap cannot follow.
    fn set_blind(&mut self, rib: Rib, reason: Option<&str>) {
        let peer = rib.peer();
        if !self.facts.contains_key(&tuple("blind", &["session", &peer])) {
            self.set_unseen(rib.table(), &peer, reason);
        }
    }

    /// The addresses that end the keys with this `start`.
    fn peers_in(&self, start: &str) -> Vec<IpAddr> {
        let address = |key: &String| key.strip_prefix(start)?.strip_suffix("\")")?.parse().ok();
        self.facts.keys().filter_map(address).collect()
    }

    fn set_unseen_peers(&mut self, peers: &BTreeMap<IpAddr, String>) {
        for peer in self.peers_in(r#"blind("session",""#) {
            if !peers.contains_key(&peer) {
                self.set_unseen("session", &peer.to_string(), None);
                let reason = self.up.contains(&peer).then_some(MISSED);
                [Rib::Heard(peer), Rib::Sent(peer)]
                    .into_iter()
                    .for_each(|it| self.set_blind(it, reason));
            }
        }
        for ((peer, reason), table) in peers.iter().cartesian_product(["session", "heard", "sent"])
        {
            self.set_unseen(table, &peer.to_string(), Some(reason));
        }
    }

    /// Leaves a blindness for any other reason as it is.
    fn set_for_reason(&mut self, table: &str, part: &str, reason: &str, is_blind: bool) {
        let standing = self.facts.get(&tuple("blind", &[table, part]));
        if standing.is_none_or(|it| *it == tuple("blind", &[table, part, reason])) {
            self.set_unseen(table, part, is_blind.then_some(reason));
        }
    }

    fn set_unseen(&mut self, table: &str, part: &str, reason: Option<&str>) {
        self.set("blind", &[table, part], reason.as_ref().map(std::slice::from_ref), false, "");
    }

    fn set(
        &mut self,
        table: &str,
        key: &[&str],
        values: Option<&[&str]>,
        is_found: bool,
        why: &str,
    ) {
        if self.lacking.contains(&table) {
            return;
        }
        let (whole, key) =
            (values.map(|values| tuple(table, &[key, values].concat())), tuple(table, key));
        match whole {
            Some(whole)
                if self.facts.insert(key.clone(), whole.clone()).as_ref() != Some(&whole) =>
            {
                self.push(Change::Put(whole), is_found, why);
            }
            None if self.facts.remove(&key).is_some() => {
                self.push(Change::Drop(key), is_found, why)
            }
            _ => {}
        }
    }

    fn push(&mut self, change: Change, found: bool, why: &str) {
        let (found, why) = (found || self.is_found, if self.is_cut { CUT } else { why });
        let cites_config = self.cites_config;
        let is_alike =
            |it: &&mut Changes| (it.found, &*it.why, it.cites_config) == (found, why, cites_config);
        match self.out.last_mut().filter(is_alike) {
            Some(last) => last.changes.push(change),
            None => self.out.push(Changes {
                changes: vec![change],
                found,
                why: why.to_owned(),
                cites_config,
            }),
        }
    }
}

impl Rib {
    fn table(self) -> &'static str {
        match self {
            Self::Best => "route",
            Self::Heard(_) => "heard",
            Self::Sent(_) => "sent",
            Self::Unadvertised(_) => "unadvertised",
        }
    }

    fn peer(self) -> String {
        match self {
            Self::Best => "this router".to_owned(),
            Self::Heard(peer) | Self::Sent(peer) | Self::Unadvertised(peer) => peer.to_string(),
        }
    }

    /// The start of a tuple, up to the end of its key.
    fn key(self, (prefix, id): Destination) -> String {
        match self {
            Self::Best => format!("route({prefix}"),
            Self::Heard(peer) | Self::Sent(peer) | Self::Unadvertised(peer) => {
                format!("{}({prefix},{peer},{id}", self.table())
            }
        }
    }
}

fn tuple(table: &str, columns: &[&str]) -> String {
    let quoted = columns.iter().map(|text| {
        let text = text.replace(char::is_control, " ");
        let text = &text[..text.floor_char_boundary(MAX_TEXT_BYTES)];
        format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
    });
    format!("{table}({})", quoted.format(","))
}

fn number(value: &Value) -> Option<u32> {
    value.as_u64()?.try_into().ok()
}
