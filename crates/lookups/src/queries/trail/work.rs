//! The other work that a node logged while something waited there.

use inquest_log::{Read, Record};
use inquest_roster::{Position, Time};
use inquest_sealed::View;
use itertools::Itertools;

/// Records a millisecond. A node that logs fewer has time to spare, so nothing queues behind them.
const BUSY_RATE: u64 = 100;
/// Fewer records than this hold nothing up for long.
const MIN_RECORDS: u64 = 1_000;
/// How many of the records are read to find what most of them were for.
const SAMPLES: u64 = 8;

#[derive(Debug)]
pub struct Work {
    pub records: u64,
    /// The input, message or reset that most of them follow from, or one of many like it.
    pub opener: Record,
}

impl Work {
    /// None unless the node was busy from `since` until it logged the record at `before`.
    pub(super) fn read(view: &View, since: Time, before: Position) -> Read<Option<Self>> {
        let (until, origin) = (view.log.record(before)?.time, view.log.block_at(before)?.origin);
        let mut start = view.search_start(since.minus_ms(1), until)?.max(origin).min(before);
        // All records of a step have the time at which it began, however long it took.
        if start > view.floor.max(origin) {
            start = view.log.record(start - 1)?.step.clamp(view.floor, start);
        }
        let (records, waited_ms) = (before - start, until.ms_since(since));
        if records < MIN_RECORDS.max(BUSY_RATE.saturating_mul(waited_ms)) {
            return Ok(None);
        }
        let opener = |sample| {
            let record =
                view.log.record(start + records / SAMPLES * sample + records / SAMPLES / 2)?;
            view.log.record(record.step.max(view.floor))
        };
        let openers: Vec<_> = (0..SAMPLES).map(opener).try_collect()?;
        let table = |record: &Record| record.entry.event().map(|event| event.tuple.table());
        let like =
            |one: &&Record| openers.iter().filter(|other| table(other) == table(one)).count();
        Ok(openers
            .iter()
            .rev()
            .max_by_key(like)
            .map(|opener| Self { records, opener: opener.clone() }))
    }
}
