//! The life of a node's own log: catch up, announce an incarnation, record.
//!
//! The node signs no commitment until the first block of its incarnation is sealed. From then on
//! no head of an earlier incarnation can be sealed, so nothing that it commits to can be displaced.
//! A failed write ends the incarnation, and the node starts over from what is durable.

use std::io;
use std::sync::Arc;

use inquest_check::LostSpan;
use inquest_check::seal::{Header, Row};
use inquest_log::Head;
use inquest_roster::{Format, NodeId, Time};
use inquest_rules::TableId;
use inquest_seal::{Reporter, ReporterOutput};
use inquest_store::{Folder, LogStore};

use super::lateness::{Lateness, Stages};
use super::life::Life;
use super::losses::lost_writes;
use super::{Credentials, RETRY_MS};
use crate::clock::Clock;
use crate::copies::{Copied, CopyMessage, Loss, Outbox, Recovery, Resume, notes_proof};
use crate::recorder::{Identity, Moment, Recorder};
use crate::salvage::{Gathering, Remains};
use crate::{
    Author, Conduct, Input, Machine, Message, NEVER, Now, Outcome, Output, Phase, Refusal, Status,
    Tuning,
};

/// A node whose log was taken over starts again once its row has stood still for this long.
const STAND_BY_MS: u64 = 10_000;
/// How long a node rests once the same rules have not fitted twice. Each try holds it up for many
/// seconds. A second may succeed, since the node has lost its links by then.
const UNFIT_RULES_MS: u64 = 600_000;
/// Signatures of the first format could be judged by another roster version of the same number.
const UPGRADE: &str = "`inquest roster upgrade`: a roster in format 1 is read-only";
const RIVAL: &str = "another process with this key to stop";
/// The node records meanwhile, since after a start it could not until the notaries seal again.
const ROLLBACK: &str =
    "an operator: the notaries have gone back to an earlier seal; run `inquest recover`";
const ERA: &str = "the log that `inquest recover` has chosen";

pub(super) struct Owner {
    credentials: Credentials,
    conduct: Arc<dyn Conduct>,
    data: Folder,
    /// See [`birth`](super::birth). False once an incarnation has begun on it.
    is_copied: bool,
    store: LogStore,
    tuning: Tuning,
    clock: Clock,
    reporter: Reporter,
    stage: Stage,
    /// The latest seal that the node has heard of, and its row there if it has one.
    seal: Option<(Header, Option<Row>)>,
    /// See [`Input::RolledBack`].
    rolled_back: Vec<LostSpan>,
    /// Watches that wait for recording to start.
    watches: Vec<(u64, Vec<TableId>)>,
    /// Why the last incarnation ended, until the next one records.
    trouble: Option<String>,
    /// Who has accepted the loss that the present recovery waits on.
    acceptance: Option<Author>,
    /// The parts of the log that keepers have shown in the present recovery.
    gathering: Gathering,
    /// Whether the last start failed because a reset does not fit.
    is_stuck: bool,
    is_stopping: bool,
    /// The roster version whose rules did not fit at the last try.
    unfit_version: Option<u32>,
    /// Who has let a node whose reset does not fit start again from its inputs alone.
    fresh_start: Option<Author>,
    lateness: Lateness,
    next_status: Time,
    /// What the last status said of blocks and phase.
    last_status: (Phase, u64),
    reporter_outputs: Vec<ReporterOutput>,
    outbox: Outbox,
}

enum Stage {
    Resting {
        until: Time,
    },
    /// Another process with this key has got its log sealed. It was last seen to move the row in the
    /// seal of this time, to this many blocks.
    StandingBy {
        moved: Time,
        blocks: u64,
    },
    CatchingUp(Box<Recovery>),
    Writing(Box<Life>),
}

