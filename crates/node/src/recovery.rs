//! A node's part in `inquest recover`.

use std::sync::Arc;

use inquest_log::Head;
use inquest_net::{Refusal, Response};
use inquest_proto::{Input, Message, survey};
use inquest_roster::{NodeId, Time};
use inquest_seal::recovery::Link;
use inquest_seal::{Ledger, Sealing};

use crate::RequestHandler;

/// How many links one request is served.
const MAX_LINKS: usize = 1 << 14;

impl RequestHandler {
    pub(crate) fn with_sealing(&self, respond: impl FnOnce(Sealing) -> Response) -> Response {
        let sealing = self.board.sealing.lock().as_deref().cloned();
        sealing.map_or(Response::Refused(Refusal::Busy), respond)
    }

    pub(crate) fn inventory(&self, sealing: Sealing) -> Response {
        let (cluster, latest) = (self.cluster(), self.board.seal.borrow().clone());
        let latest = latest.as_ref().map(|it| &**it.seal());
        let (status, wall) = (self.board.status.borrow().clone(), Time::now());
        let time = Time(wall.0.saturating_add_signed(status.clock_offset_ms));
        let clock = survey::clock(status.phase, time, wall, cluster.rosters());
        let mut inventory =
            survey::inventory(&self.shelf, cluster.rosters(), sealing, latest, clock);
        survey::note_status(&mut inventory, self.board.me, &status);
        Response::Inventory(Box::new(inventory))
    }

    pub(crate) fn earlier_rows(&self, nodes: &[NodeId]) -> Response {
        let nodes = &nodes[..nodes.len().min(Sealing::MAX_ASKED)];
        self.with_sealing(|sealing| Response::Rows(sealing.earlier_rows(nodes)))
    }

    pub(crate) fn links(&self, links: &[Link]) -> Response {
        Response::Links(survey::links(&self.shelf, &links[..links.len().min(MAX_LINKS)]))
    }

    pub(crate) fn block_of(&self, owner: NodeId, head: &Head) -> Response {
        let block = self.shelf.pages(owner).and_then(|log| log.block_of(head));
        Response::Blocks(block.into_iter().map(|block| block.pages).collect())
    }

    /// The notary checks it against the roster. `own` is the table that it has.
    pub(crate) fn take_era_table(&self, ledger: &Arc<Ledger>, own: Option<&Ledger>) -> Response {
        let (cluster, me) = (self.cluster(), self.board.me);
        let rosters = cluster.rosters();
        let lacks_it = rosters.era().is_some()
            && rosters.duties().is_notary(me)
            && own.is_none_or(|it| it.seal.header.is_superseded(rosters));
        if lacks_it {
            let message = Message::Seal(inquest_seal::Message::Latest(ledger.clone()));
            self.inboxes.tell(&Input::Message { from: me, message });
        }
        Response::Done
    }
}
