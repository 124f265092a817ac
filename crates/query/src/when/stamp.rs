//! A date, a time of day and a zone, in whatever order a log wrote them.

use inquest_roster::Time;
use jiff::civil::{self, Date, DateTime, Weekday};
use jiff::fmt::strtime::{self, BrokenDownTime};
use jiff::{SignedDuration, Timestamp, Zoned};

use super::date::DateWords;
use super::zone::Zone;
use super::{Reason, When, span_of_fraction};

const MINUTE_MS: u64 = 60_000;
/// A time of day this little ahead is now, by another machine's clock.
const SKEW: SignedDuration = SignedDuration::from_secs(3);
/// One that is up to this much ahead is more likely a mistake than a time of yesterday.
const TOO_SOON: SignedDuration = SignedDuration::from_hours(1);

#[derive(Default)]
pub(super) struct Stamp {
    date: DateWords,
    weekday: Option<Weekday>,
    clock: Option<civil::Time>,
    /// What the last digit of the time of day stands for.
    span_ms: u64,
    /// Whether the date and the time of day are one word.
    is_joined: bool,
    zone: Zone,
}

impl Stamp {
    pub fn read(text: &str) -> Result<Self, Reason> {
        let mut stamp = Self::default();
        let words = text.split([' ', '[', ']', '(', ')']);
        let words = words.map(|word| word.trim_matches(['*', '.', ',', ':']));
        for word in words.filter(|word| !word.is_empty()) {
            stamp.take(word).ok_or(Reason::Unreadable)?;
        }
        if stamp.zone.has_stray_word() { Err(Reason::Unreadable) } else { Ok(stamp) }
    }

    pub fn when(&self, now: &Zoned) -> Result<When, Reason> {
        self.zone.check_known(now)?;
        let today = self.zone.today(now);
        let (date, order) = self.date(today)?;
        let Some(clock) = self.clock else {
            let date = date.ok_or(Reason::Unreadable)?;
            let next = date.tomorrow().map_err(|_| Reason::Unreadable)?;
            // The clocks may have changed during the day.
            let agrees_on = |day: Date| self.zone.check_agreement(day.into());
            agrees_on(next).or_else(|_| agrees_on(date))?;
            let (first, end) = (self.zone.start_of(date, now)?, self.zone.start_of(next, now)?);
            return Ok(When {
                first: first.into(),
                last: Time::from(end).minus_ms(1),
                note: self.zone.note(date.at(12, 0, 0, 0), now),
                clock: None,
                is_relative: false,
            });
        };
        let (first, note) = match date {
            Some(date) => (self.only_instant(date.to_datetime(clock), now)?, order),
            None => self.latest(today.to_datetime(clock), now)?,
        };
        let first = Time::from(first);
        let last = first.plus_ms(self.span_ms - 1);
        let at = date.unwrap_or(today).to_datetime(clock);
        let notes = [note, self.range_note(), self.zone.note(at, now)];
        let note = notes.into_iter().flatten().reduce(|a, b| format!("{a}; {b}"));
        Ok(When { first, last, note, clock: None, is_relative: false })
    }

    /// `03:00-04:00` looks like two times of day. A log's stamp has a date, and seconds or a `T`.
    fn range_note(&self) -> Option<String> {
        let is_logged = self.date.is_written_out() && (self.has_seconds() || self.is_joined);
        let offset = self.zone.range_like.as_ref().filter(|_| !is_logged)?;
        Some(format!("{offset} is read as an offset from UTC; give a range with --from and --to"))
    }

    fn take(&mut self, word: &str) -> Option<()> {
        let lower = word.to_lowercase();
        match lower.as_str() {
            "" | "at" => {}
            "am" | "pm" => {
                let clock = self.clock.filter(|clock| (1..=12).contains(&clock.hour()))?;
                let hour = clock.hour() % 12 + if lower == "pm" { 12 } else { 0 };
                self.clock = Some(clock.with().hour(hour).build().ok()?);
            }
            "today" | "yesterday" => self.date.take(&lower),
            _ if word.starts_with(|c: char| c.is_ascii_digit()) => match word.find(':') {
                Some(colon) => self.take_clock(word, colon)?,
                None => match with_colons(word) {
                    Some(word) => self.take(&word)?,
                    None => self.date.take(word),
                },
            },
            _ if self.date.take_klog(word).is_some() => {}
            _ if named(word.split('-').next()?, ["%b", "%B"]).is_some() => self.date.take(word),
            _ => match named(word, ["%a", "%A"]) {
                Some(day) => self.weekday = day.weekday(),
                None => self.zone.take(word)?,
            },
        }
        Some(())
    }

