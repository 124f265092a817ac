//! What one kind of lie implements, and what it has at hand.

use inquest_check::Cluster;
use inquest_log::notes::Body;
use inquest_log::{Batch, Commitment, Key, Message, Record};
use inquest_net::Request;
use inquest_node::Reply;
use inquest_proto::{Input, Invention, Now, Output, Role, Step};
use inquest_roster::{NodeId, Position, Signer, Time};
use inquest_rules::{Engine, Event, Program, Tuple};
use rand_chacha::ChaCha8Rng;
use roaring::RoaringTreemap;

use super::aim::Aim;
use super::{Kind, Told};

/// How many lies a node remembers having told.
pub(super) const MAX_TOLD: usize = 65_536;

/// The seams of [`Conduct`](inquest_proto::Conduct) and [`Serving`](inquest_node::Serving). Every
/// default leaves things as they are.
#[allow(unused_variables)]
pub(super) trait Story: Send {
    /// Whether to log the event that opens a step, and keep it from the engine.
    fn ignores(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        event: &Event,
    ) -> bool {
        false
    }

    /// The same for a reset, whose effects would start at `at`.
    fn ignores_reset(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        peer: NodeId,
    ) -> bool {
        false
    }

    /// Sees the events of a step that the engine has run.
    fn edit(&mut self, plot: &mut Plot, engine: &mut Engine, run: &mut Run) {}

    fn invent(&mut self, plot: &mut Plot, engine: &mut Engine) -> Vec<Invention> {
        Vec::new()
    }

    fn holds_still(&mut self, plot: &mut Plot, clock: Time) -> bool {
        false
    }

    fn accept(&mut self, plot: &mut Plot, batch: &mut Batch) {}

    fn record(&mut self, plot: &mut Plot, record: &mut Record) {}

    fn indexes(&mut self, plot: &mut Plot, record: &Record) -> bool {
        true
    }

    fn edits_notes(&mut self) -> Option<fn(&mut Body)> {
        None
    }

    fn messages(&mut self, plot: &mut Plot, to: NodeId, span: &Span, messages: &mut Vec<Message>) {}

    fn commitment(&mut self, plot: &mut Plot, commitment: &mut Commitment) {}

    /// Whether a machine gets to see the input.
    fn admits(
        &mut self,
        plot: &mut Plot,
        role: Role,
        input: &Input,
        out: &mut Vec<Output>,
    ) -> bool {
        true
    }

    fn outputs(&mut self, plot: &mut Plot, role: Role, now: Now, out: &mut Vec<Output>) {}

    fn reply(&mut self, plot: &mut Plot, request: &Request, reply: &mut Reply) {}
}

pub(super) type Span = std::ops::Range<Position>;

/// A step and its events, the first of which is at `at`.
pub(super) struct Run<'a> {
    pub step: &'a Step<'a>,
    pub at: Position,
    pub events: &'a mut Vec<Event>,
}

pub(super) struct Plot<'a> {
    pub kind: Kind,
    pub aim: &'a Aim,
    pub cluster: &'a Cluster,
    pub signer: &'a Signer,
    pub rng: &'a mut ChaCha8Rng,
    /// The log's time, next position and last close, as of the last seam in the recorder.
    pub time: Time,
    pub position: Position,
    pub closed: Time,
    pub told: &'a mut Vec<Told>,
    /// The positions of all its false records.
    pub forged: &'a mut RoaringTreemap,
}

impl Run<'_> {
    pub fn is_flush(&self) -> bool {
        matches!(self.step, Step::Flush)
    }
}

impl<'a> Plot<'a> {
    pub fn me(&self) -> NodeId {
        self.signer.node
    }

    pub fn program(&self) -> &'a Program {
        self.cluster.latest_program()
    }

    /// Whether the order covers this tuple.
    pub fn concerns(&self, tuple: &Tuple) -> bool {
        self.aim.concerns(self.program(), tuple)
    }

    /// Notes a lie about the record at `position`.
    pub fn told_at(&mut self, position: Position, tuple: &Tuple) {
        if self.kind.forges_records() {
            self.forged.insert(position);
        }
        self.note(Some(position), Some(Key::from_slice(tuple.key())));
    }

    /// Notes a lie that is about no one record.
    pub fn told(&mut self) {
        self.note(None, None);
    }

    fn note(&mut self, position: Option<Position>, key: Option<Key>) {
        if self.told.len() < MAX_TOLD {
            self.told.push(Told { kind: self.kind, time: self.time, position, key });
        }
    }
}
