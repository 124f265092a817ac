//! Fetches that ask for cold blocks. Rebuilding takes seconds, in which offers must still be
//! acknowledged, so other threads do it and the fetch is answered afterwards.

use std::iter::successors;
use std::sync::{Arc, Weak};

use inquest_log::Head;
use inquest_roster::{COPIES, NodeId, Time};
use inquest_store::LogStore;

use super::stripes::MAX_SPANS_EACH;
use crate::copies::Fetch;
use crate::recorder::Aside;

const POLL_MS: u64 = 10;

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

    /// Starts on the span that ends in `head`, unless enough are under way.
    pub fn prepare(&mut self, head: Head, store: &LogStore, background: Aside) {
        self.running.retain(|(_, job)| job.strong_count() > 0);
        if self.running.len() < MAX_SPANS_EACH && store.is_cold(&head) {
            self.start(head, store, background);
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

/// Where the spans end that a refill comes to after that of `fetch`, and where the last of them begins.
pub(super) fn next_spans(fetch: &Fetch, store: &LogStore) -> Vec<Head> {
    let before = |head: &Head| (head.blocks > fetch.down_to).then(|| store.before_span(head))?;
    successors(before(&fetch.head), before).take(COPIES * MAX_SPANS_EACH).collect()
}
