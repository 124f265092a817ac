//! Random logs, and the slow, obvious answers to questions about them.

use std::collections::BTreeMap;
use std::ops::Range;

use inquest_log::{
    Block, Commitment, Entry, Head, Log, Note, Packer, PageSet, Record, ResetReason, Version,
};
use inquest_roster::{Incarnation, NodeId, Position, Signature, Signed, Time};
use inquest_rules::{Cause, Event, RuleId, Support, Tuple};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Model {
    pub rng: ChaCha8Rng,
    pub packer: Packer,
    pub records: Vec<Record>,
    pub blocks: Vec<Block>,
    pub pages: PageSet,
    pub now: Time,
    pub keys: u8,
}

impl Model {
    pub fn new(seed: u64, snapshot_floor: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (keys, mut packer) =
            (rng.random_range(1..40), Packer::new().with_snapshot_floor(snapshot_floor));
        packer.set_filed(crate::IS_FILED);
        let (records, blocks, pages) = Default::default();
        Self { rng, packer, records, blocks, pages, now: Time(1_000), keys }
    }

    /// A log with empty, small and large blocks.
    pub fn grown(seed: u64, blocks: usize, snapshot_floor: u64) -> Self {
        let mut model = Self::new(seed, snapshot_floor);
        (0..blocks).for_each(|_| model.random_block());
        model
    }

    pub fn head(&self) -> Head {
        self.packer.head()
    }

    /// Ready for the block with this number.
    pub fn audit(&self, next: u64) -> inquest_log::IndexAudit {
        let start = self.log().head_at(next).unwrap().end;
        inquest_log::IndexAudit::resume(&self.log(), start, usize::MAX, |_| Ok(())).unwrap()
    }

    pub fn log(&self) -> Log<'_> {
        Log::new(&self.head(), &self.pages)
    }

    pub fn random_block(&mut self) {
        let most = [0, 0, 3, 3, 20, 20, 20, 20, 100, 1_500][self.rng.random_range(0..10)];
        let count = self.rng.random_range(0..=most);
        self.block_of(count);
    }

    pub fn block_of(&mut self, records: usize) {
        self.now.0 += 1;
        for index in 0..records {
            let entry = if index == 0 { Entry::Flush } else { self.entry() };
            self.push(entry);
        }
        self.close();
    }

    pub fn push(&mut self, entry: Entry) {
        let record = self.stamp(entry);
        self.packer.push(&record);
    }

    /// Adds a record to the model alone.
    pub fn stamp(&mut self, entry: Entry) -> Record {
        self.now.0 += u64::from(self.rng.random_ratio(1, 40));
        let position = self.records.len() as u64;
        let step = self.records.last().filter(|_| !entry.opens_step()).map_or(position, |r| r.step);
        self.records.push(Record { position, time: self.now, step, entry });
        self.records[position as usize].clone()
    }

    pub fn close(&mut self) {
        self.now.0 += self.rng.random_range(0..3);
        let block = self.packer.close(self.now, Incarnation([7; 8]), 3);
        self.pages.extend(block.pages.iter().cloned());
        self.blocks.push(block);
    }

    pub fn key(&mut self) -> Vec<u8> {
        let rng = &mut self.rng;
        let mut key = vec![[2, 3, 4, 67][rng.random_range(0..4)], rng.random_range(0..self.keys)];
        key.extend(std::iter::repeat_n(0, [0, 1, 14][usize::from(key[1] % 3)]));
        key.extend([0, rng.random_range(0..4)]);
        key
    }

    pub fn prefix(&mut self) -> Vec<u8> {
        let mut key = self.key();
        key.truncate([0, 1, 2, 2, 3, 99][self.rng.random_range(0..6)]);
        key
    }

    /// Up to and including the end of the log, and often the end of a block.
    pub fn position(&mut self) -> Position {
        match self.rng.random() {
            true => self.blocks[self.rng.random_range(0..self.blocks.len())].head.end,
            false => self.rng.random_range(0..=self.records.len() as u64),
        }
    }

    pub fn changes(&self, prefix: &[u8], span: Range<Position>) -> Vec<Version> {
        let records = self.records.iter().take(span.end as usize);
        let lost = records.clone().rposition(|record| record.entry == Entry::Lost);
        (records.skip(lost.unwrap_or(0).max(span.start as usize)))
            .filter_map(|record| {
                let (key, live) = record.entry.key()?;
                key.starts_with(prefix).then_some(Version { key, position: record.position, live })
            })
            .collect()
    }

    pub fn last_changes(&self, prefix: &[u8], span: Range<Position>) -> Vec<Version> {
        let by_key = self.changes(prefix, span).into_iter().map(|v| (v.key.clone(), v));
        by_key.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    pub fn state(&self, prefix: &[u8], before: Position) -> Vec<Version> {
        self.last_changes(prefix, 0..before).into_iter().filter(|version| version.live).collect()
    }

    pub fn entry(&mut self) -> Entry {
        let peer = NodeId(self.rng.random_range(0..4));
        let commitment = Signed {
            signer: peer,
            roster_version: 0,
            incarnation: Incarnation([1; 8]),
            body: Commitment { to: peer, time: self.now, position: 9, sent: None, received: None },
            signature: Signature([[peer.0 as u8; 32]; 2]),
        };
        match self.rng.random_range(0..80) {
            0 => Entry::Batch(Box::new(commitment)),
            1 => Entry::Ack(Box::new(commitment)),
            2 => Entry::Reset { peer, reason: ResetReason::Silent },
            3 => Entry::Open { peer },
            4 => Entry::Upgrade { roster_version: 1 },
            5 => self.event(Some(Note { who: "ada".into(), why: "a test".into() })),
            _ => self.event(None),
        }
    }

    fn event(&mut self, note: Option<Note>) -> Entry {
        let present = self.rng.random_ratio(2, 3);
        let length = if present { self.rng.random_range(0..6) } else { 0 };
        let value: Vec<u8> = (0..length).map(|_| self.rng.random_range(0..3)).collect();
        let rule = RuleId(self.rng.random_range(0..3) * 200);
        let support: Support = (0..self.rng.random_range(0..6)).map(|_| self.pointer()).collect();
        let cause = match self.rng.random_range(0..8) {
            0 => Cause::Input,
            1 => Cause::Choice { rule, support },
            2 | 3 => Cause::Receive { sent_at: self.pointer() },
            4 => Cause::Reset { reset: self.pointer() },
            _ => {
                let replaces = self.rng.random::<bool>().then(|| self.pointer());
                Cause::Rule { rule, trigger: self.pointer(), support, replaces }
            }
        };
        let event = Event { tuple: Tuple::new(&self.key(), &value), present, cause };
        Entry::Event { event, note: note.map(Box::new) }
    }

    /// Mostly recent. The log must hold a liar's pointers too.
    fn pointer(&mut self) -> Position {
        let at = self.records.len() as u64;
        match self.rng.random_range(0..20) {
            0 => self.rng.random(),
            1..8 => self.rng.random_range(0..=at),
            _ => at.saturating_sub(self.rng.random_range(0..4)),
        }
    }
}
