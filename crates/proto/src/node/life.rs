//! One incarnation: its recorder, and where the records go.

use std::io;
use std::mem::replace;

use inquest_check::{Claim, Cluster, Evidence, LostSpan, Row};
use inquest_log::{Block, Encoded, Extension, Head, Log, decode_records};
use inquest_roster::{NodeId, Signed, Signer, Time, decode, encode};
use inquest_store::{Folder, Journal, LogStore};

use super::birth;
use super::losses::{Losses, logged_losses, lost_log, lost_writes};
use crate::copies::{Copied, CopyMessage, Hole, Outbox, Replicator, Resume, extension};
use crate::recorder::{Identity, Moment, Past, Recorder, Storage};
use crate::salvage::{Remains, Salvage, carry_past_oversize};
use crate::{Author, NEVER, Output, Phase, Status};

/// One is in use. The other takes over when records outlast the block that was being packed.
const JOURNAL_FILES: [&str; 2] = ["journal", "journal-2"];
/// What peers had signed ahead at the last planned stop.
const RENEWALS_FILE: &str = "renewals";
/// While sealing has stopped there may be many more, and then there is no hurry.
const MAX_BLOCKS_AHEAD_OF_ROSTER: usize = 64;
const UNCLOSED: u64 = u64::MAX;

pub(super) struct Life {
    pub recorder: Recorder,
    pub keeper: Keeper,
    pub salvage: Salvage,
    pub losses: Losses,
    store: LogStore,
    /// The span of the holes whose loss was accepted at this start, until the keepers have shown which
    /// other blocks those hide.
    accepted: Option<LostSpan>,
    /// How many blocks must be sealed before the node may record. Zero once they are.
    /// [`UNCLOSED`] before the incarnation's first block.
    unannounced: u64,
    /// The blocks of the last head that was reported, and of the sealed head at that time.
    reported: (u64, u64),
    /// How many blocks have had their writes confirmed.
    confirmed: u64,
}

/// The journal, the store and the witnesses.
pub(super) struct Keeper {
    pub replicator: Replicator,
    pub signer: Signer,
    pub outbox: Outbox,
    journal: Journal,
    spare: Journal,
    /// On the steady clock.
    now: Time,
}

