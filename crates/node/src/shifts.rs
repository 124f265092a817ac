//! Notes how the dates in a node's log have moved against the time that really passed.
//!
//! Nothing tells a clock that is ahead from a right one until it is corrected. So this measures dates
//! against the machine's uptime, and leaves it to an asker to work back from the present lead.

use std::io;

use inquest_net::{Shift, ShiftKind, Shifts};
use inquest_proto::{Phase, Status};
use inquest_roster::{Hash, Time, decode, encode};
use inquest_store::Folder;
use serde::{Deserialize, Serialize};

use crate::clock::{slewed_us, uptime_ms};

const FILE: &str = "shifts";
/// Less than this is jitter.
const MIN_SHIFT_MS: u64 = 250;
/// No slew gains this much between two blocks.
const MIN_LEAP_MS: i64 = 1_500;
/// Less than a shift in this long is drift of the uptime.
const DRIFT_MS: u64 = 60_000;
/// A time daemon that changes the clock's rate by less than this only corrects the oscillator. The
/// slowest slew, that of ntpd, is 500.
const MIN_SLEW_PPM: u64 = 300;
/// That rate is judged each time that the daemon has moved the clock by this much.
const SLEW_STEP_US: u64 = 5_000;
/// Two slews are one if a single rate describes them this well.
const MAX_BEND_MS: u64 = 150;
/// A status that seems older than this may be from before a step of the wall clock.
const MAX_STATUS_AGE_MS: u64 = 200;
const MAX_SHIFTS: usize = 1_024;

/// A node's date, and its machine's clocks at that moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sample {
    date: Time,
    wall: Time,
    boot: Hash,
    uptime_ms: u64,
}

pub(crate) struct ShiftLog {
    folder: Folder,
    boot: Hash,
    noted: Option<Noted>,
    /// Where the node's log ended when this run began.
    log_end: Option<Time>,
    /// None until the node dates records.
    last: Option<Sample>,
    daemon: DaemonSlew,
}

/// Tells a time daemon's slews from its steady correction of the oscillator.
#[derive(Default)]
struct DaemonSlew {
    /// The uptime and [`slewed_us`] when the rate was last judged.
    judged: Option<(u64, i64)>,
    /// What slews have added to the uptime since the mark.
    unnoted_us: i64,
}

#[derive(Serialize, Deserialize)]
struct Noted {
    since: Time,
    shifts: Vec<Shift>,
    /// The shifts account for all up to this.
    mark: Sample,
}

impl ShiftLog {
    pub fn open(folder: Folder, boot: Hash, log_end: Option<Time>) -> Self {
        let noted = folder.load(FILE).ok().flatten().and_then(|bytes| decode(&bytes).ok());
        Self { folder, boot, noted, log_end, last: None, daemon: DaemonSlew::default() }
    }

    pub fn follow(&mut self, status: &Status) {
        let wall = Time(status.clock.0.wrapping_sub(status.clock_offset_ms.cast_unsigned()));
        let (date, age_ms) = (status.time.max(status.clock), Time::now().0.abs_diff(wall.0));
        let is_dating = matches!(status.phase, Phase::Announcing | Phase::Recording);
        // A late first sample is better than a leap that seems to cover records.
        if is_dating && (age_ms <= MAX_STATUS_AGE_MS || self.last.is_none()) {
            let uptime_ms = uptime_ms().saturating_sub(age_ms.min(MAX_STATUS_AGE_MS));
            self.daemon.observe(uptime_ms, slewed_us());
            // What a failed write lacks is saved with the next.
            let _ = self.observe(Sample { date, wall, boot: self.boot, uptime_ms });
        }
    }

    fn observe(&mut self, sample: Sample) -> io::Result<()> {
        let last = self.last.replace(sample);
        match &mut self.noted {
            Some(noted) => {
                let dated_until = last.map(|last| last.date).or(self.log_end);
                if !noted.take(sample, dated_until.unwrap_or_default(), self.daemon.unnoted_ms()) {
                    return Ok(());
                }
                self.daemon.unnoted_us %= 1_000;
            }
            None => self.noted = Some(Noted::first(sample, self.log_end.is_none())),
        }
        self.folder.save(FILE, &encode(self.noted.as_ref().expect("it is set above")))
    }

    pub fn describe(&self) -> Shifts {
        self.describe_at(uptime_ms(), Time::now())
    }

    fn describe_at(&self, uptime_ms: u64, wall: Time) -> Shifts {
        let Some(Noted { since, shifts, mark }) = &self.noted else { return Shifts::default() };
        let pending = self.last.map(|last| mark.slew_to(last, self.daemon.unnoted_ms()));
        // The wall clock may have been wrong at the mark, so the uptime is the better guide.
        let last = self.last.or(Some(*mark).filter(|mark| mark.boot == self.boot));
        let date = last.map(|last| last.date.plus_ms(uptime_ms.saturating_sub(last.uptime_ms)));
        Shifts {
            since: *since,
            shifts: shifts.iter().copied().chain(pending).collect(),
            date,
            lead_ms: date.map_or(mark.date.ms_after(mark.wall), |date| date.ms_after(wall)),
        }
    }
}

