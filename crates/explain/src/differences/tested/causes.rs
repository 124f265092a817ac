//! A cause passes if it mattered to the asked key, or to a choice that passes.

use foldhash::{HashMap, HashSet};
use inquest_log::{Entry, Record};
use inquest_lookups::{Burst, Period, RACE_MS};
use inquest_proof::Id;
use inquest_roster::NodeId;
use inquest_rules::{Kind, Model, Pattern, Tuple};
use inquest_sealed::Follow;
use itertools::Itertools;

use crate::differences::past::{Past, Unfit};
use crate::differences::trial::MAX_CHANGES;
use crate::differences::trials::{End, Set, Trials, fingerprint};
use crate::graph::{Graph, KeptTrials};

const FALLS_SHORT: &str =
    "the causes that are named do not account for the change, so there may be others";
/// How many links of one answer get a trial of their own.
const MAX_TRIALS: usize = 256;

/// A cause, and the step or choice that its trail leads to.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Link {
    cause: usize,
    goal: usize,
    /// The goal is a change of the asked key, and not a choice on the way to one.
    is_direct: bool,
    /// No step between them only renews a tuple.
    is_chain: bool,
}

/// What a trial looks at: whether some choices are allowed, and the values of some keys.
struct Goal<'w> {
    node: NodeId,
    record: &'w Record,
    is_choice: bool,
    choices: Vec<&'w Record>,
    keys: Vec<Pattern>,
}

impl<'w> Graph<'w> {
    pub(super) fn test_causes(&mut self) {
        let Some(root) = self.root else { return };
        let vertex = |&(node, position)| self.index_of(&Id::Record(node, position));
        let mut passed = HashSet::from_iter(self.trails.tests.passed.iter().filter_map(vertex));
        let allowed = self.trails.tests.allowed.iter();
        let mut grounds = allowed.filter_map(|(it, by)| vertex(it).zip(vertex(by))).collect_vec();
        // One step is explained by its own trail, whatever came of it.
        let has_trials = matches!(self.question.follow(), Follow::Standing | Follow::Triggers)
            && self.needs_trials_at(root);
        let mut trials_left = MAX_TRIALS;
        for link in self.links_to_causes() {
            if passed.contains(&link.cause) || link.is_direct && self.has_failed(link, has_trials) {
                continue;
            }
            let holds = match has_trials && self.can_be_undone(link) {
                true if trials_left == 0 => false,
                true => {
                    trials_left -= 1;
                    self.try_link(link) == Some(true)
                }
                false if has_trials && link.is_direct => {
                    link.is_chain && self.only_mends_a_reset(link.cause) != Some(true)
                }
                false => link.is_chain,
            };
            match link.is_direct {
                true => passed.extend(holds.then_some(link.cause)),
                false => grounds.extend(holds.then_some((link.goal, link.cause))),
            }
        }
        let mut grounds: HashMap<_, _> = grounds.into_iter().into_group_map().into_iter().collect();
        let mut due = Vec::from_iter(passed);
        while let Some(at) = due.pop() {
            self.vertices[at].tested = true;
            due.extend(grounds.remove(&at).into_iter().flatten());
        }
    }

    /// Whether the first vertex of a way has mattered to its last. None if no trial could tell.
    pub(crate) fn test_way(&mut self, way: &[usize], is_direct: bool) -> Option<bool> {
        let (&cause, &goal) = way.first().zip(way.last())?;
        let is_chain = way.iter().tuple_windows().all(|(&by, &at)| {
            self.vertices[at].trigger == Some(by) && (at == goal || !self.renews_derived(at))
        });
        let link = Link { cause, goal, is_direct, is_chain };
        if is_chain && !self.needs_trials_at(self.root?) {
            return Some(true);
        }
        if self.can_be_undone(link) { self.try_link(link) } else { is_chain.then_some(true) }
    }

    /// Beside a fault, a gap or a limit, the answer says already that it may lack a cause.
    pub(super) fn note_shortfall(&mut self) {
        let is_net = |it: &Burst| it.before != it.after;
        if self.trails.bursts.and_then(|it| it.main()).is_some_and(is_net)
            && !self.is_broken()
            && self.trails.limits.is_empty()
        {
            let causes = self.root_causes(&self.cause_paths());
            let has_none = !causes.is_empty() && causes.iter().all(|&at| !self.vertices[at].tested);
            if self.trails.tests.falls_short || has_none {
                self.trails.limits.insert(FALLS_SHORT.to_owned());
            }
        }
    }

