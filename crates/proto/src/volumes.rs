//! Keeps a notary's volumes of the fleet's notes whole for the retention.
//!
//! The seal names the last volume, and each names the one before. So a notary that is new, was away or has
//! a damaged file knows what it lacks, and takes it from any other by its hash, the latest first. Those that lack
//! one say which they have before it. The node is not ready until it has all that are to be had.

mod lacking;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use inquest_check::Cluster;
use inquest_log::notes::fleet::{Volume, VolumeHeader, VolumeRef};
use inquest_roster::{NodeId, Time};
use inquest_seal::expiry_ms;
use inquest_store::{FleetShelf, LogStore};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use self::lacking::Lacking;
use crate::copies::aged_until;
use crate::{Input, Machine, Message, NEVER, Now, Output};

/// Each time it reads one volume whole, and removes those that have expired.
const UPKEEP_MS: u64 = 20_000;
const FILES_PER_TICK: usize = 64;
const REPLY_MS: u64 = 2_000;
/// A source that delivers stays for about so many volumes, so a slow liar cannot set the pace.
const VOLUMES_PER_SOURCE: u32 = 16;
/// How often a retired node offers its volumes, and to how many notaries.
const OFFER_MS: u64 = 2_000;
const OFFERS: usize = 4;
const SERVED_BYTES_PER_MS: u64 = 16 << 10;

/// Only from roster format 5 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VolumeMessage {
    Ask(VolumeRef),
    /// None if the sender lacks it.
    Reply(VolumeRef, Option<Bytes>),
    /// Comes before an empty reply: "This is the last that I have before it." Release 0.6.0 drops these two.
    Before(VolumeRef, VolumeRef),
    /// "I am retired, and have volumes." Nobody dials such a node.
    Offer,
}

/// What the notary's latest seal names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LastVolume {
    pub volume: Option<VolumeRef>,
    /// False while that seal is from its disk.
    pub is_current: bool,
}

pub(crate) struct Volumes {
    me: NodeId,
    cluster: Arc<Cluster>,
    shelf: FleetShelf,
    /// The node's own log, which tells how much time has really passed.
    own: LogStore,
    rng: ChaCha8Rng,
    /// Those on disk whose headers it has yet to read in this run.
    unread: Vec<VolumeRef>,
    lacking: BTreeMap<VolumeRef, Lacking>,
    /// Whom it has asked for what, and until when it waits.
    asked: Option<(NodeId, VolumeRef, Time)>,
    source: Option<NodeId>,
    /// Each asker has one place.
    askers: VecDeque<(NodeId, VolumeRef)>,
    serve_at: Time,
    upkeep_at: Time,
    scrubbed: Option<VolumeRef>,
    /// Whether a seal of this run has told which volume is the last.
    is_current: bool,
    /// As in the last [`Output::LacksNotes`].
    told: Option<bool>,
    offer_at: Time,
}

impl Volumes {
    pub fn new(
        me: NodeId,
        cluster: Arc<Cluster>,
        shelf: FleetShelf,
        own: LogStore,
        rng: ChaCha8Rng,
    ) -> Self {
        let unread = shelf.volumes();
        Self {
            upkeep_at: if unread.is_empty() { NEVER } else { Time(0) },
            unread,
            me,
            cluster,
            shelf,
            own,
            rng,
            lacking: BTreeMap::new(),
            asked: None,
            source: None,
            askers: VecDeque::new(),
            serve_at: Time(0),
            scrubbed: None,
            is_current: false,
            told: None,
            offer_at: Time(0),
        }
    }

    /// The latest seal names this one.
    fn follow(&mut self, last: VolumeRef, now: Time) {
        self.upkeep_at = self.upkeep_at.min(now.plus_ms(UPKEEP_MS));
        match self.shelf.volume(&last) {
            Some(volume) => self.keep(volume),
            None => self.want(last, NEVER),
        }
    }

    fn keep(&mut self, volume: Volume) {
        self.lacking.remove(&volume.reference);
        self.want_previous(volume.reference, VolumeHeader::of(&volume.bytes));
        self.write();
    }

    fn write(&self) {
        if let Err(error) = self.shelf.write() {
            tracing::debug!("cannot save the fleet's notes: {error}");
        }
    }

    fn want_previous(&mut self, volume: VolumeRef, header: Option<VolumeHeader>) {
        match header.map(|header| header.previous) {
            Some(Some(previous)) if !self.shelf.has(&previous) => self.want(previous, volume.time),
            Some(_) => {}
            None => self.want(volume, NEVER),
        }
    }

