//! Two designs that the log does not use, built far enough to be measured.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use inquest_log::{Entry, Head, Key, Log, Packed, Packer, Page, PageId, PageSet, Record};
use inquest_roster::{Hash, Incarnation, NodeId, encode};
use inquest_rules::{Cause, Engine, Program, STANDARD};

use crate::timed;

/// A copy-on-write Merkle map from key to last position, with one sealed version for each block.
pub fn merkle_map(records: &[Record], leaf_entries: usize) {
    let mut leaves = BTreeMap::from([(Key::new(), (BTreeMap::new(), Hash::default()))]);
    let (mut spent, mut bytes, mut pages, mut height) = (Duration::ZERO, 0, 0, 0);
    for second in records.chunk_by(|a, b| a.time.0 / 1_000 == b.time.0 / 1_000) {
        timed(&mut spent, || {
            let mut dirty = BTreeSet::new();
            for record in second {
                let Some((key, live)) = record.entry.key() else { continue };
                let (first, (leaf, _)) = leaves.range_mut(..=key.clone()).next_back().unwrap();
                dirty.insert(first.clone());
                let _ = if live { leaf.insert(key, record.position) } else { leaf.remove(&key) };
                if leaf.len() > leaf_entries {
                    let middle = leaf.keys().nth(leaf_entries / 2).unwrap().clone();
                    let upper = leaf.split_off(&middle);
                    dirty.insert(middle.clone());
                    leaves.insert(middle, (upper, Hash::default()));
                }
            }
            let mut level = Vec::new();
            for (first, (leaf, hash)) in &mut leaves {
                let changed = dirty.contains(first);
                if changed {
                    let packed = Packed::new(PageId { block: 0, index: 0 }, &front_coded(leaf));
                    *hash = Page::unpack(&packed).unwrap().hash();
                    (bytes, pages) = (bytes + packed.bytes.len(), pages + 1);
                }
                level.push((first.clone(), *hash, changed));
            }
            leaves.retain(|first, (leaf, _)| first.is_empty() || !leaf.is_empty());
            height = 0;
            while level.len() > 1 {
                let branch = |children: &[(Key, Hash, bool)]| {
                    let changed = children.iter().any(|child| child.2);
                    let content = if changed { encode(children) } else { Vec::new() };
                    bytes += content.len();
                    (children[0].0.clone(), Hash::of("page", &content), changed)
                };
                (level, height) = (level.chunks(16).map(branch).collect(), height + 1);
            }
        });
    }
    let count = records.len();
    println!(
        "Merkle map, leaves of {leaf_entries}: {:.1} bytes and {} ns a record; \
         height {height}, {} bytes written for each changed leaf",
        bytes as f64 / count as f64,
        spent.as_nanos() / count as u128,
        bytes / pages
    );
}

fn front_coded(leaf: &BTreeMap<Key, u64>) -> Vec<u8> {
    let (mut keys, mut positions, mut last) = (vec![6], Vec::new(), (&Key::new(), 0));
    for (key, &position) in leaf {
        let shared = key.iter().zip(last.0).take_while(|(a, b)| a == b).count();
        keys.extend([(last.0.len() - shared) as u8, (key.len() - shared) as u8]);
        keys.extend(&key[shared..]);
        positions.push(position as i64 - last.1 as i64);
        last = (key, position);
    }
    [keys, encode(&positions)].concat()
}

/// Stores only what opens a step, and gets any other record by replay from the last snapshot.
pub fn inputs_only(head: &Head, pages: &PageSet, records: &[Record], me: NodeId) {
    let (mut packer, mut bytes, mut spent) =
        (Packer::new().with_snapshot_floor(u64::MAX), 0, Duration::ZERO);
    for second in records.chunk_by(|a, b| a.time.0 / 1_000 == b.time.0 / 1_000) {
        bytes += timed(&mut spent, || {
            second.iter().filter(|r| r.entry.opens_step()).for_each(|r| packer.push_unindexed(r));
            packer.close(second[0].time, Incarnation([1; 8]), 0).packed_bytes()
        });
    }
    let (bytes, ns) =
        (bytes as f64 / records.len() as f64, spent.as_nanos() / records.len() as u128);
    println!("inputs only, without snapshots: {bytes:.2} bytes and {ns} ns a record");

    let (log, program) = (Log::new(head, pages), Arc::new(Program::parse(STANDARD).unwrap()));
    let (mut spent, mut replayed) = (Duration::ZERO, 0);
    for sample in 0..8 {
        let goal = head.end / 2 + head.end / 16 * sample;
        let snapshot = log.snapshot_before(goal).unwrap();
        replayed += goal - snapshot.end;
        timed(&mut spent, || {
            let (mut engine, mut out) = (Engine::new(program.clone(), me), Vec::new());
            for record in snapshot.records.map(Result::unwrap) {
                record.entry.event().inspect(|event| engine.restore(record.position, event));
            }
            engine.restore_flush();
            let span = &records[snapshot.end as usize..goal as usize];
            for Record { position: at, entry, .. } in span.iter().filter(|r| r.entry.opens_step()) {
                out.clear();
                match entry.event().map(|e| (e.tuple.clone(), e.present, &e.cause)) {
                    Some((tuple, present, Cause::Input)) => {
                        engine.input(*at, tuple, present, &mut out).unwrap()
                    }
                    Some((tuple, present, Cause::Receive { sent_at })) => {
                        engine.receive(*at, tuple, present, *sent_at, &mut out)
                    }
                    Some((tuple, present, _)) => {
                        engine.choose(*at, tuple, present, &mut out).unwrap()
                    }
                    None if *entry == Entry::Flush => engine.flush(at + 1, &mut out),
                    None => {}
                }
                let last = *at as usize + out.len() - usize::from(entry.event().is_some());
                assert!(out.is_empty() || out.last() == records[last].entry.event());
            }
        });
    }
    println!("  one record by replay: {:.0?}, over {} records", spent / 8, replayed / 8);
}
