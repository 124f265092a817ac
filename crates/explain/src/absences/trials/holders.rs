//! All that holds a tuple up. The search finds what it rests on now, but something else may take the
//! place of that, and a rule also cites what it could do without, such as the members of an `every`.

mod cuts;

use foldhash::{HashMap, HashSet};
use inquest_lookups::{Task, WhyNotQuery};
use inquest_proof::{Id, Prover};
use inquest_rules::{Pattern, Tuple, Type};
use itertools::Itertools;

use super::super::Reason;
use super::super::cures::{Goal, Leaf, Search};
use super::super::runner::{Difference, Edit, Runner, Stop};
use super::{MAX_TOGETHER, Suspect};
use crate::graph::Graph;

/// How many holders are tried in a table that has no other trials, such as a job's, and how many grounds
/// of choices.
const MAX_HOLDERS: usize = 1024;
const UNWEIGHED: &str = "not every cause could be tried, so one may not matter";
const UNTRIED: &str = "not all that holds it up could be tried, so there may be more";

struct Holders<'g, 'w> {
    runner: Runner<'g, 'w>,
    asked: Pattern,
    /// The keys that match.
    keys: HashSet<Tuple>,
    /// The tuple is a choice, and counts as gone once the rules do not allow it.
    needs_grounds: bool,
    /// Each as the edit that takes it away, with the keys between it and the question.
    found: Vec<(Edit, Vec<Difference>)>,
    index: HashMap<Edit, usize>,
    /// Set where a fleet has too many inputs to try. A tuple that needs any but so many of them counts as gone.
    only_first: Option<usize>,
    /// Each set of them that was seen to hold it up.
    supports: Vec<Vec<usize>>,
}

impl Graph<'_> {
    /// The `proposed` causes of a tuple's staying, with the other holders and without the idle ones.
    pub(in super::super) fn all_holders(
        &mut self,
        root: usize,
        mut proposed: Vec<Leaf>,
    ) -> Vec<Leaf> {
        let node = self.vertices[root].id.node();
        let asked = self.why_not.in_force.or(self.pattern_of(root)).cloned();
        let program = self.prover.program_at(node, self.prover.question.scope.to, Some(root));
        let Some((asked, program)) = asked.zip(program) else { return proposed };
        let is_recursive = program.is_recursive(asked.table());
        let is_tried = is_recursive || program.needs_trials(asked.table());
        if self.why_not.settled.is_some() {
            return proposed;
        } else if !is_tried && proposed.len() > MAX_HOLDERS {
            self.trails.limits.insert(UNWEIGHED.to_owned());
            self.why_not.tests.left_out.extend(proposed.iter().map(|it| it.2));
            return proposed;
        }
        // What stands is read whole, so no search for an earlier change matters here.
        let (subject, unsearched) = (self.subject(), self.unsearched);
        let runner = Runner::of(self, root, &asked, is_recursive);
        let Some(mut holders) = Holders::new(runner, asked) else { return proposed };
        // Any link of a fleet is on some detour. Only where the thing comes from is worth telling.
        let is_source = |edit: &Edit| {
            let values = program.values(&edit.key).into_iter().flatten().collect_vec();
            values.iter().any(|it| subject.contains(it) && it.ty() != Type::Node)
                || !(values.is_empty() || values.iter().any(|it| it.ty() == Type::Node))
        };
        let idle = match is_recursive {
            true => holders.exhaust(|_, edit| Ok(is_source(edit))).map(|_| Vec::new()),
            false => holders.idle(),
        };
        let weighed = idle.is_ok().then(|| holders.weigh(&proposed, !is_recursive)).flatten();
        let (idle, mut spared) =
            weighed.map_or((idle, HashSet::default()), |it| (Ok(it.holders), it.vertices));
        let mut others = Vec::new();
        let Holders { mut runner, found, .. } = holders;
        let named: HashSet<_> = proposed.iter().map(|&(.., at)| at).collect();
        for (place, (edit, path)) in found.into_iter().enumerate() {
            let key = program.pattern_of_key(edit.key.key()).filter(|_| edit.to.is_none());
            let Some(change) = key.and_then(|key| runner.last_change(edit.node, &key)) else {
                continue;
            };
            let vertex = runner.graph.index_of(&Id::Record(edit.node, change.1.position));
            if idle.as_ref().is_ok_and(|idle| idle.contains(&place)) {
                spared.extend(vertex);
            } else if !vertex.is_some_and(|at| named.contains(&at)) {
                others.push(Suspect { path, ..Suspect::of(change) });
            }
        }
        self.unsearched = unsearched;
        self.trails.limits.extend((idle == Err(Stop::TooLong)).then(|| UNTRIED.to_owned()));
        if self.wanted.is_empty() {
            proposed.retain(|(.., at)| !spared.contains(at));
            let others = self.follow_paths(root, &others).into_iter().flatten();
            let (sources, rest): (Vec<_>, Vec<_>) = others
                .map(|at| (Reason::Holds, None, at))
                .partition(|it| self.mentions(it.2, &subject));
            let is_wiring = |it: &Leaf| it.0 == Reason::Holds && !self.mentions(it.2, &subject);
            let place = proposed.iter().position(is_wiring).unwrap_or(proposed.len());
            proposed.splice(place..place, sources);
            proposed.extend(rest);
        }
        proposed
    }

    /// Leaves out of the `grounds` of the choices at some vertices those that help to allow none.
    pub(in super::super) fn drop_idle_grounds(
        &mut self,
        choices: &[(usize, Pattern)],
        grounds: &mut Vec<Leaf>,
        is_long_chain: bool,
    ) {
        if grounds.is_empty() {
            return;
        } else if choices.len() + grounds.len() > MAX_HOLDERS {
            self.trails.limits.insert(UNWEIGHED.to_owned());
            return;
        } else if is_long_chain {
            Prover::in_bulk(self, true, |it| it.ask_for_grounds(choices));
            if !self.wanted.is_empty() {
                return;
            }
        }
        let (mut idle, mut tried, unsearched) =
            (grounds.clone(), HashSet::default(), self.unsearched);
        let ways = if idle.len() > MAX_TOGETHER { self.why_not.ways.clone() } else { Vec::new() };
        let (search, mut work) = (Search::new(&ways), 0);
        for (at, choice) in choices {
            let below = self.vertices[*at]
                .next
                .iter()
                .flat_map(|&it| search.under(Goal::Vertex(it), |_| true));
            let below: HashSet<_> = below.collect();
            let own = idle
                .iter()
                .copied()
                .filter(|it| idle.len() <= MAX_TOGETHER || below.contains(&it.2))
                .collect_vec();
            if own.is_empty() {
                continue;
            }
            let holders = Holders::new(Runner::caught_up(self, *at, choice), choice.clone());
            let weighed = holders.and_then(|mut it| {
                (it.needs_grounds, it.runner.work) = (true, it.runner.work + work);
                let weighed = it.weigh(&own, false);
                work = it.runner.work;
                weighed
            });
            tried.extend(own.iter().map(|it| it.2));
            let deciding = weighed.iter().flat_map(|it| &it.deciding);
            self.why_not.tests.grounds.extend(deciding.map(|&ground| (ground, *at)));
            idle.retain(|it| {
                !own.contains(it)
                    || weighed.as_ref().is_some_and(|weighed| weighed.vertices.contains(&it.2))
            });
        }
        self.unsearched = unsearched;
        grounds.retain(|it| !(idle.contains(it) && tried.contains(&it.2)));
    }

    /// Asks for what the trials of some choices will start from, and so for all that this leads to.
    fn ask_for_grounds(&mut self, choices: &[(usize, Pattern)]) {
        for (at, choice) in choices {
            let (node, key) = (self.vertices[*at].id.node(), choice.keys_only());
            let read = self.rules.read_for(node, &key).into_iter().filter(Pattern::is_exact);
            for keys in read.chain([key]) {
                self.find(node, &Task::Query(WhyNotQuery::LinkedPremises(Box::new(keys)).into()));
            }
        }
    }
}