    /// A reset that only cuts a hunt short makes no settled difference. But it does end the stale value.
    fn has_failed(&self, Link { cause, .. }: Link, has_trials: bool) -> bool {
        self.place_of(cause).is_some_and(|it| self.trails.tests.failed.contains(&it))
            && (has_trials || !matches!(self.entry_at(cause), Some(Entry::Reset { .. })))
    }

    /// Trials have no change for a new session or for what is older than the lookback, and see no renewal.
    fn can_be_undone(&self, Link { cause, goal, .. }: Link) -> bool {
        cause != goal
            && !self.only_renews(goal)
            && self.step_at(cause).is_some_and(|it| !it.standing)
            && !matches!(self.entry_at(cause), Some(Entry::Open { .. }))
    }

    fn entry_at(&self, at: usize) -> Option<&'w Entry> {
        Some(&self.step_at(at)?.record.entry)
    }

    /// The links on all trails, those from the asked key first.
    fn links_to_causes(&self) -> Vec<Link> {
        let ends = self.root.iter().chain(self.trails.burst_ends.iter().flatten());
        let ends = ends.chain(&self.trails.held_up);
        let mut starts = ends.map(|&end| (end, end, true)).collect_vec();
        // What a reset kept back would have gone on the same way.
        let mut behind = HashMap::<_, Vec<_>>::default();
        for (&first, &under) in &self.trails.behind {
            behind.entry(under).or_default().push(first);
        }
        // The search can come to a choice that is on no trail from an end.
        let choices = self.trails.from.keys().copied().filter(|&at| self.is_choice(at));
        starts.extend(choices.map(|at| (at, at, false)));
        if self.question.follow() == Follow::Causes {
            let shared = self.cause_paths().into_iter().filter(|&at| self.is_cause(at));
            let on_trails = HashSet::from_iter(self.trails_of(starts[0].0));
            starts.extend(shared.filter(|at| !on_trails.contains(at)).map(|at| (at, at, true)));
        }
        let (mut links, mut seen, mut next) = (Vec::new(), HashSet::default(), 0);
        while let Some(&(start, mut goal, mut is_direct)) = starts.get(next) {
            next += 1;
            if !seen.insert((start, goal, is_direct)) {
                continue;
            }
            let mut is_chain = true;
            for &at in self.trails.from.get(&start).map_or(&[start][..], Vec::as_slice) {
                is_chain &= !self.renews_derived(at) || is_direct && self.only_renews(goal);
                is_chain &= self.only_ends_a_reset(at) != Some(true);
                if self.is_cause(at) && (is_direct || at != goal) {
                    links.push(Link { cause: at, goal, is_direct, is_chain });
                }
                if self.is_choice(at) {
                    (goal, is_direct, is_chain) = (at, false, true);
                }
                let branches = behind.get(&at).into_iter().flatten();
                let branches = branches.filter(|it| self.trails.from.contains_key(it));
                starts.extend(branches.map(|&first| (first, goal, is_direct)));
            }
        }
        links.into_iter().unique().sorted_by_key(|it| !it.is_direct).collect()
    }

    fn is_cause(&self, at: usize) -> bool {
        self.step_at(at).is_some_and(|it| it.standing) || self.direct_cause(&[at]).is_some()
    }

    /// Whether a send with a new value has brought back what a reset on its link took. The old value would have done
    /// that too, once the link was back.
    fn only_ends_a_reset(&self, at: usize) -> Option<bool> {
        self.trails.bursts?.main().filter(|it| it.before.is_some() && it.before == it.after)?;
        let is_own_reset = self.link_reset_first()? == self.link_of_news(at)?;
        Some(is_own_reset && self.step_at(at)?.before.is_some())
    }

    /// Whether a vertex opens a session on the link whose reset began the burst, and the key has ended with another
    /// value. That link is then as it was before, and no trial has shown that its return made the difference.
    fn only_mends_a_reset(&self, at: usize) -> Option<bool> {
        self.trails.bursts?.latest.first().filter(|it| it.before != it.after)?;
        Some(self.link_reset_first()? == self.link_opened_by(at)?)
    }

    /// The receiver and the sender, if a reset set off the first change of the last burst.
    fn link_reset_first(&self) -> Option<(NodeId, NodeId)> {
        self.link_reset_by(self.trails.from.get(self.trails.burst_ends.first()?.get(1)?)?)
    }

    /// A send that is repeated after a reset is news to its receiver.
    fn renews_derived(&self, at: usize) -> bool {
        let event = self.entry_at(at).and_then(Entry::event);
        self.only_renews(at) && event.is_some_and(|it| !it.tuple.is_outgoing())
    }

    /// Runs the rules from just before the cause up to its goal, with and without it.
    fn try_link(&mut self, link @ Link { cause, goal: under, .. }: Link) -> Option<bool> {
        let (place, goal) = (self.place_of(cause)?, self.goal_of(link)?);
        let (scope, Record { time, entry, .. }) =
            (self.question.scope, &self.step_at(cause)?.record);
        // News that raced it has to settle. But a reset is a change only until it is mended.
        let may_settle = link.is_direct && !matches!(entry, Entry::Reset { .. });
        let until = goal.record.time.plus_ms(if may_settle { RACE_MS } else { 0 }).min(scope.to);
        let period = Period { since: time.minus_ms(RACE_MS).max(scope.cutoff()), until };
        let program = self.program_at(goal.node, goal.record.time, Some(under))?;
        let made = goal.choices.iter().map(|&it| (goal.node, it)).collect_vec();
        let mut keys = self.keys_for_trials(&made, under)?;
        keys.extend(goal.keys.iter().map(|it| (goal.node, it.clone())));
        let asked = keys.iter().map(|(_, keys)| keys.clone()).unique().collect();
        let mut past = Past::new(self, under, program, asked, period);
        past.read_all(self, keys).ok().filter(|()| period.since < period.until)?;
        past.take_stock(self);
        let name = fingerprint(&("link", place, goal.record.position, link.is_chain));
        let (kept, key) = (&KeptTrials::of(self.verifier).steps, [fingerprint(&past), name]);
        let holds = kept.get(key).unwrap_or_else(|| {
            let mut trials = past.set_up(End::Last, MAX_CHANGES).ok()?;
            let one = trials.changes().iter().position(|it| it.place() == Some(place))?;
            // Trials have no value that only passed. But where nothing raced, nothing else can have given it.
            let is_alone = trials.changes().iter().filter(|it| it.place().is_some()).count() == 1;
            let holds = link.is_chain && is_alone || goal.turns_on(&mut trials, one) == Ok(true);
            self.spend(goal.node, trials.spent() as usize);
            Some(holds)
        });
        kept.keep(key, &holds);
        holds
    }

    /// An application acts on what the rules allow, or on what came of its choice before.
    fn goal_of(&mut self, Link { goal, is_direct, .. }: Link) -> Option<Goal<'w>> {
        let (node, step) = (self.vertices[goal].id.node(), self.step_at(goal)?);
        let (record, program) = (&step.record, self.cluster.program(step.roster_version)?);
        let event = record.entry.event()?;
        if is_direct {
            let keys = vec![program.pattern_of_key(event.tuple.key())?];
            return Some(Goal { node, record, is_choice: false, choices: Vec::new(), keys });
        }
        let is_made = |it: &&Record| it.entry.event().is_some_and(|it| it.present);
        let old = self.earlier(goal).iter().rfind(is_made);
        let then = old.and_then(|it| self.program_at(node, it.time, Some(goal)));
        let results = old.and_then(|it| it.entry.event()).into_iter().flat_map(|old| {
            then.into_iter().chain([&**program]).flat_map(move |it| it.affected(node, old))
        });
        let mut keys = results.unique().collect_vec();
        keys.retain(|it| program.table(it.table()).is_some_and(|it| it.kind == Kind::Derived));
        let choices = Some(record).filter(is_made).into_iter().chain(old).collect();
        Some(Goal { node, record, is_choice: true, choices, keys })
    }
}

impl Goal<'_> {
    fn turns_on(&self, trials: &mut Trials, one: usize) -> Result<bool, Unfit> {
        let later = match self.is_choice {
            true => trials.since_record(self.node, self.record),
            false => trials.none(),
        };
        let together = trials.changes()[one].time;
        let raced = trials.set_of(trials.changes().iter().positions(|it| it.time == together));
        for [one, other] in trials.contrasts(one, &raced) {
            if self.seen(trials, &(&one | &later))? != self.seen(trials, &(&other | &later))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn seen(&self, trials: &mut Trials, undone: &Set) -> Result<(Vec<bool>, Vec<Tuple>), Unfit> {
        let allowed = self.choices.iter().map(|it| trials.allows(undone, self.node, it));
        let allowed = allowed.try_collect()?;
        let held = |model: &Model, _| {
            self.keys.iter().flat_map(|it| model.select(self.node, it)).cloned().collect_vec()
        };
        Ok((allowed, trials.without(undone, held)?))
    }
}
