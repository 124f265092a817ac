//! The zone of a timestamp: an offset, a name such as `Asia/Tokyo`, an abbreviation, or none.

use itertools::Itertools;
use jiff::civil::{Date, DateTime};
use jiff::tz::{self, AmbiguousOffset, Offset, TimeZone};
use jiff::{Timestamp, ToSpan, Zoned};

use super::Reason;

#[derive(Default)]
pub(super) struct Zone {
    offset: Option<Offset>,
    /// Whether the offset was given as a number, and not only by a word for UTC.
    has_number: bool,
    named: Option<TimeZone>,
    abbreviation: Option<String>,
    /// The offset as it was typed, if that is a dash and a time of day.
    pub range_like: Option<String>,
}

impl Zone {
    /// None if the word is no zone.
    pub fn take(&mut self, word: &str) -> Option<()> {
        let upper = word.to_uppercase();
        let from_utc = ["UTC", "GMT", "Z"].iter().find_map(|utc| upper.strip_prefix(utc));
        match from_utc.unwrap_or(&upper) {
            "" => (*self.offset.get_or_insert(Offset::UTC) == Offset::UTC).then_some(())?,
            signed if signed.starts_with(['+', '-']) => {
                let offset = parse_offset(signed)?;
                let agrees = !self.has_number || self.offset == Some(offset);
                (self.offset, self.has_number) = (Some(agrees.then_some(offset)?), true);
                self.range_like =
                    (word.starts_with('-') && word.contains(':')).then(|| word.into());
            }
            _ if word.contains('/') => {
                self.named.replace(TimeZone::get(word).ok()?).is_none().then_some(())?
            }
            _ if word.len() <= 5 && word.bytes().all(|byte| byte.is_ascii_alphabetic()) => {
                self.abbreviation.replace(upper).is_none().then_some(())?
            }
            _ => return None,
        }
        Some(())
    }

    /// An abbreviation may explain a numeric offset. Beside `UTC` it is another zone, or a typo.
    pub fn has_stray_word(&self) -> bool {
        self.offset.is_some() && !self.has_number && self.abbreviation.is_some()
    }

    /// The offsets at which clocks showed `at`, earliest instant first. None if they skipped it.
    pub fn offsets(&self, at: DateTime, now: &Zoned) -> Result<Vec<Offset>, Reason> {
        self.check_agreement(at)?;
        match (self.offset, &self.named, &self.abbreviation) {
            (Some(offset), ..) => Ok(vec![offset]),
            (None, zone, Some(abbreviation)) => {
                Ok(vec![abbreviated(abbreviation, zone.as_ref().unwrap_or(now.time_zone()), at)?])
            }
            (None, zone, None) => Ok(offsets_in(zone.as_ref().unwrap_or(now.time_zone()), at)),
        }
    }

    /// A stamp that names no zone is in the reader's own.
    pub fn check_known(&self, now: &Zoned) -> Result<(), Reason> {
        let is_given = self.offset.is_some() || self.named.is_some() || self.abbreviation.is_some();
        if is_given || !now.time_zone().is_unknown() {
            return Ok(());
        }
        let fix = "TZ names no zone that this machine knows; correct TZ, or add a zone such as UTC";
        Err(Reason::Ambiguous(fix.to_owned()))
    }

    /// The same zone may be given in up to three ways. `Z` beside a name is no contradiction.
    pub fn check_agreement(&self, at: DateTime) -> Result<(), Reason> {
        let number = self.offset.filter(|_| self.has_number);
        let mut offsets = number.map(|offset| vec![offset]);
        if let Some(in_zone) = self.named.as_ref().map(|zone| offsets_in(zone, at)) {
            if number.is_some_and(|offset| !in_zone.contains(&offset)) {
                return Err(Reason::Impossible("its offset and its zone disagree".to_owned()));
            }
            offsets.get_or_insert(in_zone);
        }
        let (Some(offsets), Some(name)) = (offsets, &self.abbreviation) else { return Ok(()) };
        let meant = meanings(name, at);
        if meant.is_empty() || meant.iter().any(|offset| offsets.contains(offset)) {
            return Ok(());
        }
        let other = number.map_or("its zone".to_owned(), Self::show);
        Err(Reason::Impossible(format!(
            "{name} means {}, so it and {other} disagree; leave one out",
            either(&meant)
        )))
    }

    /// What may surprise in an abbreviation.
    pub fn note(&self, at: DateTime, now: &Zoned) -> Option<String> {
        let name = self.abbreviation.as_ref()?;
        if self.has_number {
            // Some logs explain an offset by an abbreviation that the time zone database lacks.
            let note = format!("{name} is no known zone, so only the offset counts");
            return meanings(name, at).is_empty().then_some(note);
        }
        let own = self.named.as_ref().unwrap_or(now.time_zone());
        let read = abbreviated(name, own, at).ok().filter(|_| meaning(name, own, at).is_none())?;
        let is_seasonal = |zone: &TimeZone| {
            meaning(name, zone, at).is_none()
                && meaning(name, zone, at.saturating_sub(6.months())) == Some(read)
        };
        let zone = [own.clone()].into_iter().chain(every_zone()).find(is_seasonal)?;
        let other = at.to_zoned(zone).ok()?;
        Some(format!(
            "{name} is read as {}; if you meant the clocks that showed {} on that day, write {}",
            Self::show(read),
            other.strftime("%Z"),
            Self::show(other.offset())
        ))
    }