impl<'g, 'w> Holders<'g, 'w> {
    fn new(runner: Runner<'g, 'w>, asked: Pattern) -> Option<Self> {
        let rows = runner.asked().filter(|_| runner.graph.wanted.is_empty())?;
        let keys = rows.iter().filter(|it| asked.matches(it)).map(Tuple::key_only).collect();
        let (needs_grounds, found, index, supports) = Default::default();
        Some(Self { runner, asked, keys, needs_grounds, found, index, only_first: None, supports })
    }

    /// Finds all holders, and returns those that make no difference, whichever others are gone.
    fn idle(&mut self) -> Result<Vec<usize>, Stop> {
        let (spare, stands) =
            self.exhaust(|holders, edit| holders.survives(&[holders.index[edit]]))?;
        if stands {
            // Unless something holds it up that is no input, such as a belief that lags.
            let is_held_by_inputs = spare.len() < self.found.len();
            return Ok(if is_held_by_inputs { spare } else { Vec::new() });
        }
        let mut idle = Vec::new();
        for &holder in spare.iter().filter(|_| spare.len() <= MAX_TOGETHER) {
            idle.extend(self.cut_for(holder, &spare)?.is_none().then_some(holder));
        }
        Ok(idle)
    }

    /// Takes away each holder that passes a test, and then each that takes its place. Returns them,
    /// and whether the tuple still stands.
    fn exhaust(
        &mut self,
        test: impl Fn(&mut Self, &Edit) -> Result<bool, Stop>,
    ) -> Result<(Vec<usize>, bool), Stop> {
        let (mut gone, mut next) = (Vec::new(), 0);
        loop {
            let stands = self.survives(&gone)?;
            if next == self.found.len() {
                return Ok((gone, stands));
            }
            while let Some(edit) = self.found.get(next).map(|it| it.0.clone()) {
                gone.extend(test(self, &edit)?.then_some(next));
                next += 1;
            }
        }
    }

    /// Whether all matches stand without some holders. Notes what holds them up then.
    fn survives(&mut self, gone: &[usize]) -> Result<bool, Stop> {
        let (left, mut support) = (self.left_without(gone)?, Vec::new());
        for (edit, path) in self.runner.holders_of(&left) {
            support.push(self.place_of(edit, path));
        }
        self.supports.push(support);
        Ok(left.len() == self.keys.len())
    }

    fn place_of(&mut self, edit: Edit, path: Vec<Difference>) -> usize {
        *self.index.entry(edit.clone()).or_insert_with(|| {
            self.found.push((edit, path));
            self.found.len() - 1
        })
    }

    fn left_without(&mut self, gone: &[usize]) -> Result<Vec<Tuple>, Stop> {
        let edits = gone.iter().map(|&it| &self.found[it].0).collect_vec();
        if self.needs_grounds {
            let is_allowed = self.runner.would_allow(&self.asked, &edits)?;
            return Ok(self.keys.iter().filter(|_| is_allowed).cloned().collect());
        }
        let rows = self.runner.trial(&edits)?;
        let is_left = |it: &&Tuple| self.asked.matches(it) && self.keys.contains(&it.key_only());
        Ok(rows.iter().filter(is_left).cloned().collect())
    }
}
