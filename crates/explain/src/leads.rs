//! Leads: what lies behind a false step or a gap.
//!
//! A lead is authentic, but nothing shows that it was the cause. A liar can cite anything, so nothing that it cites is
//! followed. The rules say which keys the message that it signed depends on. The search reads the last burst that each
//! sender told that node on those keys within 5 s, and the node's own inputs and resets of the last second. Each trail
//! from there is shown and checked in full, which names the liars on it.
//!
//! It ends once the causes and leads give what correct nodes would have settled at. If they never do,
//! [trials on the fleet's notes](tried) add the rest.

mod absent;
mod ahead;
mod history;
mod noted;
pub(crate) mod owed;
mod tried;

use std::collections::VecDeque;
use std::iter;

use foldhash::{HashMap, HashSet};
use inquest_log::Record;
use inquest_lookups::{LogQuery, PAUSE_MS, QUIET_MS, Task, TrailFinding, TrailQuery};
use inquest_proof::{GapReason, Trust, Vertex};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Pattern, Tuple, Value};
use inquest_sealed::view::message_in;
use itertools::Itertools;

use crate::differences::HonestRun;
use crate::draft::is_self_reported;
use crate::graph::Graph;
use crate::trails::Trail;

/// How many false steps and gaps one answer looks behind, and how many trails it follows there in
/// all. More are listed as a gap.
const MAX_BREAKS: usize = 128;
const MAX_TRAILS: usize = 1024;
/// How many further looks it takes behind false steps that were held back.
const MAX_EARLIER_LOOKS: usize = 1024;
const A_LEAD: &str = "a lead: authentic, but a fault or a gap lies between it and the question";
const TOO_MANY: &str = "too much lies behind its false steps to follow; narrow the question";
const UNSOUGHT: &str = "too much lies behind the gaps to follow, so there may be other leads";
const TOO_LONG: &str = "it held its false steps back for too long to search all of that time";

/// Where a trail can no longer be trusted.
#[derive(Clone)]
struct Break {
    node: NodeId,
    /// What the node sent on, or the key that was asked about.
    key: Pattern,
    /// When that had happened, by the clock of its receiver.
    time: Time,
    /// None unless the step is false.
    dates: Option<Dates>,
    /// If set, each sender's news since then is followed, and not only the first and last of all.
    all_since: Option<Time>,
    /// In place of a receiver, the record that was asked about.
    record: Option<Position>,
    /// The nodes that its receiver's belief named, for when the node's own log cannot be read.
    named: Vec<NodeId>,
    /// The vertex of that belief, or of the record that was asked about.
    shown: usize,
    /// How long the messages between there and the question were on their way. A receiver that is
    /// the node's accomplice can have dated its own steps too early by that much.
    transit_ms: u64,
    under: usize,
}

/// The node's own word on when it acted, which can only add to the search.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Dates {
    false_step: Time,
    /// Its last step on the trail, which it may have held back since.
    last_step: Time,
}

/// A record whose trail may give a lead, the vertex that it lies behind, and [`Break::transit_ms`].
type Start = (NodeId, Position, usize, u64);

/// The breaks that have yet to be looked behind.
#[derive(Default)]
struct Due {
    breaks: VecDeque<Break>,
    /// The same again, at earlier times. They come last and have their own limit, so that a liar
    /// cannot crowd others out with them.
    earlier: VecDeque<Break>,
    /// The same for the rest of their news, in case the first and last of it lead nowhere.
    wider: VecDeque<Break>,
    /// The false steps, for the news that their receivers were owed.
    owed: owed::Searches,
}

impl<'w> Graph<'w> {
    pub fn find_leads(&mut self) {
        let (known, mut lawful) = (self.trails.leads.len(), None);
        let mut has_all = self.seek_leads(&mut lawful);
        if self.wanted.is_empty() && !has_all {
            has_all = self.has_all_leads(known, &mut lawful);
        }
        if self.wanted.is_empty() && !has_all {
            if self.search_after_all() {
                self.seek_leads(&mut None);
            }
            match lawful.as_deref_mut().zip(self.root) {
                Some((runs, root)) => self.add_leads_of(runs, root),
                None => _ = self.add_leads_beside_liars(),
            }
        }
        lawful.iter_mut().flatten().for_each(|run| _ = run.doubt_hidden(self));
        self.find_noted_leads(lawful.as_deref_mut().unwrap_or_default());
    }

