//! Which period the trials of a burst cover, and when logs have to check them.
//!
//! Trials on the fleet's notes only nominate. Where they add a cause, drop one or end otherwise than
//! the asked node did, the links that their values rest on are read from the logs, and they run again.

mod honest;
mod overruled;
mod rivals;

use std::collections::BTreeSet;
use std::slice::from_ref;

use foldhash::HashSet;
use inquest_log::Entry;
use inquest_lookups::{Period, QUIET_MS, TrailFinding, TrailQuery, Transition};
use inquest_proof::{Id, Trust};
use inquest_roster::{Format, NodeId, Time};
use inquest_rules::{Kind, Pattern, Program, Slice, Tuple};
use inquest_sealed::notes::{Note, NotesQuery};
use itertools::Itertools;

pub(crate) use self::honest::HonestRun;
use self::overruled::Unmodelled;
use super::past::{Hidden, Past, SupportingBelief, Unfit};
use super::round::Round;
use super::search::Place;
use super::trial::Tried;
use super::trials::End;
use crate::graph::Graph;

const ONLY_NEAR: &str = "the rules could not be rerun over the whole window, so only changes within 5 s of the key's own were weighed";

/// A send that would have given another value, and that its receiver's log lacks.
pub(super) struct Missed {
    pub send: Place,
    pub receiver: NodeId,
    /// Whether that log agrees with the sender's, and with what the receiver acknowledged. False if the
    /// trials lack a node's inputs, with which they might never have come to this link.
    pub is_true: bool,
}

/// What trials add to the causes that are named.
pub(super) type Outcome = (Tried, Vec<Missed>);

/// The trials for one change of one key.
pub(super) struct WhyTrials<'w> {
    node: NodeId,
    /// The vertex of the burst's last change.
    under: usize,
    change: &'w Transition,
    program: &'w Program,
    /// The causes on its trails, and from when they were under way.
    on_trails: HashSet<Place>,
    since: Time,
    /// The root causes that it has been given to weigh.
    named: HashSet<Place>,
    /// The whole window, if that is to be tried first.
    window: Option<Period>,
    /// Each is tried if the rules do not account for the one before.
    near: Vec<Period>,
    /// Those of all these at whose ends the asked node did not follow its rules.
    lawless: Vec<Period>,
    /// The records that ended a belief which the model lacks, and which would have won. Each has the start of
    /// the period.
    pub unmodelled: Vec<(Place, Time)>,
    /// The first attempt, once it has begun.
    begun: Option<(Past<'w>, Option<Round<'w>>)>,
}

impl<'w> WhyTrials<'w> {
    /// None if no rules give the key.
    pub fn new(
        graph: &mut Graph<'w>,
        under: usize,
        change: &'w Transition,
        period: Period,
        on_trails: HashSet<Place>,
    ) -> Option<Self> {
        let node = graph.vertices[under].id.node();
        let program = graph.program_at(node, change.to, Some(under))?;
        if matches!(program.table(change.keys.table())?.kind, Kind::Input | Kind::Choice) {
            return None;
        }
        let (scope, since) = (graph.question.scope, period.since);
        let opened = scope.from.minus_ms(1).max(scope.cutoff());
        let quiet = change.new.period.since;
        let start = since.min(if scope.is_instant() { quiet } else { quiet.max(opened) });
        // Until the burst is over, another change can take the place of a cause that is undone.
        let ends = [change.to.plus_ms(QUIET_MS).min(scope.to), period.until, change.to];
        let near =
            ends.into_iter().dedup().map(|until| Period { since: start, until }).collect_vec();
        let window = Period { since: start.min(opened), until: scope.to };
        let window = Some(window).filter(|it| change.spans_window && *it != near[0]);
        let (named, lawless, unmodelled, begun) = Default::default();
        Some(Self {
            node,
            under,
            change,
            program,
            on_trails,
            since,
            named,
            window,
            near,
            lawless,
            unmodelled,
            begun,
        })
    }

