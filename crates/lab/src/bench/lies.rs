//! The workload that counts lies: told, touched by answers, and proven.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Result, bail};
use inquest_check::answer::Status;
use inquest_check::{Answer, FaultKind, Question, Subject};
use inquest_query::Asker;
use inquest_roster::{COPIES, NodeId, Time};
use rand::seq::IndexedRandom;

use super::Bench;
use super::ask::{Asked, Score, Way};
use super::figures::{ZEROS_OF_LIES, quantile};
use super::judge::{Case, Expected, Truth};
use super::meter::{self, Meter};
use super::offline::{self, Checked};
use crate::cluster::node_id;
use crate::lies::{Kind, Told};
use crate::orders::{Order, Report};

const STATUS_POLL: Duration = Duration::from_millis(200);
/// How long a lie that replay can see may stay out of `status`.
const EXPOSURE_LIMIT_MS: u64 = 10_000;
/// How many answers that name a liar are saved and checked offline.
const MAX_SAVED: usize = 16;

struct Suspect {
    node: NodeId,
    name: String,
    kind: Kind,
    ordered: Time,
    told: Vec<Told>,
    /// When `status` first listed it, before any question.
    listed: Option<Time>,
}

impl Bench {
    pub(super) async fn lies(&mut self) -> Result<()> {
        self.start_load().await?;
        let meter = Meter::start(&self.lab, self.notaries()).await;
        let mut liars = self.compromise().await?;
        let (asker, planted) = (Asker::open(&self.lab.dir)?, tokio::sync::SetOnce::new());
        let planting = async {
            let cases = self.plant_everyday().await;
            let _ = planted.set(());
            cases
        };
        let (everyday, listed) = tokio::join!(planting, watch(&asker, || planted.initialized()));
        let (mut everyday, watched_until) = (everyday?, Time::now());

        // Each question is asked twice, and half of them are about the liars and their peers.
        everyday.truncate(self.options.questions().div_ceil(4));
        let aimed: Vec<_> = everyday.iter().filter_map(|case| self.aim(case, &liars)).collect();
        let cases = [&everyday[..], &aimed[..]].concat();
        eprintln!("asking {} questions, twice", cases.len());
        let gap = Duration::from_secs(1) / self.options.qps;
        let first = Way::fresh(&self.lab).await?.on_schedule(&cases, gap).await;
        let second = Way::fresh(&self.lab).await?.on_schedule(&cases, gap).await;
        meter.finish(0, &mut self.figures).await;

        for liar in &mut liars {
            liar.listed = listed.get(&liar.name).copied();
            self.hear_confession(liar).await?;
        }
        self.learn_forgeries(first.iter().chain(&second)).await;
        let answers = || first.iter().chain(&second).filter_map(|it| it.answer.as_ref().ok());
        self.put_kinds(&liars, &answers().collect::<Vec<_>>());
        let (saved, evidence) = files(&asker, &cases, &first).await?;
        let most =
            |of: fn(&Checked) -> f64| quantile(&Vec::from_iter(evidence.iter().map(of)), 1.0);
        self.figures.put("evidence_files", evidence.len());
        self.figures.measure("evidence_most_kb", most(|file| file.bytes as f64 / 1e3));
        self.figures.measure("evidence_check_most_ms", most(|file| file.ms));
        let rejected = saved.iter().chain(&evidence).filter(|file| file.ms.is_infinite()).count();
        let unlisted = liars.iter().filter(|liar| self.is_overdue(liar, watched_until)).count();
        let digests = differing(&first, &second, |one, other| one.digest != other.digest);
        let statuses = differing(&first, &second, |one, other| {
            crate::sim::other_statuses(one, other).next().is_some()
        });
        let counts = [rejected, digests, statuses, unlisted];
        ZEROS_OF_LIES.iter().zip(counts).for_each(|(name, count)| self.figures.put(name, count));
        self.put_scores(&cases, everyday.len(), [&first, &second]);
        Ok(())
    }

    /// Draws the liars, and tells them to begin.
    async fn compromise(&mut self) -> Result<Vec<Suspect>> {
        let (lab, options) = (&self.lab, &self.options);
        let drawn = lab.plan.draw_liars(&lab.rosters, options.own_liars(), options.placement);
        let (mut asked_for, mut liars) = (options.lie.iter().copied().cycle(), Vec::new());
        for (index, drawn) in drawn {
            let (node, kind) = (node_id(index), asked_for.next().unwrap_or(drawn));
            let (name, ordered) = (lab.name(node), Time::now());
            lab.order(node, &Order::Lie(kind.into())).await?;
            eprintln!("{name} tells {kind}");
            liars.push(Suspect { node, name, kind, ordered, told: vec![], listed: None });
        }
        self.truth = Truth::new(lab, &meter::usage(lab).await);
        self.figures.put("liars", liars.len());
        self.figures.put("placement", options.placement.name());
        Ok(liars)
    }

    /// A question about the same prefix and time, to a liar or a peer of one. The oracle cannot
    /// say what these hold, so only the promises are judged.
    fn aim(&mut self, case: &Case, liars: &[Suspect]) -> Option<Case> {
        let liar = liars.choose(&mut self.rng)?.node;
        let peers = self.lab.plan.topology.neighbours().swap_remove(liar.index());
        let node = *[liar, node_id(peers.choose(&mut self.rng)?.0)].choose(&mut self.rng)?;
        let pattern = case.question.subject.about().1?.clone();
        let subject = match case.question.subject {
            Subject::WhyNot { .. } => Subject::WhyNot { node, pattern },
            _ => Subject::Why { node, pattern, change: None },
        };
        let Expected { topic, given, .. } = case.expected.clone();
        let expected = Expected { topic, given, ..Expected::default() };
        Some(Case { question: Question { subject, ..case.question }, expected })
    }

