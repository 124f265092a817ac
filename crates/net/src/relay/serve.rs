//! The gateway's end.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use foldhash::HashMap;
use inquest_check::{Evidence, Question};
use inquest_roster::{NodeId, decode, encode};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::lists::{List, Lists};
use super::room::{Room, SharedRoom, Taken};
use super::{ADVICE_EVERY, CONTROL, Down, Outcome, Up, converse, message, split};
use crate::calls::lane_for;
use crate::outbox::Outbox;
use crate::wire::{Lane, Wire};
use crate::{CallError, Client, Refusal, Request, Response};

/// What a relay needs of its gateway, for one client. No method may block.
pub trait Host: Send + Sync + 'static {
    /// The encoded response, if the gateway has one that is as good as any node's.
    fn at_hand(&self, request: &Request) -> Option<Bytes>;

    /// The nodes to ask last, each with how long it has left a ping unanswered.
    fn avoided(&self) -> Vec<(NodeId, Duration)>;

    /// Called four times a second.
    fn tick(&self);

    /// A reply of so many bytes is being passed on. It is from this `log`, if from any.
    fn note_reply(&self, log: Option<NodeId>, bytes: usize);

    /// False ends the connection.
    fn began(&self, number: u32, question: &Question) -> bool;

    fn ended(&self, number: u32, outcome: Outcome);

    /// It has not been checked.
    fn found(&self, evidence: Evidence);
}

/// What a gateway's relayed connections share.
pub struct Relay {
    client: Client,
    wire: Wire,
    room: SharedRoom,
    lists: Arc<Lists>,
}

struct Connection<H> {
    client: Client,
    host: H,
    outbox: Outbox,
    room: Room,
    lists: Arc<Lists>,
    waiting: Mutex<HashMap<Awaited, AbortHandle>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Awaited {
    Reply(u32),
    SignOfLife(NodeId),
}

/// Cancels all that a client waits for when it is dropped.
struct Open<H>(Arc<Connection<H>>);

/// A message that holds its room until it has been sent.
struct Charged {
    bytes: Bytes,
    _room: Taken,
}

impl Relay {
    pub fn new(client: Client) -> Self {
        Self { client, wire: Wire::gathering(), room: SharedRoom::default(), lists: Arc::default() }
    }

    /// Serves one client, until it hangs up, breaks the protocol or reads too little.
    pub async fn serve(&self, stream: impl AsyncRead + AsyncWrite, host: impl Host) {
        let Open(connection) = &Open(Arc::new(Connection {
            client: self.client.clone(),
            host,
            outbox: Outbox::default(),
            room: Room::within(self.room.clone()),
            lists: self.lists.clone(),
            waiting: Mutex::default(),
        }));
        let advise = async {
            while connection.send(&Down::Avoid(connection.host.avoided()), &[]) {
                tokio::time::sleep(ADVICE_EVERY).await;
                connection.host.tick();
            }
        };
        let take = |lane, message| connection.take(lane, &message);
        tokio::select! {
            biased;
            () = advise => {}
            _failed = converse(&self.wire, stream, &connection.outbox, take) => {}
        }
    }
}

impl<H: Host> Connection<H> {
    fn take(self: &Arc<Self>, lane: Lane, message: &Bytes) -> io::Result<()> {
        let mut goes_on = !self.outbox.is_closed();
        match split(message)? {
            (Up::Call { number, node }, request) => {
                if let Err(refusal) = self.call(number, node, request, lane == Lane::Gossip) {
                    self.refuse(number, refusal);
                }
            }
            (Up::Cancel(number), _) => {
                self.waiting.lock().remove(&Awaited::Reply(number)).inspect(|call| call.abort());
            }
            (Up::Ping(node), _) if self.client.knows(node) => {
                let connection = self.clone();
                self.wait_for(Awaited::SignOfLife(node), async move {
                    connection.client.sign_of_life(node).await;
                    connection.send(&Down::Alive(node), &[]);
                });
            }
            (Up::Ping(_), _) => {}
            (Up::Echo(number), _) => goes_on &= self.send(&Down::Reply(number), &[]),
            (Up::Began(number, question), _) => goes_on &= self.host.began(number, &question),
            (Up::Ended(number, outcome), _) => self.host.ended(number, outcome),
            (Up::Found(evidence), _) => self.host.found(*evidence),
        }
        goes_on.then_some(()).ok_or(io::ErrorKind::QuotaExceeded.into())
    }

