//! One run: start, turmoil, healing, questions, judgement.

#[cfg(test)]
mod recorded;
#[cfg(test)]
mod verbs;

use inquest_check::{Certified, Question, Row, Subject, lost_spans};
use inquest_roster::{COPIES, Hash, NodeId, Time};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::asking::{self, Asked};
use super::cuts::Cuts;
use super::host::Host;
use super::luck::Luck;
use super::plan::{Action, Plan};
use super::promises::{Answers, Case, EXPOSURE_LIMIT_MS};
use super::truth::{SealedLog, Truth};
use super::world::World;
use super::{Report, Violation, convergence, setup};
use crate::cluster::node_id;
use crate::lies::Kind;
use crate::seeded;

const START_LIMIT_MS: u64 = 15_000;
const HORIZON_LIMIT_MS: u64 = 10_000;
/// For nodes to record again, and for routes to settle, once every fault is over.
const RECOVERY_LIMIT_MS: u64 = 30_000;
const REPAIR_LIMIT_MS: u64 = 5_000;
const MAX_RECOVERIES: usize = 4;
const QUESTIONS_IN_TURMOIL: usize = 2;
const QUESTIONS_IN_CALM: usize = 10;
const QUESTIONS_ABOUT_LIES: usize = 12;
const QUESTIONS_ABOUT_WINDOWS: usize = 4;
/// From this seed on, questions about windows are asked in the turmoil too, and so again under later seals.
const FIRST_SEED_WITH_EARLY_WINDOWS: u64 = 20_000_000_000;

struct Run {
    world: World,
    rng: ChaCha8Rng,
    began: Time,
    /// The liars and their peers.
    suspects: Vec<NodeId>,
    questions: Vec<Question>,
    asked: Vec<Asked>,
    before_rollback: Vec<Asked>,
    /// What answers broke, by the history that was sealed when they were given.
    broken_at_the_time: Vec<Violation>,
    /// A liar may allow no copy of its log and then lose its disk, so its log is read as it grows.
    logs: Vec<SealedLog>,
}

pub(super) fn run(seed: u64, only: Option<Kind>, cuts: Cuts) -> Report {
    run_showing(seed, only, cuts, |_| {})
}

/// Shows the world once its faults are over, before the last questions.
pub(super) fn run_showing(
    seed: u64,
    only: Option<Kind>,
    cuts: Cuts,
    show: impl FnOnce(&World),
) -> Report {
    play(seed, only, |run| {
        show(&run.world);
        run.ask_in_calm();
        run.ask_about_lies(&mut seeded(seed, "aimed questions", 0));
        run.ask_about_bursts();
        run.ask_in_haste(cuts, &mut seeded(seed, "cuts", 0));
        run.ask_about_windows(&mut seeded(seed, "windows", 0));
    })
}

#[cfg(test)]
pub(super) fn run_asking_about_windows(seed: u64) -> Report {
    play(seed, None, |run| run.ask_about_windows(&mut seeded(seed, "windows", 0)))
}

/// Beside each complete answer that names a liar, judges one under another seal that `doctor` has changed.
#[cfg(test)]
pub(super) fn run_doctoring(
    seed: u64,
    lie: Kind,
    doctor: fn(&mut inquest_check::Answer),
) -> Report {
    play(seed, Some(lie), |run| {
        run.ask_about_lies(&mut seeded(seed, "aimed questions", 0));
        let seal = run.seal().expect("there is a seal");
        let doctored = |Asked { number, question, verdict, .. }: &Asked| {
            let (mut answer, evidence) = (verdict.answer.clone(), verdict.evidence.clone());
            (answer.complete && answer.names_a_liar()).then(|| doctor(&mut answer))?;
            let verdict = inquest_check::Verdict { answer, evidence };
            let mut asked = Asked::new(*number, question, &seal, verdict);
            asked.sealed.values_mut().take(1).for_each(|end| *end -= 1);
            Some(asked)
        };
        run.asked.extend(Vec::from_iter(run.asked.iter().filter_map(doctored)));
    })
}

