//! Reads the wire, the kernel's sockets and the best paths, in an order that puts causes first.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io::{self, IoSliceMut};
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use inquest_roster::Time;
use nix::errno::Errno;
use nix::libc::PACKET_OUTGOING;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{ControlMessageOwned, LinkAddr, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeVal;
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use crate::monitor::Monitor;
use crate::observer::{Established, Input};
use crate::run::STALL_MS;
use crate::{Config, sockets};

/// Every protocol, in network order. No narrower socket sees what the machine sends.
const ETH_P_ALL: u16 = 3_u16.to_be();
const BUFFER_BYTES: usize = 32 << 20;
/// With offloads, a captured segment is far longer than a frame.
const MAX_PACKET_BYTES: usize = 1 << 19;
/// How often the sockets are read, and so the lease renewed, when no best path changes.
const IDLE_MS: u64 = 250;
const IDLE: Duration = Duration::from_millis(IDLE_MS);
/// The least time between two such reads. Best paths wait for the next.
const BUSY: Duration = Duration::from_millis(20);
const REDIAL: Duration = Duration::from_millis(500);

struct Listener<'a> {
    config: &'a Config,
    packets: &'a Socket,
    inputs: &'a SyncSender<(Time, Input)>,
    buffer: Vec<u8>,
    monitor: Option<Monitor>,
    dial_at: Instant,
    /// Why the tap's own session was last down.
    trouble: String,
    addresses: BTreeSet<IpAddr>,
    established: Established,
    /// How many packets the kernel has dropped, as far as it has said.
    dropped: u32,
    /// Of best paths, since the sockets were last read.
    late_bytes: usize,
    /// Best paths that wait for the list of sockets, and when they were read.
    held: Option<(Time, Vec<u8>)>,
}

/// A socket that gets a copy of each TCP packet to or from `port`, from its IP header on.
pub fn open(port: u16) -> Result<Socket> {
    let attempt = || {
        let socket =
            Socket::new(Domain::PACKET, Type::DGRAM, Some(Protocol::from(i32::from(ETH_P_ALL))))?;
        socket.attach_filter(&filter(port))?;
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        setsockopt(&socket, sockopt::RxqOvfl, &1)?;
        enlarge(&socket)?;
        io::Result::Ok(socket)
    };
    attempt().context("cannot capture packets; the tap needs CAP_NET_RAW")
}

/// Gives a socket room for a burst.
pub fn enlarge(socket: &Socket) -> io::Result<()> {
    setsockopt(socket, sockopt::RcvBufForce, &BUFFER_BYTES)
        .or_else(|_| socket.set_recv_buffer_size(BUFFER_BYTES))
}

/// Returns once nobody takes the inputs.
pub fn listen(config: &Config, packets: &Socket, inputs: &SyncSender<(Time, Input)>) -> Result<()> {
    if packets.recv_buffer_size()? < BUFFER_BYTES {
        tracing::warn!(
            "a burst of routes may overflow the capture buffer; raise net.core.rmem_max to {BUFFER_BYTES}"
        );
    }
    let mut listener = Listener::new(config, packets, inputs);
    let Err(error) = listener.run();
    let is_heard = inputs.send((Time::now(), Input::Failed)).is_ok();
    if is_heard { Err(error).context("capture failed") } else { Ok(()) }
}

impl<'a> Listener<'a> {
    fn new(config: &'a Config, packets: &'a Socket, inputs: &'a SyncSender<(Time, Input)>) -> Self {
        Self {
            config,
            packets,
            inputs,
            buffer: vec![0; MAX_PACKET_BYTES],
            monitor: None,
            dial_at: Instant::now(),
            trouble: String::new(),
            addresses: BTreeSet::new(),
            established: Established::new(),
            dropped: 0,
            late_bytes: 0,
            held: None,
        }
    }

    fn run(&mut self) -> io::Result<std::convert::Infallible> {
        self.read_sockets(false)?;
        loop {
            let last = Instant::now();
            while last.elapsed() < IDLE {
                let takes_best = last.elapsed() >= BUSY;
                if self.wait(
                    takes_best,
                    if takes_best { IDLE } else { BUSY }.saturating_sub(last.elapsed()),
                )? {
                    break;
                }
                self.read_packets(Time::now())?;
            }
            let caught_up = Time::now();
            self.read_packets(caught_up)?;
            self.end_round(caught_up)?;
        }
    }

