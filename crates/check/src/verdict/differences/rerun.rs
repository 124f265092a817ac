//! What a key would have settled at without some of a period's inputs, by running the rules of
//! the nodes that it depends on. Under layered rules, one pass over all of them is enough. Rules with
//! a loop would take in the whole fleet, so there only the messages that really changed can change,
//! and passes are repeated until those have settled.
//!
//! It takes only inputs from the logs. Those are a node's own word, so a liar gains nothing here
//! that it could not gain by really giving them.

use std::collections::BTreeMap;
use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use inquest_log::{Key, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Facts, Kind, Pattern, Program, Tuple};
use itertools::Itertools;

use super::search::Place;
use crate::queries::{Course, Finding, Period, TrailFinding};
use crate::verdict::graph::Graph;
use crate::{Task, TrailQuery};

/// The most times that the keys of a pattern are worked out, in all runs together.
const MAX_EVALUATED: usize = 300_000;
/// The most lookups and tuples that those read, since one evaluation can read a whole table.
const MAX_READ: usize = 4_000_000;
/// Under a loop, the most nodes whose messages are worked out.
const MAX_SENDERS: usize = 48;

/// A bit for each of [`Rerun::inputs`].
pub(super) type Set = u128;
pub(super) type Keys = (NodeId, Pattern);
/// Tuples in key order, and the changes that were looked at to get them.
type Held = (Rc<[Tuple]>, Set);
/// By the changes that were looked at, and then by those of them that were undone.
type Known = BTreeMap<Set, HashMap<Set, Rc<[Tuple]>>>;

pub(super) enum Unfit {
    /// Inputs alone do not account for what happened, as after a reset or with a message in flight.
    Unlike,
    TooLarge,
}

pub(super) struct Input {
    pub place: Place,
    pub time: Time,
    /// It left its key as that was at the start of the period.
    pub is_undoing: bool,
    pub read_as: Keys,
}

pub(super) struct Rerun<'g, 'w> {
    graph: &'g mut Graph<'w>,
    /// The changes that the runs so far have come across.
    pub inputs: Vec<Input>,
    /// What could not be read, and was taken to be empty.
    unread: Vec<(NodeId, Task, Unread)>,
    program: &'w Program,
    period: Period,
    under: usize,
    undone: Set,
    bits: HashMap<Place, Set>,
    known: HashMap<Keys, Known>,
    first_reader: HashMap<Keys, Keys>,
    evaluated: usize,
    tuples_read: usize,
    /// Under a loop: the messages that can change, as the last pass has left them.
    beliefs: Vec<(Keys, Option<Tuple>)>,
    pub is_layered: bool,
}

struct Reader<'r, 'g, 'w> {
    rerun: &'r mut Rerun<'g, 'w>,
    of: &'r Keys,
    looked_at: Set,
}

impl<'w> Graph<'w> {
    /// What `work` makes of reruns of a period. None if a finding is wanted, or if a gap or a limit
    /// has been listed.
    pub(super) fn rerun<T>(
        &mut self,
        program: &'w Program,
        period: Period,
        under: usize,
        work: impl FnOnce(&mut Rerun<'_, 'w>) -> Result<T, Unfit>,
    ) -> Result<Option<T>, Unfit> {
        let (inputs, unread, undone, bits, known, first_reader, evaluated, tuples_read, beliefs) =
            Default::default();
        let mut rerun = Rerun {
            graph: self,
            inputs,
            unread,
            program,
            period,
            under,
            undone,
            bits,
            known,
            first_reader,
            evaluated,
            tuples_read,
            beliefs,
            is_layered: true,
        };
        let found = match work(&mut rerun) {
            Ok(found) => Some(found).filter(|_| rerun.has_read_all()),
            Err(Unfit::Unlike) if rerun.graph.wanted.is_empty() => return Err(Unfit::Unlike),
            Err(_) => {
                let limit = "too much changed to rerun the rules, so changes were weighed one key at a time";
                rerun.graph.trails.limits.insert(limit.to_owned());
                return Ok(None);
            }
        };
        for (node, task, error) in rerun.unread {
            self.unread(node, task, error, Some(under));
        }
        Ok(found)
    }

    /// Says that rules without a loop ended as [`Unfit::Unlike`], which any node in reach can cause.
    pub(super) fn could_not_rerun(&mut self) {
        let limit = "inputs alone do not account for what the nodes held, as after a reset, so changes were weighed one key at a time";
        self.trails.limits.insert(limit.to_owned());
    }
}