/// Asks why a route is missing, over short windows in which it changed somewhere.
#[cfg(test)]
pub(super) fn run_asking_why_not(seed: u64, count: usize) -> Report {
    play(seed, None, |run| {
        let (seal, rng) = (run.seal().expect("there is a seal"), &mut seeded(seed, "windows", 0));
        for _ in 0..count {
            let window = asking::window(&run.world, &seal, run.began, rng);
            let kinds = window.iter().flat_map(asking::every_kind);
            for question in kinds.filter(|it| matches!(it.subject, Subject::WhyNot { .. })) {
                let scope = question.scope;
                let scope = inquest_check::Scope { from: scope.to.minus_ms(100), ..scope };
                run.questions.push(Question { scope, ..question });
                run.ask(&seal, run.questions.len() - 1, &[], true);
            }
        }
    })
}

/// `ask` puts the last questions, once the faults are over.
fn play(seed: u64, only: Option<Kind>, ask: impl FnOnce(&mut Run)) -> Report {
    // A run about one kind of lie keeps to simple faults, under which the lie is told more often.
    let plan = Plan::draw(&mut seeded(seed, "plan", 0), only.is_none()).with_absences(seed, only);
    play_plan(seed, plan.with_rollback(seed), only, ask)
}

fn play_plan(seed: u64, plan: Plan, only: Option<Kind>, ask: impl FnOnce(&mut Run)) -> Report {
    let mut world = setup::world(seed, &plan);
    let (kind, placement) =
        setup::compromise(&mut world, &plan, only, &mut seeded(seed, "liars", 0)).unzip();
    let neighbours = plan.topology.neighbours();
    let liars = world.nodes().filter(|&node| world.is_liar(node));
    let around = |liar: NodeId| {
        neighbours[liar.index()].iter().flat_map(move |&(peer, _)| [liar, node_id(peer)])
    };
    let suspects = liars.flat_map(around).collect();
    let (rng, began) = (seeded(seed, "questions", 0), world.now);
    let logs = world.nodes().map(|_| SealedLog::default()).collect();
    let (questions, asked, before_rollback, broken_at_the_time) = Default::default();
    let mut run = Run {
        world,
        rng,
        began,
        suspects,
        questions,
        asked,
        before_rollback,
        broken_at_the_time,
        logs,
    };

    tracing::debug!(
        "liars: {:?}",
        run.world.nodes().filter(|&node| run.world.is_liar(node)).collect::<Vec<_>>()
    );
    run.world.heal();
    run.expect(START_LIMIT_MS, "every node to start recording", |world| {
        world.nodes().all(|node| world.is_recording(node))
    });
    run.began = run.world.now;
    let mut luck = Luck::new(kind, &plan);
    for (time, action) in &plan.timeline {
        luck.run_until(&mut run.world, run.began.plus_ms(*time));
        tracing::debug!("{}: {action:?}", run.world.now);
        match action {
            Action::Ask => run.ask_in_turmoil(&plan, seed >= FIRST_SEED_WITH_EARLY_WINDOWS),
            action => run.world.act(action.clone()),
        }
    }
    run.attend();
    let healed = run.world.now;
    run.settle(&plan, kind);
    run.set_lost_history_aside();
    ask(&mut run);
    Report { placement, ..run.judge(seed, kind, healed) }
}

/// Whether only liars hold a log, since its correct witnesses were replaced while their disks were full.
fn awaits_full_witness(world: &World, plan: &Plan, owner: NodeId) -> bool {
    let seal = world.history.latest_seal().filter(|seal| !seal.is_overdue(owner));
    let Some(row) = seal.and_then(|seal| seal.row(owner)) else { return false };
    let was_full = |node| {
        plan.timeline.iter().any(|(_, it)| matches!(*it, Action::FillDisk(full, _) if full == node))
    };
    let mut usual = world.cluster.rosters().duties().witness_line(owner).take(COPIES);
    row.holders.iter().take(COPIES).chain([&owner]).all(|&node| world.is_liar(node))
        && usual.any(|witness| !world.is_liar(witness) && was_full(witness))
}

/// `logs` are those that have been read so far.
fn truth<'a>(world: &'a World, seal: &Certified, mut logs: Vec<SealedLog>) -> Truth<'a> {
    world.nodes().for_each(|node| logs[node.index()].extend_from(world, seal, node));
    let liars = world.nodes().filter(|&node| world.is_liar(node)).collect();
    Truth::new(&world.cluster, logs, &world.history.wire, liars)
}

