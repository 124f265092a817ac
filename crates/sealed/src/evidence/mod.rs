//! Accusations as data: what convinces a checker that has only the roster.
//!
//! Evidence always ends in the accused's own signature. Most of it is a [`Claim`], the accused's
//! signed head, and the pages that testing the claim reads. Silence is never evidence.

mod away;
mod claim;
mod fault;
mod index;
mod kept;
mod known;
mod narrow;
mod pairs;
mod received;
mod reply;
mod state;
mod statements;
mod steps;
mod told;
mod words;

use std::collections::HashSet;
use std::sync::{Arc, Mutex, PoisonError};

use inquest_log::{
    Commitment, Head, Log, Packed, Page, PageId, PageRef, PageSet, Pages, Read, Touched, Unread,
};
use inquest_roster::{Forged, Hash, NodeId, Position, Signed, Time};
use serde::{Deserialize, Serialize};

pub use self::claim::first_that_holds;
use crate::seal::Vote;
use crate::{Cluster, View};
pub use away::absences_covering;
pub use claim::Claim;
pub use fault::{Fault, FaultKind};
pub use kept::{Kept, KeptHeads};
pub use known::KnownLie;
pub use statements::{Damaged, LostSpan, Served};
pub use steps::is_upgrade;

/// The most memory that the pages of one piece of evidence may take once unpacked.
const MAX_UNPACKED_BYTES: usize = 256 << 20;
/// Evidence with more pages than this is worth narrowing.
const FEW_PAGES: usize = 32;

/// An accusation. It means nothing until [`Evidence::verify`] passes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Evidence {
    /// `claim` holds of the log under `head`, read with this [`View::floor`].
    Log {
        head: Signed<Head>,
        claim: Claim,
        floor: Position,
        #[serde(with = "inquest_log::parcel")]
        pages: Vec<Packed>,
    },
    /// Two heads that no one log has.
    TwoHeads(Box<[Signed<Head>; 2]>),
    /// Two commitments that no one log gives.
    TwoCommitments(Box<[Signed<Commitment>; 2]>),
    /// A notary's votes for two seals at one height, round and phase.
    TwoVotes(Box<[Signed<Vote>; 2]>),
    /// The owner served other content for a page than the one that `path` leads to from `head`.
    FalseReply {
        head: Signed<Head>,
        served: Box<Signed<Served>>,
        listed: Vec<(PageId, Hash)>,
        path: Vec<Packed>,
    },
    /// The owner says that it cannot read a page of its log.
    Damage(Signed<Damaged>),
    /// The owner says that a span of its log lacks writes.
    LostSpan(Signed<LostSpan>),
    /// Heads that the owner's log had before a rollback. They prove no fault, and only [`KnownLie`] takes them.
    Kept(Box<Kept>),
}

/// Why evidence proves nothing.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Unproven {
    #[error("a statement in it is forged: {0}")]
    Forged(Forged),
    #[error("it was signed under roster version {0}, which this roster lacks")]
    OldRoster(u32),
    #[error("its pages do not settle the claim: {0}")]
    Unread(#[from] Unread),
    #[error("what it claims is not true of the statements in it")]
    False,
}

impl From<Forged> for Unproven {
    fn from(forged: Forged) -> Self {
        match forged {
            Forged::UnknownVersion(version) => Self::OldRoster(version),
            _ => Self::Forged(forged),
        }
    }
}

impl Unproven {
    fn unless(true_of_it: bool) -> Result<(), Self> {
        if true_of_it { Ok(()) } else { Err(Self::False) }
    }
}

impl Evidence {
    /// Tests `claim` on the log under `head`, and keeps the pages that this read. `None` if the
    /// claim is false.
    pub fn prove(
        cluster: &Cluster,
        head: &Signed<Head>,
        pages: &dyn Pages,
        claim: Claim,
    ) -> Read<Option<Self>> {
        Self::prove_in(&View::new(cluster, head, pages), claim)
    }

    /// As [`Evidence::prove`], reading old causes from snapshots just as `view` does.
    pub fn prove_in(view: &View, claim: Claim) -> Read<Option<Self>> {
        let (head, floor) = (view.head, view.floor);
        let test = |claim: Claim| {
            let touched = Touched::new(view.pages);
            let holds = claim.holds(&View { floor, ..View::new(view.cluster, head, &touched) })?;
            Read::Ok(holds.then(|| (claim, touched.packed())))
        };
        let Some(mut proof) = test(claim)? else { return Ok(None) };
        if proof.1.len() > FEW_PAGES
            && let Some(narrower) = narrow::narrowed(view, &proof.0)
            && let Ok(Some(shorter)) = test(narrower)
            && shorter.1.len() < proof.1.len()
        {
            proof = shorter;
        }
        let (claim, pages) = proof;
        Ok(Some(Self::Log { head: head.clone(), claim, floor, pages }))
    }

    /// Evidence from an owner's reply, which listed other content for `wrong`. `pages` must hold
    /// the true pages above it, as it does after a lookup that ended in [`Unread::Wrong`].
    pub fn false_reply(
        head: &Signed<Head>,
        served: &Signed<Served>,
        listed: &[(PageId, Hash)],
        pages: &dyn Pages,
        wrong: &PageRef,
    ) -> Option<Self> {
        let path = reply::path_to(&head.body, pages, wrong)?;
        let served = Box::new(served.clone());
        Some(Self::FalseReply { head: head.clone(), served, listed: listed.to_vec(), path })
    }

