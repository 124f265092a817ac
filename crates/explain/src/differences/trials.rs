//! Runs a [`Model`] with any of a period's changes undone.

mod contrasts;
mod nearby;
mod sweep;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::mem::take;
use std::sync::LazyLock;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use inquest_log::Record;
use inquest_proof::MAX_TRIED;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Changed, Checkpoint, Model, Pattern, Pin, Program, Tuple};
use itertools::Itertools;

pub(super) use self::nearby::{Nearby, Proofs};
pub(super) use self::sweep::Sweep;
use super::past::Unfit;
use super::search::Place;
pub(super) use crate::notes::End;

/// The outcome of a trial that took more work than this is kept, for others to set out from.
const HEAVY_WORK: u64 = 1 << 13;
const MAX_BASES: usize = 8;
/// What a trial counts for that follows one shortest path. It is kept if it took more edits than this.
const WORK_AT_ONE: usize = 256;
const MANY_EDITS: usize = 8;
/// Among how many of the last changes those are sought that a late message had not brought yet.
const MAX_LATE: usize = 256;

/// A bit for each of [`Trials::changes`].
pub(super) type Set = FixedBitSet;

/// What counts as one change. The first two are messages that changed, although no change of the period
/// accounts for that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Group {
    /// They follow their senders, but did not at the start.
    CaughtUp,
    /// They have one value at the start and one at the end, whatever their senders do.
    Unexplained,
    /// The net changes of the nodes that made too many to weigh each.
    Busy,
}

/// An input, a choice, a reset or an upgrade, or else a [`Group`].
#[derive(Hash)]
pub(super) struct Change {
    pub origin: Origin,
    pub time: Time,
    /// It left its key as that was at the start of the period.
    pub is_undoing: bool,
    pub is_choice: bool,
    /// One for a record.
    pub tracks: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Origin {
    Record(Place),
    Group(Group),
}

#[derive(Clone)]
pub(super) enum Edit<'w> {
    /// A key, and its tuple.
    Given(Tuple, Option<Tuple>),
    /// Whether the session from a sender is up.
    Session(NodeId, bool),
    Rules(&'w Program),
    Pin(Tuple, Option<Pin>),
}

/// The changes of a period.
#[derive(Default, Hash)]
pub(super) struct Script<'w> {
    tracks: Vec<Track<'w>>,
    /// By time, once trials have begun. The groups come last.
    pub changes: Vec<Change>,
    /// The nodes whose changes are in [`Group::Busy`].
    busy: BTreeSet<NodeId>,
    /// The changes before which their keys had other values that are left out.
    pub after_unweighed: BTreeSet<Place>,
}

/// The values of one thing at one node.
#[derive(Hash)]
struct Track<'w> {
    node: NodeId,
    first: Edit<'w>,
    /// Each with the change that makes it.
    turns: Vec<(usize, Edit<'w>)>,
    /// The most work that a change to it seems to have taken.
    weight: u64,
}

/// A belief that was not what its sender's rules gave at the end.
#[derive(Hash)]
pub(super) struct Untaken {
    pub node: NodeId,
    pub key: Tuple,
    /// At both ends.
    pub believed: [Option<Tuple>; 2],
    pub sent: [Option<Tuple>; 2],
    pub is_layered: bool,
    /// One of its two ends is a proven liar.
    pub is_suspect: bool,
}

pub(super) struct Trials<'w> {
    script: Script<'w>,
    bases: Vec<Base<'w>>,
    pub untaken: Vec<Untaken>,
    /// By a change: those of `untaken` that are what their senders gave just before it.
    late: BTreeMap<usize, Vec<usize>>,
    /// What their senders give, by the changes that are undone.
    late_sends: HashMap<Set, Vec<Option<Tuple>>>,
    /// Each trial has one settled state, from whichever base it sets out.
    is_unique: bool,
    /// See [`Track::numbers`].
    numbers: OnceCell<Vec<Vec<u32>>>,
    /// The track of each, by receiver and sender.
    sessions: OnceCell<HashMap<(NodeId, NodeId), usize>>,
    work_left: u64,
    budget: u64,
    reported: u64,
}