impl Machine for Owner {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        if self.is_stopping {
            if matches!(input, Input::Message { message: Message::Link(_), .. }) {
                self.take(now, input, out).expect("a link's message touches no disk");
            }
            return;
        }
        self.clock.wake(now);
        let result = self.take(now, input, out).and_then(|()| self.settle(now, out));
        if let Err(error) = result {
            self.is_stuck = error.kind() == io::ErrorKind::Deadlock;
            let is_overrun = self.is_stuck || error.kind() == io::ErrorKind::OutOfMemory;
            let awaited = if is_overrun { "an operator" } else { "the disk" };
            let is_unfit =
                matches!(&self.stage, Stage::Writing(life) if life.recorder.has_unfit_rules());
            self.end_incarnation(now, format!("{awaited}: {error}"), out);
            let version = self.credentials.cluster.roster().version;
            if is_unfit && self.unfit_version.replace(version) == Some(version) {
                self.stage = Stage::Resting { until: now.steady.plus_ms(UNFIT_RULES_MS) };
            }
        }
        self.post(out);
        self.publish_status(now, out);
    }

    fn next_deadline(&self) -> Time {
        let stage = match &self.stage {
            Stage::Resting { until } => *until,
            Stage::StandingBy { .. } => NEVER,
            Stage::CatchingUp(_) if self.is_gathering() => self.gathering.next_deadline(),
            Stage::CatchingUp(recovery) => recovery.next_deadline(),
            Stage::Writing(life) => {
                self.clock.waits_until().unwrap_or_else(|| life.next_deadline())
            }
        };
        stage.min(self.reporter.next_deadline().unwrap_or(NEVER))
    }

    fn stop(&mut self, now: Now, out: &mut Vec<Output>) {
        let now = self.moment(now);
        self.is_stopping = true;
        if let Stage::Writing(life) = &mut self.stage
            && life.phase() == Phase::Recording
            && let Err(error) = life.recorder.leave(now, &mut life.keeper, out)
        {
            tracing::warn!("cannot tell its peers that it stops: {error}");
            self.stage = Stage::Resting { until: NEVER };
        }
    }

    fn awaits_replies(&self) -> bool {
        matches!(&self.stage, Stage::Writing(life) if life.recorder.awaits_renewals_ahead())
    }

    fn exit(&mut self) {
        if let Stage::Writing(life) = &self.stage
            && let Err(error) = life.save_renewals(&self.data)
        {
            tracing::warn!("{error}");
        }
    }

    fn next_tick(&self) -> Time {
        if let Stage::Writing(life) = &self.stage { life.recorder.next_tick() } else { Time(0) }
    }

    fn has_room(&self) -> bool {
        matches!(&self.stage, Stage::Writing(life) if life.phase() == Phase::Recording && life.recorder.has_room())
            && self.clock.waits_until().is_none()
    }
}

impl Owner {
    pub fn new(
        mut credentials: Credentials,
        conduct: Arc<dyn Conduct>,
        (data, is_copied): (Folder, bool),
        store: LogStore,
        tuning: Tuning,
    ) -> Self {
        let reporter =
            Reporter::new(credentials.fresh_signer(), credentials.cluster.rosters().clone());
        Self {
            credentials,
            conduct,
            data,
            is_copied,
            gathering: Gathering::new(store.clone()),
            store,
            tuning,
            clock: Clock::default(),
            reporter,
            stage: Stage::Resting { until: Time(0) },
            seal: None,
            rolled_back: Vec::new(),
            watches: Vec::new(),
            trouble: None,
            acceptance: None,
            is_stuck: false,
            is_stopping: false,
            unfit_version: None,
            fresh_start: None,
            lateness: Lateness::default(),
            next_status: Time(0),
            last_status: (Phase::CatchingUp, 0),
            reporter_outputs: Vec::new(),
            outbox: Outbox::new(),
        }
    }

