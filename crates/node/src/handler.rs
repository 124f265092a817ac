//! What a correct node answers to each request.

use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use inquest_check::{Certified, Cluster, Damaged};
use inquest_log::{Head, Page, PageRef, Pages, Read, Unread};
use inquest_net::{
    Change, Holdings, MAX_MESSAGE_BYTES, Refusal, Request, Responder, Response, Written,
};
use inquest_proto::copies::Wholeness;
use inquest_proto::{Author, FormerKeys, Input};
use inquest_roster::{Format, NodeId, Operator, SecretKey, Signer};
use inquest_seal::Sealing;
use inquest_store::{LogStore, Shelf};
use itertools::Itertools;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::app::Withdrawal;
use crate::board::Board;
use crate::inboxes::Inboxes;
use crate::part::Part;
use crate::{App, gossip, loss};

/// Requests that wait for a seal or a confirmation.
pub(crate) const MAX_WAITING: usize = 4_096;
/// A reply with blocks or evidence ends at the first item beyond this.
const REPLY_BYTES: usize = 4 << 20;
/// A witness is often asked beside an owner that is only a little late. It waits this long for the call
/// to be cancelled, before it spends a second on rebuilding, or reads the archive.
const REBUILD_AFTER: Duration = Duration::from_millis(50);
const SEAL_TIMEOUT: Duration = Duration::from_secs(1);
/// For each stage of a write: starting up, logging, confirming.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// What a node answers operators from.
#[derive(Clone)]
pub struct RequestHandler {
    pub(crate) inboxes: Arc<Inboxes>,
    pub(crate) runtime: Handle,
    pub(crate) board: Arc<Board>,
    pub(crate) key: SecretKey,
    pub(crate) shelf: Shelf,
    pub(crate) notes: inquest_store::FleetShelf,
    pub(crate) app: App,
    /// Takes evidence and rosters from operators as it does from peers.
    pub(crate) gossip: Arc<gossip::Handles>,
    /// A permit for each request that may wait for a seal or a confirmation.
    pub(crate) waiting: Arc<Semaphore>,
}

pub(crate) enum Answer {
    Ready(Response),
    Later(Pin<Box<dyn Future<Output = Response> + Send>>),
}

impl RequestHandler {
    pub fn cluster(&self) -> Arc<Cluster> {
        self.board.cluster()
    }

    /// Signs under the node's present incarnation.
    pub fn signer(&self) -> Signer {
        let incarnation = self.board.status.borrow().incarnation;
        Signer::new(self.key.clone(), self.cluster().rosters(), self.board.me, incarnation)
    }

    pub fn app(&self) -> App {
        self.app.clone()
    }

