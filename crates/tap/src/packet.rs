//! A captured IP packet.

use std::net::{IpAddr, SocketAddr};

use etherparse::{LaxNetSlice, LaxSlicedPacket, TcpSlice, TransportSlice};

pub struct Packet<'a> {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub segment: TcpSlice<'a>,
}

impl<'a> Packet<'a> {
    /// None unless it is TCP.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let packet = LaxSlicedPacket::from_ip(bytes).ok()?;
        let (from, to): (IpAddr, IpAddr) = match packet.net? {
            LaxNetSlice::Ipv4(ip) => {
                (ip.header().source_addr().into(), ip.header().destination_addr().into())
            }
            LaxNetSlice::Ipv6(ip) => {
                (ip.header().source_addr().into(), ip.header().destination_addr().into())
            }
            _ => return None,
        };
        let TransportSlice::Tcp(segment) = packet.transport? else { return None };
        let (from, to) =
            ((from, segment.source_port()).into(), (to, segment.destination_port()).into());
        Some(Self { from, to, segment })
    }
}
