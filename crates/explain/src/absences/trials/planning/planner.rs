//! Builds whole cures, edit by edit.
//!
//! Behind one obstacle there can be others, which no rule meets until the first is lifted. So an
//! *attempt* takes one of the ways that the rules name, lifts its obstacles in turn, and asks the rules
//! again. No rule says which peer or value will do in the end, so each attempt draws its own, from a
//! fixed seed. What it builds counts only if a trial bears it out.

mod steering;

use foldhash::{HashMap, HashSet};
use inquest_roster::{NodeId, Position};
use inquest_rules::{
    Derivation, Kind, Obstacle, Pattern, RuleId, Table, TableId, Tuple, Type, Value, Way,
};
use itertools::Itertools;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use super::super::super::runner::{Edit, Runner, Stop};
use super::super::{Suspect, Values};

/// How often one attempt asks the rules what is lacking: in all, and about one tuple.
const MAX_STEPS: usize = 100;
const MAX_TURNS: usize = 8;
/// What a step costs besides its trial, in rows.
const WORK_PER_STEP: usize = 64;

/// Tuples at a node.
pub(in super::super) type Place = (NodeId, Pattern);

pub(in super::super) struct Planner<'g, 'w> {
    pub runner: Runner<'g, 'w>,
    pub values: Values<'w>,
    asked: Place,
    /// The edits that every trial begins with.
    pub granted: Vec<Edit>,
    /// The input table that no attempt gives a tuple of, at one node or at any.
    pub barred: Option<(TableId, Option<NodeId>)>,
    /// The tables in which no cure may have a key that was never given.
    pub closed: Vec<TableId>,
    /// Edits that an attempt may begin with.
    pub likely: Vec<Vec<Edit>>,
    /// Those that have been found, each of which needs all of its edits.
    pub cures: Vec<Vec<Edit>>,
    known_edits: HashMap<Place, Vec<Edit>>,
    random: ChaCha8Rng,
    /// The first edits of the attempts that were not drawn.
    steered: HashSet<Option<Edit>>,
    /// The edits of this attempt, of which so many are to stay, its steps, and the tuples that it is after.
    plan: Vec<Edit>,
    kept: usize,
    steps: usize,
    goals: Vec<Place>,
    /// The rule that it last took for each.
    rules: HashMap<Place, RuleId>,
}

impl<'g, 'w> Planner<'g, 'w> {
    /// It tries the `nodes` first where a rule wants any.
    pub fn new(mut runner: Runner<'g, 'w>, asked: Place, nodes: Vec<NodeId>) -> Self {
        let values = Values::met_by(&mut runner, &asked.1).with_nodes(&asked.1, nodes);
        let (granted, barred, likely, cures, known_edits) = Default::default();
        let ((plan, kept, steps, goals), random) =
            (Default::default(), ChaCha8Rng::seed_from_u64(0));
        Self {
            runner,
            values,
            asked,
            granted,
            barred,
            closed: Vec::new(),
            likely,
            cures,
            known_edits,
            random,
            steered: HashSet::default(),
            plan,
            kept,
            steps,
            goals,
            rules: HashMap::default(),
        }
    }

    pub fn asked(&self) -> &Place {
        &self.asked
    }

