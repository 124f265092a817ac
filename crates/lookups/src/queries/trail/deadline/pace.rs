//! How a number has risen, and so how much it looks like a clock.

use inquest_log::{Reach, Read, Record};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Program, Tuple, Value};
use inquest_sealed::View;
use inquest_sealed::history::SNAPSHOTS_FOR_ONE;
use inquest_sealed::view::message_in;
use itertools::Itertools;

use super::super::what_if::tuple_in;
use super::{RACE_MS, number_in};

/// How many earlier records of a key are read for its pace.
const PACE_RECORDS: usize = 8;
/// A key that has risen so many times in a row is expected to go on.
const ROUTINE_RISES: usize = 2;
/// After so many, one that comes late or early does not speak against a clock.
const LONG_RUN: usize = 6;
/// A tick that is so many times as large and as fast as usual is a jump, and so an event of its own.
const JUMP: f64 = 4.0;
/// A steady number rises no more than so many times as fast as usual, or as slowly.
const UNSTEADY: f64 = 2.0;
/// A number that is this near to the time of its record, in seconds or a thousandth, millionth or billionth of one, is that time.
const NEAR_MS: u128 = 60_000;

/// How a key's number rose up to a record.
#[derive(Debug)]
pub struct Pace {
    /// The record that gave the value. Later ones only renewed its causes.
    pub given: Record,
    /// Latest first: by how much, and after how many milliseconds.
    rises: Vec<(u64, u64)>,
    /// Where the first of those began.
    since: Position,
    number: Option<u64>,
    /// The key had no value before.
    pub(super) is_first: bool,
}

impl Pace {
    pub(in super::super) fn read(view: &View, position: Position) -> Read<Self> {
        let program = view.cluster.latest_program();
        let mut later = view.cause(position)?;
        let (mut values, mut is_first) = (vec![later.clone()], false);
        for _ in 0..PACE_RECORDS {
            let Some(new) = tuple_in(&later).filter(|_| later.position >= view.floor) else {
                break;
            };
            let Some(earlier) = replaced(view, new, &later)? else {
                is_first = values.len() == 1;
                break;
            };
            match tuple_in(&earlier) {
                _ if earlier.position >= later.position => break,
                Some(old) if old == new => _ = values.pop(),
                Some(old) if rise(program, old, new).is_some() => {}
                _ => break,
            }
            values.push(earlier.clone());
            later = earlier;
        }
        let rises = values.array_windows().filter_map(|[new, old]| {
            Some((rise(program, tuple_in(old)?, tuple_in(new)?)?, new.time.ms_since(old.time)))
        });
        let (rises, given) = (rises.collect(), values.swap_remove(0));
        let number = tuple_in(&given).and_then(|it| number_in(program, it));
        Ok(Self { given, rises, since: later.position, number, is_first })
    }

    pub fn is_routine(&self) -> bool {
        self.rises.len() >= ROUTINE_RISES
    }

    /// Whether it goes with the time, as a clock does.
    pub fn is_steady(&self) -> bool {
        let is_even = (1.0 / UNSTEADY..=UNSTEADY).contains(&self.haste());
        self.is_routine()
            && !self.has_jumped()
            && (is_even || self.rises.len() >= LONG_RUN || self.tells_time())
    }

    /// Whether its number is the Unix time.
    pub fn tells_time(&self) -> bool {
        self.number.is_some_and(|it| is_the_time(it, self.given.time))
    }

    /// Whether it has risen from a number that was not the Unix time when it was given, as a setting does.
    pub fn was_a_setting(&self) -> bool {
        let before = self.number.zip(self.rises.first());
        before.is_some_and(|(number, &(by, ms))| {
            !is_the_time(number.saturating_sub(by), self.given.time.minus_ms(ms))
        })
    }

    pub(super) fn has_risen(&self) -> bool {
        !self.rises.is_empty()
    }

