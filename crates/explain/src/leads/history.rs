//! The values that a liar's rules gave a key, and which of the changes between them are worth following.

use inquest_lookups::QUIET_MS;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Tuple;

/// Of the bursts that left a lasting difference, so many of the latest are followed.
const MAX_BURSTS: usize = 8;

/// A change, placed in the order of its date.
pub(super) type Instant = (Time, NodeId, Position);

#[derive(Default)]
pub(super) struct History {
    /// The value at the end.
    pub latest: Vec<Tuple>,
    /// Each with the value before it, the latest first.
    changes: Vec<(Instant, Vec<Tuple>)>,
    /// Where among those the sought value was first met.
    met: Option<usize>,
    sought: Vec<Tuple>,
}

impl History {
    /// The receiver had the `sought` value before the false step.
    pub fn seeking(sought: Vec<Tuple>) -> Self {
        Self { sought, ..Self::default() }
    }

    /// Takes a change that is older than all others, with the value before it.
    pub fn add(&mut self, change: Instant, before: Vec<Tuple>) {
        if before != *self.oldest() {
            self.met = self.met.or((before == self.sought).then_some(self.changes.len()));
            self.changes.push((change, before));
        }
    }

    /// Whether it goes back to the sought value. If that is none, and the rules give none either, the liar may
    /// have repeated a stale send on a new session. It then has to go back to when they last gave one.
    pub fn is_telling(&self) -> bool {
        match self.latest == self.sought {
            true => !(self.latest.is_empty() && self.oldest().is_empty()),
            false => self.met.is_some(),
        }
    }

    /// The change that ended the sought value and the last one, unless that value is back.
    pub fn ends(&self) -> impl Iterator<Item = Instant> {
        let ends = self.met.into_iter().chain([0]).filter(|_| self.latest != self.sought);
        ends.filter_map(|at| Some(self.changes.get(at)?.0))
    }

    /// The first and last change of each burst that was not undone: of those since a window `opened`, or else of
    /// the last one before it.
    pub fn lasting(&self, opened: Time) -> Vec<Instant> {
        let bursts = self.changes.chunk_by(|later, next| later.0.0.ms_since(next.0.0) < QUIET_MS);
        let mut lasting = Vec::<&[(Instant, Vec<Tuple>)]>::new();
        for burst in bursts {
            let before = &burst[burst.len() - 1].1;
            let later = lasting.iter().map(|it| &it[it.len() - 1].1);
            match [&self.latest].into_iter().chain(later).position(|it| it == before) {
                Some(same) => lasting.truncate(same),
                None => lasting.push(burst),
            }
        }
        let in_window = lasting.iter().take_while(|it| it[0].0.0 > opened).count();
        lasting.truncate(in_window.clamp(1, MAX_BURSTS));
        lasting.into_iter().flat_map(|it| [it[it.len() - 1].0, it[0].0]).collect()
    }

    fn oldest(&self) -> &Vec<Tuple> {
        self.changes.last().map_or(&self.latest, |it| &it.1)
    }
}