impl Life {
    /// Prepares the first block of a new incarnation, with the journal's records and the resets.
    /// `operator` has accepted the loss, if there is one, and the node goes on with the `remains` if that took its state.
    pub fn begin(
        identity: Identity,
        data: &Folder,
        store: LogStore,
        resume: &Resume,
        operator: Option<Author>,
        remains: Remains,
        now: Moment,
    ) -> io::Result<Self> {
        let [one, other] = JOURNAL_FILES.map(|name| {
            let mut journal = Journal::open(data, name)?;
            io::Result::Ok((journal.replay(resume.head.root)?, journal))
        });
        let mut both = [one?, other?];
        both.sort_by_key(|(ticks, _)| ticks.is_empty());
        let [(ticks, journal), (_, spare)] = both;
        let records = ticks.iter().map_while(|tick| decode_records(tick).ok()).flatten().collect();
        let rosters = identity.cluster.rosters().clone();
        let mut salvage = Salvage::new(rosters.clone(), store.clone(), data, &identity.tuning)?;
        let mut replicator = Replicator::new(rosters.clone(), store.clone(), resume, now.steady);
        replicator.reset_reserve(identity.tuning.reserve_bytes);
        let (signer, outbox) = (identity.signer.clone(), Outbox::new());
        let keeper = Keeper { replicator, signer, outbox, journal, spare, now: now.steady };

        let log = Log::new(&resume.head, &store);
        assert!(!resume.lost || operator.is_some(), "only an operator can accept a loss");
        let Remains { standing: remnants, mut holes, reading } = remains;
        let root = || store.stored_page(&resume.head.root_page()?);
        let is_total = resume.has_lost_everything() && root().is_none();
        holes.retain(|_| !is_total);
        let past = match operator {
            None => Past::Kept { log: &log, journal: records },
            Some(operator) if resume.has_lost_everything() && !is_total => {
                Past::Holed { log: &log, remnants, operator }
            }
            Some(operator) if is_total => Past::Lost { head: resume.head, remnants, operator },
            Some(operator) => Past::Cut { log: &log, journal: records, operator },
        };
        let (mut recorder, accepted) =
            Recorder::restore(identity, past, now).map_err(io::Error::other)?;
        if is_total {
            recorder.note_reading(reading);
        }
        let saved = data.load(RENEWALS_FILE)?.and_then(|bytes| decode(&bytes).ok());
        recorder.recall_renewals(now, saved.unwrap_or_default());
        let mut losses = Losses::load(data)?;
        if let Some(span) = accepted.filter(|_| recorder.has_remnants()) {
            salvage.await_remnants(resume.head, span.from)?;
        }
        let accepted = accepted.map(|span| match is_total {
            true => lost_log(resume.head.blocks, span.until),
            false => lost_writes(span),
        });
        let ends = holes.last().zip(holes.first());
        let span = ends.map(|(first, last)| LostSpan { from: first.from, until: last.until });
        logged_losses(&log).chain(accepted).chain(holes).try_for_each(|loss| losses.add(loss))?;
        if carry_past_oversize(&store, &rosters, &resume.head, &mut recorder) {
            let from = resume.head.closed;
            losses.add(lost_writes(LostSpan { from, until: now.clock.max(from) }))?;
        }
        Ok(Self {
            recorder,
            keeper,
            salvage,
            losses,
            store: store.clone(),
            accepted: span,
            unannounced: UNCLOSED,
            reported: (0, 0),
            confirmed: 0,
        })
    }

    /// Closes the first block, unless that is done. Call it once the node's row shows its losses: a lying
    /// witness and leader can seal any head that is signed.
    pub fn announce(&mut self, now: Moment, data: &Folder) -> io::Result<()> {
        if self.unannounced == UNCLOSED {
            self.keeper.now = now.steady;
            self.recorder.close(now, &mut self.keeper)?;
            self.unannounced = self.recorder.head().blocks;
            if let Err(error) = birth::adopt(data, &self.store) {
                tracing::warn!("{error}");
            }
        }
        Ok(())
    }

    pub fn save_renewals(&self, data: &Folder) -> io::Result<()> {
        let renewals = self.recorder.renewals_at_hand();
        if renewals.is_empty() { Ok(()) } else { data.save(RENEWALS_FILE, &encode(&renewals)) }
    }

    pub fn phase(&self) -> Phase {
        if self.unannounced == 0 { Phase::Recording } else { Phase::Announcing }
    }

    pub fn next_deadline(&self) -> Time {
        let tick = if self.unannounced == 0 { self.recorder.next_deadline() } else { NEVER };
        let others = [self.keeper.replicator.next_deadline(), self.salvage.next_deadline()];
        others.into_iter().flatten().fold(tick, Time::min)
    }

    pub fn receive(&mut self, now: Time, from: NodeId, message: CopyMessage) {
        let Keeper { replicator, signer, outbox, .. } = &mut self.keeper;
        match message {
            CopyMessage::Stray(_) | CopyMessage::SealedStray(_) | CopyMessage::ProvenStray(_) => {
                if self.unannounced == 0 {
                    self.salvage.receive(now, from, message, signer, outbox)
                }
            }
            CopyMessage::Fetched(..) => self.salvage.receive(now, from, message, signer, outbox),
            _ => replicator.receive(now, from, message, outbox),
        }
    }

