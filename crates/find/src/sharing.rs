//! How a job takes over the work of earlier walks, and leaves its own for later ones.

use std::sync::Arc;

use inquest_check::{Attestation, Genuine};
use inquest_log::{Page, Touched};
use inquest_roster::{Signed, encode};
use itertools::Itertools;

use crate::{Job, Kept};

/// More than this many at a time would weigh down the proofs of other questions.
const MAX_FACTS: usize = 64;
const MAX_TASKS: usize = 64;
const MAX_FINDINGS: usize = 512;
/// About the memory that a finding takes, and each task that it leads to.
const FINDING_BYTES: usize = 1 << 10;
const FOLLOW_UP_BYTES: usize = 512;
/// What an attestation takes in memory for each byte of its encoding.
const PER_ENCODED_BYTE: usize = 8;

impl Job {
    pub(crate) fn recall(&mut self) {
        let Some(cache) = self.pages.cache().cloned() else { return };
        let mut needed = Vec::new();
        self.check.adopt(|basis, task| match cache.get(basis, task)? {
            Kept::Finding(finished, pages) => {
                needed.push(pages);
                Some(finished)
            }
            Kept::Attestation(_) => None,
        });
        needed.into_iter().for_each(|pages| self.pages.vouch(pages));

        let root = self.check.head().body.root;
        let tasks =
            self.check.pending().iter().filter(|it| self.takes_attestations && it.only_confirms());
        let known = tasks.take(MAX_FACTS).filter_map(|task| match cache.get(root, task)? {
            Kept::Attestation(attestation) => Some(attestation),
            Kept::Finding(..) => None,
        });
        for attestation in known.unique_by(Arc::as_ptr).collect_vec() {
            self.check.attest(&attestation);
        }
    }

    pub(crate) fn take_attestation(&mut self, signed: &Signed<Attestation>) -> bool {
        let genuine = Genuine::check(signed.clone(), self.check.cluster());
        let Some(genuine) = genuine.filter(|it| self.takes_attestations && self.check.attest(it))
        else {
            return false;
        };
        if let Some(cache) = self.pages.cache().filter(|_| signed.body.facts.len() <= MAX_FACTS) {
            let bytes = PER_ENCODED_BYTE * encode(signed).len() / signed.body.facts.len();
            let (kept, tasks) = (Kept::Attestation(genuine.into()), self.check.pending().iter());
            for task in tasks.filter(|task| task.only_confirms()).take(MAX_FACTS) {
                cache.keep(signed.body.root, task.clone(), kept.clone(), bytes);
            }
        }
        true
    }

    /// Runs the check, and keeps what it finds if that is little.
    pub(crate) fn check_and_share(&mut self, expects_attestation: bool) {
        self.check.accept_added();
        let tasks = self.check.pending().iter().filter(|task| !task.only_confirms()).count();
        let is_shared = self.is_shared && (1..=MAX_TASKS).contains(&tasks);
        let Some(cache) = self.pages.cache().filter(|_| is_shared) else {
            return self.check.run(&self.pages, expects_attestation);
        };
        let touched = Touched::new(&self.pages);
        self.check.collected = Some(Vec::new());
        self.check.run(&touched, expects_attestation);
        let collected = self.check.collected.take().unwrap_or_default();
        if (1..=MAX_FINDINGS).contains(&collected.len()) {
            let (basis, pages): (_, Arc<[Arc<Page>]>) =
                (self.check.basis(), touched.pages().into());
            let share = pages.iter().map(|page| page.weight()).sum::<usize>() / collected.len();
            for finished in collected {
                let bytes = share + FINDING_BYTES + FOLLOW_UP_BYTES * finished.fan_out();
                let task = finished.task().clone();
                cache.keep(basis, task, Kept::Finding(finished.into(), pages.clone()), bytes);
            }
        }
    }
}
