//! Whether a cure would work, by running the rules forward from it.
//!
//! On the way down, a condition on the values of a missing tuple has to be taken to pass. On the way
//! back up, those values are known.

use std::convert::Infallible;

use foldhash::{HashMap, HashSet};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Facts, Obstacle, Pattern, Tuple};
use itertools::Itertools;

use super::Reason;
use super::cures::{Goal, Way};
use crate::verdict::graph::{Graph, Id};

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

    /// A way for each input upstream of a failed condition whose last value would pass it, although
    /// nothing that came of that value ever got there.
    pub(super) fn ways_to_pass(&mut self) -> Vec<Way> {
        let (mut above, mut inputs) = (HashMap::<_, Vec<_>>::default(), Vec::new());
        for way in self.why_not.ways.iter().filter(|_| !self.why_not.tested.is_empty()) {
            let is_standing = |&at: &usize| matches!(self.vertices[at].id, Id::Still(..));
            let Some(at) = way.goal.vertex().filter(is_standing) else { continue };
            inputs.extend(way.leaves.iter().map(|&(_, input)| (at, input)));
            for below in way.needs.iter().filter_map(|(goal, _)| goal.vertex()) {
                above.entry(below).or_default().push(at);
            }
        }
        for &(at, tuple) in self.why_not.tested.iter().unique() {
            above.entry(tuple).or_default().push(at);
        }
        let mut found = Vec::new();
        for (first, input) in inputs {
            let Id::Still(node, keys) = self.vertices[first].id.clone() else { continue };
            let holding = self.holding(node, &keys, Some(first));
            let holding = holding.filter(|it| {
                it.held.iter().any(|it| self.vertices[input].id == Id::Record(node, it.position))
            });
            let mut queue =
                Vec::from_iter(holding.and_then(|it| Some((first, it.earlier.clone()?))));
            let mut seen = HashSet::default();
            while let Some((below, tuple)) = queue.pop() {
                for &at in
                    above.get(&below).into_iter().flatten().filter(|&&at| seen.insert((below, at)))
                {
                    let Some(next) = self.pass_on(below, at, &tuple) else { continue };
                    match self.vertices[at].id {
                        Id::Still(..) => queue.push((at, next)),
                        _ => found
                            .push(Way { leaves: vec![(Reason::Blocked, input)], ..Way::to(at) }),
                    }
                }
            }
        }
        found
    }

    /// What the vertex `at` would have if the one `below` it had `tuple`.
    fn pass_on(&mut self, below: usize, at: usize, tuple: &Tuple) -> Option<Tuple> {
        let (holder, come) = (self.vertices[below].id.node(), vec![(SUPPOSED, tuple.clone())]);
        match self.vertices[at].id.clone() {
            id if id.node() != holder => Some(tuple.mirrored(holder)),
            Id::Still(node, keys) => {
                let read = &self.holding(node, &keys, Some(at))?.rows;
                let mut rows = self.rows(read, Vec::new(), come);
                let program = self.program_at(node, self.question.scope.to, Some(at))?;
                let Ok(given) = program.evaluate(node, &keys, &mut rows);
                let next = given.into_iter().next()?.tuple;
                let held = self.holding(node, &keys, Some(at))?.held.first()?.entry.event()?;
                (next != held.tuple).then_some(next)
            }
            Id::Absent(node, pattern) => {
                match self.run_rules(at, node, &pattern, Vec::new(), come)? {
                    Rehearsal::Gives(tuple) => Some(tuple),
                    _ => None,
                }
            }
            _ => None,
        }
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
        let program = self.program_at(node, self.question.scope.to, Some(at))?;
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
