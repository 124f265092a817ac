//! Runs cures, and leaves out of one what it does not need.

use foldhash::{HashMap, HashSet};
use inquest_lookups::rise;
use inquest_proof::Id;
use inquest_roster::NodeId;
use inquest_rules::{Program, Tuple};
use itertools::Itertools;

use super::super::super::Reason;
use super::super::super::runner::{Edit, Remedy, Runner, Stop};
use super::super::planning::{ATTEMPTS_FOR_ONE, Place, Planner, is_within};
use super::causes::{Cause, Thing};
use crate::graph::Graph;

/// The test may take one of so many parts of the work that trials may.
const WORK_SHARE: usize = 2;
/// In a large fleet and under plain rules, the search for cures that no trial has suggested may take such a part.
const PLANNING_SHARE: usize = 64;
/// A longer cure is not run again without each of its edits, if there is a quicker way.
const FEW_EDITS: usize = 8;
/// Of the nodes with a cause, so many are asked for what any node may send.
const MAX_SPEAKERS: usize = 8;

pub(super) struct Tester<'g, 'w> {
    /// One for each prefix of an address, the longest first, and else just one.
    planners: Vec<Planner<'g, 'w>>,
    /// The one that has the graph.
    current: usize,
    pub causes: Vec<Cause>,
    /// The places among those of the ones at each node. Messages and rules are under None.
    by_node: HashMap<Option<NodeId>, Vec<usize>>,
    /// Each with the places of the causes that it shows.
    pub cures: Vec<(Vec<Remedy>, Vec<usize>)>,
    /// Set once only cures are sought that turn no clock back.
    pub keeps_the_time: bool,
    /// Set if only the longest prefix that a node has counts.
    is_by_address: bool,
    /// With `--gone`, the keys of the matches, of which one is to go.
    standing: Option<HashSet<Tuple>>,
    old_rules: Option<&'w Program>,
    /// What comes by itself in time: messages that are held back, and choices that the rules allow.
    deliveries: Vec<Remedy>,
    choices: Vec<Remedy>,
    /// The keys of the choices whose values the search has named.
    named_choices: HashSet<Place>,
}

impl<'g, 'w> Tester<'g, 'w> {
    /// None if the rules give what was asked for as things are. A node then does not follow them.
    pub fn new(mut graph: &'g mut Graph<'w>, root: usize, causes: Vec<Cause>) -> Option<Self> {
        let (node, keys) = (graph.vertices[root].id.node(), graph.keys_to_test(root)?);
        let held_back = causes.iter().filter_map(|it| match &it.thing {
            Thing::Undelivered(held_back) => Some(held_back.clone()),
            _ => None,
        });
        let nodes = causes.iter().map(|it| graph.vertices[it.at].id.node());
        let nodes = [node].into_iter().chain(nodes).unique().take(MAX_SPEAKERS).collect_vec();
        let is_by_address = graph.question.subject.about().1?.keys_only().address();
        let (is_staying, old_rules) = (graph.is_about_staying(), graph.why_not.tests.old_rules);
        let mut planners = Vec::<Planner>::new();
        for asked in keys {
            let runner =
                Runner::for_cures(graph, root, &asked, held_back.clone().collect(), nodes.clone());
            let mut planner =
                Planner::new(runner.with_share(WORK_SHARE), (node, asked), nodes.clone());
            graph = planner.runner.graph.0.take()?;
            planners.push(planner);
        }
        graph.wanted.is_empty().then_some(())?;
        planners.first_mut()?.runner.graph.0 = Some(graph);
        let by_node = (0..causes.len()).into_group_map_by(|&at| match causes[at].thing {
            Thing::Given((node, _)) | Thing::Reset((node, _)) => Some(node),
            Thing::Refused(_) | Thing::Undelivered(_) | Thing::NewRules => None,
        });
        let (cures, deliveries, choices) = Default::default();
        let mut tester = Self {
            planners,
            current: 0,
            causes,
            by_node: by_node.into_iter().collect(),
            cures,
            keeps_the_time: false,
            is_by_address,
            standing: None,
            old_rules,
            deliveries,
            choices,
            named_choices: HashSet::default(),
        };
        tester.begin(is_staying)?;
        Some(tester)
    }