    /// The caller has checked that `operator` may make this request.
    pub(crate) fn answer(
        &self,
        operator: &Operator,
        request: &Request,
        responder: &Responder,
    ) -> Answer {
        let (board, faults) = (&self.board, &self.gossip.faults);
        let done = |outcome: Result<(), String>| outcome.map_or_else(invalid, |()| Response::Done);
        Answer::Ready(match request {
            Request::Read(read) if !read.is_understood() => {
                Response::Refused(Refusal::unreadable())
            }
            Request::Read(read) => self.read(read, responder),
            Request::Seal { after } => return self.seal(*after),
            Request::Status => Response::Status(Box::new(self.app.status())),
            Request::Write { changes, why } => {
                let author = Author { who: operator.name.clone(), why: why.clone() };
                let written = write(self.app(), changes.clone(), author);
                return self.later(async {
                    written.await.map_or_else(Response::Refused, Response::Written)
                });
            }
            Request::Faults { skip } => {
                let (evidence, total) = faults.list(*skip, REPLY_BYTES);
                Response::Faults { evidence, total }
            }
            Request::Liars => {
                let counts = faults.for_askers(&self.cluster()).into_iter().counts_by(|id| id.node);
                let capped = |(node, count)| (node, u8::try_from(count).unwrap_or(u8::MAX));
                Response::Liars(counts.into_iter().map(capped).collect())
            }
            Request::LiesOf(liar) => {
                let ids =
                    faults.for_askers(&self.cluster()).into_iter().filter(|id| id.node == *liar);
                match faults.load_within(&ids.collect_vec(), MAX_MESSAGE_BYTES - REPLY_BYTES) {
                    Some(evidence) => Response::Faults { total: evidence.len() as u64, evidence },
                    None => invalid("this node cannot read its evidence just now".into()),
                }
            }
            Request::Accuse(evidence) => done(gossip::keep(&self.gossip, evidence)),
            Request::Blocks { owner, from, until } => self.blocks(*owner, *from, *until),
            Request::Count(request) => self.count(request, responder),
            Request::Amendments { known } => {
                Response::Amendments(self.gossip.rosters.known().page_after(*known))
            }
            Request::Amend { known, amendments } => {
                let amended = self.gossip.rosters.amend(*known, amendments);
                amended.map_or_else(invalid, |()| self.holdings())
            }
            Request::Shifts => Response::Shifts(board.shifts.lock().describe()),
            Request::Seen { after } => {
                let seen = board.seen.lock().clone().filter(|seen| seen.header.time > *after);
                Response::Seen(seen.map(|seen| Box::new(Arc::unwrap_or_clone(seen))))
            }
            Request::Rollbacks => self.with_sealing(|sealing| {
                let pairs =
                    sealing.rollbacks.iter().map(|it| [(*it.lost).clone(), (*it.later).clone()]);
                Response::Rollbacks(pairs.collect())
            }),
            Request::Sealing | Request::BriefSealing => {
                let lacks_sealed_log = board.status.borrow().lacks_sealed_log;
                self.with_sealing(|mut it| {
                    if matches!(request, Request::BriefSealing) {
                        (it.seen, it.started_with, it.shown) = (None, None, None);
                    }
                    Response::Sealing(Box::new(Sealing { ledger: None, lacks_sealed_log, ..it }))
                })
            }
            Request::Inventory => self.with_sealing(|sealing| self.inventory(sealing)),
            Request::BlockOf { owner, head } => self.block_of(*owner, head),
            Request::Notes(wanted) => Response::Notes(board.notes.serve(wanted)),
            Request::FleetNotes(wanted) => Response::FleetNotes(wanted.serve(&self.notes.reader())),
            Request::EarlierRows(nodes) => self.earlier_rows(nodes),
            Request::Trouble => {
                Response::Trouble(board.notary_disk_fault().or(board.late_writes()))
            }
            Request::Holes(row) => Response::Holes(loss::holes(board, &self.shelf, row)),
            Request::Conflicts => Response::Conflicts(board.status.borrow().conflicts.clone()),
            Request::Links(links) => self.links(links),
            Request::Mark => self.with_sealing(|sealing| Response::Mark(sealing.mark)),
            Request::EraTable(ledger) => self.with_sealing(|own| self.take_era_table(ledger, &own)),
            Request::Losses { skip } => {
                let (evidence, total) = faults.list_losses(*skip, REPLY_BYTES);
                Response::Faults { evidence, total }
            }
            Request::Holdings => self.holdings(),
            Request::HasWhole { owner, head } => match self.wholeness(*owner, head) {
                Wholeness::Whole => Response::Done,
                Wholeness::HoleUntil(time) => Response::HoleUntil(time),
                Wholeness::Partial => invalid("this node has no whole copy of that log".into()),
            },
            Request::LogTime => match board.obstacle() {
                Some(why) => Response::Refused(Refusal::NotRecording(why)),
                None => Response::LogTime(board.status.borrow().time),
            },
            Request::AcceptLoss { why } | Request::AcceptLossTrusting { why } => {
                let keys = match request {
                    Request::AcceptLoss { .. } => FormerKeys::MayBeStolen,
                    _ => FormerKeys::Trusted,
                };
                let author = Author { who: operator.name.clone(), why: why.clone() };
                let Err(reason) = author.check() else {
                    return self.later(loss::accept(
                        board.clone(),
                        self.inboxes.clone(),
                        author,
                        keys,
                    ));
                };
                invalid(reason.to_string())
            }
            Request::Archive => Response::Archive(board.archiving.report()),
            Request::Retrieve(number) => Response::Retrieved(board.archiving.retrieve(*number)),
            Request::NewestFormat => Response::NewestFormat(Format::LATEST as u32),
            Request::Reserved0(never)
            | Request::Reserved7(never)
            | Request::Reserved8(never)
            | Request::Reserved23(never) => match *never {},
            Request::Custom(_) => invalid("this node takes no custom requests".into()),
        })
    }

    fn holdings(&self) -> Response {
        let rosters = self.gossip.rosters.saved();
        Response::Holdings(Holdings {
            roster_version: rosters.latest().version,
            fingerprint: rosters.fingerprint(),
            sealed_version: self.board.sealed_version.load(SeqCst),
            logs: self.shelf.logs().iter().map(LogStore::owner).collect(),
        })
    }

    pub(crate) fn wholeness(&self, owner: NodeId, head: &Head) -> Wholeness {
        let Some(log) = self.shelf.pages(owner) else { return Wholeness::Partial };
        let seal = self.board.seal.borrow().clone();
        let accepted = seal.as_ref().and_then(|it| it.row(owner)).map_or(&[][..], |row| &row.lost);
        let now = self.board.status.borrow().seal_time.max(head.closed);
        Wholeness::of(&log, head, self.board.cluster().rosters(), now, accepted)
    }

    fn read(&self, request: &inquest_find::Request, responder: &Responder) -> Response {
        let owner = request.head.signer;
        let Some(log) = self.shelf.pages(owner) else {
            return invalid("this node has no copy of that log".into());
        };
        let rebuild_from = Instant::now() + REBUILD_AFTER * u32::from(owner != self.board.me);
        let is_wanted = &|| {
            std::thread::sleep(rebuild_from.saturating_duration_since(Instant::now()));
            !responder.is_abandoned()
        };
        let (pages, signer) =
            (NotingDamage { log, is_wanted, first: OnceLock::new() }, self.signer());
        let part = Part::begin(Instant::now());
        let is_enough = |bytes| responder.is_abandoned() || part.is_due(bytes, Instant::now());
        let mut reply =
            inquest_find::serve_until(&self.cluster(), &signer, &pages, request, &is_enough);
        let damaged = pages.first.into_inner().filter(|_| owner == self.board.me);
        reply.damaged = damaged.map(|page| signer.sign(Damaged { owner, page }));
        Response::Read(Box::new(reply))
    }