    fn take(&mut self, now: Now, input: Input, out: &mut Vec<Output>) -> io::Result<()> {
        let moment = self.moment(now);
        match input {
            Input::Timer => self.tick(moment, out)?,
            // Its sender repeats what matters.
            Input::Message { message: Message::Link(_), .. }
                if self.clock.waits_until().is_some() => {}
            Input::Message { from, message: Message::Link(message) } => {
                if let Some(recorder) = self.stage.recorder() {
                    recorder.receive(moment, from, message, out);
                }
            }
            Input::Message { from, message: Message::Copy(message) } => {
                self.copy_message(now, from, message)
            }
            Input::Message { from, message: Message::Seal(message) } => {
                self.reporter.receive(now.steady, from, message, &mut self.reporter_outputs);
            }
            Input::Write(write) => {
                let (id, recorder) = (write.id, self.stage.recorder().ok_or(Refusal::Busy));
                if let Err(refusal) = recorder.and_then(|recorder| recorder.write(moment, write)) {
                    out.push(Output::Written { id, outcome: Outcome::Refused(refusal) });
                }
            }
            Input::AcceptLoss(operator, former_keys) => {
                self.gathering.set_former_keys(former_keys);
                self.accept_loss(now, operator, out)?;
            }
            Input::RolledBack(span) => self.rolled_back.push(span),
            Input::Watch { id, tables } => self.watches.push((id, tables)),
            Input::Cluster(cluster) => {
                self.reporter.set_rosters(cluster.rosters().clone());
                match &mut self.stage {
                    Stage::Resting { until } => *until = now.steady.plus_ms(RETRY_MS).min(*until),
                    Stage::StandingBy { .. } => {}
                    Stage::CatchingUp(recovery) => recovery.set_rosters(cluster.rosters().clone()),
                    Stage::Writing(life) => {
                        life.keeper.signer.follow(cluster.rosters());
                        life.keeper.replicator.set_rosters(cluster.rosters().clone());
                        life.salvage.set_rosters(cluster.rosters().clone());
                        life.recorder.set_cluster(cluster.clone());
                    }
                }
                self.credentials.cluster = cluster;
            }
            Input::Connected(peer) => {
                if let Some(recorder) = self.stage.recorder() {
                    recorder.reconnected(moment, peer);
                }
            }
            Input::WantSeal => self.reporter.fetch_seal(now.steady, &mut self.reporter_outputs),
            Input::Seal(_) | Input::Announced(_) | Input::SavedRow(_) | Input::Grown(_) => {}
            Input::Archived(_) => {}
            Input::LastVolume(_) | Input::Message { message: Message::Volume(_), .. } => {}
        }
        Ok(())
    }

    fn tick(&mut self, now: Moment, out: &mut Vec<Output>) -> io::Result<()> {
        self.reporter.tick(now.steady, &mut self.reporter_outputs);
        match &mut self.stage {
            Stage::Resting { until } if now.steady < *until => {}
            Stage::StandingBy { .. } => {}
            Stage::Resting { until }
                if self.credentials.cluster.rosters().format() == Format::First =>
            {
                (*until, self.trouble) = (now.steady.plus_ms(RETRY_MS), Some(UPGRADE.into()));
            }
            Stage::Resting { .. } => {
                self.trouble.take_if(|trouble| trouble == UPGRADE);
                let mut recovery =
                    Recovery::new(self.credentials.cluster.rosters().clone(), self.store.clone());
                recovery.is_on_copy = self.is_copied;
                if let Some((header, row)) = &self.seal {
                    recovery.sealed_under(header.next_roster_version);
                    recovery.sealed(now.steady, header.time, row.as_ref(), &mut self.outbox);
                }
                self.stage = Stage::CatchingUp(Box::new(recovery));
                self.gathering = Gathering::new(self.store.clone());
            }
            Stage::CatchingUp(recovery) => recovery.tick(now.steady, &mut self.outbox),
            Stage::Writing(_) if self.clock.waits_until().is_some() => {}
            Stage::Writing(life) => {
                life.tick(now, out)?;
                if life.keeper.replicator.wants_whole_seal() {
                    self.reporter.fetch_seal(now.steady, &mut self.reporter_outputs);
                }
            }
        }
        Ok(())
    }

