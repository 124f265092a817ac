//! The time and the proof of single reads.

use std::time::Duration;

use inquest_log::{Head, Log, PageSet, Record, Touched};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::timed;

const SAMPLES: u32 = 2_000;

pub fn measure(head: &Head, pages: &PageSet, records: &[Record]) {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let mut event = |range: std::ops::Range<u64>| loop {
        let record = &records[rng.random_range(range.clone()) as usize];
        if let Some(event) = record.entry.event() {
            break (record.position, event.tuple.key());
        }
    };
    let late = head.end / 2..head.end;
    let recent: Vec<_> = (0..SAMPLES).map(|_| event(late.clone())).collect();
    // Keys of the first seconds, when every prefix was announced, are mostly quiet later.
    let quiet: Vec<_> = recent.iter().map(|&(at, _)| (at, event(0..head.end / 40).1)).collect();
    let report = |name: &str, samples: &[(u64, &[u8])], read: &dyn Fn(&Log, u64, &[u8])| {
        let mut bytes = 0;
        for &(at, key) in samples {
            let touched = Touched::new(pages);
            read(&Log::new(head, &touched), at, key);
            bytes += touched.packed_bytes();
        }
        let (log, mut spent) = (Log::new(head, pages), Duration::ZERO);
        timed(&mut spent, || samples.iter().for_each(|&(at, key)| read(&log, at, key)));
        let (spent, bytes) = (spent / SAMPLES, bytes / SAMPLES as usize);
        println!("  {name:32} {spent:8.1?} on cached pages, a proof of {bytes} bytes");
    };
    let version = |log: &Log, at, key: &[u8]| drop(log.version(key, at).unwrap());
    report("record", &recent, &|log, at, _| drop(log.record(at).unwrap()));
    report("version of the key of an event", &recent, &version);
    report("version of a quiet key", &quiet, &version);
    report("state of a prefix at all peers", &recent, &|log, at, key| {
        drop(log.state(&key[..key.len().saturating_sub(2).max(2)], at).unwrap());
    });
    report("last 10 changes of a quiet key", &quiet, &|log, at, key| {
        drop(log.changes(key, 0..at, 10).unwrap());
    });
}
