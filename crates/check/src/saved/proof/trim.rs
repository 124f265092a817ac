//! Leaves out of a saved proof the pages that its verdict does not read.
//!
//! A walk reads ahead on guesses, and a finding of another question brings all the pages that were read beside it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use inquest_explain::Conclude;
use inquest_roster::{NodeId, decode, encode};
use inquest_sealed::meter::MAX_WORK;
use inquest_sealed::{Answer, Cluster, Meter};

use super::{Excerpt, Offline, Opened, Proof};

impl Proof {
    /// None unless the rest gives just `answer`. A large proof has no findings of others, and is left as it is.
    pub fn trimmed(&self, answer: &Answer, cluster: &Cluster) -> Option<Self> {
        if self.is_large() {
            return None;
        }
        // That joins the parts which came early.
        let mut proof: Self = decode(&encode(self)).ok()?;
        for (node, log) in proof.read_on_demand(cluster)? {
            let Some(part) = proof.logs.get_mut(&node) else { continue };
            let (excerpt, lies) = Excerpt::decode(part)?;
            let pages = log.pages.get().into_iter().flat_map(|it| it.pages.values());
            let read = pages.filter(|(_, is_used)| is_used.load(Relaxed));
            let pages = read.map(|(page, _)| page.sent()).collect();
            *part = Excerpt { pages, ..excerpt }.encode(lies.iter().collect()).into();
        }
        let proven = proof.check(cluster).ok()?.answer;
        (Answer { stats: answer.stats, ..proven } == *answer).then_some(proof)
    }

    /// Reaches the verdict, and runs no task before that asks for it.
    fn read_on_demand(&self, cluster: &Cluster) -> Option<BTreeMap<NodeId, Offline>> {
        let (mut verifier, _) = self.verifier(cluster, None, Meter::for_proof(MAX_WORK)).ok()?;
        let opened = |&node| Some((node, Offline::new(verifier.open(node)?)));
        let mut logs: BTreeMap<_, _> = self.logs.keys().filter_map(opened).collect();
        self.supply_all(logs.values_mut().collect(), false);
        logs.values_mut().for_each(|log| log.bring_evidence(&mut verifier, cluster));
        let mut wanted = Vec::from_iter(verifier.dating());
        loop {
            self.run(&mut verifier, cluster, &mut logs, wanted, false).ok()?;
            let (verdict, taken) =
                verifier.conclude(logs.values().map(|log| &log.check), &Opened(&logs));
            for (node, taken) in taken {
                logs.get_mut(&node)?.check.adopt_used(taken);
            }
            match verdict {
                Ok(_) => return Some(logs),
                Err(lacking) => wanted = lacking,
            }
        }
    }
}
