//! Many runs, added up.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use super::{Report, Violation};

/// The most broken runs that are printed.
const MAX_LISTED: usize = 40;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub total: Tally,
    /// By the name of the lie; `none` for runs without liars.
    pub by_lie: BTreeMap<&'static str, Tally>,
    /// How many runs had their liars in each placement.
    pub by_placement: BTreeMap<&'static str, u64>,
    /// For each way of breaking a promise, how many runs did so, by lie.
    pub by_violation: BTreeMap<String, BTreeMap<&'static str, u64>>,
    /// The runs that broke a promise, by seed.
    pub broken: Vec<Report>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub runs: u64,
    /// Single lies that were told.
    pub lies: u64,
    /// Nodes that told at least one.
    pub liars: u64,
    /// Liars of which an answer showed something false, by the ground truth.
    pub touched: u64,
    /// Liars that an answer named, with evidence.
    pub named: u64,
    /// Liars that a witness or a notary proved unasked.
    pub exposed: u64,
    pub answers: u64,
    pub complete: u64,
    pub vertices: u64,
    pub confirmed_writes: u64,
}

impl Summary {
    pub(super) fn add(&mut self, report: Report) {
        self.total.add(&report.tally);
        self.by_lie.entry(lie_of(&report)).or_default().add(&report.tally);
        if let Some(placement) = report.placement {
            *self.by_placement.entry(placement.name()).or_default() += 1;
        }
        for kind in report.violations.iter().map(Violation::heading).collect::<BTreeSet<_>>() {
            *self.by_violation.entry(kind).or_default().entry(lie_of(&report)).or_default() += 1;
        }
        if !report.violations.is_empty() {
            self.broken
                .insert(self.broken.partition_point(|other| other.seed < report.seed), report);
        }
    }
}

impl Tally {
    fn add(&mut self, other: &Self) {
        self.runs += other.runs;
        self.lies += other.lies;
        self.liars += other.liars;
        self.touched += other.touched;
        self.named += other.named;
        self.exposed += other.exposed;
        self.answers += other.answers;
        self.complete += other.complete;
        self.vertices += other.vertices;
        self.confirmed_writes += other.confirmed_writes;
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let titles =
            ["runs", "lies told", "liars", "touched", "named", "exposed", "answers", "complete"];
        writeln!(f, "{:<17}{}", "lie", titles.map(|title| format!("{title:>10}")).concat())?;
        for (lie, t) in self.by_lie.iter().chain([(&"all", &self.total)]) {
            let figures =
                [t.runs, t.lies, t.liars, t.touched, t.named, t.exposed, t.answers, t.complete];
            writeln!(f, "{lie:<17}{}", figures.map(|figure| format!("{figure:>10}")).concat())?;
        }
        let placements = self.by_placement.iter().map(|(name, runs)| format!(" {name} {runs}"));
        writeln!(f, "runs by placement:{}", placements.collect::<Vec<_>>().join(","))?;
        for report in self.broken.iter().take(MAX_LISTED) {
            for violation in
                report.violations.iter().take(if self.broken.len() == 1 { MAX_LISTED } else { 1 })
            {
                let (seed, lie) = (report.seed, lie_of(report));
                writeln!(
                    f,
                    "BROKEN seed {seed}, lie {lie}: {}: {}",
                    violation.promise, violation.detail
                )?;
            }
        }
        for (kind, by_lie) in &self.by_violation {
            let counts: Vec<_> = by_lie.iter().map(|(lie, runs)| format!("{lie} {runs}")).collect();
            writeln!(f, "{:>6} {kind} ({})", by_lie.values().sum::<u64>(), counts.join(", "))?;
        }
        let Tally { runs, vertices, confirmed_writes, .. } = self.total;
        write!(
            f,
            "{runs} runs, {vertices} vertices and {confirmed_writes} confirmed writes checked: "
        )?;
        match self.broken.len() {
            0 => write!(f, "every promise held"),
            count => write!(f, "{count} runs broke a promise"),
        }
    }
}

fn lie_of(report: &Report) -> &'static str {
    report.kind.map_or("none", |kind| kind.name())
}