    fn accept_loss(&mut self, now: Now, operator: Author, out: &mut Vec<Output>) -> io::Result<()> {
        if let Stage::CatchingUp(recovery) = &mut self.stage
            && recovery.at_stake().is_some()
        {
            let (Author { who, why }, awaited) = (&operator, recovery.waiting_for());
            tracing::warn!(who, why, awaited, "an operator has accepted a loss");
            recovery.accept_loss();
            self.acceptance = Some(operator);
        } else if self.is_stuck || self.stage.recorder().is_some_and(|it| it.is_halted()) {
            let Author { who, why } = &operator;
            tracing::warn!(who, why, "an operator has accepted the loss of what peers have said");
            self.fresh_start = Some(operator);
            self.end_incarnation(now, "a start from its inputs".into(), out);
        } else if let Stage::Writing(life) = &mut self.stage {
            life.accept_hole(&operator)?;
        }
        Ok(())
    }

    fn copy_message(&mut self, now: Now, from: NodeId, message: CopyMessage) {
        let sealed = self.sealed_head();
        match &mut self.stage {
            Stage::Resting { .. } | Stage::StandingBy { .. } => {}
            Stage::CatchingUp(recovery) => {
                self.gathering.receive(from, &message, sealed, self.credentials.cluster.rosters());
                recovery.receive(now.steady, from, message, &mut self.outbox)
            }
            Stage::Writing(life) => life.receive(now.steady, from, message),
        }
    }

    /// Passes on what each part has to say to the others.
    fn settle(&mut self, now: Now, out: &mut Vec<Output>) -> io::Result<()> {
        self.hear_reporter(now, out);
        match &mut self.stage {
            Stage::CatchingUp(recovery) => recovery
                .excuse_silent_witnesses(now.steady, |has| self.reporter.clears(now.steady, has)),
            _ => self.reporter.end_inquiry(),
        }
        if let Some((resume, remnants)) = self.finish_recovery(now)? {
            let (signer, cluster) =
                (self.credentials.fresh_signer(), self.credentials.cluster.clone());
            let (conduct, tuning) = (self.conduct.clone(), self.tuning);
            let identity = Identity { cluster, signer, conduct, tuning };
            let (store, operator) = (self.store.clone(), self.acceptance.take());
            let operator = operator.filter(|_| resume.lost).or(self.fresh_start.take());
            let may_be_restored =
                matches!(&self.stage, Stage::CatchingUp(it) if it.rests_on_copies());
            let mut life = Life::begin(
                identity,
                &self.data,
                store,
                &resume,
                operator,
                remnants,
                self.moment(now),
            )?;
            if may_be_restored {
                tracing::warn!(
                    "this node and its witnesses run on copied data folders, so writes after {} may be lost; \
                     if they are from a backup, see `inquest recover --help`",
                    resume.head.closed
                );
                let (from, clock) = (resume.head.closed, self.moment(now).clock);
                life.losses.add(lost_writes(LostSpan { from, until: clock.max(from) }))?;
            }
            (self.is_stuck, self.is_copied) = (false, false);
            self.stage = Stage::Writing(Box::new(life));
            if let Some((header, row)) = self.seal.clone() {
                self.sealed(now, header.time, row.as_ref(), out);
            }
        }
        let admitted = self.seal.as_ref().map_or(0, |(header, _)| header.next_roster_version);
        let sealed = self.sealed_head();
        self.admit_losses(now, out)?;
        let moment = self.moment(now);
        if let Stage::Writing(life) = &mut self.stage
            && !self.reporter.awaits_admission()
        {
            life.announce(moment, &self.data)?;
        }
        if let Stage::Writing(life) = &mut self.stage
            && let Some((Copied { head, holders }, extension)) =
                life.confirm(sealed.blocks, admitted, out)?
        {
            let row = self.seal.as_ref().and_then(|(_, row)| row.as_ref());
            let notes = notes_proof(&self.store, &head, row, self.credentials.cluster.rosters());
            self.reporter.report(
                now.steady,
                head,
                (extension, notes),
                holders,
                &mut self.reporter_outputs,
            );
            if life.recorder.is_urgent(&sealed) {
                self.reporter.hurry(now.steady, &mut self.reporter_outputs);
            }
        }
        self.hear_reporter(now, out);
        if let Some(recorder) = self.stage.recorder() {
            self.watches.drain(..).for_each(|(id, tables)| recorder.watch(id, tables));
            self.trouble = None;
        }
        Ok(())
    }

