//! Asking on a schedule, and keeping score.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use inquest_check::{Answer, Question, Subject};
use inquest_net::{Client, ClientOptions};
use inquest_query::Asker;
use inquest_query::screen::Screen;
use jiff::tz::TimeZone;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::figures::{Figures, ZEROS, quantile};
use super::gateway::Gateway;
use super::judge::{Breaches, Case, Truth, Verdict};
use crate::cluster::Lab;

/// An answer that takes longer than this counts as never given.
const PATIENCE: Duration = Duration::from_secs(120);
const MAX_COMPLAINTS: usize = 5;

/// How questions reach the cluster.
#[derive(Clone)]
pub enum Way {
    /// As through a gateway: in this process, over warm connections.
    Warm(Asker),
    /// A new `inquest` process each time.
    Cold(Lab),
    /// Over HTTP, to a gateway in a process of its own.
    Through(Gateway),
}

/// One question's fate.
pub struct Asked {
    pub wait_ms: f64,
    pub answer: Result<Answer>,
}

#[derive(Default)]
pub struct Score {
    /// Infinite for a wrong answer.
    waits_ms: Vec<f64>,
    verdicts: Vec<Verdict>,
    sizes: Vec<[f64; 4]>,
    pub breaches: Breaches,
}

/// `lab` through a client of its own, with a connection open to every node.
pub async fn warmed(lab: &Lab, round_trip_ms: u64) -> Result<Lab> {
    let options = ClientOptions { round_trip: Duration::from_millis(round_trip_ms) };
    let client = Client::with_options(lab.rosters.clone(), lab.dir.operator_key()?, options);
    let (through, patience) = (Lab { client, ..lab.clone() }, Duration::from_secs(5));
    lab.each(&lab.nodes(), |node| tokio::time::timeout(patience, through.status(node))).await;
    Ok(through)
}

impl Way {
    /// A new asker, which has the latest seal and no page.
    pub async fn fresh(lab: &Lab) -> Result<Self> {
        let asker = Asker::with_client(lab.client.clone(), lab.dir.operator_key()?)?;
        asker.seal().await?;
        Ok(Self::Warm(asker))
    }

    /// Asks one question every `gap`, whether or not earlier ones are done, and times each from
    /// when it was due.
    pub async fn on_schedule<'a>(
        &self,
        cases: impl IntoIterator<Item = &'a Case>,
        gap: Duration,
    ) -> Vec<Asked> {
        let (mut due, mut asking) = (Instant::now(), Vec::new());
        for case in cases {
            sleep_until(due).await;
            asking.push(tokio::spawn(self.clone().ask(case.question.clone(), due)));
            due += gap;
        }
        let crashed =
            |error| Asked { wait_ms: f64::INFINITY, answer: Err(anyhow::Error::new(error)) };
        let answers = futures::future::join_all(asking).await;
        answers.into_iter().map(|asked| asked.unwrap_or_else(crashed)).collect()
    }

    async fn ask(self, question: Question, due: Instant) -> Asked {
        let answer = async {
            match &self {
                Self::Warm(asker) => Ok(asker.ask(question).await?.answer),
                Self::Through(gateway) => Ok(gateway.remote.ask(&question).await?.0),
                Self::Cold(lab) => ask_command_line(lab, &question).await,
            }
        };
        let answer = timeout_at(due + PATIENCE, answer).await.context("no answer came");
        Asked { wait_ms: due.elapsed().as_secs_f64() * 1e3, answer: answer.flatten() }
    }
}

