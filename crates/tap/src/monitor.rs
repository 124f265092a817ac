//! The tap's own iBGP session with the daemon, on which it only listens.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use inquest_roster::Time;
use socket2::{Domain, Socket, Type};

use crate::bgp::{KEEPALIVE, Message, OPEN, Open, decode, encode, end_of_rib, refresh};
use crate::observer::Established;
use crate::packet::Packet;
use crate::stream::Framer;
use crate::{Config, capture};

/// So the daemon soon drops a tap that is frozen, and queues nothing more for it.
const HOLD_S: u16 = 9;
/// An idle BIRD sends what it has queued only when something wakes it.
const KEEPALIVE_EVERY: Duration = Duration::from_millis(250);
/// The kernel acknowledges a KEEPALIVE at once, however busy the daemon is.
const ACKNOWLEDGEMENT_WAIT: Duration = Duration::from_secs(1);
const CONNECT_WAIT: Duration = Duration::from_millis(50);
/// The daemon must have sent its OPEN by then.
const OPEN_WAIT: Duration = Duration::from_secs(10);
const MAX_READ_BYTES: u64 = 1 << 20;
/// From a range for documentation, so that no router has it.
const IDENTIFIER: [u8; 4] = [198, 51, 100, 254];
const AS_TRANS: u16 = 23_456;
const CLOSED: &str = "the daemon closed the session";

pub struct Monitor {
    pub socket: TcpStream,
    /// Until the daemon's OPEN has been answered.
    opening: Option<Framer>,
    last_sent: Instant,
    last_heard: Instant,
    /// For how long the daemon may be silent. None before its OPEN, and if it sends no KEEPALIVEs.
    hold: Option<Duration>,
    /// What goes with the next KEEPALIVE.
    requests: Vec<u8>,
    local: SocketAddr,
    router: SocketAddr,
    /// Whether the kernel has listed the daemon's end of the connection, and its address.
    was_listed: [bool; 2],
    /// The sequence number of the daemon's SYN, from its capture to that of the session's end.
    first: Option<u32>,
    read_bytes: u32,
    /// When the first unread byte was captured, and how many were captured in all.
    unread: Option<(Time, u32)>,
}

/// What the tap's OPEN says, apart from its AS and its families.
pub fn capabilities() -> Open {
    Open { has_long_asns: true, ..Open::default() }
}

