//! Trials for a lost selection in a table that rests on itself.
//!
//! The winner may rest on something that it could do without, and a change on neither path may keep
//! a better value from the loser. So the inputs on both paths are tried, and the changes elsewhere.

use std::cmp::Reverse;

use inquest_lookups::QUIET_MS;
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::super::Reason;
use super::super::cures::{Leaf, Way};
use super::super::runner::{Candidate, Runner};
use super::suspects::extremes;
use super::{MAX_TOGETHER, Part, Suspect, Trials};
use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// As [`Self::suspects`], if some of the `proposed` causes are those of a selection.
    pub(super) fn suspects_of_selection(
        &mut self,
        root: usize,
        asked: Pattern,
        proposed: &[Leaf],
        ways: &[Way],
    ) -> Option<(Vec<Suspect>, bool)> {
        self.why_not.outset.filter(|it| it.is_recursive)?;
        // A condition that turns a key's value down might pass the one that the key would select otherwise.
        let is_refused = !self.why_not.refusers.is_empty()
            && !proposed.is_empty()
            && proposed
                .iter()
                .all(|it| matches!(it.0, Reason::Withdrawn | Reason::Blocked | Reason::Replaced));
        let since = match proposed.iter().any(is_of_selection) {
            true => self.contested_since()?,
            false => is_refused.then_some(Time(0))?,
        };
        let node = self.vertices[root].id.node();
        let program = self.prover.program_at(node, self.prover.question.scope.to, Some(root))?;
        let runner = Runner::caught_up(self, root, &asked);
        let winner = runner.candidates(false).into_iter().next();
        let mut trials = Trials::new(runner, asked);
        // Otherwise a message that is on its way is all that is lacking.
        if !trials.runner.graph.wanted.is_empty() || trials.cures(&[]) {
            return None;
        }
        trials.gather_proposed(proposed, ways);
        trials.gather_changes();
        // What was set up before the key had a value is no change, and there is a fleet's worth of it.
        let set_up = trials.suspects.extract_if(.., |it| {
            let (None, Some((_, change))) = (it.leaf, &it.change) else { return false };
            it.edits.truncate(change.history.iter().filter(|it| it.0 > since).count().max(1));
            change.time <= since
                && change.earlier.iter().all(Option::is_none)
                && !program.is_negated(change.key.table())
        });
        let upholders = trials.runner.upholders();
        let (mut near, far): (Vec<_>, Vec<_>) = set_up
            .partition(|it| it.change.as_ref().is_some_and(|(node, _)| upholders.contains(node)));
        near.extend(trials.runner.graph.beside_refusals(far));
        trials.try_sides(winner.as_ref(), near);
        if trials.suspects.iter().any(|it| it.is_open && !it.edits.is_empty()) {
            trials.runner.graph.vertices[root].add_note(UNTRIED.to_owned());
        }
        // The search has found why it lost. The trials only look for more, so to run out is no gap.
        let from = trials.runner.graph.question.scope.from;
        if trials.untried.take_if(|untried| *untried >= from).is_some() {
            let graph = &mut *trials.runner.graph;
            graph.trails.limits.insert(UNTRIED_CHANGES.to_owned());
            graph.unsearched = graph.unsearched.max(Some(from));
        }
        trials.runner.graph.why_not.has_tried_sides = true;
        trials.finish(root)
    }

    /// If the tuple has never stood, and a condition refuses what some node has selected: those of the inputs that were
    /// `set_up` there which can have other values. With one, it may select another candidate. A hub has too many to try.
    fn beside_refusals(&self, mut set_up: Vec<Suspect>) -> Vec<Suspect> {
        let names = self.cluster.latest_program();
        let is_refuser =
            |node: &NodeId| self.why_not.refusers.contains(node) && self.ended().is_none();
        set_up.retain_mut(|it| {
            let Some((node, change)) = it.change.as_ref().filter(|it| is_refuser(&it.0)) else {
                return false;
            };
            let key = names.pattern_of_key(change.key.key());
            let others = key.map(|key| extremes(names, (*node, &key), change.now.as_ref()));
            it.edits.extend(others.into_iter().flatten());
            it.edits.len() > 1
        });
        if set_up.len() <= MAX_TOGETHER { set_up } else { Vec::new() }
    }
}

const UNTRIED: &str = "not every cause could be tried, so one may not matter";
const UNTRIED_CHANGES: &str = "not every change could be tried, so there may be other causes";

