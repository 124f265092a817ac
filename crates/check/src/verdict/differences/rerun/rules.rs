//! Which rules a node runs in a rerun. Each node's upgrade is a change that can be undone.

use inquest_roster::NodeId;
use inquest_rules::{Pattern, Program};
use itertools::Itertools;

use super::{Change, Keys, Rerun, Run, Set, Unfit};
use crate::TrailQuery;
use crate::queries::{TrailFinding, Upgrade, Upgrades};

impl<'w> Rerun<'_, 'w> {
    /// Programs that have no loop can make one together.
    pub fn is_layered(&mut self, keys: &Pattern) -> bool {
        let is_layered = || !Program::is_recursive_among(&self.programs, keys.table());
        *self.layered.entry(keys.table()).or_insert_with(is_layered)
    }

    /// The patterns that `of` gives for any of the programs that a node was under.
    pub fn under_any_rules(
        &mut self,
        node: NodeId,
        of: impl Fn(&Program) -> Vec<Pattern>,
    ) -> Result<Vec<Pattern>, Unfit> {
        let (first, later) = self.upgrades(node)?;
        let programs = later.into_iter().map(|it| it.1).chain([first]);
        Ok(programs.flat_map(of).sorted().dedup().collect())
    }

    /// The rules for some keys in a run, with the changes that were looked at to get them.
    pub(super) fn rules_for(&mut self, keys: &Keys, run: Run) -> Result<(&'w Program, Set), Unfit> {
        let (first, later) = self.upgrades(keys.0)?;
        let undone = match run {
            _ if later.iter().all(|it| it.1.derives_alike(first, keys.1.table())) => {
                return Ok((first, 0));
            }
            Run::First => return Ok((first, 0)),
            Run::Last => return Ok((later.last().map_or(first, |it| it.1), 0)),
            Run::Without(undone) => undone,
        };
        let (mut in_force, mut looked_at) = (first, 0);
        for (&Upgrade { position, time, .. }, program) in later {
            let (place, read_as) = (Some((keys.0, position.ok_or(Unfit::Unlike)?)), keys.clone());
            let (is_undoing, is_choice) = (std::ptr::eq(program, first), false);
            let bit = self.bit(Change {
                place,
                time,
                is_undoing,
                is_choice,
                earlier: looked_at,
                read_as,
            })?;
            looked_at |= bit;
            if bit & undone == 0 {
                in_force = program;
            }
        }
        Ok((in_force, looked_at))
    }

    /// A node's first rules, and each later program. One that is new to the rerun is noted, and
    /// spoils this attempt.
    fn upgrades(&mut self, node: NodeId) -> Result<(&'w Program, Vec<Upgraded<'w>>), Unfit> {
        let cluster = self.graph.cluster;
        if cluster.only_program().is_some() {
            return Ok((self.programs[0], Vec::new()));
        }
        let Some(TrailFinding::Upgrades(Upgrades { first, later })) =
            self.finding(node, TrailQuery::Upgrades(self.period))?
        else {
            return Ok((self.programs[0], Vec::new()));
        };
        let program = |version| cluster.program(version).map(|it| &**it).ok_or(Unfit::Unlike);
        let later = later.iter().map(|it| Ok((it, program(it.version)?)));
        let (first, later): (_, Vec<_>) = (program(*first)?, later.try_collect()?);
        let mut programs = later.iter().map(|it| it.1).chain([first]);
        match programs.find(|&it| !self.programs.iter().any(|&known| std::ptr::eq(known, it))) {
            Some(new) => {
                self.new_program = self.new_program.or(Some(new));
                Err(Unfit::Unlike)
            }
            None => Ok((first, later)),
        }
    }
}

type Upgraded<'w> = (&'w Upgrade, &'w Program);
