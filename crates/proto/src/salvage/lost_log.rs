//! Looks for a keeper that still has a log from which the node could not rebuild its state.
//!
//! If the log went on from its past, repairs bring all that any keeper has of the holes into the node's own
//! store. So the node reads that again whenever it has gained something.
//!
//! Otherwise any part of it gives its writes back, as it would have if it had been there when the loss was accepted.
//! It must undo nothing that the node has had from a later part. So the log notes what has been read: how far, if that
//! was a whole state, and otherwise each write. A part is also reported, so that an operator can have the roster list it.

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Range;

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_log::{Head, Log, PageRef, Read, Unread};
use inquest_roster::{NodeId, Rosters, Signed, Time, decode};
use inquest_store::LogStore;

use super::branch::{Own, is_abandoned};
use super::job::Job;
use crate::copies::{CopyMessage, Fetch, Outbox};
use crate::{Aside, NEVER};

const ASK_EVERY_MS: u64 = 5_000;
/// The witnesses, and the spares that are next in line.
const ASKED: usize = 12;

#[derive(Default)]
pub(super) struct LostLog {
    /// Its last head, while it is looked for.
    pub end: Option<Head>,
    /// Other nodes that have shown some part of this node's log.
    pub keepers: BTreeSet<NodeId>,
    /// Those that have given what they have, and lack a block.
    pub tried: BTreeSet<NodeId>,
    /// Those that have said that they lack the last block. Only their parts are read.
    pub lacking: BTreeSet<NodeId>,
    /// A keeper of a part that nothing proves, and that the roster does not list.
    pub unlisted: Option<NodeId>,
    /// Whether nothing was left of it that links the rest to the present log.
    is_total: bool,
    /// The holes of the node's own store and its number of loose pages, when it was last read again.
    read_with: Option<(Vec<Range<u64>>, usize)>,
    /// The length of the log at the first call.
    first_seen: Option<u64>,
    /// It runs aside, since the loss may be in the archive by now.
    search: Option<Job<Read<Option<Found>>>>,
    next_ask: Time,
}

/// The head that the last loss follows, and whether that was total.
type Found = (Head, bool);

impl LostLog {
    /// `head` is that of the present log.
    pub fn ask(
        &mut self,
        now: Time,
        head: &Head,
        (Own { store, rosters, .. }, aside): (&Own, Aside),
        losses: &[SealedLoss],
        out: &mut Outbox,
    ) {
        // An incarnation closes its second block only once it records.
        if now < self.next_ask || head.blocks <= *self.first_seen.get_or_insert(head.blocks) + 1 {
            return;
        }
        let search = self.search.get_or_insert_with(|| {
            let (store, head, losses, known) = (store.waiting(), *head, losses.to_vec(), self.end);
            Job::start(aside, move || find(&store, &head, &losses, known))
        });
        let Some(&mut found) = search.here() else { return };
        (self.search, self.next_ask) = (None, now.plus_ms(ASK_EVERY_MS));
        let (head, is_total) = match found {
            Ok(Some(found)) => found,
            Ok(None) => return self.stop(),
            Err(_) => return,
        };
        (self.end, self.is_total) = (Some(head), is_total);
        let fetch = Fetch {
            owner: store.owner(),
            head,
            down_to: head.blocks.saturating_sub(1),
            recovering: true,
        };
        self.keepers.extend(rosters.duties().witness_line(fetch.owner).take(ASKED));
        out.extend(
            self.keepers.difference(&self.tried).map(|&keeper| (keeper, CopyMessage::Fetch(fetch))),
        );
    }

