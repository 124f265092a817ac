//! The blocks of each copy that its live replay has passed over, as after an absence of this node,
//! or before it had the copy.

use std::collections::BTreeMap;
use std::ops::Range;

use inquest_check::{Cluster, Evidence};
use inquest_roster::{NodeId, Time, decode, encode};
use inquest_store::{Folder, Shelf};

use super::live::LiveReplay;

const FILE: &str = "replayed";
/// What a restart forgets is only replayed twice.
const SAVE_EVERY_MS: u64 = 60_000;
/// A new witness has days of these. After each stretch of work they rest this many times as long, so
/// they take a quarter of a core.
const STRETCH_MS: u64 = 50;
const RESTS_PER_STRETCH: u64 = 3;
const MAX_REST_MS: u64 = 30_000;

pub(super) struct ReplayBacklog {
    data: Folder,
    /// For each log, the first block that has yet to be replayed here.
    next: BTreeMap<NodeId, u64>,
    /// The blocks of each log that were left out in this run, as missing or damaged. They may yet turn up.
    left_out: BTreeMap<NodeId, Range<u64>>,
    save_at: Time,
    /// One log at a time is made up.
    replay: Option<(NodeId, LiveReplay)>,
    has_work: bool,
    stretch_began: Option<Time>,
    rests_until: Time,
}

impl ReplayBacklog {
    pub fn load(data: Folder) -> Self {
        let next = data.load(FILE).ok().flatten().and_then(|bytes| decode(&bytes).ok());
        let next: BTreeMap<_, _> = next.unwrap_or_default();
        Self {
            data,
            next,
            left_out: BTreeMap::new(),
            save_at: Time(0),
            replay: None,
            has_work: false,
            stretch_began: None,
            rests_until: Time(0),
        }
    }

    /// Takes note of how far the live replays have come.
    pub fn follow(&mut self, now: Time, live: &BTreeMap<NodeId, LiveReplay>, shelf: &Shelf) {
        self.next.retain(|owner, _| live.contains_key(owner) || shelf.pages(*owner).is_some());
        let has_new_log = live.keys().any(|owner| !self.next.contains_key(owner));
        for (&owner, replay) in live {
            let covered = replay.covered();
            let next = self.next.entry(owner).or_insert(0);
            if let Some(left_out) = self.left_out.get_mut(&owner)
                && let Some(from) = replay.oldest_to_be_had().map(|it| it.max(left_out.start))
                && from < left_out.end
            {
                (*next, left_out.end) = (from.min(*next), from);
                self.replay.take_if(|(replayed, _)| *replayed == owner);
            }
            if covered.start <= *next {
                *next = covered.end;
            }
        }
        if has_new_log || !live.is_empty() && self.save_at <= now {
            self.save_at = now.plus_ms(SAVE_EVERY_MS);
            let _saved_again_soon = self.data.save(FILE, &encode(&self.next));
        }
    }

    /// Replays a block, if any is owed and the copy has it.
    pub fn step(
        &mut self,
        now: Time,
        cluster: &Cluster,
        live: &BTreeMap<NodeId, LiveReplay>,
        found: &mut Vec<Evidence>,
    ) {
        if let Some(began) = self.stretch_began.take_if(|it| now.ms_since(*it) >= STRETCH_MS) {
            self.rests_until =
                now.plus_ms(MAX_REST_MS.min(RESTS_PER_STRETCH * now.ms_since(began)));
        }
        if now < self.rests_until {
            return;
        }
        self.replay.take_if(|(_, replay)| !replay.has_work());
        if self.replay.is_none() {
            let owed = |(owner, live): (&NodeId, &LiveReplay)| {
                Some((*owner, live.passed_over(*self.next.get(owner)?)?))
            };
            self.replay = live.iter().find_map(owed);
        }
        self.has_work = false;
        if let Some((owner, replay)) = &mut self.replay {
            replay.step(now, cluster, found);
            replay.end_rest();
            let next = replay.covered().end;
            let owed = self.next.insert(*owner, next).unwrap_or(next);
            self.has_work = owed != next;
            if owed < replay.whole_from() {
                let known = self.left_out.get(owner).filter(|it| !it.is_empty());
                let start = known.map_or(owed, |it| it.start.min(owed));
                self.left_out.insert(*owner, start..replay.whole_from());
            }
        }
        self.stretch_began = self.has_work.then(|| self.stretch_began.unwrap_or(now));
    }

    /// Frees the memory, until the next step.
    pub fn pause(&mut self) {
        (self.replay, self.has_work, self.stretch_began) = (None, false, None);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.has_work.then_some(self.rests_until)
    }

    pub fn weight(&self) -> usize {
        self.replay.as_ref().map_or(0, |(_, replay)| replay.weight())
    }
}