impl Run {
    fn expect(&mut self, limit_ms: u64, what: &str, done: impl Fn(&World) -> bool) {
        if !self.world.run_while_waiting(limit_ms, done) {
            let hosts = self.world.hosts.iter().filter(|host| !self.world.is_recording(host.me));
            let waits = hosts.map(|host| match &host.process {
                Some(process) => {
                    format!("; r-{} waits for {:?}", host.me.0, process.status.waiting_for)
                }
                None => format!("; r-{} cannot start", host.me.0),
            });
            let stall = format!("waited {limit_ms} ms for {what}{}", waits.collect::<String>());
            self.world.history.stalls.push(stall);
        }
    }

    /// After a rollback, an operator starts every node, and recovers again for as long as `status` says to.
    fn attend(&mut self) {
        if self.world.history.survivors.is_empty() {
            return;
        }
        for _ in 0..MAX_RECOVERIES {
            self.world.heal();
            self.world.run_until(self.world.now.plus_ms(HORIZON_LIMIT_MS));
            self.world.give_up_on_lying_keepers();
            self.world.accept_lost_blocks();
            if self.world.history.restored.is_empty() && !self.world.needs_recovery() {
                return;
            }
            self.world.act(Action::Recover);
        }
        self.world.history.stalls.push("`status` keeps asking for a recovery".to_owned());
    }

    /// A rollback may take away the history that the answers are about, so before one they are judged at once.
    fn ask_in_turmoil(&mut self, plan: &Plan, about_windows: bool) {
        let earlier = self.asked.len();
        self.ask_anew(QUESTIONS_IN_TURMOIL, false);
        if about_windows {
            self.ask_about_windows_early();
        }
        let has_rollback =
            plan.timeline.iter().any(|(_, it)| matches!(it, Action::RestoreQuorum(_)));
        let (world, Some(seal)) = (&self.world, self.seal().filter(|_| has_rollback)) else {
            return;
        };
        let logs = world.nodes().map(|_| SealedLog::default()).collect();
        let truth = truth(world, &seal, logs);
        let answers = Answers::new(&truth, &world.history.damaged, &self.asked[earlier..]);
        let mut broken = answers.violations();
        // Offline, such a seal is refused before any page is read, since thieves of the old keys could have made it.
        if !seal.seal().has_correct_signer(world.cluster.rosters()) {
            broken.retain(|it| it.kind != "gives another answer offline");
        }
        self.broken_at_the_time.append(&mut broken);
    }

    /// What is sealed at the end cannot judge answers from a history that was lost.
    fn set_lost_history_aside(&mut self) {
        let Some(seal) = self.seal().filter(|_| !self.world.history.survivors.is_empty()) else {
            return;
        };
        let doubts = self.world.cluster.rosters().doubts();
        if self.world.nodes().any(|node| lost_spans(node, doubts, &seal).next().is_some()) {
            self.before_rollback = std::mem::take(&mut self.asked);
            self.logs.fill_with(SealedLog::default);
        }
    }

    /// Heals, and demands progress.
    fn settle(&mut self, plan: &Plan, kind: Option<Kind>) {
        self.world.heal();
        let healed = self.world.now;
        self.expect(HORIZON_LIMIT_MS, "the horizon to come back", |world| {
            world
                .history
                .latest_seal()
                .is_some_and(|seal| seal.horizon().plus_ms(HORIZON_LIMIT_MS / 2) >= healed)
        });
        self.world.heal();
        self.expect(RECOVERY_LIMIT_MS, "every correct node to record again", |world| {
            world.correct_nodes().all(|node| world.is_recording(node))
        });
        if kind.is_none_or(convergence::leaves_log_alone) {
            self.expect(RECOVERY_LIMIT_MS, "routes to equal the oracle's", |world| {
                convergence::holds(world, plan)
            });
            self.expect(RECOVERY_LIMIT_MS, "a witness that was full to be taken back", |world| {
                world.nodes().all(|owner| !awaits_full_witness(world, plan, owner))
            });
        }
        let settled = self.world.now;
        self.expect(HORIZON_LIMIT_MS, "every correct node's log to be sealed", |world| {
            let Some(seal) = world.history.latest_seal().filter(|seal| seal.horizon() >= settled)
            else {
                return false;
            };
            world.correct_nodes().all(|node| !seal.is_overdue(node))
        });
    }

    fn seal(&self) -> Option<Certified> {
        self.world.history.latest_seal().filter(|_| !self.world.history.is_rolled_back).cloned()
    }