    /// True if a why-not has a cure, and needs none.
    fn seek_leads(&mut self, lawful: &mut Option<Vec<HonestRun<'w>>>) -> bool {
        let ways = self.trails.others.iter().flat_map(|causes| &causes.cut_short);
        let trails: Vec<_> = self.trails.from.values().chain(ways).cloned().collect();
        trails.iter().for_each(|trail| self.place_unlinked(trail));
        let mut due = Due::default();
        due.breaks.extend(trails.iter().filter_map(|trail| self.break_in(trail, 0)));
        let is_faulty = |it: &Vertex| matches!(*it.trust, Trust::Faulty(_));
        if self.vertices.iter().any(is_faulty) && self.needs_no_leads() {
            return true;
        }
        due.breaks.iter().take(MAX_BREAKS).for_each(|at| _ = self.ask_ahead_at(at));
        let hidden = self.hidden_news().unwrap_or_default().into_iter().chain(self.ended_offers());
        let mut starts =
            VecDeque::from_iter(hidden.map(|(node, send, under)| (node, send, under, 0)));
        let mut oldest = self.question.scope.to;
        for send in self.trails.outlived.clone() {
            if let Some(ignored) = self.ignored_after(send) {
                starts.push_back((self.vertices[send].id.node(), ignored.position, send, 0));
                oldest = oldest.min(ignored.time);
            }
        }
        self.add_kept(&mut due.owed);
        if starts.is_empty() && due.breaks.is_empty() && due.owed.is_empty() {
            return false;
        }
        // Under a loop, trials mostly end the search before it begins. They run once nothing is lacking.
        let transitions = self.trails.bursts.iter().flat_map(|it| it.explained());
        let is_in_loop = transitions.flat_map(|it| &it.transition).any(|it| it.is_in_loop);
        let (wanted, known) =
            (if is_in_loop { 0 } else { self.wanted.len() }, self.trails.leads.len());
        *lawful = self.lawful_runs().filter(|runs| runs.iter().any(|it| it.since <= oldest));
        if self.wanted.len() > wanted {
            return false;
        }
        let mut untried = Vec::new();
        self.search_logs(starts, due, known, lawful, &mut untried);
        // These come last, since the search goes further while it has no lead.
        untried.iter().for_each(|at| _ = self.add_leads_at_liar(at));
        false
    }

    /// The leads before the `known` one lack their trails. Lists as `untried` the breaks that no `lawful` run covers.
    fn search_logs(
        &mut self,
        mut starts: VecDeque<Start>,
        mut due: Due,
        known: usize,
        lawful: &mut Option<Vec<HonestRun<'w>>>,
        untried: &mut Vec<Break>,
    ) {
        // What a liar ignored in a hunt has a long trail, and is seldom needed after the others.
        let mut ignored =
            if self.ends_in_a_hunt() { std::mem::take(&mut starts) } else { VecDeque::new() };
        // The earliest news is nearest to what began a hunt, and mostly ends the search.
        let goes_by_time = lawful.is_some() && self.ends_in_a_hunt();
        let (mut followed, mut seen) = (HashSet::default(), HashSet::default());
        let (mut earlier_looks, mut news, mut has_widened) = (0, HashMap::default(), false);
        loop {
            while let Some((node, position, under, transit_ms)) = starts.pop_front() {
                if self.has_all_leads(known, lawful) {
                    return;
                } else if !followed.insert((node, position)) {
                    continue;
                } else if followed.len() > MAX_TRAILS {
                    return self.stop_looking(self.vertices[under].id.node(), under);
                }
                let Some(trail) = self.follow_lead(node, position, under) else {
                    news.get(&(node, position)).inspect(|&&it| self.ask_for_delivery(node, it));
                    continue;
                };
                due.breaks.extend(self.break_in(&trail, transit_ms));
                if let Some((belief, node, send)) = self.undelivered(&trail) {
                    starts.push_back((node, send.position, belief, transit_ms));
                }
            }
            if self.has_all_leads(known, lawful) {
                return;
            }
            let is_earlier = due.breaks.is_empty();
            if is_earlier && lawful.is_some() && !self.wanted.is_empty() {
                return;
            } else if is_earlier && !ignored.is_empty() {
                starts.append(&mut ignored);
                continue;
            }
            if goes_by_time {
                due.breaks.make_contiguous().sort_by_key(|it| it.time);
            }
            let next = due.breaks.pop_front().or_else(|| due.earlier.pop_front());
            // Once a try is lost for one wider look, the others go in the same wave.
            let is_wider =
                |_: &Break| has_widened && !self.wanted.is_empty() || self.lacks_a_lead();
            let Some(at) = next.or_else(|| due.wider.pop_front().filter(is_wider)) else {
                let owed = self.search_owed_news(&mut due.owed);
                if owed.is_empty() {
                    return;
                }
                for (at, news) in owed {
                    starts.extend(
                        news.into_iter().map(|(node, it)| (node, it, at.under, at.transit_ms)),
                    );
                }
                continue;
            };
            has_widened |= at.all_since.is_some();
            if seen.insert((at.node, at.key.clone(), at.record, at.time, at.dates, at.all_since)) {
                earlier_looks += usize::from(is_earlier);
                if seen.len() - earlier_looks > MAX_BREAKS {
                    return self.stop_looking(at.node, at.under);
                } else if earlier_looks > MAX_EARLIER_LOOKS {
                    return self.gap(at.node, Some(at.under), GapReason::Limit(TOO_LONG));
                }
                untried.extend((!is_earlier && lawful.is_none()).then(|| at.clone()));
                let further = if is_earlier { &mut Due::default() } else { &mut due };
                let reached = self.reached(&at, further).into_iter();
                news.extend(reached.clone().map(|(node, it)| ((node, it.position), it)));
                starts
                    .extend(reached.map(|(node, it)| (node, it.position, at.under, at.transit_ms)));
            }
        }
    }

