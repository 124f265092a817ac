//! Shows a starting node that the notaries have forgotten no seal of its log, so that it need not hear
//! every witness.
//!
//! A node that records saves a [`Milestone`] every few seals: a seal that it has seen, and its log's head
//! at that moment. After a start it asks the notaries about the last one on its disk, however old that is.
//! In case it loses that disk, it now and then signs one for its witnesses to keep. An old one is no less true.
//! A notary answers only from the memory of its process, and only if:
//!
//! - it has followed that seal, and the seal had a head of the notary's own present process. So the
//!   process is older than the seal, whatever the clocks say and whoever repeats old messages;
//! - the node's heads in all the tables that it has precommitted or followed since lie on one chain. Those of
//!   one incarnation do. So does the next incarnation's, if the notary has checked that it extends the longest.
//!
//! It then gives the longest head in any of those tables.
//!
//! Every confirmed write is in the milestone's head, or was signed after the milestone's seal existed. In
//! the second case a quorum has precommitted it since. If more notaries answer than a quorum leaves out,
//! plus the liars, one of them is correct and was in that quorum. So a log that has the milestone's head
//! and all of theirs has every confirmed write. No disk and no clock is trusted.

use std::collections::{BTreeMap, VecDeque};

use inquest_check::seal::{Header, Table};
use inquest_log::Head;
use inquest_roster::{Hash, Incarnation, NodeId, Rosters, Statement, Time};
use serde::{Deserialize, Serialize};

use crate::Message;

/// About 18 hours of seals.
const MAX_HEADERS: usize = 1 << 16;
/// In seals: how often a node gives its witnesses a milestone.
pub(crate) const DEPOSIT_EVERY: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub(crate) height: u64,
    header: Hash,
    /// Whose notaries sign the seal after it.
    roster_version: u32,
    /// All that the node had signed when it saw that seal.
    head: Head,
}

/// What one process of a notary has seen of the seals. It is never saved.
#[derive(Default)]
pub(crate) struct Recollection {
    /// Under which this process writes its own log.
    pub incarnation: Option<Incarnation>,
    /// The seals that are younger than this process, by ascending height.
    headers: VecDeque<(u64, Hash)>,
    runs: BTreeMap<NodeId, Run>,
}

/// The chain that a node's row was on last.
struct Run {
    /// That of the longest head.
    incarnation: Incarnation,
    /// The longest head extends those of all tables from this height on.
    since: u64,
    longest: Head,
    /// The head in the last seal that was followed, if it is known to be on this chain.
    sealed: Option<Head>,
    /// The height at which that last grew, and the seals near it that are too old for the common list.
    moved: u64,
    last_headers: Vec<(u64, Hash)>,
}

/// A starting node's questions to the notaries, and their answers.
pub(crate) struct Inquiry {
    milestone: Option<Milestone>,
    /// A deposit's seal has the incarnation of its head. So that head is part of any longer one that a
    /// correct notary gives, as far as it was confirmed, and an emptied disk need not reach back to it.
    is_deposit: bool,
    nonce: u64,
    /// With the latest roster version of each notary.
    answers: BTreeMap<NodeId, (u32, Head)>,
    pub ask_at: Time,
}

impl Milestone {
    pub(crate) fn new(seen: &Header, head: Head) -> Self {
        let (height, roster_version) = (seen.height, seen.next_roster_version);
        Self { height, header: seen.hash(), roster_version, head }
    }
}

impl Statement for Milestone {
    const KIND: &'static str = "milestone";
}

impl Recollection {
    pub fn precommitted(&mut self, height: u64, table: &Table) {
        self.note(height, table, true);
    }

    /// `is_checked` says that each row is proven to extend that of the last seal that was followed.
    fn note(&mut self, height: u64, table: &Table, is_checked: bool) {
        for head in table.rows().map(|row| &row.head) {
            let (incarnation, longest) = (head.incarnation, head.body);
            let new = |since, sealed| Run {
                incarnation,
                since,
                longest,
                sealed,
                moved: height,
                last_headers: Vec::new(),
            };
            let run = self.runs.entry(head.signer).or_insert_with(|| new(height, None));
            let is_on_chain = run.incarnation == incarnation
                || run.sealed.is_some_and(|it| it == head.body || is_checked && it == run.longest);
            if !is_on_chain {
                *run = new(height.max(run.since.saturating_add(1)), None);
            } else if run.longest.blocks < head.body.blocks {
                *run = new(run.since, run.sealed);
            }
        }
    }

