//! Fetches that ask for cold blocks. Rebuilding takes seconds, in which offers must still be
//! acknowledged, so other threads do it and the fetch is answered afterwards.

use std::iter::successors;
use std::sync::{Arc, Weak};

use inquest_log::Head;
use inquest_roster::{NodeId, Position, Time};
use inquest_store::LogStore;

use crate::copies::Fetch;
use crate::recorder::Aside;

const POLL_MS: u64 = 10;
/// A refill goes from the newest block down. So many earlier spans are rebuilt before it gets there,
/// if they begin within so many records.
const SPANS_AHEAD: usize = 3;
const RECORDS_AHEAD: Position = 7 << 20;

#[derive(Default)]
pub(super) struct Rebuilds {
    /// Each lasts as long as its job.
    running: Vec<(Head, Weak<()>)>,
    /// At most one from each node.
    waiting: Vec<(NodeId, Fetch)>,
    next_poll: Time,
}

impl Rebuilds {
    /// `fetch` is for a cold block that is not at hand.
    pub fn put_off(&mut self, from: NodeId, fetch: Fetch, store: &LogStore, background: Aside) {
        if self.waiting.iter().all(|&(node, _)| node != from) {
            self.waiting.push((from, fetch));
            self.start(fetch.head, store, background);
        }
    }

    pub fn read_ahead(&mut self, fetch: &Fetch, store: &LogStore, background: Aside) {
        let is_wanted = |head: &Head| {
            head.blocks > fetch.down_to && fetch.head.end.saturating_sub(head.end) <= RECORDS_AHEAD
        };
        let before = |head: &Head| store.before_span(head).filter(is_wanted);
        for end in successors(before(&fetch.head), before).take(SPANS_AHEAD) {
            self.running.retain(|(_, job)| job.strong_count() > 0);
            let fits = store.before_span(&end).is_some_and(|start| is_wanted(&start));
            if self.running.len() < SPANS_AHEAD && fits && store.block_at_hand(&end).is_none() {
                self.start(end, store, background);
            }
        }
    }

    /// The fetches whose rebuilding has ended, well or not.
    pub fn take_ready(&mut self, now: Time) -> Vec<(NodeId, Fetch)> {
        self.next_poll = now.plus_ms(POLL_MS);
        self.running.retain(|(_, job)| job.strong_count() > 0);
        let has_ended = |head| self.running.iter().all(|&(it, _)| it != head);
        self.waiting.extract_if(.., |(_, fetch)| has_ended(fetch.head)).collect()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.waiting.first().map(|_| self.next_poll)
    }

    fn start(&mut self, head: Head, store: &LogStore, background: Aside) {
        if !self.running.iter().any(|(it, job)| *it == head && job.strong_count() > 0) {
            let (store, job) = (store.clone(), Arc::new(()));
            self.running.push((head, Arc::downgrade(&job)));
            background(Box::new(move || drop((store.block_of(&head), job))));
        }
    }
}