    /// Whom it accuses, whether or not it is true.
    pub fn accused(&self) -> NodeId {
        match self {
            Self::Log { head, .. } | Self::FalseReply { head, .. } => head.signer,
            Self::TwoHeads(heads) => heads[0].signer,
            Self::TwoCommitments(commitments) => commitments[0].signer,
            Self::TwoVotes(votes) => votes[0].signer,
            Self::Damage(damaged) => damaged.signer,
            Self::LostSpan(span) => span.signer,
            Self::Kept(kept) => kept.heads.body.owner,
        }
    }

    /// What it says is missing, whether or not it is genuine.
    pub fn lost_span(&self) -> Option<LostSpan> {
        if let Self::LostSpan(span) = self { Some(span.body) } else { None }
    }

    /// The same for a loss that the log itself admits. Call it only on evidence that has been verified.
    pub fn logged_loss(&self) -> Option<LostSpan> {
        let Self::Log { head, claim: Claim::Lost { position }, pages, .. } = self else {
            return None;
        };
        let pages = Metered::new(pages);
        let log = Log::new(&head.body, &pages);
        let block = log.block_at(*position).ok()?;
        let is_total = log.loss_before(block.closed).ok()? == Some(block.opened);
        Some(LostSpan { from: if is_total { Time(0) } else { block.opened }, until: block.closed })
    }

    pub fn kept(&self) -> Option<&Kept> {
        if let Self::Kept(kept) = self { Some(kept) } else { None }
    }

    /// The roster version that lists the key under which the accused signed, or the older key
    /// if there are two.
    pub fn roster_version(&self) -> u32 {
        match self {
            Self::Log { head, claim, .. } => {
                let other = claim.commitment().map(|commitment| commitment.roster_version);
                other.unwrap_or(u32::MAX).min(head.roster_version)
            }
            Self::FalseReply { head, served, .. } => head.roster_version.min(served.roster_version),
            Self::TwoHeads(heads) => older(heads),
            Self::TwoCommitments(commitments) => older(commitments),
            Self::TwoVotes(votes) => older(votes),
            Self::Damage(damaged) => damaged.roster_version,
            Self::LostSpan(span) => span.roster_version,
            Self::Kept(kept) => kept.heads.roster_version,
        }
    }

    /// Whether the accused no longer has the key that it is signed with, so that a thief may.
    pub fn is_under_former_key(&self, cluster: &Cluster) -> bool {
        if let Some(kept) = self.kept() {
            return kept.is_under_former_key(cluster);
        }
        cluster.key_changed(self.accused(), self.roster_version(), cluster.roster().version)
    }

    /// Whether it no longer bears on answers. A new key does not bring lost writes back, so their span does.
    pub fn has_lapsed(&self, cluster: &Cluster) -> bool {
        self.lost_span().is_none() && self.is_under_former_key(cluster)
    }

    /// Whether the blocks that it cites say that they were written under a key that the head's has
    /// replaced. A readmitted machine signs heads over the lies of the one before it.
    pub fn is_inherited(&self, cluster: &Cluster) -> bool {
        let Self::Log { head, pages, .. } = self else { return false };
        let numbers: HashSet<_> = pages.iter().map(|page| page.id.block).collect();
        let pages = Metered::new(pages);
        let log = Log::new(&head.body, &pages);
        let blocks = numbers.into_iter().filter_map(|number| log.block(number).ok());
        let newest = blocks.map(|block| block.roster_version).max();
        newest.is_some_and(|newest| cluster.key_changed(head.signer, newest, head.roster_version))
    }

    /// Checks the evidence with nothing but the roster.
    pub fn verify(&self, cluster: &Cluster) -> Result<Fault, Unproven> {
        let (offence, finding) = match self {
            Self::Log { head, claim, floor, pages } => {
                head.verify(cluster.rosters())?;
                let pages = Metered::new(pages);
                let view = View { floor: *floor, ..View::new(cluster, head, &pages) };
                return claim.test(&view)?.ok_or(Unproven::False);
            }
            Self::TwoHeads(heads) => ("two-heads", pairs::heads(cluster, heads)?),
            Self::TwoCommitments(both) => ("two-commitments", pairs::commitments(cluster, both)?),
            Self::TwoVotes(votes) => ("two-votes", pairs::votes(cluster, votes)?),
            Self::FalseReply { head, served, listed, path } => {
                ("false-reply", reply::false_reply(cluster, head, served, listed, path)?)
            }
            Self::Damage(damaged) => ("damage", reply::damage(cluster, damaged)?),
            Self::LostSpan(span) => {
                span.verify(cluster.rosters())?;
                ("lost-span", span.body.finding())
            }
            Self::Kept(_) => return Err(Unproven::False),
        };
        let mut fault = finding.against(cluster, self.accused(), offence);
        if self.is_under_former_key(cluster) {
            fault.summary += ", under a key that has since been replaced";
        }
        Ok(fault)
    }
}

fn older<T>([one, other]: &[Signed<T>; 2]) -> u32 {
    one.roster_version.min(other.roster_version)
}

/// The pages of one piece of evidence, of which a checker unpacks only so much.
struct Metered {
    /// Keeps each piece of a bundle, so that none is decoded twice.
    pages: Touched<PageSet>,
    read: Mutex<(HashSet<PageId>, usize)>,
}

impl Metered {
    fn new(pages: &[Packed]) -> Self {
        Self { pages: Touched::new(pages.iter().cloned().collect()), read: Mutex::default() }
    }
}

impl Pages for Metered {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let page = self.pages.page(reference)?;
        let (seen, weight) = &mut *self.read.lock().unwrap_or_else(PoisonError::into_inner);
        if seen.insert(reference.id) {
            *weight += page.weight();
        }
        if *weight > MAX_UNPACKED_BYTES { Err(Unread::TooLarge) } else { Ok(page) }
    }
}
