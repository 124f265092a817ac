//! Beliefs that outlast the hold time because their node says that it was away.
//!
//! That is the node's own word. To go on feeding its peers it must sign for them, so each commitment
//! of it that an answer reads is held against that word.

use inquest_log::{Absence, Commitment, MAX_UNLOGGED_HOLDS};
use inquest_lookups::{Finding, LogQuery};
use inquest_roster::{Format, NodeId, Position, Signed, Time};
use inquest_sealed::rule::{Beliefs, Moment};
use inquest_sealed::{Claim, Link};
use itertools::Itertools;

use crate::accounts::UNREAD_LINKS;
use crate::prover::{Prover, Trust};

impl Prover<'_> {
    /// When the node went away, if that keeps a `link` which would have run out by the moment.
    pub(crate) fn away_since(
        &mut self,
        account: &Beliefs,
        Moment { before, time }: Moment,
        link: &Link,
        under: Option<usize>,
    ) -> Result<Option<Time>, Trust> {
        if self.cluster.rosters().format() < Format::Third {
            return Ok(None);
        }
        let query = LogQuery::Away { before, time, committed: link.commitment.body.time };
        let Some(Finding::Away(away)) = self.query(account.node, query, under) else {
            return Err(Trust::listed(UNREAD_LINKS));
        };
        if let Some(claim) = &away.offence {
            return Err(self.convict(account.node, claim, under));
        }
        for &(position, absence) in &away.absences {
            // A later step, or a span that goes on, may be true although the absence is false.
            let end = account.span[1].time;
            let blame = |trust: Trust| if end > time { trust.beside_a_lie() } else { trust };
            self.ask_about_absence(account, absence, under).map_err(blame)?;
            if absence.since < end && end < absence.until {
                self.check_not_disproved(account.node, position)?;
            }
        }
        Ok(away.absences.iter().map(|(_, absence)| absence.since).min())
    }

    /// Names a node whose log has it away at the date of a commitment, which a peer held at `time`.
    pub(crate) fn prove_presence(
        &mut self,
        commitment: &Signed<Commitment>,
        time: Time,
        under: Option<usize>,
    ) -> Option<Trust> {
        if self.is_void(commitment, time, under) {
            return None;
        }
        let claim = Claim::FalseAbsence { commitment: Box::new(commitment.clone()) };
        self.prove(commitment.signer, [claim], under)
    }

    /// Asks the sender what it held from the node at the absence's end, and as soon as all that can
    /// have been signed ahead had run out.
    fn ask_about_absence(
        &mut self,
        &Beliefs { node, peer, .. }: &Beliefs,
        absence: Absence,
        under: Option<usize>,
    ) -> Result<(), Trust> {
        let rosters = self.cluster.rosters();
        let hold_under = |version| rosters.version(version).map(|it| it.timing.hold_ms);
        let Some(&Finding::Version(version, _)) =
            self.query(node, LogQuery::Version(absence.until), under)
        else {
            return Err(Trust::listed(UNREAD_LINKS));
        };
        let end = absence.until.minus_ms(1);
        let Some(hold_ms) = hold_under(version).filter(|&ms| absence.rules_out(end, ms)) else {
            return Ok(());
        };
        let soonest = absence.since.plus_ms(hold_ms.saturating_mul(MAX_UNLOGGED_HOLDS + 1) + 1);
        let soonest = soonest.max(self.question.scope.cutoff()).min(end);
        for time in [soonest, end].into_iter().dedup() {
            let Some(Finding::LastWords(words)) =
                self.query(peer, LogQuery::LastWords { peer: node, time }, under)
            else {
                return Err(self.unconfirmed(peer));
            };
            for word in words.iter().filter(|word| word.signer == node) {
                let hold_ms = hold_under(word.roster_version);
                if hold_ms.is_some_and(|ms| absence.rules_out(word.body.time, ms))
                    && let Some(trust) = self.prove_presence(word, time, under)
                {
                    return Err(trust);
                }
            }
        }
        Ok(())
    }

    /// A state is checked after the states downstream, whose nodes may hold such a commitment. Steps
    /// are checked in no fixed order, so they must not depend on this.
    fn check_not_disproved(&self, node: NodeId, position: Position) -> Result<(), Trust> {
        let mut faults = self.faults.iter().map(|(fault, ..)| fault);
        let fault = faults.find(|it| it.node == node && it.disproves.contains(&position));
        fault.map_or(Ok(()), |fault| Err(Trust::Faulty(fault.summary.clone())))
    }
}
