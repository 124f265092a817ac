//! A recovery's plan, as an operator reads it.

use std::collections::BTreeSet;
use std::fmt;

use inquest_query::screen::printable;
use inquest_roster::{Doubt, Time};
use inquest_seal::recovery::Plan;
use serde::Serialize;

use super::tail::Tail;
use crate::admin::inventory::Inventories;
use crate::admin::survey::Survey;

/// How many doubts, and how many inputs of a tail, the text lists.
const LISTED: usize = 40;
/// No disk shows whether the seals ended, or only stopped coming to it.
const IF_SEALING_WENT_ON: &str = concat!(
    "        Sealing may have gone on while every surviving disk was down or cut off, so restored\n",
    "        logs are in doubt from then. If you know that it did not, give that time as `--stopped`.\n",
);

const IF_BRANCHES_ARE_KEPT: &str = concat!(
    "        `get` about that time will read it. The roster is then in format 4, which every node,\n",
    "        gateway and client needs release 0.5.0 or later to read.\n",
);

#[derive(Serialize)]
pub struct Report {
    /// The active nodes that did not answer.
    silent: Vec<String>,
    last_seal: Option<String>,
    #[serde(skip)]
    may_end_later: bool,
    /// The nodes whose disks say that they are empty or restored.
    marked: Vec<String>,
    /// Those in `--restored` that have no mark.
    unmarked: Vec<String>,
    /// From when every log is in doubt, if a second history may have been sealed.
    all_in_doubt_from: Option<String>,
    #[serde(skip)]
    lacks_backup_time: bool,
    era: String,
    /// Where the doubts end, if the nodes' clocks are behind.
    doubted_until: Option<String>,
    /// How many logs get no new doubt.
    whole: usize,
    /// Those that the roster does not have yet.
    doubts: Vec<NamedDoubt>,
    /// The nodes whose logs have another branch that is to stay readable.
    branches: BTreeSet<String>,
    /// The nodes whose release stands in the way of that.
    pub outdated: Vec<String>,
    untrusted: Vec<Tail>,
    trusted: Vec<Tail>,
}

#[derive(Serialize)]
struct NamedDoubt {
    node: String,
    from: String,
    until: String,
}

impl Report {
    pub fn of(plan: &Plan, tails: Vec<Tail>, survey: &Survey, found: &Inventories) -> Self {
        let (roster, earlier) = (survey.rosters.latest(), survey.rosters.doubts());
        let is_new = |it: &&Doubt| {
            !earlier
                .iter()
                .any(|old| old.node == it.node && old.from <= it.from && it.until <= old.until)
        };
        let new: BTreeSet<_> = plan.doubts.iter().filter(is_new).collect();
        let doubted: BTreeSet<_> = new.iter().map(|it| it.node).collect();
        let named = |it: &Doubt| NamedDoubt {
            node: roster.name(it.node),
            from: it.from.to_string(),
            until: it.until.to_string(),
        };
        let (trusted, untrusted) = tails.into_iter().partition(|it| it.is_trusted);
        let silent = roster.active().filter(|it| !found.answered.contains(it));
        Self {
            silent: silent.map(|node| roster.name(node)).collect(),
            last_seal: plan.last_seal.map(|time| time.to_string()),
            may_end_later: plan.may_end_later,
            marked: found.marked.iter().map(|&node| roster.name(node)).collect(),
            unmarked: plan.unmarked.iter().map(|&node| roster.name(node)).collect(),
            all_in_doubt_from: plan.forked_since.map(|time| time.to_string()),
            lacks_backup_time: plan.forked_since == Some(Time(0)),
            era: plan.era.time.to_string(),
            doubted_until: plan.doubted_until.map(|time| time.to_string()),
            whole: plan.logs.len().saturating_sub(doubted.len()),
            doubts: new.into_iter().map(named).collect(),
            branches: plan.branches.iter().map(|it| roster.name(it.node)).collect(),
            outdated: Vec::new(),
            untrusted,
            trusted,
        }
    }

