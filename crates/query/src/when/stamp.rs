//! A date, a time of day and a zone, in whatever order a log wrote them.

use inquest_roster::Time;
use jiff::civil::{self, Date, DateTime, Weekday};
use jiff::fmt::strtime::{self, BrokenDownTime};
use jiff::{SignedDuration, Timestamp, ToSpan, Zoned};

use super::zone::Zone;
use super::{Reason, When};

const MINUTE_MS: u64 = 60_000;
/// A time of day this little ahead is now, by another machine's clock.
const SKEW: SignedDuration = SignedDuration::from_secs(3);
/// One that is up to this much ahead is more likely a mistake than a time of yesterday.
const TOO_SOON: SignedDuration = SignedDuration::from_hours(1);
/// With every separator made a space.
const DATES: [&str; 6] = ["%Y %m %d", "%b %d %Y", "%d %b %Y", "%Y %b %d", "%B %d %Y", "%d %B %Y"];

#[derive(Default)]
pub(super) struct Stamp {
    /// The words of the date.
    date: Vec<String>,
    weekday: Option<Weekday>,
    clock: Option<civil::Time>,
    has_seconds: bool,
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
        let date = self.date(today)?;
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
                note: self.zone.note(date.into()),
                clock: None,
                is_relative: false,
            });
        };
        let (first, note) = match date {
            Some(date) => (self.only_instant(date.to_datetime(clock), now)?, None),
            None => self.latest(today.to_datetime(clock), now)?,
        };
        let first = Time::from(first);
        let last = if self.has_seconds { first } else { first.plus_ms(MINUTE_MS - 1) };
        let notes = [note, self.range_note(), self.zone.note(date.unwrap_or(today).into())];
        let note = notes.into_iter().flatten().reduce(|a, b| format!("{a}; {b}"));
        Ok(When { first, last, note, clock: None, is_relative: false })
    }

    /// `03:00-04:00` looks like two times of day. A log's stamp has a date, and seconds or a `T`.
    fn range_note(&self) -> Option<String> {
        let is_logged = self.date.len() > 1 && (self.has_seconds || self.is_joined);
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
            "today" | "yesterday" => self.date.push(lower),
            _ if word.starts_with(|c: char| c.is_ascii_digit()) => match word.find(':') {
                Some(colon) => self.take_clock(word, colon)?,
                None => self.take_date(word),
            },
            _ if named(word, ["%b", "%B"]).is_some() => self.take_date(word),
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
        self.take_date(date);
        self.is_joined = !date.is_empty();
        let end = rest.find(|c: char| !c.is_ascii_digit() && !":.,".contains(c));
        let (clock, rest) = rest.split_at(end.unwrap_or(rest.len()));
        let padding = if clock.find(':')? == 1 { "0" } else { "" };
        self.has_seconds = clock.matches(':').count() > 1;
        let is_first = self.clock.replace(format!("{padding}{clock}").parse().ok()?).is_none();
        is_first.then(|| self.take(rest))?
    }

    fn take_date(&mut self, word: &str) {
        let words = word.split(['-', '/', '.']).filter(|word| !word.is_empty());
        self.date.extend(words.map(str::to_owned));
    }

    /// A date without a year is the nearest such date that is not after tomorrow.
    fn date(&self, today: Date) -> Result<Option<Date>, Reason> {
        let text = self.date.join(" ");
        let parse = |text: &str| {
            let dates = DATES.iter().filter_map(|format| Date::strptime(format, text).ok());
            dates.into_iter().find(|date| date.year() >= 1970)
        };
        let in_year = |back| parse(&format!("{text} {}", today.year() - back));
        let latest = today.saturating_add(1.day());
        let date = match text.as_str() {
            "" if self.weekday.is_none() => return Ok(None),
            "today" => Some(today),
            "yesterday" => today.yesterday().ok(),
            _ => parse(&text).or_else(|| (-1..=1).filter_map(in_year).find(|&d| d <= latest)),
        };
        let is_numbers = self.date.iter().all(|word| word.parse::<u16>().is_ok());
        match date {
            Some(date) if self.weekday.is_some_and(|weekday| weekday != date.weekday()) => {
                Err(Reason::Impossible(date.strftime("%F is a %A").to_string()))
            }
            Some(date) => Ok(Some(date)),
            None if is_numbers && self.date.len() == 3 && self.date[0].len() <= 2 => {
                let fix = "write the year first, as in 2027-01-04, or name the month";
                Err(Reason::Ambiguous(fix.to_owned()))
            }
            None => Err(Reason::Unreadable),
        }
    }

    /// The last time that the clocks showed this time of day.
    fn latest(&self, today: DateTime, now: &Zoned) -> Result<(Timestamp, Option<String>), Reason> {
        let instant = self.only_instant(today, now)?;
        let ahead = instant.duration_since(now.timestamp());
        if ahead <= SKEW {
            return Ok((instant, None));
        }
        let yesterday = today.yesterday().map_err(|_| Reason::Unreadable)?;
        let written = yesterday.strftime(if self.has_seconds { "%F %T" } else { "%F %H:%M" });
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

fn named(word: &str, formats: [&str; 2]) -> Option<BrokenDownTime> {
    formats.into_iter().find_map(|format| strtime::parse(format, word).ok())
}
