//! Whether a write in an abandoned branch is still the last of its key.

use std::collections::HashMap;
use std::io;
use std::ops::Range;

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_log::{
    BlockInfo, Head, Log, Origin, PageId, PageRef, Read, Unchanged, UnchangedReader, Unread,
};
use inquest_roster::{Position, Rosters, Signed};
use inquest_store::LogStore;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::branch::{Fork, Own};
use super::damaged::was_dropped;
use super::order::Lineages;
use super::runs::{Runs, Stream};
use super::stranded::{Kind, Stranded};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    /// It came after every write of its key that the log has.
    Last,
    /// The log has it, or a later one.
    Superseded,
    /// The log has a write of its key, or has lost blocks that may, and nothing tells which came first.
    Unordered,
    /// A part of the log that would tell cannot be read just now.
    Unread(String),
}

/// Holds the writes of a branch against the log up to `head`.
pub(super) struct Judge {
    pub own: Own,
    pub head: Head,
    pub losses: Vec<SealedLoss>,
    pub order: Lineages,
    pub fork: Fork,
    /// The end of the branch, and of its last hole if it has any.
    pub branch: (Head, Option<Position>),
    /// Whether it is a [lost log](super::lost_log) that a keeper has given, or a part of one.
    pub is_lost_log: bool,
}

impl Judge {
    /// Takes them in the order of their keys, and gives them in that of the branch. It gives none if nothing
    /// tells which keys were written again. It may wait for the archive.
    pub fn judge_all(
        &self,
        mut writes: Stream<Stranded>,
    ) -> io::Result<Stream<(Stranded, Verdict)>> {
        let Own { rosters, store, workspace, .. } = &self.own;
        let (at_hand, store) = (store.in_passing(), &store.waiting());
        let (pages, (end, hole_end)) = (store.in_passing(), self.branch);
        // The limit on a lookup guards against a liar's log, and this is the node's own.
        let log = Log::new(&self.head, &pages).with_limit(usize::MAX);
        let (present, branch) =
            (Present { log, store, rosters, losses: &self.losses }, Log::new(&end, &at_hand));
        let stands = |it: &Stranded| !(Some(it.position) < hole_end && was_dropped(it, &branch));
        let in_order = |(one, _): &(Stranded, _), (other, _): &(Stranded, _)| {
            (one.position, one.tuple.key()).cmp(&(other.position, other.tuple.key()))
        };
        let (mut runs, mut judged) = (Runs::new(workspace.folder.clone()), Vec::new());
        loop {
            let part = writes.by_ref().filter_ok(stands).take(workspace.max_writes);
            let part: Vec<_> = part.try_collect()?;
            if part.is_empty() {
                return runs.merge(judged, in_order);
            } else if !judged.is_empty() {
                runs.push(&std::mem::take(&mut judged));
            }
            let verdicts = self.judge_part(&part, &present);
            judged.extend(part.into_iter().zip(verdicts));
            judged.sort_unstable_by(in_order);
        }
    }

    fn judge_part(&self, writes: &[Stranded], present: &Present) -> Vec<Verdict> {
        let since = Since::read(present, self, writes);
        let Some(since) = since.transpose() else { return Vec::new() };
        let judge = |write| since.as_ref().map_err(|it| *it)?.judge(write, present, &self.order);
        writes.iter().map(|write| judge(write).unwrap_or_else(|it| self.without(it))).collect()
    }

    fn without(&self, unread: Unread) -> Verdict {
        let is_lost = |page: PageRef| {
            let mut holes = self.losses.iter().filter(|it| it.kind == LossKind::Blocks);
            page != PageRef::NONE && holes.any(|it| it.took(page.id.block))
        };
        match unread {
            Unread::Missing(page) | Unread::Wrong(page) if is_lost(page) => Verdict::Unordered,
            _ => Verdict::Unread(format!("{unread} in its own log")),
        }
    }
}

/// The writes of the log that a branch may lack.
struct Since<'a> {
    fork: Fork,
    is_lost_log: bool,
    /// See [`between_losses`].
    stretches: Vec<Range<Position>>,
    /// Those that changed nothing, which the index does not file by their keys. For each key that is
    /// judged: the last by a client, and the last that was restored.
    unchanged: HashMap<&'a [u8], [Option<Rival>; 2]>,
}

#[derive(Clone, Copy)]
struct Rival {
    position: Position,
    kind: Kind,
    origin: Option<Origin>,
}

impl From<Stranded> for Rival {
    fn from(Stranded { position, kind, origin, .. }: Stranded) -> Self {
        Self { position, kind, origin }
    }
}

