//! Replays a log as it grows, and turns what a correct node would not have logged into evidence.
//!
//! The replay only suspects. Each suspicion is a [`Claim`], tested on the log just as a third party
//! will test it, so a mistake here can miss a lie but cannot accuse a correct node.

mod diagnose;
pub(crate) mod inheritance;
mod links;
mod replay;

use std::collections::BTreeSet;

use inquest_check::{Claim, Cluster, Evidence, Lookup, View};
use inquest_log::{Head, Opened, Pages, Read, Unread};
use inquest_roster::{NodeId, PublicKey, Signed};

use replay::Replay;

/// How many missed blocks are replayed before the auditor prefers to start from a snapshot.
const MAX_CATCH_UP_BLOCKS: u64 = 64;
/// How many claims are tested for one departure from the replay.
const MAX_CLAIMS_PER_DEPARTURE: usize = 4_096;
/// How many for one block, which bounds what a liar can make its witness do. Past that, a
/// departure gets only its likeliest claims, so harmless ones cannot hide a later lie.
const MAX_CLAIMS_PER_BLOCK: usize = 1 << 16;
const LIKELIEST_CLAIMS: usize = 3;
/// How many for one block in all, once the owner is a proven liar.
const MAX_CLAIMS_ONCE_PROVEN: usize = 64;

/// The replay of one log.
pub struct Auditor {
    owner: NodeId,
    /// The state after the last block, with the head that the log had then.
    replay: Option<(Replay, Head)>,
    /// The offences that were proven under `key`.
    proven: BTreeSet<&'static str>,
    key: Option<PublicKey>,
    /// That of the last head.
    roster_version: u32,
    unexplained: u64,
    max_bytes: usize,
    is_outgrown: bool,
}

impl Auditor {
    /// An auditor with no state. It takes that from the last snapshot before the first block
    /// that it is given.
    pub fn new(owner: NodeId) -> Self {
        Self {
            owner,
            replay: None,
            proven: BTreeSet::new(),
            key: None,
            roster_version: u32::MAX,
            unexplained: 0,
            max_bytes: usize::MAX,
            is_outgrown: false,
        }
    }

    /// A replay whose engine or index outgrows `max_bytes` then ends.
    pub(crate) fn with_limit(self, max_bytes: usize) -> Self {
        Self { max_bytes, ..self }
    }

    /// Whether that happened in the last block.
    pub(crate) fn is_outgrown(&self) -> bool {
        self.is_outgrown
    }

    /// Whether it has proven a lie, and has no state to go on from.
    pub(crate) fn has_lost_track_of_liar(&self) -> bool {
        self.replay.is_none() && self.has_proven_lie()
    }

    /// Roughly the bytes of memory that it holds.
    pub(crate) fn weight(&self) -> usize {
        self.replay.as_ref().map_or(0, |(replay, _)| replay.weight())
    }

    /// Gives that memory back. The next block starts from a snapshot.
    pub(crate) fn forget(&mut self) {
        (self.replay, self.is_outgrown) = (None, false);
    }

    /// How many times the log departed from the replay in a way that no claim could prove, before
    /// any lie was proven. A correct node never does.
    pub fn unexplained(&self) -> u64 {
        self.unexplained
    }

    /// Audits a block. `head` covers it, and `pages` hold it and what is kept of earlier blocks.
    ///
    /// If the block does not follow the last one audited (a gap, a rollback, an earlier error),
    /// the auditor first catches up from `pages`. It returns verified evidence, and each kind of
    /// offence only once for each key of the owner.
    pub(crate) fn block(
        &mut self,
        cluster: &Cluster,
        head: &Signed<Head>,
        pages: &dyn Pages,
        block: &Opened,
    ) -> Read<Vec<Evidence>> {
        let (mut view, mut found) = (View::new(cluster, head, pages), Vec::new());
        let roster = cluster.rosters().version(head.roster_version);
        let key = roster.and_then(|roster| Some(roster.member(self.owner)?.key));
        if std::mem::replace(&mut self.key, key) != key {
            self.proven.clear();
        }
        let earlier = std::mem::replace(&mut self.roster_version, head.roster_version);
        if cluster.rosters().readmits(self.owner, earlier, head.roster_version) {
            // The new machine goes on from the last snapshot, which may differ from the records before it.
            self.forget();
        }
        let number = block.info.number;
        let resumes = self.replay.as_ref().and_then(|(_, after)| {
            let missed = after.blocks..number;
            let near = (1..=MAX_CATCH_UP_BLOCKS).contains(&number.saturating_sub(after.blocks));
            near.then_some(missed)
        });
        for missed in resumes.into_iter().flatten() {
            let audited =
                view.log.open(missed).and_then(|it| self.next(&mut view, &it, &mut found));
            if audited.is_err() {
                break;
            }
        }
        let outcome = self.next(&mut view, block, &mut found);
        if outcome.is_err() {
            let view = View::new(cluster, head, block.pages());
            found.extend(flaw(&view, number, self.max_bytes).ok().flatten());
        }
        if found.is_empty() { outcome.map(|()| found) } else { Ok(found) }
    }

