//! BGP updates from an MRT file, as originations.
//!
//! Each origin AS is dealt to one node. A prefix is originated there while any of the collector's
//! peers announces it with that origin.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bgpkit_parser::models::ElemType;
use bgpkit_parser::{BgpElem, BgpkitParser, Elementor, ParserError};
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
    let mut parser = BgpkitParser::from_reader(reader);
    let mut elementor = Elementor::new();
    let mut table = Table::default();
    for number in 1.. {
        match parser.next_record().map_err(|failure| failure.error) {
            Ok(record) => {
                elementor.record_to_elems(record).iter().for_each(|elem| table.apply(elem, nodes))
            }
            Err(ParserError::EofExpected) => break,
            // Captures mix in records that hold no routes, and kinds that the parser lacks.
            Err(ParserError::Unsupported(_) | ParserError::ParseError(_)) if number > 1 => {}
            Err(error) if number == 1 => {
                bail!("{error}; give binary MRT, as RIPE RIS and RouteViews publish it")
            }
            Err(error) => bail!("record {number}: {error}; was the download cut short?"),
        }
    }
    ensure!(!table.changes.is_empty(), "it announces no prefixes");
    Ok(table.changes)
}

#[derive(Default)]
struct Table {
    started: Option<f64>,
    /// The node that each peer's announcement of a prefix was dealt to.
    announced: BTreeMap<IpNet, BTreeMap<IpAddr, usize>>,
    changes: Vec<Origination>,
}

impl Table {
    fn apply(&mut self, elem: &BgpElem, nodes: usize) {
        let at_ms = ((elem.timestamp - *self.started.get_or_insert(elem.timestamp)) * 1e3) as u64;
        let prefix = elem.prefix.prefix.trunc();
        let peers = self.announced.entry(prefix).or_default();
        let before = peers.remove(&elem.peer_ip);
        let origin = elem.origin_asns.iter().flatten().next().unwrap_or(&elem.peer_asn);
        let node = origin.to_u32() as usize % nodes;
        let after = (elem.elem_type == ElemType::ANNOUNCE).then_some(node);
        for (node, present) in [(after, true), (before, false)] {
            if let Some(node) = node
                && before != after
                && !peers.values().any(|&other| other == node)
            {
                self.changes.push(Origination { at_ms, node, prefix, present });
            }
        }
        peers.extend(after.map(|node| (elem.peer_ip, node)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn real_updates_give_only_real_changes() {
        let Some(path) = crate::shared_data("mrt/ris.rrc06.updates.1427846400.gz") else { return };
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

    #[test]
    fn session_changes_are_passed_over() {
        let Some(path) = crate::shared_data("mrt/quagga_bgp") else { return };
        assert!(read(&path, 4).unwrap().iter().any(|change| change.present));
    }

    #[test]
    fn text_is_refused() {
        let error = parse(b"BGP4MP|1427846400|A|10.0.0.1|65001|10.4.0.0/16", 4).unwrap_err();
        assert!(error.to_string().contains("give binary MRT"), "{error}");
    }
}
