//! A packer that can close a large block on another thread, while records go on coming.

use std::io;
use std::sync::mpsc::{self, Receiver, TryRecvError};

use inquest_log::{Block, Encoded, Head, Packer, Record, decode_records};
use inquest_roster::{Incarnation, Position, Time};

/// Runs a job, at once or on another thread. The job reads and changes nothing outside itself.
pub type Aside = fn(Box<dyn FnOnce() + Send>);

pub(super) enum Packing {
    Here(Box<Packer>),
    Away(Box<Away>),
}

pub(super) struct Away {
    back: Receiver<(Box<Packer>, Block)>,
    /// As of the block before the one that is being closed.
    head: Head,
    next: Position,
    /// The next block's records so far.
    waiting: Encoded,
    unindexed: Vec<Position>,
}

impl Packing {
    /// None while a block is being closed.
    pub fn here(&mut self) -> Option<&mut Packer> {
        match self {
            Self::Here(packer) => Some(packer),
            Self::Away(_) => None,
        }
    }

    pub fn is_away(&self) -> bool {
        matches!(self, Self::Away(_))
    }

    pub fn head(&self) -> Head {
        match self {
            Self::Here(packer) => packer.head(),
            Self::Away(away) => away.head,
        }
    }

    pub fn next_position(&self) -> Position {
        match self {
            Self::Here(packer) => packer.next_position(),
            Self::Away(away) => away.next,
        }
    }

    pub fn push(&mut self, record: &Record, indexed: bool) {
        match self {
            Self::Here(packer) if indexed => packer.push(record),
            Self::Here(packer) => packer.push_unindexed(record),
            Self::Away(away) => {
                away.waiting.push(record);
                away.unindexed.extend((!indexed).then_some(away.next));
                away.next += 1;
            }
        }
    }

    /// Starts to close the open block, unless that is under way.
    pub fn send_away(
        &mut self,
        aside: Aside,
        closed: Time,
        incarnation: Incarnation,
        version: u32,
    ) {
        let Self::Here(packer) = self else { return };
        let (mut packer, (done, back)) = (std::mem::take(packer), mpsc::channel());
        let (head, next) = (packer.head(), packer.next_position());
        let (waiting, unindexed) = Default::default();
        *self = Self::Away(Box::new(Away { back, head, next, waiting, unindexed }));
        aside(Box::new(move || {
            let block = packer.close(closed, incarnation, version);
            // The recorder may be gone.
            let _ = done.send((packer, block));
        }));
    }

    /// The block that was being closed, once it is ready, and the records that came after it.
    pub fn take_back(&mut self, wait: bool) -> io::Result<Option<(Block, Encoded)>> {
        let Self::Away(away) = self else { return Ok(None) };
        let back = if wait { away.back.recv().map_err(Into::into) } else { away.back.try_recv() };
        let (packer, block) = match back {
            Ok(back) => back,
            Err(TryRecvError::Empty) => return Ok(None),
            Err(TryRecvError::Disconnected) => return Err(io::Error::other("packing failed")),
        };
        let (waiting, unindexed) =
            (std::mem::take(&mut away.waiting), std::mem::take(&mut away.unindexed));
        *self = Self::Here(packer);
        for record in decode_records(waiting.bytes()).map_err(io::Error::other)? {
            self.push(&record, unindexed.binary_search(&self.next_position()).is_err());
        }
        Ok(Some((block, waiting)))
    }
}