    /// None unless the fleet's notes show that the causes are those on the trails, and no others. Then
    /// no other cause need be sought in the logs.
    pub fn confirm(&mut self, graph: &mut Graph<'w>) -> Option<Outcome> {
        self.lawless = self.lawless_periods(graph);
        let period = Some(self.window.unwrap_or(self.near[0]));
        let mut past = self.past(graph, period.filter(|it| !self.lawless.contains(it))?);
        let believed = self.believed(graph, &mut past);
        if !graph.wanted.is_empty() {
            past.ask_for_notes(graph);
            return None;
        }
        past.take_notes(graph).ok().filter(|&has_notes| has_notes)?;
        let (mut round, unmodelled) = self.first_round(graph, &mut past, believed).ok().unzip();
        let Unmodelled { ends, overruled, .. } = unmodelled.unwrap_or_default();
        self.unmodelled = ends.into_iter().map(|it| (it, past.period.since)).collect();
        if !overruled.is_empty() {
            past.check(graph, &(self.node, self.change.keys.clone()), &overruled).ok();
            round = None;
        }
        if !self.hear_rivals(graph, &mut past).is_empty() {
            round = None;
        }
        let confirm = |round: &mut Round| {
            let named = self.on_trails.clone();
            round.step(("confirm", in_order(&named)), move |trial, _| trial.confirm(&named))
        };
        match self.run(graph, &mut past, round, confirm) {
            Ok((_, Some(tried))) => return self.finish(graph, past, Ok(tried)).ok()?,
            ran => self.begun = Some((past, ran.ok().map(|(round, _)| round))),
        }
        None
    }

    /// Asks for what the notes of the whole window take, while the trails are still being followed.
    pub fn ask_ahead(self, graph: &mut Graph<'w>) {
        let period = self.window.unwrap_or(self.near[0]);
        if self.change.spans_window && period.since.plus_ms(1) == graph.question.scope.from {
            self.past(graph, period).ask_for_notes(graph);
        }
    }

    pub fn has_notes(&self) -> bool {
        self.begun.is_some()
    }

    /// Whether its trials account for the change, and cover every input of the fleet.
    pub fn covers_fleet(&self) -> bool {
        matches!(self.begun, Some((_, Some(_)))) && self.change.before != self.change.after
    }

    /// `named` are the root causes so far. None where the rules cannot be rerun.
    pub fn weigh(mut self, graph: &mut Graph<'w>, named: &HashSet<Place>) -> Option<Outcome> {
        self.named.clone_from(named);
        if self.change.before == self.change.after {
            // Trials add no cause to a flap, but a lasting change that the search met may cancel out.
            let lasting = self.lasting_beside_trails(graph, named);
            if !lasting.is_empty() {
                let (Tried { bystanders, .. }, _) =
                    self.attempt(graph, self.near[0], &lasting).ok()??;
                return Some((Tried { bystanders, ..Tried::default() }, Vec::new()));
            }
            // What could not be read may have kept the notes from settling it.
            self.begun.and_then(|(past, _)| past.finish(graph, Ok(())).ok());
            return None;
        }
        if let Some(window) = self.window {
            let tried = self.attempt(graph, window, named).ok().flatten();
            if tried.is_some() || !graph.wanted.is_empty() {
                return tried;
            }
        }
        let tried =
            self.near.clone().into_iter().find_map(|it| self.attempt(graph, it, named).ok());
        match tried {
            None => graph.could_not_rerun(),
            Some(Some(_)) if self.window.is_some() => {
                _ = graph.trails.limits.insert(ONLY_NEAR.into())
            }
            Some(_) => {}
        }
        tried?
    }