    fn want(&mut self, volume: VolumeRef, needed_until: Time) {
        self.lacking.entry(volume).or_insert_with(|| Lacking::new(needed_until));
    }

    fn on_reply(&mut self, from: NodeId, reference: VolumeRef, bytes: Option<Bytes>) {
        let was_asked = self.asked.take_if(|it| (it.0, it.1) == (from, reference)).is_some();
        if bytes.is_none() {
            return self.denied(from, reference, None);
        }
        let wanted = bytes.filter(|_| self.lacking.contains_key(&reference));
        let volume = wanted.and_then(|bytes| Volume::checked(reference, bytes));
        if was_asked && volume.is_some() && !self.rng.random_ratio(1, VOLUMES_PER_SOURCE) {
            self.source = Some(from);
        }
        if let Some(volume) = volume {
            self.shelf.add(volume.clone());
            self.keep(volume);
        }
    }

    fn ask(&mut self, now: Time, out: &mut Vec<Output>) {
        self.asked.take_if(|it| it.2 <= now);
        if self.asked.is_some() || self.lacking.is_empty() {
            return;
        }
        let age_ms = expiry_ms(&self.cluster.roster().timing);
        let closed = self.own.head().map_or(Time(0), |head| head.body.closed);
        let latest = self.shelf.volumes().last().map_or(closed, |last| closed.max(last.time));
        self.lacking.retain(|_, it| it.needed_until > latest.minus_ms(age_ms));
        let (sources, duties) = (self.sources(), self.cluster.rosters().duties());
        let Some((&volume, lacking)) = self.lacking.iter_mut().rfind(|it| it.1.due <= now) else {
            return;
        };
        // Former notaries are asked only for what the present ones seem to lack.
        let sources = &sources[usize::from(lacking.try_again(now, sources[0].len()))];
        let next = || lacking.least_asked(sources).choose(&mut self.rng).copied();
        let source = self.source.take().or_else(next);
        if let Some(to) = source.filter(|_| duties.is_notary(self.me) && self.shelf.has_room()) {
            lacking.note_asked(to);
            self.asked = Some((to, volume, now.plus_ms(REPLY_MS)));
            out.push(send(to, VolumeMessage::Ask(volume)));
        } else if sources.is_empty() {
            self.denied(self.me, volume, None);
        }
    }

    /// `from` lacks the volume too.
    fn denied(&mut self, from: NodeId, volume: VolumeRef, before: Option<VolumeRef>) {
        let ([_, sources], cluster) = (self.sources(), self.cluster.clone());
        let duties = cluster.rosters().duties();
        let Some(lacking) = self.lacking.get_mut(&volume) else { return };
        lacking.denied(from, before);
        if !lacking.is_denied(&sources, duties) {
            return;
        }
        if !std::mem::replace(&mut lacking.is_passed, true) {
            let time = volume.time.timestamp();
            tracing::warn!(
                "no notary has the fleet's notes from around {time}; questions about that time read every log"
            );
        }
        for earlier in Vec::from_iter(lacking.earlier(duties)) {
            if !self.shelf.has(&earlier) {
                self.want(earlier, volume.time);
            }
        }
    }

    fn offer(&mut self, now: Time, out: &mut Vec<Output>) {
        if self.cluster.roster().is_retired(self.me) && self.offer_at <= now {
            self.offer_at = now.plus_ms(OFFER_MS);
            let notaries = self.cluster.rosters().duties().notaries();
            let count = if self.shelf.volumes().is_empty() { 0 } else { OFFERS };
            let some = notaries.choose_multiple(&mut self.rng, count);
            out.extend(some.map(|&to| send(to, VolumeMessage::Offer)));
        }
    }

    /// Asks a retired node for a volume that the notaries lack.
    fn on_offer(&mut self, from: NodeId, now: Time, out: &mut Vec<Output>) {
        let lost = Vec::from_iter(self.lacking.iter().filter(|it| it.1.is_passed).map(|it| *it.0));
        let is_free = self.asked.is_none() && self.cluster.roster().is_retired(from);
        if let Some(&volume) =
            lost.choose(&mut self.rng).filter(|_| is_free && self.shelf.has_room())
        {
            self.asked = Some((from, volume, now.plus_ms(REPLY_MS)));
            out.push(send(from, VolumeMessage::Ask(volume)));
        }
    }