    /// In a large outage nearly every step is in doubt, for a peer that cannot be read. The gaps are then
    /// those peers', and the node at which the search ends has no false steps and lacks nothing.
    fn stop_looking(&mut self, node: NodeId, under: usize) {
        let is_in_outage = self.gaps.iter().any(|gap| gap.retry());
        if is_in_outage && !self.has_lied(node) {
            self.trails.limits.insert(UNSOUGHT.to_owned());
        } else {
            self.gap(node, Some(under), GapReason::Limit(TOO_MANY));
        }
    }

    /// Whether the fleet's inputs show that no further change in reach is behind what was asked about.
    /// The leads before the `first` lack their trails.
    fn has_all_leads(&mut self, first: usize, lawful: &mut Option<Vec<HonestRun>>) -> bool {
        let leads =
            self.trails.leads[first..].iter().filter_map(|&at| self.place_of(at)).collect_vec();
        let unserved = self.unserved_nodes();
        let has_all = |run: &mut HonestRun| {
            run.is_explained_by(&leads) || !unserved.is_empty() && run.lacks_only(&unserved)
        };
        lawful.as_mut().is_some_and(|runs| runs.iter_mut().all(has_all))
            || self.is_cured_with(&leads)
    }

    /// Those that may have told a node something under the keys of a `source`.
    fn senders_of(&self, source: &Pattern, at: &Break, senders: &[NodeId]) -> Vec<NodeId> {
        let peers = match source.peer() {
            Some(peer) => vec![peer],
            None if source.is_message() => senders.iter().chain(&at.named).copied().collect(),
            None => Vec::new(),
        };
        let is_peer =
            |&peer: &NodeId| peer != at.node && self.cluster.roster().member(peer).is_some();
        peers.into_iter().unique().filter(is_peer).collect()
    }

    /// Whether all has been read, and has led to nothing but liars.
    fn lacks_a_lead(&self) -> bool {
        let mut nodes = self.trails.leads.iter().map(|&lead| self.vertices[lead].id.node());
        self.wanted.is_empty() && nodes.all(|node| self.has_lied(node))
    }

    /// Notes the leads on a record's trail, up to where that breaks in turn.
    fn follow_lead(&mut self, node: NodeId, position: Position, under: usize) -> Option<Trail> {
        let known = self.vertices.len();
        let first = self.start_of_trail(node, position, under)?;
        if first >= known {
            self.disprove_send(first);
        }
        let trail = self.trail_until(first, |trust| matches!(trust, Trust::Faulty(_)));
        self.trails.behind.entry(first).or_insert(under);
        self.place_unlinked(&trail);
        let sound = &trail[..self.likely_doubt(&trail).unwrap_or(trail.len())];
        let is_lead = |&&at: &&usize| {
            self.step_at(at).is_some_and(|step| is_self_reported(&step.record.entry))
        };
        let leads: Vec<_> = sound.iter().filter(is_lead).collect();
        self.trails.leads.extend(leads);
        Some(trail)
    }