    /// For a key that has no value at either end: what keeps it so, beside the `on_trails` causes of another.
    pub fn keeping_away(self, graph: &mut Graph<'w>) -> Option<Tried> {
        let mut past = self.past(graph, self.window.unwrap_or(self.near[0]));
        let weigh = |round: &mut Round| {
            let named = self.on_trails.clone();
            round.step(("away", in_order(&named)), move |it, _| it.keeping_away(&named).map(Some))
        };
        let ran =
            self.read(graph, &mut past).and_then(|()| self.run(graph, &mut past, None, weigh));
        let tried = ran.and_then(|(_, tried)| tried.ok_or(Unfit::Unlike));
        past.finish(graph, tried).map_err(|_| graph.could_not_rerun()).ok()?
    }

    /// Leaves out those whose keys no node had an input for, if the fleet's notes tell. All have one period.
    pub fn retain_given(all: &mut Vec<Self>, graph: &mut Graph<'w>) -> Option<()> {
        let first = all.first().filter(|it| it.change.is_in_loop)?;
        let Period { since: from, until: to } = first.window.unwrap_or(first.near[0]);
        let inputs = |it: &Self| {
            let mut given = Slice::new(&[it.program], from_ref(&it.change.keys)).given();
            given.retain(|keys| !keys.is_whole_table() && !it.program.is_negated(keys.table()));
            given
        };
        let keys = all.iter().flat_map(inputs).unique().collect_vec();
        keys.first()?;
        let notes = graph.fleet_notes(&NotesQuery { keys, since: from, from, to });
        let noted = notes.iter().flat_map(|it| it.earlier.iter().chain(&it.changes));
        let is_noted = |keys: &Pattern| {
            noted.clone().any(
                |it| matches!(&it.what, Note::Input { tuple, .. } if keys.matches_key(tuple.key())),
            )
        };
        all.retain(|it| inputs(it).iter().any(is_noted));
        Some(())
    }

    /// If a liar's own log does not give the values that it logged, then no run of the whole fleet will.
    fn lawless_periods(&self, graph: &mut Graph<'w>) -> Vec<Period> {
        if !self.change.is_in_loop || !matches!(*graph.vertices[self.under].trust, Trust::Faulty(_))
        {
            return Vec::new();
        }
        let read = |&period: &Period| {
            let mut past = self.past(graph, period);
            let asked = (self.node, self.change.keys.clone());
            past.courses(graph, &asked).and(past.read(graph, &asked)).ok().map(|_| past)
        };
        let mut pasts = self.window.iter().chain(&self.near).filter_map(read).collect_vec();
        pasts.retain_mut(|past| {
            let Ok(mut round) = self.round(graph, past, End::Last) else { return false };
            let compared = self.compare_ends(graph, past, &mut round);
            graph.spend(self.node, round.spent());
            compared == Err(Unfit::Unlike)
        });
        pasts.iter().map(|it| it.period).collect()
    }

    fn lasting_beside_trails(&self, graph: &mut Graph, named: &HashSet<Place>) -> HashSet<Place> {
        let has_lasted = |&(node, position): &Place| {
            let query = TrailQuery::Changes(Box::new(self.near[0]), position);
            matches!(
                graph.trail_query(node, query, Some(self.under)),
                Some(TrailFinding::Changes(true))
            )
        };
        named.difference(&self.on_trails).copied().sorted().filter(has_lasted).collect()
    }

    fn past(&self, graph: &Graph<'w>, period: Period) -> Past<'w> {
        let mut past =
            Past::new(graph, self.under, self.program, vec![self.change.keys.clone()], period);
        if self.change.spans_window {
            let Period { since, until } = self.near[0];
            past.focus = Period { since: since.max(self.change.to.minus_ms(QUIET_MS)), until };
            past.on_trails = self.on_trails.clone();
        }
        past
    }

    fn round(
        &self,
        graph: &mut Graph<'w>,
        past: &mut Past<'w>,
        start: End,
    ) -> Result<Round<'w>, Unfit> {
        if !graph.wanted.is_empty() {
            return Err(Unfit::Unread);
        }
        Ok(Round::new(graph, past, start, self.node, self.change))
    }