impl Noted {
    /// A new log has no dates before its first, as if it had leapt there.
    fn first(mark: Sample, is_new_log: bool) -> Self {
        let kind = ShiftKind::Reboot { lead_before_ms: 0 };
        let birth = Shift { from: Time(0), until: mark.date, gained_ms: 0, kind };
        let since = if is_new_log { Time(0) } else { mark.date };
        Self { since, shifts: is_new_log.then_some(birth).into_iter().collect(), mark }
    }

    /// Whether the mark has moved. The node gave no date between `dated_until` and this one.
    fn take(&mut self, sample: Sample, dated_until: Time, slewed_ms: i64) -> bool {
        let (mark, from) = (self.mark, dated_until.max(self.mark.date));
        let slew = mark.slew_to(sample, slewed_ms);
        let leap = Shift { from, until: sample.date.max(from), kind: ShiftKind::Leap, ..slew };
        if sample.boot != mark.boot {
            let kind = ShiftKind::Reboot { lead_before_ms: mark.date.ms_after(mark.wall) };
            self.push(Shift { gained_ms: 0, kind, ..leap });
        } else if slew.gained_ms >= MIN_LEAP_MS {
            self.push(leap);
        } else if slew.gained_ms.unsigned_abs() >= MIN_SHIFT_MS {
            self.push(slew);
        } else if sample.date.ms_since(mark.date) < DRIFT_MS {
            return false;
        } else if slewed_ms != 0 {
            self.push(slew);
        }
        self.mark = sample;
        true
    }

    fn push(&mut self, next: Shift) {
        let last = self.shifts.last_mut();
        match last.and_then(|last| Some((joined(last, &next)?, last))) {
            Some((both, last)) => *last = both,
            None => self.shifts.push(next),
        }
        if self.shifts.len() > MAX_SHIFTS {
            self.since = self.shifts.remove(0).until;
        }
    }
}

impl Sample {
    /// `slewed_ms` of the uptime in between did not really pass.
    fn slew_to(self, later: Self, slewed_ms: i64) -> Shift {
        let uptime_ms = later.uptime_ms.saturating_sub(self.uptime_ms);
        let gained_ms = later.date.ms_after(self.date.plus_ms(uptime_ms)).saturating_add(slewed_ms);
        let (from, kind) = (self.date, ShiftKind::Slew);
        Shift { from, until: later.date.max(from), gained_ms, kind }
    }
}

impl DaemonSlew {
    fn observe(&mut self, uptime_ms: u64, slewed_us: i64) {
        let (since_ms, before_us) = *self.judged.get_or_insert((uptime_ms, slewed_us));
        let (passed_ms, moved_us) = (uptime_ms.saturating_sub(since_ms), slewed_us - before_us);
        let is_slew = moved_us.unsigned_abs() * 1_000 >= passed_ms * MIN_SLEW_PPM;
        if moved_us.unsigned_abs() >= SLEW_STEP_US {
            self.unnoted_us += if is_slew { moved_us } else { 0 };
            self.judged = Some((uptime_ms, slewed_us));
        }
    }

    fn unnoted_ms(&self) -> i64 {
        self.unnoted_us / 1_000
    }
}