    /// Reads and audits the block `number`.
    pub fn read_block(
        &mut self,
        cluster: &Cluster,
        head: &Signed<Head>,
        pages: &dyn Pages,
        number: u64,
    ) -> Read<Vec<Evidence>> {
        let view = View::new(cluster, head, pages);
        match view.log.open(number) {
            Err(unread @ Unread::Malformed(_)) => {
                Ok(vec![flaw(&view, number, self.max_bytes)?.ok_or(unread)?])
            }
            block => self.block(cluster, head, pages, &block?),
        }
    }

    fn has_proven_lie(&self) -> bool {
        let loss = Claim::Lost { position: 0 }.offence();
        self.proven.iter().any(|&offence| offence != loss)
    }

    fn next(&mut self, view: &mut View, block: &Opened, found: &mut Vec<Evidence>) -> Read<()> {
        view.floor = block.info.positions.start;
        if view.cluster.program(block.info.roster_version).is_none() {
            let claim = Claim::Malformed(Lookup::Rules { position: view.floor });
            Prover::new(view, self, found).try_claims([claim]);
            return Err(Unread::Unsealed);
        }
        let replay = match self.replay.take() {
            Some((replay, after)) if block.follows(&after) => Ok(replay),
            _ => Replay::before(view, &block.info, self.max_bytes),
        };
        self.is_outgrown = matches!(replay, Err(Unread::TooLarge));
        let mut replay = replay?;
        // The block before may have expired.
        let is_downgrade = block.info.origin < block.info.positions.start
            && block.info.roster_version < view.cluster.roster().version
            && view
                .log
                .block(block.info.number.saturating_sub(1))
                .is_ok_and(|it| it.roster_version > block.info.roster_version);
        let mut prover = Prover::new(view, self, found);
        if is_downgrade {
            prover.try_claims([Claim::Downgraded { block: block.info.number }]);
        }
        let (outcome, unread) = (replay.block(block, &mut prover), prover.unread);
        self.is_outgrown = outcome == Err(Unread::TooLarge) && !replay.is_astray();
        outcome.and(unread.map_or(Ok(()), Err))?;
        let blocks = block.info.number + 1;
        let latest = view.head.body;
        let after = if latest.blocks == blocks { latest } else { view.log.head_at(blocks)? };
        self.replay = Some((replay, after));
        Ok(())
    }
}

/// Evidence that a page of the block is malformed, if one is. Wrong pages prove nothing, but a head
/// that commits to an invalid tree convicts its signer.
pub(crate) fn flaw(view: &View, number: u64, max_bytes: usize) -> Read<Option<Evidence>> {
    let Some(probe) = view.log.find_flaw(number, max_bytes)? else { return Ok(None) };
    Evidence::prove_in(view, Claim::Malformed(Lookup::Page(probe)))
}

/// Where the suspicions about one block are tested.
struct Prover<'a> {
    view: &'a View<'a>,
    auditor: &'a mut Auditor,
    found: &'a mut Vec<Evidence>,
    tested: usize,
    /// A page that was missing or wrong, and without which a departure could not be proven.
    unread: Option<Unread>,
}

impl<'a> Prover<'a> {
    fn new(view: &'a View<'a>, auditor: &'a mut Auditor, found: &'a mut Vec<Evidence>) -> Self {
        Self { view, auditor, found, tested: 0, unread: None }
    }

    /// Takes the claims that could explain one departure, likeliest first, until one holds.
    fn try_claims(&mut self, claims: impl IntoIterator<Item = Claim>) {
        let is_liar = self.auditor.has_proven_lie();
        let limit = match is_liar {
            true => MAX_CLAIMS_ONCE_PROVEN.saturating_sub(self.tested),
            false if self.tested < MAX_CLAIMS_PER_BLOCK => MAX_CLAIMS_PER_DEPARTURE,
            false => LIKELIEST_CLAIMS,
        };
        let mut unread = None;
        for claim in claims.into_iter().take(limit) {
            self.tested += 1;
            match self.prove(claim) {
                Ok(true) => return,
                Err(error @ (Unread::Missing(_) | Unread::Wrong(_))) => unread = Some(error),
                _ => {}
            }
        }
        if !is_liar {
            self.auditor.unexplained += 1;
            self.unread = self.unread.or(unread);
        }
    }

    /// For claims that are mostly false of a correct log too, and so explain no departure.
    fn first_that_holds(&self, claims: impl Iterator<Item = Claim>) -> Option<Claim> {
        let limit = if self.auditor.has_proven_lie() {
            MAX_CLAIMS_ONCE_PROVEN
        } else {
            MAX_CLAIMS_PER_BLOCK
        };
        claims.take(limit).find(|claim| claim.holds(self.view) == Ok(true))
    }

    /// Whether the claim holds, and there is evidence of its kind of offence.
    fn prove(&mut self, claim: Claim) -> Read<bool> {
        let offence = claim.offence();
        if !claim.holds(self.view)? {
            return Ok(false);
        }
        if !self.auditor.proven.contains(offence) {
            let evidence = Evidence::prove_in(self.view, claim)?;
            let evidence = evidence.filter(|it| it.verify(self.view.cluster).is_ok());
            self.auditor.proven.extend(evidence.is_some().then_some(offence));
            self.found.extend(evidence);
        }
        Ok(self.auditor.proven.contains(offence))
    }
}
