//! One node's notes, worked out from its log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use inquest_log::{Entry, Key, LinkKey, Reach, Read, Record, Unread, Version};
use inquest_roster::{Position, Time};
use inquest_rules::TableId;
use inquest_sealed::View;
use inquest_sealed::history::{
    MAX_VERSIONS, SNAPSHOTS_FOR_ONE, all_versions, belongs, under_prefix,
};
use inquest_sealed::notes::{FleetNotes, Note, Noted, NotesQuery, in_own_pages};
use itertools::Itertools;

use super::changes::unsearched;

const LAST_OF_EACH: Reach = Reach { only_last: true, snapshots: SNAPSHOTS_FOR_ONE, ..Reach::ALL };

/// See [`FleetNotes`](inquest_sealed::notes::FleetNotes). Both lists are by position.
#[derive(Debug, Default, serde::Serialize)]
pub struct NodeNotes {
    pub earlier: Vec<Noted>,
    pub changes: Vec<Noted>,
    pub unsearched: Option<Time>,
}

/// The links that are down, each with the position from which it may have a batch again.
type Down = BTreeMap<Key, Position>;

struct Search<'a> {
    view: &'a View<'a>,
    /// The positions after `since` and up to `from`.
    earlier: Range<Position>,
    period: Range<Position>,
    found: BTreeMap<Position, Noted>,
    cut_at: Option<Position>,
}

impl NodeNotes {
    /// The log alone decides between its pages and its records. So the notes of a sealed time stay the
    /// same when a row of the seal comes to speak for that time, or ceases to.
    pub(super) fn as_written(view: &View, query: &NotesQuery) -> Read<Self> {
        match in_own_pages(view, query)? {
            Some(FleetNotes { earlier, changes, .. }) => {
                Ok(Self { earlier: earlier.iter().cloned().collect(), changes, unsearched: None })
            }
            None => Self::read(view, query),
        }
    }

    pub(super) fn read(view: &View, query: &NotesQuery) -> Read<Self> {
        let period = view.position_after(query.from)?..view.position_after(query.to)?;
        let earlier = view.search_start(query.since.min(query.from), query.from)?..period.start;
        let mut search = Search { view, earlier, period, found: BTreeMap::new(), cut_at: None };
        search.inputs(query)?;
        search.sessions(query)?;
        let changes = search.found.split_off(&search.period.start).into_values().collect();
        let earlier = search.found.into_values().collect();
        Ok(Self { earlier, changes, unsearched: unsearched(view, search.cut_at)? })
    }
}

impl Search<'_> {
    fn inputs(&mut self, query: &NotesQuery) -> Read<()> {
        let view = self.view;
        for keys in query.plain_keys() {
            let standing = view.live(&keys, self.period.start)?;
            let last = under_prefix(view, &keys, self.earlier.clone(), MAX_VERSIONS, LAST_OF_EACH)?;
            let last = last.cut_by(MAX_VERSIONS);
            self.cut_at = self.cut_at.max(last.cut_at);
            let last = last.versions.iter().rev().unique_by(|it| &it.key);
            let removed = last.filter(|it| !it.live && belongs(&keys, it)).cloned();
            let changed = removed.chain(all_versions(view, &keys, self.period.clone())?);
            let changed = changed.map(|version| view.log.record(version.position));
            for record in standing.into_iter().map(|(_, record)| Ok(record)).chain(changed) {
                let record = record?;
                let event = record.entry.event();
                let Some(event) = event.filter(|it| keys.matches_key(it.tuple.key())) else {
                    continue;
                };
                let before = match record.position < self.earlier.start {
                    true => None,
                    false => view.standing(event.tuple.key(), record.position)?,
                };
                let before = before.and_then(|it| Some(it.entry.event()?.tuple.clone()));
                let (tuple, present) = (event.tuple.clone(), event.present);
                self.add(&record, Note::Input { tuple, present, before });
            }
        }
        Ok(())
    }

    fn sessions(&mut self, query: &NotesQuery) -> Read<()> {
        let (log, links) = (&self.view.log, LinkKey::Incoming.prefix());
        let tables = query.keys.iter().map(|keys| keys.table());
        let tables = self.view.program_at_time(query.to)?.joined_with(tables);
        let last = log.changes_within(&links, self.earlier.clone(), MAX_VERSIONS, LAST_OF_EACH)?;
        let last = last.cut_by(MAX_VERSIONS);
        self.cut_at = self.cut_at.max(last.cut_at);
        let mut down = Down::new();
        for last in last.versions.iter().rev().unique_by(|it| &it.key).filter(|it| !it.live) {
            self.reset(last, &tables, &mut down)?;
        }
        let resets = log.resets(None, self.period.clone(), MAX_VERSIONS)?;
        if resets.len() >= MAX_VERSIONS {
            return Err(Unread::TooLarge);
        }
        for reset in &resets {
            if let Some(since) = down.remove(&reset.key)
                && !self.reopening(&reset.key, since..reset.position)?
            {
                down.insert(reset.key.clone(), reset.position + 1);
            }
            self.reset(reset, &tables, &mut down)?;
        }
        down.iter()
            .try_for_each(|(link, &since)| self.reopening(link, since..self.period.end).map(drop))
    }

    /// Notes a reset if it takes beliefs of `tables`. Its link is then down.
    fn reset(&mut self, reset: &Version, tables: &BTreeSet<TableId>, down: &mut Down) -> Read<()> {
        let log = &self.view.log;
        let record = log.record(reset.position)?;
        if let Entry::Reset { peer, reason } = record.entry
            && log.reset_takes(record.position, |it| tables.contains(&it))?
        {
            down.insert(reset.key.clone(), self.period.start.max(reset.position + 1));
            self.add(&record, Note::Reset { peer, reason });
        }
        Ok(())
    }

    /// Notes the first batch on a link in a span that has no reset of it. False if there is none. It bisects,
    /// since a list would take a page for every few batches after that.
    fn reopening(&mut self, link: &[u8], span: Range<Position>) -> Read<bool> {
        let log = &self.view.log;
        let Some(mut first) = log.last_change(link, span.end, span.start)? else {
            return Ok(false);
        };
        let mut none_before = span.start;
        while none_before < first.position {
            let middle = none_before.midpoint(first.position) + 1;
            match log
                .last_change(link, middle, none_before)?
                .filter(|it| it.position < first.position)
            {
                Some(earlier) => first = earlier,
                None => none_before = middle,
            }
        }
        let record = log.record(first.position)?;
        if let Entry::Batch(batch) = &record.entry {
            self.add(&record, Note::Opened { peer: batch.signer });
        }
        Ok(true)
    }

    fn add(&mut self, &Record { position, time, .. }: &Record, what: Note) {
        self.found.insert(position, Noted { node: self.view.node(), position, time, what });
    }
}
