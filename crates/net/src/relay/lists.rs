//! Replies that clients share for a moment.
//!
//! Every command asks over a third of the notaries whom they can prove to have lied, and whether they have
//! halted. In a large fleet, those are a third of its requests.

use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use inquest_roster::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Request;

/// An asker uses such a reply for four times as long.
const LASTS: Duration = Duration::from_millis(500);
/// A correct node's reply is far shorter.
const MAX_BYTES: usize = 16 << 10;

/// Each reply with the time at which it was asked for. There are at most two for each node.
#[derive(Default)]
pub(super) struct Lists(Mutex<HashMap<List, (Instant, Bytes)>>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum List {
    Liars(NodeId),
    Sealing(NodeId),
}

impl List {
    pub fn asked_by(request: &Request, node: NodeId) -> Option<Self> {
        match request {
            Request::Liars => Some(Self::Liars(node)),
            Request::BriefSealing => Some(Self::Sealing(node)),
            _ => None,
        }
    }
}

impl Lists {
    pub fn get(&self, list: List) -> Option<Bytes> {
        let lists = self.0.lock();
        lists.get(&list).filter(|(asked, _)| asked.elapsed() < LASTS).map(|it| it.1.clone())
    }

    pub fn keep(&self, list: List, asked: Instant, reply: &Bytes) {
        if reply.len() <= MAX_BYTES {
            self.0.lock().insert(list, (asked, reply.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_list_is_shared_only_for_its_node_and_for_a_moment_from_its_request() {
        let (lists, asked, reply) = (Lists::default(), Instant::now(), Bytes::from("none"));
        tokio::time::advance(LASTS / 2).await;
        lists.keep(List::Liars(NodeId(1)), asked, &reply);
        lists.keep(List::Liars(NodeId(2)), asked, &vec![0; MAX_BYTES + 1].into());
        let all = [List::Liars(NodeId(1)), List::Sealing(NodeId(1)), List::Liars(NodeId(2))];
        assert_eq!(all.map(|it| lists.get(it)), [Some(reply), None, None]);
        tokio::time::advance(LASTS / 2).await;
        assert_eq!(lists.get(all[0]), None);
    }
}
