//! One TCP connection between the daemon and a peer.

use std::collections::BTreeSet;
use std::net::IpAddr;

use etherparse::TcpSlice;
use inquest_roster::Time;
use inquest_rules::Community;

use super::Counters;
use crate::bgp::{Encoding, Message, Open, Update, decode};
use crate::sighting::{Family, Need, Rib, Sighting};
use crate::stream::Stream;

/// A connection that the kernel does not list is forgotten after this long without a packet.
const IDLE_MS: u64 = 10_000;
/// If the kernel still lists a closed connection after this long, the daemon goes on with it.
const CLOSING_MS: u64 = 1_000;
/// A table that has no markers counts as sent after this long without a part of it.
const REPEATING_MS: u64 = 2_000;
const LLGR_STALE: Community = Community::Standard(0xffff_0006);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Local,
    Peer,
}

pub enum Happening {
    /// `is_sure` once it carries routes. `is_found` if its start was not seen.
    Established {
        is_sure: bool,
        is_found: bool,
    },
    Closed {
        side: Side,
        reason: String,
    },
    /// It has a route that only such a session can pass on to the tap.
    Needs(Need),
    /// It has heard an IPv4 route with an IPv6 next hop, and this AS path.
    HeardMixed(Vec<u32>),
    Seen(Sighting),
}

pub struct Connection {
    peer: IpAddr,
    /// By sender.
    directions: [Direction; 2],
    /// Whether the daemon has taken it for a session. Until then, anyone may be at the other end.
    is_accepted: bool,
    is_closed: bool,
    lingers_since: Option<Time>,
    last_packet: Time,
}

#[derive(Default)]
struct Direction {
    stream: Stream,
    open: Option<Open>,
    has_kept_alive: bool,
    /// Until an acknowledgement shows that the tap has just what the receiver has.
    is_unsure: bool,
    /// The families of which it has sent routes, and not the whole table since the tap last missed any.
    unrefreshed: BTreeSet<Family>,
    refreshing: BTreeSet<Family>,
    refreshed: BTreeSet<Family>,
    /// Until then, what it announces may be its reply to a request for the table.
    repeats_until: Time,
}

impl Connection {
    pub fn new(peer: IpAddr) -> Self {
        Self {
            peer,
            directions: Default::default(),
            is_accepted: false,
            is_closed: false,
            lingers_since: None,
            last_packet: Time(0),
        }
    }

    /// One that was established before the tap began.
    pub fn joined(peer: IpAddr) -> Self {
        Self { is_accepted: true, ..Self::new(peer) }
    }

    pub fn take(
        &mut self,
        now: Time,
        side: Side,
        segment: &TcpSlice,
        counters: &mut Counters,
    ) -> Vec<Happening> {
        let (mut out, sequence, other) = (Vec::new(), segment.sequence_number(), side.other());
        if segment.syn() && self.is_closed {
            *self = Self::new(self.peer);
        } else if self.is_closed {
            return out;
        }
        self.last_packet = now;
        let start = sequence.wrapping_add(segment.syn().into());
        let end = start.wrapping_add(segment.payload().len() as u32);
        if !self.stream(side).is_in_window(end) {
            return out;
        }
        if segment.ack() {
            self.acknowledge(other, segment.acknowledgment_number(), counters, &mut out);
        }
        // A TCP keepalive is numbered one too low, so an empty segment does not say where a stream is.
        let is_numbered = segment.syn() || segment.fin() || start != end;
        if is_numbered && !segment.rst() && (self.is_accepted || !self.stream(side).is_early(start))
        {
            self.stream(side).add(start, segment.payload());
            self.read(side, counters, &mut out);
        }
        // Any other FIN or RST may be forged. If it is not, the socket goes.
        if (segment.fin() || segment.rst()) && self.stream(side).has_reached(end) {
            let reason = if segment.rst() { "TCP reset" } else { "TCP close" };
            out.push(Happening::Closed { side, reason: reason.into() });
        }
        out.retain(|happening| self.is_accepted || matches!(happening, Happening::Closed { .. }));
        out
    }

