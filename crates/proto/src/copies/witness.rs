//! The keeper of every log on a node's disk: it takes copies, repairs them, hands them
//! to those who may read them, and lets them expire.

mod absences;
pub(super) mod ageing;
mod budget;
mod compactor;
mod crossing;
mod disposal;
mod former_duties;
mod held_row;
mod intake;
mod last_row;
mod left_branch;
pub(super) mod loose_pages;
mod orphan;
mod rebuilds;
mod refill;
mod repair;
mod replica;
mod scrubber;
mod sources;
mod strays;
mod stripes;
mod unreadable;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_check::{Certified, Cluster, Evidence};
use inquest_log::{Head, PageRef};
use inquest_roster::{COPIES, Format, Incarnation, NodeId, Time};
use inquest_seal::expiry_ms;
use inquest_store::{LogStore, Purpose, Shelf, SignedBlock};

use super::{CopyMessage, Fetch, Grown};
use crate::Tuning;
use absences::Absences;
use budget::{Backfill, Budget};
pub use compactor::WHOLE_MS;
pub(crate) use held_row::HeldRow;
pub(crate) use last_row::LastRow;
use rebuilds::Rebuilds;
use refill::Refill;
use replica::Replica;
use unreadable::Unreadable;

/// How often the slow work is looked at: orphans, scrubbing and expiry.
const UPKEEP_MS: u64 = 1_000;
/// A seal this old is replaced even if nothing calls for it, so that expiry goes on.
const IDLE_SEAL_MS: u64 = 600_000;
/// How old a seal may be by which a node is refused a block.
const STRANGER_SEAL_MS: u64 = 15_000;
/// The least time between two whole seals, which every node of a fleet that starts or lags would like.
const SEAL_RETRY_MS: u64 = 1_000;
const SEAL_MS_PER_ROW: u64 = 5;
const SLOW_LINK_BYTES_PER_MS: usize = 2_000;

pub struct Witness {
    cluster: Arc<Cluster>,
    me: NodeId,
    shelf: Shelf,
    /// The node's own log is among them, to be repaired and expired like the rest.
    replicas: BTreeMap<NodeId, Replica>,
    seal: Option<(Certified, Time)>,
    next_seal_request: Time,
    next_upkeep: Time,
    /// What each node may still fetch from this one.
    readers: BTreeMap<NodeId, Budget>,
    /// The replies that may be on their way until this time. To repeat one would clog a slow link.
    in_flight: Vec<(NodeId, Fetch, Time)>,
    backfill: Backfill,
    refill: Refill,
    keeping: Keeping,
    absences: Absences,
    unreadable: Unreadable,
    rebuilds: Rebuilds,
    /// The logs that it has only from a copied data folder, and that their owners have not offered since.
    copied: BTreeSet<NodeId>,
    tuning: Tuning,
}

#[derive(Debug)]
pub enum WitnessOutput {
    Send(NodeId, CopyMessage),
    Evidence(Box<Evidence>),
    /// For the node's [`Audits`](super::Audits).
    Grown(Grown),
    /// Asks for a call of [`Witness::seal`]. Rare while all is well.
    FetchSeal,
    /// The logs that it has yet to hold whole since it started. Said only when they change.
    Refilling(Vec<NodeId>),
    /// Follows the `Refilling` that it goes with. Said only when it changes.
    Keeping(Keeping),
}

/// How a witness stands with its duties.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Keeping {
    /// The version by which it has judged which logs it lacks.
    pub roster_version: u32,
    /// How many whole copies it knows to be lacking, of the logs that it keeps for owners that are gone.
    pub missing_adopted_copies: usize,
    /// Whether some copy cannot become whole for want of room.
    pub is_cramped: bool,
}

/// What a replica's work needs from the witness.
struct Context<'a> {
    now: Time,
    me: NodeId,
    cluster: &'a Cluster,
    /// This node's own log.
    own: Option<LogStore>,
    seal: Option<&'a (Certified, Time)>,
    absences: &'a Absences,
    tuning: &'a Tuning,
    wants_seal: bool,
    backfill: &'a mut Backfill,
    out: &'a mut Vec<WitnessOutput>,
}