    pub fn tick(&mut self, now: Moment, out: &mut Vec<Output>) -> io::Result<()> {
        self.keeper.now = now.steady;
        let confirmed = self.keeper.replicator.saved().map_or(0, |it| it.end);
        let recorder = (&mut self.recorder, (self.unannounced == 0).then_some(confirmed));
        if let Some(span) =
            self.salvage.tick(now, recorder, &self.losses.all(), &mut self.keeper.outbox)?
        {
            self.losses.add(lost_writes(span))?;
        }
        if let Some(span) =
            self.accepted.take_if(|_| self.unannounced == 0 && self.store.is_complete())
        {
            let is_accepted = |it: &&Hole| span.from < it.until && it.until <= span.until;
            let head = self.recorder.head();
            for hole in self.keeper.replicator.holes().iter().filter(is_accepted) {
                self.losses.add(hole.loss(&self.store, &head))?;
            }
        }
        if self.unannounced == 0 && self.recorder.next_deadline() <= now.steady {
            if let Some(span) = self.recorder.give_owed_choices(now, &self.store) {
                self.losses.add(lost_writes(span))?;
            }
            self.recorder.tick(now, &mut self.keeper, out)?;
        }
        self.keeper.replicator.tick(now.steady, &mut self.keeper.outbox);
        Ok(())
    }

    /// Takes the node's row in the seal of `time`. False if this log does not extend it.
    pub fn sealed(&mut self, now: Time, time: Time, row: &Row) -> bool {
        let head = &row.head.body;
        self.losses.see(row);
        let extends = self.keeper.replicator.sealed(now, time, head, &row.holders);
        if extends && head.blocks >= self.unannounced {
            self.unannounced = 0;
        }
        extends
    }

    /// Whether `head` is of this log, and enough witnesses hold it.
    pub fn has_copied(&self, head: &Head) -> bool {
        let copied = self.keeper.replicator.copied().map_or(0, |it| it.head.body.blocks);
        head.blocks == 0 || head.blocks <= copied && self.store.has(head)
    }

    /// Confirms the writes that are now saved. Gives the head to offer for sealing, with
    /// its proof against the `sealed` blocks, if either has moved. The next seal takes heads up to
    /// the roster version `admitted`.
    pub fn confirm(
        &mut self,
        sealed: u64,
        admitted: u32,
        out: &mut Vec<Output>,
    ) -> io::Result<Option<(Copied, Extension)>> {
        if let Some(number) = self.keeper.replicator.broken_at() {
            return Err(io::Error::other(format!("it damaged block {number}, which has no copy")));
        }
        if let Some(saved) = self.keeper.replicator.saved().copied()
            && replace(&mut self.confirmed, saved.blocks) != saved.blocks
        {
            self.recorder.confirm(&saved, out);
        }
        self.recorder.set_witnesses_lag(self.keeper.replicator.outruns_witnesses());
        let Some(copied) = self.keeper.replicator.copied() else { return Ok(None) };
        let earlier = self.last_head_under(admitted, sealed, &copied.head);
        let signed = earlier.as_ref().unwrap_or(&copied.head);
        let head = &signed.body;
        if replace(&mut self.reported, (head.blocks, sealed)) == self.reported {
            return Ok(None);
        }
        if head.blocks <= sealed {
            return Ok(None);
        }
        let extension = extension(&self.store, head, sealed).map_err(io::Error::other)?;
        Ok(Some((Copied { head: signed.clone(), holders: copied.holders.clone() }, extension)))
    }

    /// The head to offer while `latest` is under a roster that the notaries have yet to seal.
    /// Otherwise a run of roster changes would keep every head out of the seal until it ends.
    fn last_head_under(
        &self,
        version: u32,
        sealed: u64,
        latest: &Signed<Head>,
    ) -> Option<Signed<Head>> {
        let numbers = (sealed..latest.body.blocks).rev().take(MAX_BLOCKS_AHEAD_OF_ROSTER);
        let mut heads = numbers.map_while(|number| Some(self.store.label(number)?.head));
        let earlier = (latest.roster_version > version)
            .then(|| heads.find(|it| it.roster_version <= version));
        earlier?.filter(|head| head.incarnation == latest.incarnation)
    }

