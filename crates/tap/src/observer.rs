//! From packets and the daemon's best paths to sightings. It has no I/O and no clock.

mod best;
mod connection;
mod masks;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr};

use inquest_roster::Time;

use self::best::Best;
use self::connection::{Connection, Happening, Side};
use self::masks::Masks;
use crate::Settings;
use crate::packet::Packet;
use crate::sighting::{NO_PACKET, Rib, Sighting};

/// Anyone can make the daemon's port see packets, so beyond this many only the kernel's list counts.
const MAX_CONNECTIONS: usize = 4_096;
const MAX_STRAYS: usize = 1_024;
const TWO_CONNECTIONS: &str = "that address has two connections";
const LOCAL_SESSION: &str = "it has a session within this machine that does not end at `router`";
const OTHER_PORT: &str = "its session has another port than the tap reads";

/// The local end of a connection, and then the peer's.
pub type Ends = (SocketAddr, SocketAddr);

/// The established TCP connections on the BGP port, and whether each has got past its OPENs.
pub type Established = BTreeMap<Ends, bool>;

pub enum Input {
    /// An IP packet that the machine got.
    Received(Vec<u8>),
    Sent(Vec<u8>),
    /// One that it got, and did not acknowledge in time.
    Untaken(Vec<u8>),
    /// The kernel had no room for some packets before the next.
    Dropped,
    /// The machine's addresses, and its established connections on the BGP port. Those were read
    /// after `read_at`, and every packet from before then has been given.
    Sockets {
        read_at: Time,
        addresses: BTreeSet<IpAddr>,
        established: Established,
    },
    /// What the daemon has told the tap's own session.
    Best(Vec<u8>),
    /// The time of the next best paths is not known.
    Late,
    /// That session is down, for this reason.
    BestLost(String),
    Config(Sighting),
    Settings(Settings),
    /// The configuration is that of a BIRD.
    Bird,
    /// Capture has ended.
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub malformed_packets: u64,
    pub malformed_messages: u64,
    /// Runs of a session's bytes that the tap missed, or that were no message.
    pub holes: u64,
    /// UPDATEs whose AS path or communities did not fit a column.
    pub shortened: u64,
}

#[derive(Default)]
pub struct Observer {
    port: u16,
    /// The addresses of the tap's own session: the tap's, and the daemon's.
    own: Option<[IpAddr; 2]>,
    settings: Settings,
    /// None until the first [`Input::Sockets`].
    addresses: Option<BTreeSet<IpAddr>>,
    connections: BTreeMap<Ends, Connection>,
    /// For each peer, the connection that carries its session, and since when.
    sessions: BTreeMap<IpAddr, (Ends, Time)>,
    /// Connections that have carried routes since that time beside a session with the same peer, and
    /// what happened on them. The kernel's next list tells a successor from a second peer.
    rivals: BTreeMap<Ends, (Time, Vec<Happening>)>,
    /// The peers of which the kernel last listed a connection that the tap cannot follow, and why.
    unfollowed: BTreeMap<IpAddr, &'static str>,
    /// What the last [`Sighting::Unseen`] said.
    unseen: Option<BTreeMap<IpAddr, String>>,
    /// The peers of each [`Sighting::Tried`].
    tried: BTreeSet<IpAddr>,
    /// Packets since the last [`Input::Sockets`] between addresses of which neither was the machine's.
    strays: Vec<(Side, Vec<u8>)>,
    best: Best,
    masks: Masks,
    counters: Counters,
    sightings: Vec<Sighting>,
}

impl Observer {
    pub fn new(port: u16) -> Self {
        Self { port, ..Self::default() }
    }

    pub(crate) fn set_own_session(&mut self, source: IpAddr, router: IpAddr) {
        self.own = Some([source, router]);
    }

    pub fn take(&mut self, now: Time, input: Input) -> Vec<Sighting> {
        match input {
            Input::Received(packet) => self.packet(now, Side::Peer, &packet, true),
            Input::Untaken(packet) => self.packet(now, Side::Peer, &packet, false),
            Input::Sent(packet) => self.packet(now, Side::Local, &packet, true),
            Input::Dropped => self.doubt_all(now),
            Input::Sockets { read_at, addresses, established } => {
                self.sockets(now, read_at, addresses, established);
                self.best.tick(now, &mut self.sightings);
            }
            Input::Best(bytes) => {
                let (before, none) = (self.sightings.len(), BTreeSet::new());
                self.best.take(now, &bytes, &mut self.counters, &mut self.sightings);
                let addresses = self.addresses.as_ref().unwrap_or(&none);
                self.sightings[before..].iter().for_each(|it| self.masks.note(it, addresses));
                self.masks.review(&mut self.sightings);
            }
            Input::BestLost(reason) => self.best.lose(reason, &mut self.sightings),
            Input::Config(sighting) => self.sightings.push(sighting),
            Input::Settings(settings) => {
                self.masks.configure(settings.max_meds.clone());
                self.masks.review(&mut self.sightings);
                self.settings = settings;
                self.review_unseen();
            }
            Input::Bird => self.best.expect_bird(&mut self.sightings),
            Input::Late | Input::Failed => {}
        }
        if self.addresses.is_some() { std::mem::take(&mut self.sightings) } else { Vec::new() }
    }