impl Witness {
    pub fn new(cluster: Arc<Cluster>, me: NodeId, shelf: Shelf, now: Time) -> io::Result<Self> {
        shelf.log(me)?;
        shelf.find_inherited()?;
        shelf.set_cluster(cluster.clone());
        let replicas =
            shelf.logs().into_iter().map(|store| (store.owner(), Replica::new(store, now)));
        Ok(Self {
            cluster,
            me,
            replicas: replicas.collect(),
            shelf,
            seal: None,
            next_seal_request: now,
            next_upkeep: now.plus_ms(UPKEEP_MS),
            readers: BTreeMap::new(),
            in_flight: Vec::new(),
            backfill: Backfill::new(now),
            refill: Refill::default(),
            keeping: Keeping::default(),
            absences: Absences::default(),
            unreadable: Unreadable::default(),
            rebuilds: Rebuilds::default(),
            copied: BTreeSet::new(),
            tuning: Tuning::default(),
        })
    }

    pub(crate) fn with_tuning(self, tuning: Tuning) -> Self {
        Self { tuning, ..self }
    }

    pub(crate) fn on_copy(self, is_copied: bool) -> Self {
        Self { copied: self.replicas.keys().copied().filter(|_| is_copied).collect(), ..self }
    }

    /// Offers are stored and acknowledged in the next tick, which is then due at once.
    pub fn receive(
        &mut self,
        now: Time,
        from: NodeId,
        message: CopyMessage,
        out: &mut Vec<WitnessOutput>,
    ) {
        let own = self.shelf.pages(from);
        if let Some(replica) = self.replicas.get_mut(&from)
            && self.cluster.roster().is_active(from)
        {
            replica.owner_spoke();
        }
        let reply = match message {
            CopyMessage::AskTail => Some(CopyMessage::Tail(own.and_then(|log| log.head()))),
            CopyMessage::Claim(blocks) => self.claim(now, from, blocks),
            CopyMessage::Challenge(page) => {
                let sample = own
                    .filter(|_| self.reader(from, now).has_credit(now))
                    .and_then(|log| log.packed(page));
                self.reader(from, now).spend(sample.as_ref().map_or(0, |page| page.bytes.len()));
                Some(CopyMessage::Sample(sample))
            }
            CopyMessage::Fetch(fetch) => return self.serve(now, from, fetch, true, out),
            CopyMessage::Rebuild(owner, head) => return self.prepare(now, from, owner, head),
            CopyMessage::ColdSpans(owner, ends) => {
                return self.with_replica(owner, now, out, |replica, context| {
                    replica.share_spans(from, &ends, context);
                });
            }
            CopyMessage::Offer(offer) if self.admit(from, now) => {
                self.copied.remove(&from);
                return self.with_replica(from, now, out, |replica, context| {
                    replica.offered(*offer, context)
                });
            }
            CopyMessage::Offer(_) => Some(CopyMessage::Decline),
            CopyMessage::Release => {
                return self.with_replica(from, now, out, Replica::released);
            }
            CopyMessage::Sealed(excerpt) => {
                return self.with_replica(excerpt.node, now, out, |replica, context| {
                    replica.sealed(excerpt, context);
                });
            }
            CopyMessage::Fetched(fetch, blocks) => {
                return self.with_replica(fetch.owner, now, out, |replica, context| {
                    replica.fetched(from, fetch, blocks, context);
                });
            }
            CopyMessage::Lacking(fetch, shown) => {
                return self.with_replica(fetch.owner, now, out, |replica, context| {
                    for (repair, store) in replica.repairs() {
                        repair.lacking(store, (from, &fetch), shown.clone(), context);
                    }
                });
            }
            CopyMessage::FetchPages(fetch, wanted) => self.give_pages(now, from, fetch, &wanted),
            CopyMessage::Pages(fetch, first, pages) => {
                return self.with_replica(fetch.owner, now, out, |replica, context| {
                    for (repair, store) in replica.repairs() {
                        repair.pages(store, (from, &fetch), (first, &pages), context);
                    }
                });
            }
            // A keeper asks whether this node is still there.
            CopyMessage::Adopt(owner) if owner == self.me => {
                Some(CopyMessage::Adopted(owner, None))
            }
            CopyMessage::Adopted(owner, _) if owner == from => {
                return self.replicas.values_mut().for_each(|replica| replica.source_spoke(from));
            }
            CopyMessage::Adopt(owner) => self.adopt(now, from, owner, out),
            CopyMessage::Adopted(owner, tail) => {
                return self.with_replica(owner, now, out, |replica, context| {
                    replica.adopted_by(from, tail, context);
                });
            }
            CopyMessage::Handover(block) if self.shelf.has_room() => {
                return self.with_replica(block.label.head.signer, now, out, |replica, context| {
                    replica.handed_over(from, &block, context);
                });
            }
            CopyMessage::AskSpan(span) => {
                return self.with_replica(span.owner, now, out, |replica, context| {
                    replica.asked_to_vouch(from, span, context);
                });
            }
            CopyMessage::AskRoom(bytes) => {
                let held = self.replicas.get_mut(&from).map_or(0, |it| it.held_bytes(now));
                let space = self.shelf.space().less(self.backfill.claimed_beside(from, now));
                let fits = space.fits(Purpose::CopyHistory, held, bytes.saturating_sub(held));
                fits.then_some(CopyMessage::HasRoom)
            }
            CopyMessage::AskSize(owner) => {
                return self.with_replica(owner, now, out, |replica, context| {
                    replica.asked_for_size(from, context);
                });
            }
            CopyMessage::Size(owner, bytes) => {
                return self.with_replica(owner, now, out, |replica, context| {
                    replica.told_size(from, bytes, context);
                });
            }
            CopyMessage::Vouched(span) => {
                self.refill.former_duties.vouched(from, &span);
                return self.with_replica(span.owner, now, out, |replica, context| {
                    replica.vouched(from, &span, context);
                });
            }
            _ => None,
        };
        out.extend(reply.map(|reply| WitnessOutput::Send(from, reply)));
    }

