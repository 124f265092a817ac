//! What a log costs to write, store and read, on the records of real engines.
//!
//! `cargo run --release -p inquest-log --example pack -- [SECONDS] [FILE] [ROSTER_FORMAT]`
//!
//! `FILE` keeps the records between runs, since making them takes about two minutes.

mod fleet;
mod minutes;
mod questions;

use std::time::Duration;

use fleet::{Fleet, TICK_MS};
use inquest_log::{
    Block, Findings, Head, IndexAudit, Log, Packer, Page, PageSet, Record, Touched, decode_records,
    encode_records,
};
use inquest_roster::{Incarnation, Time};

fn main() {
    let mut arguments = std::env::args().skip(1);
    let seconds = arguments.next().map_or(180, |text| text.parse().expect("a number of seconds"));
    let records = records(seconds, arguments.next());
    let events = records.iter().filter(|record| record.entry.event().is_some()).count() as f64;
    let per_event = |spent: Duration| spent.as_nanos() as f64 / events;
    println!("{events} events in {} records", records.len());

    let (mut packer, mut blocks) = (Packer::new(), Vec::new());
    let format = arguments.next().map_or(5, |text| text.parse().expect("a roster format"));
    packer.set_supplemented(format >= 3);
    packer.set_filed(format >= 5);
    let (started, mut longest) = (cpu(), Duration::ZERO);
    for second in records.chunk_by(|a, b| a.time.0 / 1_000 == b.time.0 / 1_000) {
        second.iter().for_each(|record| packer.push(record));
        let (closed, closing) = (Time(second[0].time.0 / 1_000 * 1_000 + 999), cpu());
        blocks.push(packer.close(closed, Incarnation([1; 8]), 0));
        longest = longest.max(cpu() - closing);
    }
    println!("pack: {:.0} ns an event; longest close {longest:.0?}", per_event(cpu() - started));

    let (empty, mut auditing) = (PageSet::new(), Duration::ZERO);
    let mut audit = IndexAudit::resume(&Log::new(&Head::EMPTY, &empty), 0, usize::MAX, |_| Ok(()))
        .expect("there is nothing to read");
    for block in &blocks {
        let pages: PageSet = block.pages.iter().cloned().collect();
        let check = || audit.check(&Log::new(&block.head, &pages).open(block.number)?, |_| Ok(()));
        assert_eq!(timed(&mut auditing, check), Ok(Findings::default()));
    }
    println!("witness: {:.0} ns an event to decode and to audit the index", per_event(auditing));
    print_sizes(&blocks, events);

    let pages: PageSet = blocks.iter().flat_map(|block| block.pages.clone()).collect();
    let (head, started) = (packer.head(), cpu());
    Packer::resume(&Log::new(&head, &pages)).expect("the log is whole");
    println!("resume: {:.0?}", cpu() - started);
    questions::measure(&head, &pages, &records);

    minutes::measure(&head, &pages.packed(), &records);

    let head = age(packer, &pages);
    minutes::measure(&head, &pages.packed(), &records);
}

/// Adds an idle block a second for 30 days, and reads one old record as history grows.
fn age(mut packer: Packer, pages: &PageSet) -> Head {
    let (position, recorded) = (packer.head().end / 2, packer.head().blocks.next_power_of_two());
    for blocks in [25_920, 259_200, 2_592_000] {
        let (count, started, mut bytes) = (blocks - packer.head().blocks, cpu(), 0);
        for _ in 0..count {
            let block = packer.close(packer.head().closed.plus_ms(1_000), Incarnation([1; 8]), 0);
            bytes += block.packed_bytes() as u64;
            // The way to a record passes through no other of these blocks.
            let end = block.head.blocks;
            if end < recorded || end.is_power_of_two() || end == blocks {
                block.pages.into_iter().for_each(|page| _ = pages.insert(page));
            }
        }
        let (bytes, spent) = (bytes / count, (cpu() - started) / count as u32);
        let touched = Touched::new(pages);
        Log::new(&packer.head(), &touched).record(position).expect("the record is there");
        let (proof, pages) = (touched.packed_bytes(), touched.pages().len());
        println!("{blocks} blocks: an old record's proof is {proof} bytes in {pages} pages");
        println!("  an idle block is {bytes} bytes and takes {spent:.1?}");
    }
    packer.head()
}

/// This thread's CPU time, which a busy machine distorts less than it does the clock.
fn cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().expect("CPU time is not negative")
}

pub fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let started = cpu();
    let result = work();
    *total += cpu() - started;
    result
}

/// The records of a node with the mean number of peers.
fn records(seconds: u64, file: Option<String>) -> Vec<Record> {
    if let Some(bytes) = file.as_ref().and_then(|file| std::fs::read(file).ok()) {
        return decode_records(&bytes).expect("the file holds records");
    }
    let mut fleet = Fleet::new(1);
    let node = fleet.degrees.iter().position(|&degree| degree == 8).expect("a node has 8 peers");
    let ticks = (0..seconds * 1_000 / TICK_MS).flat_map(|_| fleet.tick().swap_remove(node));
    let records: Vec<_> = ticks.collect();
    if let Some(file) = file {
        std::fs::write(file, encode_records(&records)).expect("the file can be written");
    }
    records
}

/// Sorts pages by their first byte, and runs by their place in the block.
fn print_sizes(blocks: &[Block], events: f64) {
    const NAMES: [&str; 8] = [
        "history, branches",
        "records",
        "own runs",
        "merged runs",
        "snapshot runs",
        "copies",
        "directories",
        "sequences",
    ];
    let mut sizes = [(0, 0); NAMES.len()];
    for block in blocks {
        let digest = if block.outline().unwrap().info.has_snapshot { 4 } else { 3 };
        let (mut run, mut previous) = (2, 0);
        for packed in &block.pages {
            // A bundle's first piece is a leaf.
            let top = Page::unpack(packed).unwrap();
            let kind = top.piece(1).as_ref().unwrap_or(&top).content()[0];
            run = if previous == 6 && kind != 6 || kind == 8 { digest } else { run };
            let (bytes, pages) =
                &mut sizes[[0, 0, 0, 0, 1, 5, run, 0, 6, 1, 7][usize::from(kind).min(10)]];
            (*bytes, *pages, previous) = (*bytes + packed.bytes.len(), *pages + 1, kind);
        }
    }
    for (name, (bytes, pages)) in NAMES.iter().zip(sizes) {
        let (share, mean) = (bytes as f64 / events, bytes / pages.max(1));
        println!("  {name:18} {share:5.2} bytes an event, in units of {mean}");
    }
    let total = sizes.iter().map(|(bytes, _)| bytes).sum::<usize>() as f64 / events;
    println!("disk: {total:.2} bytes an event");
}