    pub fn followed(&mut self, me: NodeId, header: &Header, table: &Table, is_checked: bool) {
        self.note(header.height, table, is_checked);
        for (&node, run) in &mut self.runs {
            run.sealed = table.row(node).map(|row| row.head.body);
        }
        if table.row(me).is_some_and(|row| Some(row.head.incarnation) == self.incarnation) {
            self.headers.push_back((header.height, header.hash()));
        }
        for old in self.headers.drain(..self.headers.len().saturating_sub(MAX_HEADERS)) {
            let is_near = |run: &&mut Run| run.moved.abs_diff(old.0) <= 2 * DEPOSIT_EVERY;
            self.runs.values_mut().filter(is_near).for_each(|run| run.last_headers.push(old));
        }
    }

    /// The notary no longer knows all that it has precommitted.
    pub fn forget(&mut self) {
        *self = Self { incarnation: self.incarnation, ..Self::default() };
    }

    pub fn longest_since(&self, node: NodeId, milestone: &Milestone) -> Option<Head> {
        let (run, seal) = (self.runs.get(&node)?, (milestone.height, milestone.header));
        let is_known =
            self.headers.binary_search(&seal).is_ok() || run.last_headers.contains(&seal);
        (is_known && run.since <= milestone.height).then_some(run.longest)
    }
}

impl Inquiry {
    pub fn new(milestone: Option<Milestone>, nonce: u64, now: Time) -> Self {
        Self { milestone, is_deposit: false, nonce, answers: BTreeMap::new(), ask_at: now }
    }

    pub fn about_deposit(milestone: Milestone, nonce: u64, now: Time) -> Self {
        Self { is_deposit: true, ..Self::new(Some(milestone), nonce, now) }
    }

    /// More notaries can answer for a later one.
    pub fn would_prefer(&self, other: &Milestone) -> bool {
        self.milestone
            .is_none_or(|it| (it.roster_version, it.height) < (other.roster_version, other.height))
    }

    /// After a cold start nobody can answer, so the rest are asked only once one of `first` has.
    pub fn questions(&self, first: Vec<NodeId>, rosters: &Rosters) -> Vec<(NodeId, Message)> {
        let Some(milestone) = self.milestone else { return Vec::new() };
        let mut asked = first;
        if !self.answers.is_empty() {
            asked = rosters.duties().notaries().to_vec();
        }
        asked.retain(|notary| !self.answers.contains_key(notary));
        let ask = Message::AskLongest { nonce: self.nonce, since: Box::new(milestone) };
        asked.into_iter().map(|notary| (notary, ask.clone())).collect()
    }

    pub fn hear(&mut self, now: Time, notary: NodeId, nonce: u64, answer: (u32, Head)) {
        if nonce == self.nonce {
            if self.answers.is_empty() {
                self.ask_at = now;
            }
            self.answers.insert(notary, answer);
        }
    }

    /// Whether a log has every confirmed write. `has` says which heads are in it.
    pub fn clears(&self, rosters: &Rosters, has: impl Fn(&Head) -> bool) -> bool {
        let Some(milestone) = self.milestone else { return false };
        let (first, latest) = (milestone.roster_version, rosters.latest().version);
        let has_marked = has(&milestone.head);
        let covers =
            |head: &Head| has_marked || self.is_deposit && head.blocks >= milestone.head.blocks;
        // A notary that has a later version may have handed over to others, which sealed more.
        let backs = |notary: &&NodeId| {
            self.answers
                .get(notary)
                .is_some_and(|(version, head)| *version <= latest && covers(head) && has(head))
        };
        let is_backed_under = |version| {
            rosters.duties_at(version).is_some_and(|duties| {
                let spare = duties.notaries().len() - duties.quorum() + duties.max_liars();
                self.answers.len() > spare && duties.notaries().iter().filter(backs).count() > spare
            })
        };
        (rosters.era_of(latest)..=latest).contains(&first) && (first..=latest).all(is_backed_under)
    }
}

#[cfg(test)]
mod tests {
    use inquest_check::seal::Row;
    use inquest_roster::{Signature, Signed};

