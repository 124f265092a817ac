//! Decides whether blocks from a peer may be stored, above all when they would displace others.
//!
//! An owner that has lost its disk may rightly abandon an unsealed tail. No one may make a witness
//! drop a block that is sealed, so one that a late report could still seal is only set aside.
//! So is one that a seal has ruled out: it may hold a confirmed write, and its loss is published.

use std::io;
use std::iter::successors;

use inquest_check::Evidence;
use inquest_log::{Head, Log, PageSet};
use inquest_roster::Time;
use inquest_store::{Label, LogStore, SignedBlock};

use super::Context;
use super::crossing::is_under;
use crate::copies::{Fetch, audits};

/// A seal is trusted to show what is unsealed for this long after it came.
const FRESH_SEAL_MS: u64 = 1_000;
/// A tail goes at its owner's insistence only if a seal this much later lacks it.
const SETTLED_MS: u64 = 2_000;

pub(super) enum Refusal {
    NotGenuine,
    /// For now, at least: a later seal may allow it.
    WouldDisplace,
    Disk(io::Error),
}

/// Makes the first block of a reply the tail, and stores the others below it. Gives its pages.
pub(super) fn append(
    store: &LogStore,
    fetch: Fetch,
    mut blocks: Vec<SignedBlock>,
    insisted: bool,
    context: &mut Context,
) -> Result<PageSet, Refusal> {
    let earlier = blocks.split_off(blocks.len().min(1));
    let mut found = Vec::new();
    let unpack = |block: &SignedBlock| {
        let pages = block.page_set();
        if block.outline_from(&pages).is_none() {
            found.extend(audits::flaw(context.cluster, &block.label.head, &pages));
            return None;
        }
        Some(pages)
    };
    let verified = fetch.verified(context.cluster.rosters(), blocks, unpack).next();
    found.into_iter().for_each(|evidence| context.accuse(evidence));
    let (block, pages) = verified.ok_or(Refusal::NotGenuine)?;
    make_way(store, &block.label, insisted, context)?;
    publish_loss(store, std::slice::from_ref(&block), context);
    store.append(&block).map_err(Refusal::Disk)?;
    // If these fail, they are a gap like any other.
    let _ = fill(store, Fetch { head: block.label.previous, ..fetch }, earlier, context);
    Ok(pages)
}

/// Stores a reply below the block that extends it, or below a hole unless the tail disproves it.
pub(super) fn fill(
    store: &LogStore,
    fetch: Fetch,
    blocks: Vec<SignedBlock>,
    context: &mut Context,
) -> Result<(), Refusal> {
    let verified = fetch.verified(context.cluster.rosters(), blocks, SignedBlock::outline);
    let blocks: Vec<_> = verified.map(|(block, _)| block).collect();
    let (first, last) = blocks.first().zip(blocks.last()).ok_or(Refusal::NotGenuine)?;
    let tail = store.head().ok_or(Refusal::NotGenuine)?.body;
    let above = store.label(fetch.head.blocks).map_or(tail, |next| next.previous);
    let is_extended = above.root == fetch.head.root;
    let may_be_under =
        || fetch.head.blocks < tail.blocks && is_under(store, &tail, first) != Some(false);
    if !is_extended && !may_be_under() {
        return Err(Refusal::NotGenuine);
    }
    let replaced = blocks.iter().filter(|block| disagrees(store, block.head()));
    let misfits = store.misfit(&last.label).into_iter().chain(store.misfit_after(first.head()));
    let misfits = misfits.map(|label| label.number());
    let displaced: Vec<_> = replaced.map(SignedBlock::number).chain(misfits).collect();
    if let Some(&lowest) = displaced.iter().min() {
        let sealed = sealed_head(store, context).ok_or(Refusal::WouldDisplace)?.0;
        // What disagrees with the blocks under the sealed head is not sealed itself.
        let in_reply =
            blocks.iter().flat_map(|block| [block.head().root, block.label.previous.root]);
        let above_reply =
            store.whole_from() <= fetch.head.blocks && fetch.head.blocks < sealed.blocks;
        let under_seal = { in_reply }.any(|root| root == sealed.root)
            || (above_reply && store.has(&sealed))
            || is_under(store, &sealed, first) == Some(true);
        let is_doubtful = lowest < sealed.blocks && !under_seal;
        // Of two runs that nothing proves, the longer takes the place, and the other has to be kept.
        if is_doubtful && !displaced.iter().all(|&number| is_hidden(store, &sealed, number)) {
            return Err(Refusal::WouldDisplace);
        }
        set_aside(store, displaced, if is_doubtful { 0 } else { sealed.blocks }, &sealed)?;
    }
    publish_loss(store, &blocks, context);
    let stored = if is_extended { store.fill(&blocks) } else { store.fill_under(&tail, &blocks) };
    stored.map_err(Refusal::Disk)
}

/// Whether only a hole above the stored block `number` has the way to it from the `sealed` head.
fn is_hidden(store: &LogStore, sealed: &Head, number: u64) -> bool {
    let way = |it: Label| Log::new(sealed, &store.uncached()).begins_with(&it.head.body);
    store.has(sealed) && store.label(number).is_some_and(|label| way(label).is_err())
}

