//! Looks for a whole cure around each cause that the trials could not confirm. A cause that no cure is
//! found to need is a bystander.

mod choices;
mod planner;
mod rivals;

use foldhash::HashSet;
use inquest_rules::Type;
use inquest_sealed::cap::{Cap, Limits};
use itertools::Itertools;

use self::planner::is_rival;
pub(super) use self::planner::{Place, Planner};
use super::super::Reason;
use super::super::cures::{Goal, Leaf, Search, Way};
use super::super::runner::{Edit, Runner, Stop};
use super::equated::equated;
use super::{MAX_TOGETHER, Suspect, reason_of};
use crate::graph::Graph;

/// How many attempts are made for one cause, and to find any cure at all, with that part of all work.
pub(super) const ATTEMPTS_FOR_ONE: usize = 48;
const ATTEMPTS_FOR_ANY: usize = 400;
const WORK_SHARE: usize = 8;
/// Of so many cures, an answer shows the one that adds least to it.
const CURES_COMPARED: usize = 8;

const FRUITLESS: Cap = Cap::new(
    ATTEMPTS_FOR_ANY,
    "no whole cure was found in {} attempts, so the causes may not be enough",
);
const DOUBTED: Cap = Cap::new(
    MAX_TOGETHER,
    "no whole cure is sought around over {} changes, so one of them may not matter",
);
const OTHER_RULES: Cap =
    Cap::new(256, "only {} of the inputs that other rules lack were tried, so one may be missing");
const SOURCES: Cap = Cap::new(
    MAX_TOGETHER,
    "over {} other nodes have had such an input, and none was tried for whether it would help",
);