    fn attempt(
        &mut self,
        graph: &mut Graph<'w>,
        period: Period,
        named: &HashSet<Place>,
    ) -> Result<Option<Outcome>, Unfit> {
        if self.lawless.contains(&period) {
            return Err(Unfit::Unlike);
        }
        let (mut past, round) =
            self.begun.take().unwrap_or_else(|| (self.past(graph, period), None));
        let weigh = |round: &mut Round| {
            let (named, on_trails, since) = (named.clone(), self.on_trails.clone(), self.since);
            let name = ("weigh", in_order(&named), in_order(&on_trails), since);
            round.step(name, move |trial, _| trial.weigh(&named, &on_trails, since).map(Some))
        };
        let ran =
            self.read(graph, &mut past).and_then(|()| self.run(graph, &mut past, round, weigh));
        self.finish(graph, past, ran.and_then(|(_, tried)| tried.ok_or(Unfit::Unlike)))
    }

    fn read(&self, graph: &mut Graph<'w>, past: &mut Past<'w>) -> Result<(), Unfit> {
        if !past.has_notes() && !past.take_notes(graph)? {
            past.read_upstream(graph, (self.node, self.change.keys.clone()))?;
            // It would otherwise take a wave of its own.
            past.ask_for_reopened(graph);
            // A node under other rules can close a loop.
            past.take_notes(graph)?;
        }
        Ok(())
    }

    /// What `weigh` makes of trials that end as the asked node did, once logs have checked all that
    /// they need to.
    fn run(
        &self,
        graph: &mut Graph<'w>,
        past: &mut Past<'w>,
        mut begun: Option<Round<'w>>,
        weigh: impl Fn(&mut Round) -> Result<Option<Tried>, Unfit>,
    ) -> Result<(Round<'w>, Option<Tried>), Unfit> {
        let (asked, mut start) = ((self.node, self.change.keys.clone()), End::Last);
        // Where logs are read only because some notes are missing, they decide the gaps and nothing else. Under
        // a later seal, which has those notes, they would not be read.
        let mut by_notes: Option<Tried> = None;
        let is_net = self.change.before != self.change.after;
        loop {
            let mut round = begun.take().map_or_else(|| self.round(graph, past, start), Ok)?;
            let tried = self.compare_ends(graph, past, &mut round).and_then(|()| {
                let tried = weigh(&mut round)?;
                tried.map(|it| self.with_reopened(graph, past, &mut round, it)).transpose()
            });
            let (upholders, is_unique) = round
                .step("upholders", |it, _| Ok((it.upholders.clone(), it.trials.is_unique())))?;
            graph.spend(self.node, round.spent());
            // No trial reaches what lies behind a pinned belief.
            let mut senders = upholders.iter().filter(|it| it.is_pinned).map(|it| it.belief.peer());
            let is_cut_short =
                is_net && senders.any(|it| !past.is_unknown(it) && !graph.has_lied(it));
            let is_news = |it: &Tried| {
                is_cut_short
                    || !(it.unnamed.is_empty()
                        && it.bystanders.is_empty()
                        && it.reopened.is_empty())
            };
            let tried = tried.map(|tried| by_notes.take().or(tried));
            by_notes = tried.as_ref().ok().and_then(|it| it.clone().filter(|it| !is_news(it)));
            let needs_logs = match &tried {
                Ok(Some(tried)) => is_news(tried) || is_in_doubt(graph, past, &upholders),
                // A flap is not tried again, so only this can show that it lacks a log.
                Ok(None) => !is_net && is_in_doubt(graph, past, &upholders),
                Err(unfit) => *unfit == Unfit::Unlike,
            };
            if needs_logs && past.has_notes() {
                // A message that the model lacks may be true, and its sender's notes false.
                let pinned = upholders.iter().filter(|it| it.is_pinned);
                let senders = pinned.map(|it| it.belief.peer()).unique().collect_vec();
                let is_new = past.check(graph, &asked, &upholders);
                let has_mended = past.check_notes(graph, &senders);
                by_notes.take_if(|_| has_mended);
                // Logs mostly bear out trials that end as the asked node did.
                if !(tried.is_ok() && graph.go_ahead()) && (is_new? || has_mended) {
                    continue;
                }
            }
            if let Ok(Some(tried)) = &tried {
                let senders =
                    upholders.iter().map(|it| it.belief.peer()).filter(|_| past.has_notes());
                graph.relied_on.extend(senders.chain(past.with_own_inputs()));
                if self.has_false_notes(graph, past, &mut round, tried) {
                    by_notes = None;
                    continue;
                }
                // Trials add no cause to a burst that ended as it began.
                doubt_hidden(graph, past, &mut round, |it| is_net || it.is_unread)?;
                // Its log may show that the news was held up elsewhere.
                for sender in upholders.iter().map(|it| it.belief.peer()).unique() {
                    if !tried.untaken.is_empty()
                        && graph.sealed_until(sender).min(Some(graph.noted_until(sender)))
                            < Some(past.period.until)
                        && !graph.is_out(sender)
                    {
                        graph.unsealed(sender, Some(self.under));
                    }
                }
                graph.go_ahead();
            } else if !is_net && matches!(tried, Ok(None) | Err(Unfit::Unlike)) {
                // Its causes are then sought in the logs, which a later seal may make needless.
                doubt_hidden(graph, past, &mut round, |it| !it.is_unread)?;
            }
            let has_other_start = start == End::Last && !is_unique && !past.is_layered(&asked.1);
            match tried {
                Err(Unfit::Unlike) if has_other_start => start = End::First,
                tried => {
                    let tried = tried?.map(|it| self.with_tests(graph, past, &mut round, it));
                    return Ok((round, tried));
                }
            }
        }
    }

