//! What can be held against one node's log.

use inquest_log::{Batch, Commitment, Key, Read, Unread};
use inquest_roster::{Position, Signed};
use serde::{Deserialize, Serialize};

use super::fault::{Fault, Found};
use super::{away, index, received, state, steps, told};
use crate::{Lookup, View};

/// A statement about one log that is false of every log that a correct node writes, whatever the
/// accuser puts in its fields. Any claim also holds if testing it runs into a malformed page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// The committed tree is invalid, as this lookup shows.
    Malformed(Lookup),
    /// The record is dated before the one before it, or outside its block's time. The same goes for
    /// the start of an absence.
    Misdated { position: Position },
    /// The record is not what its own causes give.
    DoesNotFollow { position: Position },
    /// A derived or outgoing key's record is not what the rules give for the state before
    /// `before`, which must end a step or, for an outgoing key, a flush.
    Inconsistent { key: Key, before: Position },
    /// The record cites `cause` as standing, although its key had changed since.
    Superseded { position: Position, cause: Position },
    /// The record does not name the one that it supersedes, or its key changed twice in a step.
    Misreplaced { position: Position },
    /// The send names a trigger from before `flush`, an earlier flush that would have sent it.
    StaleTrigger { position: Position, flush: Position },
    /// Looking up the record's key as of `before` finds something older, or nothing.
    Unindexed { position: Position, before: Position },
    /// The index entry or snapshot copy for `key` as of `before` disagrees with the record.
    Misindexed { key: Key, before: Position },
    /// The batch record's commitment is forged or under a newer roster version than its block, or the
    /// receives after it are not its messages.
    BadBatch { position: Position },
    /// The receive belongs to no batch.
    Unbatched { position: Position },
    /// The batch record does not continue the link's previous one.
    BrokenChain { position: Position },
    /// The belief `key` stood before `before`, which must end a step, although the record there
    /// (or the head, if it ends there) is dated past the hold time of the sender's last commitment,
    /// and no absence excuses that.
    Overheld { key: Key, before: Position },
    /// The belief `key` stood before `before` although its session had ended.
    KeptAfterReset { key: Key, before: Position },
    /// The node signed `batch`, and its log has something else at `position` in that span.
    SentOtherwise { batch: Box<Batch>, position: Position },
    /// The node signed an acknowledgement that is not true of its log.
    FalseAck { commitment: Box<Signed<Commitment>> },
    /// The node signed for a position that its log had not reached by the commitment's time.
    Unreached { commitment: Box<Signed<Commitment>> },
    /// The record is a choice that no rule allows in the state before it.
    Disallowed { position: Position },
    /// As `Inconsistent`, with the rules' plain atoms reading only the keys `among` and those that
    /// the key's record cites. A correct node's record is the best of any such set of candidates.
    Outdone { key: Key, before: Position, among: Vec<Key> },
    /// The record admits that the node has lost part of its log.
    Lost { position: Position },
    /// The block names an older roster version than the one before it, with no loss in between.
    Downgraded { block: u64 },
    /// The log says that the node had long been away at the date of a commitment that it signed.
    FalseAbsence { commitment: Box<Signed<Commitment>> },
    /// The notes as of the end of `block` leave out the record at `position`, list something else
    /// there, or do not go on from those before.
    Misnoted { block: u64, position: Position },
}

impl std::hash::Hash for Claim {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write(&inquest_roster::encode(self));
    }
}

impl Claim {
    /// Whether the claim is true of the log. An error says that the pages do not tell.
    pub fn holds(&self, view: &View) -> Read<bool> {
        Ok(self.test(view)?.is_some())
    }