    pub fn seal(&mut self, now: Time, seal: Certified, out: &mut Vec<WitnessOutput>) {
        let rank = |seal: &Certified| seal.seal().header.rank(self.cluster.rosters());
        if self.seal.as_ref().is_none_or(|(known, _)| rank(known) <= rank(&seal)) {
            let era =
                |seal: &Certified| self.cluster.rosters().era_of(seal.seal().header.roster_version);
            if self.seal.as_ref().is_some_and(|(known, _)| era(known) != era(&seal)) {
                self.refill.roster_changed();
            }
            self.absences.note(&seal, self.cluster.roster(), now);
            self.seal = Some((seal, now));
            self.with_replicas(now, out, Replica::take_seal);
        }
    }

    /// Does a bounded piece of work on each log.
    pub fn tick(&mut self, now: Time, out: &mut Vec<WitnessOutput>) {
        if now >= self.next_upkeep {
            self.next_upkeep = now.plus_ms(UPKEEP_MS);
            self.with_replicas(now, out, Replica::upkeep);
            self.review_refill(now, out);
            self.compact(now, out);
            self.shelf.age_caches();
            let is_recent = self.seal.as_ref().is_some_and(|(seal, at)| {
                now.ms_since(*at) <= IDLE_SEAL_MS
                    && !seal.seal().header.is_superseded(self.cluster.rosters())
            });
            if !is_recent || self.has_yet_to_see_retirement() {
                self.request_seal(now, out);
            }
        }
        for (from, fetch) in self.rebuilds.take_ready(now) {
            self.serve(now, from, fetch, false, out);
        }
        let has_room = self.shelf.has_room();
        self.with_replicas(now, out, |replica, context| replica.work(has_room, context));
        if self.refill.revoke(&self.replicas, now) {
            self.review_refill(now, out);
        }
    }

    pub fn next_deadline(&self) -> Time {
        let replicas = self.replicas.values().filter_map(Replica::next_deadline);
        replicas.chain(self.rebuilds.next_deadline()).fold(self.next_upkeep, Time::min)
    }

    /// In place of the usual rate and allowance for old blocks, which are too much for a test.
    pub fn limit_backfill(&mut self, bytes: usize, now: Time) {
        self.backfill = Backfill::limited(bytes, now);
    }

    pub(crate) fn note_announced(&mut self, incarnation: Incarnation) {
        self.refill.announced(incarnation);
        (self.next_upkeep, self.next_seal_request) = (Time(0), Time(0));
    }

    pub(crate) fn note_saved_row(
        &mut self,
        now: Time,
        excerpt: Arc<Excerpt>,
        out: &mut Vec<WitnessOutput>,
    ) {
        self.with_replica(excerpt.node, now, out, |replica, context| {
            replica.note_saved_row(excerpt, context)
        });
    }

    pub(crate) fn set_cluster(&mut self, cluster: Arc<Cluster>) {
        self.shelf.set_cluster(cluster.clone());
        if expiry_ms(&cluster.roster().timing) > expiry_ms(&self.cluster.roster().timing) {
            for error in self.shelf.logs().iter().filter_map(|log| log.expire(0).err()) {
                tracing::error!("{error}");
            }
        }
        (self.cluster, self.next_upkeep) = (cluster, Time(0));
        self.refill.roster_changed();
    }

