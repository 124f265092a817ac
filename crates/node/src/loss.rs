//! An operator's word that a node is to go on without data.

use std::sync::Arc;
use std::time::Duration;

use inquest_check::Row;
use inquest_check::seal::SealedLoss;
use inquest_net::{Refusal, Response};
use inquest_proto::copies::owed_losses;
use inquest_proto::{Author, FormerKeys, Input, Phase, Status};
use inquest_store::Shelf;
use tokio::time::timeout;

use crate::board::Board;
use crate::inboxes::Inboxes;

/// A node that has just started takes a few seconds to learn what it lacks.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(15);
/// A node offers no further block until the seal has its loss, so the word is durable once one is sealed.
const SEAL_TIMEOUT: Duration = Duration::from_secs(30);

/// See [`Request::Holes`](inquest_net::Request::Holes).
pub(crate) fn holes(board: &Board, shelf: &Shelf, row: &Row) -> Option<Vec<SealedLoss>> {
    let now = board.status.borrow().seal_time;
    owed_losses(&shelf.pages(row.head.signer)?, row, board.cluster().rosters(), now)
}

/// Refused unless the node has waited in vain, so that the word cannot be given in advance.
pub(crate) async fn accept(
    board: Arc<Board>,
    inboxes: Arc<Inboxes>,
    operator: Author,
    keys: FormerKeys,
) -> Response {
    let mut updates = board.status.subscribe();
    let has_searched =
        |status: &Status| status.awaits_lost_data || status.phase != Phase::CatchingUp;
    let _ = timeout(SEARCH_TIMEOUT, updates.wait_for(has_searched)).await;
    let status = updates.borrow().clone();
    match status.waiting_for.filter(|_| status.awaits_lost_data) {
        Some(awaited) => {
            inboxes.tell(&Input::AcceptLoss(operator, keys));
            let is_hole = status.phase == Phase::Recording;
            let sealed = async {
                let records =
                    |it: &Status| it.phase == Phase::Recording && !(is_hole && it.awaits_lost_data);
                let blocks = updates.wait_for(records).await?.blocks;
                updates.wait_for(|it| !is_hole || it.sealed_blocks > blocks).await.map(drop)
            };
            match timeout(SEAL_TIMEOUT, sealed).await.is_ok_and(|it| it.is_ok()) {
                true => Response::LossAccepted { awaited },
                false if is_hole => {
                    Response::Refused(Refusal::Unconfirmed("the loss is not sealed yet".into()))
                }
                false => Response::Refused(Refusal::NotRecording(format!(
                    "{}. It has your word, but forgets it if it stops first",
                    board.obstacle().unwrap_or_default()
                ))),
            }
        }
        None => {
            let doing = board.obstacle().unwrap_or_else(|| "it is recording".into());
            Response::Refused(Refusal::Invalid(format!("there is no loss to accept: {doing}")))
        }
    }
}