const UNTRIED: &str = "not every long cure could be tried, so there may be other causes";
const UNTRIED_SOURCE: &str =
    "another node has had such an input, and not every way from there could be tried";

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
        let found = self.plan_another_value(root, &causes);
        let found = found.or_else(|| self.plan_cures(root, &causes, confirmed));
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

    /// Where a condition or a block has always refused the thing, another rule may have taken it up too, and lack only
    /// an input, such as an approval. These are those inputs, if each is a cure alone.
    pub(in super::super) fn lacked_by_other_rules(
        &mut self,
        root: usize,
        causes: &[Leaf],
        ways: &[Way],
    ) -> Option<Vec<Leaf>> {
        (self.ended().is_none() && self.wanted.is_empty()).then_some(())?;
        let refused: HashSet<_> = self.why_not.refusals.iter().map(|it| it.0).collect();
        let (search, none) = (Search::new(ways), HashSet::default());
        // The search itself names such an input if the rule reads it, and not a table that is derived from it.
        let is_blocked = causes.iter().any(|it| it.0 == Reason::Blocked) && !self.is_recursive();
        let is_indirect = |at| is_blocked && self.given_keys(at).is_none();
        let lacks = self.why_not.sole_lacks.iter();
        let lacks = lacks.filter(|it| refused.contains(&it.0) || is_indirect(it.1)).collect_vec();
        let lacks = lacks.into_iter().map(|it| it.1).unique();
        let cures = OTHER_RULES.take(lacks, self.cluster, &mut self.trails.limits).into_iter();
        let cures = cures.filter_map(|at| search.cheapest(Goal::Vertex(at), &none));
        let inputs = cures.filter(|it| it.leaves_of_one.len() == 1).flat_map(|it| it.leaves);
        let inputs = inputs.filter(|&(reason, _, at)| {
            matches!(reason, Reason::NeverGiven | Reason::NeverWired)
                && causes.iter().all(|it| it.2 != at)
        });
        let inputs = inputs.filter_map(|it| Some((it.2, self.given_keys(it.2)?))).collect_vec();
        inputs.first()?;
        let is_choice = |at| self.pattern_of(at).is_some_and(|it| self.is_choice_table(it));
        let awaits_choice = is_blocked && self.why_not.needed.iter().any(|&at| is_choice(at));
        let (unsearched, mut found) = (self.unsearched, Vec::new());
        let mut planner = self.planner(root, inputs.iter().map(|it| it.1.0).collect())?;
        for (at, keys) in &inputs {
            let mut own = planner.edits_of(keys);
            own.retain(|edit| is_within(edit, keys));
            // A longer one also makes the choices that the input allows.
            if planner.has_short_cure(&own) == Ok(true)
                || awaits_choice && planner.attempt(&own) == Ok(true)
            {
                found.push((Reason::NeverWired, None, *at));
            }
        }
        self.unsearched = unsearched;
        Some(found)
    }

    /// Leaves out of some inputs that were `found` at other nodes those that would not help, even with
    /// a way from there.
    pub(in super::super) fn keep_helpful(
        &mut self,
        root: usize,
        found: &mut Vec<(Reason, usize)>,
    ) -> Option<()> {
        let fleet = &self.why_not.outset?.fleet;
        let inputs = found.iter().filter_map(|&(_, at)| {
            let (node, event) =
                (self.vertices[at].id.node(), self.step_at(at)?.record.entry.event()?);
            let to = if event.present { Some(&event.tuple) } else { self.vertices[at].before };
            fleet.contains(&node).then(|| {
                (at, event.present, Edit { node, key: event.tuple.key_only(), to: to.cloned() })
            })
        });
        let inputs = inputs.collect_vec();
        let is_too_many =
            SOURCES.is_exceeded_by(inputs.len(), self.cluster, &mut self.trails.limits);
        inputs.first().filter(|_| !is_too_many && self.wanted.is_empty())?;
        let (unsearched, shown) =
            (self.unsearched, self.owners().into_iter().sorted().collect_vec());
        let mut planner = self.planner(root, inputs.iter().map(|it| it.2.node).collect())?;
        let (mut idle, most) = (Vec::new(), planner.runner.graph.verifier.max_tried);
        for (at, _, edit) in &inputs {
            let own = std::slice::from_ref(edit);
            // It may help only together with the inputs of other tables, so those stay.
            let rivals = inputs.iter().filter(|it| it.1 && it.2.key.table() == edit.key.table());
            planner.granted = rivals.map(|it| Edit { to: None, ..it.2.clone() }).collect();
            // The earlier inputs may have taken all the work.
            planner.runner.work = planner.runner.work.min(most - most / WORK_SHARE / WORK_SHARE);
            if planner.cures_over_a_link(own) != Ok(false) {
                continue;
            }
            // No rule asks for a further link at a node that has one.
            let on_the_way =
                shown.iter().filter(|&&it| it != edit.node && planner.runner.has_all_inputs());
            let links = on_the_way.flat_map(|&it| planner.links_between(it, edit.node));
            planner.likely = links.map(|it| vec![it]).collect();
            // Any node could be given the input, which would show nothing about this one.
            planner.barred = Some((edit.key.table(), None));
            let mut helps = planner.seek(own);
            // Nor has it come from there, if the asked node needs its own.
            planner.barred = Some((edit.key.table(), Some(planner.asked().0)));
            if helps == Ok(false) {
                helps = planner.seek(own);
            }
            idle.extend(matches!(helps, Ok(false) | Err(Stop::TooLong)).then_some(*at));
            let limit = (helps == Err(Stop::TooLong)).then(|| UNTRIED_SOURCE.to_owned());
            planner.runner.graph.trails.limits.extend(limit);
        }
        self.unsearched = unsearched;
        found.retain(|it| !idle.contains(&it.1));
        Some(())
    }

    /// The key has a value, so the thing was originated. As [`Self::plan_cures`], if the `causes` are only new
    /// origins, and other values of the inputs that were given would do.
    fn plan_another_value(
        &mut self,
        root: usize,
        causes: &[Leaf],
    ) -> Option<(Vec<usize>, Vec<Suspect>)> {
        let asked = self.pattern_of(root).filter(|&it| it.keys_only() != *it && it.is_exact());
        asked
            .filter(|_| causes.iter().map(|it| it.0).all_equal_value() == Ok(Reason::NeverGiven))?;
        let mut planner = self.planner(root, Vec::new())?;
        planner.runner.asked()?.first()?;
        planner.closed = planner.runner.program().tables().iter().map(|it| it.id).collect();
        planner.seek_any(false, |_| true)?;
        let cure = planner.cures.iter().min_by_key(|it| it.len())?.clone();
        planner.is_cure(&cure).ok()?;
        let suspects = cure.iter().filter_map(|edit| planner.suspect_of(edit));
        Some((causes.iter().map(|it| it.2).collect(), suspects.collect()))
    }

    /// The causes that no cure needs, and what the others lack of one. None if that cannot be told.
    fn plan_cures(
        &mut self,
        root: usize,
        causes: &[Leaf],
        confirmed: &HashSet<usize>,
    ) -> Option<(Vec<usize>, Vec<Suspect>)> {
        // A choice that a condition forbids can be tried like any other.
        let is_dead_end = |&&(reason, _, at): &&Leaf| {
            matches!(reason, Reason::Condition | Reason::Cycle)
                && (at == root || self.given_keys(at).is_none())
        };
        let dead_ends = causes.iter().filter(is_dead_end).map(|it| it.2).collect_vec();
        let inputs = causes.iter().filter(|it| !is_dead_end(it)).map(|it| it.2).collect_vec();
        let named: Vec<_> = inputs.iter().map(|&at| self.given_keys(at)).collect::<Option<_>>()?;
        let doubted = inputs.into_iter().zip(&named).filter(|it| !confirmed.contains(&it.0));
        let doubted = doubted.collect_vec();
        let changes = doubted.iter().filter(|it| self.step_at(it.0).is_some()).count();
        if DOUBTED.is_exceeded_by(changes, self.cluster, &mut self.trails.limits)
            || doubted.len() > MAX_TOGETHER
            || (doubted.is_empty() && !confirmed.is_empty())
        {
            return None;
        }
        let mut idle = Vec::from_iter((!self.is_given(self.pattern_of(root)?)).then_some(root));
        let mut planner = self.planner(root, named.iter().map(|it| it.0).collect())?;
        planner.likely =
            named.iter().take(MAX_TOGETHER).map(|keys| planner.edits_of(keys)).collect();
        let is_needed =
            |planner: &Planner, keys| planner.cures.iter().flatten().any(|it| is_within(it, keys));
        let unnamed = |cure: &[Edit]| {
            cure.iter()
                .filter(|it| !named.iter().any(|keys| is_within(it, keys)))
                .cloned()
                .collect_vec()
        };
        let mut own_edits = Vec::new();
        for &(_, keys) in &doubted {
            let mut own = planner.edits_of(keys);
            own.retain(|edit| is_within(edit, keys));
            if !is_needed(&planner, keys) && planner.has_short_cure(&own) == Err(Stop::Unread) {
                return None;
            }
            own_edits.push(own);
        }
        let (mut rest, mut longest) = (Vec::new(), usize::MAX);
        if confirmed.is_empty() {
            // A dead end does not claim to be enough, nor does an input that only stands for one.
            let stand_ins = &planner.runner.graph.why_not.stand_ins;
            let seems_enough = |&(reason, _, at): &Leaf| {
                !matches!(reason, Reason::Condition | Reason::Cycle) && !stand_ins.contains(&at)
            };
            // Nor is anything sought where no value can be guessed.
            let is_expected = !causes.is_empty()
                && causes.iter().all(seems_enough)
                && planner.likely.iter().all(|edits| !edits.is_empty());
            if planner.cures.iter().all(|it| !unnamed(it).is_empty())
                && planner.seek_equated(&named) == Err(Stop::Unread)
            {
                return None;
            }
            let limits = planner.seek_any(is_expected, |cure| unnamed(cure).is_empty())?;
            planner.runner.graph.trails.limits.extend(limits);
            planner.seek_past_bypasses(|cure| unnamed(cure).len() < cure.len())?;
            // One that has none of the causes is shown only if there is no other.
            let rank = |cure: &&Vec<Edit>| {
                (unnamed(cure).len() == cure.len(), cure.len() + unnamed(cure).len())
            };
            let cure = planner.cures.iter().min_by_key(rank)?.clone();
            planner.is_cure(&cure).ok()?;
            rest = unnamed(&cure).iter().filter_map(|edit| planner.suspect_of(edit)).collect();
            longest = cure.len();
            let is_awaited = cure.iter().all(|it| planner.runner.choice_of(it).is_some());
            if !is_awaited {
                let shown = rest.iter().flat_map(|it: &Suspect| &it.edits).cloned().collect_vec();
                let is_shown = |edit: &Edit| {
                    shown.iter().any(|it| is_rival(it, edit))
                        || named.iter().any(|keys| keys.1.is_exact() && is_within(edit, keys))
                };
                for edit in planner.values_in_the_way()?.iter().filter(|it| !is_shown(it)) {
                    planner.is_cure(std::slice::from_ref(edit)).ok()?;
                    rest.extend(planner.suspect_of(edit));
                }
                idle.extend(dead_ends.into_iter().filter(|_| longest == 1));
            }
        }
        for (&(at, keys), own) in doubted.iter().zip(own_edits) {
            // A cure that is longer than the one shown would only be a detour.
            let counts = |planner: &Planner| {
                let mut cures = planner.cures.iter().filter(|it| it.len() <= longest);
                cures.any(|cure| cure.iter().any(|it| is_within(it, keys)))
            };
            let mut attempts = Ok(false);
            let is_steered = planner.only_steers() && planner.runner.graph.ended().is_none();
            let most = if is_steered { 1 } else { ATTEMPTS_FOR_ONE };
            for _ in (0..most).filter(|_| longest > 2 && !own.is_empty()) {
                if attempts.is_ok() && !counts(&planner) {
                    attempts = planner.attempt(&own);
                }
            }
            match attempts {
                Err(Stop::Unread) => return None,
                Err(Stop::TooLong) => _ = planner.runner.graph.trails.limits.insert(UNTRIED.into()),
                Ok(_) => {}
            }
            idle.extend((!counts(&planner)).then_some(at));
        }
        Some((idle, rest))
    }

    fn planner(
        &mut self,
        root: usize,
        nodes: Vec<inquest_roster::NodeId>,
    ) -> Option<Planner<'_, 'w>> {
        let asked = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let nodes = [asked.0].into_iter().chain(nodes).collect();
        let runner = Runner::as_logged(self, root, &asked.1).with_share(WORK_SHARE);
        runner.graph.wanted.is_empty().then(|| Planner::new(runner, asked, nodes))
    }

    /// The keys of an input or a choice, for its record or its absence.
    pub(in super::super) fn given_keys(&self, at: usize) -> Option<Place> {
        let keys = match self.step_at(at) {
            Some(step) => {
                self.cluster.latest_program().pattern_of_key(step.record.entry.event()?.tuple.key())
            }
            None => self.pattern_of(at).cloned(),
        };
        Some((self.vertices[at].id.node(), keys.filter(|it| self.is_given(it))?))
    }
}