    /// Comes before any head is reported, which the reporter then holds back until the row shows them.
    fn admit_losses(&mut self, now: Now, out: &mut Vec<Output>) -> io::Result<()> {
        let clock = self.moment(now).clock;
        let Stage::Writing(life) = &mut self.stage else { return Ok(()) };
        for &span in &self.rolled_back {
            life.losses.add(lost_writes(span))?;
            life.salvage.allow(span);
        }
        for (loss, evidence) in life.losses.unreported(&life.keeper.signer) {
            self.reporter.admit(now.steady, loss, &mut self.reporter_outputs);
            out.push(Output::Evidence(Box::new(evidence)));
        }
        if let Some(span) = life.salvage.gap(clock) {
            self.reporter.admit(now.steady, lost_writes(span), &mut self.reporter_outputs);
        }
        Ok(())
    }

    /// Where the log goes on from, and what is left of its inputs if it is lost.
    fn finish_recovery(&mut self, now: Now) -> io::Result<Option<(Resume, Remains)>> {
        let Some(resume) = self.stage.resume() else { return Ok(None) };
        let rosters = self.credentials.cluster.rosters();
        let remnants = match resume.has_lost_everything() {
            true => self.gathering.advance(now.steady, resume.head, rosters, &mut self.outbox)?,
            false => Some(Remains::default()),
        };
        Ok(remnants.map(|remnants| (resume, remnants)))
    }

    fn is_gathering(&self) -> bool {
        self.stage.resume().is_some_and(|resume| resume.has_lost_everything())
    }

    /// What `recovery` waits for, with the keepers of the parts of a log that is not to be had whole.
    fn awaited(&self, recovery: &Recovery) -> String {
        let roster = self.credentials.cluster.roster();
        let keepers: Vec<_> = self.gathering.keepers().map(|node| roster.name(node)).collect();
        let (awaited, keepers) = (recovery.waiting_for(), keepers.join(", "));
        if self.is_gathering() {
            format!("the parts of its log from {keepers}")
        } else if recovery.at_stake() == Some(Loss::Everything) && !keepers.is_empty() {
            let (rosters, me) = (self.credentials.cluster.rosters(), self.credentials.me);
            let first = rosters.versions().find(|it| it.member(me).is_some());
            let advice = match first
                .is_some_and(|it| !rosters.later_keys(me, it.version).is_empty())
            {
                true => {
                    "; if no thief had its former keys, accept the loss with --trust-former-keys"
                }
                false => "",
            };
            format!("{awaited}; parts of it are with {keepers}{advice}")
        } else {
            awaited
        }
    }