fn joined(one: &Shift, next: &Shift) -> Option<Shift> {
    let both = Shift { until: next.until, gained_ms: one.gained_ms + next.gained_ms, ..*one };
    let share = one.until.ms_since(one.from) as f64 / both.until.ms_since(both.from) as f64;
    let bend_ms = one.gained_ms.abs_diff((both.gained_ms as f64 * share) as i64);
    let are_slews = [one.kind, next.kind] == [ShiftKind::Slew; 2];
    (are_slews && one.until == next.from && bend_ms <= MAX_BEND_MS).then_some(both)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1_800_000_000_000);
    const HOUR_MS: u64 = 3_600_000;

    struct Machine {
        log: ShiftLog,
        now: Sample,
        slewed_us: i64,
        _folder: tempfile::TempDir,
    }

    impl Machine {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let log = ShiftLog::open(Folder::open(folder.path()).unwrap(), Hash::default(), None);
            let now = Sample { date: START, wall: START, boot: Hash([0; 32]), uptime_ms: 0 };
            Self { log, now, slewed_us: 0, _folder: folder }
        }

        /// In each second the date moves on by `date_ms`.
        fn run(&mut self, seconds: u64, date_ms: u64) {
            for _ in 0..seconds {
                let Sample { date, wall, uptime_ms, .. } = &mut self.now;
                (*date, *wall) = (date.plus_ms(date_ms), wall.plus_ms(1_000));
                *uptime_ms += 1_000;
                self.log.observe(self.now).unwrap();
            }
        }

        /// A time daemon slows the wall clock and the uptime by `ppm`, and the dates follow.
        fn run_slowed(&mut self, seconds: u64, ppm: i64) {
            for _ in 0..seconds {
                let lost_ms = self.slewed_us / 1_000 - (self.slewed_us - ppm) / 1_000;
                let shown_ms = 1_000_u64.saturating_add_signed(-lost_ms);
                let Sample { date, wall, uptime_ms, .. } = &mut self.now;
                (*date, *wall) = (date.plus_ms(shown_ms), wall.plus_ms(shown_ms));
                *uptime_ms += shown_ms;
                self.slewed_us -= ppm;
                self.log.daemon.observe(*uptime_ms, self.slewed_us);
                self.log.observe(self.now).unwrap();
            }
        }

        fn reboot(&mut self, date_ms: u64, wall_ms: u64) {
            self.log =
                ShiftLog::open(self.log.folder.clone(), Hash::default(), Some(self.now.date));
            let (date, wall) = (self.now.date.plus_ms(date_ms), self.now.wall.plus_ms(wall_ms));
            self.now = Sample { date, wall, boot: Hash::of_value("boot", &date), uptime_ms: 0 };
        }

        fn assert_dates(&self, moments: &[(Time, Time)]) {
            let shifts = self.log.describe_at(self.now.uptime_ms, self.now.wall);
            for &(real, date) in moments {
                let lead_ms = shifts.lead_at(real, shifts.lead_ms).ms;
                assert!(real.plus_ms(lead_ms).0.abs_diff(date.0) < 500, "{real}: {lead_ms} ms");
            }
        }
    }

    #[test]
    fn a_lead_is_remembered_after_it_has_been_undone() {
        let (mut machine, mut moments) = (Machine::new(), Vec::new());
        machine.run(100, 1_000);
        moments.push((machine.now.wall.minus_ms(5_000), machine.now.date.minus_ms(5_000)));
        machine.reboot(HOUR_MS + 30_000, HOUR_MS + 30_000);
        machine.run(100, 1_000);
        machine.now.wall = machine.now.wall.minus_ms(HOUR_MS);
        moments.push((machine.now.wall.minus_ms(50_000), machine.now.date.minus_ms(50_000)));
        for _ in 0..10 {
            machine.run(100, 900);
            moments.push((machine.now.wall, machine.now.date));
            machine.assert_dates(&moments);
        }
        assert!(machine.log.describe().shifts.len() < 8);

        // An outage uses up the rest of the lead.
        let lead_ms = machine.now.date.ms_since(machine.now.wall);
        machine.reboot(HOUR_MS, HOUR_MS + lead_ms);
        machine.run(100, 1_000);
        moments.push((machine.now.wall, machine.now.date));
        machine.assert_dates(&moments);
    }

    #[test]
    fn a_log_that_stands_still_after_a_restart_is_no_lead() {
        let mut log = Machine::new().log;
        let clock = Time::now();
        let time = clock.minus_ms(HOUR_MS);
        log.follow(&Status { phase: Phase::Recording, time, clock, ..Status::default() });
        let mark = log.noted.unwrap().mark;
        assert_eq!((mark.date, mark.wall), (clock, clock));
    }

    #[test]
    fn a_clock_that_was_set_right_before_a_restart_leaves_no_lead() {
        let mut machine = Machine::new();
        machine.run(10, 1_000);
        machine.now.wall = machine.now.wall.minus_ms(HOUR_MS);
        machine.run(100, 1_000);
        machine.now.wall = machine.now.wall.plus_ms(HOUR_MS);
        let Sample { boot, date, .. } = machine.now;
        machine.log = ShiftLog::open(machine.log.folder.clone(), boot, Some(date));
        machine.assert_dates(&[(date, date)]);
    }

    /// At the rates of chrony and of ntpd.
    #[test]
    fn a_lead_that_a_time_daemon_slews_away_is_remembered() {
        for (lead_ms, ppm) in [(64_000, 80_000), (5_000, 500)] {
            let (mut machine, mut moments) = (Machine::new(), Vec::new());
            machine.run(100, 1_000);
            let (mut real, quarter_s) = (machine.now.wall.minus_ms(lead_ms), lead_ms * 250 / ppm);
            for _ in 0..4 {
                moments.push((real, machine.now.date));
                machine.run_slowed(quarter_s, ppm.cast_signed());
                real = real.plus_ms(quarter_s * 1_000);
            }
            machine.run(100, 1_000);
            moments.push((real.plus_ms(100_000), machine.now.date));
            machine.assert_dates(&moments);
            assert!(machine.log.describe().shifts.len() < 8);
        }
    }

    #[test]
    fn the_steady_correction_of_an_oscillator_leaves_no_lead() {
        let mut machine = Machine::new();
        machine.run(100, 1_000);
        let start = machine.now.date;
        machine.run_slowed(20_000, 200);
        machine.assert_dates(&[(start, start)]);
    }

    #[test]
    fn outages_and_clocks_that_were_wrongly_set_back_leave_no_lead() {
        let mut machine = Machine::new();
        machine.run(100, 1_000);
        machine.reboot(HOUR_MS, HOUR_MS);
        machine.run(100, 1_000);
        let before = [START.plus_ms(50_000), machine.now.date].map(|time| (time, time));
        machine.now.wall = machine.now.wall.minus_ms(HOUR_MS);
        machine.run(100, 900);
        machine.now.wall = machine.now.wall.plus_ms(HOUR_MS);
        machine.run(100, 1_100);
        machine.assert_dates(&before);
    }
}
