//! Whether a write in an abandoned branch is still the last of its key.

use std::collections::BTreeMap;
use std::ops::Range;

use inquest_log::{Head, Key, Log, Origin, PageRef, Read, Unchanged, UnchangedReader, Unread};
use inquest_roster::{Position, Rosters, Signed};
use inquest_store::LogStore;

use super::branch::Fork;
use super::order::Lineages;
use super::stranded::{Kind, Stranded};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It came after every write of its key that the log has.
    Last,
    /// The log has it, or a later one.
    Superseded,
    /// The log has a write of its key, and nothing tells which came first.
    Unordered,
}

/// One for each write, in their order. None at all if nothing tells which keys were written again.
pub(super) type Verdicts = Read<Vec<Read<Verdict>>>;

/// Holds `writes` against the log up to `head`. It may wait for the archive.
pub(super) fn judge_all(
    writes: &[Stranded],
    (fork, order): (Fork, &Lineages),
    (store, head): (&LogStore, &Head),
    rosters: &Rosters,
) -> Verdicts {
    let store = &store.waiting();
    let pages = store.in_passing();
    let present = Present { log: Log::new(head, &pages), store, rosters };
    let Some(since) = Since::read(&present, fork)? else { return Ok(Vec::new()) };
    Ok(writes.iter().map(|write| since.judge(write, &present, order)).collect())
}

/// The writes of the log that a branch may lack.
struct Since {
    fork: Fork,
    /// See [`between_losses`].
    stretches: Vec<Range<Position>>,
    /// Those that changed nothing, which the index does not file by their keys: the last of each key
    /// by a client, and the last that was restored.
    unchanged: BTreeMap<(Key, bool), Stranded>,
}

/// The node's own log.
struct Present<'a> {
    log: Log<'a>,
    store: &'a LogStore,
    rosters: &'a Rosters,
}

impl Since {
    /// None if the whole log has been lost since, so that nothing tells which keys were written again.
    fn read(Present { log, store, .. }: &Present, fork: Fork) -> Read<Option<Self>> {
        if log.loss_before(log.head().closed)? > Some(fork.shared.closed) {
            return Ok(None);
        }
        let kept = store.any_label(store.expired_before()).map_or(0, |first| first.previous.end);
        let stretches = between_losses(log, fork.shared.end.max(kept))?;
        let (mut unchanged, mut reader) = (BTreeMap::new(), UnchangedReader::default());
        for stretch in stretches.iter().rev() {
            for piece in log.changes(&Unchanged::index_key(), stretch.clone(), usize::MAX)? {
                let record = log.record(piece.position)?;
                let Some(write) = reader.read(&record.entry) else { continue };
                let key = (Key::from_slice(write.tuple.key()), write.first_given.is_some());
                unchanged.insert(key, Stranded::unchanged(record.position, record.time, write));
            }
        }
        Ok(Some(Self { fork, stretches, unchanged }))
    }

    fn judge(&self, write: &Stranded, present: &Present, order: &Lineages) -> Read<Verdict> {
        let rivals = self.rivals(write.tuple.key(), present)?;
        Ok(if rivals.iter().any(|&rival| order.precedes(write.origin, rival)) {
            Verdict::Superseded
        } else if rivals.iter().all(|&rival| order.precedes(rival, write.origin)) {
            Verdict::Last
        } else if self.may_be_no_write(write, &present.log)? {
            Verdict::Superseded
        } else {
            Verdict::Unordered
        })
    }

    /// Where the last writes of a key were first logged.
    fn rivals(&self, key: &[u8], present: &Present) -> Read<Vec<Option<Origin>>> {
        let last_in = |it: &Range<_>| present.log.last_change(key, it.end, it.start).transpose();
        let last = self.stretches.iter().find_map(last_in).transpose()?;
        let change = last.map(|it| present.log.record(it.position)).transpose()?;
        let [repeated, restored] =
            [false, true].map(|is_restored| self.unchanged.get(&(key.into(), is_restored)));
        // The mark that follows a restored change speaks for it.
        let change = change.and_then(Stranded::of).filter(|change| {
            change.kind == Kind::Given || restored.is_none_or(|it| it.position < change.position)
        });
        let origin = |write: &Stranded| match write.kind {
            Kind::Given => present.origin_at(write.position).map(Some),
            _ => Ok(write.origin),
        };
        [change.as_ref(), repeated, restored].into_iter().flatten().map(origin).collect()
    }

    /// Whether a snapshot shows nothing but what the branch had from the log.
    fn may_be_no_write(&self, write: &Stranded, log: &Log) -> Read<bool> {
        let end = self.fork.parted.min(log.head().end);
        Ok(match write.kind {
            Kind::Absent => log.version(write.tuple.key(), end)?.is_none(),
            Kind::Standing if write.position < end => {
                log.record(write.position)?.entry.event().is_some_and(|it| it.tuple == write.tuple)
            }
            _ => false,
        })
    }
}

impl Present<'_> {
    fn origin_at(&self, position: Position) -> Read<Origin> {
        let number = self.log.block_at(position)?.number;
        let label_at = |number| self.store.any_label(number).ok_or(Unread::Missing(PageRef::NONE));
        let label = label_at(number)?;
        let archived = self.store.expired_before()..self.store.archived_until();
        let previous = match number.checked_sub(1).filter(|it| archived.contains(it)) {
            Some(before) => Some(label_at(before)?.head),
            None => self.store.label_of(&label.previous).map(|it| it.head),
        };
        let writer = writer(&label.head, previous.as_ref(), self.rosters);
        Ok(Origin { position, is_exact: true, ..writer })
    }
}

/// Who took the writes in the block that ends in `head`. An incarnation takes none before its first block is
/// sealed, so those in that block are from the journal of the `previous` one.
pub(super) fn writer(
    head: &Signed<Head>,
    previous: Option<&Signed<Head>>,
    rosters: &Rosters,
) -> Origin {
    let signed = previous.filter(|it| it.incarnation != head.incarnation).unwrap_or(head);
    let (era, incarnation) = (rosters.era_of(signed.roster_version), signed.incarnation);
    Origin { era, incarnation, position: head.body.end, is_exact: false }
}

/// The log from `start` on, the latest stretch first. It leaves out the block of each accepted loss,
/// which logs the inputs again although no client has written them. No lookup goes past such a block.
fn between_losses(log: &Log, start: Position) -> Read<Vec<Range<Position>>> {
    let (mut stretches, mut end) = (Vec::new(), log.head().end);
    while start < end {
        let origin = log.block_at(end - 1)?.origin;
        let is_loss = origin > 0 && origin >= start;
        stretches.push(if is_loss { log.block_at(origin)?.positions.end } else { start }..end);
        end = origin;
    }
    Ok(stretches)
}