/// A settled model, with some changes undone.
#[derive(Clone)]
struct Base<'w> {
    undone: Set,
    model: Model<'w>,
    checkpoint: Checkpoint,
}

impl Change {
    pub fn place(&self) -> Option<Place> {
        match self.origin {
            Origin::Record(place) => Some(place),
            Origin::Group(_) => None,
        }
    }
}

impl Untaken {
    /// Whether it may just be what the sender gave a little earlier. Under a loop, that is mostly a
    /// value that no settled state has.
    fn may_be_late(&self) -> bool {
        self.is_layered && self.sent[0] == self.believed[0]
    }

    /// Whether trials leave it as it was, whatever its sender gives.
    fn is_fixed(&self) -> bool {
        self.is_layered || self.is_suspect || self.believed[0] == self.believed[1]
    }

    fn add_pins(&self, script: &mut Script) {
        let Self { node, key, believed: [first, last], sent, .. } = self;
        let pin = |pin| Edit::Pin(key.clone(), pin);
        if self.is_fixed() {
            let [first, last] = [first, last].map(|it| pin(Some(Pin::Always(it.clone()))));
            return script.add_to(Group::Unexplained, *node, first, last);
        }
        // A correct node keeps up with its sender, so it has this only on the way to what that gave.
        let [at_first, at_last] = [(&sent[0], first), (&sent[1], last)].map(|(sent, believed)| {
            pin(Some(Pin::While { sent: sent.clone(), believed: believed.clone() }))
        });
        match sent[0] == *first && sent[0] != sent[1] {
            true => script.add(*node, at_last, [], false),
            false => script.add_to(Group::Unexplained, *node, at_first, at_last),
        }
    }
}

impl<'w> Edit<'w> {
    fn apply(&self, model: &mut Model, node: NodeId) {
        match self {
            Self::Given(_, Some(tuple)) => model.give(node, tuple),
            Self::Given(key, None) => model.take(node, key),
            &Self::Session(sender, is_up) => model.set_session(node, sender, is_up),
            Self::Rules(program) => model.set_rules(node, Some(program)),
            Self::Pin(key, pin) => model.pin(node, key, pin.clone()),
        }
    }

    /// For two of one track.
    fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Given(_, one), Self::Given(_, other)) => one == other,
            (Self::Session(_, one), Self::Session(_, other)) => one == other,
            (Self::Rules(one), Self::Rules(other)) => std::ptr::eq(*one, *other),
            (Self::Pin(_, one), Self::Pin(_, other)) => one == other,
            _ => false,
        }
    }
}

impl Hash for Edit<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::mem::discriminant(self).hash(state);
        match self {
            Self::Given(key, tuple) => (key, tuple).hash(state),
            Self::Session(sender, is_up) => (sender, is_up).hash(state),
            Self::Rules(program) => std::ptr::hash(*program, state),
            Self::Pin(key, pin) => (key, pin).hash(state),
        }
    }
}

