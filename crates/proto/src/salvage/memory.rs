//! Which blocks a node knows never to have been confirmed. Without this file it loses no write, but
//! may restore some that their clients were told may or may not survive.

use std::collections::BTreeMap;
use std::io;

use inquest_log::Head;
use inquest_roster::{Hash, Incarnation, Signed, decode, encode};
use inquest_store::{Folder, Journal};

const FILE: &str = "unconfirmed";

pub(crate) struct Memory {
    journal: Journal,
    /// No more than this many blocks of each incarnation were confirmed.
    closed: BTreeMap<Incarnation, u64>,
}

impl Memory {
    pub fn open(data: &Folder) -> io::Result<Self> {
        let mut journal = Journal::open(data, FILE)?;
        let entries = journal.replay(Hash::of("unconfirmed blocks", &[]))?;
        let closed = entries.iter().filter_map(|bytes| decode(bytes).ok()).collect();
        Ok(Self { journal, closed })
    }

    /// Notes that `incarnation` confirmed no write beyond its first `blocks`.
    pub fn close(&mut self, incarnation: Incarnation, blocks: u64) {
        self.journal.append(&encode(&(incarnation, blocks)));
        self.closed.insert(incarnation, blocks);
    }

    /// Makes all notes durable. It costs nothing if there are no new ones.
    pub fn sync(&mut self) -> io::Result<()> {
        self.journal.sync()
    }

    pub(super) fn is_unconfirmed(&self, head: &Signed<Head>) -> bool {
        self.closed.get(&head.incarnation).is_some_and(|&blocks| head.body.blocks > blocks)
    }
}
