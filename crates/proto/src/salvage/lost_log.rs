//! Looks for a keeper that still has a log whose loss an operator has accepted.
//!
//! Only a copy that reaches the last sealed head counts, since no lost block can have overwritten its writes.

use std::collections::BTreeSet;

use inquest_log::{Head, Log};
use inquest_roster::{NodeId, Rosters, Time};
use inquest_store::LogStore;

use crate::NEVER;
use crate::copies::{CopyMessage, Fetch, Outbox};

const ASK_EVERY_MS: u64 = 5_000;
/// The witnesses, and the spares that are next in line.
const ASKED: usize = 12;

#[derive(Default)]
pub(super) struct LostLog {
    /// Its last head, while it is looked for.
    pub end: Option<Head>,
    /// Other nodes that have shown some part of this node's log.
    pub keepers: BTreeSet<NodeId>,
    /// The length of the log at the first call.
    first_seen: Option<u64>,
    next_ask: Time,
}

impl LostLog {
    /// `head` is that of the present log.
    pub fn ask(
        &mut self,
        now: Time,
        head: &Head,
        (store, rosters): (&LogStore, &Rosters),
        out: &mut Outbox,
    ) {
        // An incarnation closes its second block only once it records.
        if now < self.next_ask || head.blocks <= *self.first_seen.get_or_insert(head.blocks) + 1 {
            return;
        }
        self.next_ask = now.plus_ms(ASK_EVERY_MS);
        let pages = store.in_passing();
        let log = Log::new(head, &pages);
        let lost_until = match log.loss_before(head.closed) {
            Ok(Some(time)) => time,
            Ok(None) => return self.stop(),
            Err(_) => return,
        };
        let first = log.block_by_time(lost_until.plus_ms(1)).ok();
        self.end = first.and_then(|it| store.label(it.number)).map(|label| label.previous);
        let Some(head) = self.end else { return };
        let fetch = Fetch {
            owner: store.owner(),
            head,
            down_to: head.blocks.saturating_sub(1),
            recovering: true,
        };
        self.keepers.extend(rosters.duties().witness_line(fetch.owner).take(ASKED));
        out.extend(self.keepers.iter().map(|&keeper| (keeper, CopyMessage::Fetch(fetch))));
    }

    pub fn stop(&mut self) {
        (self.end, self.next_ask) = (None, NEVER);
    }
}
