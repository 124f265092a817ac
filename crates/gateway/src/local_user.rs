//! Which user of this machine is at the other end of a loopback connection.

use std::io;
use std::net::SocketAddr;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage};
use rustix::net::{AddressFamily, SocketType, netlink, socket};

/// Makes the kernel look a socket up by its addresses alone.
const NO_COOKIE: [u8; 8] = [0xff; 8];

/// The id of the user who holds the socket that is connected from `client` to `server`.
pub(crate) fn of_connection(client: SocketAddr, server: SocketAddr) -> io::Result<u32> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if client.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id: SocketId {
            source_address: client.ip(),
            source_port: client.port(),
            destination_address: server.ip(),
            destination_port: server.port(),
            interface_id: 0,
            cookie: NO_COOKIE,
        },
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut bytes = vec![0; request.buffer_len()];
    request.serialize(&mut bytes);

    // The kernel has replied by the time that the write returns.
    let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    rustix::io::write(&kernel, &bytes)?;
    let mut reply = [0; 4096];
    let length = rustix::io::read(&kernel, &mut reply)?;
    let reply = NetlinkMessage::deserialize(&reply[..length]).map_err(io::Error::other)?;
    match reply.payload {
        // A socket that has been closed has no inode, and may be listed as root's. One that is gone
        // gives way to a listener on its port.
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found))
            if found.header.inode != 0
                && found.header.socket_id.destination_port == server.port() =>
        {
            Ok(found.header.uid)
        }
        _ => Err(io::ErrorKind::NotFound.into()),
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
        assert_eq!(of_connection(client, server).unwrap(), me);
        stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(of_connection(client, server).unwrap(), me);
        drop(stream);
        assert!(of_connection(client, server).is_err());
    }
}
