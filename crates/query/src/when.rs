//! Times as people type and paste them.

mod date;
mod stamp;
mod zone;

use inquest_roster::Time;
use jiff::{Span, SpanRelativeTo, Zoned};

use self::stamp::Stamp;

/// The span that a time's last digit stands for: a day, a minute, a second or a part of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct When {
    pub first: Time,
    pub last: Time,
    /// What was assumed in reading it, if that could surprise.
    pub note: Option<String>,
    /// Whose time it is, if the words tell.
    pub(crate) clock: Option<Clock>,
    /// Whether it is counted back from now.
    pub(crate) is_relative: bool,
}

/// These differ only after the cluster has followed fast clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clock {
    Real,
    Cluster,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{text}` {reason}")]
pub struct BadTime {
    text: String,
    reason: Reason,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
enum Reason {
    #[error(
        "is not a time; write 03:12, 03:12:07, 2027-01-04 03:12, -5m or `sealed`, or paste a \
         log's timestamp"
    )]
    Unreadable,
    #[error("is ambiguous: {0}")]
    Ambiguous(String),
    #[error("is not a time: {0}")]
    Impossible(String),
}

impl When {
    /// `now` also gives the zone of a time that names none.
    pub fn parse(text: &str, now: &Zoned) -> Result<Self, BadTime> {
        let (typed, clock) = split_off_clock(text);
        let typed = &typed[..];
        let span = |[first, last]: [Time; 2], is_relative| Self {
            first,
            last,
            note: None,
            clock,
            is_relative,
        };
        let relative = relative(typed, now).map(|time| span([time; 2], true));
        if relative.is_some() && may_be_months(typed) {
            let fix = "M can mean months; write m for minutes, or a number of days such as 30d";
            return Err(BadTime { text: text.to_owned(), reason: Reason::Ambiguous(fix.into()) });
        }
        match relative.or_else(|| Some(span(unix(typed)?, false))) {
            Some(when) => Ok(when),
            None => Stamp::read(typed)
                .and_then(|stamp| Ok(Self { clock, ..stamp.when(now)? }))
                .map_err(|reason| BadTime { text: text.to_owned(), reason }),
        }
    }

    pub(crate) fn names_clock(text: &str) -> bool {
        split_off_clock(text).1.is_some()
    }

    /// The time without its last word, if that is `cluster`.
    pub(crate) fn of_the_cluster(text: &str) -> Option<String> {
        let (time, clock) = split_off_clock(text);
        (clock == Some(Clock::Cluster)).then_some(time)
    }
}

fn split_off_clock(text: &str) -> (String, Option<Clock>) {
    let typed = inquest_rules::unpasted(text);
    let (time, clock) = match typed.trim_end().rsplit_once(' ') {
        Some((time, word)) if word.eq_ignore_ascii_case("real") => (time, Some(Clock::Real)),
        Some((time, word)) if word.eq_ignore_ascii_case("cluster") => (time, Some(Clock::Cluster)),
        _ => (&typed[..], None),
    };
    (time.trim_end().to_owned(), clock)
}

/// A length of time such as `90s` or `7d`.
pub fn parse_span_ms(text: &str) -> Option<u64> {
    let span: Span = text.trim().parse().ok().filter(|_| !may_be_months(text))?;
    let duration = span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
    u64::try_from(duration.as_millis()).ok()
}

/// `1M` is a month in Grafana, and a minute in other tools.
fn may_be_months(text: &str) -> bool {
    !text.contains("PT") && text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M")
}

fn relative(typed: &str, now: &Zoned) -> Option<Time> {
    let (typed, now) = (typed.to_lowercase(), Time::from(now.timestamp()));
    if typed == "now" {
        return Some(now);
    }
    let ago = typed.strip_prefix("now-").or_else(|| typed.strip_prefix('-'));
    Some(now.minus_ms(parse_span_ms(ago.or_else(|| typed.strip_suffix("ago"))?)?))
}

/// Seconds, milliseconds, microseconds or nanoseconds: only one of them gives a year from 2001 to
/// 2286. Other numbers are refused, since `0312` is more likely a mistyped minute.
fn unix(typed: &str) -> Option<[Time; 2]> {
    let typed = typed.trim_start_matches('@');
    let (whole, fraction) = typed.split_once('.').unwrap_or((typed, ""));
    let digits = format!("{whole}{fraction}000");
    let fits =
        matches!(whole.len(), 10 | 13 | 16 | 19) && digits.bytes().all(|b| b.is_ascii_digit());
    let first = fits.then(|| digits[..13].parse().ok().map(Time))??;
    Some([first, first.plus_ms(span_of_fraction(&digits[10..digits.len() - 3]) - 1)])
}

/// The milliseconds that a second covers if it is written with these digits after its point.
fn span_of_fraction(digits: &str) -> u64 {
    *[1_000, 100, 10].get(digits.len()).unwrap_or(&1)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const WINTER: &str = "2027-01-04T12:00:30+01:00[Europe/Berlin]";

    fn read(text: &str, now: &str) -> Result<When, String> {
        When::parse(text, &now.parse().unwrap()).map_err(|error| error.to_string())
    }

    #[test]
    fn reads_what_people_type() {
        for (text, first, length_ms) in [
            ("03:12", "2027-01-04T02:12:00.000Z", 59_999),
            ("3:12", "2027-01-04T02:12:00.000Z", 59_999),
            ("12:00", "2027-01-04T11:00:00.000Z", 59_999),
            ("12:00:32", "2027-01-04T11:00:32.000Z", 999),
            ("11:00:32.4", "2027-01-04T10:00:32.400Z", 99),
            ("11:00:32,41", "2027-01-04T10:00:32.410Z", 9),
            ("1799032327", "2027-01-04T03:12:07.000Z", 999),
            ("1799032327.4", "2027-01-04T03:12:07.400Z", 99),
            ("1799032327412", "2027-01-04T03:12:07.412Z", 0),
            ("11:12pm", "2027-01-03T22:12:00.000Z", 59_999),
            ("12:05 AM", "2027-01-03T23:05:00.000Z", 59_999),
            ("yesterday 03:12", "2027-01-03T02:12:00.000Z", 59_999),
            ("03:12Z", "2027-01-04T03:12:00.000Z", 59_999),
            ("03:12:07.412 UTC", "2027-01-04T03:12:07.412Z", 0),
            (" 2027-01-04 03:12 ", "2027-01-04T02:12:00.000Z", 59_999),
            ("2027-01-04T03:12+02:00", "2027-01-04T01:12:00.000Z", 59_999),
            ("2027-01-04 03:12:07.123456-05:00", "2027-01-04T08:12:07.123Z", 0),
            ("2027-01-04 03:12[Asia/Tokyo]", "2027-01-03T18:12:00.000Z", 59_999),
            ("03:12 Asia/Tokyo", "2027-01-03T18:12:00.000Z", 59_999),
            ("2027-01-03", "2027-01-02T23:00:00.000Z", 86_399_999),
            ("2026-10-25", "2026-10-24T22:00:00.000Z", 89_999_999),
            ("Dec 31 23:59", "2026-12-31T22:59:00.000Z", 59_999),
            ("-5m", "2027-01-04T10:55:30.000Z", 0),
            ("\u{2212}5m", "2027-01-04T10:55:30.000Z", 0),
            ("now-5m", "2027-01-04T10:55:30.000Z", 0),
            ("5m ago", "2027-01-04T10:55:30.000Z", 0),
            ("2 days ago", "2027-01-02T11:00:30.000Z", 0),
            ("now", "2027-01-04T11:00:30.000Z", 0),
        ] {
            let when = read(text, WINTER).unwrap();
            let read = (when.first.to_string(), when.last.ms_since(when.first));
            assert_eq!(read, (first.to_owned(), length_ms), "{text}");
        }
    }

    #[test]
    fn reads_one_time_from_every_kind_of_log() {
        for text in [
            "2027-01-04T03:12:07Z",
            "2027-01-04 04:12:07.000 CET",
            "2027-01-04 00:12:07.000 -03",
            "2027-01-04 12:12:07 JST",
            "2027-01-03 22:12:07 EST",
            "2027-01-04T12:12:07+09:00[Asia/Tokyo]",
            "2027-01-04T03:12:07Z[Asia/Tokyo]",
            "Jan  4 04:12:07",
            "Jan 04 04:12:07",
            "2027/01/04 04:12:07",
            "*Jan  4 04:12:07.000:",
            ".Jan  4 2027 03:12:07.000 UTC:",
            "03:12:07.000 UTC Mon Jan 4 2027",
            "Mon 2027-01-04 04:12:07 CET",
            "2027-01-04T03:12:07+0000",
            "Mon Jan  4 03:12:07 UTC 2027",
            "Mon 04 Jan 2027 04:12:07 AM CET",
            "Mon, 04 Jan 2027 03:12:07 +0000",
            "2027-01-04 03:12:07 +0000 UTC",
            "2027-01-04 04:12:07.000 +0100 CET",
            "2027-01-03 22:12:07 -0500 EST",
            "2027-01-04 11:12:07 +0800 CST",
            "2027-01-04 04:12:07 +0100 CET Europe/Paris",
            "2027-01-04 05:12:07 UTC+2",
            "2027-01-04 04:12:07 CET (UTC +1)",
            "Mon, 04 Jan 2027 11:12:07 +0800 (SGT)",
            "[04/Jan/2027:03:12:07 +0000]",
            "2027-01-04 04:12:07,000",
            "January 4, 2027 at 4:12:07\u{202f}AM",
            "\u{201c}2027\u{2011}01\u{2011}04 04:12:07\u{201d}",
            "E0104 04:12:07.000000",
            "I20270104 04:12:07.000000",
            "27/01/04 04:12:07",
            "01/04/27 04:12:07",
            "01/04/2027 04:12:07",
            "04.01.2027 04:12:07",
            "01-04 04:12:07.000",
            "270104  4:12:07",
            "20270104 04:12:07",
            "20270104T031207Z",
            "[2027-01-04, 03:12:07 UTC]",
            "[2027-01-04T03:12:07.000+0000]",
            "04-Jan-2027 04:12:07.000",
            "Jan-04 04:12:07.000",
            "1799032327",
            "@1799032327.000",
            "1799032327000",
            "1799032327000000000",
        ] {
            let when = read(text, WINTER).unwrap();
            assert_eq!(when.first, Time(1_799_032_327_000), "{text}");
            let is_exact = [".000", ",000", "1799032327000"].iter().any(|it| text.contains(it));
            assert_eq!(when.last.ms_since(when.first), if is_exact { 0 } else { 999 }, "{text}");
        }
    }

    #[test]
    fn refuses_what_it_would_have_to_guess() {
        for (text, reason) in [
            ("", "not a time"),
            ("0312", "not a time"),
            ("25:00", "not a time"),
            ("5m", "not a time"),
            ("now-1M", "months"),
            ("2M ago", "months"),
            ("03:12 r-7", "not a time"),
            ("01/02/2027 03:12", "year first"),
            ("11/12/2026 03:12:07", "year first"),
            ("01/02/2020 03:12:07", "year first"),
            ("E1304 03:12:07", "not a time"),
            ("03:12 IST", "+05:30"),
            ("03:12 XYZ", "no zone"),
            ("12:02", "2027-01-03 12:02"),
            ("Tue Jan 4 03:12:07 2027", "Monday"),
            ("2027-01-04T03:12+02:00[Asia/Tokyo]", "disagree"),
            ("2026-10-25 02:30", "+02:00 or +01:00"),
            ("2026-03-29 02:30", "skipped"),
            ("2026-07-04 03:12 PST", "-08:00 or +08:00"),
            ("03:12-03:15", "not a time"),
            ("10:00-10:30", "not a time"),
            ("13:00-14:00", "not a time"),
            ("03:12:07-03:12:30", "not a time"),
            ("03:12+01:00 +05:00", "not a time"),
            ("03:12 +0000 -0500", "not a time"),
            ("03:12 +0100 EST", "EST means -05:00, so it and +01:00 disagree"),
            ("2026-07-04 03:12 -0400 EST", "disagree"),
            ("03:12 +0100 CEST", "disagree"),
            ("03:12 +0100 EST Europe/Berlin", "disagree"),
            ("03:12 EST Asia/Tokyo", "disagree"),
            ("2027-01-03 +0100 EST", "disagree"),
            ("2027-01-03 +0100 Asia/Tokyo", "disagree"),
            ("03:12 CET UTC", "not a time"),
            ("03:12 +0100 UTC", "not a time"),
            ("2027-01-04T03:12+00:00[Asia/Tokyo]", "disagree"),
            ("03:12 Asia/Tokyo Europe/Berlin", "not a time"),
            ("2027-01-04T03:12:07Z rael", "not a time"),
        ] {
            let error = read(text, WINTER).unwrap_err();
            assert!(error.contains(reason), "{error}");
        }
    }

    #[test]
    fn a_time_of_day_follows_the_clocks_when_they_change() {
        let first = |text, now| read(text, now).map(|when| when.first.to_string());
        let autumn = "2026-10-25T02:40+01:00[Europe/Berlin]";
        assert!(first("02:30", autumn).unwrap_err().contains("twice"));
        assert_eq!(first("02:30 CEST", autumn).unwrap(), "2026-10-25T00:30:00.000Z");
        assert_eq!(first("02:30 CET", autumn).unwrap(), "2026-10-25T01:30:00.000Z");
        // The second pass is still far off.
        let first_pass = "2026-10-25T02:40+02:00[Europe/Berlin]";
        assert_eq!(first("02:30", first_pass).unwrap(), "2026-10-25T00:30:00.000Z");
        let spring = "2026-03-08T01:10-04:00[America/Havana]";
        assert!(first("00:45", spring).unwrap_err().contains("skipped"));
    }

    #[test]
    fn any_jumble_of_words_is_read_or_refused() {
        let pieces = "1970-01-01|9999-12-31|Feb|29|Mon|00:00|23:59:60|12:00:00,5|T|pm|Z|+|-25:59|\
                      UTC|+14|[|Asia/Tokyo|:|/|.|é|\u{2212}|9999999999|ago|9999y|yesterday| | | ";
        let (pieces, mut rng) = (Vec::from_iter(pieces.split('|')), StdRng::seed_from_u64(1));
        let mut read_count = 0;
        for length in (1..7).cycle().take(3000) {
            let text: String = (0..length).map(|_| *pieces.choose(&mut rng).unwrap()).collect();
            if let Ok(when) = read(&text, WINTER) {
                assert!(when.first <= when.last, "{text}");
                read_count += 1;
            }
        }
        assert!(read_count > 100, "{read_count}");
    }

    #[test]
    fn what_looks_like_a_range_is_never_an_offset_silently() {
        for text in ["03:00-04:00", "today 01:00-02:00", "Jan 3 01:00-02:00"] {
            assert!(read(text, WINTER).unwrap().note.unwrap().contains("--from"), "{text}");
        }
        assert_eq!(read("2027-01-04T03:00-04:00", WINTER).unwrap().note, None);
    }

    #[test]
    fn an_unknown_word_beside_an_offset_is_never_ignored_silently() {
        assert!(read("03:12 +0100 rael", WINTER).unwrap().note.unwrap().contains("RAEL"));
        assert_eq!(read("03:12 +0100 CET", WINTER).unwrap().note, None);
    }

    #[test]
    fn in_an_unknown_zone_a_time_must_name_its_own() {
        let now = WINTER.parse::<Zoned>().unwrap().with_time_zone(jiff::tz::TimeZone::unknown());
        for text in ["03:12", "2027-01-03", "yesterday 03:12"] {
            assert!(When::parse(text, &now).unwrap_err().to_string().contains("TZ"), "{text}");
        }
        for text in ["03:12Z", "03:12 CET", "03:12 Asia/Tokyo", "-5m", "1799032327"] {
            assert!(When::parse(text, &now).is_ok(), "{text}");
        }
    }

    #[test]
    fn the_order_of_a_date_is_never_assumed_silently() {
        assert!(read("27/01/03 04:12:07", WINTER).unwrap().note.unwrap().contains("2027-01-03"));
        assert_eq!(read("E1231 04:12:07", WINTER).unwrap().note, None);
    }

    #[test]
    fn an_abbreviation_that_is_out_of_season_is_never_read_silently() {
        for (text, zone, first, other) in [
            ("03:12 CET", "Europe/Berlin", "02:12", "CEST"),
            ("03:12 CET", "UTC", "02:12", "CEST"),
            ("03:12 EST", "America/New_York", "08:12", "EDT"),
            ("03:12 PST", "America/Los_Angeles", "11:12", "PDT"),
        ] {
            let when = read(text, &format!("2026-07-04T20:00Z[{zone}]")).unwrap();
            assert_eq!(when.first.to_string(), format!("2026-07-04T{first}:00.000Z"), "{text}");
            assert!(when.note.unwrap().contains(other), "{text}");
        }
        for text in ["03:12 CEST", "03:12 EDT", "03:12 JST"] {
            assert_eq!(read(text, "2026-07-04T20:00Z[UTC]").unwrap().note, None, "{text}");
        }
    }

    #[test]
    fn yesterday_is_never_assumed_silently() {
        assert!(read("23:00", WINTER).unwrap().note.unwrap().contains("2027-01-03"));
        assert_eq!(read("11:00", WINTER).unwrap().note, None);
    }
}