    fn ask_anew(&mut self, count: usize, calm: bool) {
        let Some(seal) = self.seal() else { return };
        for liar in self.world.nodes().filter(|&node| self.world.is_liar(node)) {
            self.logs[liar.index()].extend_from(&self.world, &seal, liar);
        }
        for _ in 0..count {
            if let Some(question) =
                asking::draw(&self.world, &seal, &self.suspects, self.began, &mut self.rng)
            {
                self.questions.push(question);
                self.ask(&seal, self.questions.len() - 1, &[], calm);
            }
        }
    }

    /// Repeats the earlier questions, asks new ones, and asks those again with nodes out of reach.
    fn ask_in_calm(&mut self) {
        let Some(seal) = self.seal() else { return };
        let earlier = self.questions.len();
        self.ask_anew(QUESTIONS_IN_CALM, true);
        for number in 0..self.questions.len() {
            let share = if number < earlier { 0.0 } else { self.rng.random_range(0.1..0.8) };
            let unreachable: Vec<_> =
                self.world.nodes().filter(|_| self.rng.random_bool(share)).collect();
            self.ask(&seal, number, &unreachable, unreachable.is_empty());
            self.ask_again(&seal, number);
        }
    }

    /// Asks about what liars logged just after they lied.
    fn ask_about_lies(&mut self, rng: &mut ChaCha8Rng) {
        let Some(seal) = self.seal() else { return };
        for _ in 0..QUESTIONS_ABOUT_LIES {
            if let Some(question) = asking::aim(&self.world, &seal, &self.logs, rng) {
                self.questions.push(question);
                self.ask(&seal, self.questions.len() - 1, &[], true);
                self.ask_again(&seal, self.questions.len() - 1);
            }
        }
    }

    /// Asks each question about a last change again: about its burst, or why it was late.
    fn ask_about_bursts(&mut self) {
        let Some(seal) = self.seal() else { return };
        for (number, Question { subject, scope }) in self.questions.clone().into_iter().enumerate()
        {
            let Subject::Why { node, pattern, .. } = subject else { continue };
            let subject = if number % 4 == 3 {
                Subject::WhyLate { node, pattern }
            } else {
                Subject::Burst { node, pattern }
            };
            self.ask_in_all_ways(&seal, Question { subject, scope });
        }
    }

    fn ask_about_windows(&mut self, rng: &mut ChaCha8Rng) {
        let Some(seal) = self.seal() else { return };
        for _ in 0..QUESTIONS_ABOUT_WINDOWS {
            if let Some(question) = asking::window(&self.world, &seal, self.began, rng) {
                self.ask_in_all_ways(&seal, question);
            }
        }
    }

    /// Each is asked as a `why`, and with one other verb.
    fn ask_about_windows_early(&mut self) {
        let Some(seal) = self.seal() else { return };
        for _ in 0..QUESTIONS_ABOUT_WINDOWS {
            let why = asking::window(&self.world, &seal, self.began, &mut self.rng);
            let kinds = why.as_ref().map(asking::every_kind).unwrap_or_default();
            for question in why.into_iter().chain(kinds.choose(&mut self.rng).cloned()) {
                self.questions.push(question);
                self.ask(&seal, self.questions.len() - 1, &[], false);
            }
        }
    }

    /// With every node in reach, with some out of it, and with what is known of the liars.
    fn ask_in_all_ways(&mut self, seal: &Certified, question: Question) {
        self.questions.push(question);
        let (number, some) = (self.questions.len() - 1, self.some_nodes());
        self.ask(seal, number, &[], true);
        self.ask(seal, number, &some, some.is_empty());
        self.ask_again(seal, number);
    }

    /// Takes the question that showed most lies, asks it with every verb, and cuts each short.
    fn ask_in_haste(&mut self, cuts: Cuts, rng: &mut ChaCha8Rng) {
        let worst = |is_such: fn(&Subject) -> bool| {
            let such = self.asked.iter().filter(|asked| is_such(&asked.question.subject));
            such.max_by_key(|asked| asked.faulty_vertices()).map(|asked| asked.question.clone())
        };
        let of_tuple = worst(|it| matches!(it.about(), (Some(_), Some(_))));
        let of_event = worst(|it| matches!(it, Subject::Event { .. }));
        let Some(seal) = self.seal() else { return };
        let questions = of_tuple.iter().flat_map(asking::every_kind).chain(of_event);
        for question in questions.collect::<Vec<_>>().choose_multiple(rng, cuts.questions).cloned()
        {
            let number = self.questions.len();
            self.questions.push(question);
            self.ask(&seal, number, &[], false);
            let (world, question) = (&self.world, (number, &self.questions[number]));
            let reply = |source, request: &_| asking::reply(world, source, request);
            self.asked.extend(cuts.ask(&world.cluster, &seal, question, reply, rng));
        }
    }