    fn write_cost(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(from) = &self.all_in_doubt_from else {
            return match BTreeSet::from_iter(self.doubts.iter().map(|it| &it.node)).len() {
                0 => writeln!(f, "COST    no log gets a new gap"),
                doubted => writeln!(
                    f,
                    "COST    {doubted} of {} logs get a permanent gap, where they may lack writes",
                    doubted + self.whole
                ),
            };
        };
        let from = if self.lacks_backup_time { "its start" } else { from };
        writeln!(
            f,
            "COST    every log gets a permanent gap, from {from} until now. Answers about that"
        )?;
        writeln!(f, "        time still show the data, but are partial for good.")?;
        match self.unmarked.join(", ").as_str() {
            "" => writeln!(f, "        Notaries have gone back without `inquest restore`.")?,
            names => writeln!(
                f,
                "        These are not known to be marked by `inquest restore`: {names}."
            )?,
        }
        if self.lacks_backup_time {
            writeln!(
                f,
                "        To keep earlier times whole, give the oldest backup's time as `--backup`."
            )?;
        }
        Ok(())
    }

    /// Whether it doubts no log from an earlier time than `other` does, cuts no other log, and takes no other tail.
    pub fn is_within(&self, other: &Self) -> bool {
        self.doubts.iter().all(|it| {
            other.doubts.iter().any(|known| known.node == it.node && known.from <= it.from)
        }) && self
            .untrusted
            .iter()
            .all(|it| other.untrusted.iter().any(|known| known.node == it.node))
            && self.trusted.iter().all(|it| other.trusted.iter().any(|known| known.head == it.head))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_cost(f)?;
        if !self.marked.is_empty() {
            writeln!(f, "MARKED  {}", self.marked.join(", "))?;
        }
        if !self.silent.is_empty() {
            writeln!(f, "SILENT  {}; start any whose disk has survived", self.silent.join(", "))?;
        }
        match &self.last_seal {
            Some(time) => {
                writeln!(f, "SEALED  until {time}, as far as these nodes have seen")?;
                if self.may_end_later && !self.doubts.is_empty() {
                    f.write_str(IF_SEALING_WENT_ON)?;
                }
            }
            None => writeln!(f, "SEALED  nothing that these nodes can show")?,
        }
        writeln!(f, "ERA     from {}", self.era)?;
        if let Some(time) = self.doubted_until.as_ref().filter(|_| !self.doubts.is_empty()) {
            writeln!(
                f,
                "BEHIND  the nodes' clocks are behind, so lost writes may be dated up to {time}."
            )?;
            writeln!(
                f,
                "        Answers are partial until the cluster's time is past that. Correct the clocks."
            )?;
        }
        writeln!(f, "WHOLE   {} logs get no new gap", self.whole)?;
        for NamedDoubt { node, from, until } in self.doubts.iter().take(LISTED) {
            writeln!(f, "DOUBT   {node} may lack writes from {from} to {until}")?;
        }
        write_rest(f, self.doubts.len())?;
        if !self.branches.is_empty() {
            let names = Vec::from_iter(self.branches.iter().cloned()).join(", ");
            writeln!(f, "BRANCH  {names}: a surviving disk has a branch of the lost history")?;
            match self.outdated.join(", ").as_str() {
                "" => f.write_str(IF_BRANCHES_ARE_KEPT)?,
                old => writeln!(f, "        To read it, install this release on {old} first.")?,
            }
        }
        for tail in self.untrusted.iter().chain(&self.trusted) {
            let Tail { node, keeper, until, inputs, is_whole, is_trusted, .. } = tail;
            writeln!(
                f,
                "TAIL    {keeper} has blocks of {node} up to {until}, under a key that a thief may have"
            )?;
            for input in inputs.iter().take(LISTED) {
                writeln!(f, "          {}", printable(input))?;
            }
            write_rest(f, inputs.len())?;
            match (is_whole, inputs.is_empty()) {
                (false, _) => {
                    writeln!(f, "        Some of them were not read, and may have other inputs.")?
                }
                (true, true) => writeln!(f, "        They have no inputs.")?,
                (true, false) => {}
            }
            match is_trusted {
                true => writeln!(f, "        They are kept, as `--trust-tail {node}` says.")?,
                false => writeln!(f, "        To keep them, add `--trust-tail {node}`.")?,
            }
        }
        Ok(())
    }
}

fn write_rest(f: &mut fmt::Formatter<'_>, count: usize) -> fmt::Result {
    match count.saturating_sub(LISTED) {
        0 => Ok(()),
        more => writeln!(f, "        and {more} more, which --json lists"),
    }
}