    fn has_yet_to_see_retirement(&self) -> bool {
        let version = self.seal.as_ref().map_or(0, |(seal, _)| seal.seal().header.roster_version);
        let sealed = self.cluster.rosters().version(version);
        self.cluster.roster().is_retired(self.me) && sealed.is_none_or(|it| !it.is_retired(self.me))
    }

    /// Whether there is a replica for `owner`, and room for more of its log.
    fn admit(&mut self, owner: NodeId, now: Time) -> bool {
        if owner == self.me || !self.shelf.has_room() {
            return false;
        }
        let store = self.shelf.log(owner).inspect_err(|error| tracing::error!("{error}"));
        store
            .map(|store| self.replicas.entry(owner).or_insert_with(|| Replica::new(store, now)))
            .is_ok()
    }

    /// A full disk is no reason for silence, since the owner waits for the answer.
    fn claim(&mut self, now: Time, owner: NodeId, blocks: u64) -> Option<CopyMessage> {
        self.reader(owner, now).has_credit(now).then_some(())?;
        self.reader(owner, now).spend(0);
        let store = self.shelf.pages(owner);
        if let Some(Err(error)) = store.as_ref().map(|store| store.claim(blocks)) {
            tracing::debug!("cannot store a claim: {error}");
        }
        // Silent while the disk gives errors, since this may be the only copy.
        let reach = store.map_or(Ok(None), |store| store.reach_from(blocks));
        match self.copied.contains(&owner) && self.cluster.rosters().format() >= Format::Sixth {
            true => Some(CopyMessage::ClaimedOnCopy(blocks, reach.ok()?)),
            false => Some(CopyMessage::Claimed(blocks, reach.ok()?)),
        }
    }

    /// Takes on a log at the word of another keeper, but only if a seal shows that its owner is gone.
    fn adopt(
        &mut self,
        now: Time,
        from: NodeId,
        owner: NodeId,
        out: &mut Vec<WitnessOutput>,
    ) -> Option<CopyMessage> {
        let seal = self.seal.as_ref();
        let gone = seal.is_some_and(|(seal, _)| orphan::is_gone(seal, owner));
        if !gone && seal.is_none_or(|(_, at)| now.ms_since(*at) >= orphan::ROUND_MS) {
            self.request_seal(now, out);
        }
        let tail = self.shelf.pages(owner).and_then(|log| Some(log.head()?.body));
        if gone && self.admit(owner, now) {
            let mut is_cramped = false;
            self.with_replica(owner, now, out, |replica, context| {
                replica.adopt(from, context);
                is_cramped = replica.is_cramped(context);
            });
            // Silence sends the keepers on to the next in line.
            return (!is_cramped).then_some(CopyMessage::Adopted(owner, tail));
        }
        // One that has no room for more still has its copy, and needs no replacing.
        let sealed = self.seal.as_ref().and_then(|(seal, _)| seal.row(owner));
        let keeps =
            sealed.zip(self.shelf.pages(owner)).is_some_and(|(row, log)| log.has(&row.head.body));
        (gone && keeps).then_some(CopyMessage::Adopted(owner, tail))
    }

    fn serve(
        &mut self,
        now: Time,
        from: NodeId,
        fetch: Fetch,
        may_wait: bool,
        out: &mut Vec<WitnessOutput>,
    ) {
        let store = self.shelf.pages(fetch.owner);
        let may_show = store.iter().all(|store| self.may_show(store, from));
        // A later seal may make the asker a keeper.
        if !may_show && self.seal.iter().all(|(_, at)| now.ms_since(*at) >= STRANGER_SEAL_MS) {
            self.request_seal(now, out);
        }
        let Some(blocks) = self.answer(now, from, fetch, may_wait) else { return };
        if blocks.is_empty() && !fetch.recovering {
            let shown = store.as_ref().and_then(|store| crossing::show(store, &fetch));
            if shown.is_some() && !may_show {
                return;
            }
            let replica = self.replicas.get(&fetch.owner).filter(|_| may_show);
            let held = replica.and_then(|it| it.held_row(&fetch.head));
            out.extend(held.map(|it| WitnessOutput::Send(from, CopyMessage::Sealed(it))));
            out.push(WitnessOutput::Send(from, CopyMessage::Lacking(fetch, shown.map(Box::new))));
        }
        let goes_on =
            !fetch.recovering && blocks.last().is_some_and(|it| it.number() > fetch.down_to);
        out.push(WitnessOutput::Send(from, CopyMessage::Fetched(fetch, blocks)));
        let store = store.filter(|_| goes_on);
        let ends = store.map_or(Vec::new(), |store| rebuilds::next_spans(&fetch, &store));
        if ends.len() > 1 {
            out.push(WitnessOutput::Send(from, CopyMessage::ColdSpans(fetch.owner, ends)));
        }
    }