    fn begin(&mut self, is_staying: bool) -> Option<()> {
        let mut matches = self.matches_after(&[]).ok()?.0;
        // What is late, or kept back, may be all that there is to it.
        if matches.is_empty() == is_staying {
            self.each(|it| it.runner.keep_lag(true));
            matches = self.matches_after(&[]).ok()?.0;
        }
        (matches.is_empty() != is_staying).then_some(())?;
        self.standing = is_staying.then(|| matches.iter().map(Tuple::key_only).collect());
        let awaited = self.graph().why_not.tests.awaited.iter();
        self.await_choices(awaited.filter_map(|&it| self.graph().given_keys(it)).collect());
        let runner = &self.planners[self.current].runner;
        let choices = self.choices.iter().filter_map(Remedy::edit);
        let choices = choices.filter_map(|it| Some((it.node, runner.choice_of(it)?))).collect_vec();
        self.each(|it| it.runner.load_ways(&choices));
        self.await_deliveries();
        self.suppose_unheard();
        for at in 0..self.causes.len() {
            if self.causes[at].first_remedy.is_none() {
                self.causes[at].first_remedy = self.remedies_of(at).into_iter().next();
            }
        }
        Some(())
    }

    /// Returns whether there are further ones. A belief that only allows a choice is read when that choice is awaited.
    fn await_deliveries(&mut self) -> bool {
        let lagging = self.each(|Planner { runner, .. }| {
            let mut edits = runner.undelivered();
            edits.retain(|it| {
                runner.is_held_back(it.node, &it.key) || !runner.is_heard(it.key.peer())
            });
            edits
        });
        let count = self.deliveries.len();
        self.add_deliveries(lagging.into_iter().flatten().collect());
        self.deliveries.len() > count
    }

    fn add_deliveries(&mut self, more: Vec<Edit>) {
        let all = self.deliveries.drain(..).chain(more.into_iter().map(Remedy::Deliver));
        self.deliveries =
            all.unique_by(|it| it.edit().map(|it| (it.node, it.key.clone()))).collect_vec();
    }

    /// A sender that cannot say is taken to send what is lacking, once its link is back.
    fn suppose_unheard(&mut self) {
        let links = self.causes.iter().filter_map(|it| match it.thing {
            Thing::Reset(link) if !self.planners[self.current].runner.is_heard(link.1) => {
                Some(link)
            }
            _ => None,
        });
        let links: HashSet<_> = links.collect();
        let vertices = self.graph().vertices.iter().take_while(|_| !links.is_empty());
        let lacking = vertices.filter_map(|it| match &it.id {
            Id::Absent(node, belief) if !belief.is_outgoing() => {
                links.contains(&(*node, belief.peer()?)).then_some((*node, belief))
            }
            _ => None,
        });
        let values = &self.planners[self.current].values;
        let supposed = lacking.filter_map(|(node, it)| values.fills(node, it).next());
        self.add_deliveries(supposed.collect());
    }

    /// Of one key's, those that name their values come first.
    fn await_choices(&mut self, wanted: Vec<Place>) {
        let key = |(node, it): &Place| (*node, it.keys_only());
        let mut by_key = wanted.iter().into_group_map_by(|it| key(it));
        for key in wanted.iter().map(key) {
            let own = by_key.remove(&key);
            let values = &self.planners[self.current].values;
            let edits =
                own.into_iter().flatten().map(|(node, it)| values.fills(*node, it).collect_vec());
            let edits = edits.sorted_by_key(Vec::len).collect_vec();
            self.named_choices.extend(edits.first().filter(|it| it.len() == 1).map(|_| key));
            self.choices.extend(edits.into_iter().flatten().unique().map(Remedy::Edit));
        }
    }

