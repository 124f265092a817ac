//! Asks for every confirmed write, through the production walk.

use inquest_check::{Answer, FaultKind, Question, Scope, Subject, lost_spans};
use inquest_roster::Time;
use inquest_rules::Pattern;
use itertools::Itertools;

use super::Site;
use super::writes::{Confirmation, Write};
use crate::sim::Violation;
use crate::sim::asking::{ask_through, everyone};

const NOBODY_IS_ACCUSED: &str = "no correct node is accused";
const SETTLES: &str = "the manual leads to a ready fleet";
const NO_SILENT_LOSS: &str = "no loss is silent";
const LOSS_IS_LISTED: &str = "status lists each loss";
const GAP_IS_PERMANENT: &str = "a gap that cannot fill says so";
const WRITE_STAYS: &str = "a write with a copy is answered";
const ONE_HISTORY: &str = "with marks, no height is sealed twice";
const SOUND_LOGS_ARE_WHOLE: &str = "with marks, a sound log gets no doubt";
const DEFAULTS_SUFFICE: &str = "no write needs --trust-tail";
const STALE_MS: u64 = 10_000;

impl Site {
    /// Once a write's witnesses and notaries have all lost their disks, its seal may be gone. Only then may the
    /// operator have to vouch for a former key.
    pub(super) fn judge(&mut self) -> Result<(), Violation> {
        self.await_the_present();
        let violation = match self.judge_owed(|_| true) {
            Err(violation) if violation.promise == WRITE_STAYS => violation,
            other => return other,
        };
        let witnessed = self.judge_owed(|it| !it.provers.is_empty());
        if !self.trust_tails() {
            return Err(violation);
        }
        self.follow_the_manual();
        self.await_the_present();
        self.judge_owed(|_| true)?;
        witnessed.map_err(|it| match it.promise {
            WRITE_STAYS => Violation { promise: DEFAULTS_SUFFICE, ..it },
            _ => it,
        })
    }

    /// As a question about now does. An earlier horizon may lie in a loss that has ended since.
    fn await_the_present(&mut self) {
        let now = self.world.now;
        self.wait(STALE_MS, |site| site.seal().is_some_and(|seal| seal.horizon() >= now));
    }

    /// `is_owed` picks among the writes under former keys.
    fn judge_owed(&self, is_owed: fn(&Confirmation) -> bool) -> Result<(), Violation> {
        let (history, cluster) = (&self.world.history, &self.world.cluster);
        for fault in history.published.iter().filter_map(|(.., it)| it.verify(cluster).ok()) {
            let is_fair = fault.kind == FaultKind::LostData && self.harmed.contains(&fault.node);
            demand(is_fair, NOBODY_IS_ACCUSED, || format!("{fault:?}"))?;
        }
        // No lesser fault may hide a loss.
        let writes = (0..self.writes.len()).filter(|_| self.seal().is_some());
        let broken = writes.filter_map(|index| self.judge_write(index, is_owed).err());
        let broken = broken.min_by_key(|it| it.promise != NO_SILENT_LOSS).map_or(Ok(()), Err);
        if broken.as_ref().is_err_and(|it| [NO_SILENT_LOSS, WRITE_STAYS].contains(&it.promise)) {
            return broken;
        }
        self.judge_marks()?;
        let complaints = [self.complaints(), history.stalls.clone()].concat();
        demand(complaints.is_empty(), SETTLES, || complaints.join("; "))?;
        let horizon = self.seal().map_or(Time(0), |seal| seal.horizon());
        demand(self.world.now.ms_since(horizon) <= STALE_MS, SETTLES, || "STALE".into())?;
        broken
    }

    fn judge_marks(&self) -> Result<(), Violation> {
        if self.has_slipped {
            return Ok(());
        }
        let (forks, rosters) = (&self.world.history.forks, self.world.cluster.rosters());
        demand(forks.is_empty(), ONE_HISTORY, || format!("{forks:?}"))?;
        let is_sound = |node| {
            let mut members = rosters.versions().filter_map(|it| it.member(node));
            !self.harmed.contains(&node) && !self.unheard.contains(&node) && members.all_equal()
        };
        let needless = rosters.doubts().iter().find(|it| is_sound(it.node));
        demand(needless.is_none(), SOUND_LOGS_ARE_WHOLE, || format!("{needless:?}"))
    }