/// The node's own log.
struct Present<'a> {
    log: Log<'a>,
    store: &'a LogStore,
    rosters: &'a Rosters,
    losses: &'a [SealedLoss],
}

impl<'a> Since<'a> {
    /// None if nothing tells which keys were written again. That is so if the whole log has been lost since, and
    /// for a part of a lost log unless the log notes that the node has had no more than that.
    fn read(
        Present { log, store, .. }: &Present,
        judge: &Judge,
        writes: &'a [Stranded],
    ) -> Read<Option<Self>> {
        let &Judge { fork, is_lost_log, branch: (end, _), .. } = judge;
        if log.loss_before(log.head().closed)? > Some(fork.shared.closed) {
            return Ok(None);
        }
        let kept = store.any_label(store.expired_before()).map_or(0, |first| first.previous.end);
        let start = fork.shared.end.max(kept);
        let stretches = between_losses(log, start)?;
        let loss = start..stretches.last().filter(|_| is_lost_log).map_or(start, |it| it.start);
        let mut unchanged = HashMap::from_iter(writes.iter().map(|it| (it.tuple.key(), [None; 2])));
        let (mut reader, mut read_until) = (UnchangedReader::default(), None);
        let records = judge.own.workspace.max_writes;
        let steps = [&loss].into_iter().chain(stretches.iter().rev()).flat_map(|all| {
            all.clone()
                .step_by(records)
                .map(move |start| start..all.end.min(start + records as u64))
        });
        for positions in steps {
            for piece in log.changes(&Unchanged::index_key(), positions, usize::MAX)? {
                let (record, is_of_loss) = (log.record(piece.position)?, piece.position < loss.end);
                let Some(write) = reader.read(&record.entry) else { continue };
                // A loss that release 0.6.0 has accepted has no such note.
                if is_of_loss || read_until.is_some() {
                    read_until = read_until.max(write.as_read_until());
                }
                if let Some(last) = unchanged.get_mut(write.tuple.key())
                    && !(is_of_loss && write.owed.is_some())
                {
                    let write =
                        Rival::from(Stranded::unchanged(record.position, record.time, write));
                    last[usize::from(write.kind == Kind::Restored)] = Some(write);
                }
            }
        }
        let is_news =
            !is_lost_log || end == fork.shared || read_until.is_some_and(|it| it <= end.end);
        Ok(is_news.then_some(Self { fork, is_lost_log, stretches, unchanged }))
    }

    fn judge(&self, write: &Stranded, present: &Present, order: &Lineages) -> Read<Verdict> {
        let rivals = self.rivals(write.tuple.key(), present)?;
        // Such a key was given again with the loss, and may be of another branch than the snapshot.
        let is_unplaced = self.is_lost_log && write.kind == Kind::Absent && rivals.is_empty();
        Ok(if rivals.iter().any(|&rival| order.precedes(write.origin, rival)) {
            Verdict::Superseded
        } else if !is_unplaced && rivals.iter().all(|&rival| order.precedes(rival, write.origin)) {
            Verdict::Last
        } else if !self.is_lost_log && self.may_be_no_write(write, &present.log)? {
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
        let [repeated, restored] = self.unchanged[key];
        // The mark that follows a restored change speaks for it.
        let change = change.and_then(Stranded::of).map(Rival::from).filter(|change| {
            change.kind == Kind::Given || restored.is_none_or(|it| it.position < change.position)
        });
        let origin = |write: Rival| match write.kind {
            Kind::Given => present.origin_at(write.position).map(Some),
            _ => Ok(write.origin),
        };
        [change, repeated, restored].into_iter().flatten().map(origin).collect()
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
        let label_at = |number| {
            let page = PageRef { id: PageId::new(number, 0), ..PageRef::NONE };
            self.store.any_label(number).ok_or(Unread::Missing(page))
        };
        let label = label_at(number)?;
        let archived = self.store.expired_before()..self.store.archived_until();
        let previous = match number.checked_sub(1).filter(|it| archived.contains(it)) {
            Some(before) if self.losses.iter().any(|it| it.took(before)) => {
                label_at(before).ok().map(|it| it.head)
            }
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

/// For the writes of a block of which only the header is known.
pub(super) fn place_in(block: &BlockInfo, writes: &mut [Stranded], rosters: &Rosters) {
    let (era, position) = (rosters.era_of(block.roster_version), block.positions.end);
    let writer = Origin { era, incarnation: block.incarnation, position, is_exact: false };
    writes.iter_mut().for_each(|write| write.place(writer));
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