impl<'w> Script<'w> {
    /// Adds a key, a session or a node's rules, with the records that changed it, oldest first.
    pub fn add(
        &mut self,
        node: NodeId,
        first: Edit<'w>,
        records: impl IntoIterator<Item = (Position, Time, Edit<'w>)>,
        is_choice: bool,
    ) {
        let mut turns = Vec::new();
        for (position, time, edit) in records {
            let (origin, is_undoing) = (Origin::Record((node, position)), edit.is_like(&first));
            turns.push((self.changes.len(), edit));
            let tracks = vec![self.tracks.len()];
            self.changes.push(Change { origin, time, is_undoing, is_choice, tracks });
        }
        self.tracks.push(Track { node, first, turns, weight: 1 });
    }

    /// Says that a change to what was last added is likely to take much work.
    pub fn expect_heavy(&mut self) {
        self.tracks.last_mut().into_iter().for_each(|track| track.weight = HEAVY_WORK);
    }

    pub fn add_to(&mut self, group: Group, node: NodeId, first: Edit<'w>, last: Edit<'w>) {
        let (origin, mut turns) = (Origin::Group(group), Vec::new());
        if !first.is_like(&last) {
            let at = self.changes.iter().rposition(|it| it.origin == origin).unwrap_or_else(|| {
                let (time, is_undoing, is_choice) = (Time(u64::MAX), false, false);
                self.changes.push(Change { origin, time, is_undoing, is_choice, tracks: vec![] });
                self.changes.len() - 1
            });
            self.changes[at].tracks.push(self.tracks.len());
            turns.push((at, last));
        }
        self.tracks.push(Track { node, first, turns, weight: 1 });
    }

    /// Groups the records of the busiest nodes, until at `most` so many are left.
    pub fn group_busiest(&mut self, most: usize) {
        let counts = self.changes.iter().filter_map(Change::place).counts_by(|(node, _)| node);
        let mut left: usize = counts.values().sum();
        for (count, node) in counts.into_iter().map(|(node, count)| (count, node)).sorted().rev() {
            if left > most {
                left -= count;
                self.busy.insert(node);
            }
        }
        if self.busy.is_empty() {
            return;
        }
        let (tracks, changes) = (take(&mut self.tracks), take(&mut self.changes));
        for Track { node, first, mut turns, weight } in tracks {
            let Some(last) = turns.last().map(|it| &changes[it.0]) else {
                self.add(node, first, [], false);
                continue;
            };
            let group = match last.origin {
                Origin::Group(group) => Some(group),
                Origin::Record(_) => self.busy.contains(&node).then_some(Group::Busy),
            };
            if let Some((group, (_, edit))) = group.and_then(|it| Some((it, turns.pop()?))) {
                self.add_to(group, node, first, edit);
            } else {
                let records = turns.into_iter().filter_map(|(at, edit)| {
                    Some((changes[at].place()?.1, changes[at].time, edit))
                });
                self.add(node, first, records, last.is_choice);
            }
            self.tracks.last_mut().into_iter().for_each(|track| track.weight = weight);
        }
    }

    pub fn set_up(&self, model: &mut Model, end: End) {
        for Track { node, first, turns, .. } in &self.tracks {
            let last = turns.last().filter(|_| end == End::Last);
            last.map_or(first, |(_, edit)| edit).apply(model, *node);
        }
    }

    fn sort(&mut self) {
        let changes = take(&mut self.changes).into_iter().enumerate();
        let mut places = vec![0; changes.len()];
        for (old, change) in changes.sorted_by_key(|(_, it)| (it.time, it.origin)) {
            places[old] = self.changes.len();
            self.changes.push(change);
        }
        self.tracks.iter_mut().flat_map(|it| &mut it.turns).for_each(|it| it.0 = places[it.0]);
    }

    /// The tracks that have other values with one set undone than with another.
    fn between<'a>(&'a self, one: &'a Set, other: &'a Set) -> impl Iterator<Item = usize> + 'a {
        let tracks = one.symmetric_difference(other).flat_map(|at| &self.changes[at].tracks);
        tracks
            .copied()
            .sorted_unstable()
            .dedup()
            .filter(|&at| !self.tracks[at].without(one).is_like(self.tracks[at].without(other)))
    }
}

impl<'w> Track<'w> {
    /// One for each turn, which those with the same value share. The first value has 0.
    fn numbers(&self) -> Vec<u32> {
        let mut known = HashMap::from_iter([(fingerprint(&self.first), 0)]);
        let turns = self.turns.iter().zip(1..);
        turns.map(|(turn, number)| *known.entry(fingerprint(&turn.1)).or_insert(number)).collect()
    }