    fn hear_reporter(&mut self, now: Now, out: &mut Vec<Output>) {
        for output in std::mem::take(&mut self.reporter_outputs) {
            match output {
                ReporterOutput::Send(to, message) => {
                    out.push(Output::Send { to, message: Message::Seal(message) })
                }
                ReporterOutput::Seal(seal) => {
                    if let Stage::Writing(life) = &mut self.stage {
                        life.keeper.replicator.take_whole_seal(now.steady, &seal);
                    }
                    out.extend([Output::Local(Input::Seal(seal.clone())), Output::Seal(seal)])
                }
                ReporterOutput::Sealed { header, row } => {
                    if let Some(row) = &row {
                        self.clock.observe_own_row(now, row.head.body.closed, header.time);
                    }
                    self.clock.observe_seal(now, header.time);
                    if !self.clock.is_set() {
                        continue;
                    }
                    if self.is_displaced_by_era(&header, row.as_ref()) {
                        self.end_incarnation(now, ERA.into(), out);
                    }
                    if let Stage::CatchingUp(recovery) = &mut self.stage {
                        recovery.sealed_under(header.next_roster_version);
                    }
                    self.sealed(now, header.time, row.as_ref(), out);
                    self.seal = Some((*header, row));
                    if let (Stage::Writing(life), Some(own)) =
                        (&mut self.stage, self.reporter.latest())
                    {
                        life.keeper.replicator.prove_to_unnamed(own, &mut life.keeper.outbox);
                    }
                    // A milestone's seal must have all that was confirmed before it.
                    if !self.is_rolled_back()
                        && let Some(tail) = self.stage.recorder().and_then(|_| self.store.head())
                    {
                        self.reporter.mark(&tail, &mut self.reporter_outputs);
                    }
                }
            }
        }
    }

    /// Whether this is the first seal of an era whose row is not of this incarnation's making.
    fn is_displaced_by_era(&self, header: &Header, row: Option<&Row>) -> bool {
        let (Stage::Writing(life), Some((last, _))) = (&self.stage, &self.seal) else {
            return false;
        };
        let era = |it: &Header| self.credentials.cluster.rosters().era_of(it.roster_version);
        era(last) < era(header) && row.is_some_and(|row| !life.has_copied(&row.head.body))
    }

    /// Takes the node's row in the seal of `time`.
    fn sealed(&mut self, now: Now, time: Time, row: Option<&Row>, out: &mut Vec<Output>) {
        let head = row.map_or(Head::EMPTY, |row| row.head.body);
        let standing_by = Stage::StandingBy { moved: time, blocks: head.blocks };
        match &mut self.stage {
            Stage::Resting { .. } => {}
            Stage::StandingBy { blocks, .. } if *blocks != head.blocks => self.stage = standing_by,
            Stage::StandingBy { moved, .. } => {
                // A gap between seals is no sign that the other has stopped.
                let last = self.seal.as_ref().map_or(time, |(header, _)| header.time);
                *moved = moved.plus_ms(time.ms_since(last).saturating_sub(STAND_BY_MS / 2));
                if time.ms_since(*moved) >= STAND_BY_MS {
                    self.stage = Stage::Resting { until: now.steady };
                }
            }
            Stage::CatchingUp(recovery) => {
                recovery.sealed(now.steady, time, row, &mut self.outbox);
                if recovery.has_live_rival() {
                    self.end_incarnation(now, RIVAL.into(), out);
                    self.stage = standing_by;
                }
            }
            Stage::Writing(life) => {
                let phase = life.phase();
                if row.is_some_and(|row| !life.sealed(now.steady, time, row)) {
                    self.end_incarnation(now, RIVAL.into(), out);
                    self.stage = standing_by;
                } else if life.phase() != phase {
                    out.push(Output::Local(Input::Announced(life.keeper.signer.incarnation)));
                    let loss = life.admitted_loss(&self.credentials.cluster);
                    out.extend(loss.map(|evidence| Output::Evidence(Box::new(evidence))));
                }
            }
        }
    }

    fn end_incarnation(&mut self, now: Now, reason: String, out: &mut Vec<Output>) {
        if self.trouble.as_ref() != Some(&reason) {
            tracing::error!("not recording; the node will start again after waiting for {reason}");
        }
        if let Some(recorder) = self.stage.recorder() {
            out.extend(
                recorder.unconfirmed().map(|id| Output::Written { id, outcome: Outcome::Unknown }),
            );
            out.push(Output::Interrupted);
        }
        (self.stage, self.trouble) =
            (Stage::Resting { until: now.steady.plus_ms(RETRY_MS) }, Some(reason));
    }