    /// Its last head, if the node's own store has more of it than at the last call. Not while the store lacks
    /// blocks beside the accepted `losses`, since those may have overwritten what is found.
    pub fn has_gained(&mut self, store: &LogStore, losses: &[SealedLoss]) -> Option<Head> {
        let is_on_disk = |end: &Head| end.blocks >= store.archived_until();
        let end = self.end.filter(|it| !self.is_total && store.is_complete() && is_on_disk(it))?;
        let mut holes = store.given_up();
        holes.retain(|hole| hole.start < end.blocks);
        let is_accepted = |hole: &Range<u64>| {
            let past = |&number: &u64| Some(losses.iter().find(|it| it.took(number))?.blocks.1);
            successors(Some(hole.start), past).any(|number| number >= hole.end)
        };
        let has = holes.iter().all(is_accepted).then_some((holes, store.count_loose()))?;
        (self.read_with.replace(has.clone()) != Some(has)).then_some(end)
    }

    /// Has the store read again after the next [question](Self::ask).
    pub fn forget_reading(&mut self) {
        (self.read_with, self.end) = (None, None);
    }

    /// `keeper` has a block that ends in `head`. Gives the end of the lost log, if that may be of a part of it.
    pub fn shown(
        &mut self,
        keeper: NodeId,
        head: &Signed<Head>,
        is_genuine: impl FnOnce(&Rosters) -> bool,
        Own { store, rosters, .. }: &Own,
    ) -> Option<Head> {
        let (end, tail) = self.end.zip(store.head())?;
        self.keepers.insert(keeper);
        let is_part = self.is_total
            && head.body.blocks < end.blocks
            && head.body.closed <= end.closed
            && is_abandoned(store, &head.body) != Some(true)
            && is_genuine(rosters);
        let mut listed = rosters.left_branches(store.owner()).flat_map(|it| decode(&it.head));
        if is_part
            && tail.body.closed.ms_since(head.body.closed) <= rosters.latest().timing.retention_ms
            && listed.all(|it: Signed<Head>| it.body.closed < head.body.closed)
            && Log::new(&end, &store.in_passing()).begins_with(&head.body).is_err()
            && self.unlisted.is_none()
        {
            self.unlisted = Some(keeper);
            let name = rosters.latest().name(keeper);
            tracing::warn!(
                "{name} has a part of this node's lost log; to ask about its time, run `inquest recover --restored`"
            );
        }
        (is_part && (self.lacking.contains(&keeper) || self.tried.contains(&keeper))).then_some(end)
    }

    pub fn stop(&mut self) {
        (self.end, self.unlisted, self.next_ask) = (None, None, NEVER);
    }
}

/// It may wait for the archive. The `known` end spares it the reading of a block.
fn find(
    store: &LogStore,
    head: &Head,
    losses: &[SealedLoss],
    known: Option<Head>,
) -> Read<Option<Found>> {
    let pages = store.in_passing();
    let log = Log::new(head, &pages);
    let Some(first) = first_after_loss(&log, losses)? else { return Ok(None) };
    let end =
        known.filter(|it| it.blocks == first).or_else(|| Some(store.any_label(first)?.previous));
    let end = end.ok_or(Unread::Missing(PageRef::NONE))?;
    Ok(Some((end, log.loss_before(head.closed) == Ok(Some(end.closed)))))
}

/// The block with which the node last went on without a state that it could not rebuild.
fn first_after_loss(log: &Log, losses: &[SealedLoss]) -> Read<Option<u64>> {
    let head = log.head();
    let lost_until = log.loss_before(head.closed)?;
    let origin = log.block(head.blocks - 1)?.origin;
    let holes = losses.iter().filter(|it| it.kind == LossKind::Blocks).map(|it| it.blocks.1);
    if origin > 0 && holes.clone().count() > 0 {
        let first = log.block_at(origin)?.number;
        let is_needed = |base: u64| holes.clone().any(|end| base < end && end <= first);
        match log.snapshot_before(origin) {
            Ok(it) if is_needed(it.block.as_ref().map_or(it.next_block, |it| it.number)) => {
                return Ok(Some(first));
            }
            Err(Unread::Missing(page) | Unread::Wrong(page)) if is_needed(page.id.block) => {
                return Ok(Some(first));
            }
            Err(unread) if lost_until.is_none() => return Err(unread),
            _ => {}
        }
    }
    lost_until.map(|time| Ok(log.block_by_time(time.plus_ms(1))?.number)).transpose()
}
