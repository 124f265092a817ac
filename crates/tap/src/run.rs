//! One run of the tap: from inputs to records, whose leases cover only time that the tap watched.
//!
//! The kernel dates each packet, and with it the best paths, but all else bears the time at which the
//! tap read it. So after a stall the records are held back until the tap has caught up. If anything
//! happened at an unknown time, the lease leaves out the stall, and its changes are given as found.

use inquest_roster::Time;

use crate::observer::{Input, Observer};
use crate::sighting::{Record, Sighting};

/// The sockets are read four times as often, unless the tap is held up.
pub const STALL_MS: u64 = 1_000;
/// By then the daemon has sent what it had queued, and a packet has told of any that were dropped.
const CATCH_UP_MS: u64 = 1_000;
const MAX_HELD: usize = 1 << 16;

pub struct Run {
    pub observer: Observer,
    since: Option<Time>,
    seen: Time,
    /// When the sockets and the best paths were last read.
    read_at: Option<Time>,
    stall: Option<Stall>,
}

#[derive(Default)]
struct Stall {
    held: Vec<Record>,
    ends: Time,
    /// Whether something happened in it at an unknown time.
    is_gap: bool,
}

impl Run {
    pub fn new(port: u16) -> Self {
        Self {
            observer: Observer::new(port),
            since: None,
            seen: Time(0),
            read_at: None,
            stall: None,
        }
    }

    pub fn take(&mut self, time: Time, input: Input) -> Vec<Record> {
        self.seen = self.seen.max(time);
        let (seen, renews) = (self.seen, matches!(input, Input::Sockets { .. }));
        let is_late = matches!(input, Input::Late);
        if is_late || self.read_at.is_some_and(|read_at| seen.ms_since(read_at) > STALL_MS) {
            self.stall.get_or_insert_default().ends = seen.plus_ms(CATCH_UP_MS);
        }
        self.read_at = renews.then_some(seen).or(self.read_at);
        let is_dated = matches!(
            input,
            Input::Received(_) | Input::Sent(_) | Input::Untaken(_) | Input::Best(_)
        );
        let sightings = self.observer.take(seen, input);
        if !renews && !is_late && sightings.is_empty() {
            return Vec::new();
        }
        let has_news = sightings
            .iter()
            .any(|it| !matches!(it, Sighting::ConfigUnread(_) | Sighting::Policy(_)));
        let record = Record { since: *self.since.get_or_insert(seen), seen, sightings };
        let Some(mut stall) = self.stall.take() else { return vec![record] };
        stall.held.push(record);
        let is_full = stall.held.len() >= MAX_HELD;
        stall.is_gap |= has_news && !is_dated || is_late || is_full;
        let is_over = renews && seen >= stall.ends;
        let mut records = if is_over || is_full { std::mem::take(&mut stall.held) } else { vec![] };
        for record in records.iter_mut().filter(|_| stall.is_gap) {
            let sightings = vec![Sighting::Found(std::mem::take(&mut record.sightings))];
            (*record, self.since) = (Record { since: seen, seen, sightings }, Some(seen));
        }
        self.stall = (!is_over).then_some(stall);
        records
    }
}
