//! The blocks of a log that nobody has, and the sound ones that only those could prove.

use inquest_check::Row;
use inquest_check::seal::SealedLoss;
use inquest_log::Head;
use inquest_roster::{LeftBranch, Rosters, Signed, decode, encode};
use itertools::Itertools;

use super::branch::Branch;

/// For one log in one era.
const MAX_LISTED: usize = 4;

/// What a log lacks, by the word of most keepers that have searched for it. One alone may lie.
pub fn agreed_losses(reports: Vec<Vec<SealedLoss>>, rosters: &Rosters) -> Option<Vec<SealedLoss>> {
    let needed = (reports.len() / 2 + 1).max(rosters.latest().active().take(2).count());
    let mut counted = reports.into_iter().sorted().dedup_with_count();
    counted.find(|(count, _)| *count >= needed).map(|(_, losses)| losses)
}

/// The copies that end among the lost blocks of `row`, or short of a left branch's head that nobody has,
/// as far as they are known to be the owner's.
pub(super) fn unproven_parts(branch: &Branch, row: &Row, rosters: &Rosters) -> Vec<LeftBranch> {
    let (node, copies) = (branch.log.node, &branch.log.copies);
    let listed = rosters.left_branches(node);
    let listed =
        listed.filter_map(|it| Some((it.from, decode::<Signed<Head>>(&it.head).ok()?.body)));
    let headless =
        listed.filter(|(_, head)| copies.iter().all(|it| it.has(head) != Some(true))).collect_vec();
    let ends = copies.iter().filter_map(|copy| {
        let head = Some(&copy.tail).filter(|it| branch.is_listed(it)).or(branch.vouched_in(copy))?;
        let Head { blocks, closed, .. } = head.body;
        let took = |it: &&SealedLoss| {
            it.blocks.0 < blocks && blocks < it.blocks.1 && it.from < closed && closed <= it.until
        };
        let left = headless.iter().find(|(from, last)| *from < closed && closed < last.closed);
        let left = left.filter(|_| branch.has(&head.body) == Some(false)).map(|(from, _)| *from);
        Some((copy, head, row.lost.iter().find(took).map(|it| it.from).or(left)?))
    });
    let ends = ends.sorted_by_key(|(_, head, _)| head.body.blocks).rev().collect_vec();
    let is_last = |head: &Signed<Head>| {
        let mut later = ends.iter().filter(|(_, it, _)| it.body.blocks > head.body.blocks);
        later.all(|(copy, ..)| copy.has(&head.body) != Some(true))
    };
    let parts = ends.iter().filter(|(_, head, _)| is_last(head)).map(|&(_, head, from)| {
        let keepers = copies.iter().filter(|it| it.has(&head.body) == Some(true));
        let keepers = keepers.map(|it| it.keeper).unique().collect();
        LeftBranch { node, from, head: encode(head), keepers }
    });
    let news = parts.filter(|it| rosters.left_branches(node).all(|old| old.head != it.head));
    news.unique_by(|it| it.head.clone()).take(MAX_LISTED).collect()
}