    /// A vertex under the digest gains no edge, so what a later trail adds after it says where it lies.
    fn place_unlinked(&mut self, trail: &[usize]) {
        for (&at, &next) in trail.iter().tuple_windows() {
            if self.trails.digested.is_some_and(|digested| at < digested && digested <= next) {
                self.trails.behind.entry(next).or_insert(at);
            }
        }
    }

    /// What superseded a send that a proven liar goes on using.
    fn ignored_after(&mut self, send: usize) -> Option<&'w Record> {
        let record = &self.step_at(send)?.record;
        let sent = Some(&record.entry.event()?.tuple).filter(|sent| self.has_lied(sent.peer()))?;
        let (after, time) = (record.position, self.question.scope.to);
        let query = TrailQuery::NextSend { key: Box::new(sent.key().into()), after, time };
        match self.sealed_part(self.vertices[send].id.node(), query, time, send)? {
            TrailFinding::Record(next) => next.as_ref(),
            _ => None,
        }
    }

    /// Call this last, to settle the status of what lies outside the digest.
    pub fn mark_leads(&mut self) {
        // A lead is not verified, so it links nothing. What hung from it may become a lead in turn.
        loop {
            let (is_cut, leads) = (self.cut_doubted_links(), self.shown_leads());
            let was_verified = leads.iter().any(|&at| self.vertices[at].trust == Trust::Verified);
            for &lead in &leads {
                self.vertices[lead].trust.replace_doubt(Trust::unverified(A_LEAD));
            }
            if !is_cut && !was_verified {
                self.trails.leads = leads;
                return;
            }
            self.demand_connection();
        }
    }

    /// Those of the leads that the answer shows as such.
    fn shown_leads(&self) -> Vec<usize> {
        if self.trails.leads.is_empty() {
            return Vec::new();
        }
        // Another trail may have verified it as a cause, or as a choice that rests on more.
        let causes = self.root_causes(&self.cause_paths());
        let is_broken = self.is_broken();
        let is_lead = |&at: &usize| match *self.vertices[at].trust {
            Trust::Verified => {
                is_broken && !causes.contains(&at) && self.vertices[at].next.is_empty()
            }
            Trust::Faulty(_) => false,
            _ => true,
        };
        self.trails.leads.iter().copied().unique().filter(is_lead).collect()
    }

    /// The break at a trail's first vertex that is not verified, or at a send that it lacks.
    /// `transit_ms` lies between the trail and the question.
    fn break_in(&self, trail: &[usize], transit_ms: u64) -> Option<Break> {
        let node_at = |index: usize| self.vertices[trail[index]].id.node();
        let doubt = self.likely_doubt(trail);
        let is_cut = doubt.is_none_or(|doubt| {
            // A receive is in doubt whenever its sender cannot be read.
            let is_faulty = |&at: &usize| matches!(*self.vertices[at].trust, Trust::Faulty(_));
            !trail.iter().any(is_faulty) && node_at(doubt) == node_at(trail.len() - 1)
        });
        let last = self.step_at(*trail.last()?).filter(|step| !step.standing);
        let has_gap = self.gaps.iter().any(|gap| gap.under.as_ref() == trail.last());
        if is_cut && has_gap && last.is_some_and(|last| message_in(&last.record).is_some()) {
            return self.break_at_sender(trail[trail.len() - 1], trail[trail.len() - 1]);
        }
        let (doubt, under) = (doubt?, trail[doubt?]);
        let above = (0..doubt).rfind(|&index| node_at(index) != node_at(doubt));
        let first = above.map_or(0, |index| index + 1);
        let dates = self.dates_of(&trail[first..]);
        // A way from a rerun can reach another node with no receive in between.
        let is_receive = |&index: &usize| {
            self.step_at(trail[index]).is_some_and(|step| message_in(&step.record).is_some())
        };
        match above.filter(is_receive) {
            Some(receive) => {
                let date = |index: usize| Some(self.step_at(trail[index])?.record.time);
                let hops = (0..receive).filter(is_receive);
                let hops = hops.filter_map(|hop| Some(date(hop)?.ms_since(date(hop + 1)?)));
                let transit_ms = hops.fold(transit_ms, u64::saturating_add);
                Some(Break { dates, transit_ms, ..self.break_at_sender(trail[receive], under)? })
            }
            None => {
                // What set off a record from before the lookback may have expired.
                let step = self.step_at(trail[first]).filter(|step| !step.standing)?;
                let Record { position, time, entry, .. } = &step.record;
                let key =
                    self.cluster.latest_program().pattern_of_key(entry.event()?.tuple.key())?;
                Some(Break {
                    node: node_at(first),
                    key,
                    time: *time,
                    dates,
                    all_since: None,
                    record: Some(*position),
                    named: Vec::new(),
                    shown: trail[first],
                    transit_ms,
                    under,
                })
            }
        }
    }

    /// None unless the node at which a trail starts has a false step on that stretch of it.
    fn dates_of(&self, trail: &[usize]) -> Option<Dates> {
        let node = self.vertices[trail[0]].id.node();
        let mut stretch = trail.iter().take_while(|&&at| self.vertices[at].id.node() == node);
        let &lie = stretch.find(|&&at| matches!(*self.vertices[at].trust, Trust::Faulty(_)))?;
        let date = |at| self.step_at(at).map(|step| step.record.time);
        Some(Dates { false_step: date(lie)?, last_step: date(trail[0])? })
    }

    fn break_at_sender(&self, receive: usize, under: usize) -> Option<Break> {
        let (record, program) = (&self.step_at(receive)?.record, self.cluster.latest_program());
        let (belief, receiver) = (&record.entry.event()?.tuple, self.vertices[receive].id.node());
        // A withdrawal names nobody, but the value that it ended may.
        let ended = self.vertices.iter().filter(|vertex| vertex.trigger == Some(receive));
        let named = ended.filter_map(|vertex| vertex.before).chain([belief]);
        Some(Break {
            node: belief.peer(),
            key: program.pattern_of_key(belief.key())?.mirrored(receiver),
            time: record.time,
            dates: None,
            all_since: None,
            record: None,
            named: named
                .flat_map(|tuple| self.nodes_in(tuple))
                .filter(|&n| n != receiver)
                .collect(),
            shown: receive,
            transit_ms: 0,
            under,
        })
    }

    /// The first and last news that reached the node on the keys that the rules read: what its senders
    /// logged as sent to it, and its own inputs and resets. Adds a break for a sender that is named
    /// and cannot be read, and the looks for earlier news that this may hide.
    fn reached(&mut self, at: &Break, due: &mut Due) -> Vec<(NodeId, &'w Record)> {
        // A vertex that is still being checked mostly turns out to be true.
        if self.vertices[at.under].trust == Trust::Unchecked
            || at.dates.is_none() && !self.wanted.iter().all(|it| seeks_news(&it.1))
        {
            self.ask_ahead_at(at);
            return Vec::new();
        }
        let (wanted, under) = (self.wanted.len(), at.under);
        let query = TrailQuery::Senders { time: at.time, record: at.record };
        let (senders, time, is_readable) = match self.sealed_part(at.node, query, at.time, under) {
            Some(TrailFinding::Senders(senders, time)) => (&senders[..], *time, true),
            _ => (&[][..], at.time, false),
        };
        if self.wanted.len() > wanted {
            self.ask_ahead_at(at);
        }
        // Without the node's log the answer is partial, and the latest rules will do for a guess.
        let cluster = self.cluster;
        let program =
            self.program_at(at.node, time, Some(under)).unwrap_or(cluster.latest_program());
        if self.wanted.len() > wanted {
            return Vec::new();
        }
        let (mut told, mut own, mut heard) = (Vec::new(), Vec::new(), Vec::new());
        for source in program.sources(at.node, &at.key) {
            let recent = |keys: Pattern| TrailQuery::Recent { pattern: keys.into(), time };
            if let Some(TrailFinding::Records(logged)) =
                self.sealed_part(at.node, recent(source.clone()), time, under)
            {
                own.extend(logged.last().filter(|last| {
                    let cause = last.entry.event().map(|event| &event.cause);
                    matches!(cause, Some(Cause::Input | Cause::Reset { .. }))
                        && at.time.ms_since(last.time) < PAUSE_MS
                }));
                heard.extend(logged.last().and_then(|last| {
                    Some((message_in(last).filter(|_| at.dates.is_some())?.tuple.peer(), last))
                }));
            }
            for peer in self.senders_of(&source, at, senders) {
                let sent = source.mirrored(at.node);
                match self.sealed_part(peer, recent(sent.clone()), time, under) {
                    Some(TrailFinding::Records(sends)) => {
                        told.extend(sends.first().map(|_| (peer, sends)))
                    }
                    _ if !is_readable && self.wanted.len() == wanted => due
                        .breaks
                        .push_back(Break { node: peer, key: sent, named: at.named.clone(), ..*at }),
                    _ => {}
                }
            }
        }
        if self.wanted.len() > wanted {
            return Vec::new();
        }
        if let Some(since) = at.all_since {
            let all = sends_in(told).filter(|(_, send)| send.time > since);
            return all.sorted_by_key(|(_, send)| send.time).collect();
        }
        // The first news has the shortest trail, and the last may have another cause.
        let latest = told.iter().map(|(_, sends)| sends[sends.len() - 1].time).max();
        told.retain(|(_, sends)| latest < Some(sends[sends.len() - 1].time.plus_ms(PAUSE_MS)));
        // A message that was long on its way is news, although its sender has been quiet since.
        heard.retain(|(peer, last)| {
            latest < Some(last.time.plus_ms(PAUSE_MS)) && told.iter().all(|(it, _)| it != peer)
        });
        own.extend(heard.into_iter().map(|(_, last)| last));
        if let Some(dates) = at.dates.filter(|_| is_readable) {
            let looks = dates.earlier_looks(self.question.scope.cutoff(), time, latest);
            let again = |time, all_since| {
                let (key, named) = (at.key.clone(), at.named.clone());
                Break { key, time, all_since, record: None, named, ..*at }
            };
            due.earlier.extend(looks.take(MAX_EARLIER_LOOKS + 1).map(|time| again(time, None)));
            let since = latest.map(|_| time.minus_ms(QUIET_MS).max(self.question.scope.cutoff()));
            let times = (0..).map(|pauses| time.minus_ms(pauses * PAUSE_MS));
            let times = times.take_while(|&time| since.is_some_and(|since| since < time));
            due.wider.extend(times.map(|time| again(time, since)));
            due.owed.add(at.clone());
        }
        let ends = first_and_last(sends_in(told).collect(), |(_, send)| send.time);
        ends.chain(own.into_iter().map(|record| (at.node, record))).collect()
    }

    pub fn nodes_in(&self, tuple: &Tuple) -> Vec<NodeId> {
        let values = self.cluster.latest_program().values(tuple).into_iter().flatten();
        let nodes = values.flat_map(|value| match value {
            Value::Node(node) => vec![node],
            Value::Path(path) => path.to_vec(),
            _ => Vec::new(),
        });
        nodes.collect()
    }
}