impl<'w> Rerun<'_, 'w> {
    pub fn without(&mut self, keys: &Keys, undone: Set) -> Result<Rc<[Tuple]>, Unfit> {
        self.undone = undone;
        if self.is_layered {
            return Ok(self.held(keys)?.0);
        }
        self.beliefs.clear();
        loop {
            self.known.clear();
            let held = self.held(keys)?.0;
            if !self.send_again()? || !self.has_read_all() {
                return Ok(held);
            } else if undone == 0 {
                return Err(Unfit::Unlike);
            }
        }
    }

    pub fn has_read_all(&self) -> bool {
        self.unread.is_empty() && self.graph.wanted.is_empty()
    }

    pub fn is_half_spent(&self) -> bool {
        self.evaluated > MAX_EVALUATED / 2 || self.tuples_read > MAX_READ / 2
    }

    /// The last changes of the keys through which an input is read, from the top down to itself.
    pub fn way_to(&mut self, input: usize) -> Vec<Place> {
        let Input { place, time, ref read_as, .. } = self.inputs[input];
        let readers = std::iter::successors(Some(read_as), |it| self.first_reader.get(it));
        let readers = readers.skip(1).cloned().collect_vec();
        let mut way = vec![place];
        for keys in readers.iter().take(readers.len().saturating_sub(1)) {
            let courses = self.courses(keys).ok().flatten().into_iter().flat_map(BTreeMap::values);
            let last = courses.filter_map(|it| it.turns.last()).filter(|it| it.time >= time);
            way.extend(last.exactly_one().ok().map(|turn| (keys.0, turn.position)));
        }
        way.reverse();
        way
    }

    /// Gives each belief what its sender would now send. False if none changes.
    fn send_again(&mut self) -> Result<bool, Unfit> {
        let (mut sent, mut senders) = (Vec::new(), HashSet::default());
        while let Some(((node, key), _)) = self.beliefs.get(sent.len()) {
            let sender = key.peer().ok_or(Unfit::Unlike)?;
            if senders.insert(sender) && senders.len() > MAX_SENDERS {
                return Err(Unfit::TooLarge);
            }
            let (tuples, _) = self.held(&(sender, key.mirrored(*node)))?;
            sent.push(tuples.first().map(|tuple| tuple.mirrored(sender)));
        }
        let is_news = !self.beliefs.iter().map(|(_, belief)| belief).eq(&sent);
        self.beliefs.iter_mut().zip(sent).for_each(|((_, belief), sent)| *belief = sent);
        Ok(is_news)
    }

    fn held(&mut self, keys: &Keys) -> Result<Held, Unfit> {
        let mut known = self.known.get(keys).into_iter().flatten();
        let same = |(&set, by): (&Set, &HashMap<Set, Rc<[Tuple]>>)| {
            Some((by.get(&(set & self.undone))?.clone(), set))
        };
        if let Some(held) = known.find_map(same) {
            return Ok(held);
        } else if self.evaluated == MAX_EVALUATED {
            return Err(Unfit::TooLarge);
        }
        self.evaluated += 1;
        let (tuples, looked_at) =
            match self.program.table(keys.1.table()).ok_or(Unfit::Unlike)?.kind {
                Kind::Input => self.given(keys)?,
                Kind::Choice => return Err(Unfit::Unlike),
                Kind::Message if keys.1.is_outgoing() => self.derived(keys)?,
                Kind::Message if self.is_layered => self.received(keys)?,
                Kind::Message => (self.believed(keys)?, 0),
                Kind::Derived => self.derived(keys)?,
            };
        let known = self.known.entry(keys.clone()).or_default().entry(looked_at).or_default();
        Ok((known.entry(looked_at & self.undone).or_insert(tuples.into()).clone(), looked_at))
    }

    fn read(&mut self, reader: &Keys, keys: Keys) -> Result<Held, Unfit> {
        let held = self.held(&keys)?;
        self.first_reader.entry(keys).or_insert_with(|| reader.clone());
        self.tuples_read += 1 + held.0.len();
        self.graph.spend(reader.0, 1 + held.0.len());
        if self.tuples_read > MAX_READ { Err(Unfit::TooLarge) } else { Ok(held) }
    }

    fn given(&mut self, keys: &Keys) -> Result<(Vec<Tuple>, Set), Unfit> {
        let (mut tuples, mut looked_at) = (Vec::new(), 0);
        for course in self.courses(keys)?.into_iter().flat_map(BTreeMap::values) {
            let mut value = &course.first;
            for turn in &course.turns {
                let place = (keys.0, turn.position);
                if !self.bits.contains_key(&place) {
                    let bit =
                        Set::checked_shl(1, self.inputs.len() as u32).ok_or(Unfit::TooLarge)?;
                    self.bits.insert(place, bit);
                    let (is_undoing, read_as) = (turn.tuple == course.first, keys.clone());
                    self.inputs.push(Input { place, time: turn.time, is_undoing, read_as });
                }
                looked_at |= self.bits[&place];
                if self.bits[&place] & self.undone == 0 {
                    value = &turn.tuple;
                }
            }
            tuples.extend(value.clone());
        }
        Ok((tuples, looked_at))
    }

    fn believed(&mut self, keys: &Keys) -> Result<Vec<Tuple>, Unfit> {
        let mut tuples = Vec::new();
        for (key, course) in self.courses(keys)?.into_iter().flatten() {
            let key = (keys.0, self.program.pattern_of_key(key).ok_or(Unfit::Unlike)?);
            match self.beliefs.iter().find(|(known, _)| *known == key) {
                Some((_, belief)) => tuples.extend(belief.clone()),
                None => {
                    tuples.extend(course.last().cloned());
                    self.beliefs.extend(course.turns.last().map(|it| (key, it.tuple.clone())));
                }
            }
        }
        Ok(tuples)
    }

    /// What the peers would send.
    fn received(&mut self, keys: &Keys) -> Result<(Vec<Tuple>, Set), Unfit> {
        let (node, pattern) = keys;
        let sessions = self.finding(*node, TrailQuery::Sessions(self.period.until))?;
        let (Some(courses), Some(TrailFinding::Senders(peers, _))) =
            (self.courses(keys)?, sessions)
        else {
            return Ok(Default::default());
        };
        let (mut tuples, mut looked_at) = (Vec::new(), 0);
        let peers = match pattern.peer() {
            Some(peer) if peers.contains(&peer) || self.has_nothing_to_say(keys, peer)? => &[peer],
            Some(_) => &[][..],
            None => peers,
        };
        for &peer in peers {
            let (sent, set) = self.read(keys, (peer, pattern.mirrored(*node)))?;
            tuples.extend(sent.iter().map(|tuple| tuple.mirrored(peer)));
            looked_at |= set;
        }
        tuples.sort_by(|one, other| one.key().cmp(other.key()));
        let is_as_it_was = looked_at & self.undone == 0 && self.has_read_all();
        if is_as_it_was && !tuples.iter().eq(courses.values().filter_map(Course::last)) {
            return Err(Unfit::Unlike);
        }
        Ok((tuples, looked_at))
    }

    /// Whether that is why a peer has no session, and not that it is down or cut off.
    fn has_nothing_to_say(&mut self, keys: &Keys, peer: NodeId) -> Result<bool, Unfit> {
        let is_active = self.graph.cluster.roster().is_active(peer);
        let alive_at = if is_active { self.period.since } else { self.period.until };
        if self.graph.seal.row(peer).is_none_or(|row| row.head.body.closed < alive_at) {
            return Ok(false);
        }
        let undone = std::mem::take(&mut self.undone);
        let sent = self.read(keys, (peer, keys.1.mirrored(keys.0)));
        self.undone = undone;
        Ok(sent?.0.is_empty())
    }

    fn derived(&mut self, keys: &Keys) -> Result<(Vec<Tuple>, Set), Unfit> {
        let program = self.program;
        for time in [self.period.since, self.period.until] {
            let in_force = self.graph.program_at(keys.0, time, Some(self.under));
            if in_force.is_some_and(|it| !std::ptr::eq(it, program)) {
                return Err(Unfit::Unlike);
            }
        }
        let mut reader = Reader { rerun: self, of: keys, looked_at: 0 };
        let candidates = program.evaluate(keys.0, &keys.1, &mut reader)?;
        let best = candidates.into_iter().map(|it| it.tuple).dedup_by(|a, b| a.key() == b.key());
        Ok((best.collect(), reader.looked_at))
    }

    pub fn courses(
        &mut self,
        (node, keys): &Keys,
    ) -> Result<Option<&'w BTreeMap<Key, Course>>, Unfit> {
        let query = TrailQuery::Courses(Box::new((keys.clone(), self.period)));
        let Some(TrailFinding::Courses(courses)) = self.finding(*node, query)? else {
            return Ok(None);
        };
        match courses.values().flat_map(|course| &course.turns).any(|turn| turn.is_reset) {
            true => Err(Unfit::Unlike),
            false => Ok(Some(courses)),
        }
    }

    fn finding(
        &mut self,
        node: NodeId,
        query: TrailQuery,
    ) -> Result<Option<&'w TrailFinding>, Unfit> {
        let task = Task::Query(query.into());
        match self.graph.find(node, &task) {
            None => Ok(None),
            Some(Ok(Finding::Trail(found))) => Ok(Some(found)),
            Some(Err(Unread::TooLarge)) => Err(Unfit::TooLarge),
            Some(Ok(_) | Err(Unread::Malformed(_))) => Err(Unfit::Unlike),
            Some(Err(_)) if !self.graph.cluster.roster().is_active(node) => Err(Unfit::Unlike),
            Some(Err(error)) => {
                self.unread.push((node, task, error));
                Ok(None)
            }
        }
    }
}

impl Facts for Reader<'_, '_, '_> {
    type Error = Unfit;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Unfit> {
        let (tuples, looked_at) = self.rerun.read(self.of, (self.of.0, pattern.keys_only()))?;
        self.looked_at |= looked_at;
        // Positions only break ties between equal tuples.
        Ok((0..).zip(tuples.iter().filter(|tuple| pattern.matches(tuple)).cloned()).collect())
    }

    fn too_costly(&self) -> Option<Unfit> {
        Some(Unfit::TooLarge)
    }
}
