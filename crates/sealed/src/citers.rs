//! The records of some keys, by what they cite. Where each of many causes can affect all those keys,
//! they are read once and not once for each cause.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_log::{Key, Read, Record, Version};
use inquest_roster::Position;
use inquest_rules::{Cause, Pattern};
use parking_lot::Mutex;

use crate::View;
use crate::history::all_versions;

/// The most versions, citations and sends that a view remembers.
const MAX_REMEMBERED: usize = 1 << 20;

/// What a view remembers of them.
#[derive(Default)]
pub(crate) struct Citations(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    /// By the keys, and the end of the span.
    citers: HashMap<(Pattern, Position), Arc<Citers>>,
    /// By a send, the keys whose changes made it what it is, from a position on.
    carried: HashMap<Position, Vec<(Key, Position)>>,
    size: usize,
}

pub struct Citers {
    start: Position,
    versions: Vec<Version>,
    /// A cause, and the index of a version that cites it. In order.
    citations: Vec<(Position, usize)>,
}

impl Citers {
    /// It may start before the span.
    pub fn of(view: &View, keys: &Pattern, span: Range<Position>) -> Read<Arc<Self>> {
        let (memo, name) = (&view.memo.citations, (keys.clone(), span.end));
        if let Some(known) = memo.0.lock().citers.get(&name).filter(|it| it.start <= span.start) {
            return Ok(known.clone());
        }
        let (start, versions, mut citations) =
            (span.start, all_versions(view, keys, span)?, Vec::new());
        for (index, version) in versions.iter().enumerate() {
            let record = view.log.record(version.position)?;
            let (trigger, support) = match record.entry.event().map(|it| &it.cause) {
                Some(Cause::Rule { trigger, support, .. }) => (Some(trigger), support),
                Some(Cause::Choice { support, .. }) => (None, support),
                _ => continue,
            };
            let cited = support.iter().chain(trigger).copied();
            view.pages.spend(support.len())?;
            citations.extend(cited.map(|cause| (cause, index)));
        }
        citations.sort_unstable();
        citations.dedup();
        let size = 1 + versions.len() + citations.len();
        let citers = Arc::new(Self { start, versions, citations });
        memo.keep(size, |it| _ = it.citers.insert(name, citers.clone()));
        Ok(citers)
    }

    pub fn citing(&self, cause: Position, start: Position) -> impl Iterator<Item = &Version> {
        let later = &self.citations[self.citations.partition_point(|it| it.0 < cause)..];
        let citing =
            later.iter().take_while(move |it| it.0 == cause).map(|it| &self.versions[it.1]);
        citing.filter(move |it| it.position >= start)
    }

    pub fn within(&self, span: Range<Position>) -> &[Version] {
        let [first, end] = [span.start, span.end.max(span.start)]
            .map(|bound| self.versions.partition_point(|it| it.position < bound));
        &self.versions[first..end]
    }
}

impl Citations {
    fn keep(&self, size: usize, insert: impl FnOnce(&mut Remembered)) {
        let mut remembered = self.0.lock();
        if remembered.size > MAX_REMEMBERED {
            *remembered = Remembered::default();
        }
        remembered.size += size;
        insert(&mut remembered);
    }
}

/// Whether a change in its tick made a send what it is. `changes_sent` lists the keys of those that did.
pub fn carries(
    view: &View,
    send: Position,
    change: &Record,
    changes_sent: impl FnOnce(&View, &Record) -> Read<Vec<(Key, Position)>>,
) -> Read<bool> {
    let (memo, own) = (&view.memo.citations, change.entry.event().map(|it| it.tuple.key()));
    let has_change = |keys: &[(Key, Position)]| {
        keys.iter().any(|(key, from)| Some(&key[..]) == own && *from <= change.position)
    };
    view.pages.spend(1)?;
    if let Some(keys) = memo.0.lock().carried.get(&send) {
        return Ok(has_change(keys));
    }
    let keys = changes_sent(view, &view.log.record(send)?)?;
    let carries = has_change(&keys);
    memo.keep(1 + keys.len(), |it| _ = it.carried.insert(send, keys));
    Ok(carries)
}
