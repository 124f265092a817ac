//! The kernel's table of this machine's TCP sockets.

use std::io;
use std::net::SocketAddr;

use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage};
use rustix::net::{AddressFamily, SocketType, netlink, socket};

/// Makes the kernel look a socket up by its addresses alone.
const NO_COOKIE: [u8; 8] = [0xff; 8];
const MAX_REPLY_BYTES: usize = 32 << 10;

/// One that some process holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Socket {
    pub local: SocketAddr,
    pub peer: SocketAddr,
    pub user: u32,
    pub inode: u32,
}

/// The socket that is connected from `client` to `server`.
pub(crate) fn of_connection(client: SocketAddr, server: SocketAddr) -> io::Result<Socket> {
    let id = SocketId {
        source_address: client.ip(),
        source_port: client.port(),
        destination_address: server.ip(),
        destination_port: server.port(),
        interface_id: 0,
        cookie: NO_COOKIE,
    };
    // One that is gone gives way to a listener on its port.
    let found = ask(id, StateFlags::all(), 0)?.pop().filter(|it| it.peer.port() == server.port());
    found.ok_or(io::ErrorKind::NotFound.into())
}

pub(crate) fn listening() -> io::Result<Vec<Socket>> {
    all(StateFlags::LISTEN)
}

/// Slow on a machine that has many.
pub(crate) fn connected() -> io::Result<Vec<Socket>> {
    all(StateFlags::all() - StateFlags::LISTEN - StateFlags::TIME_WAIT)
}

fn all(states: StateFlags) -> io::Result<Vec<Socket>> {
    let [v4, v6] =
        [SocketId::new_v4(), SocketId::new_v6()].map(|id| ask(id, states.clone(), NLM_F_DUMP));
    Ok([v4?, v6?].concat())
}

fn ask(socket_id: SocketId, states: StateFlags, flags: u16) -> io::Result<Vec<Socket>> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if socket_id.source_address.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states,
        socket_id,
    }));
    request.header.flags = NLM_F_REQUEST | flags;
    request.finalize();
    let mut bytes = vec![0; request.buffer_len()];
    request.serialize(&mut bytes);

    // The kernel replies within these calls, so they never wait.
    let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    rustix::io::write(&kernel, &bytes)?;
    let (mut replies, mut sockets) = (vec![0; MAX_REPLY_BYTES], Vec::new());
    loop {
        let length = rustix::io::read(&kernel, &mut replies[..])?;
        let mut rest = &replies[..length];
        while !rest.is_empty() {
            let reply = NetlinkMessage::deserialize(rest).map_err(io::Error::other)?;
            rest = &rest[reply.header.length as usize..];
            let found = match reply.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found)) => found.header,
                NetlinkPayload::Error(error) => return Err(error.into()),
                _ => return Ok(sockets),
            };
            let id = found.socket_id;
            // One that has been closed has no inode, and may be listed as root's.
            sockets.extend((found.inode != 0).then(|| Socket {
                local: (id.source_address.to_canonical(), id.source_port).into(),
                peer: (id.destination_address.to_canonical(), id.destination_port).into(),
                user: found.uid,
                inode: found.inode,
            }));
        }
        if flags != NLM_F_DUMP {
            return Ok(sockets);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_connection_has_a_user_only_while_its_client_holds_it() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.local_addr().unwrap();
        let stream = TcpStream::connect(server).unwrap();
        let (_accepted, client) = listener.accept().unwrap();
        let me = rustix::process::geteuid().as_raw();
        assert_eq!(of_connection(client, server).unwrap().user, me);
        stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(of_connection(client, server).unwrap().user, me);
        drop(stream);
        assert!(of_connection(client, server).is_err());
    }
}
