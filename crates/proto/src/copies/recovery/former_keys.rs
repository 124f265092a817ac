//! Tails under a key that the node no longer has, which a thief of that key may have made up.
//!
//! Once the new key is sealed, the node's row has all that was confirmed under the old one, unless the
//! notaries have gone back. Any node that saw a lost seal proves that, and the proof reaches all.
//! If its signers have new keys too, it takes the word of more nodes than may lie. With fewer, an
//! operator must decide. So too in the first roster format: release 0.2.0 may have written the tail, and
//! it confirmed writes before they were sealed.

use inquest_log::Head;
use inquest_roster::{Format, Member, NodeId, Rosters, Signed, Standing, Time};

use super::Recovery;

/// A witness that starts with the node needs a seal to see a rollback, and the next to pass it on.
const PROOF_WAIT_MS: u64 = 4_000;

#[derive(Default)]
pub(super) struct FormerKeys {
    /// The disk has all that the node signed with a key that this roster version no longer lists.
    whole_before: u32,
    /// The version whose notaries sign the next seal.
    sealed_version: Option<u32>,
    /// The time of the latest seal that is proven lost.
    lost_seal: Option<Time>,
    /// Likewise by a proof that is not believed.
    doubted_seal: Option<Time>,
    waits_since: Option<Time>,
}

/// Whether the node was ever quarantined with the key that signed `head`.
pub(crate) fn was_quarantined(rosters: &Rosters, head: &Signed<Head>) -> bool {
    let member = |version| rosters.version(version)?.member(head.signer);
    let key = member(head.roster_version).map(|it| it.key);
    let listings = (head.roster_version..).map_while(member);
    listings.take_while(|it| Some(it.key) == key).any(|it| it.standing == Standing::Quarantined)
}

impl Recovery {
    /// The node was recording on this disk when roster `version` replaced its key. Call this first.
    pub fn lost_key_at(&mut self, version: u32) {
        self.former_keys.whole_before = version;
    }

    /// The next [seal](Recovery::sealed) has put this roster version in office.
    pub fn sealed_under(&mut self, version: u32) {
        self.former_keys.sealed_version = Some(version);
    }

    /// The seal of `time` is proven lost.
    pub fn lost_seal(&mut self, time: Time) {
        let had_doubt = self.tails.values().flatten().any(|tail| self.is_in_doubt(tail));
        self.former_keys.lost_seal = Some(time);
        if had_doubt {
            (self.descent, self.claim) = (None, None);
        }
    }

    /// The seal of `time` is lost, unless former notaries have made it up.
    pub fn doubted_seal(&mut self, time: Time) {
        self.former_keys.doubted_seal = Some(time);
    }

    /// Those whose tails would be taken if a rollback were proven.
    pub fn keepers_in_doubt(&self) -> impl Iterator<Item = NodeId> {
        self.tails_in_doubt().map(|(node, _)| node)
    }

    fn tails_in_doubt(&self) -> impl Iterator<Item = (NodeId, &Signed<Head>)> {
        let head = self.claim.as_ref().map(|claim| claim.resume.head);
        let is_longer =
            move |tail: &Signed<Head>| head.is_some_and(|it| tail.body.blocks > it.blocks);
        let tails = self.tails.iter().filter_map(|(&node, tail)| Some((node, tail.as_ref()?)));
        tails.filter(move |(_, it)| is_longer(it) && self.is_in_doubt(it))
    }

    /// Whether a tail beyond the claimed `head` may have been sealed, by a proof that is not believed,
    /// or confirmed without a seal.
    pub(super) fn may_cut_doubted(&self, head: &Head) -> bool {
        self.tails_in_doubt().any(|(_, tail)| {
            self.former_keys.doubted_seal > Some(head.closed)
                || self.rosters.format_at(tail.roster_version) == Some(Format::First)
        })
    }

    pub(super) fn lost_seal_time(&self) -> Option<Time> {
        self.former_keys.lost_seal
    }

    pub(super) fn is_suspect(&self, tail: &Signed<Head>) -> bool {
        self.is_ruled_out(tail) || self.is_in_doubt(tail)
    }

    /// Whether the node would leave out a tail that may yet turn out to have been sealed.
    pub(super) fn awaits_proof_of_rollback(&mut self, now: Time) -> bool {
        let Some(claim) = &self.claim else { return false };
        let tails = self.tails.values().flatten();
        let longer = tails.filter(|tail| tail.body.blocks > claim.resume.head.blocks);
        let tail = longer.filter(|it| self.is_in_doubt(it)).max_by_key(|it| it.roster_version);
        if tail.is_none() && !self.has_open_tail(&claim.resume.head) {
            return false;
        }
        let is_final = |version| {
            tail.is_none_or(|it| version > it.roster_version && self.is_replaced(it, version))
        };
        !self.former_keys.sealed_version.is_none_or(is_final)
            || now.ms_since(*self.former_keys.waits_since.get_or_insert(now)) < PROOF_WAIT_MS
    }

    /// Whether only a rollback that nobody has proven could have kept it out of the seal.
    fn is_in_doubt(&self, tail: &Signed<Head>) -> bool {
        let row = self.sealed.as_ref().filter(|it| it.head.blocks > 0 && !it.has_lapsed);
        self.is_replaced(tail, self.rosters.latest().version)
            && !self.is_ruled_out(tail)
            && row.is_some_and(|row| self.former_keys.lost_seal <= Some(row.head.closed))
    }

    /// Whether its key was quarantined, or this disk has all that the node signed with it.
    fn is_ruled_out(&self, tail: &Signed<Head>) -> bool {
        let whole_before = self.former_keys.whole_before;
        let was_quarantined = was_quarantined(&self.rosters, tail);
        let is_beyond_disk = tail.roster_version < whole_before
            && self.is_replaced(tail, whole_before)
            && !self
                .store
                .has_lost_from(self.sealed.as_ref().map_or(0, |sealed| sealed.head.blocks));
        self.is_replaced(tail, self.rosters.latest().version) && (was_quarantined || is_beyond_disk)
    }

    pub(super) fn is_replaced(&self, tail: &Signed<Head>, version: u32) -> bool {
        let key_in = |version| self.member(version).map(|member| member.key);
        key_in(tail.roster_version) != key_in(version)
    }

    fn member(&self, version: u32) -> Option<&Member> {
        self.rosters.version(version)?.member(self.store.owner())
    }
}