    pub(super) fn last_rise(&self) -> u64 {
        self.rises.first().map_or(1, |it| it.0)
    }

    pub(super) fn has_jumped(&self) -> bool {
        let usual = self.rises.iter().skip(1).map(|it| it.0).max().unwrap_or(0);
        self.last_rise() as f64 > usual as f64 * JUMP && self.haste() > UNSTEADY
    }

    /// Whether its last rise is the only one since some time.
    pub(super) fn is_first_since(&self, time: Time) -> bool {
        self.rises.first().is_none_or(|it| self.given.time.minus_ms(it.1) <= time.plus_ms(RACE_MS))
    }

    /// Whether by some time it had waited for longer than it mostly did between its rises.
    pub(super) fn is_overdue_at(&self, time: Time) -> bool {
        self.usual(|it| it.1).is_some_and(|it| time.ms_since(self.given.time) > it)
    }

    /// By how much it would have risen by some time, with room for an uneven pace once it has missed several turns.
    pub(super) fn owed_at(&self, time: Time) -> Option<u64> {
        let (rise, pause) = self.usual(|it| it.0).zip(self.usual(|it| it.1))?;
        let missed = (time.ms_since(self.given.time) / pause.max(1)).max(1);
        self.is_routine().then(|| rise.saturating_mul(2 * missed - 1))
    }

    fn usual(&self, of: impl Fn(&(u64, u64)) -> u64) -> Option<u64> {
        self.rises.iter().map(of).sorted().nth(self.rises.len() / 2)
    }

    /// Whether it rose again and again while another key changed too.
    pub(super) fn has_risen_beside(&self, view: &View, other: &Tuple) -> Read<bool> {
        let last = view.standing(other.key(), self.given.position)?;
        Ok(self.is_routine() && last.is_some_and(|it| it.position > self.since))
    }

    /// How many times as fast as usual its last rise was.
    fn haste(&self) -> f64 {
        let mut rates = self.rises.iter().map(|&(by, ms)| by as f64 / ms.max(RACE_MS) as f64);
        let last = rates.next();
        let usual = rates.sorted_by(f64::total_cmp).nth(self.rises.len().saturating_sub(1) / 2);
        last.zip(usual).map_or(f64::INFINITY, |(last, usual)| last / usual)
    }
}

fn is_the_time(number: u64, time: Time) -> bool {
    let (number, now) = (u128::from(number), u128::from(time.0));
    let units = [1, 1_000, 1_000_000, 1_000_000_000];
    now > 2 * NEAR_MS && units.iter().any(|it| (number * 1_000 / it).abs_diff(now) <= NEAR_MS)
}

/// The record that had given the key of a `later` one its value. A belief that a reset has dropped counts, since its
/// sender has not taken it back.
fn replaced(view: &View, tuple: &Tuple, later: &Record) -> Read<Option<Record>> {
    let standing = view.standing(tuple.key(), later.position)?;
    if standing.is_some() || message_in(later).is_none() {
        return Ok(standing);
    }
    let reach = Reach { only_last: true, whole_key: true, snapshots: SNAPSHOTS_FOR_ONE };
    let mut earlier = view.log.changes_within(tuple.key(), view.floor..later.position, 1, reach)?;
    let Some(went) = earlier.versions.pop().map(|it| it.position) else { return Ok(None) };
    match view.cause(went)?.entry.event().map(|it| &it.cause) {
        Some(Cause::Reset { .. }) => view.standing(tuple.key(), went),
        _ => Ok(None),
    }
}

/// By how much the first number that differs went up.
pub fn rise(program: &Program, old: &Tuple, new: &Tuple) -> Option<u64> {
    let pairs = program.values(old).into_iter().zip(program.values(new));
    let mut numbers = pairs.filter_map(|pair| match pair {
        (Some(Value::Int(old)), Some(Value::Int(new))) if old != new => Some(new.checked_sub(old)),
        _ => None,
    });
    numbers.next()?
}
