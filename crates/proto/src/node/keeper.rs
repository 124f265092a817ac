//! Where one incarnation's records go: the journal, the store and the witnesses.

use std::io;

use inquest_log::{Block, Head, Record, decode_records, encode_records};
use inquest_roster::{Signer, Time};
use inquest_store::{Folder, Journal};

use crate::copies::{Outbox, Replicator};
use crate::recorder::Storage;

const JOURNAL_FILE: &str = "journal";

pub(super) struct Keeper {
    pub replicator: Replicator,
    pub signer: Signer,
    /// On the steady clock.
    pub now: Time,
    pub outbox: Outbox,
    journal: Journal,
}

impl Keeper {
    /// Also gives the records that the journal holds after `head`.
    pub fn open(
        data: &Folder,
        head: &Head,
        replicator: Replicator,
        signer: Signer,
        now: Time,
    ) -> io::Result<(Self, Vec<Record>)> {
        let mut journal = Journal::open(data, JOURNAL_FILE)?;
        let ticks = journal.replay(head.root)?;
        let records = ticks.iter().map_while(|tick| decode_records(tick).ok()).flatten().collect();
        Ok((Self { replicator, signer, now, outbox: Outbox::new(), journal }, records))
    }
}

impl Storage for Keeper {
    fn journal(&mut self, records: &[Record]) -> io::Result<()> {
        self.journal.append(&encode_records(records));
        self.journal.sync()
    }

    fn block(&mut self, block: Block) -> io::Result<()> {
        self.replicator.append(
            self.now,
            self.signer.sign(block.head),
            block.pages,
            &mut self.outbox,
        )?;
        self.journal.reset(block.head.root);
        Ok(())
    }
}
