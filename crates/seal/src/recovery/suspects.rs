//! A name can be forgotten. So once seals may be lost, a node counts as a survivor only if its disk shows that.

use std::collections::BTreeMap;

use inquest_check::LostSpan;
use inquest_roster::{NodeId, Time};

use super::Orders;
use super::forgotten::ForgottenSeals;
use super::outages::{OPEN, Outages, breaks_up_to, joined};
use super::survey::{KnownSeal, Survey};

/// The breaks in which nodes that are not named may have been restored.
pub(super) type Restores = BTreeMap<NodeId, Vec<LostSpan>>;

pub(super) struct Suspects<'a> {
    survey: &'a Survey,
    orders: &'a Orders,
    outages: &'a Outages,
    lost: &'a [&'a KnownSeal],
    has_parted: bool,
    forgotten: ForgottenSeals<'a>,
    /// See [`loss_before_backup`].
    earlier_losses: Vec<LostSpan>,
}

impl<'a> Suspects<'a> {
    pub fn new(
        survey: &'a Survey,
        orders: &'a Orders,
        outages: &'a Outages,
        lost: &'a [&'a KnownSeal],
        has_parted: bool,
    ) -> Self {
        let forgotten = ForgottenSeals::of(survey, orders, lost, has_parted);
        let earlier_losses =
            orders.restored.iter().filter_map(|&it| loss_before_backup(survey, it)).collect();
        Self { survey, orders, outages, lost, has_parted, forgotten, earlier_losses }
    }

    /// Those whose disks are no newer than the restored ones.
    pub fn unnamed(&self) -> Restores {
        let &Self { survey, orders, outages, lost, .. } = self;
        let reached = orders.restored.iter().filter_map(|&it| survey.seen_by(it)).map(|it| it.time);
        let reached = reached.max().unwrap_or_default().plus_ms(outages.margin_ms);
        let misses_a_seal = |it: &&LostSpan| {
            lost.iter().any(|seal| it.from < seal.header.horizon && seal.header.time < it.until)
        };
        self.of_each(|node| {
            let is_newer = survey.replies.get(&node).is_some_and(|it| it.started_with > reached);
            if is_newer && !self.has_parted {
                return Vec::new();
            }
            let mut breaks = outages.like_restores(&self.open_breaks(node));
            breaks.extend(outages.breaks(node).iter().filter(misses_a_seal));
            breaks
        })
    }

    /// Those whose disks may be later backups.
    pub fn maybe_later(&self, unnamed: &Restores) -> Restores {
        let &Self { survey, orders, outages, lost, .. } = self;
        let since = outages.sealed_after_backup(survey.rosters.duties());
        let are_too_few = self.are_too_few_named();
        self.of_each(|node| {
            // One that counts as restored may have been so in any outage, as a named one may.
            let since = since.filter(|_| !unnamed.contains_key(&node));
            let mut breaks = outages.in_outages(&self.open_breaks(node), since.unwrap_or_default());
            breaks.extend(self.starts_on_a_backup(node));
            // With clocks behind, the second history seems to have begun before such a backup.
            for seal in lost.iter().filter(|seal| seal.shown_by.contains(&node)) {
                let sealed = survey.logs[node.index()].kept_until(&seal.header.hash());
                let around = outages.breaks_around(node, seal.header.time);
                breaks.extend(around.filter(|it| Some(it.until) > sealed));
            }
            breaks
                .extend(outages.breaks(node).iter().filter(|it| are_too_few && it.from > Time(0)));
            breaks.retain(|it| {
                orders.stopped.is_none_or(|end| it.from.plus_ms(outages.margin_ms) < end)
            });
            breaks
        })
    }

    /// All but those that came before the restore, and the standstill of a node that is not starting.
    fn open_breaks(&self, node: NodeId) -> Vec<LostSpan> {
        let (log, breaks) = (&self.survey.logs[node.index()], self.outages.breaks(node));
        let Some(own) = log.own_copy() else { return breaks.to_vec() };
        let may_be_starting =
            !self.survey.has_started(node) && breaks.last().is_some_and(|it| it.until == OPEN);
        let tail = may_be_starting.then_some(LostSpan { from: own.tail.body.closed, until: OPEN });
        // Restarts that touch are one break, and only the first may have come before.
        let restarts = breaks_up_to(log, own).into_iter().chain(own.restarts.iter().copied());
        let reach = self.forgotten.reach(node);
        joined(restarts.filter(|it| Some(it.from) >= reach).chain(tail))
    }

    /// The restarts for which the whole fleet was down, from just where a restored disk ends or with a loss of
    /// sealed blocks. It may have been put on a backup once before, with no recovery since.
    fn starts_on_a_backup(&self, node: NodeId) -> Vec<LostSpan> {
        let &Self { survey, orders, outages, .. } = self;
        let block_ms = survey.rosters.latest().timing.block_ms;
        let log = &survey.logs[node.index()];
        let mut restarts = log
            .own_copy()
            .map_or_else(|| outages.breaks(node).to_vec(), |it| breaks_up_to(log, it));
        restarts.retain(|it| {
            let near = it.from.minus_ms(block_ms).max(Time(1))..=it.from.plus_ms(outages.margin_ms);
            let mut named = orders.restored.iter().filter_map(|it| survey.replies.get(it));
            let has_cost_blocks = |loss: &LostSpan| loss.from <= it.until && it.until <= loss.until;
            (named.any(|it| near.contains(&it.started_with))
                || self.earlier_losses.iter().any(has_cost_blocks))
                && !survey.has_a_log_through(it)
                && survey.rosters.doubt_about(node, it.from.plus_ms(1)).is_none()
        });
        restarts
    }

    /// Too few names to have cost a seal say nothing of when the others were restored.
    fn are_too_few_named(&self) -> bool {
        let (rosters, named) = (&self.survey.rosters, &self.orders.restored);
        let mut terms = rosters.versions().filter_map(|it| rosters.duties_at(it.version));
        !named.is_empty()
            && terms.all(|duties| {
                let named = duties.notaries().iter().filter(|it| named.contains(it));
                named.count() + duties.quorum() <= duties.notaries().len()
            })
    }

    fn of_each(&self, breaks: impl Fn(NodeId) -> Vec<LostSpan>) -> Restores {
        let nodes = self.survey.logs.iter().map(|log| log.node);
        let nodes = nodes.filter(|it| !self.orders.restored.contains(it));
        nodes.map(|node| (node, breaks(node))).filter(|(_, it)| !it.is_empty()).collect()
    }
}

/// From the end of a node's log to the last seal on its disk, if the log lacks blocks that were sealed before
/// that. So it had lost them when the backup was taken, which no power cut explains.
fn loss_before_backup(survey: &Survey, node: NodeId) -> Option<LostSpan> {
    let (log, until) = (&survey.logs[node.index()], survey.replies.get(&node)?.started_with);
    let from = log.own_copy().map_or(Time(0), |it| it.tail.body.closed);
    let rows = log.rows.iter().filter(|(seal, _)| survey.is_true(&survey.seals[seal]));
    let sealed = rows.flat_map(|(_, row)| row).map(|it| it.head.body.closed).max()?;
    (from < sealed && sealed < until).then_some(LostSpan { from, until })
}
