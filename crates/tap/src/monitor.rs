//! The tap's own iBGP session with the daemon, on which it only listens.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use inquest_roster::Time;
use socket2::{Domain, Socket, Type};

use crate::bgp::{KEEPALIVE, Message, OPEN, Open, decode, encode};
use crate::packet::Packet;
use crate::stream::Framer;
use crate::{Config, capture};

/// So the daemon soon drops a tap that is frozen, and queues nothing more for it.
const HOLD_S: u16 = 9;
/// An idle BIRD sends what it has queued only when something wakes it.
const KEEPALIVE_EVERY: Duration = Duration::from_millis(250);
const CONNECT_WAIT: Duration = Duration::from_millis(50);
/// The daemon must have sent its OPEN by then.
const OPEN_WAIT: Duration = Duration::from_secs(10);
const MAX_READ_BYTES: u64 = 1 << 20;
/// From a range for documentation, so that no router has it.
const IDENTIFIER: [u8; 4] = [198, 51, 100, 254];
const AS_TRANS: u16 = 23_456;

pub struct Monitor {
    pub socket: TcpStream,
    /// Until the daemon's OPEN has been answered.
    opening: Option<Framer>,
    last_sent: Instant,
    local: SocketAddr,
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
        let socket = TcpStream::from(socket);
        Ok(Self {
            local: socket.local_addr()?,
            first: None,
            read_bytes: 0,
            unread: None,
            socket,
            opening: Some(Framer::default()),
            last_sent: Instant::now(),
        })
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
        outcome
    }

    /// Appends what the daemon has sent, and keeps the session up. A tap that `is_behind` leaves
    /// what packets will date.
    pub fn read(&mut self, into: &mut Vec<u8>, is_behind: bool) -> io::Result<()> {
        let most = if is_behind && self.is_dated() { 0 } else { MAX_READ_BYTES };
        match self.append(most, into) {
            Ok(length) if (length as u64) < most => {
                return Err(io::Error::other("the daemon closed the session"));
            }
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
        if let Some(opening) = &mut self.opening {
            opening.add(into);
            match opening.next_message().map(|(kind, body)| decode(kind, body, None)) {
                Some(Some(Message::Open(open))) => self.socket.write_all(&reply(open.asn))?,
                Some(Some(Message::Notification(reason))) => return Err(io::Error::other(reason)),
                None if self.last_sent.elapsed() < OPEN_WAIT => return Ok(()),
                _ => return Err(io::Error::other("the daemon sent no OPEN")),
            }
        } else if self.last_sent.elapsed() < KEEPALIVE_EVERY {
            return Ok(());
        }
        (self.opening, self.last_sent) = (None, Instant::now());
        self.socket.write_all(&encode(KEEPALIVE, &[]))
    }
}

/// Counts of bytes wrap, as sequence numbers do.
fn excess(count: u32, over: u32) -> u64 {
    u64::try_from(count.wrapping_sub(over) as i32).unwrap_or(0)
}

/// An OPEN in the daemon's own AS. It offers both families, graceful restart for the End-of-RIB, and
/// route refresh, without which the command that refreshes all peers reports an error. It takes
/// IPv6 next hops for IPv4 routes (RFC 8950), or the daemon would give its own address in their place,
/// and long-lived stale routes (RFC 9494), or it would withdraw them.
fn reply(asn: u32) -> Vec<u8> {
    let families = [1, 4, 0, 1, 0, 1, 1, 4, 0, 2, 0, 1];
    let ipv6_next_hops = [5, 6, 0, 1, 0, 1, 0, 2];
    let stale_routes = [71, 14, 0, 1, 1, 0, 0, 0, 0, 0, 2, 1, 0, 0, 0, 0];
    let capabilities = [
        &families[..],
        &ipv6_next_hops,
        &[2, 0],
        &[64, 2, 0, 0],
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
mod tests {
    use bgpkit_parser::models::ParamValue;
    use bgpkit_parser::parser::bgp::messages::parse_bgp_open_message;

    use crate::bgp::HEADER_BYTES;

    #[test]
    fn the_tap_asks_for_ipv6_next_hops_and_stale_routes() {
        let open =
            parse_bgp_open_message(&mut super::reply(1).split_off(HEADER_BYTES).into()).unwrap();
        let ParamValue::Capacities(all) = &open.opt_params[0].param_value else {
            panic!("{open:?}")
        };
        let codes = Vec::from_iter(all.iter().map(|it| u8::from(it.ty)));
        assert!(codes.contains(&5) && codes.contains(&71), "{codes:?}");
    }
}