    /// Gives the sockets, and then the best paths. The packets up to `caught_up` have been given.
    fn end_round(&mut self, caught_up: Time) -> io::Result<()> {
        self.give_best(caught_up.minus_ms(IDLE_MS))?;
        let ((best, lost), now) = (self.read_best(is_late(caught_up)), Time::now());
        self.held = (!best.is_empty()).then_some((now, best));
        if self.held.is_some() && now.ms_since(caught_up) > STALL_MS {
            self.give(now, Input::Late)?;
        }
        let read_at = self.read_sockets(true)?;
        let lost = lost.or_else(|| {
            let error = self.monitor.as_mut()?.check(&self.addresses, &self.established).err()?;
            Some(self.lose_session(&error))
        });
        // With that much unread, the daemon may have had to wait.
        if std::mem::take(&mut self.late_bytes) > self.packets.recv_buffer_size()? / 8 {
            self.give(read_at, Input::Late)?;
        }
        let best = self.held.take().map(|(_, best)| Input::Best(best));
        best.into_iter().chain(lost.map(Input::BestLost)).try_for_each(|it| self.give(read_at, it))
    }

    /// Until a packet comes. Returns whether best paths have.
    fn wait(&self, takes_best: bool, longest: Duration) -> io::Result<bool> {
        let monitor = self.monitor.as_ref().filter(|_| takes_best).map(|it| it.socket.as_fd());
        let sockets = [self.packets.as_fd()].into_iter().chain(monitor);
        let mut sockets = Vec::from_iter(sockets.map(|it| PollFd::new(it, PollFlags::POLLIN)));
        match poll(&mut sockets, longest.as_millis() as u16 + 1) {
            Ok(_) | Err(Errno::EINTR) => Ok(sockets.get(1).and_then(PollFd::any).unwrap_or(false)),
            Err(error) => Err(error.into()),
        }
    }

    /// What has come, and why the session is down if that is news.
    fn read_best(&mut self, is_behind: bool) -> (Vec<u8>, Option<String>) {
        let mut bytes = Vec::new();
        let outcome = match &mut self.monitor {
            Some(monitor) => monitor.read(&mut bytes, is_behind),
            None if Instant::now() < self.dial_at => Ok(()),
            None => Monitor::connect(self.config).map(|monitor| self.monitor = Some(monitor)),
        };
        (bytes, outcome.err().map(|error| self.lose_session(&error)))
    }

    /// Returns the reason to give for that.
    fn lose_session(&mut self, error: &io::Error) -> String {
        (self.monitor, self.dial_at) = (None, Instant::now() + REDIAL);
        let Config { router, source, .. } = self.config;
        let trouble = format!("it has no session from {source} to the daemon at {router}");
        if std::mem::replace(&mut self.trouble, error.to_string()) != self.trouble {
            tracing::warn!("{trouble}: {error}");
        }
        trouble
    }

    /// The packets come first, since they say better why a socket has gone.
    fn read_sockets(&mut self, after_packets: bool) -> io::Result<Time> {
        let read_at = Time::now();
        self.addresses = sockets::addresses()?;
        self.addresses.insert(self.config.source);
        self.established = sockets::established(self.config.port, &self.established)?;
        if after_packets {
            self.read_packets(Time::now())?;
        }
        self.give_best(read_at.minus_ms(IDLE_MS))?;
        let (addresses, established) = (self.addresses.clone(), self.established.clone());
        self.give(read_at, Input::Sockets { read_at, addresses, established })?;
        Ok(read_at)
    }

