//! `why`: the window's bursts, the changes from which their trails start, and what else bears
//! on the last one.

use foldhash::HashSet;
use inquest_log::{Entry, Record};
use inquest_lookups::{
    Burst, Course, LogQuery, Period, QUIET_MS, RACE_MS, Span, TrailFinding, TrailQuery, Transition,
};
use inquest_proof::Trust;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Cause, Pattern};
use inquest_sealed::Subject;
use inquest_sealed::view::message_in;
use itertools::Itertools;

use crate::graph::Graph;
use crate::trails::Trail;

/// How many of the choices nearest to the root are searched for earlier attempts.
const MAX_CHOICES: usize = 8;

impl<'w> Graph<'w> {
    pub fn start_at_burst(&mut self, node: NodeId, pattern: &'w Pattern) -> Option<()> {
        self.start_at_change(node, pattern);
        let query = TrailQuery::Bursts(Box::new(pattern.clone()));
        let TrailFinding::Bursts(bursts) = self.trail_query(node, query, None)? else {
            return None;
        };
        self.trails.bursts = Some(bursts);
        for (index, burst) in bursts.explained().enumerate() {
            let may_be_folded = index == 0 && !bursts.lingering.is_empty();
            let ends = if may_be_folded { Vec::new() } else { self.add_ends(node, burst) };
            self.trails.burst_ends.push(ends);
        }
        // Where its own prefix has no value, a burst shows the address's next longest match.
        for burst in bursts.latest.iter().filter(|_| pattern.address()) {
            let cutoff = self.question.scope.cutoff();
            for time in [burst.from, burst.to].into_iter().dedup().filter(|&time| time > cutoff) {
                self.verify_pattern(node, pattern, time, time);
            }
        }
        for span in &bursts.listed {
            let trust = self.verify_span(node, &span.keys, span.from, span.to, None);
            self.doubt_question(node, trust);
        }
        Some(())
    }

    pub fn ends_of_other_prefixes(&self) -> Vec<usize> {
        let Some(bursts) = self.trails.bursts else { return Vec::new() };
        let is_beside = |burst| bursts.beside.iter().any(|it| std::ptr::eq(it, burst));
        let ends = bursts.explained().zip(&self.trails.burst_ends);
        ends.filter(|it| is_beside(it.0)).flat_map(|it| it.1).copied().collect()
    }

    /// Checks a burst, and adds the changes from which its trails start.
    pub fn add_ends(&mut self, node: NodeId, burst @ Burst { span, .. }: &Burst) -> Vec<usize> {
        let ends = burst.ends().into_iter().map_while(|end| self.record(node, end, None));
        let ends: Vec<_> = ends.collect();
        // Only the changes in between tie the first one to the question.
        let mut trust = self.verify_burst(node, span);
        // A send replaces what was owed at the flush before it, which the span may not reach.
        if span.keys.is_outgoing() && !burst.ends().contains(&burst.first) {
            let first = LogQuery::Replay { position: burst.first };
            trust.lower_to(self.verify_replay(node, first, None).0);
        }
        match ends[..] {
            [_, first] => self.tie(first, trust),
            _ => self.doubt_question(node, trust),
        }
        self.starts.extend(&ends);
        ends
    }

    /// The trust due to a burst's changes. They are checked by themselves only if a wider span fails.
    pub fn verify_burst(&mut self, node: NodeId, span: &Span) -> Trust {
        let wanted = self.wanted.len();
        let wider = self.trails.bursts.and_then(|bursts| bursts.around(span));
        match wider.map(|it| self.verify_span(node, &it.keys, it.from, it.to, None)) {
            Some(trust) if trust == Trust::Verified || self.wanted.len() > wanted => trust,
            _ => self.verify_span(node, &span.keys, span.from, span.to, None),
        }
    }

    /// The reset at which a burst began, if that link was back by its end. For a window's net change, also a
    /// new session, if the link was up at both of the window's ends.
    /// `trails` are those of the last change and the first.
    pub fn passing_reset(&mut self, change: &Transition, trails: &[Trail]) -> Option<usize> {
        let [last, first] = trails else { return None };
        let is_idle = |at: &usize| {
            first.last() == Some(at) && !last.contains(at) && self.first_doubt(first).is_none()
        };
        let reset = self.direct_cause(first).filter(is_idle)?;
        self.was_mended(change, reset, change.to)?.then_some(reset)
    }

    /// The same for the reset that set off its last change, if no application can have acted on that. Unless trials have
    /// shown that it mattered, it may have been mended just afterwards.
    pub fn mended_reset(&mut self, change: &Transition, trail: &[usize]) -> Option<usize> {
        let reset = self.direct_cause(trail).filter(|at| trail.last() == Some(at))?;
        let is_plain = matches!(self.step_at(reset)?.record.entry, Entry::Reset { .. })
            && self.first_doubt(trail).is_none();
        let has_passed = self.trails.tests.has_passed(self.place_of(reset)?);
        let by = change.to.plus_ms(if has_passed { 0 } else { QUIET_MS });
        (is_plain && self.was_mended(change, reset, by) == Some(true)).then_some(reset)
    }

