//! Whether a cure would work, by running the rules forward from it.
//!
//! On the way down, a condition on the values of a missing tuple has to be taken to pass. On the way
//! back up, those values are known.

use std::convert::Infallible;

use foldhash::HashMap;
use inquest_proof::Id;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Facts, Obstacle, Pattern, Tuple};
use itertools::Itertools;

use super::Reason;
use super::cures::{Goal, Way};
use crate::graph::Graph;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Rehearsal {
    Gives(Tuple),
    Fails,
    /// It takes a value that no log has, or something that the rules did not read.
    Unknown,
}

/// The position of a tuple that would only come.
const SUPPOSED: Position = Position::MAX - 1;

type Row = (Position, Tuple);

struct Rows(Vec<Row>);

impl Graph<'_> {
    /// `cure` has each way after those that it needs.
    pub(super) fn rehearse(&mut self, cure: &[&Way]) -> Rehearsal {
        let (mut results, mut last) = (HashMap::default(), Rehearsal::Unknown);
        for way in cure {
            last = self.rehearse_way(way, &results).unwrap_or(Rehearsal::Unknown);
            if last == Rehearsal::Fails {
                break;
            }
            results.insert(way.goal, last.clone());
        }
        last
    }

    fn rehearse_way(&mut self, way: &Way, results: &HashMap<Goal, Rehearsal>) -> Option<Rehearsal> {
        let at = way.goal.vertex()?;
        let Id::Absent(node, pattern) = self.vertices[at].id.clone() else { return None };
        let (mut gone, mut come) = (Vec::new(), Vec::new());
        for (goal, _) in &way.needs {
            match (&self.vertices[goal.vertex()?].id, results.get(goal)?) {
                (Id::Still(_, keys), _) => gone.push((**keys).clone()),
                (Id::Absent(holder, _), Rehearsal::Gives(tuple)) if *holder != node => {
                    return way
                        .leaves
                        .is_empty()
                        .then(|| Rehearsal::Gives(tuple.mirrored(*holder)));
                }
                (_, Rehearsal::Gives(tuple)) => come.push((SUPPOSED, tuple.clone())),
                _ => return None,
            }
        }
        let names = self.cluster.latest_program();
        for &(reason, leaf) in &way.leaves {
            match reason {
                Reason::Withdrawn | Reason::Replaced => {
                    if let Some(before) =
                        self.vertices[leaf].before.filter(|it| pattern.matches(it))
                    {
                        return Some(Rehearsal::Gives(before.clone()));
                    }
                    let values: Option<Vec<_>> =
                        names.pattern_values(&pattern).into_iter().collect();
                    return names.tuple(pattern.table(), &values?).ok().map(Rehearsal::Gives);
                }
                Reason::Blocked => {
                    let blocker = &self.step_at(leaf)?.record.entry.event()?.tuple;
                    gone.extend(names.pattern_of_key(blocker.key()));
                }
                _ => return None,
            }
        }
        self.run_rules(at, node, &pattern, gone, come)
    }

    /// What was `read`, without the keys that are `gone`, and with the tuples that have `come`.
    fn rows(&self, read: &[Row], mut gone: Vec<Pattern>, come: Vec<Row>) -> Rows {
        let names = self.cluster.latest_program();
        gone.extend(come.iter().filter_map(|(_, tuple)| names.pattern_of_key(tuple.key())));
        let kept = read.iter().filter(|(_, row)| !gone.iter().any(|keys| keys.matches(row)));
        let rows = kept.cloned().chain(come).sorted_by(|one, other| one.1.key().cmp(other.1.key()));
        Rows(rows.dedup().collect())
    }

    fn run_rules(
        &mut self,
        at: usize,
        node: NodeId,
        pattern: &Pattern,
        gone: Vec<Pattern>,
        come: Vec<Row>,
    ) -> Option<Rehearsal> {
        let read = &self.absence(node, pattern, Some(at))?.read;
        let mut rows = self.rows(read, gone, come);
        let program = self.prover.program_at(node, self.prover.question.scope.to, Some(at))?;
        let Ok(ways) = program.ways(node, pattern, &mut rows);
        let given = ways.iter().find_map(|way| match &way.obstacles[..] {
            [Obstacle::Owed(owed)] if pattern.matches(&owed.tuple) => Some(owed.tuple.clone()),
            _ => None,
        });
        let is_turned_down = ways.iter().filter(|way| way.on.contains(&SUPPOSED)).any(|way| {
            let mut obstacles = way.obstacles.iter();
            obstacles
                .any(|it| matches!(it, Obstacle::Condition { .. } | Obstacle::Outranked { .. }))
        });
        given.map(Rehearsal::Gives).or(is_turned_down.then_some(Rehearsal::Fails))
    }
}

impl Facts for Rows {
    type Error = Infallible;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<Row>, Infallible> {
        Ok(self.0.iter().filter(|(_, row)| pattern.matches(row)).cloned().collect())
    }
}
