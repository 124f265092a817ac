//! The life of a node's own log: catch up, announce an incarnation, record.
//!
//! The node signs no commitment until the first block of its incarnation is sealed. From then on
//! no head of an earlier incarnation can be sealed, so nothing that it commits to can be displaced.
//! A failed write ends the incarnation, and the node starts over from what is durable.

use std::io;
use std::sync::Arc;

use inquest_check::seal::{Header, Row};
use inquest_log::{Head, Log};
use inquest_roster::{NodeId, Time};
use inquest_rules::TableId;
use inquest_seal::{Reporter, ReporterOutput};
use inquest_store::{Folder, LogStore};

use super::keeper::Keeper;
use super::{Credentials, RETRY_MS};
use crate::clock::Clock;
use crate::copies::{CopyMessage, Outbox, Recovery, Replicator, Resume};
use crate::recorder::{Identity, Moment, Past, Recorder};
use crate::{
    Conduct, Input, Machine, Message, NEVER, Now, Outcome, Output, Phase, Refusal, Status,
};

pub(super) struct Owner {
    credentials: Credentials,
    conduct: Arc<dyn Conduct>,
    data: Folder,
    store: LogStore,
    clock: Clock,
    reporter: Reporter,
    life: Life,
    /// The latest seal that the node has heard of, and its row there if it has one.
    seal: Option<(Header, Option<Row>)>,
    /// Watches that wait for recording to start.
    watches: Vec<(u64, Vec<TableId>)>,
    /// Why the last incarnation ended, until the next one records.
    trouble: Option<String>,
    next_status: Time,
    /// What the last status said of blocks and phase.
    last_status: (Phase, u64),
    reporter_outputs: Vec<ReporterOutput>,
    outbox: Outbox,
}

enum Life {
    Resting { until: Time },
    CatchingUp(Box<Recovery>),
    Writing(Box<Incarnate>),
}

struct Incarnate {
    recorder: Recorder,
    keeper: Keeper,
    /// How many blocks must be sealed before the node may record. Zero once they are.
    unannounced: u64,
    /// The blocks of the last head that was reported, and of the sealed head that it was proved against.
    reported: (u64, u64),
}

impl Machine for Owner {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let result = self.take(now, input, out).and_then(|()| self.settle(now, out));
        if let Err(error) = result {
            self.end_incarnation(now, format!("the disk: {error}"), out);
        }
        self.post(out);
        self.publish_status(now, out);
    }

    fn next_deadline(&self) -> Time {
        let life = match &self.life {
            Life::Resting { until } => *until,
            Life::CatchingUp(recovery) => recovery.next_deadline(),
            Life::Writing(life) => {
                let tick =
                    if life.unannounced == 0 { life.recorder.next_deadline() } else { NEVER };
                tick.min(life.keeper.replicator.next_deadline().unwrap_or(NEVER))
            }
        };
        life.min(self.reporter.next_deadline().unwrap_or(NEVER))
    }

    fn has_room(&self) -> bool {
        matches!(&self.life, Life::Writing(life) if life.unannounced == 0 && life.recorder.has_room())
    }
}