impl Planner<'_, '_> {
    /// Whether a cure is found that needs one of some edits.
    fn seek(&mut self, own: &[Edit]) -> Result<bool, Stop> {
        let mut is_found = self.has_short_cure(own)?;
        for _ in 0..ATTEMPTS_FOR_ONE {
            is_found = is_found || self.attempt(own)?;
        }
        Ok(is_found)
    }

    /// Looks for a few cures, or for one that `will_do`. None if a log could not be read.
    fn seek_any(&mut self, is_expected: bool, will_do: impl Fn(&[Edit]) -> bool) -> Option<Limits> {
        let (cluster, mut limits) = (self.runner.graph.cluster, Limits::new());
        let mut seek = || {
            if self.cures.iter().any(|it| will_do(it)) {
                return Ok(());
            }
            let edits = self.all_edits();
            let likely = std::mem::take(&mut self.likely);
            let mut found =
                self.cures.len() + CURES_COMPARED * usize::from(self.has_short_cure(&edits)?);
            self.likely = likely;
            if self.only_steers() && found < CURES_COMPARED {
                found += CURES_COMPARED * usize::from(self.attempt(&[])?);
            }
            for attempt in 1.. {
                let is_enough = match found {
                    0 if is_expected => FRUITLESS.is_exceeded_by(attempt, cluster, &mut limits),
                    _ => found >= CURES_COMPARED || attempt > ATTEMPTS_FOR_ANY,
                };
                if is_enough {
                    break;
                }
                found += usize::from(self.has_work() && self.attempt(&[])?);
            }
            Ok(())
        };
        let ended = seek();
        self.runner.graph.why_not.is_incurable |= ended.is_ok() && self.cures.is_empty();
        (ended != Err(Stop::Unread)).then_some(limits)
    }

