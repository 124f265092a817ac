//! BGP updates from an MRT file, as originations.
//!
//! Each origin AS is dealt to one node. A prefix is originated there while any of the collector's
//! peers announces it with that origin.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::net::IpAddr;
use std::path::Path;

use anstream::eprintln;
use anyhow::{Context, Result, anyhow, bail, ensure};
use bgpkit_parser::models::MrtMessage::Bgp4Mp;
use bgpkit_parser::models::{Bgp4MpEnum, BgpState, ElemType, MrtRecord};
use bgpkit_parser::{BgpElem, Elementor, ParserError, chunk_mrt_record};
use ipnet::IpNet;

/// `originate(prefix)` given to a node, or taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origination {
    /// Since the file's first update.
    pub at_ms: u64,
    pub node: usize,
    pub prefix: IpNet,
    pub present: bool,
}

/// Reads a plain, gzip or bzip2 MRT file for a cluster of `nodes`.
pub fn read(path: &Path, nodes: usize) -> Result<Vec<Origination>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse(&bytes, nodes).with_context(|| format!("cannot use the MRT file {}", path.display()))
}

fn parse(bytes: &[u8], nodes: usize) -> Result<Vec<Origination>> {
    let reader: Box<dyn Read> = match bytes {
        [0x1f, 0x8b, ..] => Box::new(flate2::read::MultiGzDecoder::new(bytes)),
        [b'B', b'Z', b'h', ..] => Box::new(bzip2::read::MultiBzDecoder::new(bytes)),
        _ => Box::new(bytes),
    };
    let (mut elementor, mut table) = (Elementor::new(), Table { nodes, ..Table::default() });
    let (mut reader, mut unread) = (BufReader::new(reader), Vec::new());
    for number in 1.. {
        let cut_short = |error: &dyn std::fmt::Display| {
            anyhow!("record {number}: {error}; was the download cut short?")
        };
        if reader.fill_buf().map_err(|error| cut_short(&error))?.is_empty() {
            break;
        }
        let record = match chunk_mrt_record(&mut reader).map_err(|failure| failure.error) {
            Ok(framed) => framed.parse(),
            Err(error) if number == 1 => {
                bail!("{error}; give binary MRT, as RIPE RIS and RouteViews publish it")
            }
            // A kind of record that the parser lacks.
            Err(error @ (ParserError::Unsupported(_) | ParserError::ParseError(_))) => Err(error),
            Err(error) => return Err(cut_short(&error)),
        };
        match record {
            Ok(MrtRecord { common_header, message: Bgp4Mp(Bgp4MpEnum::StateChange(change)) }) => {
                // Another connection to the same peer may fail while the session stays up.
                if change.old_state == BgpState::Established && change.new_state != change.old_state
                {
                    let fraction =
                        f64::from(common_header.microsecond_timestamp.unwrap_or(0)) / 1e6;
                    table
                        .end_session(change.peer_ip, f64::from(common_header.timestamp) + fraction);
                }
            }
            Ok(record) => elementor.record_to_elems(record).iter().for_each(|e| table.apply(e)),
            Err(error) => unread.push(format!("record {number}: {error}")),
        }
    }
    let first = unread.first().map(|first| format!(" (first {first})")).unwrap_or_default();
    ensure!(!table.changes.is_empty(), "it announces no prefixes{first}");
    if !unread.is_empty() {
        eprintln!("passed over {} MRT records that could not be read{first}", unread.len());
    }
    Ok(table.changes)
}

/// A peer, and which of its paths if it sends several (ADD-PATH).
type Announcer = (IpAddr, Option<u32>);

#[derive(Default)]
struct Table {
    nodes: usize,
    started: Option<f64>,
    /// The node that each announcement of a prefix was dealt to.
    announced: BTreeMap<IpNet, BTreeMap<Announcer, usize>>,
    changes: Vec<Origination>,
}

impl Table {
    fn apply(&mut self, elem: &BgpElem) {
        let origin = elem.origin_asns.iter().flatten().next().unwrap_or(&elem.peer_asn);
        let node = origin.to_u32() as usize % self.nodes;
        let after = (elem.elem_type == ElemType::ANNOUNCE).then_some(node);
        let announcer = (elem.peer_ip, elem.prefix.path_id);
        self.set(elem.prefix.prefix.trunc(), announcer, after, elem.timestamp);
    }

    fn end_session(&mut self, peer: IpAddr, timestamp: f64) {
        let all =
            self.announced.iter().flat_map(|(&prefix, by)| by.keys().map(move |&by| (prefix, by)));
        let ended: Vec<_> = all.filter(|(_, (by, _))| *by == peer).collect();
        ended.into_iter().for_each(|(prefix, by)| self.set(prefix, by, None, timestamp));
    }

