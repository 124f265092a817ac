//! The seals that the named notaries are proven to have signed and lost, and what came before those.
//!
//! Such a seal dates the restore by heights, which no clock and no margin blurs. A node's restarts
//! before it are no part of that restore, whether or not the operator has forgotten its name.

use inquest_check::seal::Header;
use inquest_roster::{NodeId, Time};

use super::Orders;
use super::survey::{Heights, KnownSeal, Survey};

pub(super) struct ForgottenSeals<'a> {
    survey: &'a Survey,
    seals: Vec<&'a Header>,
    /// The last of them, if sealing has gone on from its table.
    resumed_from: Option<&'a Header>,
}

impl<'a> ForgottenSeals<'a> {
    pub fn of(survey: &'a Survey, orders: &Orders, lost: &[&KnownSeal], has_parted: bool) -> Self {
        let seals = survey.seals.values().filter(|it| {
            let is_refuted = has_parted && lost.iter().any(|lost| lost.header == it.header);
            is_forgotten(it, is_refuted, survey, orders)
        });
        let seals: Vec<_> = seals.map(|it| &it.header).collect();
        let was_taken = |seal: &&Header| {
            let takers =
                survey.replies.iter().filter(|(_, it)| it.heights.skipped_to == Some(seal.height));
            !has_parted && survey.backed(takers.map(|(&node, _)| (node, ()))).is_some()
        };
        let resumed_from = seals.iter().copied().filter(was_taken).max_by_key(|it| it.height);
        Self { survey, seals, resumed_from }
    }

    /// How much of the log on a node's disk was written before one of those seals.
    pub fn reach(&self, node: NodeId) -> Option<Time> {
        let log = &self.survey.logs[node.index()];
        let end = |counts: &dyn Fn(&KnownSeal) -> bool| {
            let seals = log.rows.keys().filter(|it| counts(&self.survey.seals[it]));
            seals.filter_map(|it| log.kept_until(it)).max()
        };
        // That table is gone, but it had what a seal on either side of it has.
        let resumed = self.resumed_from.and_then(|last| {
            let before = end(&|it| self.survey.is_true(it) && it.header.height <= last.height);
            before.min(end(&|it| self.survey.is_true(it) && it.header.height >= last.height))
        });
        end(&|it| self.seals.contains(&&it.header)).max(resumed)
    }
}

/// Whether so many named notaries have not signed it from their present disks that one did from a former.
/// To outnumber the liars, those that are down count too.
fn is_forgotten(seal: &KnownSeal, is_refuted: bool, survey: &Survey, orders: &Orders) -> bool {
    let (header, rosters) = (&seal.header, &survey.rosters);
    let Some(duties) = rosters.duties_at(header.roster_version) else { return false };
    let named = duties.notaries().iter().filter(|it| orders.restored.contains(it));
    let lacking = named.clone().filter_map(|it| survey.replies.get(it));
    let lacking = lacking.filter(|it| {
        // A notary votes on the seal after its own.
        let is_beyond = |height: u64| header.height > height.saturating_add(1);
        let Heights { start, skipped_to, tip } = it.heights;
        is_beyond(start) && (is_beyond(tip) || Some(header.height) <= skipped_to || is_refuted)
    });
    let (lacking, spare) = (lacking.count(), duties.notaries().len() - duties.quorum());
    let silent = named.filter(|it| !survey.replies.contains_key(it)).count();
    survey.is_true(seal)
        && !header.is_superseded(rosters)
        && header.height > rosters.era().map_or(0, |(_, era)| era.height)
        && lacking > spare
        && lacking + silent > spare + duties.max_liars()
}