    fn without(&self, undone: &Set) -> &Edit<'w> {
        self.turns.iter().rfind(|it| !undone.contains(it.0)).map_or(&self.first, |it| &it.1)
    }
}

impl<'w> Trials<'w> {
    /// `models` are those of both ends, which have left so much of the budget.
    pub fn new(
        [first, last]: [Model<'w>; 2],
        script: Script<'w>,
        starts: &[End],
        untaken: Vec<Untaken>,
        (work_left, budget): (u64, u64),
    ) -> Result<Self, Unfit> {
        let (bases, late, late_sends, is_unique) = Default::default();
        let mut trials = Self {
            script,
            bases,
            untaken,
            late,
            late_sends,
            is_unique,
            numbers: OnceCell::new(),
            sessions: OnceCell::new(),
            work_left,
            budget,
            reported: budget,
        };
        if trials.untaken.iter().any(Untaken::may_be_late) {
            trials.find_late(last.clone())?;
        }
        let late: BTreeSet<_> = trials.late.values().flatten().collect();
        for (_, it) in trials.untaken.iter().enumerate().filter(|(at, _)| !late.contains(at)) {
            it.add_pins(&mut trials.script);
        }
        let is_fixed = |it: &Untaken| it.is_fixed() && !it.may_be_late();
        let is_unique = last.fingerprint().is_some() && trials.untaken.iter().all(is_fixed);
        trials.is_unique = is_unique;
        let mut ends = [(first, End::First), (last, End::Last)];
        ends.rotate_left(starts[0] as usize);
        trials.bases.clear();
        // Where all trials are cheap they set out from one state, so that their order cannot matter.
        for (model, end) in ends.into_iter().take(if is_unique || budget - work_left > HEAVY_WORK {
            starts.len()
        } else {
            1
        }) {
            trials.set_out(model, end)?;
        }
        Ok(trials)
    }

    pub fn changes(&self) -> &[Change] {
        &self.script.changes
    }

    pub fn is_unique(&self) -> bool {
        self.is_unique
    }

    pub fn none(&self) -> Set {
        Set::with_capacity(self.changes().len())
    }

    pub fn set_of(&self, members: impl IntoIterator<Item = usize>) -> Set {
        let mut set = self.none();
        set.extend(members);
        set
    }

    /// All changes to the key of one, oldest first.
    pub fn of_its_key(&self, change: usize) -> impl DoubleEndedIterator<Item = usize> + '_ {
        self.script.tracks[self.changes()[change].tracks[0]].turns.iter().map(|it| it.0)
    }

    pub fn follows_unweighed(&self, change: &Place) -> bool {
        self.script.after_unweighed.contains(change)
    }

    pub fn is_busy(&self, node: NodeId) -> bool {
        self.script.busy.contains(&node)
    }

    /// The edits that each undo one part of a change.
    pub fn parts_of(&self, change: usize) -> Vec<(NodeId, Edit<'w>)> {
        let tracks = self.changes()[change].tracks.iter().map(|&at| &self.script.tracks[at]);
        tracks.map(|track| (track.node, track.first.clone())).collect()
    }

    pub fn is_reset(&self, change: usize) -> bool {
        matches!(self.script.tracks[self.changes()[change].tracks[0]].first, Edit::Session(..))
    }

    /// The resets with which its peers gave a node up.
    pub fn resets_of(&self, node: NodeId) -> Set {
        let is_its = |it: &&Track| matches!(it.first, Edit::Session(peer, true) if peer == node);
        self.set_of(
            self.script.tracks.iter().filter(is_its).flat_map(|it| &it.turns).map(|it| it.0),
        )
    }