    fn prepare(&mut self, now: Time, from: NodeId, owner: NodeId, head: Head) {
        if let Some(store) = self.shelf.pages(owner).filter(|store| self.may_show(store, from))
            && self.reader(from, now).has_credit(now)
        {
            self.reader(from, now).spend(0);
            self.rebuilds.prepare(head, &store, self.tuning.background);
        }
    }

    fn may_show(&self, store: &LogStore, to: NodeId) -> bool {
        let owner = store.owner();
        let row = self.seal.as_ref().and_then(|(seal, _)| seal.row(owner));
        [owner, self.me].contains(&to)
            || self.cluster.rosters().duties().witness_line(owner).take(COPIES).any(|it| it == to)
            || row.is_some_and(|row| row.holders.contains(&to))
            || store.keepers().contains(&to)
            || self
                .seal
                .iter()
                .any(|(seal, _)| refill::keepers(self.me, owner, seal, &self.cluster).contains(&to))
    }

    /// None while the reader has had its fill or may not see the block, or the disk gives errors, so
    /// that it asks again rather than gives up. Also if it `may_wait` for a cold block.
    fn answer(
        &mut self,
        now: Time,
        from: NodeId,
        fetch: Fetch,
        may_wait: bool,
    ) -> Option<Vec<SignedBlock>> {
        let row = self.seal.as_ref().and_then(|(seal, _)| seal.row(fetch.owner));
        let sealed = row.map(|row| row.head.body);
        let store = self.shelf.pages(fetch.owner);
        if let Some(store) = store.as_ref().filter(|store| !self.may_show(store, from)) {
            self.reader(from, now).has_credit(now).then_some(())?;
            self.reader(from, now).spend(0);
            let lacks = !store.keeps(&fetch.head) && self.unreadable.may_deny(&fetch, store, now);
            return lacks.then(Vec::new);
        }
        self.in_flight.retain(|&(.., arrival)| now < arrival);
        let is_repeat = self.in_flight.iter().any(|&(to, it, _)| (to, it) == (from, fetch));
        (!is_repeat && self.reader(from, now).has_credit(now)).then_some(())?;
        let mut blocks = store.as_ref().map_or(Vec::new(), |store| fetch.answer(store));
        if blocks.is_empty()
            && let Some(store) = store.as_ref().filter(|it| may_wait && it.is_cold(&fetch.head))
        {
            self.rebuilds.put_off(from, fetch, store, self.tuning.background);
            self.reader(from, now).spend(0);
            return None;
        }
        if blocks.is_empty()
            && store.as_ref().is_some_and(|it| !self.unreadable.may_deny(&fetch, it, now))
        {
            self.reader(from, now).spend(0);
            return None;
        }
        if blocks.is_empty() && fetch.recovering && from == fetch.owner {
            blocks.extend(
                store
                    .and_then(|store| fetch.next_best(&store, self.cluster.rosters(), sealed))
                    .unwrap_or_default(),
            );
        }
        let bytes = blocks.iter().map(|block| block.packed_bytes()).sum();
        self.reader(from, now).spend(bytes);
        self.in_flight.push((from, fetch, now.plus_ms((bytes / SLOW_LINK_BYTES_PER_MS) as u64)));
        Some(blocks)
    }

    /// As [`Self::answer`], it is silent if it has what it may not show.
    fn give_pages(
        &mut self,
        now: Time,
        from: NodeId,
        fetch: Fetch,
        wanted: &[PageRef],
    ) -> Option<CopyMessage> {
        self.reader(from, now).has_credit(now).then_some(())?;
        let store = self.shelf.pages(fetch.owner);
        let pages = loose_pages::answer(store.as_ref(), wanted);
        let bytes = pages.iter().flatten().map(|page| page.bytes.len()).sum();
        self.reader(from, now).spend(bytes);
        let may_show = bytes == 0 || store.is_some_and(|store| self.may_show(&store, from));
        may_show.then(|| CopyMessage::Pages(fetch, wanted.first().copied(), pages))
    }