    pub fn today(&self, now: &Zoned) -> Date {
        // An abbreviation that is out of season may still be right for the stamp's own date.
        let zone = self.time_zone(now.datetime(), now).unwrap_or_else(|_| now.time_zone().clone());
        now.with_time_zone(zone).date()
    }

    pub fn start_of(&self, date: Date, now: &Zoned) -> Result<Timestamp, Reason> {
        let start = date.to_zoned(self.time_zone(date.into(), now)?);
        Ok(start.map_err(|_| Reason::Unreadable)?.timestamp())
    }

    pub fn show(offset: Offset) -> String {
        Timestamp::UNIX_EPOCH.to_zoned(offset.to_time_zone()).strftime("%:z").to_string()
    }

    fn time_zone(&self, at: DateTime, now: &Zoned) -> Result<TimeZone, Reason> {
        Ok(match (self.offset, &self.named, &self.abbreviation) {
            (Some(offset), ..) => offset.to_time_zone(),
            (None, Some(zone), _) => zone.clone(),
            (None, None, Some(name)) => abbreviated(name, now.time_zone(), at)?.to_time_zone(),
            (None, None, None) => now.time_zone().clone(),
        })
    }
}

/// `+1`, `+01`, `+0100` or `+01:00`. One that no zone has is more likely the end of a range.
fn parse_offset(text: &str) -> Option<Offset> {
    let (sign, digits) = text.split_at(1);
    let padding = if digits.split(':').next()?.len() == 1 { "0" } else { "" };
    let zone = jiff::fmt::temporal::DateTimeParser::new()
        .parse_time_zone(format!("{sign}{padding}{digits}"));
    let offset = zone.ok()?.to_fixed_offset().ok()?;
    let (hours, seconds) = (offset.seconds() / 3_600, offset.seconds() % 3_600);
    let is_used = match seconds / 60 {
        -30 => matches!(hours, -2 | -3 | -9),
        minutes => matches!(minutes, 0 | 30 | 45),
    };
    (is_used && seconds % 60 == 0 && (-12..=14).contains(&hours)).then_some(offset)
}

fn offsets_in(zone: &TimeZone, at: DateTime) -> Vec<Offset> {
    match zone.to_ambiguous_timestamp(at).offset() {
        AmbiguousOffset::Unambiguous { offset } => vec![offset],
        AmbiguousOffset::Fold { before, after } => vec![before, after],
        AmbiguousOffset::Gap { .. } => Vec::new(),
    }
}

/// What an abbreviation meant at that time in the reader's own zone, or else in all that used it.
fn abbreviated(name: &str, own: &TimeZone, at: DateTime) -> Result<Offset, Reason> {
    if let Some(offset) = meaning(name, own, at) {
        return Ok(offset);
    }
    // Somebody in California who writes PST in July does not mean Manila.
    if let Some(offset) = meaning(name, own, at.saturating_sub(6.months())) {
        return Ok(offset);
    }
    if in_every_zone(name, at).next().is_none() {
        return Err(Reason::Impossible(format!("no zone was called {name} on {}", at.date())));
    }
    match meanings(name, at)[..] {
        [only] => Ok(only),
        ref several => {
            Err(Reason::Ambiguous(format!("in place of {name}, write {}", either(several))))
        }
    }
}

/// People write PST in summer too, when only Manila does. So the other season's meanings count.
fn meanings(name: &str, at: DateTime) -> Vec<Offset> {
    let seasons = [at, at.saturating_sub(6.months())];
    seasons.into_iter().flat_map(|at| in_every_zone(name, at)).sorted().dedup().collect()
}

fn in_every_zone(name: &str, at: DateTime) -> impl Iterator<Item = Offset> {
    every_zone().filter_map(move |zone| meaning(name, &zone, at))
}

fn every_zone() -> impl Iterator<Item = TimeZone> {
    tz::db().available().filter_map(|zone| TimeZone::get(zone.as_str()).ok())
}

fn meaning(name: &str, zone: &TimeZone, at: DateTime) -> Option<Offset> {
    offsets_in(zone, at).into_iter().find(|offset| {
        let instant = offset.to_timestamp(at);
        instant.is_ok_and(|t| zone.to_offset_info(t).abbreviation().eq_ignore_ascii_case(name))
    })
}

fn either(offsets: &[Offset]) -> String {
    offsets.iter().map(|&offset| Zone::show(offset)).join(" or ")
}