    fn causes(&self, tried: &Tried) -> HashSet<Place> {
        &(&(&self.named | &self.on_trails) - &tried.bystanders) | &tried.roots
    }

    /// Tests what the trials leave as causes, and all other changes on the answer's trails.
    fn with_tests(
        &self,
        graph: &mut Graph<'w>,
        past: &Past,
        round: &mut Round<'w>,
        tried: Tried,
    ) -> Tried {
        let causes = self.causes(&tried);
        let on_trails = graph.trails.from.values().flatten();
        let others = on_trails.filter_map(|&at| graph.place_of(graph.direct_cause(&[at])?));
        let others = HashSet::from_iter(others);
        let name = ("test", in_order(&causes), in_order(&others));
        let tested = round.step(name, move |it, _| Ok(it.test(&causes, &others)));
        let mut tested = tested.unwrap_or_default();
        // Such trials speak for a cause, but not against a chain of triggers where that is enough.
        if tested.has_pins && !self.program.needs_trials(self.change.keys.table()) {
            tested.failed.clear();
        }
        tested.falls_short &= !tested.has_pins;
        tested.falls_short |= tested.rests_on_pins && past.leaves_out_a_sender();
        graph.spend(self.node, round.spent());
        graph.trails.tests.passed.extend(&tested.passed);
        Tried { tested, ..tried }
    }

    /// A new session sets nothing off if the news comes after it, so no trail need lead to it. Questions
    /// about the blocks of earlier formats must keep their causes.
    fn with_reopened(
        &self,
        graph: &mut Graph<'w>,
        past: &Past<'w>,
        round: &mut Round<'w>,
        tried: Tried,
    ) -> Result<Tried, Unfit> {
        let version = graph.step_at(self.under).map_or(0, |it| it.roster_version);
        if self.change.before == self.change.after
            || !graph.cluster.rosters().has_format(version, Format::Third)
        {
            return Ok(tried);
        }
        let named = self.on_trails.iter().filter_map(|&(node, position)| {
            match graph.step_at(graph.index_of(&Id::Record(node, position))?)?.record.entry {
                Entry::Open { peer } => Some((peer, node)),
                _ => None,
            }
        });
        let (named, mut links) = (named.collect_vec(), past.reopened(graph));
        links.retain(|it| !named.contains(it));
        if links.is_empty() {
            return Ok(tried);
        }
        let causes = self.causes(&tried);
        let name = ("reopened", links.clone(), in_order(&causes));
        let found = round.step(name, move |it, _| it.weigh_reopened(&links, &causes))?;
        let Tried { reopened, stand_ins, limits, .. } = found;
        Ok(Tried { reopened, stand_ins, limits: &tried.limits | &limits, ..tried })
    }