    fn reader(&mut self, node: NodeId, now: Time) -> &mut Budget {
        self.readers.entry(node).or_insert_with(|| Budget::for_reading(now))
    }

    fn with_replica(
        &mut self,
        owner: NodeId,
        now: Time,
        out: &mut Vec<WitnessOutput>,
        work: impl FnOnce(&mut Replica, &mut Context),
    ) {
        self.with_context(now, out, |replicas, _, context| {
            if let Some(replica) = replicas.get_mut(&owner) {
                work(replica, context);
            }
        });
    }

    /// It takes one core, or one for each copy while a refill has to wait for it.
    fn compact(&mut self, now: Time, out: &mut Vec<WitnessOutput>) {
        let most = if self.shelf.space().is_ample() { 1 } else { COPIES };
        self.with_context(now, out, |replicas, _, context| {
            let mut running = replicas.values().filter(|it| it.is_compacting()).count();
            for replica in replicas.values_mut().filter(|it| !it.is_compacting()) {
                if running < most {
                    replica.compact(context);
                    running += usize::from(replica.is_compacting());
                }
            }
        });
    }

    fn review_refill(&mut self, now: Time, out: &mut Vec<WitnessOutput>) {
        let mut keeping = Keeping { roster_version: self.cluster.roster().version, ..self.keeping };
        self.with_context(now, out, |replicas, refill, context| {
            let lacking = refill.review(replicas, context);
            context.out.extend(lacking.map(WitnessOutput::Refilling));
            let missing = replicas.values().map(|it| it.missing_adopted_copies(context));
            keeping.missing_adopted_copies = missing.sum();
            keeping.is_cramped = replicas.values_mut().any(|it| it.has_waited_for_room(context));
        });
        if std::mem::replace(&mut self.keeping, keeping) != keeping {
            out.push(WitnessOutput::Keeping(keeping));
        }
        // With few nodes on time, each would be among the first in line for most logs.
        if self.absences.is_fleet_late {
            return;
        }
        for owner in self.refill.overdue(now) {
            if self.seal.as_ref().is_some_and(|(seal, _)| orphan::is_gone(seal, owner)) {
                self.admit(owner, now);
            }
        }
    }

    fn with_context(
        &mut self,
        now: Time,
        out: &mut Vec<WitnessOutput>,
        work: impl FnOnce(&mut BTreeMap<NodeId, Replica>, &mut Refill, &mut Context),
    ) {
        let (me, cluster, seal) = (self.me, &*self.cluster, self.seal.as_ref());
        let own = self.shelf.pages(me);
        let mut context = Context {
            now,
            me,
            cluster,
            own,
            seal,
            absences: &self.absences,
            tuning: &self.tuning,
            wants_seal: false,
            backfill: &mut self.backfill,
            out,
        };
        work(&mut self.replicas, &mut self.refill, &mut context);
        if context.wants_seal {
            self.request_seal(now, out);
        }
    }

    fn with_replicas(
        &mut self,
        now: Time,
        out: &mut Vec<WitnessOutput>,
        work: impl Fn(&mut Replica, &mut Context),
    ) {
        for owner in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.with_replica(owner, now, out, &work);
        }
    }

    fn request_seal(&mut self, now: Time, out: &mut Vec<WitnessOutput>) {
        if now >= self.next_seal_request {
            let rows = self.cluster.roster().nodes.len() as u64;
            self.next_seal_request = now.plus_ms(SEAL_RETRY_MS.max(SEAL_MS_PER_ROW * rows));
            out.push(WitnessOutput::FetchSeal);
        }
    }
}

impl<'a> Context<'a> {
    fn send(&mut self, to: NodeId, message: CopyMessage) {
        self.out.push(WitnessOutput::Send(to, message));
    }

    fn accuse(&mut self, evidence: Evidence) {
        self.out.push(WitnessOutput::Evidence(Box::new(evidence)));
    }

    fn last_seal(&self) -> Option<&'a Certified> {
        self.seal.map(|(seal, _)| seal)
    }

    fn seal_time(&self) -> Time {
        self.last_seal().map_or(Time(0), Certified::time)
    }

    /// The seal, if it came within the last `age_ms`. Otherwise asks for another.
    fn recent_seal(&mut self, age_ms: u64) -> Option<&'a Certified> {
        let recent = self.seal.filter(|(_, at)| self.now.ms_since(*at) <= age_ms);
        self.wants_seal |= recent.is_none();
        recent.map(|(seal, _)| seal)
    }
}
