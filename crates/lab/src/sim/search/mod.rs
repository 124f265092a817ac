//! The exhaustive search: a few steps on four nodes, with every edit, and every pair of edits, that
//! one liar can make to its records, its index and what it signs.
//!
//! Each case is staged, questioned, and judged by the simulator's ground truth.

mod edits;
mod questions;
mod replies;
mod scripts;
mod stage;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::str::FromStr;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::Unlisted;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::Serialize;

use self::edits::Edits;
use self::replies::Replies;
use self::scripts::{SCRIPTS, Script};
use self::stage::{LIAR, Stage};
use super::cuts::Cuts;
use super::promises::Answers;
use super::truth::{SealedLog, Truth};
use super::{Violation, on_every_core};

/// A script, and the chances that the liar takes in it. Written as `cut:12,40`, or as `cut:12,40/2`
/// with the number of the way in which it hides records from directories.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Case {
    script: usize,
    edits: Vec<usize>,
    unlisted: Option<Unlisted>,
}

#[derive(Debug, Default, Serialize)]
pub struct Findings {
    pub cases: u64,
    pub answers: u64,
    /// Cases in which an answer showed something false, marked or not.
    pub touched: u64,
    pub named: u64,
    /// Cases that broke a promise.
    pub broken: u64,
    pub by_violation: BTreeMap<String, Instances>,
}

#[derive(Debug, Default, Serialize)]
pub struct Instances {
    pub cases: u64,
    /// One case in words for each list of edits, apart from where they were made.
    pub examples: BTreeMap<String, String>,
}

/// The most examples that are printed for one kind of violation.
const MAX_LISTED: usize = 6;

/// Tries each case with up to `most` edits. After an edit to the log, only the next `reach` chances count.
pub fn search(most: usize, reach: usize) -> Findings {
    search_cutting(most, reach, Cuts::NONE)
}

pub(super) fn search_cutting(most: usize, reach: usize, cuts: Cuts) -> Findings {
    let findings = Mutex::default();
    let clusters = SCRIPTS.each_ref().map(stage::cluster);
    let ways = [None].into_iter().chain(Unlisted::ALL.map(Some));
    let first = |(script, unlisted)| Case { script, edits: Vec::new(), unlisted };
    let mut cases: Vec<_> = (0..SCRIPTS.len()).cartesian_product(ways).map(first).collect();
    while !cases.is_empty() {
        let next = Mutex::new(Vec::new());
        on_every_core(cases.len() as u64, |index| {
            let case = &cases[index as usize];
            let chances = case.judge(&clusters[case.script], cuts, &findings);
            let first = case.edits.last().map_or(0, |last| last + 1);
            let later =
                (first..chances).take(if first <= Replies::ALL.len() { usize::MAX } else { reach });
            let longer =
                later.map(|edit| Case { edits: [&case.edits[..], &[edit]].concat(), ..*case });
            next.lock().extend(longer.filter(|case| case.edits.len() <= most));
        });
        cases = next.into_inner();
        cases.sort_unstable();
    }
    findings.into_inner()
}

impl Case {
    pub fn run(&self) -> Findings {
        self.run_cutting(Cuts::NONE)
    }

    pub(super) fn run_cutting(&self, cuts: Cuts) -> Findings {
        let findings = Mutex::default();
        self.judge(&stage::cluster(&SCRIPTS[self.script]), cuts, &findings);
        findings.into_inner()
    }

    /// Returns how many chances the liar had.
    fn judge(&self, cluster: &Arc<Cluster>, cuts: Cuts, findings: &Mutex<Findings>) -> usize {
        let script = &SCRIPTS[self.script];
        let mut edits = Edits::of(&self.edits);
        edits.unlisted = self.unlisted;
        let stage = Stage::play(cluster, script, edits);
        if self.unlisted.is_some() && !stage.edits.has_hidden {
            return stage.edits.chances;
        }
        let judged = catch_unwind(AssertUnwindSafe(|| judge(&stage, script, cuts)));
        let (violations, [answers, touched, named]) = judged.unwrap_or_else(|_| {
            (vec![Violation::of_the_fleet("progress", "the asker panicked")], [0; 3])
        });
        let findings = &mut *findings.lock();
        findings.cases += 1;
        findings.answers += answers;
        findings.touched += touched;
        findings.named += named;
        findings.broken += u64::from(!violations.is_empty());
        let made = stage.edits.made.join("; ");
        for violation in violations.iter().unique_by(|violation| violation.heading()) {
            let instances = findings.by_violation.entry(violation.heading()).or_default();
            let kind = format!("{} {}", self.edits.len(), made.replace(char::is_numeric, ""));
            instances.cases += 1;
            instances
                .examples
                .entry(kind)
                .or_insert(format!("{self} ({made}): {}", violation.detail));
        }
        stage.edits.chances
    }
}

/// The violations, the number of answers, and whether the liar was touched and named.
fn judge(stage: &Stage, script: &Script, cuts: Cuts) -> (Vec<Violation>, [u64; 3]) {
    let asked = questions::ask_all(stage, script, cuts);
    let read = |(me, node): (_, &stage::Node)| {
        let mut log = SealedLog::default();
        log.extend(&node.packer.head(), &node.pages, me == LIAR);
        log
    };
    let logs = stage::nodes().zip(&stage.nodes).map(read).collect();
    let truth = Truth::new(&stage.cluster, logs, &stage.wire, BTreeSet::from([LIAR]));
    if tracing::enabled!(tracing::Level::DEBUG) {
        truth.trace();
    }
    let damaged = BTreeSet::new();
    let answers = Answers::new(&truth, &damaged, &asked);
    let mut violations = answers.violations();
    if stage.edits.made.is_empty() {
        violations.extend(answers.unclean());
        let departures = stage::nodes().filter_map(|node| truth.comparison(node).first_departure());
        violations.extend(
            departures.map(|it| Violation::of_the_fleet("correct nodes obey the rules", it)),
        );
    }
    (violations, [asked.len(), answers.touched().len(), answers.named().len()].map(|it| it as u64))
}

impl FromStr for Case {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (text, way) = text.split_once('/').unwrap_or((text, ""));
        let unlisted = way.parse().ok().and_then(|way: usize| Unlisted::ALL.get(way).copied());
        let (name, edits) = text.split_once(':').unwrap_or((text, ""));
        let script = SCRIPTS.iter().position(|script| script.name == name);
        let edits = edits.split_terminator(',').map(|edit| edit.parse().ok()).collect();
        let case = script.zip(edits).filter(|_| way.is_empty() || unlisted.is_some());
        case.map(|(script, edits)| Self { script, edits, unlisted }).ok_or_else(|| {
            let names = SCRIPTS.iter().map(|script| script.name).join(", ");
            format!("give a script and the numbers of its edits, as in cut:12,40; the scripts are {names}")
        })
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", SCRIPTS[self.script].name, self.edits.iter().join(","))?;
        self.unlisted.map_or(Ok(()), |way| write!(f, "/{}", way as usize))
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, Instances { cases, examples }) in &self.by_violation {
            writeln!(f, "{cases:>6} {kind}")?;
            examples
                .values()
                .take(MAX_LISTED)
                .try_for_each(|it| writeln!(f, "       BROKEN {it}"))?;
        }
        let Self { cases, answers, touched, named, .. } = self;
        write!(
            f,
            "{cases} cases and {answers} answers checked; the liar was touched in {touched} and named in {named}: "
        )?;
        match self.broken {
            0 => write!(f, "every promise held"),
            count => write!(f, "{count} cases broke a promise"),
        }
    }
}