    fn call(
        self: &Arc<Self>,
        number: u32,
        node: NodeId,
        request: Bytes,
        can_wait: bool,
    ) -> Result<(), Refusal> {
        if !self.client.knows(node) {
            return Err(Refusal::Invalid("the gateway's roster has no such node".into()));
        }
        // Nearly all requests are reads of pages. Those are not decoded, and may be of a later release.
        let (mut log, mut list) = (Request::log_to_read(&request), None);
        if log.is_none() {
            let request: Request = decode(&request).map_err(|_| Refusal::unreadable())?;
            if !request.only_reads() {
                return Err(Refusal::Invalid("a gateway passes on only what reads".into()));
            }
            (log, list) = (request.log(), List::asked_by(&request, node));
            if let Some(response) = self.host.at_hand(&request).or_else(|| self.lists.get(list?)) {
                self.reply(number, response, can_wait, None);
                return Ok(());
            }
        }
        let (connection, room) =
            (self.clone(), self.room.take(request.len()).ok_or(Refusal::Busy)?);
        self.wait_for(Awaited::Reply(number), async move {
            let list = list.map(|list| (list, Instant::now()));
            let reply = connection.client.pass_on(node, request, can_wait).await;
            drop(room);
            if let (Some((list, asked)), Ok((reply, _))) = (list, &reply) {
                connection.lists.keep(list, asked, reply);
            }
            match reply {
                Ok((reply, _)) => connection.reply(number, reply, can_wait, log),
                Err(CallError::Refused(refusal)) => connection.refuse(number, refusal),
                Err(_) => _ = connection.send(&Down::Unreachable(number), &[]),
            }
        });
        Ok(())
    }

    /// Takes the place of any earlier wait for the same.
    fn wait_for(self: &Arc<Self>, what: Awaited, wait: impl Future<Output = ()> + Send + 'static) {
        let (connection, waiting) = (self.clone(), &mut *self.waiting.lock());
        let task = tokio::spawn(async move {
            wait.await;
            let waiting = &mut *connection.waiting.lock();
            if waiting.get(&what).is_some_and(|it| it.id() == tokio::task::id()) {
                waiting.remove(&what);
            }
        });
        waiting.insert(what, task.abort_handle()).inspect(|earlier| earlier.abort());
    }

    fn reply(&self, number: u32, reply: Bytes, can_wait: bool, log: Option<NodeId>) {
        let Some(room) = self.room.take(reply.len()) else {
            return self.refuse(number, Refusal::Busy);
        };
        self.host.note_reply(log, reply.len());
        let (lane, header) = (lane_for(reply.len(), can_wait), message(&Down::Reply(number), &[]));
        let reply = Bytes::from_owner(Charged { bytes: reply, _room: room });
        self.outbox.push_counted_elsewhere(lane, Bytes::from(header).chain(reply));
    }

    fn refuse(&self, number: u32, refusal: Refusal) {
        self.send(&Down::Reply(number), &encode(&Response::Refused(refusal)));
    }

    /// For a short message, which takes no room. False once the client has left too many of those unread.
    fn send(&self, header: &Down, rest: &[u8]) -> bool {
        if !self.outbox.push(CONTROL, message(header, rest).into()) {
            self.outbox.close();
        }
        !self.outbox.is_closed()
    }
}

impl<H> Drop for Open<H> {
    fn drop(&mut self) {
        let calls = std::mem::take(&mut *self.0.waiting.lock());
        calls.values().for_each(AbortHandle::abort);
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