    pub fn graph(&self) -> &Graph<'w> {
        &self.planners[self.current].runner.graph
    }

    pub fn graph_mut(&mut self) -> &mut Graph<'w> {
        &mut self.planners[self.current].runner.graph
    }

    fn planner(&mut self, at: usize) -> &mut Planner<'g, 'w> {
        let graph = self.planners[std::mem::replace(&mut self.current, at)].runner.graph.0.take();
        self.planners[at].runner.graph.0 = graph;
        &mut self.planners[at]
    }

    pub fn each<T>(&mut self, mut work: impl FnMut(&mut Planner<'g, 'w>) -> T) -> Vec<T> {
        (0..self.planners.len()).map(|at| work(self.planner(at))).collect()
    }

    pub fn is_staying(&self) -> bool {
        self.standing.is_some()
    }

    /// Whether the search alone cannot be trusted under these rules.
    pub fn needs_trials(&self) -> bool {
        let planner = &self.planners[self.current];
        planner.runner.program().needs_trials(planner.asked().1.table())
    }

    pub fn has_all_inputs(&self) -> bool {
        self.planners.iter().all(|it| it.runner.has_all_inputs())
    }

    pub fn is_cut_off(&self, node: NodeId) -> bool {
        self.planners.iter().any(|it| it.runner.is_cut_off(node))
    }

    pub fn replaced_by(&mut self, edit: &Edit) -> Option<Tuple> {
        self.each(|it| it.runner.replaced_by(edit)).into_iter().flatten().next()
    }

    pub fn remedy(&self, edit: Edit) -> Remedy {
        match self.graph().is_message_table(&edit.key) {
            true => Remedy::Deliver(edit),
            false => Remedy::Edit(edit),
        }
    }

    /// The places of the causes that a remedy undoes.
    pub fn undone_by(&self, remedy: &Remedy) -> impl Iterator<Item = usize> + use<> {
        let node = match remedy {
            Remedy::Edit(edit) | Remedy::Deliver(edit) => Some(edit.node),
            Remedy::Reconnect((node, _)) => Some(*node),
            Remedy::RestoreRules => None,
        };
        let near =
            [node, None].into_iter().dedup().filter_map(|it| self.by_node.get(&it)).flatten();
        let is_undone = |&at: &usize| {
            self.causes[at].is_undone_by(remedy) && self.renews(at, remedy) != Some(false)
        };
        near.copied().filter(is_undone).collect_vec().into_iter()
    }

    /// Whether a remedy gives a cause a higher number. None unless that cause is named only for having run out.
    fn renews(&self, at: usize, remedy: &Remedy) -> Option<bool> {
        let (graph, at) = (self.graph(), self.causes[at].at);
        graph.ran_out(at).filter(|_| graph.why_not.tests.nominees.contains(&at))?;
        let last = &graph.record_at(at)?.entry.event()?.tuple;
        let renewed = remedy.edit().and_then(|it| it.to.as_ref());
        Some(renewed.is_some_and(|it| rise(graph.cluster.latest_program(), last, it).is_some()))
    }

    /// The likeliest first.
    pub fn remedies_of(&mut self, at: usize) -> Vec<Remedy> {
        let mut all = Vec::from_iter(self.causes[at].first_remedy.clone());
        if let Thing::Given(place) = &self.causes[at].thing {
            let place = place.clone();
            if self.causes[at].reason == Reason::NotChosen {
                let allowed = self.each(|it| {
                    it.runner.trial_of(&[], None).ok().and_then(|_| it.allowed_choice(&place))
                });
                all.extend(allowed.into_iter().flatten().map(Remedy::Edit));
            }
            self.each(|it| it.runner.read_history(place.0, &place.1));
            let edits = self.each(|it| it.edits_of(&place)).into_iter().flatten();
            all.extend(edits.filter(|it| is_within(it, &place)).map(Remedy::Edit));
        } else {
            all.extend(
                self.deliveries.iter().filter(|it| self.causes[at].is_undone_by(it)).cloned(),
            );
        }
        all.retain(|it| !self.is_ruled_out(it));
        all.into_iter().filter(|it| self.renews(at, it) != Some(false)).unique().collect()
    }

    /// The matches after some remedies, and those remedies in the order in which they took effect.
    pub fn matches_after(&mut self, cure: &[Remedy]) -> Result<(Vec<Tuple>, Vec<Remedy>), Stop> {
        let (mut matches, mut is_hidden, mut made) = (Vec::new(), false, Vec::new());
        for at in 0..self.planners.len() {
            let (old_rules, planner) = (self.old_rules, self.planner(at));
            // The first trial that meets a log which cannot be read has no result.
            let (rows, choices) = match planner.runner.trial_of(cure, old_rules) {
                Err(Stop::Unread) => planner.runner.trial_of(cure, old_rules),
                ended => ended,
            }?;
            planner.runner.graph.wanted.is_empty().then_some(()).ok_or(Stop::Unread)?;
            let asked = &planner.asked().1;
            matches.extend(rows.iter().filter(|it| !is_hidden && asked.matches(it)).cloned());
            is_hidden |= self.is_by_address && !rows.is_empty();
            made.extend(choices);
        }
        let runner = &self.planners[self.current].runner;
        let others =
            cure.iter().filter(|it| it.edit().is_none_or(|it| runner.choice_of(it).is_none()));
        Ok((
            matches,
            others.cloned().chain(made.into_iter().unique().cloned().map(Remedy::Edit)).collect(),
        ))
    }

    /// If some remedies are a cure, those of them that took effect.
    pub fn run(&mut self, cure: &[Remedy]) -> Result<Option<Vec<Remedy>>, Stop> {
        let (matches, cure) = self.matches_after(cure)?;
        let is_cure = match &self.standing {
            Some(_) if self.is_by_address => matches.is_empty(),
            Some(keys) => {
                matches.iter().filter(|it| keys.contains(&it.key_only())).count() < keys.len()
            }
            None => !matches.is_empty(),
        };
        Ok(is_cure.then_some(cure))
    }

    /// The same, with what comes by itself in time if that is needed, and then with the links that are down too.
    /// None of that undoes the cause that is `left_out`.
    pub fn run_with_what_is_due(
        &mut self,
        cure: &[Remedy],
        left_out: Option<usize>,
    ) -> Result<Option<Vec<Remedy>>, Stop> {
        let key = |it: &Remedy| it.edit().map(|it| (it.node, it.key.clone()));
        let edited: HashSet<_> = cure.iter().filter_map(key).collect();
        let (mut tried, mut links) = (None, Vec::new());
        loop {
            let due = links.iter().chain(&self.deliveries).chain(&self.choices).filter(|it| {
                key(it).is_none_or(|key| !edited.contains(&key))
                    && left_out.is_none_or(|at| !self.causes[at].is_undone_by(it))
            });
            let due = due.take_while(|_| tried.is_some());
            let all = cure.iter().chain(due).unique().cloned().collect_vec();
            let is_first = tried.is_none();
            if tried.replace(all.len()) != Some(all.len())
                && let Some(cure) = self.run(&all)?
            {
                return Ok(Some(cure));
            } else if is_first || self.await_vacancies(&all)? || self.await_deliveries() {
                continue;
            }
            let severed = self.planners.iter().flat_map(|it| it.runner.severed()).unique();
            if std::mem::replace(&mut links, severed.map(Remedy::Reconnect).collect()) == links {
                return Ok(None);
            }
        }
    }

    /// Returns whether the last trial, of a `cure`, has allowed further choices that the rules look for.
    fn await_vacancies(&mut self, cure: &[Remedy]) -> Result<bool, Stop> {
        if self.is_staying() {
            return Ok(false);
        }
        let (named, old_rules) = (std::mem::take(&mut self.named_choices), self.old_rules);
        let allowed = self.each(|planner| {
            let mut vacancies = planner.runner.unmade_choices();
            vacancies.retain(|it| !named.contains(it));
            if planner.runner.load_ways(&vacancies)? {
                planner.runner.trial_of(cure, old_rules)?;
            }
            Ok(vacancies.iter().filter_map(|it| planner.allowed_choice(it)).collect_vec())
        });
        self.named_choices = named;
        let allowed: Vec<_> = allowed.into_iter().try_collect()?;
        let count = self.choices.len();
        let all = self.choices.drain(..).chain(allowed.into_iter().flatten().map(Remedy::Edit));
        self.choices = all.unique().collect_vec();
        Ok(self.choices.len() > count)
    }

    /// Leaves out of a cure all that it can do without, the later first, and its `own` only when no other can go.
    pub fn pared(&mut self, mut cure: Vec<Remedy>, own: &[Remedy]) -> Result<Vec<Remedy>, Stop> {
        loop {
            let (count, needed) = (cure.len(), self.plainly_needed(&cure)?);
            let others = cure.iter().filter(|it| !own.contains(it) && !needed.contains(it));
            let others = others.cloned().collect_vec();
            let mut groups = vec![&others[..]];
            while let Some(group) = groups.pop() {
                if !self.spare(&mut cure, group)? && group.len() > 1 {
                    groups.extend(group.chunks(group.len().div_ceil(2)));
                }
            }
            // An edit that only made up for another can go once that one has.
            for one in own.chunks(1) {
                if cure.len() == count {
                    self.spare(&mut cure, one)?;
                }
            }
            if cure.len() == count {
                return Ok(cure);
            }
        }
    }

    /// Some of the edits that a long cure needs, where those can be told cheaply.
    fn plainly_needed(&mut self, cure: &[Remedy]) -> Result<HashSet<Remedy>, Stop> {
        let is_long =
            cure.len() > FEW_EDITS && !self.is_staying() && !cure.contains(&Remedy::RestoreRules);
        match &mut self.planners[..] {
            [only] if is_long && only.runner.is_plain() => {
                let asked = only.asked().1.clone();
                only.runner.needed_in(cure, &asked).map(HashSet::from_iter)
            }
            _ => Ok(HashSet::default()),
        }
    }

    /// Returns whether a cure had some of a group, and has done without them.
    fn spare(&mut self, cure: &mut Vec<Remedy>, group: &[Remedy]) -> Result<bool, Stop> {
        let group: HashSet<_> = group.iter().collect();
        let rest = cure.iter().filter(|it| !group.contains(it)).cloned().collect_vec();
        if rest.is_empty() || rest.len() == cure.len() {
            return Ok(false);
        }
        Ok(self.run(&rest)?.map(|rest| *cure = rest).is_some())
    }

    /// From now on no belief that lags catches up. Returns whether that is new, and leaves the tuple as it is.
    pub fn hold_back_all(&mut self) -> Result<bool, Stop> {
        let lags =
            self.each(|it| !it.runner.keeps_lag() && it.runner.keep_lag(true)).contains(&true);
        let is_of_use = lags && self.run(&[])?.is_none();
        if lags && !is_of_use {
            self.each(|it| it.runner.keep_lag(false));
        }
        Ok(is_of_use)
    }

    /// The places of the causes that are refused tuples, and that a cure lets pass.
    pub fn refusals_ended_by(&mut self, cure: &[Remedy]) -> Result<Vec<usize>, Stop> {
        let refused = self.causes.iter().enumerate().filter_map(|(at, it)| match &it.thing {
            Thing::Refused(place) if !it.has_passed => Some((at, place.clone())),
            _ => None,
        });
        let mut refused = refused.collect_vec();
        if !refused.is_empty() {
            self.run(cure)?;
        }
        refused.retain(|(_, (node, tuple))| {
            self.each(|it| it.runner.holds(*node, tuple)).contains(&true)
        });
        Ok(refused.into_iter().map(|it| it.0).collect())
    }

    /// The work at which a search for cures that nothing suggests ends. A large fleet has ever more ways to try,
    /// and under plain rules the search has met every obstacle already.
    pub fn most_for_guessing(&self) -> usize {
        let is_plain = self.planners[self.current].runner.is_plain();
        let share = if self.has_all_inputs() && !is_plain { 1 } else { PLANNING_SHARE };
        let most = self.graph().verifier.max_tried / share;
        self.work() + most
    }

    pub fn work(&self) -> usize {
        self.planners.iter().map(|it| it.runner.work).sum()
    }

    /// Has the planner build a cure around a cause.
    pub fn plan(&mut self, at: usize, most_work: usize) -> Result<(), Stop> {
        if self.is_staying() {
            return Ok(());
        }
        let own = self.remedies_of(at);
        let edits = own.iter().filter_map(Remedy::edit).cloned().collect_vec();
        let likely = self.causes.iter().filter_map(|it| it.first_remedy.as_ref()?.edit());
        let likely = likely.map(|it| vec![it.clone()]).collect_vec();
        for (_, prefix) in (0..ATTEMPTS_FOR_ONE).cartesian_product(0..self.planners.len()) {
            if self.causes[at].has_passed || self.work() > most_work {
                break;
            }
            let (old_rules, planner) = (self.old_rules, self.planner(prefix));
            // Its trials keep the links and the rules of the last one.
            let links = planner.runner.severed().into_iter().map(Remedy::Reconnect);
            let given = links
                .chain(own.iter().filter(|it| it.edit().is_none()).cloned())
                .unique()
                .collect_vec();
            planner.runner.trial_of(&given, old_rules)?;
            planner.likely.clone_from(&likely);
            let known = planner.cures.len();
            if planner.attempt(&edits) == Err(Stop::TooLong) {
                return Err(Stop::TooLong);
            }
            if let Some(cure) = planner.cures.get(known).cloned() {
                let cure =
                    cure.into_iter().map(|it| self.remedy(it)).chain(given.clone()).collect_vec();
                match own.is_empty() {
                    true => self.try_with_what_is_due(&[], &cure)?,
                    false => self.try_suggested(&cure)?,
                }
            }
        }
        Ok(())
    }
}