impl Score {
    pub fn of<'a>(
        truth: &Truth,
        cases: impl IntoIterator<Item = &'a Case>,
        answers: &[Asked],
    ) -> Self {
        let mut score = Self::default();
        for (case, asked) in cases.into_iter().zip(answers) {
            score.add(truth, case, asked);
        }
        score
    }

    pub fn count_breaches(&mut self, other: &Self) {
        self.breaches.iter_mut().zip(other.breaches).for_each(|(sum, count)| *sum += count);
    }

    pub fn wait_ms(&self, share: f64) -> f64 {
        quantile(&self.waits_ms, share)
    }

    pub fn add(&mut self, truth: &Truth, case: &Case, asked: &Asked) -> &Verdict {
        let (verdict, breaches) = match &asked.answer {
            Ok(answer) => {
                let stats = answer.stats;
                let sizes = [answer.vertices.len(), stats.nodes, stats.bytes as usize];
                let [vertices, nodes, bytes] = sizes.map(|size| size as f64);
                self.sizes.push([vertices, nodes, bytes, stats.round_trips.into()]);
                truth.judge(case, answer)
            }
            Err(error) => (Verdict::Wrong(format!("{error:#}")), Breaches::default()),
        };
        self.breaches.iter_mut().zip(breaches).for_each(|(sum, count)| *sum += count);
        if let Verdict::Wrong(reason) = &verdict {
            if self.wrong() < MAX_COMPLAINTS {
                let screen = |answer| Screen::new(answer, TimeZone::UTC).verdict();
                eprintln!(
                    "wrong: {reason}\n{}",
                    asked.answer.as_ref().map(screen).unwrap_or_default()
                );
            }
            self.waits_ms.push(f64::INFINITY);
        } else {
            self.waits_ms.push(asked.wait_ms);
        }
        self.verdicts.push(verdict);
        &self.verdicts[self.verdicts.len() - 1]
    }

    pub fn put_zeros(&self, figures: &mut Figures) {
        ZEROS.iter().zip(self.breaches).for_each(|(name, count)| figures.put(name, count));
    }

    pub fn put_verdicts(&self, prefix: &str, figures: &mut Figures) {
        let count = |wanted| self.verdicts.iter().filter(|&verdict| *verdict == wanted).count();
        figures.put(&format!("{prefix}questions"), self.verdicts.len());
        figures.put(&format!("{prefix}wrong"), self.wrong());
        figures.put(&format!("{prefix}ended_at_liar_or_outage"), count(Verdict::Stopped));
        figures.put(&format!("{prefix}diverted_by_liar"), count(Verdict::Diverted));
        let share = count(Verdict::Verified) as f64 / self.verdicts.len() as f64;
        figures.measure(&format!("{prefix}verified_cause_percent"), 100.0 * share);
    }

    pub fn put_answers(&self, prefix: &str, figures: &mut Figures) {
        for (index, name) in ["vertices", "nodes_read", "bytes", "round_trips"].iter().enumerate() {
            let sizes: Vec<_> = self.sizes.iter().map(|sizes| sizes[index]).collect();
            figures.put(&format!("{prefix}{name}_median"), quantile(&sizes, 0.5) as u64);
            figures.put(&format!("{prefix}{name}_most"), quantile(&sizes, 1.0) as u64);
        }
        self.put_verdicts(prefix, figures);
        figures.waits(prefix, &self.waits_ms);
    }

    pub fn wrong(&self) -> usize {
        self.verdicts.iter().filter(|verdict| matches!(verdict, Verdict::Wrong(_))).count()
    }
}

async fn ask_command_line(lab: &Lab, question: &Question) -> Result<Answer> {
    let Question { subject, scope } = question;
    let (Some(node), Some(pattern)) = subject.about() else { bail!("not an everyday question") };
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    command.args([
        subject.verb(),
        &lab.name(node),
        &lab.program.show_pattern(pattern, lab.roster()),
    ]);
    command.args(["--from", &scope.from.to_string(), "--to", &scope.to.to_string(), "--json"]);
    if let Subject::Why { change: Some(change), .. } = subject {
        command.arg("--change").args(serde_json::json!(change).as_str());
    }
    let output = command.arg("--dir").arg(lab.dir.path()).kill_on_drop(true).output().await?;
    serde_json::from_slice(&output.stdout)
        .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())
}