    pub(crate) fn counters(&self) -> Counters {
        self.counters
    }

    fn sockets(
        &mut self,
        now: Time,
        read_at: Time,
        addresses: BTreeSet<IpAddr>,
        mut established: Established,
    ) {
        self.unfollowed.clear();
        let is_inside = |ends: &Ends, _: &mut bool| is_local(&addresses, ends.1.ip());
        for (ends, is_open) in Vec::from_iter(established.extract_if(.., is_inside)) {
            if self.is_with_local_peer(ends) {
                established.insert(ends, is_open);
            } else if is_open && !self.is_with_local_peer((ends.1, ends.0)) && !self.is_own(ends) {
                self.unfollowed.insert(ends.1.ip(), LOCAL_SESSION);
            }
        }
        if self.addresses.replace(addresses).is_none() {
            let peers = established.iter().filter(|it| *it.1).map(|((_, peer), _)| peer.ip());
            self.sightings.insert(0, Sighting::Began(peers.collect()));
        }
        let strays = std::mem::take(&mut self.strays);
        if strays.len() < MAX_STRAYS {
            strays.into_iter().for_each(|(side, packet)| self.packet(now, side, &packet, true));
            self.strays.clear();
        }
        self.settle_rivals(now, read_at, &established);
        // When a link goes down, the daemon's last words never reach the wire.
        let is_gone =
            |(ends, since): &&(Ends, Time)| *since < read_at && !established.contains_key(ends);
        for (ends, _) in Vec::from_iter(self.sessions.values().filter(is_gone).copied()) {
            self.close(ends, false, NO_PACKET.into());
        }
        self.connections.retain(|ends, it| it.is_kept(read_at, established.contains_key(ends)));
        established.retain(|ends, _| !self.connections.contains_key(ends));
        established.into_iter().for_each(|(ends, is_open)| self.join(now, ends, is_open));
        self.review_unseen();
    }

    fn is_own(&self, (one, other): Ends) -> bool {
        self.own.is_some_and(|it| it == [one.ip(), other.ip()] || it == [other.ip(), one.ip()])
    }

    /// Within this machine, only the socket at which the tap reaches the daemon is known to be the daemon's.
    fn is_with_local_peer(&self, ends: Ends) -> bool {
        self.own.is_some_and(|[_, router]| ends.0 == (router, self.port).into())
            && !self.is_own(ends)
    }

    fn settle_rivals(&mut self, now: Time, read_at: Time, established: &Established) {
        let due = Vec::from_iter(self.rivals.extract_if(.., |_, (since, _)| *since < read_at));
        for (ends, (_, happenings)) in due {
            match self.sessions.get(&ends.1.ip()).map(|it| it.0) {
                Some(old) if established.contains_key(&old) => _ = self.connections.remove(&ends),
                old => {
                    self.review_unseen();
                    let reason = "a new connection took its place";
                    old.into_iter().for_each(|old| self.close(old, true, reason.into()));
                    happenings.into_iter().for_each(|it| self.apply(now, ends, it));
                }
            }
        }
    }

    fn review_unseen(&mut self) {
        let elsewhere = self
            .settings
            .ports
            .iter()
            .filter(|(peer, port)| *port != self.port && !self.sessions.contains_key(peer));
        let all = elsewhere.map(|it| (it.0, OTHER_PORT)).chain(self.unfollowed.clone());
        let all = all.chain(self.rivals.keys().map(|it| (it.1.ip(), TWO_CONNECTIONS)));
        let all = BTreeMap::from_iter(all.map(|(peer, reason)| (peer, reason.to_owned())));
        if self.unseen.as_ref() != Some(&all) {
            self.sightings.push(Sighting::Unseen(self.unseen.insert(all).clone()));
        }
    }

    /// Takes up a connection that the kernel lists, and whose start the tap has not followed.
    fn join(&mut self, now: Time, ends: Ends, is_open: bool) {
        let peer = ends.1.ip();
        if !is_open {
            self.connections.insert(ends, Connection::new(peer));
        } else if self.sessions.contains_key(&peer) {
            self.unfollowed.insert(peer, TWO_CONNECTIONS);
        } else {
            self.connections.insert(ends, Connection::joined(peer));
            self.open(now, ends, true);
        }
    }

    fn set_blind(&mut self, peer: IpAddr, reason: Option<&str>) {
        let ribs = [Rib::Heard(peer), Rib::Sent(peer)];
        self.sightings.extend(ribs.map(|rib| Sighting::Blind(rib, reason.map(Into::into))));
    }