    /// Checks the notes that could have hidden a cause, and puts right those that are false.
    fn has_false_notes(
        &self,
        graph: &mut Graph<'w>,
        past: &mut Past<'w>,
        round: &mut Round<'w>,
        tried: &Tried,
    ) -> bool {
        if !past.has_notes() || self.change.before == self.change.after {
            return false;
        }
        // A message that only the model has may be kept back by a filter that the notes leave out.
        let mut suspects = tried.untaken.iter().map(|(_, key, _)| key.peer()).collect_vec();
        if past.takes_their_word() {
            return past.check_notes(graph, &suspects);
        }
        let named = self.on_trails.difference(&tried.bystanders);
        let causes = BTreeSet::from_iter(named.chain(&tried.roots).copied());
        let found =
            round.step(("suspects", causes.clone()), move |it, past| it.suspects(past, &causes));
        if found.as_ref().map_or(true, |it| it.is_cut) {
            let limit = "some changes were ruled out by notes that were not held against the logs";
            past.limits.insert(limit.to_owned());
        }
        let Ok(found) = found else { return false };
        for (node, beliefs, near) in found.regions {
            suspects.extend(past.off_the_model(graph, node, &beliefs).into_iter().chain(near));
        }
        suspects.extend(found.others);
        graph.relied_on.extend(&suspects);
        for (node, beliefs) in found.ends {
            suspects.extend(past.off_the_model(graph, node, &beliefs));
        }
        past.check_notes(graph, &suspects)
    }

    fn compare_ends(
        &self,
        graph: &mut Graph<'w>,
        past: &mut Past<'w>,
        round: &mut Round<'w>,
    ) -> Result<(), Unfit> {
        let ([actual, undone], asked) = (ends(round)?, (self.node, self.change.keys.clone()));
        if actual != self.change.after {
            return Err(Unfit::Unlike);
        } else if undone == self.change.before {
            return Ok(());
        } else if !past.has_read(&asked) {
            return Err(Unfit::Unlike);
        }
        // If a pause held some of the changes up, the others may have given the old value.
        let at_start =
            past.courses(graph, &asked)?.values().next().and_then(|it| it.first.as_ref());
        (undone.as_ref() == at_start).then_some(()).ok_or(Unfit::Unlike)
    }

    fn finish(
        &self,
        graph: &mut Graph<'w>,
        mut past: Past<'w>,
        tried: Result<Tried, Unfit>,
    ) -> Result<Option<Outcome>, Unfit> {
        let outcome = tried.and_then(|mut tried| {
            for link in &tried.reopened {
                let Some((place, time)) = past.opening(graph, *link) else { continue };
                let is_root = time <= self.change.to || tried.stand_ins.contains(link);
                tried.unnamed.push(place);
                graph.trails.tests.passed.insert(place);
                tried.roots.extend(is_root.then_some(place));
            }
            past.limits.extend(tried.limits.iter().map(|&it| it.to_owned()));
            let missed = tried.untaken.iter().map(|it| self.missed(graph, &mut past, it));
            let mut missed = missed.collect_vec();
            if graph.go_ahead() {
                missed.retain(Result::is_ok);
            }
            let missed = missed.into_iter().flatten_ok().try_collect()?;
            Ok((tried, missed))
        });
        past.finish(graph, outcome)
    }

