//! The tap's own iBGP session with the daemon, on which it only listens.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

use crate::Config;
use crate::bgp::{KEEPALIVE, Message, OPEN, Open, decode, encode};
use crate::stream::Framer;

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
}

/// What the tap's OPEN says, apart from its AS and its families.
pub fn capabilities() -> Open {
    Open { has_long_asns: true, ..Open::default() }
}

impl Monitor {
    pub fn connect(config: &Config) -> io::Result<Self> {
        let router = SocketAddr::new(config.router, config.port);
        let socket = Socket::new(Domain::for_address(router), Type::STREAM, None)?;
        socket.bind(&SocketAddr::new(config.source, 0).into())?;
        socket.connect_timeout(&router.into(), CONNECT_WAIT)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        Ok(Self {
            socket: socket.into(),
            opening: Some(Framer::default()),
            last_sent: Instant::now(),
        })
    }

    /// Appends what the daemon has sent, and keeps the session up.
    pub fn read(&mut self, into: &mut Vec<u8>) -> io::Result<()> {
        match (&self.socket).take(MAX_READ_BYTES).read_to_end(into) {
            Ok(length) if (length as u64) < MAX_READ_BYTES => {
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

/// An OPEN in the daemon's own AS. It offers both families, graceful restart for the End-of-RIB, and
/// route refresh, without which the command that refreshes all peers reports an error. It takes
/// IPv6 next hops for IPv4 routes (RFC 8950), or the daemon would give its own address in their place,
/// and long-lived stale routes (RFC 9494), or it would withdraw them.
fn reply(asn: u32) -> Vec<u8> {
    let families = [1, 4, 0, 1, 0, 1, 1, 4, 0, 2, 0, 1];
    let ipv6_next_hops = [5, 6, 0, 1, 0, 1, 0, 2];
    let capabilities = [
        &families[..],
        &ipv6_next_hops,
        &[2, 0],
        &[64, 2, 0, 0, 71, 0],
        &[65, 4],
        &asn.to_be_bytes(),
    ]
    .concat();
    let (short_asn, length) = (u16::try_from(asn).unwrap_or(AS_TRANS), capabilities.len() as u8);
    let header = [&[4][..], &short_asn.to_be_bytes(), &HOLD_S.to_be_bytes(), &IDENTIFIER];
    encode(OPEN, &[&header.concat()[..], &[length + 2, 2, length], &capabilities].concat())
}