/// A report of the tail may still be on its way to the notaries, however old it is. So the tail
/// stays until a seal rules it out, unless the owner cannot get sealed without this witness.
/// No report can rest on a tail that this witness has only above a hole in the unsealed blocks.
fn make_way(
    store: &LogStore,
    label: &Label,
    insisted: bool,
    context: &mut Context,
) -> Result<(), Refusal> {
    let (Some(first), Some(tail)) = (store.first_displaced(label), store.head()) else {
        return Ok(());
    };
    let rival = store.label(label.number()).map(|rival| rival.head);
    if let Some(rival) = rival.filter(|rival| rival.incarnation == label.head.incarnation) {
        if rival.body.root == label.head.body.root {
            return Err(Refusal::WouldDisplace);
        }
        context.accuse(Evidence::TwoHeads(Box::new([rival, label.head.clone()])));
    }
    // A recovery can seal another branch of a log whose owner is gone, and offers no later block.
    let sealed_here = row_at(label, context);
    let (sealed, time) =
        sealed_here.or_else(|| sealed_head(store, context)).ok_or(Refusal::WouldDisplace)?;
    let is_above_hole = first == label.number() && store.label(first).is_none();
    // The first block after a start may keep the log's time, but its process has claimed the blocks before it.
    let is_later = tail.body.closed < label.head.body.closed || store.claimed() == label.number();
    let is_superseded = is_above_hole && is_later;
    let abandoned = (is_superseded || insisted && tail.body.closed.plus_ms(SETTLED_MS) <= time)
        && sealed_here.is_none()
        && first >= sealed.blocks
        && tail.incarnation != label.head.incarnation;
    let ruled_out = first + 1 >= sealed.blocks && disagrees(store, &sealed)
        || sealed_here.is_some() && disagrees(store, &label.previous);
    if !abandoned && !ruled_out {
        return Err(Refusal::WouldDisplace);
    }
    let may_be_sealed = !ruled_out || store.whole_from() >= sealed.blocks;
    // The last run may be days long, and every offer that is refused comes by here.
    let whole = store.whole_from()..tail.body.blocks;
    let below = successors(store.last_before(whole.start), |&it| store.last_before(it));
    let stored = whole.rev().chain(below);
    let displaced = stored.take_while(|&it| it >= first).collect();
    set_aside(store, displaced, if may_be_sealed { sealed.blocks } else { u64::MAX }, &sealed)
}

/// The blocks from `sealable` on must be kept. The others are kept if they can be, since they must
/// not stand in the way of the sealed log. But a history that is too long to set aside stays where it
/// is, as after a restore from an old backup, and the owner finds another witness.
fn set_aside(
    store: &LogStore,
    displaced: Vec<u64>,
    sealable: u64,
    sealed: &Head,
) -> Result<(), Refusal> {
    let (needed, ruled_out): (Vec<_>, Vec<_>) = displaced.iter().partition(|&&it| it >= sealable);
    if displaced.len() > store.room_aside() {
        if !ruled_out.is_empty() {
            return Err(Refusal::WouldDisplace);
        }
        store.settle(sealed).map_err(Refusal::Disk)?;
    }
    store.set_aside(needed).map_err(Refusal::Disk)?;
    if let Err(error) = store.set_aside(ruled_out) {
        tracing::error!("cannot keep abandoned blocks: {error}");
    }
    Ok(())
}

/// Tells the fleet if one of `blocks` takes the place of another incarnation's that has events.
fn publish_loss(store: &LogStore, blocks: &[SignedBlock], context: &mut Context) {
    let loss = blocks.iter().find_map(|block| {
        let new = &block.label.head;
        let is_lost = |Label { head, previous }: &Label| {
            head.incarnation != new.incarnation
                && head.body.root != new.body.root
                && head.body.events > previous.events
        };
        let old = store.labels_aside_at(block.number()).find(is_lost)?;
        Some([old.head, new.clone()])
    });
    if let Some(heads) = loss {
        let log = context.cluster.rosters().latest().name(store.owner());
        let (block, closed) = (heads[0].body.blocks - 1, heads[0].body.closed);
        tracing::warn!(%log, block, %closed, "the owner has abandoned a block; keeping it aside");
        context.accuse(Evidence::TwoHeads(Box::new(heads)));
    }
}

/// Whether the store has another block where `head`'s belongs.
fn disagrees(store: &LogStore, head: &Head) -> bool {
    let stored = head.blocks.checked_sub(1).and_then(|number| store.label(number));
    stored.is_some_and(|stored| stored.head.body.root != head.root)
}

/// The head of `label` and the time of the last seal, if that has it. Every later seal extends it.
fn row_at(label: &Label, context: &Context) -> Option<(Head, Time)> {
    let seal = context.last_seal()?;
    let is_current = !seal.seal().header.is_superseded(context.cluster.rosters());
    let row = seal.row(label.head.signer).filter(|row| is_current && row.head == label.head)?;
    Some((row.head.body, seal.time()))
}

/// The log's head in a fresh seal, and the time of that seal.
fn sealed_head(store: &LogStore, context: &mut Context) -> Option<(Head, Time)> {
    let seal = context.recent_seal(FRESH_SEAL_MS)?;
    Some((seal.row(store.owner()).map_or(Head::EMPTY, |row| row.head.body), seal.time()))
}
