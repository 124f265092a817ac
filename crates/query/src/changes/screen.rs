//! The answer to `changes` as text.

use itertools::Itertools;
use jiff::tz::TimeZone;

use super::{ChangedTuple, Changes};
use crate::screen::printable;

/// How many keys the screen lists, shared among the tables, and how many of each at least.
const LISTED: usize = 8;
const LISTED_PER_TABLE: usize = 2;
const LISTED_GAPS: usize = 3;

impl Changes {
    pub fn text(&self, zone: &TimeZone) -> String {
        let mut lines = vec![self.headline(zone)];
        let table = |it: &&ChangedTuple| it.tuple.split('(').next().map(str::to_owned);
        let by_table = self.tuples.iter().into_group_map_by(table);
        let each = (LISTED / by_table.len().max(1)).max(LISTED_PER_TABLE);
        for name in self.tuples.iter().map(|it| table(&it)).unique() {
            let tuples = &by_table[&name];
            lines.extend(tuples.iter().take(each).flat_map(|it| rows(it, zone)));
            if tuples.len() > each {
                let (more, name) = (tuples.len() - each, name.unwrap_or_default());
                lines.push(("", format!("at least {more} more of {name}; --json lists them")));
            }
        }
        lines.push(("TRUST", self.trust()));
        let gaps = self.missing.iter().take(LISTED_GAPS);
        lines.extend(gaps.map(|gap| ("GAP", format!("{}: {}", gap.node, gap.reason))));
        if let Some(more @ 1..) = self.missing.len().checked_sub(LISTED_GAPS) {
            lines.push(("", format!("and {more} more nodes with gaps; --json lists all")));
        }
        lines.extend(self.notes.iter().map(|note| ("NOTE", note.clone())));
        lines.push(("ASKED", self.command.clone()));
        lines.iter().map(|(label, text)| printable(&format!("{label:<7} {text}")) + "\n").collect()
    }

    fn headline(&self, zone: &TimeZone) -> (&'static str, String) {
        let time = |time, format| local(time, format, zone);
        let asked = &self.question;
        let window =
            format!("from {} to {}", time(&asked.from, "%F %T"), time(&asked.to, "%F %T %Z"));
        let what = match asked.tuple.as_deref() {
            None | Some("_") => "inputs and resets",
            Some(super::RESET) => "resets",
            Some(tuple) => tuple,
        };
        let place = match &asked.node {
            Some(node) => format!("at {node}"),
            None if self.keys.is_empty() => format!("on {} nodes", self.nodes_counted),
            None => format!("on {} of {} nodes", self.nodes_changed, self.nodes_counted),
        };
        match (self.keys.is_empty(), self.complete) {
            (true, true) => ("NONE", format!("no change to {what} {place} {window}")),
            (true, false) => {
                ("UNKNOWN", format!("no change to {what} in what could be read {window}"))
            }
            (false, _) => ("CHANGES", format!("{} to {what} {place} {window}", self.change_count)),
        }
    }

    fn trust(&self) -> String {
        let whole = if self.complete { "complete" } else { "PARTIAL" };
        let stand_ins = self.keys.iter().filter(|key| key.counted_by.is_some());
        let stand_ins = match stand_ins.unique_by(|key| &key.node).count() {
            0 => String::new(),
            silent => format!(", or a witness's for {silent} that did not reply"),
        };
        format!("{whole}; unless marked verified, a count is each node's own word{stand_ins}")
    }
}

fn local(time: &str, format: &str, zone: &TimeZone) -> String {
    let zoned = time.parse::<jiff::Timestamp>().map(|time| time.to_zoned(zone.clone()));
    zoned.map_or_else(|_| time.to_owned(), |zoned| zoned.strftime(format).to_string())
}

fn rows(it: &ChangedTuple, zone: &TimeZone) -> [(&'static str, String); 2] {
    let (node, most) = (&it.busiest.node, it.busiest.count);
    let verified = if it.busiest.self_reported { "" } else { " (verified)" };
    let place = match it.nodes {
        1 => format!("at {node}{verified}"),
        nodes => format!("on {nodes} nodes, most at {node}: {most}{verified}"),
    };
    let until = local(&it.busiest.until, "%T", zone);
    [
        ("", format!("{:>6}  {}  {place}, last by {until}", it.count, it.tuple)),
        ("", format!("{:8}{}", "", it.busiest.command)),
    ]
}