    /// The name that [`Fault::offence`](super::Fault::offence) has for it.
    pub fn offence(&self) -> &'static str {
        match self {
            Self::Malformed(_) => MALFORMED,
            Self::Misdated { .. } => "misdated",
            Self::DoesNotFollow { .. } => "does-not-follow",
            Self::Inconsistent { .. } | Self::Outdone { .. } => "inconsistent",
            Self::Superseded { .. } => "superseded",
            Self::Misreplaced { .. } => "misreplaced",
            Self::StaleTrigger { .. } => "stale-trigger",
            Self::Unindexed { .. } => "unindexed",
            Self::Misindexed { .. } => "misindexed",
            Self::BadBatch { .. } => "bad-batch",
            Self::Unbatched { .. } => "unbatched",
            Self::BrokenChain { .. } => "broken-chain",
            Self::Overheld { .. } => "overheld",
            Self::KeptAfterReset { .. } => "kept-after-reset",
            Self::SentOtherwise { .. } => "sent-otherwise",
            Self::FalseAck { .. } => "false-ack",
            Self::Unreached { .. } => "unreached",
            Self::Disallowed { .. } => "disallowed",
            Self::Misnoted { .. } => "misnoted",
            Self::Lost { .. } => "lost-log",
            Self::Downgraded { .. } => "downgraded",
            Self::FalseAbsence { .. } => "false-absence",
        }
    }

    /// The accused's own statement that it holds against the log, if any.
    pub(super) fn commitment(&self) -> Option<&Signed<Commitment>> {
        match self {
            Self::SentOtherwise { batch, .. } => Some(&batch.commitment),
            Self::FalseAck { commitment }
            | Self::Unreached { commitment }
            | Self::FalseAbsence { commitment } => Some(commitment),
            _ => None,
        }
    }

    pub(super) fn test(&self, view: &View) -> Read<Option<Fault>> {
        let (offence, finding) = match self.find(view) {
            Err(Unread::Malformed(flaw)) => (MALFORMED, Some(index::malformed(flaw))),
            finding => (self.offence(), finding?),
        };
        Ok(finding.map(|finding| finding.against(view.cluster, view.node(), offence)))
    }

    fn find(&self, view: &View) -> Found {
        let lowered = match *self {
            Self::DoesNotFollow { position } | Self::Superseded { position, .. } => {
                view.lowered_to(position)
            }
            _ => None,
        };
        let view = lowered.as_ref().unwrap_or(view);
        match self {
            Self::Malformed(lookup) => lookup.run(view).map(|()| None),
            Self::Misdated { position } => steps::misdated(view, *position),
            Self::DoesNotFollow { position } => steps::does_not_follow(view, *position),
            Self::Inconsistent { key, before } => state::inconsistent(view, key, *before, None),
            Self::Outdone { key, before, among } => {
                state::inconsistent(view, key, *before, Some(among))
            }
            Self::Superseded { position, cause } => state::superseded(view, *position, *cause),
            Self::Misreplaced { position } => state::misreplaced(view, *position),
            Self::StaleTrigger { position, flush } => steps::stale_trigger(view, *position, *flush),
            Self::Unindexed { position, before } => index::unindexed(view, *position, *before),
            Self::Misindexed { key, before } => index::misindexed(view, key, *before),
            Self::BadBatch { position } => received::bad_batch(view, *position),
            Self::Unbatched { position } => received::unbatched(view, *position),
            Self::BrokenChain { position } => received::broken_chain(view, *position),
            Self::Overheld { key, before } => received::overheld(view, key, *before),
            Self::KeptAfterReset { key, before } => received::kept_after_reset(view, key, *before),
            Self::SentOtherwise { batch, position } => told::sent_otherwise(view, batch, *position),
            Self::FalseAck { commitment } => told::false_ack(view, commitment),
            Self::Unreached { commitment } => told::unreached(view, commitment),
            Self::Disallowed { position } => state::disallowed(view, *position),
            Self::Misnoted { block, position } => index::misnoted(view, *block, *position),
            Self::Lost { position } => index::lost(view, *position),
            Self::Downgraded { block } => steps::downgraded(view, *block),
            Self::FalseAbsence { commitment } => away::false_absence(view, commitment),
        }
    }
}

const MALFORMED: &str = "malformed";

/// The first of `claims` that holds.
pub fn first_that_holds(
    view: &View,
    claims: impl IntoIterator<Item = Claim>,
) -> Read<Option<Claim>> {
    for claim in claims {
        if claim.holds(view)? {
            return Ok(Some(claim));
        }
    }
    Ok(None)
}
