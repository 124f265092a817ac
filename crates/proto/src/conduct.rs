//! The seams through which the lab makes a node lie. Production code uses [`Honest`].

use inquest_check::Cluster;
use inquest_log::{Batch, Commitment, Message, Record};
use inquest_roster::{NodeId, Position, Signer, Time};
use inquest_rules::{Engine, Event, Refused, Tuple};

use crate::{Input, Now, Output, Role};

/// Every default is what a correct node does. All of a node's machines share one conduct.
#[allow(unused_variables)]
pub trait Conduct: Send + Sync {
    /// Runs one step, and appends the events to log to `out`, which starts empty; the first gets
    /// position `at`. A liar that alters them keeps `engine` in line with its story, for example
    /// by running the step on a clone and calling `restore` with what it logs.
    fn step(
        &self,
        scene: &Scene,
        engine: &mut Engine,
        at: Position,
        step: &Step,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        step.run(engine, at, out)
    }

    /// Things to log although nothing calls for them. Asked at each tick, and so at each block.
    fn invent(&self, scene: &Scene, engine: &mut Engine) -> Vec<Invention> {
        Vec::new()
    }

    /// Whether to skip a tick, and log nothing until the next. `clock` is the cluster's time.
    fn holds_still(&self, scene: &Scene, clock: Time) -> bool {
        false
    }

    /// Sees a batch that has passed every check. Its messages are logged and its span is
    /// acknowledged as they are left here.
    fn accept(&self, scene: &Scene, batch: &mut Batch) {}

    /// Sees a record before the journal and the packer do.
    fn record(&self, scene: &Scene, record: &mut Record) {}

    /// Whether lookups and snapshots will know of a record.
    fn indexes(&self, scene: &Scene, record: &Record) -> bool {
        true
    }

    /// What `indexes` said of a record that a restart finds in the journal.
    fn indexed(&self, record: &Record) -> bool {
        true
    }

    /// What changes the next block's page of notes, if it has one.
    fn edits_notes(&self, scene: &Scene) -> Option<fn(&mut inquest_log::notes::Body)> {
        None
    }

    /// Sees the messages of a span before they are counted and hashed. `span` is `from..until`.
    fn messages(&self, scene: &Scene, to: NodeId, span: &Span, messages: &mut Vec<Message>) {}

    /// Sees a commitment before it is signed.
    fn commitment(&self, scene: &Scene, commitment: &mut Commitment) {}

    /// Sees an input before a machine does. `None` discards it.
    fn input(&self, role: Role, now: Now, input: Input, out: &mut Vec<Output>) -> Option<Input> {
        Some(input)
    }

    /// Sees what a machine put out for one input.
    fn outputs(&self, role: Role, now: Now, out: &mut Vec<Output>) {}
}

type Span = std::ops::Range<Position>;

pub struct Honest;

impl Conduct for Honest {}

/// Where and when a seam is reached.
pub struct Scene<'a> {
    pub cluster: &'a Cluster,
    /// The node's key, number and incarnation.
    pub signer: &'a Signer,
    /// Log time.
    pub time: Time,
    /// When the last block closed.
    pub closed: Time,
    /// The position of the next record.
    pub position: Position,
}

/// What the engine is asked to do. A `Reset`, `Flush` or `Upgrade` record lies at `at - 1`.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    Input { tuple: &'a Tuple, present: bool },
    Choice { tuple: &'a Tuple, present: bool },
    KeptChoice(&'a Tuple),
    Receive(&'a Message),
    Reset { peer: NodeId },
    Flush,
    Upgrade(&'a std::sync::Arc<inquest_rules::Program>),
}

impl Step<'_> {
    /// Runs the step as the rules have it.
    pub fn run(
        &self,
        engine: &mut Engine,
        at: Position,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        let opener = at.saturating_sub(1);
        match *self {
            Self::Input { tuple, present } => engine.input(at, tuple.clone(), present, out)?,
            Self::Choice { tuple, present } => engine.choose(at, tuple.clone(), present, out)?,
            Self::KeptChoice(tuple) => engine.keep_choice(at, tuple.clone(), out)?,
            Self::Receive(Message { tuple, present, sent_at }) => {
                engine.receive(at, tuple.clone(), *present, *sent_at, out);
            }
            Self::Reset { peer } => engine.reset(at, peer, opener, out),
            Self::Flush => engine.flush(at, out),
            Self::Upgrade(program) => engine.upgrade(at, program.clone(), opener, out),
        }
        Ok(())
    }
}

pub enum Invention {
    /// An input or choice that nobody gave.
    Write { tuple: Tuple, present: bool },
    /// A receive outside any batch.
    Receive(Message),
    /// A batch to log with its receives, unchecked. The link's cursor stays where it is.
    Batch(Box<Batch>),
    /// A flush, whether or not sends are pending.
    Flush,
    /// A session to this peer, if there is none, and a span of it, even an empty one.
    Span { to: NodeId },
}
