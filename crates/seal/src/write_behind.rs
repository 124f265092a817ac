//! Keeps the disk off the path of everything but a notary's own promises.
//!
//! A vote or a wish binds the notary, so it leaves only when all that was saved before it is
//! durable. Proposals, certificates and rows bind nobody or prove themselves, and leave at once.
//! A seal therefore waits for two syncs in a row, one before each vote.

use inquest_roster::{NodeId, Time};

use crate::{Message, Save};

#[derive(Default)]
pub(crate) struct WriteBehind {
    saves: Vec<Save>,
    /// When those must be written, even if no message waits for them.
    due: Time,
    held: Vec<(NodeId, Message)>,
    writing: Option<Writing>,
    /// How long the last write took.
    took_ms: u64,
}

struct Writing {
    since: Time,
    held: Vec<(NodeId, Message)>,
}

impl WriteBehind {
    pub fn push(&mut self, save: Save, now: Time) {
        if self.saves.is_empty() {
            // On a slow disk, a decided seal shares the sync of the next prevote.
            self.due = now.plus_ms(2 * self.took_ms);
        }
        if matches!(save, Save::Base(_)) {
            self.saves.clear();
        }
        self.saves.push(save);
    }

    /// Gives the message back if it may leave now.
    pub fn hold(&mut self, to: NodeId, message: Message) -> Option<Message> {
        let must_wait = match message {
            Message::Vote(_) | Message::Wish { .. } => true,
            // It repeats the last wish.
            Message::Standing(_) | Message::Unsure(_) => self.holds_wish(),
            _ => false,
        };
        let held = match &mut self.writing {
            _ if !must_wait => return Some(message),
            _ if !self.saves.is_empty() => &mut self.held,
            Some(writing) => &mut writing.held,
            None => return Some(message),
        };
        // A disk may hang for good. Only the latest of a kind is of use to its addressee.
        held.retain(|(other, kept)| *other != to || !supersedes(&message, kept));
        held.push((to, message));
        None
    }

    pub fn deadline(&self) -> Option<Time> {
        let is_ready = self.writing.is_none() && !self.saves.is_empty();
        is_ready.then_some(if self.held.is_empty() { self.due } else { Time(0) })
    }

    pub fn start(&mut self, now: Time) -> Option<Vec<Save>> {
        self.deadline().filter(|&due| due <= now)?;
        self.writing = Some(Writing { since: now, held: std::mem::take(&mut self.held) });
        Some(std::mem::take(&mut self.saves))
    }

    /// The messages that waited for the write.
    pub fn finish(&mut self, now: Time) -> Vec<(NodeId, Message)> {
        let Some(Writing { since, held }) = self.writing.take() else { return Vec::new() };
        self.took_ms = now.ms_since(since);
        held
    }

    /// How long a write takes, going by the last and the present one.
    pub fn delay_ms(&self, now: Time) -> u64 {
        self.took_ms.max(self.writing.as_ref().map_or(0, |writing| now.ms_since(writing.since)))
    }

    fn holds_wish(&self) -> bool {
        let mut held = self.held.iter().chain(self.writing.iter().flat_map(|it| &it.held));
        held.any(|(_, message)| matches!(message, Message::Wish { .. }))
    }
}

fn supersedes(later: &Message, earlier: &Message) -> bool {
    match (later, earlier) {
        (Message::Vote(later), Message::Vote(earlier)) => later.body.phase == earlier.body.phase,
        _ => std::mem::discriminant(later) == std::mem::discriminant(earlier),
    }
}