    /// The input at which a window's net change began, if that was undone before the change was over. While a key
    /// flaps, news is on its way at both ends, and trials rule nothing out.
    pub fn passing_input(&mut self, change: &Transition, trails: &[Trail]) -> Option<usize> {
        let [last, first] = trails else { return None };
        let input =
            self.direct_cause(first).filter(|at| first.last() == Some(at) && !last.contains(at))?;
        // An application may have acted on it meanwhile, and a liar may have kept its undoing back.
        let is_plain = change.spans_window
            && self.step_at(input)?.record.entry.event().is_some()
            && trails.iter().all(|it| self.first_doubt(it).is_none())
            && !first.iter().chain(last).any(|&at| self.is_choice(at));
        (is_plain && self.was_undone_by(input, change.to) == Some(true)).then_some(input)
    }

    /// For the vertex of a reset or a new session: whether that link was up at the window's other end or, for a
    /// burst, `by` some time.
    pub fn was_mended(&mut self, change: &Transition, reset: usize, by: Time) -> Option<bool> {
        let (node, scope) = (self.vertices[reset].id.node(), self.question.scope);
        let (receiver, sender, other_end) = match self.step_at(reset)?.record.entry {
            Entry::Reset { peer, .. } if change.spans_window => (node, peer, scope.to),
            Entry::Reset { peer, .. } if change.before != change.after => {
                (node, peer, by.min(scope.to))
            }
            Entry::Open { peer } if change.spans_window => {
                (peer, node, scope.from.minus_ms(1).max(scope.cutoff()))
            }
            _ => return None,
        };
        let found = self.trail_query(receiver, TrailQuery::Sessions(other_end), Some(reset))?;
        Some(matches!(found, TrailFinding::Senders(up, _) if up.contains(&sender)))
    }

    /// Whether a vertex opens a session whose receiver had reset the one before within the window.
    pub fn follows_new_reset(&mut self, at: usize) -> bool {
        let Some(&Record { time, entry: Entry::Open { peer }, .. }) =
            self.step_at(at).map(|it| &it.record)
        else {
            return false;
        };
        let scope = self.question.scope;
        let period =
            Period { since: scope.from.minus_ms(1).max(scope.cutoff()), until: time.minus_ms(1) };
        let query = TrailQuery::LastReset(Box::new((self.vertices[at].id.node(), period)));
        period.since < period.until
            && matches!(
                self.trail_query(peer, query, Some(at)),
                Some(TrailFinding::Record(Some(_)))
            )
    }

    /// Notes the last burst's causes that had been undone when the window opened, but for its last change's.
    pub fn find_undone(&mut self) -> Option<()> {
        let (scope, bursts) = (self.question.scope, self.trails.bursts?);
        let Burst { from, to, ref before, ref after, .. } = *bursts.latest.first()?;
        let &[last, first] = &self.trails.burst_ends.first()?[..] else { return None };
        if scope.is_instant()
            || bursts.net_change.is_some()
            || scope.from <= from
            || to < scope.from
        {
            return None;
        }
        let [last, first] = [last, first].map(|end| self.trails_of(end));
        let others = self.with_other_causes(0, first);
        // An application may have acted on it meanwhile.
        if others.iter().any(|&at| self.is_choice(at)) {
            return None;
        }
        for at in others.into_iter().filter(|at| !last.contains(at)) {
            // The session that follows a reset can bring a value that lasts.
            let is_input = self.step_at(at).is_some_and(|it| it.record.entry.event().is_some());
            if (is_input || before == after)
                && self.was_undone_by(at, scope.from.minus_ms(1)) == Some(true)
            {
                self.trails.undone.push(at);
            }
        }
        Some(())
    }

    /// None unless the vertex is an input or a reset.
    fn was_undone_by(&mut self, at: usize, until: Time) -> Option<bool> {
        let node = self.vertices[self.direct_cause(&[at])?].id.node();
        let Record { position, time, ref entry, .. } = self.step_at(at)?.record;
        let since = Some(time.minus_ms(1)).filter(|&since| since < until)?;
        if let Entry::Reset { peer, .. } = entry {
            let found = self.trail_query(node, TrailQuery::Sessions(until), Some(at))?;
            return Some(matches!(found, TrailFinding::Senders(up, _) if up.contains(peer)));
        }
        let keys = self.cluster.latest_program().pattern_of_key(entry.event()?.tuple.key())?;
        let query = TrailQuery::Courses(Box::new((keys, Period { since, until })));
        let TrailFinding::Courses(courses) = self.trail_query(node, query, Some(at))? else {
            return None;
        };
        let Course { first, turns } = courses.values().next()?;
        let old = turns.iter().rfind(|it| it.position < position).map_or(first, |it| &it.tuple);
        Some(turns.iter().any(|it| it.position > position && it.tuple == *old))
    }

