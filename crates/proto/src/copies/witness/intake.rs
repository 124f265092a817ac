//! Decides whether blocks from a peer may be stored, above all when they would displace others.
//!
//! An owner that has lost its disk may rightly abandon an unsealed tail. No one may make a witness
//! drop a block that is sealed.

use std::io;

use inquest_check::{Claim, Evidence, Lookup};
use inquest_log::{Log, Opened, PageSet};
use inquest_store::{Label, LogStore, SignedBlock};

use super::Scene;
use crate::copies::Fetch;

/// A seal is trusted to show what is unsealed for this long after it came.
const FRESH_SEAL_MS: u64 = 1_000;
/// A tail is dropped only if a seal this much later lacks it. A live owner's tail is never that
/// old, and the last report of a dead one has had its chance.
const SETTLED_MS: u64 = 2_000;

pub(super) enum Refusal {
    NotGenuine,
    /// For now, at least: a later seal may allow it.
    WouldDisplace,
    Disk(io::Error),
}

/// Stores a reply to `fetch`: as the new tail, or below the block that extends it. Gives the
/// content of the first block.
pub(super) fn store(
    store: &LogStore,
    fetch: Fetch,
    blocks: Vec<SignedBlock>,
    is_tail: bool,
    scene: &mut Scene,
) -> Result<Opened, Refusal> {
    let first = blocks.first().cloned().ok_or(Refusal::NotGenuine)?;
    let mut verified = fetch.verified(scene.cluster.rosters(), blocks);
    let Some((_, opened)) = verified.next() else {
        accuse_of_malformed(&first, scene);
        return Err(Refusal::NotGenuine);
    };
    let mut blocks: Vec<_> = [first].into_iter().chain(verified.map(|(block, _)| block)).collect();

    let label = &blocks[0].label;
    let overtaken = store.label(label.number().saturating_add(1));
    if is_tail && overtaken.is_none_or(|next| next.previous.root != fetch.head.root) {
        if !may_become_tail(store, label, scene) {
            return Err(Refusal::WouldDisplace);
        }
        store.append(&blocks.remove(0)).map_err(Refusal::Disk)?;
        return fill(store, &blocks, scene).or(Ok(())).map(|()| opened);
    }
    fill(store, &blocks, scene).map(|()| opened)
}

fn may_become_tail(store: &LogStore, label: &Label, scene: &mut Scene) -> bool {
    let (Some(first), Some(tail)) = (store.first_displaced(label), store.head()) else {
        return true;
    };
    let rival = store.label(label.number()).map(|rival| rival.head);
    if let Some(rival) = rival.filter(|rival| rival.incarnation == label.head.incarnation) {
        if rival.body.root == label.head.body.root {
            return false;
        }
        scene.accuse(Evidence::TwoHeads(Box::new([rival, label.head.clone()])));
    }
    let Some(seal) = scene.recent_seal(FRESH_SEAL_MS) else { return false };
    let sealed = seal.row(store.owner()).map_or(inquest_log::Head::EMPTY, |row| row.head.body);
    let off_the_seal = |number| {
        let stored = store.label(number).map(|label| label.head.body);
        stored.is_some_and(|stored| stored.blocks == sealed.blocks && stored.root != sealed.root)
    };
    let abandoned = first >= sealed.blocks
        && tail.incarnation != label.head.incarnation
        && tail.body.closed.plus_ms(SETTLED_MS) <= seal.time();
    abandoned || (first + 1 >= sealed.blocks && off_the_seal(sealed.blocks.wrapping_sub(1)))
}

fn fill(store: &LogStore, blocks: &[SignedBlock], scene: &mut Scene) -> Result<(), Refusal> {
    let replaces = |block: &SignedBlock| {
        let old = store.label(block.number());
        old.is_some_and(|old| old.head.body.root != block.head().root).then_some(block.number())
    };
    let misfit =
        blocks.last().and_then(|last| store.misfit(&last.label)).map(|label| label.number());
    if let Some(lowest) = blocks.iter().filter_map(replaces).chain(misfit).min() {
        let seal = scene.recent_seal(FRESH_SEAL_MS).ok_or(Refusal::WouldDisplace)?;
        let sealed = seal.row(store.owner()).map(|row| row.head.body);
        // What disagrees with the blocks under the sealed head is not sealed.
        let under_seal = sealed.is_none_or(|sealed| {
            lowest >= sealed.blocks
                || blocks
                    .iter()
                    .any(|block| [block.head(), &block.label.previous].contains(&&sealed))
                || (store.has(&sealed)
                    && store.whole_from() < sealed.blocks
                    && store.whole_from() <= blocks[0].number() + 1)
        });
        if !under_seal {
            return Err(Refusal::WouldDisplace);
        }
    }
    store.fill(blocks).map_err(Refusal::Disk)
}

/// Wrong pages prove nothing, but a head that commits to an invalid tree convicts its signer.
fn accuse_of_malformed(block: &SignedBlock, scene: &mut Scene) {
    let head = &block.label.head;
    if head.verify(scene.cluster.rosters()).is_err() {
        return;
    }
    let pages: PageSet = block.pages.iter().cloned().collect();
    let Ok(Some(probe)) = Log::new(&head.body, &pages).find_flaw(block.number()) else { return };
    let claim = Claim::Malformed(Lookup::Page(probe));
    if let Ok(Some(evidence)) = Evidence::prove(scene.cluster, head, &pages, claim) {
        scene.accuse(evidence);
    }
}
