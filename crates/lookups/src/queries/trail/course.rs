//! What the keys of a pattern held over a period.

use std::collections::BTreeMap;
use std::ops::Range;

use inquest_log::{Key, Read};
use inquest_roster::{Position, Time};
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::View;
use inquest_sealed::view::message_in;

use super::what_if::tuple_in;
use super::{Period, history};

/// Further back than this, most blocks are passed by their snapshot's digest, which takes about one
/// entry for so many.
const RECENT_MS: u64 = 60_000;
const DIGEST_SHARE: u64 = 64;

#[derive(Debug, Default)]
pub struct Course {
    pub first: Option<Tuple>,
    /// Oldest first, without renewals.
    pub turns: Vec<Turn>,
}

/// A record that gave its key another value, or none.
#[derive(Debug)]
pub struct Turn {
    pub position: Position,
    pub time: Time,
    pub tuple: Option<Tuple>,
    /// For a receive, the position of its send.
    pub sent_at: Option<Position>,
}

impl Course {
    pub(super) fn of(view: &View, keys: &Pattern, period: Period) -> Read<BTreeMap<Key, Self>> {
        let Range { start, end } = period.positions(view)?;
        let mut courses = BTreeMap::new();
        for (key, record) in view.live(keys, start)? {
            courses.insert(key, Self { first: tuple_in(&record).cloned(), turns: Vec::new() });
        }
        for record in history(view, keys, start..end)? {
            let Some(event) = record.entry.event() else { continue };
            let course: &mut Self = courses.entry(event.tuple.key().into()).or_default();
            if course.last() != tuple_in(&record) {
                course.turns.push(Turn {
                    position: record.position,
                    time: record.time,
                    tuple: tuple_in(&record).cloned(),
                    sent_at: message_in(&record).map(|message| message.sent_at),
                });
            }
        }
        Ok(courses)
    }

    /// About how many entries it takes to read the courses of some keys.
    pub(super) fn extent(view: &View, keys: &Pattern, period: Period) -> Read<u64> {
        let Range { start, end } = period.positions(view)?;
        let live = if keys.exact_key().is_some() { 1 } else { view.passed(keys, start)?.len() };
        let since = period.until.minus_ms(RECENT_MS).max(period.since);
        let recent = Period { since, ..period }.positions(view)?.start.max(start);
        Ok(((recent - start) / DIGEST_SHARE + (end - recent)).saturating_add(live as u64))
    }

    pub fn last(&self) -> Option<&Tuple> {
        self.turns.last().map_or(self.first.as_ref(), |turn| turn.tuple.as_ref())
    }
}