    /// Whether one of some edits is a cure alone, or with one that is likely.
    pub fn has_short_cure(&mut self, own: &[Edit]) -> Result<bool, Stop> {
        let partners = self.likely.iter().flat_map(|edits| edits.iter().take(2).cloned().map(Some));
        for (partner, edit) in
            [None].into_iter().chain(partners.collect_vec()).cartesian_product(own)
        {
            let others = Vec::from_iter(partner.filter(|it| !is_rival(it, edit)));
            let cure = [&others[..], std::slice::from_ref(edit)].concat();
            if !cure.iter().any(|it| self.is_closed(it))
                && self.is_cure(&cure)?
                && !self.is_cure(&others)?
            {
                self.keep(cure);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether some edits at another node are a cure once that and the asked node name one another in
    /// their inputs. Among many nodes, no attempt would draw those.
    pub fn cures_over_a_link(&mut self, own: &[Edit]) -> Result<bool, Stop> {
        let near = self.asked.0;
        let links = own.iter().flat_map(|far| self.links_between(near, far.node)).collect_vec();
        let cure = [own, &links].concat();
        let is_needed = self.is_cure(&cure)? && !self.is_cure(&links)?;
        if is_needed {
            self.runner.graph.suggest(&cure);
        }
        Ok(is_needed)
    }

    /// The inputs with which two nodes would name one another.
    pub fn links_between(&self, one: NodeId, other: NodeId) -> Vec<Edit> {
        let program = self.runner.program();
        let is_link = |it: &&Table| it.kind == Kind::Input && !program.is_negated(it.id);
        let link = |(table, (node, peer)): (&Table, (NodeId, NodeId))| {
            let columns = table.columns.iter();
            let values =
                columns.map(|it| (it.ty == Type::Node).then_some(Value::Node(peer))).collect_vec();
            let keys = program
                .pattern(table.id, &values)
                .ok()
                .filter(|_| values.iter().any(Option::is_some))?;
            self.values.fills(node, &keys).next()
        };
        let tables = program.tables().iter().filter(is_link);
        tables.cartesian_product([(one, other), (other, one)]).filter_map(link).collect()
    }

    /// Makes one attempt, which begins with one of the edits `own` if there are any. Returns whether it
    /// has found a cure, and one that needs that edit.
    pub fn attempt(&mut self, own: &[Edit]) -> Result<bool, Stop> {
        let first = own.first().cloned();
        let is_steered = self.can_steer() && self.steered.insert(first.clone());
        self.plan = Vec::from_iter(if is_steered { first } else { self.pick(own).cloned() });
        (self.kept, self.steps) = (self.plan.len(), 0);
        if is_steered { self.steer() } else { self.draw() }?;
        let plan = self.plan.clone();
        if !self.is_cure(&plan)? {
            return Ok(false);
        }
        let cure = self.pared(plan)?;
        let is_needed = own.is_empty() || cure.iter().any(|it| own.contains(it));
        if !self.cures.contains(&cure) {
            self.keep(cure);
        }
        Ok(is_needed)
    }

    /// Whether the question is about a value of a shortest path.
    fn can_steer(&self) -> bool {
        let asked = &self.asked.1;
        self.runner.has_shortest_paths() && asked.is_exact() && asked.keys_only() != *asked
    }

    /// In a large fleet, no drawn attempt would then do better.
    pub fn only_steers(&self) -> bool {
        self.can_steer() && !self.runner.has_all_inputs()
    }

    /// Adds some of the likely edits to the plan, and then what the rules lack.
    fn draw(&mut self) -> Result<(), Stop> {
        let share = self.below(4);
        for edits in self.likely.clone() {
            if self.below(3) < share
                && let Some(edit) = self.pick(&edits)
            {
                self.add(edit.clone());
            }
        }
        // Breaking up the cures that are known leads to new ones.
        for cure in self.cures.clone() {
            if cure.iter().all(|it| self.plan.contains(it)) {
                let left_out = self.pick(&cure).filter(|it| !self.plan[..self.kept].contains(it));
                self.plan.retain(|it| Some(it) != left_out);
            }
        }
        self.run()?;
        self.goals.clear();
        self.rules.clear();
        self.bring(self.asked.clone()).map(drop)
    }

    pub fn keep(&mut self, cure: Vec<Edit>) {
        self.runner.graph.suggest(&cure);
        self.cures.push(cure);
    }

    /// Each choice is made only once the rules allow it.
    pub fn is_cure(&mut self, plan: &[Edit]) -> Result<bool, Stop> {
        let (choices, inputs): (Vec<_>, Vec<_>) =
            plan.iter().partition(|it| self.runner.choice_of(it).is_some());
        let rows =
            self.runner.trial_with_choices(self.granted.iter().chain(inputs).collect(), choices)?;
        let is_cure = rows.iter().any(|row| self.asked.1.matches(row));
        self.runner.is_read().then_some(is_cure).ok_or(Stop::Unread)
    }

    /// What some inputs or choices have been, and what else they might be.
    pub fn edits_of(&mut self, place @ (node, pattern): &Place) -> Vec<Edit> {
        if let Some(known) = self.known_edits.get(place) {
            return known.clone();
        }
        let changes = self.runner.changes_of(*node, pattern);
        let undone = changes.iter().flat_map(|change| Suspect::of(change.clone()).edits);
        let standing = changes.iter().filter_map(|change| change.1.now.as_ref());
        let altered = standing.flat_map(|now| self.values.instead_of(*node, now));
        let edits = undone.chain(self.values.fills(*node, pattern)).chain(altered);
        let is_new =
            |edit: &Edit| changes.iter().all(|(_, it)| (&it.key, &it.now) != (&edit.key, &edit.to));
        let edits = edits.filter(is_new).unique().collect();
        self.known_edits.entry(place.clone()).or_insert(edits).clone()
    }

    /// A choice under some keys that the rules allow after the last trial.
    pub fn allowed_choice(&mut self, (node, keys): &Place) -> Option<Edit> {
        let (ways, rows) = self.runner.ways_with_rows(*node, keys)?;
        let grounds = ways.iter().find(|it| it.obstacles.is_empty())?.on.iter().rev();
        let offered = grounds.flat_map(|&at| self.runner.program().values(&rows[at as usize]));
        let offered = offered.flatten().collect_vec();
        self.values.fills_from(*node, keys, &offered).find(|it| self.runner.allows(it))
    }

    /// Its first edit goes only when no other can.
    pub fn pared(&mut self, mut cure: Vec<Edit>) -> Result<Vec<Edit>, Stop> {
        let mut at = cure.len();
        while let Some(spared) = at.checked_sub(1) {
            let rest = [&cure[..spared], &cure[spared + 1..]].concat();
            (at, cure) = if self.is_cure(&rest)? { (rest.len(), rest) } else { (spared, cure) };
        }
        Ok(cure)
    }

    /// Makes edits until there is a match, and returns whether there is. Recurses up to [`MAX_STEPS`].
    fn bring(&mut self, goal: Place) -> Result<bool, Stop> {
        if self.goals.contains(&goal) {
            return Ok(false);
        }
        self.goals.push(goal.clone());
        for _ in 0..MAX_TURNS {
            if self.runner.holds(goal.0, &goal.1) || self.steps > MAX_STEPS {
                break;
            }
            self.steps += 1;
            self.runner.work += WORK_PER_STEP;
            self.turn(&goal)?;
        }
        self.goals.pop();
        Ok(self.runner.holds(goal.0, &goal.1))
    }

    /// Lifts the obstacles of one way.
    fn turn(&mut self, goal @ (node, pattern): &Place) -> Result<(), Stop> {
        let table = self.runner.program().table(pattern.table()).ok_or(Stop::Unread)?;
        if table.kind == Kind::Input {
            return self.give(goal);
        } else if table.kind == Kind::Message && !pattern.is_outgoing() {
            let senders = self.runner.senders(*node, pattern);
            let near = senders.iter().copied().filter(|&it| self.values.has_node(it)).collect_vec();
            let Some(&sender) = self.pick(if near.is_empty() { &senders } else { &near }) else {
                return Ok(());
            };
            return self.bring((sender, pattern.mirrored(*node))).map(drop);
        } else if table.kind == Kind::Choice && table.columns.iter().any(|it| it.ty == Type::Path) {
            // Nothing says which path an application would choose.
            return Err(Stop::Unread);
        }
        let (mut ways, rows) = self.runner.ways_with_rows(*node, pattern).ok_or(Stop::Unread)?;
        if table.kind == Kind::Choice && ways.iter().any(|way| way.obstacles.is_empty()) {
            return self.give(goal);
        }
        // The way that has got furthest is the likeliest, but may be a dead end.
        let is_new = |at: &Position| self.runner.is_changed(*node, &rows[*at as usize]);
        // A count that is too low also has a way for each tuple that would raise it.
        let fails =
            |way: &Way| way.obstacles.iter().any(|it| matches!(it, Obstacle::Condition { .. }));
        let last = self.rules.get(goal).copied();
        ways.sort_by_cached_key(|way| {
            (
                Some(way.rule) != last,
                !way.on.iter().any(is_new),
                way.is_short() && fails(way),
                way.obstacles.len(),
            )
        });
        let goes_on = last.is_some() && self.below(4) > 0;
        let Some(way) = (if goes_on { ways.first() } else { self.pick(&ways) }) else {
            return Ok(());
        };
        self.rules.insert(goal.clone(), way.rule);
        self.lift(goal, way, &rows)
    }

    fn lift(&mut self, goal @ &(node, _): &Place, way: &Way, rows: &[Tuple]) -> Result<(), Stop> {
        let mut drops_members = false;
        for obstacle in &way.obstacles {
            let blamed = match obstacle {
                Obstacle::Missing(it) | Obstacle::Unmet(it) => {
                    let members = self.asking_for(it, way, rows);
                    let brings = !drops_members && self.below(8) > 0;
                    if brings && self.bring((node, it.clone()))? {
                        continue;
                    } else if !members.is_empty() {
                        drops_members = true;
                        self.alter(goal, members, true)?;
                        continue;
                    } else if brings || drops_members {
                        return Ok(());
                    }
                    Vec::new()
                }
                Obstacle::TooFew(it) if it.is_message() => return self.turn(&(node, it.clone())),
                Obstacle::TooFew(it) => return self.give(&(node, it.clone())),
                Obstacle::Blocked { by, .. } => vec![*by],
                Obstacle::Condition { on, values, .. } => {
                    self.values.meet(values.iter().map(|it| &it.1), &goal.1);
                    on.iter().chain(&way.counted).copied().collect()
                }
                Obstacle::Outranked { candidate, winner } if self.below(2) == 0 => {
                    return self.cut_off(node, [winner, candidate].map(|it| rests_on(it, rows)));
                }
                Obstacle::Outranked { candidate, winner } => {
                    [&winner.support[..], &candidate.support].concat()
                }
                _ => Vec::new(),
            };
            let is_blocked = matches!(obstacle, Obstacle::Blocked { .. });
            let blamed = blamed.iter().map(|&at| rows[at as usize].clone()).collect();
            return self.alter(goal, blamed, is_blocked);
        }
        Ok(())
    }

    /// The edits that take away each winner in turn until a match is outranked no more, or `most` are gone.
    pub fn cut_off_rivals(
        &mut self,
        (node, pattern): &Place,
        most: usize,
    ) -> Result<Vec<Edit>, Stop> {
        (self.plan, self.kept) = Default::default();
        self.run()?;
        for _ in 0..most {
            let (ways, rows) = self.runner.ways_with_rows(*node, pattern).ok_or(Stop::Unread)?;
            let sides = ways.iter().flat_map(|it| &it.obstacles).find_map(|it| match it {
                Obstacle::Outranked { candidate, winner } => Some([winner, candidate]),
                _ => None,
            });
            let Some(sides) = sides else { break };
            self.cut_off(*node, sides.map(|it| rests_on(it, &rows)))?;
        }
        Ok(self.plan.clone())
    }

    /// Takes away the nearest input that a winner rests on, and the loser does not. No detour leads round that.
    fn cut_off(&mut self, node: NodeId, sides: [Vec<Tuple>; 2]) -> Result<(), Stop> {
        let [winner, loser] = sides.map(|it| self.runner.inputs_under(node, it));
        let own = winner.into_iter().find(|it| !loser.contains(it));
        self.make(own.map(|(node, it)| Edit { node, key: it.key_only(), to: None }))
    }

    /// The tuples that may be members of an `every`, and that would take a missing one with them.
    fn asking_for(&self, missing: &Pattern, way: &Way, rows: &[Tuple]) -> Vec<Tuple> {
        let program = self.runner.program();
        let wanted = program.pattern_values(missing);
        let asks = |row: &&Tuple| {
            let mut key = program.values(&row.key_only());
            key.retain(Option::is_some);
            program.is_ranged_over(way.rule, row) && key.iter().any(|it| wanted.contains(it))
        };
        rows.iter().filter(asks).cloned().collect()
    }

    /// Takes away or changes an input that some tuples rest on, or brings what they need to be absent. Now
    /// and then it edits any input that was read.
    fn alter(&mut self, goal: &Place, blamed: Vec<Tuple>, is_blocked: bool) -> Result<(), Stop> {
        if self.below(4) == 0
            && let Some(negated) = self.pick_any(&self.runner.negated_under(goal.0, blamed.clone()))
        {
            return self.bring(negated.clone()).map(drop);
        }
        let grounds = self.runner.inputs_under(goal.0, blamed);
        let edit = match self.pick_any(&grounds).filter(|_| self.below(8) > 0) {
            Some((node, now))
                if self.below(4) < 1 + 2 * usize::from(is_blocked) || now.value().is_empty() =>
            {
                Some(Edit { node: *node, key: now.key_only(), to: None })
            }
            Some((node, now)) => self.pick_any(&self.values.instead_of(*node, now)).cloned(),
            None => {
                let read = self.runner.given_under(goal.0, &goal.1);
                let edits = self.pick(&read).map(|keys| self.edits_of(keys)).unwrap_or_default();
                self.pick_any(&edits).cloned()
            }
        };
        self.make(edit)
    }

    fn give(&mut self, place @ (node, pattern): &Place) -> Result<(), Stop> {
        let is_choice = self.runner.graph.is_choice_table(pattern);
        let mut edits = Vec::from_iter(is_choice.then(|| self.allowed_choice(place)).flatten());
        edits.extend(self.edits_of(place));
        edits.extend(self.values.fills(*node, pattern));
        edits.retain(|edit| {
            let to = edit.to.as_ref().filter(|it| pattern.matches(it));
            let keys = to.and_then(|it| self.runner.program().pattern_of_key(it.key()));
            // A count is raised only by a new key.
            keys.is_some_and(|keys| pattern.is_exact() || !self.runner.holds(*node, &keys))
        });
        edits.retain(|edit| self.runner.allows(edit));
        let edit = if self.below(2) == 0 { self.pick(&edits) } else { self.pick_any(&edits) };
        self.make(edit.cloned())
    }

    fn make(&mut self, edit: Option<Edit>) -> Result<(), Stop> {
        if edit.is_some_and(|edit| self.add(edit)) { self.run() } else { Ok(()) }
    }

    /// Whether it gives an input that was never there.
    pub fn is_invention(&mut self, edit: &Edit) -> bool {
        let key = self.runner.program().pattern_of_key(edit.key.key());
        self.runner.choice_of(edit).is_none()
            && key.is_some_and(|key| self.runner.last_change(edit.node, &key).is_none())
    }

    fn is_closed(&mut self, edit: &Edit) -> bool {
        self.closed.contains(&edit.key.table()) && self.is_invention(edit)
    }

    /// Returns whether it may.
    fn add(&mut self, edit: Edit) -> bool {
        let is_barred = edit.to.is_some()
            && self.barred.is_some_and(|(table, node)| {
                table == edit.key.table() && node.is_none_or(|it| it == edit.node)
            });
        let may = !is_barred
            && !self.is_closed(&edit)
            && !self.plan[..self.kept].iter().any(|it| is_rival(it, &edit));
        if may {
            self.plan.retain(|it| !is_rival(it, &edit));
            self.plan.push(edit);
        }
        may
    }

    fn run(&mut self) -> Result<(), Stop> {
        self.runner.trial(&self.granted.iter().chain(&self.plan).collect_vec()).map(drop)
    }

    /// The first is the likeliest.
    fn pick<'a, T>(&mut self, options: &'a [T]) -> Option<&'a T> {
        let bound = self.below(options.len()) + 1;
        options.get(self.below(bound))
    }

    fn pick_any<'a, T>(&mut self, options: &'a [T]) -> Option<&'a T> {
        options.get(self.below(options.len()))
    }

    fn below(&mut self, bound: usize) -> usize {
        self.random.next_u32() as usize % bound.max(1)
    }
}

fn rests_on(derivation: &Derivation, rows: &[Tuple]) -> Vec<Tuple> {
    derivation.support.iter().map(|&at| rows[at as usize].clone()).collect()
}

/// Whether two edits are of one key.
pub(super) fn is_rival(one: &Edit, other: &Edit) -> bool {
    (one.node, &one.key) == (other.node, &other.key)
}
