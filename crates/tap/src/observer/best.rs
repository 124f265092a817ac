//! The daemon's best paths, as it tells them to the tap's own session.

use std::collections::BTreeSet;
use std::mem::take;

use inquest_roster::Time;

use super::Counters;
use super::connection::sightings;
use crate::bgp::{Encoding, Message, decode};
use crate::monitor;
use crate::sighting::{Family, Need, Rib, Sighting};
use crate::stream::Framer;

/// A daemon that marks no end of its first table has sent it all this long after an UPDATE.
const QUIET_MS: u64 = 5_000;
/// The same before its first UPDATE, and for one that should have marked the end. A family with
/// nothing to send may have no marker.
const UNMARKED_MS: u64 = 30_000;

#[derive(Default)]
pub struct Best {
    messages: Framer,
    encoding: Option<Encoding>,
    /// Set until the first table is whole.
    loading: Option<Loading>,
    /// What the tap's session meets, once the daemon has said that.
    offered: Option<BTreeSet<Need>>,
    /// What the routes of the daemon's other sessions have called for.
    expected: BTreeSet<Need>,
    own_as: Option<u32>,
    /// Whether a route of mixed families has come back with the daemon's own AS in its path.
    has_mixed_loop: bool,
    /// Whether any best path has had that AS. Most daemons refuse such paths.
    selects_loops: bool,
    /// The members of its confederation that the best paths have shown.
    members: BTreeSet<u32>,
    is_bird: bool,
    /// Those of which the daemon has had a best path.
    pub families: BTreeSet<Family>,
}

struct Loading {
    /// Those whose end marker has yet to come.
    families: BTreeSet<Family>,
    marks_end: bool,
    has_begun: bool,
    /// None until the daemon has accepted the session.
    last_news: Option<Time>,
}

impl Best {
    pub fn take(
        &mut self,
        now: Time,
        bytes: &[u8],
        counters: &mut Counters,
        out: &mut Vec<Sighting>,
    ) {
        self.messages.add(bytes);
        while let Some((kind, body)) = self.messages.next_message() {
            match decode(kind, body, self.encoding.as_ref()) {
                Some(Message::Open(open)) => {
                    self.encoding = Some(Encoding::between(&open, &monitor::capabilities()));
                    self.own_as = Some(open.asn);
                    let families = open.families.iter().copied().map(Need::Family);
                    let mixed = open.mixes_families.then_some(Need::MixedFamilies);
                    let passes_stale = open.knows_stale_routes || self.is_bird;
                    let stale = passes_stale.then_some(Need::StaleRoutes);
                    let long = open.has_long_messages.then_some(Need::LongMessages);
                    self.offer(families.chain(mixed).chain(stale).chain(long).collect(), out);
                    self.loading = Some(Loading {
                        families: open.families,
                        marks_end: open.marks_end || open.marks_refresh,
                        has_begun: false,
                        last_news: None,
                    });
                    out.push(Sighting::Blind(
                        Rib::Best,
                        Some("the daemon is sending its table".into()),
                    ));
                    out.extend(Family::ALL.map(|family| Sighting::StartOfTable(Rib::Best, family)));
                }
                Some(Message::Keepalive) => {
                    self.loading.iter_mut().for_each(|it| _ = it.last_news.get_or_insert(now))
                }
                Some(Message::Update(update)) => {
                    counters.shortened += u64::from(update.is_shortened);
                    if let Some(loading) = &mut self.loading {
                        loading.families.retain(|&family| Some(family) != update.end_of_rib);
                        (loading.last_news, loading.has_begun) = (Some(now), true);
                    }
                    self.families.extend(update.families());
                    self.selects_loops |=
                        update.announced.iter().any(|it| self.is_loop(&it.1.path));
                    if self.selects_loops && self.has_mixed_loop {
                        self.expect(Need::MixedFamilies, out);
                    }
                    let members = update.members.iter().filter(|&&it| self.members.insert(it));
                    out.extend(members.copied().map(Sighting::Member));
                    out.extend(sightings(Rib::Best, update, false));
                    self.tick(now, out);
                }
                Some(Message::EndOfTable(family)) => {
                    self.loading.iter_mut().for_each(|it| _ = it.families.remove(&family));
                    self.tick(now, out);
                }
                Some(_) => {}
                None => {
                    counters.malformed_messages += 1;
                    self.loading = None;
                    out.push(Sighting::Blind(
                        Rib::Best,
                        Some("it skipped a malformed message".into()),
                    ));
                }
            }
        }
    }

    pub fn tick(&mut self, now: Time, out: &mut Vec<Sighting>) {
        let is_whole = |it: &mut Loading| {
            let quiet_ms = if it.has_begun && !it.marks_end { QUIET_MS } else { UNMARKED_MS };
            it.last_news
                .is_some_and(|last| it.families.is_empty() || now.ms_since(last) >= quiet_ms)
        };
        if self.loading.take_if(is_whole).is_some() {
            out.extend(Family::ALL.map(|family| Sighting::EndOfTable(Rib::Best, family)));
            out.push(Sighting::Blind(Rib::Best, None));
        }
    }

    pub fn expect(&mut self, need: Need, out: &mut Vec<Sighting>) {
        if self.expected.insert(need) && self.offered.as_ref().is_some_and(|it| !it.contains(&need))
        {
            out.push(Sighting::Lacks(need, true));
        }
    }

    /// BIRD passes stale routes on to any peer that offers to take them, whatever it offers itself.
    pub fn expect_bird(&mut self, out: &mut Vec<Sighting>) {
        self.is_bird = true;
        if self.offered.as_mut().is_some_and(|it| it.insert(Need::StaleRoutes)) {
            out.push(Sighting::Lacks(Need::StaleRoutes, false));
        }
    }

    pub fn expect_mixed(&mut self, path: &[u32], out: &mut Vec<Sighting>) {
        match self.is_loop(path) && !self.selects_loops {
            true => self.has_mixed_loop = true,
            false => self.expect(Need::MixedFamilies, out),
        }
    }

    fn is_loop(&self, path: &[u32]) -> bool {
        self.own_as.is_some_and(|it| path.contains(&it))
    }

    /// A need that an earlier run has seen stands until it is met.
    fn offer(&mut self, offered: BTreeSet<Need>, out: &mut Vec<Sighting>) {
        let all = self.expected.union(&offered);
        out.extend(all.map(|&need| Sighting::Lacks(need, !offered.contains(&need))));
        self.offered = Some(offered);
    }

    pub fn lose(&mut self, reason: String, out: &mut Vec<Sighting>) {
        let (expected, families) = (take(&mut self.expected), take(&mut self.families));
        let Self { has_mixed_loop, is_bird, .. } = *self;
        *self = Self { expected, families, has_mixed_loop, is_bird, ..Self::default() };
        out.push(Sighting::Blind(Rib::Best, Some(reason)));
    }
}
