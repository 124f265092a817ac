//! Times as people type them.

use inquest_roster::Time;
use jiff::civil;
use jiff::{Span, SpanRelativeTo, Timestamp, ToSpan, Zoned};

const MINUTE_MS: u64 = 60_000;

/// An instant, or a whole minute if no seconds were given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct When {
    pub first: Time,
    pub last: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "`{0}` is not a time; write 03:12, 03:12:07, 2027-01-04 03:12, 2027-01-04T03:12:07Z, \
     Unix seconds, -5m or `5m ago`"
)]
pub struct BadTime(pub String);

impl When {
    /// `now` also gives the zone of a time that names none.
    pub fn parse(text: &str, now: &Zoned) -> Result<Self, BadTime> {
        let typed = text.trim();
        let (typed, zone) = match typed.strip_suffix("UTC") {
            Some(rest) => (rest.trim_end(), jiff::tz::TimeZone::UTC),
            None => (typed, now.time_zone().clone()),
        };
        let now = now.with_time_zone(zone);
        let first = relative(typed, &now).or_else(|| unix(typed)).or_else(|| calendar(typed, &now));
        let first = first.ok_or_else(|| BadTime(text.to_owned()))?;
        // In `03:12+01:00` the second colon belongs to the offset.
        let clock = typed.rsplit(['T', 't', ' ']).find(|part| part.contains(':')).unwrap_or("");
        let is_minute = clock.split(['+', '-']).next().is_some_and(|c| c.matches(':').count() == 1);
        Ok(Self { first, last: if is_minute { first.plus_ms(MINUTE_MS - 1) } else { first } })
    }
}

/// A length of time such as `90s` or `7d`.
pub fn parse_span_ms(text: &str) -> Option<u64> {
    let span: Span = text.trim().parse().ok()?;
    let duration = span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
    u64::try_from(duration.as_millis()).ok()
}

fn relative(typed: &str, now: &Zoned) -> Option<Time> {
    let now = Time::from(now.timestamp());
    if typed == "now" {
        return Some(now);
    }
    let ago = typed.strip_prefix('-').or_else(|| typed.strip_suffix("ago"))?;
    Some(now.minus_ms(parse_span_ms(ago)?))
}

/// Small numbers and milliseconds are refused: `0312` is more likely a mistyped minute.
fn unix(typed: &str) -> Option<Time> {
    let seconds = typed.parse::<f64>().ok().filter(|s| (1e8..1e11).contains(s))?;
    Some(Time(((seconds * 1e6).round() / 1e3) as u64))
}

fn calendar(typed: &str, now: &Zoned) -> Option<Time> {
    if !typed.contains(':') {
        return None;
    }
    if let Ok(timestamp) = typed.parse::<Timestamp>() {
        return Some(timestamp.into());
    }
    let local = |at: civil::DateTime| at.to_zoned(now.time_zone().clone()).ok();
    if let Ok(at) = typed.parse::<civil::DateTime>() {
        return Some(local(at)?.timestamp().into());
    }
    let padded = if typed.find(':') == Some(1) { format!("0{typed}") } else { typed.to_owned() };
    let clock = padded.parse::<civil::Time>().ok().filter(|_| !typed.contains(['+', '-']))?;
    let today = local(now.date().to_datetime(clock))?;
    let latest = if today <= *now { today } else { today.checked_sub(1.day()).ok()? };
    Some(latest.timestamp().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn window(text: &str) -> Result<(String, u64), BadTime> {
        let now: Zoned = "2027-01-04T12:00:30+01:00[+01:00]".parse().unwrap();
        When::parse(text, &now).map(|when| (when.first.to_string(), when.last.ms_since(when.first)))
    }

    #[test]
    fn reads_every_documented_form() {
        for (text, first, length_ms) in [
            ("03:12", "2027-01-04T02:12:00.000Z", 59_999),
            ("3:12", "2027-01-04T02:12:00.000Z", 59_999),
            ("12:00", "2027-01-04T11:00:00.000Z", 59_999),
            ("12:01", "2027-01-03T11:01:00.000Z", 59_999),
            ("03:12:07.412 UTC", "2027-01-04T03:12:07.412Z", 0),
            (" 2027-01-04 03:12 ", "2027-01-04T02:12:00.000Z", 59_999),
            ("2027-01-04T03:12:07Z", "2027-01-04T03:12:07.000Z", 0),
            ("2027-01-04T03:12+02:00", "2027-01-04T01:12:00.000Z", 59_999),
            ("2027-01-04 03:12:07.123456-05:00", "2027-01-04T08:12:07.123Z", 0),
            ("1799032327.412", "2027-01-04T03:12:07.412Z", 0),
            ("-5m", "2027-01-04T10:55:30.000Z", 0),
            ("5m ago", "2027-01-04T10:55:30.000Z", 0),
            ("2 days ago", "2027-01-02T11:00:30.000Z", 0),
            ("now", "2027-01-04T11:00:30.000Z", 0),
        ] {
            assert_eq!(window(text), Ok((first.to_owned(), length_ms)), "{text}");
        }
    }

    #[test]
    fn refuses_what_is_ambiguous() {
        for text in ["", "0312", "25:00", "5m", "01/02/2027 03:12", "1799032327412", "yesterday"] {
            assert_eq!(window(text), Err(BadTime(text.to_owned())));
        }
    }
}