    /// The edits that make all beliefs from a sender follow its rules.
    pub fn releases(&self, sender: NodeId) -> Vec<(NodeId, Edit<'w>)> {
        let release = |track: &Track| match &track.first {
            Edit::Pin(key, _) if key.peer() == sender => {
                Some((track.node, Edit::Pin(key.clone(), None)))
            }
            _ => None,
        };
        self.script.tracks.iter().filter_map(release).collect()
    }

    /// The work since this was last called.
    pub fn spent(&mut self) -> u64 {
        std::mem::replace(&mut self.reported, self.work_left) - self.work_left
    }

    pub fn work_left(&self) -> u64 {
        self.work_left
    }

    pub fn is_half_spent(&self) -> bool {
        self.work_left < self.budget / 2
    }

    pub fn spend(&mut self, work: usize) -> Result<(), Unfit> {
        self.work_left = self.work_left.checked_sub(work as u64).ok_or(Unfit::TooLarge)?;
        Ok(())
    }

    /// What `read` sees once the fleet has settled without some changes. The checkpoint is that of
    /// the state from which the trial set out.
    pub fn without<T>(
        &mut self,
        undone: &Set,
        read: impl FnOnce(&Model<'w>, Checkpoint) -> T,
    ) -> Result<T, Unfit> {
        self.with_edits(undone, &[], read)
    }

    /// The changes from a record of some node on.
    pub fn since_record(&self, node: NodeId, record: &Record) -> Set {
        self.set_of(self.changes().iter().positions(|it| match it.place() {
            Some((at, position)) if at == node => position >= record.position,
            _ => it.time > record.time,
        }))
    }

    /// Whether the rules would allow a choice without some changes.
    pub fn allows(&mut self, undone: &Set, node: NodeId, choice: &Record) -> Result<bool, Unfit> {
        self.allows_along(None, undone, (node, choice))
    }

    /// The same, as a part of a sweep if there is one.
    pub fn allows_along(
        &mut self,
        sweep: Option<&mut Sweep<'w>>,
        undone: &Set,
        (node, choice): (NodeId, &Record),
    ) -> Result<bool, Unfit> {
        let (tuple, allowed) = (&choice.entry.event().ok_or(Unfit::Unlike)?.tuple, self.work_left);
        let mut left = allowed;
        let mut allows = |model: &Model| model.allows(node, tuple, &mut left);
        let allows = match sweep {
            Some(sweep) => self.along(sweep, undone, allows)?,
            None => self.without(undone, |model, _| allows(model))?,
        };
        self.spend((allowed - left) as usize)?;
        allows.map_err(|_| Unfit::TooLarge)
    }

    /// The keys that would have other values without some changes.
    pub fn differences(&mut self, undone: &Set) -> Result<Vec<(NodeId, Tuple)>, Unfit> {
        // Both trials must set out from the same state.
        let [actual, other] = [&self.none(), undone].map(|undone| {
            self.bases.truncate(1);
            self.without(undone, |model, checkpoint| model.changes_since(checkpoint))
        });
        let mut values = BTreeMap::new();
        for (end, changes) in [actual?, other?].into_iter().enumerate() {
            for Changed { node, key, before, after } in changes {
                values.entry((node, key)).or_insert([before.clone(), before])[end] = after;
            }
        }
        Ok(values.into_iter().filter(|(_, [one, other])| one != other).map(|it| it.0).collect())
    }

    /// The same as [`Self::without`], with further edits.
    pub fn with_edits<T>(
        &mut self,
        undone: &Set,
        edits: &[(NodeId, Edit<'w>)],
        read: impl FnOnce(&Model<'w>, Checkpoint) -> T,
    ) -> Result<T, Unfit> {
        self.run(undone, edits, None, read)
    }

    /// The same for one that reads only some keys of a node, and what they rest on.
    pub fn at_one<T>(
        &mut self,
        (node, keys): (NodeId, &Pattern),
        undone: &Set,
        edits: &[(NodeId, Edit<'w>)],
        read: impl FnOnce(&Model<'w>) -> T,
    ) -> Result<T, Unfit> {
        let (asked, before) = ((!keys.is_message()).then_some(node), self.work_left);
        if !self.is_unique || asked.is_none() {
            return self.run(undone, edits, asked, |model, _| read(model));
        }
        // It must count the same from whichever base it sets out.
        self.work_left = MAX_TRIED as u64;
        let seen = self.run(undone, edits, asked, |model, _| read(model));
        self.work_left = before;
        self.spend_at_one(edits.len()).and(seen)
    }

    pub fn spend_at_one(&mut self, edits: usize) -> Result<(), Unfit> {
        self.spend(WORK_AT_ONE + self.changes().len() / 16 + edits)
    }

    /// Whether a receiver has no session with a sender.
    pub fn is_down(&self, undone: &Set, receiver: NodeId, sender: NodeId) -> bool {
        let tracks = &self.script.tracks;
        let sessions = self.sessions.get_or_init(|| {
            let ends = |(at, it): (_, &Track)| match it.first {
                Edit::Session(sender, _) => Some(((it.node, sender), at)),
                _ => None,
            };
            tracks.iter().enumerate().filter_map(ends).collect()
        });
        let track = sessions.get(&(receiver, sender));
        track.is_some_and(|&at| matches!(tracks[at].without(undone), Edit::Session(_, false)))
    }

    /// A number that differs for trials that could end otherwise. None unless each has the same outcome
    /// and cost whichever others have been run.
    pub fn fingerprint(&self) -> Option<u64> {
        let bases = self.bases.iter().map(|it| (&it.undone, it.model.fingerprint())).collect_vec();
        self.is_unique.then(|| fingerprint(&(bases, &self.script, &self.untaken)))
    }

    fn run<T>(
        &mut self,
        undone: &Set,
        edits: &[(NodeId, Edit<'w>)],
        asked: Option<NodeId>,
        read: impl FnOnce(&Model<'w>, Checkpoint) -> T,
    ) -> Result<T, Unfit> {
        let pins = self.late_pins(undone)?;
        let script = &self.script;
        let is_aimed = self.is_unique && asked.is_some();
        let bases =
            self.bases.iter().take(if self.is_unique && !is_aimed { 2 } else { usize::MAX });
        let routes = bases.map(|base| script.between(&base.undone, undone).collect_vec());
        let weight = |tracks: &[usize]| {
            tracks.iter().map(|&at| if is_aimed { 1 } else { script.tracks[at].weight }).sum()
        };
        let nearest = routes.enumerate().min_by_key(|(_, tracks)| -> u64 { weight(tracks) });
        let (nearest, tracks) = nearest.ok_or(Unfit::Unlike)?;
        self.spend(1 + undone.len() / 64 + tracks.len())?;

        let (Base { model, checkpoint, .. }, work) = (&mut self.bases[nearest], self.work_left);
        for track in tracks.iter().map(|&at| &self.script.tracks[at]) {
            track.without(undone).apply(model, track.node);
        }
        pins.iter().chain(edits).for_each(|(node, edit)| edit.apply(model, *node));
        let settled = model.settle_as_far_as(asked, &mut self.work_left);
        let seen = settled.map(|()| read(model, *checkpoint));
        let work = work - self.work_left;
        let may_keep = seen.is_ok() && !self.is_unique && !model.is_partial();
        if work > HEAVY_WORK && may_keep && pins.is_empty() && edits.is_empty() {
            for &at in &tracks {
                let weight = &mut self.script.tracks[at].weight;
                *weight = (*weight).max(work / tracks.len() as u64);
            }
            if self.bases.len() < MAX_BASES {
                self.bases.push(Base::new(undone.clone(), self.bases[nearest].model.clone()));
            }
        }
        let Base { model, checkpoint, .. } = &mut self.bases[nearest];
        let is_far = is_aimed && seen.is_ok() && edits.is_empty() && tracks.len() > MANY_EDITS;
        let base = is_far.then(|| Base::new(undone.clone(), model.clone()));
        model.roll_back(*checkpoint);
        self.bases.extend(base);
        if self.bases.len() > MAX_BASES {
            self.bases.remove(2);
        }
        seen.map_err(|_| Unfit::TooLarge)
    }

    fn set_out(&mut self, mut model: Model<'w>, start: End) -> Result<(), Unfit> {
        self.script.sort();
        self.script.set_up(&mut model, start);
        model.settle(&mut self.work_left).map_err(|_| Unfit::TooLarge)?;
        let mut undone = self.none();
        undone.set_range(.., start == End::First);
        self.bases.push(Base::new(undone, model));
        self.late_sends.clear();
        Ok(())
    }

    /// Finds for each untaken message the latest changes without which its sender gives what the
    /// receiver believes. One that is late upstream of another is among those that are found first.
    fn find_late(&mut self, model: Model<'w>) -> Result<(), Unfit> {
        self.set_out(model, End::Last)?;
        let (mut undone, mut late) = (self.none(), BTreeMap::<_, Vec<_>>::new());
        let mut open = self.untaken.iter().positions(Untaken::may_be_late).collect_vec();
        let records = self.changes().iter().positions(|it| it.place().is_some()).collect_vec();
        for first in records.into_iter().rev().take(MAX_LATE) {
            undone.insert(first);
            let sends = self.sends(&undone)?;
            let is_found = |at: &mut usize| sends[*at] == self.untaken[*at].believed[1];
            open.extract_if(.., is_found).for_each(|at| late.entry(first).or_default().push(at));
            if open.is_empty() {
                break;
            }
        }
        self.late = late;
        Ok(())
    }

    /// Each late belief has what its sender gives with its last changes undone too.
    fn late_pins(&mut self, undone: &Set) -> Result<Vec<(NodeId, Edit<'w>)>, Unfit> {
        let (mut pins, records) =
            (Vec::new(), self.changes().partition_point(|it| it.place().is_some()));
        for (first, late) in self.late.clone() {
            let mut earlier = undone.clone();
            earlier.insert_range(first..records);
            if earlier != *undone {
                let sends = self.sends(&earlier)?;
                pins.extend(late.into_iter().map(|at| {
                    let Untaken { node, key, .. } = &self.untaken[at];
                    (*node, Edit::Pin(key.clone(), Some(Pin::Always(sends[at].clone()))))
                }));
            }
        }
        Ok(pins)
    }

    /// What the sender of each untaken message gives.
    fn sends(&mut self, undone: &Set) -> Result<Vec<Option<Tuple>>, Unfit> {
        if !self.late_sends.contains_key(undone) {
            self.spend(self.untaken.len())?;
            let keys = self.untaken.iter().map(|it| (it.key.peer(), it.key.mirrored(it.node)));
            let keys = keys.collect_vec();
            let sends = self.without(undone, |model, _| {
                let sent = |(sender, key): &(NodeId, Tuple)| {
                    model.get(*sender, key.key()).map(|it| it.mirrored(*sender))
                };
                keys.iter().map(sent).collect()
            })?;
            self.late_sends.insert(undone.clone(), sends);
        }
        Ok(self.late_sends[undone].clone())
    }
}

impl<'w> Base<'w> {
    fn new(undone: Set, mut model: Model<'w>) -> Self {
        model.commit();
        Self { undone, checkpoint: model.checkpoint(), model }
    }
}

/// The members of `set` that are not in `others`.
pub(super) fn minus(set: &Set, others: &Set) -> Set {
    let mut rest = set.clone();
    rest.difference_with(others);
    rest
}

/// Its key is secret, so nobody can make two values share one.
pub(super) fn fingerprint(value: &impl Hash) -> u64 {
    static KEYED: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    KEYED.hash_one(value)
}