impl Owner {
    pub fn new(
        mut credentials: Credentials,
        conduct: Arc<dyn Conduct>,
        data: Folder,
        store: LogStore,
    ) -> Self {
        let reporter =
            Reporter::new(credentials.fresh_signer(), credentials.cluster.rosters().clone());
        Self {
            credentials,
            conduct,
            data,
            store,
            clock: Clock::default(),
            reporter,
            life: Life::Resting { until: Time(0) },
            seal: None,
            watches: Vec::new(),
            trouble: None,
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
            Input::Message { from, message: Message::Link(message) } => {
                if let Some(recorder) = self.life.recorder() {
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
                let (id, recorder) = (write.id, self.life.recorder().ok_or(Refusal::Busy));
                if let Err(refusal) = recorder.and_then(|recorder| recorder.write(moment, write)) {
                    out.push(Output::Written { id, outcome: Outcome::Refused(refusal) });
                }
            }
            Input::Watch { id, tables } => self.watches.push((id, tables)),
            Input::Cluster(cluster) => {
                self.reporter.set_rosters(cluster.rosters().clone());
                match &mut self.life {
                    Life::Resting { .. } => {}
                    Life::CatchingUp(recovery) => recovery.set_rosters(cluster.rosters().clone()),
                    Life::Writing(life) => {
                        life.keeper.signer.roster_version = cluster.roster().version;
                        life.keeper.replicator.set_rosters(cluster.rosters().clone());
                        life.recorder.set_cluster(cluster.clone());
                    }
                }
                self.credentials.cluster = cluster;
            }
            Input::WantSeal => self.reporter.fetch_seal(now.steady, &mut self.reporter_outputs),
            Input::Seal(_) => {}
        }
        Ok(())
    }

    fn tick(&mut self, now: Moment, out: &mut Vec<Output>) -> io::Result<()> {
        self.reporter.tick(now.steady, &mut self.reporter_outputs);
        match &mut self.life {
            Life::Resting { until } if now.steady < *until => {}
            Life::Resting { .. } => {
                let mut recovery =
                    Recovery::new(self.credentials.cluster.rosters().clone(), self.store.clone());
                if let Some((_, row)) = &self.seal {
                    recovery.sealed(now.steady, row.as_ref(), &mut self.outbox);
                }
                self.life = Life::CatchingUp(Box::new(recovery));
            }
            Life::CatchingUp(recovery) => recovery.tick(now.steady, &mut self.outbox),
            Life::Writing(life) => {
                life.keeper.now = now.steady;
                if life.unannounced == 0 && life.recorder.next_deadline() <= now.steady {
                    life.recorder.tick(now, &mut life.keeper, out)?;
                }
                life.keeper.replicator.tick(now.steady, &mut self.outbox);
            }
        }
        Ok(())
    }

    fn copy_message(&mut self, now: Now, from: NodeId, message: CopyMessage) {
        match &mut self.life {
            Life::Resting { .. } => {}
            Life::CatchingUp(recovery) => {
                recovery.receive(now.steady, from, message, &mut self.outbox)
            }
            Life::Writing(life) => {
                life.keeper.replicator.receive(now.steady, from, message, &mut self.outbox)
            }
        }
    }

    /// Passes on what each part has to say to the others.
    fn settle(&mut self, now: Now, out: &mut Vec<Output>) -> io::Result<()> {
        self.hear_reporter(now, out);
        if let Life::CatchingUp(recovery) = &self.life
            && let Some(resume) = recovery.finish()
        {
            self.life = Life::Writing(Box::new(self.announce(self.moment(now), &resume)?));
        }
        self.report_confirmed(now, out)?;
        self.hear_reporter(now, out);
        if let Some(recorder) = self.life.recorder() {
            self.watches.drain(..).for_each(|(id, tables)| recorder.watch(id, tables));
            self.trouble = None;
        }
        Ok(())
    }

    fn hear_reporter(&mut self, now: Now, out: &mut Vec<Output>) {
        for output in std::mem::take(&mut self.reporter_outputs) {
            match output {
                ReporterOutput::Send(to, message) => {
                    out.push(Output::Send { to, message: Message::Seal(message) })
                }
                ReporterOutput::Seal(seal) => {
                    out.extend([Output::Local(Input::Seal(seal.clone())), Output::Seal(seal)])
                }
                ReporterOutput::Sealed { header, row } => {
                    self.clock.observe_seal(now, header.time);
                    self.sealed(now, row.as_ref(), out);
                    self.seal = Some((header, row));
                }
            }
        }
    }

    fn sealed(&mut self, now: Now, row: Option<&Row>, out: &mut Vec<Output>) {
        match (&mut self.life, row) {
            (Life::CatchingUp(recovery), _) => recovery.sealed(now.steady, row, &mut self.outbox),
            (Life::Writing(life), Some(Row { head, .. })) => {
                if !life.keeper.replicator.sealed(&head.body) {
                    self.end_incarnation(
                        now,
                        "another log of this node was sealed first".into(),
                        out,
                    );
                } else if head.body.blocks >= life.unannounced {
                    life.unannounced = 0;
                }
            }
            _ => {}
        }
    }

    /// Closes the first block of a new incarnation, with the journal's records and the resets.
    fn announce(&mut self, now: Moment, resume: &Resume) -> io::Result<Incarnate> {
        let (signer, cluster) = (self.credentials.fresh_signer(), self.credentials.cluster.clone());
        let replicator =
            Replicator::new(cluster.rosters().clone(), self.store.clone(), resume, now.steady);
        let (mut keeper, journal) =
            Keeper::open(&self.data, &resume.head, replicator, signer.clone(), now.steady)?;
        let log = Log::new(&resume.head, &self.store);
        let past =
            if resume.lost { Past::Lost(resume.head) } else { Past::Kept { log: &log, journal } };
        let identity = Identity { cluster, signer, conduct: self.conduct.clone() };
        let mut recorder = Recorder::restore(identity, past, now).map_err(io::Error::other)?;
        recorder.close(now, &mut keeper)?;
        Ok(Incarnate { unannounced: recorder.head().blocks, recorder, keeper, reported: (0, 0) })
    }

    /// Confirms the writes that the witnesses now hold, and offers that head for sealing.
    fn report_confirmed(&mut self, now: Now, out: &mut Vec<Output>) -> io::Result<()> {
        let sealed = self.sealed_head().blocks;
        let Life::Writing(life) = &mut self.life else { return Ok(()) };
        let Some(confirmed) = life.keeper.replicator.confirmed() else { return Ok(()) };
        let (head, blocks) = (&confirmed.head, confirmed.head.body.blocks);
        if life.reported == (blocks, sealed) {
            return Ok(());
        }
        life.reported = (blocks, sealed);
        life.recorder.confirm(&head.body, out);
        if blocks > sealed {
            let extension =
                Log::new(&head.body, &self.store).extension(sealed).map_err(io::Error::other)?;
            let holders = confirmed.holders.clone();
            self.reporter.report(
                now.steady,
                head.clone(),
                extension,
                holders,
                &mut self.reporter_outputs,
            );
        }
        Ok(())
    }

    fn end_incarnation(&mut self, now: Now, reason: String, out: &mut Vec<Output>) {
        if self.trouble.as_ref() != Some(&reason) {
            tracing::error!(reason, "not recording; the node will catch up and start again");
        }
        if let Some(recorder) = self.life.recorder() {
            out.extend(
                recorder.unconfirmed().map(|id| Output::Written { id, outcome: Outcome::Unknown }),
            );
            out.push(Output::Interrupted);
        }
        (self.life, self.trouble) =
            (Life::Resting { until: now.steady.plus_ms(RETRY_MS) }, Some(reason));
    }

    fn post(&mut self, out: &mut Vec<Output>) {
        let send = |(to, message)| Output::Send { to, message: Message::Copy(message) };
        if let Life::Writing(life) = &mut self.life {
            out.extend(life.keeper.outbox.drain(..).map(send));
        }
        out.extend(self.outbox.drain(..).map(send));
    }

    fn publish_status(&mut self, now: Now, out: &mut Vec<Output>) {
        let (phase, blocks) = match &self.life {
            Life::Writing(life) if life.unannounced == 0 => {
                (Phase::Recording, life.recorder.head().blocks)
            }
            Life::Writing(life) => (Phase::Announcing, life.unannounced),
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
            clock_offset_ms: time.0.wrapping_sub(now.wall.0).cast_signed(),
            sealed_blocks: self.sealed_head().blocks,
            ..Status::default()
        };
        if let Some((header, _)) = &self.seal {
            (status.seal_height, status.seal_time, status.horizon) =
                (header.height, header.time, header.horizon);
        }
        match &self.life {
            Life::Resting { .. } => {}
            Life::CatchingUp(recovery) => {
                status.waiting_for.get_or_insert_with(|| recovery.waiting_for());
            }
            Life::Writing(life) => life.describe(&mut status),
        }
        out.push(Output::Status(Box::new(status)));
    }

    fn sealed_head(&self) -> Head {
        self.seal
            .as_ref()
            .and_then(|(_, row)| row.as_ref())
            .map_or(Head::EMPTY, |row| row.head.body)
    }

    fn moment(&self, now: Now) -> Moment {
        Moment { steady: now.steady, clock: self.clock.read(now) }
    }
}

impl Life {
    /// The recorder, once it may record.
    fn recorder(&mut self) -> Option<&mut Recorder> {
        match self {
            Self::Writing(life) if life.unannounced == 0 => Some(&mut life.recorder),
            _ => None,
        }
    }
}

impl Incarnate {
    fn describe(&self, status: &mut Status) {
        self.recorder.describe(status);
        status.incarnation = self.keeper.signer.incarnation;
        status.copies = self.keeper.replicator.copies();
        let confirmed = self.keeper.replicator.confirmed();
        if let Some(confirmed) = confirmed {
            (status.confirmed_blocks, status.holders) =
                (confirmed.head.body.blocks, confirmed.holders.clone());
        }
        if self.unannounced > 0 {
            status.waiting_for =
                Some(if confirmed.is_some() { "a seal" } else { "its witnesses" }.into());
        }
    }
}