    async fn hear_confession(&self, liar: &mut Suspect) -> Result<()> {
        let Report::Told(told) = self.lab.order(liar.node, &Order::Confess).await? else {
            bail!("{} did not say which lies it told", liar.name);
        };
        liar.told = told;
        Ok(())
    }

    /// Whether a correct witness had the time to prove the lie, and `status` did not show it.
    fn is_overdue(&self, liar: &Suspect, watched_until: Time) -> bool {
        let correct = self.truth.correct();
        let mut witnesses = self.lab.rosters.duties().witness_line(liar.node).take(COPIES);
        let is_late = |first: &Told| {
            liar.listed.unwrap_or(watched_until).ms_since(first.time) > EXPOSURE_LIMIT_MS
        };
        liar.kind.shows_in_replay()
            && witnesses.any(|witness| correct.contains(&witness))
            && liar.told.first().is_some_and(is_late)
    }

    fn put_kinds(&mut self, liars: &[Suspect], answers: &[&Answer]) {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        liars.iter().for_each(|liar| kinds.entry(liar.kind).or_default().push(liar));
        for (kind, liars) in kinds {
            let count = |holds: &dyn Fn(&Suspect, &Answer) -> bool| {
                let is_among = |answer: &&&Answer| liars.iter().any(|liar| holds(liar, answer));
                answers.iter().filter(is_among).count()
            };
            let touched = count(&|liar, answer| liar.is_touched_by(answer, &self.truth));
            let waits_s: Vec<_> = liars.iter().filter_map(|liar| liar.exposure_s()).collect();
            let counts = [
                ("liars", liars.len()),
                ("told", liars.iter().map(|liar| liar.told.len()).sum()),
                ("touched", touched),
                ("proven", count(&Suspect::is_named_by)),
                ("in_status", waits_s.len()),
            ];
            counts.iter().for_each(|(name, n)| self.figures.put(&format!("{kind}_{name}"), *n));
            if !waits_s.is_empty() {
                self.figures.measure(&format!("{kind}_status_worst_s"), quantile(&waits_s, 1.0));
            }
        }
    }

    /// The first `everyday` cases are the oracle's, and the rest are aimed at liars.
    fn put_scores(&mut self, cases: &[Case], everyday: usize, rounds: [&[Asked]; 2]) {
        let [mut planted, mut aimed] = [Score::default(), Score::default()];
        for round in rounds {
            for (index, (case, asked)) in cases.iter().zip(round).enumerate() {
                let score = if index < everyday { &mut planted } else { &mut aimed };
                score.add(self, case, asked);
            }
        }
        planted.count_breaches(&aimed);
        planted.put_zeros(&mut self.figures);
        let is_complete = |asked: &&Asked| asked.answer.as_ref().is_ok_and(|it| it.complete);
        self.figures
            .put("complete_answers", rounds.into_iter().flatten().filter(is_complete).count());
        self.figures.put("aimed_questions", 2 * (cases.len() - everyday));
        self.figures.put("aimed_wrong", aimed.wrong());
        planted.put_verdicts("", &mut self.figures);
    }
}

impl Suspect {
    fn is_named_by(&self, answer: &Answer) -> bool {
        answer.faults.iter().any(|fault| fault.node == self.name && fault.kind == FaultKind::Lied)
    }

    fn is_touched_by(&self, answer: &Answer, truth: &Truth) -> bool {
        let mut own = answer.vertices.iter().filter(|vertex| vertex.node == self.name);
        self.is_named_by(answer)
            || own.any(|it| it.status == Status::Faulty || truth.forged.contains(&it.id))
    }

    fn exposure_s(&self) -> Option<f64> {
        // A lie outside the log has no time until the liar has logged something.
        let first = self.told.first()?.time.max(self.ordered);
        Some(self.listed?.ms_since(first) as f64 / 1e3)
    }
}

/// When `status` first listed each liar.
async fn watch(asker: &Asker, over: impl Fn() -> bool) -> HashMap<String, Time> {
    let mut listed = HashMap::new();
    while !over() {
        let faults = asker.status().await.into_iter().flat_map(|fleet| fleet.faults);
        for fault in faults.filter(|fault| fault.kind == FaultKind::Lied) {
            listed.entry(fault.node).or_insert_with(Time::now);
        }
        tokio::time::sleep(STATUS_POLL).await;
    }
    listed
}

/// The checks of some saved answers that name a liar, and of their evidence and that in `status`.
async fn files(
    asker: &Asker,
    cases: &[Case],
    answers: &[Asked],
) -> Result<(Vec<Checked>, Vec<Checked>)> {
    let (mut saved, mut evidence) = (Vec::new(), asker.status().await?.evidence);
    let names = |asked: &Asked| asked.answer.as_ref().is_ok_and(Answer::names_a_liar);
    for (case, _) in cases.iter().zip(answers).rev().filter(|(_, it)| names(it)).take(MAX_SAVED) {
        let (inquiry, checked) = offline::answer(asker, &case.question).await?;
        saved.push(checked);
        evidence.extend(inquiry.evidence);
    }
    Ok((saved, evidence.iter().map(|piece| offline::evidence(asker, piece)).collect()))
}

/// How many questions got two complete answers that differ in some way.
fn differing(first: &[Asked], second: &[Asked], differ: fn(&Answer, &Answer) -> bool) -> usize {
    let pairs = complete_answers(first)
        .zip(complete_answers(second))
        .filter_map(|(one, other)| one.zip(other));
    pairs.filter(|(one, other)| differ(one, other)).count()
}

fn complete_answers(all: &[Asked]) -> impl Iterator<Item = Option<&Answer>> {
    all.iter().map(|asked| asked.answer.as_ref().ok().filter(|answer| answer.complete))
}