impl Dates {
    /// When else to look, given the `latest` news by the time that was `looked` at: at the false step,
    /// and once in each pause for which the last step was held back. No look depends on another.
    fn earlier_looks(
        self,
        cutoff: Time,
        looked: Time,
        latest: Option<Time>,
    ) -> impl Iterator<Item = Time> {
        let held_from = self.last_step.max(self.false_step.plus_ms(PAUSE_MS)).max(cutoff);
        let held = iter::successors(Some(held_from), |time| Some(time.plus_ms(PAUSE_MS)));
        let times = iter::once(self.false_step).chain(held).take_while(move |&time| time < looked);
        times.filter(move |&time| {
            time > cutoff && (looked.ms_since(time) >= PAUSE_MS || latest > Some(time))
        })
    }
}

fn seeks_news(task: &Task) -> bool {
    use TrailQuery::{Recent, Senders};
    matches!(task, Task::Query(LogQuery::Trail(Senders { .. } | Recent { .. })))
}

fn sends_in(told: Vec<(NodeId, &Vec<Record>)>) -> impl Iterator<Item = (NodeId, &Record)> {
    told.into_iter().flat_map(|(peer, sends)| sends.iter().map(move |send| (peer, send)))
}

/// The earliest items, then the latest. Several may be earliest: a node's peers can pass its own
/// message back within the millisecond in which the news reached it.
fn first_and_last<T: Copy>(items: Vec<T>, time: impl Fn(&T) -> Time) -> impl Iterator<Item = T> {
    let last = items.iter().copied().max_by_key(&time);
    items.into_iter().min_set_by_key(&time).into_iter().chain(last)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_that_ties_with_an_echo_is_followed() {
        let sends = vec![("echo", 5), ("news", 5), ("later", 6), ("last", 7)];
        let ends = first_and_last(sends, |&(_, ms)| Time::default().plus_ms(ms));
        assert_eq!(ends.map(|(name, _)| name).collect_vec(), ["echo", "news", "last"]);
    }
}
