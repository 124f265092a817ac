//! What a feed adds to an observation, beside its tuple.
//!
//! It is kept in the `who` of the record's note, after the feed's own text:
//!
//! ```text
//! stamp = U+001F, seen in decimal, ["?" if found], {" ", node in decimal, ":", key in hex}
//! ```
//!
//! In the note of a lease, ` -` and a table in decimal follow for each that the feed has yet to give.

use std::fmt::Write;

use inquest_log::Key;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Observed, Program, TableId};

use crate::{Question, Subject};

const SEPARATOR: char = '\u{1f}';
/// An explanation may be seen this long after what it explains.
pub const AFTER_MS: u64 = 2_000;
/// A feed that keeps up renews its lease within this time.
const RENEWAL_MS: u64 = 600;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// When the feed saw it, by the cluster's time.
    pub seen: Time,
    /// The feed did not see the change, but found that it had been made.
    pub is_found: bool,
    /// The keys whose last changes led to it, on the feed's word.
    pub cites: Vec<(NodeId, Key)>,
}

impl Stamp {
    pub fn append_to(&self, who: &mut String) {
        let _ = write!(who, "{SEPARATOR}{}{}", self.seen.0, if self.is_found { "?" } else { "" });
        for (node, key) in &self.cites {
            let _ = write!(who, " {}:{}", node.0, hex::encode(key));
        }
    }

    /// Adds to the stamp of a lease that its feed has yet to give a table.
    pub fn append_ungiven(who: &mut String, table: TableId) {
        let _ = write!(who, " -{}", table.0);
    }

    pub fn is_ungiven(who: &str, table: TableId) -> bool {
        let mut words = who.rsplit_once(SEPARATOR).into_iter().flat_map(|it| it.1.split(' '));
        words.any(|word| word.strip_prefix('-').and_then(|it| it.parse().ok()) == Some(table.0))
    }

    /// The feed's own text, and the stamp if there is one.
    pub fn split(who: &str) -> (&str, Option<Self>) {
        let read = |(text, stamp): (_, &str)| {
            let mut words = stamp.split(' ').filter(|word| !word.starts_with('-'));
            let seen = words.next()?;
            let cite = |word: &str| {
                let (node, key) = word.split_once(':')?;
                Some((NodeId(node.parse().ok()?), Key::from_vec(hex::decode(key).ok()?)))
            };
            let stamp = Self {
                seen: Time(seen.trim_end_matches('?').parse().ok()?),
                is_found: seen.ends_with('?'),
                cites: words.map(cite).collect::<Option<_>>()?,
            };
            Some((text, Some(stamp)))
        };
        who.rsplit_once(SEPARATOR).and_then(read).unwrap_or((who, None))
    }
}

impl Question {
    /// How far the logs should be sealed, so that the answer has no gap for being asked too soon.
    pub fn needs_horizon(&self, program: &Program) -> Time {
        let table = self.subject.about().1.and_then(|pattern| program.table(pattern.table()));
        if !matches!(table.and_then(|table| table.observed), Some(Observed::From(_))) {
            return self.scope.to;
        }
        let lists = matches!(
            self.subject,
            Subject::Get { .. }
                | Subject::Find { .. }
                | Subject::History { .. }
                | Subject::Unseen { .. }
        );
        self.scope.to.plus_ms(RENEWAL_MS + if lists { 0 } else { AFTER_MS })
    }
}
