//! Lookups that an answer can do without, such as those of a test.
//!
//! No search can take a gap or a fault back. It can only look aside, and what it meets there is then kept out of
//! its sight. The answer still names each liar, and lists each gap that may fill. Otherwise a complete answer
//! would depend on who served the pages, and on when it was asked.

use inquest_roster::NodeId;
use inquest_sealed::{Evidence, Fault, FaultKind};

use crate::gaps::{Gap, GapReason};
use crate::prover::Prover;

/// What has been met aside, and is yet to be listed.
#[derive(Default)]
pub(crate) struct Deferred<'w> {
    gaps: Vec<Gap>,
    lies: Vec<(Fault, &'w Evidence)>,
}

impl Deferred<'_> {
    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }
}

impl<'w> Prover<'w> {
    /// Runs a `look` of a search, and gives the gaps that it has met. The search may list those that it needs.
    pub fn optional<S: AsMut<Self>, T>(
        search: &mut S,
        look: impl FnOnce(&mut S) -> T,
    ) -> (T, Vec<Gap>) {
        let earlier = search.as_mut().gaps.len();
        let (found, prover) = (look(search), search.as_mut());
        let met = prover.gaps.0.split_off(earlier);
        prover.defer(&met);
        (found, met)
    }

    /// Runs a part of a search that repeats very often. What that lacks is left to all cores, which also run what it leads to.
    pub fn in_bulk<S: AsMut<Self>, T>(
        search: &mut S,
        is_long: bool,
        part: impl FnOnce(&mut S) -> T,
    ) -> T {
        let findings = search.as_mut().findings;
        let was_closed = is_long.then(|| findings.set_closed(true));
        let found = part(search);
        was_closed.map(|it| findings.set_closed(it));
        found
    }

    /// Takes over what a [blank](Self::blank) prover has met and lacks, on the same terms.
    pub fn take_over(&mut self, aside: &mut Self) {
        self.want_as(aside);
        self.defer(&aside.gaps);
        self.defer(&aside.deferred.gaps);
        let lies = aside.faults.iter().filter(|it| it.0.kind == FaultKind::Lied);
        self.deferred.lies.extend(lies.map(|(fault, evidence, _)| (fault.clone(), *evidence)));
        self.deferred.lies.append(&mut aside.deferred.lies);
    }

    /// Lacks all that a [blank](Self::blank) prover does.
    pub fn want_as(&mut self, aside: &mut Self) {
        self.wanted.append(&mut aside.wanted);
        self.put_aside.append(&mut aside.put_aside);
    }

    fn defer(&mut self, gaps: &[Gap]) {
        // An earlier release has not read the pages, and `check` says so.
        for gap in gaps.iter().filter(|_| self.cluster.claims.is_none()) {
            let is_spared = match gap.reason {
                // An answer does without the end of a node that is cut off, also once that is back.
                GapReason::Unsealed { .. } => self.cut_off_since(gap.node).is_some(),
                // No lookup has failed for these. Either another gap stands for one, or the search has raised it.
                GapReason::CutOff | GapReason::Doubt { .. } => true,
                _ => false,
            };
            let sort = |it: &Gap| (it.node, it.lacks_pages());
            if (gap.retry() && !is_spared || gap.lacks_pages())
                && self.deferred.gaps.iter().all(|it| sort(it) != sort(gap))
            {
                self.deferred.gaps.push(Gap { under: self.root, ..gap.clone() });
            }
        }
    }

    /// Does without the unsealed end of a node that every peer which a look came to had given up.
    pub fn give_up(&mut self, node: NodeId) {
        self.deferred.gaps.retain(|it| it.node != node || it.lacks_pages());
    }

    /// Lists what was met aside, but for nodes that the answer has a gap at or names already.
    pub fn list_deferred(&mut self) {
        let Deferred { gaps, lies } = std::mem::take(&mut self.deferred);
        for gap in gaps {
            let stands_for_it = |it: &Gap| {
                it.node == gap.node && it.reason != GapReason::CutOff && it.retry() >= gap.retry()
            };
            if !self.gaps.iter().any(stands_for_it) {
                self.gaps.extend([gap]);
            }
        }
        for (fault, evidence) in lies {
            if !self.has_lied(fault.node) {
                self.admit_fault(fault, evidence, None);
            }
        }
    }
}

impl AsMut<Self> for Prover<'_> {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}