    /// Proof of the last loss that the log admits, unless its block has expired.
    pub fn admitted_loss(&self, cluster: &Cluster) -> Option<Evidence> {
        let (head, pages) = (self.recorder.head(), self.store.in_passing());
        let log = Log::new(&head, &pages);
        let position = Some(log.block(head.blocks - 1).ok()?.origin).filter(|&it| it > 0)?;
        let signed = self.store.label(log.block_at(position).ok()?.number)?.head;
        Evidence::prove(cluster, &signed, &pages, Claim::Lost { position }).ok()?
    }

    /// Admits that the blocks that nobody has are lost. Only an operator can tell that no old disk has them.
    pub fn accept_hole(&mut self, operator: &Author) -> io::Result<()> {
        if self.unannounced > 0 {
            return Ok(());
        }
        for hole in self.owed_holes() {
            let (loss, Author { who, why }) =
                (hole.loss(&self.store, &self.recorder.head()), operator);
            tracing::warn!(who, why, from = %loss.from, until = %loss.until, "an operator has accepted the loss of old blocks");
            self.losses.add(loss)?;
        }
        if let Some(awaited) = self.salvage.awaited() {
            let Author { who, why } = operator;
            tracing::warn!(who, why, awaited, "an operator has accepted a loss");
            self.salvage.give_up()?;
        }
        Ok(())
    }

    fn owed_holes(&self) -> Vec<Hole> {
        let holes = self.keeper.replicator.holes().into_iter();
        holes.filter(|hole| self.losses.owed_until(hole).is_some()).collect()
    }

    pub fn describe(&self, status: &mut Status) {
        self.recorder.describe(status);
        status.incarnation = self.keeper.signer.incarnation;
        status.copies = self.keeper.replicator.copies();
        let copied = self.keeper.replicator.copied();
        status.confirmed_blocks = copied.map_or(0, |copied| copied.head.body.blocks);
        match (self.owed_holes().first(), self.salvage.keeper_of_unlisted_part()) {
            (Some(Hole { until, .. }), _) => {
                let awaited = format!("blocks of its log up to {until}, which no keeper has");
                status.waiting_for.get_or_insert(awaited);
                status.awaits_lost_data |= self.unannounced == 0;
            }
            (None, Some(keeper)) => {
                let awaited = format!(
                    "`inquest recover`, to keep the part of its lost log that {keeper} has"
                );
                status.waiting_for.get_or_insert(awaited);
            }
            (None, None) => status.holders = self.keeper.replicator.whole_copies(),
        }
        status.late_writes = self.salvage.progress();
        if let Some(awaited) = self.salvage.awaited() {
            status.waiting_for.get_or_insert(awaited);
            status.awaits_lost_data |= self.unannounced == 0;
        }
        if self.unannounced > 0 {
            let needs_seal = copied.is_some() || self.unannounced == UNCLOSED;
            let awaited = if needs_seal { "a seal" } else { "its witnesses" };
            status.waiting_for = Some(awaited.into());
        }
        let obstacle = self.keeper.replicator.obstacle();
        status.needs_operator = obstacle.is_some();
        if let Some(obstacle) = obstacle {
            status.waiting_for = Some(format!("an operator: {obstacle}"));
        }
    }
}

impl Storage for Keeper {
    fn journal(&mut self, records: &Encoded) -> io::Result<()> {
        self.journal.append(records.bytes());
        self.journal.sync()
    }

    fn block(&mut self, block: Block, after: &Encoded) -> io::Result<()> {
        if !after.is_empty() {
            self.spare.reset(block.head.root);
            self.spare.append(after.bytes());
            self.spare.sync()?;
        }
        let head = self.signer.sign(block.head);
        self.replicator.append(self.now, head, block.pages, &mut self.outbox)?;
        match after.is_empty() {
            true => self.journal.reset(block.head.root),
            false => std::mem::swap(&mut self.journal, &mut self.spare),
        }
        Ok(())
    }
}
