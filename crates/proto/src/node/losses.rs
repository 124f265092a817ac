//! The losses that the node admits beside its log.
//!
//! They go into its row of the seal. The node saves them too, since it may stop before that, and the
//! notaries may lose their table. Each is also published as evidence, which names the node. Before the
//! third roster format, rows have no place for them, and askers go by that evidence.

use std::io;

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_check::{Evidence, LostSpan, Row};
use inquest_log::Log;
use inquest_roster::{Signer, Time, decode, encode};
use inquest_store::Folder;

use crate::copies::Hole;

const FILE: &str = "losses";
/// Where releases up to 0.3.0 saved theirs, with no kind.
const SPANS_FILE: &str = "lost-spans";

pub(super) struct Losses {
    data: Folder,
    saved: Vec<SealedLoss>,
    /// How many of them this incarnation has reported.
    reported: usize,
    /// As in the node's row, which outlasts its disk.
    sealed: Vec<SealedLoss>,
}

/// The time in which the node lacked writes that it had taken.
pub(super) fn lost_writes(LostSpan { from, until }: LostSpan) -> SealedLoss {
    SealedLoss { kind: LossKind::Writes, from, until, blocks: (0, 0) }
}

/// All time so far, and the `blocks` that the log had.
pub(super) fn lost_log(blocks: u64, until: Time) -> SealedLoss {
    SealedLoss { kind: LossKind::Writes, from: Time(0), until, blocks: (0, blocks) }
}

/// The losses that a log admits, the latest first, as far as it can be read. Releases up to 0.4.0 left
/// them out of the seal, which is all that an asker sees of a node whose notes stand in for its log.
pub(super) fn logged_losses(log: &Log) -> impl Iterator<Item = SealedLoss> {
    let mut end = log.head().end;
    std::iter::from_fn(move || {
        end = Some(log.block_at(end.checked_sub(1)?).ok()?.origin).filter(|&it| it > 0)?;
        let block = log.block_at(end).ok()?;
        let is_total = log.loss_before(block.closed).ok()? == Some(block.opened);
        let span = LostSpan { from: block.opened, until: log.record(end).ok()?.time };
        Some(if is_total { lost_log(block.number, span.until) } else { lost_writes(span) })
    })
}

impl Losses {
    pub fn load(data: &Folder) -> io::Result<Self> {
        let saved = match data.load(FILE)?.and_then(|bytes| decode(&bytes).ok()) {
            Some(saved) => saved,
            None => {
                let spans = data.load(SPANS_FILE)?.and_then(|it| decode::<Vec<_>>(&it).ok());
                spans.into_iter().flatten().map(lost_writes).collect()
            }
        };
        Ok(Self { data: data.clone(), saved, reported: 0, sealed: Vec::new() })
    }

    pub fn add(&mut self, loss: SealedLoss) -> io::Result<()> {
        if self.saved.contains(&loss) {
            return Ok(());
        }
        self.saved.push(loss);
        self.data.save(FILE, &encode(&self.saved))
    }

    pub fn see(&mut self, row: &Row) {
        self.sealed.clone_from(&row.lost);
    }

    pub fn all(&self) -> Vec<SealedLoss> {
        [&self.saved[..], &self.sealed].concat()
    }

    /// See [`Hole::owed_until`].
    pub fn owed_until(&self, hole: &Hole) -> Option<Time> {
        hole.owed_until(&self.all())
    }

    /// Gives each once, with its evidence.
    pub fn unreported(&mut self, signer: &Signer) -> impl Iterator<Item = (SealedLoss, Evidence)> {
        let news = &self.saved[std::mem::replace(&mut self.reported, self.saved.len())..];
        news.iter().map(|&loss| {
            (loss, Evidence::LostSpan(signer.sign(LostSpan { from: loss.from, until: loss.until })))
        })
    }
}