    use super::*;

    const NOTARY: NodeId = NodeId(0);
    const NODE: NodeId = NodeId(1);

    /// Each of the two nodes has an incarnation and a number of blocks.
    fn table(rows: [(u8, u64); 2]) -> Table {
        let row = |(signer, (incarnation, blocks))| {
            let (incarnation, body) =
                (Incarnation([incarnation; 8]), Head { blocks, ..Head::EMPTY });
            let signature = Signature::default();
            Row::new(Signed { signer, roster_version: 0, incarnation, body, signature }, Vec::new())
        };
        [NOTARY, NODE].into_iter().zip(rows).map(row).collect()
    }

    fn header(height: u64) -> Header {
        let (time, hash) = (Time(height), Hash::default());
        Header {
            height,
            time,
            horizon: time,
            roster_version: 0,
            next_roster_version: 0,
            table: hash,
            changes: hash,
            round: 0,
            leader: NOTARY,
            lot: hash,
            passed_over: Vec::new(),
            summary: None,
        }
    }

    #[test]
    fn a_notary_answers_only_for_seals_that_are_younger_than_its_process_and_for_one_chain() {
        let mut memory =
            Recollection { incarnation: Some(Incarnation([2; 8])), ..Default::default() };
        let since = |memory: &Recollection, header: &Header| {
            memory.longest_since(NODE, &Milestone::new(header, Head::EMPTY)).map(|it| it.blocks)
        };
        memory.followed(NOTARY, &header(1), &table([(1, 1), (7, 10)]), true);
        memory.followed(NOTARY, &header(2), &table([(2, 2), (7, 11)]), true);
        assert_eq!([1, 2, 3].map(|it| since(&memory, &header(it))), [None, Some(11), None]);
        assert_eq!(since(&memory, &Header { round: 1, ..header(2) }), None);

        // A head that it voted for counts, even if the seals that it then follows lack it.
        memory.precommitted(3, &table([(2, 3), (7, 13)]));
        memory.followed(NOTARY, &header(3), &table([(2, 3), (7, 11)]), true);
        assert_eq!(since(&memory, &header(2)), Some(13));

        memory.precommitted(4, &table([(2, 4), (8, 12)]));
        memory.followed(NOTARY, &header(4), &table([(2, 4), (7, 11)]), true);
        assert_eq!([2, 3, 4].map(|it| since(&memory, &header(it))), [None; 3]);
    }

    #[test]
    fn a_chain_goes_on_through_restarts_only_if_the_notary_has_checked_them() {
        let mut memory =
            Recollection { incarnation: Some(Incarnation([2; 8])), ..Default::default() };
        let first = Milestone::new(&header(1), Head::EMPTY);
        memory.followed(NOTARY, &header(1), &table([(2, 1), (7, 10)]), true);
        memory.precommitted(2, &table([(2, 2), (8, 11)]));
        memory.followed(NOTARY, &header(2), &table([(2, 2), (7, 10)]), true);
        memory.followed(NOTARY, &header(3), &table([(2, 3), (8, 11)]), true);
        memory.followed(NOTARY, &header(4), &table([(2, 4), (9, 12)]), true);
        assert_eq!(memory.longest_since(NODE, &first).map(|it| it.blocks), Some(12));

        memory.followed(NOTARY, &header(9), &table([(2, 9), (10, 13)]), false);
        assert_eq!(memory.longest_since(NODE, &first), None);
    }

    #[test]
    fn a_notary_keeps_the_seals_of_the_time_at_which_a_node_went_away() {
        let mut memory =
            Recollection { incarnation: Some(Incarnation([2; 8])), ..Default::default() };
        for height in 1..MAX_HEADERS as u64 + 1_000 {
            memory.followed(
                NOTARY,
                &header(height),
                &table([(2, height), (7, height.min(500))]),
                true,
            );
        }
        let since = |node, height| {
            memory.longest_since(node, &Milestone::new(&header(height), Head::EMPTY))
        };
        let blocks =
            [100, 500 - DEPOSIT_EVERY, 501].map(|height| Some(since(NODE, height)?.blocks));
        assert_eq!((blocks, since(NOTARY, 500)), ([None, Some(500), Some(500)], None));
    }
}