    /// All that were captured by `until`, and perhaps one more.
    fn read_packets(&mut self, until: Time) -> io::Result<()> {
        let mut control = nix::cmsg_space!(TimeVal, u32);
        loop {
            let mut parts = [IoSliceMut::new(&mut self.buffer)];
            let (length, is_sent, time, dropped) = match recvmsg::<LinkAddr>(
                self.packets.as_raw_fd(),
                &mut parts,
                Some(&mut control),
                MsgFlags::MSG_DONTWAIT,
            ) {
                Ok(packet) => {
                    let is_sent = packet.address.is_some_and(|it| it.pkttype() == PACKET_OUTGOING);
                    let time = packet.cmsgs()?.find_map(captured_at).unwrap_or(until);
                    (
                        packet.bytes,
                        is_sent,
                        time,
                        packet.cmsgs()?.find_map(dropped_before).unwrap_or(0),
                    )
                }
                Err(Errno::EAGAIN) => return Ok(()),
                Err(Errno::EINTR | Errno::ENETDOWN) => continue,
                Err(error) => return Err(error.into()),
            };
            self.give_best(time.minus_ms(IDLE_MS))?;
            if std::mem::replace(&mut self.dropped, dropped) != dropped {
                self.give(time, Input::Dropped)?;
            }
            let packet = self.buffer[..length].to_vec();
            self.monitor.iter_mut().for_each(|it| it.note(time, &packet));
            if is_late(time) {
                self.give_best(time)?;
            }
            self.give(time, if is_sent { Input::Sent(packet) } else { Input::Received(packet) })?;
            if time > until {
                return Ok(());
            }
        }
    }

    /// Gives the best paths that had come `by` then with their own times, before a later input
    /// moves the lease past them.
    fn give_best(&mut self, by: Time) -> io::Result<()> {
        let captured = self.monitor.as_mut().and_then(|it| it.read_captured(by));
        self.late_bytes += captured.as_ref().map_or(0, |it| it.1.len());
        let held = self.held.take_if(|it| it.0 <= by || captured.is_some());
        held.into_iter().chain(captured).try_for_each(|(at, it)| self.give(at, Input::Best(it)))
    }

    fn give(&self, time: Time, input: Input) -> io::Result<()> {
        self.inputs.send((time, input)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

fn is_late(time: Time) -> bool {
    Time::now().ms_since(time) > IDLE_MS
}

fn captured_at(message: ControlMessageOwned) -> Option<Time> {
    let ControlMessageOwned::ScmTimestamp(time) = message else { return None };
    u64::try_from(time.tv_sec() * 1_000 + time.tv_usec() / 1_000).ok().map(Time)
}

fn dropped_before(message: ControlMessageOwned) -> Option<u32> {
    let ControlMessageOwned::RxqOvfl(count) = message else { return None };
    Some(count)
}

/// Classic BPF for `tcp port PORT`. A jump counts the instructions that it skips.
fn filter(port: u16) -> [SockFilter; 17] {
    const LOAD_BYTE: u16 = 0x30;
    const LOAD_HALF: u16 = 0x28;
    const LOAD_HALF_AFTER_HEADER: u16 = 0x48;
    const HEADER_OF_IPV4: u16 = 0xb1;
    const HEADER_OF_LENGTH: u16 = 0x01;
    const JUMP: u16 = 0x05;
    const RETURN: u16 = 0x06;
    /// Where a load gives the packet's EtherType.
    const PROTOCOL: u32 = -0x1000_i32 as u32;
    const TCP: u32 = 6;
    let step = |code, value| SockFilter::new(code, 0, 0, value);
    let if_equal = |value, then, otherwise| SockFilter::new(0x15, then, otherwise, value);
    [
        step(LOAD_HALF, PROTOCOL),
        if_equal(0x0800, 0, 4),
        step(LOAD_BYTE, 9),
        if_equal(TCP, 0, 12),
        step(HEADER_OF_IPV4, 0),
        step(JUMP, 4),
        if_equal(0x86dd, 0, 9),
        step(LOAD_BYTE, 6),
        if_equal(TCP, 0, 7),
        step(HEADER_OF_LENGTH, 40),
        step(LOAD_HALF_AFTER_HEADER, 0),
        if_equal(port.into(), 3, 0),
        step(LOAD_HALF_AFTER_HEADER, 2),
        if_equal(port.into(), 1, 0),
        step(RETURN, 0),
        step(RETURN, u32::MAX),
        step(RETURN, 0),
    ]
}