impl<'w> Trials<'_, 'w> {
    /// What was `set_up` along the winner's path is tried only if no change is a cure.
    fn try_sides(&mut self, winner: Option<&Candidate>, set_up: Vec<Suspect>) {
        // Each trial can reroute much of a fleet, so other values wait until no undoing has cured.
        let others = self
            .suspects
            .iter_mut()
            .map(|it| it.edits.split_off(it.edits.len().min(1)))
            .collect_vec();
        self.try_each_alone(0);
        let is_cured = self.suspects.iter().any(|it| it.is_cure_if_undone());
        let may_wait = is_cured && !self.runner.has_all_inputs();
        let mut again = Vec::new();
        for (at, mut others) in others.into_iter().enumerate() {
            if !others.is_empty() && (!may_wait || self.suspects[at].is_upset(false)) {
                self.suspects[at].edits.append(&mut others);
                again.push(at);
            }
        }
        self.try_in_turn(again);
        if !self.runner.graph.wanted.is_empty() {
            return;
        }
        let left = self.left(|it| it.leaf.is_some());
        left.iter().skip(MAX_TOGETHER).for_each(|&at| self.suspects[at].is_open = true);
        for (&one, &other) in left.iter().take(MAX_TOGETHER).tuple_combinations() {
            if [one, other].iter().any(|&at| self.suspects[at].is_off_the_sides()) {
                self.try_pair(one, other);
            }
        }
        // A pair with some other value does not acquit a third change since the tuple stood.
        if !is_cured && self.runner.graph.ended().is_some() {
            let is_proposed =
                |it: &Suspect| it.leaf.is_some() && it.change.is_some() && !it.edits.is_empty();
            let proposed = self.suspects.iter().positions(is_proposed);
            self.try_together(
                &proposed.sorted_by_key(|&at| Reverse(self.suspects[at].time())).collect_vec(),
            );
        }
        // Cutting off the winner may cure it, and yet be none of the changes that ended it.
        if !may_wait || self.unexplained_since().is_some() {
            let tipping = self.rewind();
            self.note_tipping(tipping);
        }
        // No input would bring back a value that was made up.
        if self.blame_what_ended_it().is_some() || self.runner.graph.why_not.is_made_up {
            return;
        }
        if !self.suspects.iter().any(Suspect::is_cure_if_undone) {
            let first = self.suspects.len();
            self.suspects.extend(set_up);
            self.try_each_alone(first);
        }
        if !self.suspects.iter().any(Suspect::is_cure_if_undone) {
            let left = self.left(|it| it.leaf.is_some());
            left.into_iter().for_each(|at| self.try_against(winner, at));
        }
    }

    /// When the tuple last came to stay, unless a change since then has a part in a cure.
    fn unexplained_since(&self) -> Option<Time> {
        let stood = self.runner.graph.why_not.outset?.stood.filter(|&it| it > Time(0))?;
        let mut later = self.suspects.iter().filter(|it| it.time() > Some(stood));
        later.all(|it| it.part == Part::NoneFound).then_some(stood)
    }

    /// The tuple has stood, and no undoing of what came since brings it back. So it rested on something
    /// that the rules do not give, such as a liar's offer, and trials acquit nothing. The causes are then the
    /// changes that came just before it went: those that the winner rests on, or else those that took away what
    /// it rested on itself. None if there is no such change.
    fn blame_what_ended_it(&mut self) -> Option<()> {
        let (stood, ended) = (self.unexplained_since()?, self.runner.graph.ended()?);
        let lately = Some(ended.minus_ms(QUIET_MS).max(stood.plus_ms(1)))..=Some(ended);
        let side = |it: &Suspect| {
            it.leaf.as_ref().filter(|_| lately.contains(&it.time())).map(is_of_selection)
        };
        let was_overtaken = self.suspects.iter().filter_map(side).max()?;
        let did_it = |it: &Suspect| side(it) == Some(was_overtaken);
        for suspect in &mut self.suspects {
            if did_it(suspect) {
                (suspect.part, suspect.has_tipped) = (Part::InPair, true);
            } else if was_overtaken && !suspect.is_off_the_sides() {
                suspect.part = Part::NoneFound;
            }
        }
        Some(())
    }

    /// From the suspect `first` on.
    fn try_each_alone(&mut self, first: usize) {
        let mut order = self.order();
        order.retain(|&at| at >= first);
        // Links change all the time. An input about the thing itself is rare, and likelier to matter.
        let graph = &*self.runner.graph;
        let (names, subject) = (graph.cluster.latest_program(), graph.subject());
        let (likely, others): (Vec<_>, Vec<_>) =
            order.into_iter().partition(|&at| match self.suspects[at] {
                Suspect { leaf: None, change: Some((_, ref change)), .. } => {
                    names.values(&change.key).iter().flatten().any(|it| subject.contains(it))
                }
                _ => true,
            });

        self.try_in_turn(likely);
        self.try_in_turn(others);
    }

    /// A message that has not arrived may be on its way, or kept back for good, so a cure in either case
    /// counts.
    fn try_in_turn(&mut self, mut suspects: Vec<usize>) {
        for keeps_lag in [false, true] {
            suspects.retain(|&at| self.suspects[at].part == Part::NoneFound);
            // A liar may lack what its own beliefs give, and then every edit would pass for a cure.
            if !suspects.is_empty()
                && (self.runner.keep_lag(keeps_lag) || !keeps_lag)
                && self.outcome_of(&[]) != Ok(true)
            {
                suspects.iter().for_each(|&at| self.try_alone(at));
            }
        }
        self.runner.keep_lag(false);
    }

    /// It has a part in a cure if it puts the loser ahead of the `winner`, although a third candidate
    /// then takes the key.
    fn try_against(&mut self, winner: Option<&Candidate>, at: usize) {
        let is_winner = |it: &Candidate| {
            winner.is_some_and(|winner| winner.support == it.support || winner.tuple == it.tuple)
        };
        for edit in 0..self.suspects[at].edits.len() {
            self.cures(&[(at, edit)]);
            let mut candidates = self.runner.candidates(true).into_iter();
            let first = candidates.find(|it| self.asked.matches(&it.tuple) || is_winner(it));
            if first.is_some_and(|it| self.asked.matches(&it.tuple)) {
                return self.suspects[at].part = Part::InPair;
            }
        }
    }
}

impl Suspect {
    /// Whether it is more than an input that a candidate has always rested on.
    fn is_off_the_sides(&self) -> bool {
        self.is_upset(false) || !self.leaf.as_ref().is_some_and(is_of_selection)
    }
}

fn is_of_selection(&(_, outcome, _): &Leaf) -> bool {
    outcome == Some(Outcome::LostSelection)
}