    /// Looks for cures among the `named` causes in which one takes a value of a column that it is equated with.
    fn seek_equated(&mut self, named: &[Place]) -> Result<(), Stop> {
        let firsts = named.iter().filter_map(|keys| self.edits_of(keys).into_iter().next());
        let firsts = firsts.collect_vec();
        // The rules may get as far as those columns only with these.
        self.is_cure(&firsts)?;
        let (program, rows) = (self.runner.program(), self.runner.tuples());
        for (node, keys) in named {
            let given = program.pattern_values(keys);
            let narrowed = given.iter().positions(Option::is_none).flat_map(|place| {
                let mut given = given.clone();
                equated(program, &rows, (keys.table(), place)).into_iter().filter_map(move |it| {
                    given[place] = Some(it);
                    program.pattern(keys.table(), &given).ok()
                })
            });
            for keys in narrowed {
                let Some(edit) = self.values.fills(*node, &keys).next() else { continue };
                let others = firsts.iter().filter(|it| !is_rival(it, &edit));
                let cure = [&edit].into_iter().chain(others).cloned().collect_vec();
                if !self.has_work() {
                    return Ok(());
                } else if self.is_cure(&cure)? {
                    let cure = self.pared(cure)?;
                    self.keep(cure);
                    break;
                }
            }
        }
        Ok(())
    }

