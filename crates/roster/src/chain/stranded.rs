//! Former notaries that could seal by themselves, at addresses that the cluster has given up.

use super::Rosters;
use crate::{Member, NodeId, Standing};

/// The earliest versions come first: their quorums are the smallest.
const MAX_STRANDED: usize = 16;

impl Rosters {
    /// Whom to offer which versions, so that no quorum of an earlier version goes untold if it comes
    /// back on old or empty disks. A quorum needs none of this while one of its members is active
    /// at the same address, since that one is dialled anyway.
    pub fn stranded(&self) -> Vec<(Member, Self)> {
        let is_gone = |node: NodeId, then: &Member| {
            let now = &self.latest().nodes[node.index()];
            now.standing != Standing::Active || now.address != then.address
        };
        let mut stranded = Vec::<(Member, Self)>::new();
        for version in self.versions.iter() {
            let roster = &version.roster;
            if !roster.members().any(|(node, then)| roster.is_active(node) && is_gone(node, then)) {
                continue;
            }
            let Some(duties) = self.duties_at(roster.version) else { continue };
            let notaries = duties.notaries().iter().map(|&it| (it, &roster.nodes[it.index()]));
            let gone = notaries.filter(|&(node, then)| is_gone(node, then));
            // Those that are skipped are too few for a quorum.
            for (node, then) in gone.skip(duties.quorum() - 1) {
                if !stranded
                    .iter()
                    .any(|(it, _)| (it.key, &it.address) == (then.key, &then.address))
                {
                    stranded.push((then.clone(), self.for_holder(node, then, roster.version)));
                }
                if stranded.len() == MAX_STRANDED {
                    return stranded;
                }
            }
        }
        stranded
    }

    /// The chain up to the version after `since` that shuts out `then`'s key, if there is one.
    fn for_holder(&self, node: NodeId, then: &Member, since: u32) -> Self {
        let shut_out = self.versions().skip(since as usize).find(|roster| {
            let member = &roster.nodes[node.index()];
            member.key != then.key || member.standing == Standing::Quarantined
        });
        shut_out.and_then(|roster| self.up_to(roster.version)).unwrap_or_else(|| self.clone())
    }
}
