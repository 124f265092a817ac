//! The date of a timestamp, from its words.

use itertools::Itertools;
use jiff::ToSpan;
use jiff::civil::Date;

use super::Reason;

/// With every separator made a space.
const PLAIN: [&str; 6] = ["%Y %m %d", "%b %d %Y", "%d %b %Y", "%Y %b %d", "%B %d %Y", "%d %B %Y"];
/// The orders in which logs write three numbers that do not begin with a whole year.
const UNCLEAR: [&str; 5] = ["%y %m %d", "%m %d %y", "%d %m %y", "%m %d %Y", "%d %m %Y"];
/// Of the readings of such a date, only those of the last so many months can be meant.
const RECENT_MONTHS: i32 = 6;

#[derive(Default)]
pub(super) struct DateWords(Vec<String>);

impl DateWords {
    pub fn take(&mut self, word: &str) {
        let words = word.split(['-', '/', '.']).filter(|word| !word.is_empty());
        for word in words {
            match word.len() {
                8 if is_number(word) => self.take_pieces(word, &[4, 6]),
                _ => self.0.push(word.to_owned()),
            }
        }
    }

    /// klog and glog begin a line with its severity and its date: `E0109`, or `E20270109`.
    pub fn take_klog(&mut self, word: &str) -> Option<()> {
        let digits = word.strip_prefix(['I', 'W', 'E', 'F']).filter(|it| is_number(it))?;
        match digits.len() {
            4 => {
                let month = Date::new(2000, digits[..2].parse().ok()?, 1).ok()?;
                self.0.extend([month.strftime("%b").to_string(), digits[2..].to_owned()]);
            }
            8 => self.take(digits),
            _ => return None,
        }
        Some(())
    }

    fn take_pieces(&mut self, digits: &str, cuts: &[usize]) {
        let ends = [0].into_iter().chain(cuts.iter().copied()).chain([digits.len()]);
        self.0.extend(ends.tuple_windows().map(|(from, to)| digits[from..to].to_owned()));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it is more than a word such as `today`.
    pub fn is_written_out(&self) -> bool {
        self.0.len() > 1
    }

    /// The date, and a note if its order was not plain. Such a date is read only in a stamp that
    /// `is_logged`: a log has no future dates, but a person may mean any.
    pub fn read(&self, today: Date, is_logged: bool) -> Result<(Date, Option<String>), Reason> {
        let (text, latest) = (self.0.join(" "), today.saturating_add(1.day()));
        let plain = |text: &str| readings(&PLAIN, text).next();
        let in_year = |back| plain(&format!("{text} {}", today.year() - back));
        let date = match text.as_str() {
            "today" => Some(today),
            "yesterday" => today.yesterday().ok(),
            // A date without a year is the nearest such date that is not after tomorrow.
            _ => plain(&text).or_else(|| (-1..=1).filter_map(in_year).find(|&it| it <= latest)),
        };
        if let Some(date) = date {
            return Ok((date, None));
        }
        let whole = match &self.0[..] {
            words if !words.iter().all(|word| is_number(word)) => Vec::new(),
            [only] if only.len() == 6 => vec![[&only[..2], &only[2..4], &only[4..]].join(" ")],
            [_, _] => (-1..=1).map(|back| format!("{text} {}", today.year() - back)).collect(),
            [first, _, _] if first.len() <= 2 => vec![text.clone()],
            _ => Vec::new(),
        };
        let all = whole.iter().flat_map(|text| readings(&UNCLEAR, text)).unique().collect_vec();
        let recent = today.saturating_sub(RECENT_MONTHS.months())..=latest;
        match all.iter().filter(|date| recent.contains(date)).exactly_one() {
            Ok(&date) if is_logged => Ok((date, Some(format!("its date is read as {date}")))),
            _ if all.is_empty() => Err(Reason::Unreadable),
            _ => {
                let fix = "write the year first, as in 2027-01-04, or name the month";
                Err(Reason::Ambiguous(fix.to_owned()))
            }
        }
    }
}

fn readings(formats: &[&str], text: &str) -> impl Iterator<Item = Date> {
    let dates = formats.iter().filter_map(move |format| Date::strptime(format, text).ok());
    dates.filter(|date| date.year() >= 1970)
}

fn is_number(word: &str) -> bool {
    word.bytes().all(|byte| byte.is_ascii_digit())
}
