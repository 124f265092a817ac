//! Further peers of r1, outside the roster, that say what a test gives them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Write, copy, sink};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bgpkit_parser::BgpkitParser;
use bgpkit_parser::models::{Community, MetaCommunity};
use inquest_rules::IpNet;
use rustix::net::{AddressFamily, SocketType, bind, connect, socket};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::{OUTSIDE, Routers};

const ROUTER: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);

/// It has no hold time, and throws away what it hears.
pub struct Speaker {
    pub address: Ipv4Addr,
    socket: TcpStream,
}

impl Routers {
    /// The peer with this `number`, from 2 on. r1 sends it routes only if it `listens`.
    pub fn speaker(&self, number: u8, asn: u32, listens: bool) -> Result<Speaker> {
        let address = Ipv4Addr::new(198, 18, 0, number);
        self.run("r1", "ip", &["address", "replace", &format!("{ROUTER}/24"), "dev", "to-isp"])?;
        self.run(OUTSIDE, "ip", &["address", "add", &format!("{address}/24"), "dev", "to-r1"])?;
        let neighbor = |words: &str| format!("neighbor {address} {words}");
        let mut lines = ["ip prefix-list nothing seq 5 deny any", "router bgp 65001"]
            .map(String::from)
            .to_vec();
        lines.extend([neighbor(&format!("remote-as {asn}")), neighbor("passive")]);
        lines.extend(["address-family ipv4 unicast".into(), neighbor("activate")]);
        lines.extend((!listens).then(|| neighbor("prefix-list nothing out")));
        self.configure("r1", &Vec::from_iter(lines.iter().map(String::as_str)))?;
        self.wait_for("the peer", || {
            Ok(self
                .vtysh("r1", &[&format!("show bgp neighbor {address}")])?
                .contains("state = Active"))
        })?;

        let network = File::open(format!("/proc/{}/ns/net", self.namespaces[OUTSIDE].pid()))?;
        let dial = std::thread::spawn(move || {
            move_into_link_name_space(network.as_fd(), Some(LinkNameSpaceType::Network))?;
            let socket = socket(AddressFamily::INET, SocketType::STREAM, None)?;
            bind(&socket, &SocketAddr::from((address, 0)))?;
            connect(&socket, &SocketAddr::from((ROUTER, 179))).map(|()| TcpStream::from(socket))
        });
        let mut speaker =
            Speaker { address, socket: dial.join().ok().context("dialling failed")?? };
        let mut heard = speaker.socket.try_clone()?;
        std::thread::spawn(move || copy(&mut heard, &mut sink()));
        let short_asn = u16::try_from(asn).unwrap_or(23_456).to_be_bytes();
        let capabilities = [14, 2, 12, 1, 4, 0, 1, 0, 1, 65, 4];
        speaker.send(
            1,
            &[&[4][..], &short_asn, &[0, 0], &address.octets(), &capabilities, &asn.to_be_bytes()],
        )?;
        speaker.send(4, &[])?;
        Ok(speaker)
    }

    /// Plays the IPv4 updates of a gzipped MRT file so many times as fast, with a speaker for each
    /// of the collector's peers. Returns the prefixes. Their sessions stay up until the lab ends.
    pub fn replay(&self, file: &Path, speed: f64) -> Result<BTreeSet<IpNet>> {
        let updates =
            BgpkitParser::from_reader(flate2::read::MultiGzDecoder::new(File::open(file)?));
        let updates = Vec::from_iter(
            updates.into_elem_iter().filter(|it| matches!(it.prefix.prefix, IpNet::V4(_))),
        );
        let mut speakers = BTreeMap::new();
        for update in &updates {
            let number = u8::try_from(speakers.len() + 2)?;
            if let Entry::Vacant(place) = speakers.entry(update.peer_ip) {
                place.insert(self.speaker(number, update.peer_asn.into(), false)?);
            }
        }
        // Otherwise a session's start would pass for the cause of its first routes.
        sleep(Duration::from_secs(3));
        let (began, first) = (Instant::now(), updates.first().map_or(0.0, |it| it.timestamp));
        for update in &updates {
            sleep(
                Duration::try_from_secs_f64((update.timestamp - first) / speed)?
                    .saturating_sub(began.elapsed()),
            );
            let (speaker, prefix) =
                (speakers.get_mut(&update.peer_ip).context("no speaker")?, [update.prefix.prefix]);
            let tags = update.communities.iter().flatten().filter_map(|it| match it {
                MetaCommunity::Plain(Community::Custom(asn, value)) => {
                    Some(u32::from(*asn) << 16 | u32::from(*value))
                }
                _ => None,
            });
            match &update.as_path {
                Some(path) => {
                    let path =
                        Vec::from_iter(path.iter_segments().flatten().map(|&asn| u32::from(asn)));
                    speaker.announce(&prefix, &path, &Vec::from_iter(tags))?;
                }
                None => speaker.withdraw(&prefix)?,
            }
        }
        Ok(updates.iter().map(|update| update.prefix.prefix).collect())
    }
}

impl Speaker {
    /// IPv4 prefixes, as many as fit a message.
    pub fn announce(
        &mut self,
        prefixes: &[IpNet],
        path: &[u32],
        communities: &[u32],
    ) -> Result<()> {
        let words =
            |words: &[u32]| Vec::from_iter(words.iter().flat_map(|word| word.to_be_bytes()));
        let segment = sized(&[&[2, path.len() as u8][..], &words(path)].concat());
        let mut attributes =
            [&[0x40, 1, 1, 0, 0x50, 2][..], &segment, &[0x40, 3, 4], &self.address.octets()]
                .concat();
        if !communities.is_empty() {
            attributes.extend([&[0xd0, 8][..], &sized(&words(communities))].concat());
        }
        self.send(2, &[&[0, 0], &sized(&attributes), &listed(prefixes)])
    }

    pub fn withdraw(&mut self, prefixes: &[IpNet]) -> Result<()> {
        self.send(2, &[&sized(&listed(prefixes)), &[0, 0]])
    }

    fn send(&mut self, kind: u8, parts: &[&[u8]]) -> Result<()> {
        let body = parts.concat();
        let length = (19 + body.len() as u16).to_be_bytes();
        Ok(self.socket.write_all(&[&[0xff; 16][..], &length, &[kind], &body].concat())?)
    }
}

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

fn listed(prefixes: &[IpNet]) -> Vec<u8> {
    let encoded = prefixes.iter().flat_map(|prefix| {
        let octets = if let IpNet::V4(net) = prefix { net.addr().octets() } else { [0; 4] };
        let length = usize::from(prefix.prefix_len().div_ceil(8));
        [prefix.prefix_len()].into_iter().chain(octets.into_iter().take(length))
    });
    encoded.collect()
}
