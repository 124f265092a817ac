//! Which notes a query asks for, wherever they are read.

use std::collections::BTreeMap;

use inquest_roster::Time;
use inquest_rules::{Kind, Pattern, Patterns, Program, TableId};
use itertools::Itertools;

use super::{Note, Noted, NotesQuery};

pub(super) struct Selection<'a> {
    query: &'a NotesQuery,
    keys: Patterns,
}

impl<'a> Selection<'a> {
    pub fn new(query: &'a NotesQuery) -> Self {
        Self { query, keys: query.plain_keys().collect() }
    }

    /// For a note that is the last of its key at the query's start, or is later. `previous` is when the
    /// note before it came.
    pub fn has(&self, what: &Note, time: Time, previous: Time) -> bool {
        let &NotesQuery { since, from, to, .. } = self.query;
        let is_listed = match what {
            Note::Input { tuple, present, .. } => {
                (*present || time > since) && self.keys.has_key(tuple.key())
            }
            Note::Reset { .. } => time > since,
            // The end of a reset is listed only if that is.
            Note::Opened { .. } => time > from && previous > since,
        };
        is_listed && time <= to
    }

    pub fn add(&self, mut noted: Noted, [earlier, changes]: &mut [Vec<Noted>; 2]) {
        if let Note::Input { before, .. } = &mut noted.what {
            before.take_if(|_| noted.time <= self.query.since);
        }
        let is_earlier = noted.time <= self.query.from;
        if is_earlier { earlier } else { changes }.push(noted);
    }
}

impl NotesQuery {
    /// Tells whether a node that notes some tables, each with its removals after a time, lacks what this asks for.
    pub(super) fn is_beyond(&self, program: &Program) -> impl Fn(&BTreeMap<TableId, Time>) -> bool {
        let own = || self.keys.iter().map(Pattern::table);
        let is_message =
            |&id: &TableId| program.table(id).is_some_and(|it| it.kind == Kind::Message);
        let messages = program.joined_with(own()).into_iter().filter(is_message);
        let needed = messages.chain(own()).unique().collect_vec();
        move |tables| needed.iter().any(|it| tables.get(it).is_none_or(|&after| after > self.since))
    }
}