    fn count(&self, request: &inquest_find::CountRequest, responder: &Responder) -> Response {
        let is_wanted = || !responder.is_abandoned();
        let count = |log: LogStore| {
            inquest_find::count(&self.cluster(), &log.in_passing_while(is_wanted), request)
        };
        match self.shelf.pages(request.head.signer).map(count) {
            Some(Ok(counts)) => Response::Counts(Box::new(counts)),
            Some(Err(Unread::TooLarge)) => Response::Refused(Refusal::too_much_to_count()),
            _ => invalid("this node has no sound copy of that part of the log".into()),
        }
    }

    fn blocks(&self, owner: NodeId, from: u64, until: u64) -> Response {
        let Some(log) = self.shelf.pages(owner) else { return Response::Blocks(Vec::new()) };
        let mut bytes = 0;
        let blocks = (from..until).map_while(|number| {
            let pages = (bytes < REPLY_BYTES).then(|| log.block(number))??.pages;
            bytes += pages.iter().map(|page| page.bytes.len()).sum::<usize>();
            Some(pages)
        });
        Response::Blocks(blocks.collect())
    }

    /// A notary has the latest seal at hand. Any other node fetches it.
    fn seal(&self, after: Option<u64>) -> Answer {
        let respond = move |seal: Option<Certified>| {
            let seal = seal.filter(|seal| after < Some(seal.height()));
            Response::Seal(seal.map(|seal| Box::new(seal.seal().as_ref().clone())))
        };
        let (board, inboxes, heard_of) =
            (self.board.clone(), self.inboxes.clone(), self.board.status.borrow().seal_height);
        let current = move |seal: &Option<Certified>| {
            seal.as_ref().is_some_and(|seal| seal.height() >= heard_of)
        };
        let known = board.seal.borrow().clone();
        if known.is_some() && self.cluster().rosters().duties().is_notary(board.me) {
            return Answer::Ready(respond(known));
        }
        self.later(async move {
            let mut seals = board.seal.subscribe();
            if !current(&known) {
                inboxes.tell(&Input::WantSeal);
                let _ = timeout(SEAL_TIMEOUT, seals.wait_for(current)).await;
            }
            respond(seals.borrow().clone())
        })
    }

    fn later(&self, response: impl Future<Output = Response> + Send + 'static) -> Answer {
        match self.waiting.clone().try_acquire_owned() {
            Ok(permit) => Answer::Later(Box::pin(async move { (response.await, permit).0 })),
            Err(_) => Answer::Ready(Response::Refused(Refusal::Busy)),
        }
    }
}

/// The store gives [`Unread::Wrong`] only for a block that fails its own checksum, so no request
/// can make a sound node admit to damage.
struct NotingDamage<'a> {
    log: LogStore,
    /// Asked only before work on a cold block.
    is_wanted: &'a (dyn Fn() -> bool + Sync),
    first: OnceLock<PageRef>,
}

impl Pages for NotingDamage<'_> {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.log.page_while(reference, self.is_wanted).inspect_err(|unread| {
            if let Unread::Wrong(page) = unread {
                let _ = self.first.set(*page);
            }
        })
    }
}

fn invalid(reason: String) -> Response {
    Response::Refused(Refusal::Invalid(reason))
}

async fn write(app: App, changes: Vec<Change>, author: Author) -> Result<Written, Refusal> {
    let seconds = WRITE_TIMEOUT.as_secs();
    timeout(WRITE_TIMEOUT, app.recording())
        .await
        .map_err(|_| Refusal::NotRecording(app.board().obstacle().unwrap_or_default()))?;
    let submitted = timeout(WRITE_TIMEOUT, app.submit(changes, Some(author), true)).await;
    let mut ticket = submitted.map_err(|_| Refusal::Busy)?;
    // A stalled recorder must not take it after its caller has left or been revoked.
    let _withdrawal = Withdrawal::of(&ticket, &app.writes);
    timeout(WRITE_TIMEOUT, ticket.logged()).await.map_err(|_| Refusal::Stalled)??;
    let late = |_| {
        let awaited = app.board().status.borrow().waiting_for.clone();
        Refusal::Unconfirmed(match (app.board().halt(), awaited) {
            (Some(_), _) => "it was not sealed (`inquest status` says why)".into(),
            (_, Some(awaited)) => format!("the node is waiting for {awaited}"),
            _ => format!("it was not sealed within {seconds} s"),
        })
    };
    let applied = timeout(WRITE_TIMEOUT, ticket.confirmed()).await.map_err(late)??;
    applied.refusal().map_or(Ok(Written { time: applied.time }), Err)
}
