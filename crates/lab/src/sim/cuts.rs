//! Questions that run out of time: after any wave of jobs, or with any one check left undone.

use std::sync::Arc;

use inquest_check::{Certified, Cluster, Cut, Question, Verdict};
use inquest_find::{Reply, Request, Walk};
use inquest_roster::NodeId;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::asking::Asked;

/// How many questions are cut short, and how often each in either way, at most.
#[derive(Clone, Copy)]
pub(super) struct Cuts {
    pub questions: usize,
    pub waves: usize,
    pub checks: usize,
}

/// From this wave on, one log or all have no time left.
#[derive(Clone, Copy, Debug)]
struct Timeout {
    wave: usize,
    log: Option<NodeId>,
}

impl Cuts {
    pub const NONE: Self = Self { questions: 0, waves: 0, checks: 0 };
    pub const FEW: Self = Self { questions: 2, waves: 2, checks: 2 };

    /// The partial answers that differ from each other.
    pub fn ask(
        self,
        cluster: &Arc<Cluster>,
        seal: &Certified,
        (number, question): (usize, &Question),
        reply: impl Fn(NodeId, &Request) -> Option<Reply>,
        rng: &mut ChaCha8Rng,
    ) -> Vec<Asked> {
        let walk = |timeout| walk(cluster, seal, question, &reply, timeout);
        let Some((mut whole, _, timeouts)) = walk(None) else {
            return Vec::new();
        };
        let mut verdicts = Vec::<Verdict>::new();
        let mut keep = |mut verdict: Verdict| {
            verdict.answer.stats = <_>::default();
            if verdicts.iter().all(|known| known.answer != verdict.answer) {
                verdicts.push(verdict);
            }
        };
        for &timeout in timeouts.choose_multiple(rng, self.waves) {
            keep(walk(Some(timeout)).expect("it was asked before").1);
        }
        // The proof of a cut walk lists the checks that were done, and a gateway can list any.
        whole.cut(Cut::OutOfTime);
        let mut checks = Vec::new();
        whole.edited_proof(|log, excerpt| {
            let done = excerpt.finished_before_cut.iter().flat_map(|(_, done)| done);
            checks.extend(done.map(|&check| (log, check)));
        });
        for &undone in checks.choose_multiple(rng, self.checks) {
            let proof = whole.edited_proof(|log, excerpt| {
                if let Some((_, done)) = &mut excerpt.finished_before_cut {
                    done.retain(|&check| (log, check) != undone);
                }
            });
            let checked = proof.check_knowing(cluster, Some(seal.clone()), Vec::new());
            keep(checked.expect("a cut proof checks").0);
        }
        verdicts.into_iter().map(|verdict| Asked::new(number, question, seal, verdict)).collect()
    }
}

/// Also lists the timeouts that could have ended it sooner. None if the question is refused.
fn walk(
    cluster: &Arc<Cluster>,
    seal: &Certified,
    question: &Question,
    reply: impl Fn(NodeId, &Request) -> Option<Reply>,
    timeout: Option<Timeout>,
) -> Option<(Walk, Verdict, Vec<Timeout>)> {
    let mut walk = Walk::new(cluster.clone(), seal.clone(), question.clone()).ok()?;
    let (mut wave, mut timeouts) = (0, Vec::new());
    let verdict = walk.drive(|jobs| {
        timeouts.extend(jobs.first().map(|_| Timeout { wave, log: None }));
        for job in jobs {
            let log = Some(job.node());
            timeouts.push(Timeout { wave, log });
            if timeout.is_some_and(|it| it.wave <= wave && (it.log.is_none() || it.log == log)) {
                job.limit(|| Some(Cut::OutOfTime));
            }
            job.complete(&reply);
        }
        wave += 1;
    });
    Some((walk, verdict, timeouts))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lies::Kind;
    use crate::sim::{Case, run};

    const EVERY_WAVE: Cuts = Cuts { questions: usize::MAX, waves: usize::MAX, checks: 8 };

    fn assert_sound_at_every_wave(first: u64, lie: Kind) {
        let mut partial = 0;
        // Questions with few waves give few cuts, so it takes more seeds.
        for seed in first..first + 4 {
            let report = run::run(seed, Some(lie), EVERY_WAVE);
            assert_eq!(report.violations, []);
            assert!(seed > first || report.tally.named > 0);
            partial += report.tally.answers - report.tally.complete;
            if partial > 100 {
                return;
            }
        }
        panic!("only {partial} answers were cut short");
    }

    #[test]
    fn no_timeout_verifies_what_an_equivocator_logged() {
        assert_sound_at_every_wave(1_000_000_017, Kind::Equivocate);
    }

    #[test]
    fn no_timeout_verifies_a_stale_belief() {
        assert_sound_at_every_wave(1_000_000_022, Kind::StaleBelief);
    }

    #[test]
    fn no_timeout_verifies_a_false_cause() {
        assert_sound_at_every_wave(1_000_000_020, Kind::FalseCause);
    }

    #[test]
    fn no_timeout_hides_a_dropped_message() {
        assert_sound_at_every_wave(1_000_000_024, Kind::DropAcked);
    }

    #[test]
    fn no_single_check_that_is_left_undone_verifies_a_lie() {
        for (case, what) in [
            ("rival:16", "the first change of a burst passed for its last"),
            ("cut:20", "an absence was not replayed for want of its sender"),
            ("cut:28", "the same, for a message that was kept out of the index"),
            ("address:36", "the same, under another absence"),
        ] {
            let cuts = Cuts { checks: usize::MAX, ..EVERY_WAVE };
            let findings = case.parse::<Case>().unwrap().run_cutting(cuts);
            assert!(findings.broken == 0 && findings.named == 1, "{what}: {findings}");
        }
    }
}
