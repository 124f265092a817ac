#![allow(unused_variables, dead_code, clippy::todo)]
use std::sync::Arc;

use inquest_check::seal::{Certified, Header, Row, Seal, Vote};
use inquest_log::{Extension, Head};
use inquest_roster::{NodeId, Rosters, Signed, Signer, Time};

use crate::Message;

/// Both of the machine's clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Never steps.
    pub steady: Time,
    /// May be wrong, and may step.
    pub wall: Time,
}

/// What a notary has saved: the last [`Save::Base`], and each [`Save::Append`] since.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    pub base: Option<Vec<u8>>,
    pub appended: Vec<Vec<u8>>,
}

#[derive(Clone, Debug)]
pub enum Save {
    /// Replace the base atomically, then empty the journal. Stale entries that survive are harmless.
    Base(Vec<u8>),
    Append(Vec<u8>),
}

/// Make `saves` durable, in order, BEFORE anything in `sends` leaves. If that fails, drop the sends
/// and the notary, and start a new one from what is saved.
#[derive(Debug, Default)]
pub struct NotaryOutput {
    pub saves: Vec<Save>,
    /// Some are to this node's own reporter.
    pub sends: Vec<(NodeId, Message)>,
    /// Two votes of one notary that conflict.
    pub double_votes: Vec<[Signed<Vote>; 2]>,
}

pub struct Notary;
impl Notary {
    /// The signer's incarnation must be fresh and random; it need not be the recorder's.
    pub fn new(signer: Signer, rosters: Rosters, saved: Saved, now: Now) -> Self {
        todo!()
    }
    pub fn receive(&mut self, now: Now, from: NodeId, message: Message, out: &mut NotaryOutput) {
        todo!()
    }
    pub fn tick(&mut self, now: Now, out: &mut NotaryOutput) {
        todo!()
    }
    pub fn next_deadline(&self) -> Option<Time> {
        todo!()
    }
    pub fn set_rosters(&mut self, rosters: Rosters) {
        todo!()
    }
    /// None unless this node has a seat.
    pub fn latest(&self) -> Option<&Arc<Seal>> {
        todo!()
    }
}

#[derive(Debug)]
pub enum ReporterOutput {
    /// May be to this node's own notary.
    Send(NodeId, Message),
    /// This node's row in a certified seal later than any before, or the proof that it has none.
    /// Comes with every seal until the reported incarnation is sealed, then every 1 to 3 s.
    Sealed { header: Header, row: Option<Row> },
    /// Answers [`Reporter::fetch_seal`].
    Seal(Certified),
}

pub struct Reporter;
impl Reporter {
    /// The signer's incarnation must be fresh and random; it need not be the recorder's.
    pub fn new(signer: Signer, rosters: Rosters) -> Self {
        todo!()
    }
    /// Offers a head that its witnesses hold. `extension` must prove it against the last `Sealed`
    /// row; rebase it on each one.
    pub fn report(
        &mut self,
        now: Time,
        head: Signed<Head>,
        extension: Extension,
        holders: Vec<NodeId>,
        out: &mut Vec<ReporterOutput>,
    ) {
        todo!()
    }
    /// Asks notaries, until one gives it, for a whole seal at least as new as the last `Sealed`.
    pub fn fetch_seal(&mut self, now: Time, out: &mut Vec<ReporterOutput>) {
        todo!()
    }
    pub fn receive(
        &mut self,
        now: Time,
        from: NodeId,
        message: Message,
        out: &mut Vec<ReporterOutput>,
    ) {
        todo!()
    }
    pub fn tick(&mut self, now: Time, out: &mut Vec<ReporterOutput>) {
        todo!()
    }
    pub fn next_deadline(&self) -> Option<Time> {
        todo!()
    }
    pub fn set_rosters(&mut self, rosters: Rosters) {
        todo!()
    }
}