    fn doubt_all(&mut self, now: Time) {
        let doubts = self.connections.iter_mut().flat_map(|(&ends, connection)| {
            [Side::Peer, Side::Local].map(|side| (ends, connection.doubt(side)))
        });
        Vec::from_iter(doubts).into_iter().for_each(|(ends, doubt)| self.apply(now, ends, doubt));
    }

    fn packet(&mut self, now: Time, side: Side, packet: &[u8], is_taken: bool) {
        let Some(Packet { from, to, segment }) = Packet::parse(packet) else {
            self.counters.malformed_packets += 1;
            return;
        };
        let Some(addresses) = &self.addresses else { return };
        let ends = match [from, to].map(|end| is_local(addresses, end.ip())) {
            _ if from.port() != self.port && to.port() != self.port => return,
            [true, false] if side == Side::Local => (from, to),
            [false, true] if side == Side::Peer => (to, from),
            [true, true] if side == Side::Local && self.is_with_local_peer((from, to)) => {
                (from, to)
            }
            [true, true] if side == Side::Peer && self.is_with_local_peer((to, from)) => (to, from),
            // It only passes through, unless the machine has a new address.
            [false, false] if self.strays.len() < MAX_STRAYS => {
                return self.strays.push((side, packet.to_vec()));
            }
            // The tap's own session, or a forged source.
            _ => return,
        };
        let is_new = segment.syn() && self.connections.len() < MAX_CONNECTIONS;
        if !is_new && !self.connections.contains_key(&ends) {
            return;
        }
        let (local, peer) = (ends.0.ip(), ends.1.ip());
        let is_try = is_new && side == Side::Local && self.tried.len() < MAX_CONNECTIONS;
        if is_try && self.tried.insert(peer) {
            self.sightings.push(Sighting::Tried { peer, local });
        }
        let connection = self.connections.entry(ends).or_insert_with(|| Connection::new(peer));
        let families = self.best.families.iter().copied();
        connection.expect(families.filter(|&it| self.settings.families.contains(&(peer, it))));
        let happenings = match is_taken {
            true => connection.take(now, side, &segment, &mut self.counters),
            false => Vec::from_iter(connection.set_aside(&segment)),
        };
        happenings.into_iter().for_each(|happening| self.apply(now, ends, happening));
    }

    fn apply(&mut self, now: Time, ends: Ends, happening: Happening) {
        let peer = ends.1.ip();
        if let Some((_, happenings)) = self.rivals.get_mut(&ends) {
            return happenings.push(happening);
        }
        let current = self.sessions.get(&peer).map(|&(ends, _)| ends);
        match happening {
            Happening::Closed { side, reason } => self.close(ends, side == Side::Peer, reason),
            // Of two connections that collide, only one ever carries routes.
            Happening::Established { is_sure, .. }
                if current == Some(ends) || current.is_some() && !is_sure => {}
            Happening::Established { .. } if current.is_some() => {
                self.rivals.insert(ends, (now, vec![happening]));
                self.review_unseen();
            }
            Happening::Established { is_found, .. } => self.open(now, ends, is_found),
            Happening::HeardMixed(path) => self.best.expect_mixed(&path, &mut self.sightings),
            Happening::Needs(need) => self.best.expect(need, &mut self.sightings),
            Happening::Seen(sighting) => {
                self.sightings.extend((current == Some(ends)).then_some(sighting))
            }
        }
    }

    fn open(&mut self, now: Time, ends: Ends, is_found: bool) {
        let (local, peer) = (ends.0.ip(), ends.1.ip());
        self.sessions.insert(peer, (ends, now));
        self.review_unseen();
        self.masks.has_link_local_peer |=
            matches!(peer, IpAddr::V6(it) if it.is_unicast_link_local());
        self.masks.review(&mut self.sightings);
        self.sightings.push(Sighting::Up { peer, local, is_found });
        self.set_blind(
            peer,
            is_found.then_some("the session was up before the tap; refresh its routes"),
        );
    }

    fn close(&mut self, ends: Ends, by_peer: bool, reason: String) {
        let peer = ends.1.ip();
        self.connections.entry(ends).or_insert_with(|| Connection::new(ends.1.ip())).close();
        if self.sessions.get(&peer).is_some_and(|it| it.0 == ends) {
            self.sessions.remove(&peer);
            self.sightings.push(Sighting::Down { peer, by_peer, reason });
        }
    }
}

impl fmt::Display for Counters {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { malformed_packets, malformed_messages, holes, shortened } = self;
        write!(
            f,
            "{malformed_packets} malformed packets, {malformed_messages} malformed messages, \
             {holes} holes in sessions, and parts of {shortened} long UPDATEs"
        )
    }
}

fn is_local(addresses: &BTreeSet<IpAddr>, address: IpAddr) -> bool {
    address.is_loopback() || addresses.contains(&address)
}
