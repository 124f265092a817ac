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
        self.cut_at = self.cut_at.max(last.cut_at);
        let mut down = BTreeSet::new();
        self.links(last.versions.iter().rev().unique_by(|it| &it.key), &tables, &mut down)?;
        let resets = log.resets(None, self.period.clone(), MAX_VERSIONS)?;
        let (mut rest, mut listed) = (self.period.clone(), 0);
        while !rest.is_empty() {
            // While no link is down, no batch before the next reset matters.
            if down.is_empty() {
                let next = resets.get(resets.partition_point(|it| it.position < rest.start));
                let Some(next) = next else { break };
                rest.start = next.position;
            }
            let end = log.block_at(rest.start)?.positions.end.min(rest.end);
            let later = log.changes(&links, rest.start..end, MAX_VERSIONS)?;
            listed += later.len();
            if listed.max(resets.len()) >= MAX_VERSIONS {
                return Err(Unread::TooLarge);
            }
            self.links(&later, &tables, &mut down)?;
            rest.start = end;
        }
        Ok(())
    }

    /// Notes the resets that take beliefs of `tables`, and the first batch on each link that is `down`.
    fn links<'v>(
        &mut self,
        versions: impl IntoIterator<Item = &'v Version>,
        tables: &BTreeSet<TableId>,
        down: &mut BTreeSet<Key>,
    ) -> Read<()> {
        let log = &self.view.log;
        for version in versions {
            if version.live && !down.remove(&version.key) {
                continue;
            }
            let record = log.record(version.position)?;
            match record.entry {
                Entry::Batch(ref batch) => self.add(&record, Note::Opened { peer: batch.signer }),
                Entry::Reset { peer, reason }
                    if log.reset_takes(record.position, |it| tables.contains(&it))? =>
                {
                    down.insert(version.key.clone());
                    self.add(&record, Note::Reset { peer, reason });
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn add(&mut self, &Record { position, time, .. }: &Record, what: Note) {
        self.found.insert(position, Noted { node: self.view.node(), position, time, what });
    }
}
