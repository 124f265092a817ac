//! Decides which proofs of rollbacks to believe, of those that other nodes show.
//!
//! New keys and retirements can leave a proof too few signers that are still listed. Former notaries
//! could have made such a one up. So it counts only once more nodes than may lie have each shown at
//! least as much.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_roster::{NodeId, Rosters, Time};

use crate::{Rollback, Rollbacks};

#[derive(Default)]
pub struct Hearsay(BTreeMap<NodeId, Rollbacks>);

impl Hearsay {
    /// Takes a lost seal and a later one, and adds to `known` what can now be believed.
    pub fn learn(
        &mut self,
        from: NodeId,
        [lost, later]: [Excerpt; 2],
        known: &mut Rollbacks,
        rosters: &Rosters,
    ) {
        let claimed = Arc::new(Rollback { lost: lost.into(), later: later.into() });
        self.hear(from, claimed, known, rosters).into_iter().for_each(|it| known.add(it));
    }

    /// Gives a proof that can now be believed, and that is news beside the `known` ones.
    pub(crate) fn hear(
        &mut self,
        from: NodeId,
        rollback: Arc<Rollback>,
        known: &Rollbacks,
        rosters: &Rosters,
    ) -> Option<Arc<Rollback>> {
        known.wants(&rollback).then_some(())?;
        if rollback.is_genuine(rosters) {
            return Some(rollback);
        }
        let (roster, liars) = (rosters.latest(), rosters.duties().max_liars());
        self.0.retain(|&node, _| roster.is_active(node));
        let shown = roster.is_active(from).then(|| self.0.entry(from).or_default())?;
        (shown.wants(&rollback) && rollback.is_certified(rosters)).then_some(())?;
        shown.add(rollback);
        let is_backed = |claim: &&Arc<Rollback>| {
            let backs = |shown: &&Rollbacks| shown.all().iter().any(|it| it.implies(claim));
            self.0.values().filter(backs).count() > liars
        };
        self.open(known).filter(is_backed).max_by_key(|claim| claim.lost.header.time).cloned()
    }

    /// The time of the latest lost seal in a proof that too few have shown.
    pub fn doubted(&self, known: &Rollbacks) -> Option<Time> {
        self.open(known).map(|claim| claim.lost.header.time).max()
    }

    fn open(&self, known: &Rollbacks) -> impl Iterator<Item = &Arc<Rollback>> {
        self.0.values().flat_map(Rollbacks::all).filter(|claim| known.wants(claim))
    }
}
