//! Looks for a whole cure around each cause that the trials could not confirm.
//!
//! Behind one obstacle there can be others, which no rule meets until the first is lifted. So edits are
//! made one after another, and after each the rules say what is lacking then. The sets of edits that
//! leave least lacking are taken further first. A cause that no cure is found to need is a bystander.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::{HashMap, HashSet};
use inquest_roster::NodeId;
use inquest_rules::{Kind, Obstacle, Pattern, Type};
use itertools::Itertools;

use super::super::Reason;
use super::super::cures::{Goal, Leaf, Search, Toll, Way};
use super::super::runner::{Edit, Runner, Stop};
use super::{MAX_TOGETHER, Suspect, Values, reason_of};
use crate::verdict::graph::Graph;

/// A cure is sought among so many sets of edits, in a runner of so many cells, with that part of all work.
const MAX_PLANS: usize = 200;
const MAX_CELLS: usize = 1024;
const WORK_SHARE: usize = 8;
/// How many of the ways on from one set of edits are taken.
const MAX_BRANCHES: usize = 6;

/// An edit that is still lacking counts as much as so many that have been made.
const LACK_WEIGHT: usize = 3;

/// Tuples at a node.
type Place = (NodeId, Pattern);

/// What might be done next.
enum Move {
    Give(Place),
    /// Any edit to what the rules for these tuples have read.
    Stir(Place),
}

struct Planner<'g, 'w> {
    runner: Runner<'g, 'w>,
    values: Values<'w>,
    asked: Place,
    /// The keys of the causes so far.
    named: Vec<Place>,
    known_edits: HashMap<Place, Vec<Edit>>,
}

impl<'w> Graph<'w> {
    /// The `causes` that have a part in a cure. Unless some are `confirmed`, also the rest of one cure.
    pub(in super::super) fn confirm(
        &mut self,
        root: usize,
        mut causes: Vec<Leaf>,
        confirmed: &HashSet<usize>,
        ways: &[Way],
    ) -> Vec<Leaf> {
        if !self.wanted.is_empty() {
            return causes;
        }
        let unsearched = self.unsearched;
        let found = self.plan_cures(root, &causes, confirmed);
        self.unsearched = unsearched;
        let Some((idle, rest)) = found.filter(|_| self.wanted.is_empty()) else { return causes };
        let mut more = Vec::new();
        for (suspect, end) in rest.iter().zip(self.follow_paths(root, &rest)) {
            match (&suspect.change, end) {
                (Some((_, change)), Some(at)) => more.push((reason_of(change), None, at)),
                (None, Some(at)) => {
                    more.extend(self.own_leaves(at, ways).into_iter().filter(|it| it.2 == at))
                }
                _ => {}
            }
        }
        if !more.is_empty() || causes.iter().any(|it| !idle.contains(&it.2)) {
            causes.retain(|it| !idle.contains(&it.2));
        }
        [causes, more].concat()
    }

    /// The causes that no cure needs, and what the others lack of one. None if that cannot be told.
    fn plan_cures(
        &mut self,
        root: usize,
        causes: &[Leaf],
        confirmed: &HashSet<usize>,
    ) -> Option<(Vec<usize>, Vec<Suspect>)> {
        let is_dead_end = |reason| matches!(reason, Reason::Condition | Reason::Cycle);
        let inputs = causes.iter().filter(|it| !is_dead_end(it.0)).map(|it| it.2).collect_vec();
        let named: Vec<_> = inputs.iter().map(|&at| self.given_keys(at)).collect::<Option<_>>()?;
        let doubted = inputs.into_iter().zip(named.clone()).filter(|it| !confirmed.contains(&it.0));
        let doubted = doubted.collect_vec();
        if doubted.len() > MAX_TOGETHER || (doubted.is_empty() && !confirmed.is_empty()) {
            return None;
        }
        let asked = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let mut idle = Vec::from_iter((!self.is_given(&asked.1)).then_some(root));
        let mut runner = Runner::as_logged(self, root, &asked.1).with_share(WORK_SHARE);
        let values = Values::met_by(&mut runner, &asked.1);
        let (mut planner, mut cures) =
            (Planner { runner, values, asked, named, known_edits: HashMap::default() }, Vec::new());
        for (at, keys) in &doubted {
            if !cures.iter().flatten().any(|edit| is_within(edit, keys)) {
                match planner.plan(Some(keys)) {
                    Ok(Some(cure)) => cures.push(cure),
                    Ok(None) => idle.push(*at),
                    Err(Stop::TooLong) => {}
                    Err(Stop::Unread) => return None,
                }
            }
        }
        if !confirmed.is_empty() {
            return Some((idle, Vec::new()));
        }
        let cure = match cures.into_iter().min_by_key(|cure| planner.unnamed(cure).len()) {
            Some(cure) => cure,
            None => planner.plan(None).ok()??,
        };
        Some((idle, planner.suspects_of(&cure)))
    }

