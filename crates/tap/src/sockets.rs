//! The machine's addresses and its connections, as the kernel lists them.
//!
//! The connections come from `sock_diag(7)`, since `/proc/net/tcp` takes ten times as long to read.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use nix::libc::{AF_INET, AF_INET6, AF_NETLINK, IPPROTO_TCP, NETLINK_SOCK_DIAG};
use nix::libc::{NLM_F_DUMP, NLM_F_REQUEST, NLMSG_DONE, NLMSG_ERROR};
use nix::sys::socket::SockaddrStorage;
use socket2::{Socket, Type};

use crate::observer::{Ends, Established};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_INFO: u16 = 2;
const TCP_ESTABLISHED: u32 = 1;
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = HEADER_BYTES + 56;

pub fn addresses() -> io::Result<BTreeSet<IpAddr>> {
    let all = nix::ifaddrs::getifaddrs()?.filter_map(|interface| interface.address);
    let v6 = |it: &SockaddrStorage| it.as_sockaddr_in6().map(|it| it.ip().into());
    Ok(all
        .filter_map(|it| it.as_sockaddr_in().map(|it| it.ip().into()).or_else(|| v6(&it)))
        .collect())
}

/// Those with `port` at either end. A list can skip one while others change, so it is read again
/// if it lacks one of `before`.
pub fn established(port: u16, before: &Established) -> io::Result<Established> {
    let read = || {
        let mut all = [list(AF_INET)?, list(AF_INET6)?].concat();
        all.retain(|((local, remote), _)| local.port() == port || remote.port() == port);
        io::Result::Ok(Established::from_iter(all))
    };
    let mut all = read()?;
    if before.keys().any(|ends| !all.contains_key(ends)) {
        all.extend(read()?);
    }
    Ok(all)
}

fn list(family: i32) -> io::Result<Vec<(Ends, bool)>> {
    let mut socket = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    let mut request = [
        &(REQUEST_BYTES as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &((NLM_F_REQUEST | NLM_F_DUMP) as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, IPPROTO_TCP as u8, 1 << (INET_DIAG_INFO - 1), 0],
        &(1_u32 << TCP_ESTABLISHED).to_ne_bytes(),
    ]
    .concat();
    request.resize(REQUEST_BYTES, 0);
    socket.send(&request)?;
    let (mut all, mut buffer) = (Vec::new(), vec![0; 1 << 15]);
    loop {
        let length = socket.read(&mut buffer)?;
        let mut rest = &buffer[..length];
        while let Some(&[a, b, c, d, low, high, ..]) = rest.first_chunk::<HEADER_BYTES>() {
            let length =
                (u32::from_ne_bytes([a, b, c, d]) as usize).next_multiple_of(4).max(HEADER_BYTES);
            let body = &rest.split_off(..length).ok_or(io::ErrorKind::InvalidData)?[HEADER_BYTES..];
            let code = body.first_chunk().map_or(0, |&code| i32::from_ne_bytes(code));
            match i32::from(u16::from_ne_bytes([low, high])) {
                NLMSG_DONE | NLMSG_ERROR if code < 0 => {
                    return Err(io::Error::from_raw_os_error(-code));
                }
                NLMSG_DONE => return Ok(all),
                _ => all.extend(
                    end(body, 4, 8)
                        .zip(end(body, 6, 24))
                        .map(|it| (it, is_past_opens(body) != Some(false))),
                ),
            }
        }
    }
}

/// From an `inet_diag_msg`, with its port and its address at these offsets.
fn end(message: &[u8], port: usize, address: usize) -> Option<SocketAddr> {
    let octets = *message.get(address..)?.first_chunk::<16>()?;
    let address = match i32::from(message[0]) {
        AF_INET => IpAddr::from(*octets.first_chunk::<4>()?),
        _ => IpAddr::from(octets).to_canonical(),
    };
    Some(SocketAddr::new(address, u16::from_be_bytes(*message.get(port..)?.first_chunk()?)))
}

/// Whether the daemon has both read and written, and more than an OPEN each way has passed. The
/// kernel accepts a connection, and takes the peer's OPEN, for a daemon that is frozen too.
fn is_past_opens(message: &[u8]) -> Option<bool> {
    let number = |bytes: &[u8], at| Some(u32::from_ne_bytes(*bytes.get(at..)?.first_chunk()?));
    let (unread, info) = (number(message, 56)?, tcp_info(message)?);
    let received = u64::from_ne_bytes(*info.get(128..)?.first_chunk()?);
    let (segments_in, segments_out) = (number(info, 152)?, number(info, 156)?);
    Some(received > unread.into() && segments_out > 0 && segments_in.max(segments_out) > 1)
}

/// Among the attributes after an `inet_diag_msg`.
fn tcp_info(message: &[u8]) -> Option<&[u8]> {
    let mut rest = message.get(72..)?;
    loop {
        let &[a, b, c, d] = rest.first_chunk()?;
        let length = usize::from(u16::from_ne_bytes([a, b])).next_multiple_of(4).max(4);
        let attribute = rest.split_off(..length)?;
        if u16::from_ne_bytes([c, d]) == INET_DIAG_INFO {
            return attribute.get(4..);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn both_ends_of_a_connection_are_listed_until_it_closes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.local_addr().unwrap();
        let (client, (mut accepted, from)) =
            (TcpStream::connect(server).unwrap(), listener.accept().unwrap());
        let both =
            |is_open| Established::from([((server, from), is_open), ((from, server), is_open)]);
        let listed = || established(server.port(), &both(true)).unwrap();
        io::Write::write_all(&mut &client, &[0]).unwrap();
        accepted.peek(&mut [0]).unwrap();
        assert_eq!(listed(), both(false), "a frozen daemon has an OPEN waiting");
        accepted.read_exact(&mut [0]).unwrap();
        for (mut from, mut to, is_open) in [(&accepted, &client, false), (&client, &accepted, true)]
        {
            io::Write::write_all(&mut from, &[0]).unwrap();
            to.read_exact(&mut [0]).unwrap();
            assert_eq!(listed(), both(is_open));
        }
        drop(client);
        assert_eq!(accepted.read(&mut [0]).unwrap(), 0);
        assert_eq!(listed(), Established::new());
    }
}