    /// Keeps a segment of the peer's in case it is acknowledged after all.
    pub fn set_aside(&mut self, segment: &TcpSlice) -> Option<Happening> {
        let is_new =
            self.stream(Side::Peer).set_aside(segment.sequence_number(), segment.payload());
        is_new.then(|| self.doubt(Side::Peer))
    }

    pub fn doubt(&mut self, side: Side) -> Happening {
        self.directions[side as usize].is_unsure = true;
        Happening::Seen(Sighting::Unsure(self.rib(side), true))
    }

    /// The session may carry these. Unless its OPENs were seen, it is not whole before their tables are.
    pub fn expect(&mut self, families: impl Iterator<Item = Family>) {
        if self.is_accepted && self.encoding(Side::Peer).is_none() {
            for family in families {
                let lacking =
                    self.directions.iter_mut().filter(|it| !it.refreshed.contains(&family));
                lacking.for_each(|it| _ = it.unrefreshed.insert(family));
            }
        }
    }

    pub fn close(&mut self) {
        *self = Self { is_closed: true, last_packet: self.last_packet, ..Self::new(self.peer) };
    }

    pub fn is_kept(&mut self, now: Time, is_listed: bool) -> bool {
        match is_listed {
            true => {
                !self.is_closed || now.ms_since(*self.lingers_since.get_or_insert(now)) < CLOSING_MS
            }
            false => now.ms_since(self.last_packet) < IDLE_MS,
        }
    }

    fn stream(&mut self, side: Side) -> &mut Stream {
        &mut self.directions[side as usize].stream
    }

    fn acknowledge(
        &mut self,
        sender: Side,
        sequence: u32,
        counters: &mut Counters,
        out: &mut Vec<Happening>,
    ) {
        while self.stream(sender).catch_up(sequence) {
            self.read(sender, counters, out);
        }
        let direction = &mut self.directions[sender as usize];
        if direction.stream.has_reached(sequence) && std::mem::take(&mut direction.is_unsure) {
            out.push(Happening::Seen(Sighting::Unsure(self.rib(sender), false)));
        }
    }

    fn read(&mut self, side: Side, counters: &mut Counters, out: &mut Vec<Happening>) {
        loop {
            let messages = &mut self.stream(side).messages;
            let next = messages.next_message();
            if std::mem::take(&mut messages.has_skipped) {
                counters.holes += 1;
                self.go_blind(side, "it missed a part of the session", out);
            }
            let Some((kind, body)) = next else { return };
            match decode(kind, body, self.encoding(side).as_ref()) {
                Some(message) => self.apply(side, message, counters, out),
                None => {
                    counters.malformed_messages += 1;
                    self.go_blind(side, "it skipped a malformed message", out);
                }
            }
        }
    }