    /// A time of day, which may have a date stuck to its front and a zone to its end.
    fn take_clock(&mut self, word: &str, colon: usize) -> Option<()> {
        let (date, rest) = match word[..colon].split_once(['T', 't', '_']) {
            Some((date, _)) => (date, &word[date.len() + 1..]),
            None if colon > 2 => (&word[..colon], &word[colon + 1..]),
            None => ("", word),
        };
        self.date.take(date);
        self.is_joined = !date.is_empty();
        let end = rest.find(|c: char| !c.is_ascii_digit() && !":.,".contains(c));
        let (clock, rest) = rest.split_at(end.unwrap_or(rest.len()));
        let padding = if clock.find(':')? == 1 { "0" } else { "" };
        self.span_ms = match clock.matches(':').count() {
            1 => MINUTE_MS,
            _ => span_of_fraction(clock.split_once(['.', ',']).map_or("", |it| it.1)),
        };
        let is_first = self.clock.replace(format!("{padding}{clock}").parse().ok()?).is_none();
        is_first.then(|| self.take(rest))?
    }

    fn date(&self, today: Date) -> Result<(Option<Date>, Option<String>), Reason> {
        if self.date.is_empty() && self.weekday.is_none() {
            return Ok((None, None));
        }
        let (date, note) = self.date.read(today, self.has_seconds())?;
        match self.weekday.is_some_and(|weekday| weekday != date.weekday()) {
            true => Err(Reason::Impossible(date.strftime("%F is a %A").to_string())),
            false => Ok((Some(date), note)),
        }
    }

    fn has_seconds(&self) -> bool {
        self.clock.is_some() && self.span_ms < MINUTE_MS
    }

    /// The last time that the clocks showed this time of day.
    fn latest(&self, today: DateTime, now: &Zoned) -> Result<(Timestamp, Option<String>), Reason> {
        let instant = self.only_instant(today, now)?;
        let ahead = instant.duration_since(now.timestamp());
        if ahead <= SKEW {
            return Ok((instant, None));
        }
        let yesterday = today.yesterday().map_err(|_| Reason::Unreadable)?;
        let written = yesterday.strftime(if self.has_seconds() { "%F %T" } else { "%F %H:%M" });
        let here = now.strftime("%T %Z");
        if ahead <= TOO_SOON {
            return Err(Reason::Ambiguous(format!(
                "today that is still to come, since it is {here} now; write {written} for \
                 yesterday, or add the zone that it was copied from"
            )));
        }
        let note = format!("that time is still to come at {here}, so this is yesterday, {written}");
        Ok((self.only_instant(yesterday, now)?, Some(note)))
    }

    /// Of a time that the clocks show twice, a pass that is still to come is not meant.
    fn only_instant(&self, at: DateTime, now: &Zoned) -> Result<Timestamp, Reason> {
        let instant =
            |offset: jiff::tz::Offset| offset.to_timestamp(at).or(Err(Reason::Unreadable));
        match self.zone.offsets(at, now)?[..] {
            [] => Err(Reason::Impossible(format!("the clocks skipped it on {}", at.date()))),
            [first, second] if instant(second)? <= now.timestamp() => {
                Err(Reason::Ambiguous(format!(
                    "the clocks showed it twice on {}; add {} or {}",
                    at.date(),
                    Zone::show(first),
                    Zone::show(second)
                )))
            }
            [first, ..] => instant(first),
        }
    }
}

/// ISO 8601's basic format, as in `20270104T031207Z`, with colons in its time of day.
fn with_colons(word: &str) -> Option<String> {
    let (date, rest) = word.split_once(['T', 't'])?;
    let clock = rest.get(..6).filter(|it| it.bytes().all(|byte| byte.is_ascii_digit()))?;
    Some(format!("{date}T{}:{}:{}", &clock[..2], &clock[2..4], &rest[4..]))
}

fn named(word: &str, formats: [&str; 2]) -> Option<BrokenDownTime> {
    formats.into_iter().find_map(|format| strtime::parse(format, word).ok())
}