    fn set(&mut self, prefix: IpNet, announcer: Announcer, after: Option<usize>, timestamp: f64) {
        let at_ms = ((timestamp - *self.started.get_or_insert(timestamp)) * 1e3) as u64;
        let others = self.announced.entry(prefix).or_default();
        let before = others.remove(&announcer);
        for (node, present) in [(after, true), (before, false)] {
            if let Some(node) = node
                && before != after
                && !others.values().any(|&other| other == node)
            {
                self.changes.push(Origination { at_ms, node, prefix, present });
            }
        }
        others.extend(after.map(|node| (announcer, node)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    #[ignore = "needs the public data in INQUEST_TEST_DATA"]
    fn public_data_real_updates_give_only_real_changes() {
        let path = crate::public_data("mrt/ris.rrc06.updates.1427846400.gz");
        let changes = read(&path, 40).unwrap();
        let mut live = HashSet::new();
        for Origination { node, prefix, present, .. } in &changes {
            assert!(if *present {
                live.insert((node, prefix))
            } else {
                live.remove(&(node, prefix))
            });
        }
        assert!(changes.iter().any(|change| !change.present));
        assert!(live.iter().any(|(_, prefix)| prefix.addr().is_ipv6()));
        assert!((400..=500).contains(&live.len()), "{}", live.len());

        let bytes = std::fs::read(path).unwrap();
        assert!(parse(&bytes[..5_000], 40).unwrap_err().to_string().contains("cut short"));
    }

    /// A BGP4MP record from peer 192.0.2.1, with four-byte AS numbers.
    fn record(subtype: u8, rest: &[u8]) -> Vec<u8> {
        let ends = [0, 0, 0, 9, 0, 0, 0, 8, 0, 0, 0, 1, 192, 0, 2, 1, 192, 0, 2, 2];
        let length = (ends.len() + rest.len()) as u8;
        [&[0, 0, 0, 1, 0, 16, 0, subtype, 0, 0, 0, length], &ends[..], rest].concat()
    }

    /// One path of 10.4.0.0/16, announced with this origin or withdrawn.
    fn update(path: u8, origin: Option<u8>) -> Vec<u8> {
        let prefix = [0, 0, 0, path, 16, 10, 4];
        let body = match origin {
            Some(asn) => [&[0, 0, 0, 9, 0x40, 2, 6, 2, 1, 0, 0, 0, asn], &prefix[..]].concat(),
            None => [&[0, 7], &prefix[..], &[0, 0]].concat(),
        };
        record(9, &[&[0xff; 16], &[0, 19 + body.len() as u8, 2][..], &body].concat())
    }

    fn changes(records: &[Vec<u8>]) -> Vec<(usize, bool)> {
        parse(&records.concat(), 10).unwrap().iter().map(|it| (it.node, it.present)).collect()
    }

    #[test]
    fn each_of_a_peers_paths_stands_by_itself() {
        let paths = [update(1, Some(3)), update(2, Some(4)), update(3, Some(3)), update(1, None)];
        assert_eq!(changes(&paths), [(3, true), (4, true)]);
    }

    #[test]
    fn a_session_that_ends_withdraws_all_its_paths() {
        let (failed_attempt, idle) = (record(5, &[0, 4, 0, 1]), record(5, &[0, 6, 0, 1]));
        let records = [update(1, Some(3)), failed_attempt, update(2, Some(4)), idle];
        assert_eq!(changes(&records), [(3, true), (4, true), (3, false), (4, false)]);
    }

    #[test]
    fn a_malformed_record_costs_only_itself() {
        let records = [record(9, &[0xff; 5]), update(1, Some(3)), record(5, &[]), update(1, None)];
        assert_eq!(changes(&records), [(3, true), (3, false)]);
    }

    #[test]
    #[ignore = "needs the public data in INQUEST_TEST_DATA"]
    fn public_data_a_routers_own_dump_loads() {
        let path = crate::public_data("mrt/quagga_bgp");
        assert!(read(&path, 4).unwrap().iter().any(|change| change.present));
    }

    #[test]
    fn a_compressed_file_that_is_cut_anywhere_is_refused() {
        let (plain, mut whole) = ([update(1, Some(3)), update(1, None)].concat(), Vec::new());
        let mut packer = flate2::read::GzEncoder::new(&plain[..], flate2::Compression::none());
        packer.read_to_end(&mut whole).unwrap();
        assert_eq!(parse(&whole, 10).unwrap().len(), 2);
        for length in 0..whole.len() {
            assert!(parse(&whole[..length], 10).is_err(), "{length} of {} bytes", whole.len());
        }
    }

    #[test]
    fn text_is_refused() {
        let error = parse(b"BGP4MP|1427846400|A|10.0.0.1|65001|10.4.0.0/16", 4).unwrap_err();
        assert!(error.to_string().contains("give binary MRT"), "{error}");
    }
}
