//! What one log costs a question, from nothing cached: the bytes, and the CPU at each end.

use std::collections::BTreeMap;
use std::time::Duration;

use inquest_log::{Hashed, Head, LinkKey, Log, Packed, PageSet, Parcel, Read, Record, Touched};
use inquest_roster::{NodeId, Time, decode, encode};
use inquest_rules::{Cause, Program, STANDARD};

use crate::timed;

const SAMPLES: usize = 100;
const WINDOW_MS: u64 = 60_000;

/// The last minute of `records` is asked about, under `head`.
pub fn measure(head: &Head, stored: &[Packed], records: &[Record]) {
    let program = Program::parse(STANDARD).expect("the standard program parses");
    let space = |name| 2 * program.table_named(name).expect("it has the table").id.0;
    let (route, advert, link) = (space("route"), space("advert"), space("link"));
    let to = records[records.len() - 1].time.minus_ms(2_500);
    let from = to.minus_ms(WINDOW_MS);
    let (mut changes, mut peer) = (BTreeMap::<&[u8], usize>::new(), NodeId(0));
    for (record, event) in records.iter().filter_map(|it| Some((it, it.entry.event()?))) {
        match event.tuple.key().split_first() {
            Some((&space, prefix)) if space == route => {
                *changes.entry(prefix).or_default() += usize::from(record.time > from);
            }
            Some((&space, _)) if space == advert => peer = event.tuple.peer(),
            _ => {}
        }
    }
    let with = |range: std::ops::Range<usize>| -> Vec<&[u8]> {
        changes.iter().filter(|it| range.contains(it.1)).map(|it| *it.0).take(SAMPLES).collect()
    };
    let sent = |prefix: &[u8]| [&[advert + 1], prefix, &peer.0.to_be_bytes()].concat();
    let sender = |log: &Log, prefix: &[u8], start, end| {
        log.version(&LinkKey::Outgoing.of(peer), start)?;
        history(log, &sent(prefix), true, start..end)
    };
    report("a quiet sender, by blocks", head, stored, &with(0..1), &|log, prefix| {
        let block = |time: Time| Ok(log.block_by_time(time)?.positions);
        sender(log, prefix, block(from)?.start, block(to)?.end)
    });
    report("a quiet sender, by times", head, stored, &with(0..1), &|log, prefix| {
        sender(log, prefix, log.position_after(from)?, log.position_after(to)?)
    });
    for (name, range) in [("a prefix that flapped", 2..12), ("the hottest prefixes", 200..1 << 20)]
    {
        report(name, head, stored, &with(range), &|log, prefix| {
            let span = log.position_after(from)?..log.position_after(to)?;
            history(log, &[link], false, span.clone())?;
            let each = |space| history(log, &[&[space], prefix].concat(), false, span.clone());
            [advert, advert + 1, route].into_iter().try_for_each(each)
        });
    }
    report("no reset of a link", head, stored, &with(0..1), &|log, _| {
        log.resets(Some(peer), 0..log.block_by_time(to)?.positions.end, 1).map(drop)
    });
}

/// Reads what stood at the start, every change, and the step before each receive, as a replay does.
fn history(log: &Log, prefix: &[u8], is_key: bool, span: std::ops::Range<u64>) -> Read<()> {
    let standing = match is_key {
        true => Vec::from_iter(log.version(prefix, span.start)?),
        false => log.state(prefix, span.start)?,
    };
    standing.iter().try_for_each(|it| match log.copy(it.position, span.start)? {
        Some(_) => Ok(()),
        None => log.record_under(&it.key, it.position).map(drop),
    })?;
    for version in log.changes(prefix, span, usize::MAX)? {
        let record = log.record_under(&version.key, version.position)?;
        if record.entry.event().is_some_and(|it| matches!(it.cause, Cause::Receive { .. })) {
            log.record(log.placed(record.position - 1)?.step)?;
        }
    }
    Ok(())
}

type Reads<'a> = &'a dyn Fn(&Log, &[u8]) -> Read<()>;

fn report(name: &str, head: &Head, stored: &[Packed], prefixes: &[&[u8]], read: Reads) {
    let [mut serving, mut checking, mut packing, mut unpacking] = [Duration::ZERO; 4];
    let (mut bytes, mut pages) = (0, 0);
    for prefix in prefixes {
        let disk: PageSet = stored.iter().cloned().collect();
        let touched = Touched::new(&disk);
        timed(&mut serving, || read(&Log::new(head, &touched), prefix)).expect("the log is whole");
        let listed = Vec::from_iter(touched.pages().iter().map(|page| Hashed::of(page)));
        let reply = timed(&mut packing, || encode(&Parcel::from_iter(&listed)));
        (bytes, pages) = (bytes + reply.len(), pages + listed.len());
        let sent: Parcel = timed(&mut unpacking, || decode(&reply)).expect("it was just encoded");
        let check = || read(&Log::new(head, &PageSet::from_iter(sent.iter().cloned())), prefix);
        timed(&mut checking, check).expect("the proof is whole");
    }
    let count = prefixes.len().max(1);
    let [serving, packing, unpacking, checking] =
        [serving, packing, unpacking, checking].map(|it| it.as_micros() as usize / count);
    let (bytes, pages) = (bytes / count, pages / count);
    println!(
        "  {name:26} {bytes:7} bytes in {pages:4} pages; µs to read {serving:5}, pack {packing:5}, unpack {unpacking:4}, check {checking:5}"
    );
}