    /// The keys of an input or a choice, for its record or its absence.
    fn given_keys(&self, at: usize) -> Option<Place> {
        let keys = match self.step_at(at) {
            Some(step) => {
                self.cluster.latest_program().pattern_of_key(step.record.entry.event()?.tuple.key())
            }
            None => self.pattern_of(at).cloned(),
        };
        Some((self.vertices[at].id.node(), keys.filter(|it| self.is_given(it))?))
    }
}

impl<'w> Planner<'_, 'w> {
    /// A cure that needs each of its edits, among them one of some keys.
    fn plan(&mut self, keys: Option<&Place>) -> Result<Option<Vec<Edit>>, Stop> {
        let first = match keys {
            Some(keys) => self.edits_of(keys),
            None => self.edits_for(&Move::Stir(self.asked.clone())),
        };
        for edit in &first {
            if self.is_cure(std::slice::from_ref(edit))? {
                return Ok(Some(vec![edit.clone()]));
            }
        }
        if self.runner.size() > MAX_CELLS {
            return Err(Stop::TooLong);
        }
        // Each step is a plan that has been tried, and one more edit.
        let mut steps = match keys {
            Some(_) => first.into_iter().map(|edit| (0, Some(edit))).collect(),
            None => vec![(0, None)],
        };
        let mut queue: BinaryHeap<_> = (0..steps.len()).map(|step| Reverse((0, step))).collect();
        let (mut plans, mut seen) = (vec![Vec::<Edit>::new()], HashSet::default());
        while plans.len() <= MAX_PLANS
            && let Some(Reverse((_, step))) = queue.pop()
        {
            let plan = plans[steps[step].0].iter().chain(&steps[step].1).cloned().collect_vec();
            if !seen.insert(plan.iter().cloned().sorted().collect_vec()) {
                continue;
            }
            plans.push(plan.clone());
            if self.is_cure(&plan)? {
                let cure = self.pared(plan)?;
                if keys.is_none_or(|keys| cure.iter().any(|edit| is_within(edit, keys))) {
                    return Ok(Some(cure));
                }
                continue;
            }
            let made = plan.len() + self.unnamed(&plan).len();
            for (lacking, edit) in self.next_edits(&plan)? {
                if plan.iter().all(|it| (it.node, &it.key) != (edit.node, &edit.key)) {
                    let is_new = !self.named.iter().any(|keys| is_within(&edit, keys));
                    queue.push(Reverse((lacking + made + 1 + usize::from(is_new), steps.len())));
                    steps.push((plans.len() - 1, Some(edit)));
                }
            }
        }
        Ok(None)
    }

    fn pared(&mut self, mut cure: Vec<Edit>) -> Result<Vec<Edit>, Stop> {
        for spared in (0..cure.len()).rev() {
            let edit = cure.remove(spared);
            if !self.is_cure(&cure)? {
                cure.insert(spared, edit);
            }
        }
        Ok(cure)
    }

    /// Each choice is made only once the rules allow it.
    fn is_cure(&mut self, plan: &[Edit]) -> Result<bool, Stop> {
        // A trial that touches no cell would not notice.
        if self.runner.work > self.runner.graph.verifier.max_tried {
            return Err(Stop::TooLong);
        }
        let (mut choices, mut made): (Vec<_>, Vec<_>) =
            plan.iter().partition(|it| self.choice_of(it).is_some());
        loop {
            let (rows, size) = (self.runner.trial(&made)?, (made.len(), self.runner.size()));
            let allowed = choices.iter().positions(|edit| self.is_allowed(edit)).collect_vec();
            // What the rules have only just read has yet to feel the edits.
            if self.runner.size() == size.1 {
                made.extend(allowed.into_iter().rev().map(|at| choices.remove(at)));
            }
            if (made.len(), self.runner.size()) == size {
                let is_cure = rows.iter().any(|row| self.asked.1.matches(row));
                return self.runner.is_read().then_some(is_cure).ok_or(Stop::Unread);
            }
        }
    }

    fn choice_of(&self, edit: &Edit) -> Option<Pattern> {
        let graph = &*self.runner.graph;
        let tuple = graph.cluster.latest_program().pattern_of(edit.to.as_ref()?);
        tuple.filter(|it| graph.kind_of(it) == Some(Kind::Choice))
    }

    /// Whether an edit could be made after the last trial.
    fn is_allowed(&mut self, edit: &Edit) -> bool {
        self.choice_of(edit).is_none_or(|choice| {
            let ways = self.runner.ways(edit.node, &choice, true).unwrap_or_default();
            ways.iter().any(|way| way.obstacles.is_empty())
        })
    }

    /// What may follow a plan that has just been tried, each with how much is lacking that way.
    fn next_edits(&mut self, plan: &[Edit]) -> Result<Vec<(usize, Edit)>, Stop> {
        let (ways, moves) = loop {
            let (size, found) = (self.runner.size(), self.lacks()?);
            if self.runner.size() == size {
                break found;
            }
            self.is_cure(plan)?;
        };
        let (search, mut spent, mut edits) = (Search::new(&ways), HashSet::default(), Vec::new());
        for _ in 0..MAX_BRANCHES {
            let Some(cures) = search.cheapest(Goal::Vertex(0), &spent) else { break };
            // The order of a cure's edits does not matter, so any one of them will do as the next.
            let Some(&(.., next)) = cures.leaves_of_one.last() else { break };
            let lacking = cures.cost.of(Toll::Change) as usize;
            // Another value for one key seldom gets further than the first did.
            let mut values = HashMap::<_, usize>::default();
            for edit in self.edits_for(&moves[next]) {
                let tried = values.entry((edit.node, edit.key.clone())).or_default();
                edits.push((LACK_WEIGHT * lacking + *tried, edit));
                *tried += LACK_WEIGHT;
            }
            spent.insert(next);
        }
        Ok(edits)
    }

    /// The ways to the asked tuple after the last trial. Their leaves are moves.
    fn lacks(&mut self) -> Result<(Vec<Way>, Vec<Move>), Stop> {
        let (mut goals, mut ways, mut moves) = (vec![self.asked.clone()], Vec::new(), Vec::new());
        let (mut index, mut at) = (HashMap::from_iter([(self.asked.clone(), 0)]), 0);
        while let Some(goal @ (node, _)) = goals.get(at).cloned() {
            if at > MAX_CELLS {
                return Err(Stop::TooLong);
            }
            let mut need = |place: Place| {
                let at = *index.entry(place.clone()).or_insert(goals.len());
                goals.extend((at == goals.len()).then_some(place));
                (Goal::Vertex(at), None)
            };
            let with = |mut way: Way, leaf: usize| {
                way.leaves.push((Reason::Blocked, leaf));
                way.at_a_cost(Toll::Change)
            };
            let (give, stir) = (moves.len(), moves.len() + 1);
            moves.extend([Move::Give(goal.clone()), Move::Stir(goal.clone())]);
            let table = self.runner.graph.cluster.latest_program().table(goal.1.table());
            let table = table.ok_or(Stop::Unread)?;
            let start = match table.kind {
                // Nothing says which path an application would choose.
                Kind::Choice if table.columns.iter().any(|it| it.ty == Type::Path) => {
                    return Err(Stop::Unread);
                }
                Kind::Input | Kind::Choice => with(Way::to(at), give),
                Kind::Derived | Kind::Message => Way::to(at),
            };
            ways.extend((table.kind == Kind::Input).then(|| start.clone()));
            for sender in self.runner.senders(node, &goal.1) {
                ways.push(Way {
                    needs: vec![need((sender, goal.1.mirrored(node)))],
                    ..start.clone()
                });
            }
            for found in self.runner.ways(node, &goal.1, true).ok_or(Stop::Unread)? {
                let mut way = start.clone();
                for obstacle in found.obstacles {
                    match obstacle {
                        Obstacle::Missing(it) | Obstacle::Unmet(it) | Obstacle::TooFew(it) => {
                            way.needs.push(need((node, it)));
                        }
                        _ => way = with(way, stir).at_a_cost(Toll::Change),
                    }
                }
                ways.push(if found.is_guess { way.at_a_cost(Toll::Change) } else { way });
            }
            at += 1;
        }
        Ok((ways, moves))
    }

    fn edits_for(&mut self, next: &Move) -> Vec<Edit> {
        let edits: Vec<_> = match next {
            Move::Give(wanted) => {
                let edits = self.edits_of(wanted).into_iter();
                let edits =
                    edits.filter(|it| it.to.as_ref().is_some_and(|it| wanted.1.matches(it)));
                edits.sorted_by_cached_key(|edit| !self.is_allowed(edit)).collect()
            }
            Move::Stir((node, keys)) => {
                let given = self.runner.given_under(*node, keys);
                self.runner.work += self.runner.size();
                given.iter().flat_map(|keys| self.edits_of(keys)).unique().collect()
            }
        };
        self.runner.work += edits.len();
        edits
    }

    /// What some inputs or choices have been, and what else they might be.
    fn edits_of(&mut self, place @ (node, pattern): &Place) -> Vec<Edit> {
        if let Some(known) = self.known_edits.get(place) {
            return known.clone();
        }
        let changes = self.runner.changes_of(*node, pattern);
        let undone = changes.iter().flat_map(|change| Suspect::of(change.clone()).edits);
        let altered = changes.iter().flat_map(|change| self.values.instead_of(*node, &change.1));
        let edits = undone.chain(self.values.fills(*node, pattern)).chain(altered);
        let is_new =
            |edit: &Edit| changes.iter().all(|(_, it)| (&it.key, &it.now) != (&edit.key, &edit.to));
        let edits = edits.filter(is_new).unique().collect();
        self.known_edits.entry(place.clone()).or_insert(edits).clone()
    }

    fn unnamed<'e>(&self, plan: &'e [Edit]) -> Vec<&'e Edit> {
        plan.iter().filter(|edit| !self.named.iter().any(|keys| is_within(edit, keys))).collect()
    }

    /// For the edits of a cure that are no causes yet.
    fn suspects_of(&mut self, cure: &[Edit]) -> Vec<Suspect> {
        let edits = self.is_cure(cure).map(|_| self.unnamed(cure)).unwrap_or_default();
        let names = self.runner.graph.cluster.latest_program();
        let suspects = edits.into_iter().filter_map(|edit| {
            let (path, key) = (self.runner.path_from(edit), names.pattern_of_key(edit.key.key())?);
            Some(match self.runner.last_change(edit.node, &key) {
                Some(change) => Suspect { path, ..Suspect::of(change) },
                None => {
                    let vacancy =
                        self.runner.vacancies().into_iter().find(|it| is_within(edit, it));
                    Suspect::vacant(vacancy.map_or(key, |it| it.1), edit.clone(), path)
                }
            })
        });
        suspects.collect()
    }
}

fn is_within(edit: &Edit, (node, keys): &Place) -> bool {
    edit.node == *node && keys.matches_key(edit.key.key())
}