    fn judge_write(
        &self,
        index: usize,
        is_owed: fn(&Confirmation) -> bool,
    ) -> Result<(), Violation> {
        let write @ Write { node, text, change, .. } = &self.writes[index];
        let Some(confirmed) = &write.confirmed else { return Ok(()) };
        let (seal, rosters, time) =
            (self.seal().unwrap(), self.world.cluster.rosters(), confirmed.time);
        let is_active = rosters.latest().is_active(*node);
        let last = seal.row(*node).filter(|_| !is_active).map(|row| row.head.body.closed.max(time));
        let get = |at| self.ask(Subject::Get { node: *node, pattern: self.pattern(text) }, at, at);
        let [then, now] = [time, last.unwrap_or(seal.horizon())].map(get);
        let shows = |answer: &Answer| match change.present {
            true => !answer.tuples.is_empty(),
            false => answer.tuples.is_empty(),
        };
        let detail = || {
            format!(
                "{node:?} confirmed {text} = {} at {time} in block {}, which {:?} have; then {:?} {:?}; now {:?} {:?}",
                change.present,
                confirmed.block.body.blocks - 1,
                self.holders()[index],
                then.tuples,
                then.missing,
                now.tuples,
                now.missing,
            )
        };
        let mut faults = then.faults.iter().chain(&now.faults);
        let accusations = || format!("{}; {:?} {:?}", detail(), then.faults, now.faults);
        demand(faults.all(|it| it.kind != FaultKind::Lied), NOBODY_IS_ACCUSED, accusations)?;

        let is_retained = time >= self.expired_until;
        if is_retained && !shows(&then) {
            demand(!then.complete, NO_SILENT_LOSS, detail)?;
            let mut listed = lost_spans(*node, rosters.doubts(), seal);
            demand(listed.any(|span| time <= span.until), LOSS_IS_LISTED, detail)?;
        }
        let is_last = self.writes[index + 1..].iter().all(|later| later.text != *text);
        let (signed_under, version) = (confirmed.block.roster_version, rosters.latest().version);
        let has_its_key = is_active && !rosters.is_rotated(*node, signed_under, version);
        if (has_its_key || is_owed(confirmed))
            && !write.is_destroyed
            && is_last
            && (is_active || is_retained)
        {
            // A node that is gone cannot give a write again, so it is enough that its time shows it.
            let stays = shows(&now) || !is_active && shows(&then);
            demand(stays || self.is_listed_as_unordered(index), WRITE_STAYS, detail)?;
        }
        let asked = [(is_retained, &then), (is_retained || is_active, &now)];
        let mut gaps = asked.iter().filter(|it| it.0).flat_map(|it| &it.1.missing);
        demand(gaps.all(|gap| !gap.retry), GAP_IS_PERMANENT, detail)
    }

    /// Whether another incarnation confirmed a write of its key in the same era, and `status` lists the two.
    fn is_listed_as_unordered(&self, index: usize) -> bool {
        let Write { node, text, change, confirmed, .. } = &self.writes[index];
        let (rosters, own) = (self.world.cluster.rosters(), &confirmed.as_ref().unwrap().block);
        let earlier = self.writes[..index].iter().filter(|it| it.text == *text);
        let is_rival = |Confirmation { block, .. }: &Confirmation| {
            rosters.era_of(block.roster_version) == rosters.era_of(own.roster_version)
                && block.incarnation != own.incarnation
        };
        let mut listed = self.process(*node).into_iter().flat_map(|it| &it.status.conflicts.listed);
        earlier.flat_map(|it| &it.confirmed).any(is_rival)
            && listed.any(|it| it.kept.iter().any(|kept| kept.key() == change.tuple.key()))
    }

    pub(super) fn pattern(&self, text: &str) -> Pattern {
        let cluster = &self.world.cluster;
        cluster.latest_program().parse_pattern(text, cluster.roster()).unwrap()
    }

    pub(super) fn ask(&self, subject: Subject, from: Time, to: Time) -> Answer {
        let (world, cluster) = (&self.world, &self.world.cluster);
        // A lookback into files that have expired before the retention was raised meets a gap.
        let kept_ms =
            to.ms_since(self.world.store.as_ref().map_or(Time(0), |_| self.expired_until));
        let scope =
            Scope { from, to, lookback_ms: cluster.roster().timing.lookback_ms.min(kept_ms) };
        let (question, seal) = (Question { subject, scope }, self.seal().unwrap());
        let asked = ask_through(cluster, seal, 1, &question, true, &[], everyone(world));
        asked.expect("the time is sealed").verdict.answer
    }
}

fn demand(
    holds: bool,
    promise: &'static str,
    detail: impl Fn() -> String,
) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation::of_the_fleet(promise, detail())) }
}