    fn some_nodes(&mut self) -> Vec<NodeId> {
        let share = self.rng.random_range(0.1..0.8);
        self.world.nodes().filter(|_| self.rng.random_bool(share)).collect()
    }

    /// A liar may tell another story, or none. Its witnesses then answer for it. And an asker may
    /// have evidence against it already.
    fn ask_again(&mut self, seal: &Certified, number: usize) {
        let liars: Vec<_> = self.world.nodes().filter(|&node| self.world.is_liar(node)).collect();
        let names: Vec<_> =
            liars.iter().map(|&liar| self.world.cluster.roster().name(liar)).collect();
        let earlier = self.asked.iter().filter(|asked| asked.number == number);
        let mut vertices = earlier.flat_map(|asked| &asked.verdict.answer.vertices);
        if vertices.any(|vertex| names.contains(&vertex.node)) {
            self.ask(seal, number, &[], true);
            self.ask(seal, number, &liars, false);
            self.asked.extend(asking::ask_knowing(
                &self.world,
                seal,
                number,
                &self.questions[number],
            ));
        }
    }

    /// A flipped bit is a fault that goes on until a read meets it. If that is in a log's only
    /// correct copy, the question is asked again once the block has had time to be fetched anew.
    fn ask(&mut self, seal: &Certified, number: usize, unreachable: &[NodeId], calm: bool) {
        let question = &self.questions[number];
        let ask = |world: &World| asking::ask(world, seal, number, question, unreachable, calm);
        let known = self.world.damaged_sole_copies();
        let mut asked = ask(&self.world);
        if calm && self.world.damaged_sole_copies() > known {
            self.asked.extend(asked.map(|asked| Asked { calm: false, ..asked }));
            self.world.run_while_waiting(REPAIR_LIMIT_MS, |world| world.damaged_sole_copies() == 0);
            asked = ask(&self.world);
        }
        self.asked.extend(asked);
    }

    /// Lets the time run out that witnesses have to prove the lies told so far.
    fn await_witnesses(&mut self) {
        let has_lied = |host: &&Host| {
            host.liar.iter().flat_map(|liar| &liar.lives).any(|life| !life.told().is_empty())
        };
        let liars: Vec<_> = self.world.hosts.iter().filter(has_lied).map(|host| host.me).collect();
        self.world.run_while_waiting(EXPOSURE_LIMIT_MS, |world| {
            let published = &world.history.published;
            liars.iter().all(|&liar| published.iter().any(|(.., it)| it.accused() == liar))
        });
    }

    fn judge(mut self, seed: u64, kind: Option<Kind>, healed: Time) -> Report {
        let mut report = Report { seed, kind, nodes: self.world.hosts.len(), ..Report::default() };
        let Some(seal) = self.seal() else {
            report.violations.push(Violation::of_the_fleet("progress", "there never was a seal"));
            return report;
        };
        if kind.is_some_and(Kind::shows_in_replay) {
            self.await_witnesses();
        }
        let truth = truth(&self.world, &seal, self.logs);
        if tracing::enabled!(tracing::Level::DEBUG) {
            truth.trace();
            for Row { head, holders, .. } in seal.rows() {
                tracing::debug!(
                    "r-{} is sealed to {}, at {holders:?}",
                    head.signer.0,
                    head.body.closed
                );
            }
        }
        let case = Case::new(&self.world, &seal, &truth, &self.asked, healed);
        report.violations = case.violations(&self.before_rollback);
        self.broken_at_the_time.retain(|it| !report.violations.contains(it));
        report.violations.append(&mut self.broken_at_the_time);
        report.tally = case.tally();
        let digests: Vec<_> = self.asked.iter().map(|asked| &asked.verdict.answer.digest).collect();
        report.trace = Hash::of_value("run", &(seal.seal().header.hash(), self.world.now, digests));
        report
    }
}