    /// A new input may give the tuple by a rule of its own, as a manual override does. That says nothing about
    /// what holds up the thing which is there. So unless some cure `has_a_cause`, those make way for any other.
    fn seek_past_bypasses(&mut self, has_a_cause: impl Fn(&[Edit]) -> bool) -> Option<()> {
        let first = self.cures.clone();
        while !self.cures.iter().any(|it| has_a_cause(it)) {
            let Some(mut bypass) = self.cures.iter().min_by_key(|it| it.len()).cloned() else {
                (self.cures, self.closed) = (first, Vec::new());
                break;
            };
            bypass.retain(|it| self.runner.choice_of(it).is_none());
            if bypass.is_empty() || !bypass.iter().all(|it| self.is_new_origin(it)) {
                break;
            }
            self.cures.clear();
            self.closed.extend(bypass.iter().map(|it| it.key.table()));
            self.seek_any(false, |_| false)?;
        }
        Some(())
    }

    /// An input that names a node only lets things pass.
    fn is_new_origin(&mut self, edit: &Edit) -> bool {
        let table = self.runner.program().table(edit.key.table());
        table.is_some_and(|it| it.columns.iter().all(|it| it.ty != Type::Node))
            && self.is_invention(edit)
    }

    /// Those of every input and choice that the rules have read.
    fn all_edits(&mut self) -> Vec<Edit> {
        let (node, asked) = self.asked().clone();
        let read = self.runner.given_under(node, &asked);
        read.iter().flat_map(|keys| self.edits_of(keys)).unique().collect()
    }

    /// For each standing input, an edit that is a cure alone, if there is any.
    /// None if a log could not be read.
    fn values_in_the_way(&mut self) -> Option<Vec<Edit>> {
        let standing = self.runner.last_changes().into_iter().filter(|it| it.1.now.is_some());
        let mut open: HashSet<_> = standing.map(|(node, it)| (node, it.key.clone())).collect();
        let mut found = Vec::new();
        // In a large fleet the rules run on the notes, and so do not read what the answer's nodes hold.
        let (shown, names) = (self.runner.graph.owners(), self.runner.program());
        let near = open.iter().filter(|it| self.runner.has_all_inputs() || shown.contains(&it.0));
        let near = near.sorted().filter_map(|it| Some((it.0, names.pattern_of_key(it.1.key())?)));
        let (near, mut edits) = (near.collect_vec(), self.all_edits());
        edits.extend(near.iter().flat_map(|keys| self.edits_of(keys)));
        for edit in edits.into_iter().unique() {
            let place = (edit.node, edit.key.clone());
            if open.contains(&place)
                && self.has_work()
                && self.is_cure(std::slice::from_ref(&edit)).ok()?
            {
                open.remove(&place);
                self.runner.graph.suggest([&edit]);
                found.push(edit);
            }
        }
        Some(found)
    }

    /// The cures that are found have to be shown, which takes a trial too.
    fn has_work(&mut self) -> bool {
        let most = self.runner.graph.verifier.max_tried;
        let has_work = self.runner.work < most - most / WORK_SHARE / 4;
        self.runner.graph.why_not.is_cut_short |= !has_work;
        has_work
    }

    /// For an edit of the last trial.
    fn suspect_of(&mut self, edit: &Edit) -> Option<Suspect> {
        let (path, key) =
            (self.runner.path_from(edit), self.runner.program().pattern_of_key(edit.key.key())?);
        Some(match self.runner.last_change(edit.node, &key) {
            Some(change) => Suspect { path, ..Suspect::of(change) },
            None => {
                let vacancy = self.runner.vacancies().into_iter().find(|it| is_within(edit, it));
                // Where another of those keys was taken back, their absence would stand for that.
                let vacancy =
                    vacancy.filter(|(node, keys)| self.runner.changes_of(*node, keys).is_empty());
                Suspect::vacant(vacancy.map_or(key, |it| it.1), edit.clone(), path)
            }
        })
    }
}

pub(super) fn is_within(edit: &Edit, (node, keys): &Place) -> bool {
    let has_value = edit.to.as_ref().map_or(keys.keys_only() == *keys, |to| keys.matches(to));
    edit.node == *node && keys.matches_key(edit.key.key()) && has_value
}
