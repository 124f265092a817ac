//! A node's part in `inquest restore` and `inquest recover`.

use std::sync::Arc;

use anyhow::ensure;
use inquest_log::Head;
use inquest_net::{Refusal, Response, read_rosters};
use inquest_proto::{Input, Message, survey};
use inquest_roster::{NodeId, Time};
use inquest_seal::recovery::Link;
use inquest_seal::{Ledger, Mark, Sealing};
use inquest_store::Folder;

use crate::{Config, RequestHandler, identity};

/// How many links one request is served.
const MAX_LINKS: usize = 1 << 14;

/// Notes in a stopped node's data folder that it has been put back from a backup.
pub fn mark_restored(config: &Config) -> anyhow::Result<()> {
    ensure!(
        config.data.join(identity::FILE).exists(),
        "{} has no node's data; put the backup there first. A node that starts empty needs no mark",
        config.data.display()
    );
    let folder = Folder::open(&config.data)?;
    identity::mark(&folder, read_rosters(&config.roster)?.cluster(), &config.name)?;
    Ok(inquest_proto::mark_restored(&folder)?)
}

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
        let sealing = Sealing { lacks_sealed_log: status.lacks_sealed_log, ..sealing };
        let inventory = survey::inventory(&self.shelf, cluster.rosters(), sealing, latest, clock);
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

    /// The notary checks it against the roster. A marked one votes again only if it gets the table in this way.
    pub(crate) fn take_era_table(&self, ledger: &Arc<Ledger>, own: &Sealing) -> Response {
        let (cluster, me) = (self.cluster(), self.board.me);
        let rosters = cluster.rosters();
        let needs_it = own.mark.is_some_and(Mark::bars_votes)
            || own.ledger.as_ref().is_none_or(|it| it.seal.header.is_superseded(rosters));
        if needs_it && rosters.era().is_some() && rosters.duties().is_notary(me) {
            let message = Message::Seal(inquest_seal::Message::Latest(ledger.clone()));
            self.inboxes.tell(&Input::Message { from: me, message });
        }
        Response::Done
    }
}