    /// The other notaries, and the same with all active nodes that have been one.
    fn sources(&self) -> [Vec<NodeId>; 2] {
        let (rosters, roster) = (self.cluster.rosters(), self.cluster.roster());
        [roster.version, 0].map(|first| {
            let duties =
                (first..=roster.version).rev().take(64).filter_map(|it| rosters.duties_at(it));
            let mut all = Vec::from_iter(duties.flat_map(|duties| duties.notaries()).copied());
            all.retain(|&node| node != self.me && roster.is_active(node));
            all.sort_unstable();
            all.dedup();
            all
        })
    }

    fn serve(&mut self, now: Time, out: &mut Vec<Output>) {
        if let Some((to, volume)) = self.askers.pop_front_if(|_| self.serve_at <= now) {
            let bytes = self.shelf.volume(&volume).map(|volume| volume.bytes);
            let length = bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
            self.serve_at = now.plus_ms(1 + length / SERVED_BYTES_PER_MS);
            let before = bytes.is_none().then(|| self.shelf.last_before(&volume)).flatten();
            out.extend(before.map(|before| send(to, VolumeMessage::Before(volume, before))));
            out.push(send(to, VolumeMessage::Reply(volume, bytes)));
        }
    }

    fn keep_up(&mut self, now: Time) {
        self.upkeep_at = now.plus_ms(UPKEEP_MS);
        self.write();
        let timing = self.cluster.roster().timing;
        // By the time that its own log has run, so that no clock deletes anything.
        if let Some(cutoff) = aged_until(&self.own, expiry_ms(&timing), timing.block_ms) {
            (0..FILES_PER_TICK).all(|_| self.shelf.expire_one(cutoff).unwrap_or(false));
        }
        let all = self.shelf.volumes();
        let next = all.iter().position(|&it| Some(it) > self.scrubbed).unwrap_or(0);
        self.scrubbed = all.get(next).copied();
        if let Some(damaged) = self.scrubbed.filter(|it| self.shelf.volume(it).is_none()) {
            self.want(damaged, all.get(next + 1).map_or(NEVER, |later| later.time));
        }
    }
}

impl Machine for Volumes {
    fn handle(&mut self, Now { steady: now, .. }: Now, input: Input, out: &mut Vec<Output>) {
        match input {
            Input::Cluster(cluster) => self.cluster = cluster,
            Input::LastVolume(LastVolume { volume, is_current }) => {
                self.is_current |= is_current;
                volume.into_iter().for_each(|last| self.follow(last, now));
            }
            Input::Message {
                from,
                message: Message::Volume(VolumeMessage::Before(it, before)),
            } => self.denied(from, it, Some(before).filter(|before| *before < it)),
            Input::Message { from, message: Message::Volume(VolumeMessage::Offer) } => {
                self.on_offer(from, now, out)
            }
            Input::Message { from, message: Message::Volume(VolumeMessage::Ask(volume)) } => {
                match self.askers.iter_mut().find(|it| it.0 == from) {
                    Some(place) => place.1 = volume,
                    None => self.askers.push_back((from, volume)),
                }
            }
            Input::Message {
                from,
                message: Message::Volume(VolumeMessage::Reply(volume, bytes)),
            } => self.on_reply(from, volume, bytes),
            Input::Timer => {
                for volume in
                    self.unread.split_off(self.unread.len().saturating_sub(FILES_PER_TICK))
                {
                    self.want_previous(volume, self.shelf.header(&volume));
                }
                if self.upkeep_at <= now {
                    self.keep_up(now);
                }
                self.serve(now, out);
                self.ask(now, out);
                self.offer(now, out);
            }
            _ => {}
        }
        let is_known = self.is_current && self.unread.is_empty();
        let lacks = self.lacking.values().any(|it| !it.is_passed) || self.shelf.has_unwritten();
        if is_known && self.told.replace(lacks) != Some(lacks) {
            out.push(Output::LacksNotes(lacks));
        }
    }

    fn next_deadline(&self) -> Time {
        let asking = self.asked.map(|it| it.2).or(self.lacking.values().map(|it| it.due).min());
        let serving = self.askers.front().map(|_| self.serve_at);
        let reading = self.unread.first().map(|_| Time(0));
        let offering = self.cluster.roster().is_retired(self.me).then_some(self.offer_at);
        [asking, serving, reading, offering].into_iter().flatten().fold(self.upkeep_at, Time::min)
    }
}

fn send(to: NodeId, message: VolumeMessage) -> Output {
    Output::Send { to, message: Message::Volume(message) }
}