    /// Goes down what the last burst's value rests on, to each send that had been superseded.
    pub fn find_in_flight(&mut self) -> Option<()> {
        self.trails.bursts?;
        let (mut queue, mut seen) = (vec![self.root?], HashSet::default());
        while let Some(at) = queue.pop() {
            // A step that does not follow can cite anything, and so point a lead at anyone.
            let Some(step) = self.step_at(at).filter(|step| !step.is_baseless()) else { continue };
            if !seen.insert(at) {
                continue;
            }
            let node = self.vertices[at].id.node();
            match self.trail_query(node, TrailQuery::Standing(step.record.position), Some(at)) {
                Some(TrailFinding::Stands(causes)) => {
                    let causes: HashSet<_> = causes.iter().collect();
                    let is_asked = |&&next: &&usize| {
                        let position = self.step_at(next).map(|cause| cause.record.position);
                        let query = position.map(|at| (node, TrailQuery::Standing(at).into()));
                        message_in(&step.record).is_some()
                            || query.is_some_and(|q| causes.contains(&q))
                    };
                    queue.extend(self.vertices[at].next.iter().filter(is_asked));
                }
                Some(TrailFinding::Record(Some(next))) if self.root != Some(at) => {
                    if !self.ends_in_a_hunt() || self.is_kept_by_a_liar(at) == Some(false) {
                        // A send has edges to all of its causes, or none at all.
                        self.unfold(at);
                        let leaf = self.in_flight(at, node, next);
                        self.trails.in_flight.extend(leaf);
                    }
                    self.trails.outlived.push(at);
                }
                Some(TrailFinding::Record(None)) if message_in(&step.record).is_some() => {
                    self.trails.outlived.extend(self.vertices[at].trigger);
                }
                _ => {}
            }
        }
        Some(())
    }

    /// An attempt that failed is no cause of the one that worked, but the asker wants to know.
    pub fn find_retries(&mut self) -> Option<()> {
        if matches!(self.question.subject, Subject::WhyLate { .. }) {
            return self.find_retries_beside();
        }
        let root = self.trails.bursts.and(self.root)?;
        let is_choice = |&at: &usize| {
            let event = self.step_at(at).and_then(|step| step.record.entry.event());
            event.is_some_and(|event| event.present && matches!(event.cause, Cause::Choice { .. }))
        };
        let near = self.vertices[root].next.iter().copied().chain(self.trails_of(root));
        let choices: Vec<_> = near.filter(is_choice).unique().take(MAX_CHOICES).collect();
        for at in choices {
            let attempts = self.attempts(at);
            self.trails.retries.extend((!attempts.is_empty()).then_some((at, attempts)));
        }
        Some(())
    }

    /// The retries that cost no time, such as that of a job's other task. They are sought in the
    /// tables of the trail's choices, under the asked key, and are no causes.
    fn find_retries_beside(&mut self) -> Option<()> {
        let root = self.root.filter(|_| !self.trails.has_more_waits && self.wanted.is_empty())?;
        let (trail, program) =
            (self.trails.from.get(&root)?.clone(), self.cluster.latest_program());
        let (first, last) = (&self.step_at(*trail.last()?)?.record, &self.step_at(root)?.record);
        let since = first.time.minus_ms(RACE_MS).max(self.question.scope.cutoff());
        let period = Period { since, until: last.time };
        let mut key = program.values(&last.entry.event()?.tuple.key_only());
        key.retain(Option::is_some);
        let family = |&at: &usize| {
            let choice =
                &self.step_at(at).filter(|_| self.is_choice(at))?.record.entry.event()?.tuple;
            let keys = program.pattern(choice.table(), &key).ok()?.keys_only();
            let is_wider = keys.matches_key(choice.key()) && !keys.is_exact();
            is_wider.then(|| (at, (self.vertices[at].id.node(), keys)))
        };
        let families = trail.iter().rev().filter_map(family).unique_by(|it| it.1.clone());
        // Only the asked node's log is sure to be sealed that far.
        let asked = self.vertices[root].id.node();
        for (at, (node, keys)) in families.filter(|it| it.1.0 == asked).collect_vec() {
            let query = TrailQuery::Redone(Box::new((keys, period)));
            let TrailFinding::Records(redone) = self.trail_query(node, query, Some(at))? else {
                continue;
            };
            redone.iter().for_each(|choice| _ = self.add_retry(at, choice));
        }
        Some(())
    }

    fn add_retry(&mut self, beside: usize, choice: &Record) -> Option<()> {
        let node = self.vertices[beside].id.node();
        let at = self.expanded(node, choice.position, beside)?;
        self.trails.unshown.entry(beside).or_default().push(at);
        if self.is_choice(at) && self.trails.retries.iter().all(|(known, _)| *known != at) {
            let attempts = self.attempts(at);
            let lapse = attempts.last().and_then(|it| it.lapse);
            let lapse = lapse.and_then(|it| self.expanded(node, it.position, at));
            self.trails.unshown.entry(at).or_default().extend(lapse);
            self.trails.retries.push((at, attempts));
        }
        Some(())
    }
}
