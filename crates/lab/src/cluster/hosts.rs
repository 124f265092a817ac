//! Where a lab cluster's nodes listen.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use inquest_net::{read_key, write_key};
use inquest_roster::SecretKey;
use rand::Rng;

/// Below every system's ephemeral ports, so that no outgoing connection can take the port of a
/// node that is down.
const LOCAL_PORTS: Range<u16> = 10_000..32_000;
const FIRST_PORT: u16 = 12_000;

/// The machines of a cluster, each with the port of its first node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hosts(Vec<(String, u16)>);

impl Hosts {
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&crate::read_text(path)?)
            .with_context(|| format!("cannot use the hosts file {}", path.display()))
    }

    /// Reads lines of `HOST` or `HOST:FIRST_PORT`.
    pub fn parse(text: &str) -> Result<Self> {
        let mut hosts: Vec<(String, u16)> = Vec::new();
        for (line, row) in (1..).zip(text.lines()) {
            let row = row.split('#').next().unwrap_or_default().trim();
            let (host, port) = match row.rsplit_once(':').filter(|_| !row.ends_with(']')) {
                Some((host, port)) => (host, port.parse().ok()),
                None => (row, Some(FIRST_PORT)),
            };
            let is_name = host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
            let Some(port) =
                port.filter(|_| is_name || ip(host).is_some() && host.starts_with('['))
            else {
                bail!("line {line}: write one HOST or HOST:FIRST_PORT a line, not `{row}`");
            };
            let repeated = hosts.iter().any(|(other, _)| other == host);
            ensure!(!repeated, "line {line}: `{host}` is listed twice");
            if !host.is_empty() {
                hosts.push((host.to_owned(), port));
            }
        }
        ensure!(!hosts.is_empty(), "it lists no machine; write one name or address a line");
        Ok(Self(hosts))
    }

    /// Free ports on this machine, as `machines` loopback addresses that no other cluster is
    /// likely to draw. Where only 127.0.0.1 is loopback, that is the one machine.
    pub(crate) fn local(machines: u8, nodes: usize) -> Result<Self> {
        let mut rng = rand::rng();
        for _ in 0..100 {
            let [a, b] = [rng.random_range(1..=254), rng.random()];
            let mut ips: Vec<_> =
                (1..=machines.max(1)).map(|c| Ipv4Addr::new(127, a, b, c)).collect();
            if TcpListener::bind((ips[0], 0)).is_err() {
                ips = vec![Ipv4Addr::LOCALHOST];
            }
            let port = rng.random_range(LOCAL_PORTS.start..LOCAL_PORTS.end - nodes as u16);
            let hosts = Self(ips.iter().map(|ip| (ip.to_string(), port)).collect());
            if hosts.addresses(nodes)?.iter().all(|address| TcpListener::bind(address).is_ok()) {
                return Ok(hosts);
            }
        }
        bail!("found no {nodes} free ports in a row on loopback; stop other clusters")
    }

    /// Deals `nodes` out to the machines in turn.
    pub fn addresses(&self, nodes: usize) -> Result<Vec<String>> {
        let address = |node: usize| {
            let (host, first) = &self.0[node % self.0.len()];
            let port = u16::try_from(usize::from(*first) + node / self.0.len());
            Ok(format!("{host}:{}", port.with_context(|| format!("`{host}` runs out of ports"))?))
        };
        (0..nodes).map(address).collect()
    }

    /// The secret that gives a cluster on these hosts its keys, from the file beside the list at `path`.
    /// Where all hosts are this machine, that file is made if need be.
    pub fn secret(&self, path: &Path) -> Result<SecretKey> {
        let path = path.with_added_extension("key");
        if self.0.iter().all(|(host, _)| ip(host).is_some_and(|ip| ip.is_loopback())) {
            // This fails if the key is there already, as it is for all but the first host.
            let _ = write_key(&path, &SecretKey::generate());
        }
        ensure!(
            path.exists(),
            "the machines need a secret; make one with `inquest keygen {}`, and copy it to each",
            path.display()
        );
        Ok(read_key(&path)?)
    }

    pub(crate) fn contains(&self, host: &str) -> bool {
        self.0.iter().any(|(other, _)| other == host)
    }
}

/// Where the node at `address` listens. A machine's name often resolves to loopback on the machine
/// itself, so anything but a loopback address means every interface.
pub fn listen_address(address: &str) -> Option<SocketAddr> {
    let (host, port) = address.rsplit_once(':')?;
    let ip = match ip(host) {
        Some(ip) if ip.is_loopback() => ip,
        Some(IpAddr::V6(_)) => std::net::Ipv6Addr::UNSPECIFIED.into(),
        None if host == "localhost" => return None,
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Some(SocketAddr::new(ip, port.parse().ok()?))
}

fn ip(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_are_dealt_out_in_turn() {
        let hosts = Hosts::parse("# rack 1\r\nalpha\r\n\r\nbeta:9000 # old\r\n[::1]").unwrap();
        let expected = ["alpha:12000", "beta:9000", "[::1]:12000", "alpha:12001", "beta:9001"];
        assert_eq!(hosts.addresses(5).unwrap(), expected);
    }

    #[test]
    fn mistakes_name_their_line() {
        for text in ["alpha\nalpha", "alpha\nbeta gamma", "alpha\nbeta:http"] {
            assert!(Hosts::parse(text).unwrap_err().to_string().starts_with("line 2"), "{text}");
        }
    }

    #[test]
    fn a_local_cluster_listens_on_loopback_only() {
        for address in Hosts::local(2, 6).unwrap().addresses(6).unwrap() {
            assert!(listen_address(&address).unwrap().ip().is_loopback());
        }
        assert_eq!(listen_address("alpha:12001").unwrap().to_string(), "0.0.0.0:12001");
    }
}