    fn apply(
        &mut self,
        side: Side,
        message: Message,
        counters: &mut Counters,
        out: &mut Vec<Happening>,
    ) {
        let (rib, is_found) = (self.rib(side), self.encoding(side).is_none());
        self.is_accepted |=
            side == Side::Local && matches!(message, Message::Keepalive | Message::Update(_));
        let is_answered = self.directions[side.other() as usize].has_kept_alive;
        let direction = &mut self.directions[side as usize];
        match message {
            Message::Open(open) => direction.open = Some(open),
            Message::Keepalive => {
                direction.has_kept_alive = true;
                out.extend(
                    is_answered.then_some(Happening::Established { is_sure: false, is_found }),
                );
                if let [Some(own), Some(peer)] =
                    self.directions.each_ref().map(|it| it.open.as_ref())
                    && own.knows_stale_routes
                    && peer.is_long_lived
                {
                    out.push(Happening::Needs(Need::StaleRoutes));
                }
            }
            Message::Notification(reason) => out.push(Happening::Closed { side, reason }),
            Message::Update(update) => {
                counters.malformed_messages += u64::from(update.is_malformed);
                counters.shortened += u64::from(update.is_shortened);
                let families = update.families();
                let is_long = update.is_long && side == Side::Peer;
                out.extend(is_long.then_some(Happening::Needs(Need::LongMessages)));
                out.extend(families.clone().map(Need::Family).map(Happening::Needs));
                let mixed = update.announced.iter().filter(|(list, attributes)| {
                    side == Side::Peer
                        && attributes.next_hop.is_ipv6()
                        && list.iter().any(|it| Family::V4.has(&it.0))
                });
                out.extend(mixed.map(|(_, it)| Happening::HeardMixed(it.path.clone())));
                if update.announced.iter().any(|(_, it)| it.communities.contains(&LLGR_STALE)) {
                    out.push(Happening::Needs(Need::StaleRoutes));
                }
                direction
                    .unrefreshed
                    .extend(families.filter(|it| !direction.refreshed.contains(it)));
                out.push(Happening::Established { is_sure: true, is_found });
                let is_repeated = self.last_packet < direction.repeats_until;
                if is_repeated {
                    direction.repeats_until = self.last_packet.plus_ms(REPEATING_MS);
                }
                out.extend(sightings(rib, update, is_repeated).map(Happening::Seen));
            }
            Message::Refresh(family) => {
                let asked = &mut self.directions[side.other() as usize];
                asked.repeats_until = self.last_packet.plus_ms(REPEATING_MS);
                asked.unrefreshed.extend(Some(family).filter(|it| !asked.refreshed.contains(it)));
            }
            Message::StartOfTable(family) => {
                direction.refreshing.insert(family);
                // Without the OPENs, a family may show itself only after another is whole.
                if is_found
                    && !direction.refreshed.is_empty()
                    && !direction.refreshed.contains(&family)
                {
                    let reason = "a further family is being refreshed".to_owned();
                    out.push(Happening::Seen(Sighting::Blind(rib, Some(reason))));
                }
                out.push(Happening::Seen(Sighting::StartOfTable(rib, family)));
            }
            Message::EndOfTable(family) if direction.refreshing.remove(&family) => {
                direction.refreshed.insert(family);
                direction.unrefreshed.remove(&family);
                out.push(Happening::Seen(Sighting::EndOfTable(rib, family)));
                let is_whole = direction.refreshing.is_empty() && direction.unrefreshed.is_empty();
                out.extend(is_whole.then_some(Happening::Seen(Sighting::Blind(rib, None))));
            }
            Message::EndOfTable(_) | Message::Other => {}
        }
    }

    fn go_blind(&mut self, side: Side, reason: &str, out: &mut Vec<Happening>) {
        let direction = &mut self.directions[side as usize];
        direction.unrefreshed.append(&mut direction.refreshed);
        direction.unrefreshed.append(&mut direction.refreshing);
        let reason = format!("{reason}; refresh its routes");
        out.push(Happening::Established { is_sure: false, is_found: true });
        out.push(Happening::Seen(Sighting::Blind(self.rib(side), Some(reason))));
    }

    fn encoding(&self, side: Side) -> Option<Encoding> {
        let [sender, receiver] =
            [side, side.other()].map(|it| self.directions[it as usize].open.as_ref());
        Some(Encoding::between(sender?, receiver?))
    }

    fn rib(&self, sender: Side) -> Rib {
        if sender == Side::Peer { Rib::Heard(self.peer) } else { Rib::Sent(self.peer) }
    }
}

impl Side {
    fn other(self) -> Self {
        if self == Self::Local { Self::Peer } else { Self::Local }
    }
}

pub fn sightings(
    rib: Rib,
    Update { withdrawn, announced, is_shortened, .. }: Update,
    is_repeated: bool,
) -> impl Iterator<Item = Sighting> {
    let withdrawn = (!withdrawn.is_empty()).then_some(Sighting::Withdrawn(rib, withdrawn));
    let kind = if is_repeated { Sighting::Repeated } else { Sighting::Announced };
    let announced = announced
        .into_iter()
        .map(move |(list, attributes)| kind(rib, list, attributes))
        .map(move |it| if is_shortened { Sighting::Cut(vec![it]) } else { it });
    withdrawn.into_iter().chain(announced)
}