impl Monitor {
    pub fn connect(config: &Config) -> io::Result<Self> {
        let router = SocketAddr::new(config.router, config.port);
        let socket = Socket::new(Domain::for_address(router), Type::STREAM, None)?;
        capture::enlarge(&socket)?;
        if router.is_ipv6() {
            // FRR takes no address of an interface for a neighbor, so the source has only a local route.
            socket.set_freebind_v6(true)?;
        }
        socket.bind(&SocketAddr::new(config.source, 0).into())?;
        socket.connect_timeout(&router.into(), CONNECT_WAIT)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_WAIT))?;
        let socket = TcpStream::from(socket);
        Ok(Self {
            local: socket.local_addr()?,
            router,
            was_listed: [false; 2],
            first: None,
            read_bytes: 0,
            unread: None,
            socket,
            opening: Some(Framer::default()),
            last_sent: Instant::now(),
            last_heard: Instant::now(),
            hold: None,
            requests: Vec::new(),
        })
    }

    /// Fails if the daemon's end of the connection has gone, or its address. No packet need say so.
    pub fn check(
        &mut self,
        addresses: &BTreeSet<IpAddr>,
        established: &Established,
    ) -> io::Result<()> {
        let is_listed = [
            established.contains_key(&(self.router, self.local)),
            addresses.contains(&self.router.ip()),
        ];
        match (std::mem::replace(&mut self.was_listed, is_listed), is_listed) {
            ([_, true], [_, false]) => Err(io::Error::other("the machine has lost that address")),
            ([true, _], [false, _]) => Err(io::Error::other(CLOSED)),
            _ => Ok(()),
        }
    }

    /// Whether captured packets say when the daemon sent what is unread.
    fn is_dated(&self) -> bool {
        self.first.is_some() && self.opening.is_none()
    }

    /// Takes note of a captured packet, if it is of this session.
    pub fn note(&mut self, time: Time, packet: &[u8]) {
        let Some(Packet { segment, .. }) = Packet::parse(packet).filter(|it| it.to == self.local)
        else {
            return;
        };
        self.first = self.first.or(segment.syn().then_some(segment.sequence_number()));
        let Some(first) = self.first else { return };
        let end = segment.sequence_number().wrapping_add(segment.payload().len() as u32);
        let count = end.wrapping_sub(first).wrapping_sub(1);
        let (since, known) = self.unread.unwrap_or((time, self.read_bytes));
        if excess(count, known) > 0 {
            self.unread = Some((since, count));
        }
        self.first.take_if(|_| segment.fin() || segment.rst());
    }

    /// All that was captured and is unread, with the time at which that began, if it did `by` then.
    pub fn read_captured(&mut self, by: Time) -> Option<(Time, Vec<u8>)> {
        let (since, count) = self.unread.take_if(|it| it.0 <= by && self.opening.is_none())?;
        let mut bytes = Vec::new();
        let _next_read_fails_too = self.append(excess(count, self.read_bytes), &mut bytes);
        (!bytes.is_empty()).then_some((since, bytes))
    }

    fn append(&mut self, most: u64, into: &mut Vec<u8>) -> io::Result<usize> {
        let (before, outcome) = (into.len(), (&self.socket).take(most).read_to_end(into));
        self.read_bytes = self.read_bytes.wrapping_add((into.len() - before) as u32);
        self.unread.take_if(|it| excess(it.1, self.read_bytes) == 0);
        if into.len() > before {
            self.last_heard = Instant::now();
        }
        outcome
    }

    /// Appends what the daemon has sent, and keeps the session up. A tap that `is_behind` leaves
    /// what packets will date.
    pub fn read(&mut self, into: &mut Vec<u8>, is_behind: bool) -> io::Result<()> {
        let most = if is_behind && self.is_dated() { 0 } else { MAX_READ_BYTES };
        match self.append(most, into) {
            Ok(length) if (length as u64) < most => {
                return Err(io::Error::other(CLOSED));
            }
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
        if most > 0 && self.hold.is_some_and(|hold| self.last_heard.elapsed() > hold) {
            return Err(io::Error::other("the daemon has been silent for the hold time"));
        }
        let mut messages = encode(KEEPALIVE, &[]);
        if let Some(opening) = &mut self.opening {
            opening.add(into);
            match opening.next_message().map(|(kind, body)| decode(kind, body, None)) {
                Some(Some(Message::Open(open))) => {
                    let hold = Duration::from_secs(open.hold_s.min(HOLD_S).into());
                    self.hold = Some(hold).filter(|it| !it.is_zero());
                    // In one write, so that no daemon is left to wait for a tap that freezes.
                    messages = [reply(open.asn), messages].concat();
                    messages.extend(open.families.iter().copied().flat_map(end_of_rib));
                    // Not at once: BIRD ignores a request until it has begun to send its first table.
                    if open.marks_refresh && !open.marks_end {
                        self.requests.extend(open.families.into_iter().flat_map(refresh));
                    }
                }
                Some(Some(Message::Notification(reason))) => return Err(io::Error::other(reason)),
                None if self.last_sent.elapsed() < OPEN_WAIT => return Ok(()),
                _ => return Err(io::Error::other("the daemon sent no OPEN")),
            }
        } else if self.last_sent.elapsed() < KEEPALIVE_EVERY {
            return Ok(());
        } else {
            messages.append(&mut self.requests);
        }
        (self.opening, self.last_sent) = (None, Instant::now());
        self.socket.write_all(&messages)
    }
}

/// Counts of bytes wrap, as sequence numbers do.
fn excess(count: u32, over: u32) -> u64 {
    u64::try_from(count.wrapping_sub(over) as i32).unwrap_or(0)
}

/// An OPEN in the daemon's own AS. It offers both families, graceful restart for the End-of-RIB, and
/// route refresh with markers, for a daemon that sends no End-of-RIB. It takes
/// IPv6 next hops for IPv4 routes (RFC 8950), or the daemon would give its own address in their place,
/// and long-lived stale routes (RFC 9494) and extended messages (RFC 8654), or it would keep some paths back.
///
/// It says that it has just restarted. A daemon that restarts itself then leaves the tap out when it
/// counts the peers whose tables it needs, so the tap neither prolongs that wait nor ends it early.
fn reply(asn: u32) -> Vec<u8> {
    let families = [1, 4, 0, 1, 0, 1, 1, 4, 0, 2, 0, 1];
    let ipv6_next_hops = [5, 6, 0, 1, 0, 1, 0, 2];
    let stale_routes = [71, 14, 0, 1, 1, 0, 0, 0, 0, 0, 2, 1, 0, 0, 0, 0];
    let capabilities = [
        &families[..],
        &ipv6_next_hops,
        &[2, 0, 6, 0, 70, 0],
        &[64, 2, 0x80, 0],
        &stale_routes,
        &[65, 4],
        &asn.to_be_bytes(),
    ]
    .concat();
    let (short_asn, length) = (u16::try_from(asn).unwrap_or(AS_TRANS), capabilities.len() as u8);
    let header = [&[4][..], &short_asn.to_be_bytes(), &HOLD_S.to_be_bytes(), &IDENTIFIER];
    encode(OPEN, &[&header.concat()[..], &[length + 2, 2, length], &capabilities].concat())
}

#[cfg(test)]
mod tests;
