//! Gives the notary a disk: nothing that it says leaves before what it saved is durable.

use std::io;

use inquest_check::{Evidence, Seal};
use inquest_roster::{Hash, Time};
use inquest_seal::{Notary, NotaryOutput, Save, Saved};
use inquest_store::{Folder, Journal};

use super::{Credentials, RETRY_MS};
use crate::{Input, Machine, Message, Now, Output};

const BASE_FILE: &str = "base";
const JOURNAL_FILE: &str = "votes";

pub(super) struct NotaryMachine {
    credentials: Credentials,
    folder: Folder,
    /// `None` before the first timer, and after a failed write.
    running: Option<Running>,
    start_at: Time,
    /// The height of the last seal that was put out.
    announced: u64,
    /// Whether a save has failed since the last seal.
    failing: bool,
}

struct Running {
    notary: Notary,
    journal: Journal,
    waiting: NotaryOutput,
}

impl NotaryMachine {
    pub fn new(credentials: Credentials, folder: Folder) -> Self {
        Self { credentials, folder, running: None, start_at: Time(0), announced: 0, failing: false }
    }

    fn try_handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) -> io::Result<()> {
        if let Input::Cluster(cluster) = &input {
            self.credentials.cluster = cluster.clone();
        }
        let running = match &mut self.running {
            Some(running) => running,
            None if now.steady < self.start_at => return Ok(()),
            None => {
                let running = self.start(now)?;
                self.running.insert(running)
            }
        };
        let Running { notary, waiting, .. } = running;
        match input {
            Input::Message { from, message: Message::Seal(message) } => {
                notary.receive(now, from, message, waiting)
            }
            Input::Cluster(cluster) => notary.set_rosters(cluster.rosters().clone()),
            Input::Timer => {
                notary.tick(now, waiting);
                running.save(&self.folder)?;
            }
            _ => {}
        }
        if running.waiting.saves.is_empty() {
            let NotaryOutput { sends, double_votes, .. } = std::mem::take(&mut running.waiting);
            out.extend(
                sends
                    .into_iter()
                    .map(|(to, message)| Output::Send { to, message: Message::Seal(message) }),
            );
            out.extend(
                double_votes
                    .into_iter()
                    .map(|votes| Output::Evidence(Box::new(Evidence::TwoVotes(Box::new(votes))))),
            );
            if let Some(seal) =
                running.notary.latest().filter(|seal| seal.header.height > self.announced)
            {
                (self.announced, self.failing) = (seal.header.height, false);
                out.extend(
                    Seal::clone(seal).certify(self.credentials.cluster.rosters()).map(Output::Seal),
                );
            }
        }
        Ok(())
    }

    fn start(&mut self, now: Now) -> io::Result<Running> {
        let base = self.folder.load(BASE_FILE)?;
        let mut journal = Journal::open(&self.folder, JOURNAL_FILE)?;
        let appended = journal.replay(journal_base(base.as_deref().unwrap_or_default()))?;
        journal.sync()?;
        let rosters = self.credentials.cluster.rosters().clone();
        let mut notary =
            Notary::new(self.credentials.fresh_signer(), rosters, Saved { base, appended }, now);
        let mut waiting = NotaryOutput::default();
        notary.tick(now, &mut waiting);
        Ok(Running { notary, journal, waiting })
    }
}

impl Running {
    fn save(&mut self, folder: &Folder) -> io::Result<()> {
        let mut unsynced = false;
        for save in self.waiting.saves.drain(..) {
            unsynced = matches!(save, Save::Append(_));
            match save {
                Save::Base(base) => {
                    folder.save(BASE_FILE, &base)?;
                    self.journal.reset(journal_base(&base));
                }
                Save::Append(entry) => self.journal.append(&entry),
            }
        }
        if unsynced { self.journal.sync() } else { Ok(()) }
    }
}

impl Machine for NotaryMachine {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        if let Err(error) = self.try_handle(now, input, out) {
            if !std::mem::replace(&mut self.failing, true) {
                tracing::error!(%error, "the notary cannot save its votes, and stops voting until it can");
            }
            (self.running, self.start_at) = (None, now.steady.plus_ms(RETRY_MS));
        }
    }

    fn next_deadline(&self) -> Time {
        match &self.running {
            None => self.start_at,
            Some(running) if !running.waiting.saves.is_empty() => Time(0),
            Some(running) => running.notary.next_deadline().unwrap_or(crate::NEVER),
        }
    }
}

fn journal_base(base: &[u8]) -> Hash {
    Hash::of("notary base", base)
}