    /// Only the receiver says that it had not taken a message, so its log is held against the sender's.
    fn missed(
        &self,
        graph: &mut Graph<'w>,
        past: &mut Past<'w>,
        &(receiver, ref key, ref sent): &(NodeId, Tuple, Option<Tuple>),
    ) -> Result<Option<Missed>, Unfit> {
        let (sender, until) = (key.peer(), past.period.until);
        let key = graph.cluster.latest_program().pattern_of_key(key.key()).ok_or(Unfit::Unlike)?;
        let sends = past.courses(graph, &(sender, key.mirrored(receiver)))?;
        let last = sends.values().next().and_then(|it| it.turns.last());
        let last = last.filter(|it| it.tuple.as_ref().map(|it| it.mirrored(sender)) == *sent);
        let trust = graph.verify_span(receiver, &key, until, until, Some(self.under));
        let Some(send) = last else {
            let logged =
                sends.values().next().and_then(|it| it.last()).map(|it| it.mirrored(sender));
            if logged != *sent {
                self.check_unsent(graph, past, sender, &key.mirrored(receiver));
            }
            return Ok(None);
        };
        let mut receives = past.courses(graph, &(receiver, key))?.values().flat_map(|it| &it.turns);
        let is_taken = receives.any(|it| it.time >= send.time && it.sent_at >= Some(send.position));
        let is_true = trust == Trust::Verified && !past.has_lost_notes();
        Ok((!is_taken).then_some(Missed { send: (sender, send.position), receiver, is_true }))
    }
}

/// Lists the gaps of some trials that steer a search.
fn doubt_trials<'w>(
    graph: &mut Graph<'w>,
    mut past: Past<'w>,
    round: &mut Round<'w>,
) -> Option<()> {
    if past.has_unknown() {
        round.step("without pins", |it, _| it.try_without_pins()).ok()?;
    }
    doubt_hidden(graph, &mut past, round, |_| true).ok()?;
    past.finish(graph, Ok(())).ok().map(drop)
}

/// Makes a gap of each hidden node that `counts` and could alter the trials, by itself or with the others.
fn doubt_hidden<'w>(
    graph: &mut Graph<'w>,
    past: &mut Past<'w>,
    round: &mut Round<'w>,
    counts: impl Fn(&Hidden<'w>) -> bool,
) -> Result<(), Unfit> {
    let (all, mut rest) = (past.hidden(graph), Hidden::default());
    let mut is_gap = |hidden: &Hidden<'w>| {
        // What there is no work left to rule out stays possible.
        let (name, own) = (("hidden", &hidden.nodes, &hidden.beliefs), hidden.clone());
        let beliefs = round.step(name, move |trial, _| trial.open_to(&own));
        let beliefs = beliefs.unwrap_or_else(|_| hidden.beliefs.clone());
        let mut is_gap = hidden.is_unread && !beliefs.is_empty();
        for (receiver, keys) in beliefs.into_iter().filter(|_| !hidden.is_unread) {
            let Some(sender) = keys.peer() else { continue };
            if past.hears(graph, receiver, sender)? {
                if !graph.spares(sender, Some(past.under)) {
                    past.read_upstream(graph, (sender, keys.mirrored(receiver)))?;
                }
                is_gap = true;
            }
        }
        Ok::<_, Unfit>(is_gap)
    };
    for hidden in all.into_iter().filter(counts) {
        if !is_gap(&hidden)? {
            rest.join(hidden);
        }
    }
    if rest.nodes.len() < 2 || !is_gap(&rest)? {
        past.clear(rest.nodes);
    }
    graph.spend(past.node, round.spent());
    Ok(())
}

/// Whether a node whose notes are missing could alter what the trials gave.
fn is_in_doubt(graph: &Graph, past: &Past, upholders: &[SupportingBelief]) -> bool {
    upholders.iter().any(|it| past.is_unknown(it.belief.peer()))
        || !past.unsealed_neighbours(graph).is_empty()
}

fn ends(round: &mut Round) -> Result<[Option<Tuple>; 2], Unfit> {
    round.step("ends", |trial, _| trial.ends())
}

fn in_order(places: &HashSet<Place>) -> BTreeSet<Place> {
    places.iter().copied().collect()
}