    fn post(&mut self, out: &mut Vec<Output>) {
        let send = |(to, message)| Output::Send { to, message: Message::Copy(message) };
        if let Stage::Writing(life) = &mut self.stage {
            out.extend(life.keeper.outbox.drain(..).map(send));
        }
        out.extend(self.outbox.drain(..).map(send));
    }

    fn publish_status(&mut self, now: Now, out: &mut Vec<Output>) {
        let (phase, blocks) = match &self.stage {
            Stage::Writing(life) => (life.phase(), life.recorder.head().blocks),
            _ => (Phase::CatchingUp, 0),
        };
        if self.last_status == (phase, blocks) && now.steady < self.next_status {
            return;
        }
        (self.last_status, self.next_status) = ((phase, blocks), now.steady.plus_ms(RETRY_MS));
        let time = self.clock.read(now);
        let mut status = Status {
            phase,
            waiting_for: self.trouble.clone(),
            roster_version: self.credentials.cluster.roster().version,
            time,
            clock: time,
            clock_offset_ms: time.0.wrapping_sub(now.wall.0).cast_signed(),
            sealed_blocks: self.sealed_head().blocks,
            ..Status::default()
        };
        if let Some((header, _)) = &self.seal {
            (status.seal_height, status.seal_time, status.horizon) =
                (header.height, header.time, header.horizon);
            status.sealed_version = header.next_roster_version;
        }
        match &self.stage {
            Stage::Resting { .. } | Stage::StandingBy { .. } => {}
            Stage::CatchingUp(recovery) => {
                status.awaits_lost_data = recovery.at_stake().is_some() && !self.is_gathering();
                status.lacks_sealed_log = recovery.at_stake() == Some(Loss::Everything);
                status.waiting_for.take_if(|_| status.awaits_lost_data);
                status.waiting_for.get_or_insert_with(|| self.awaited(recovery));
            }
            Stage::Writing(life) => {
                life.describe(&mut status);
                let replicator = &life.keeper.replicator;
                if let Some(copied) = replicator.copied().filter(|_| phase == Phase::Recording) {
                    let stages = Stages {
                        now: time,
                        closed: life.recorder.head().closed,
                        copied: copied.head.body.closed,
                        sealed: self.sealed_head().closed,
                        horizon: status.horizon,
                    };
                    status.is_overdue = stages.is_overdue();
                    self.lateness.review(now.steady, stages, || replicator.describe_witnesses());
                }
                if self.is_rolled_back() {
                    status.waiting_for = Some(ROLLBACK.into());
                }
            }
        }
        status.awaits_lost_data |= self.is_stuck || status.phase == Phase::Halted;
        out.push(Output::Status(Box::new(status)));
    }

    /// Whether the latest seal lacks blocks that this incarnation has seen sealed.
    fn is_rolled_back(&self) -> bool {
        let Stage::Writing(life) = &self.stage else { return false };
        life.keeper.replicator.saved().is_some_and(|it| it.blocks > self.sealed_head().blocks)
    }

    fn sealed_head(&self) -> Head {
        self.seal
            .as_ref()
            .and_then(|(_, row)| row.as_ref())
            .map_or(Head::EMPTY, |row| row.head.body)
    }

    fn moment(&self, now: Now) -> Moment {
        Moment {
            steady: now.steady,
            clock: self.clock.read(now),
            upper_bound: self.clock.upper_bound(now),
        }
    }
}

impl Stage {
    fn resume(&self) -> Option<Resume> {
        if let Self::CatchingUp(recovery) = self { recovery.finish() } else { None }
    }

    /// The recorder, once it may record.
    fn recorder(&mut self) -> Option<&mut Recorder> {
        match self {
            Self::Writing(life) if life.phase() == Phase::Recording => Some(&mut life.recorder),
            _ => None,
        }
    }
}
