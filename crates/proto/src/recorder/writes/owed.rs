//! Choices that stood before a loss, and that the rules do not allow yet.
//!
//! A choice can be logged only with its causes. Those may be beliefs, which peers send again after the
//! start. So it is tried for a while, unless a client writes its key first.

use std::collections::BTreeMap;

use inquest_log::{Key, Note};
use inquest_roster::Time;
use inquest_rules::Tuple;

use crate::recorder::{Moment, Recorder};

const RETRY_MS: u64 = 1_000;
/// No peer takes longer to send its table again. An application has moved on by then.
const HOLD_TIMES: u64 = 20;
/// The rest have their turn in later tries.
const MAX_TRIED_AT_ONCE: usize = 4_096;

#[derive(Default)]
pub(super) struct OwedChoices {
    choices: BTreeMap<Key, Owed>,
    next_try: Time,
    next_key: Key,
}

struct Owed {
    tuple: Tuple,
    note: Box<Note>,
    /// Set at the first try.
    until: Option<Time>,
}

impl OwedChoices {
    pub fn cancel(&mut self, key: &[u8]) {
        self.choices.remove(key);
    }
}

impl Recorder {
    pub(in crate::recorder) fn owe(&mut self, tuple: Tuple, note: Box<Note>) {
        let key = Key::from_slice(tuple.key());
        self.writes.owed.choices.insert(key, Owed { tuple, note, until: None });
    }

    /// Gives those that the rules have come to allow.
    pub(crate) fn give_owed_choices(&mut self, now: Moment) {
        if self.writes.owed.choices.is_empty() || now.steady < self.writes.owed.next_try {
            return;
        }
        self.keep_time(now);
        if self.is_halted() || !self.has_room() {
            return;
        }
        let owed = &mut self.writes.owed;
        let due = owed.choices.range(std::mem::take(&mut owed.next_key)..);
        let mut keys: Vec<_> =
            due.map(|(key, _)| key.clone()).take(MAX_TRIED_AT_ONCE + 1).collect();
        match keys.len() > MAX_TRIED_AT_ONCE {
            true => owed.next_key = keys.pop().unwrap_or_default(),
            false => owed.next_try = now.steady.plus_ms(RETRY_MS),
        }
        let deadline = now.steady.plus_ms(HOLD_TIMES * self.timing().hold_ms);
        for key in keys {
            let Some(mut it) = self.writes.owed.choices.remove(&key) else { continue };
            match self.give(&it.tuple, true, Some(it.note.clone())) {
                Ok(()) => self.want(now.steady),
                Err(_) if now.steady < *it.until.get_or_insert(deadline) => {
                    self.writes.owed.choices.insert(key, it);
                }
                Err(refusal) => {
                    let cluster = &self.scribe.cluster;
                    let choice = cluster.latest_program().show(&it.tuple, cluster.roster());
                    tracing::error!("{choice} is lost with the log: {refusal}");
                }
            }
        }
    }
}
