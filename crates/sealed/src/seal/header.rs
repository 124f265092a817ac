//! What notaries agree on.
//!
//! A header with a [`Summary`] has [`HAS_SUMMARY`] as the last node that was passed over, and then
//! the summary. So headers from before roster format 5 keep their bytes and hashes.

use inquest_roster::{Hash, NodeId, Rosters, Time};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Summary, next_field};

/// No roster has this node.
const HAS_SUMMARY: NodeId = NodeId(u16::MAX);

/// A vote names its [`Header::hash`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// Counts from 1.
    pub height: u64,
    /// Near the median of the notaries' clocks. Always increases.
    pub time: Time,
    /// Every node that is not overdue has sealed its log up to here. Never decreases.
    pub horizon: Time,
    /// The version whose notaries sign this seal.
    pub roster_version: u32,
    /// The version whose notaries sign the next one. No head in the table is under a later one.
    pub next_roster_version: u32,
    /// The root of the table's [`Tree`](super::Tree).
    pub table: Hash,
    /// The hash of the changes since the seal before. Only notaries use it.
    pub changes: Hash,
    /// The round in which `leader` first proposed this seal.
    pub round: u32,
    pub leader: NodeId,
    /// What the leader's successors are drawn from. Only notaries use it.
    pub lot: Hash,
    /// Nodes that failed as leader, the latest last.
    pub passed_over: Vec<NodeId>,
    /// Notaries sign one exactly if `roster_version` is in format 5.
    pub summary: Option<Summary>,
}

impl Header {
    /// The head of the log of the fleet's notes.
    pub fn notes(&self) -> Option<inquest_log::PageRef> {
        self.summary.as_ref()?.notes
    }

    pub fn hash(&self) -> Hash {
        Hash::of_value("seal", self)
    }

    /// The later of two seals has the higher rank. An era overrules every seal before it.
    pub fn rank(&self, rosters: &Rosters) -> (u32, Time, u64) {
        (rosters.era_of(self.roster_version), self.time, self.height)
    }

    /// Whether it is of an earlier era than the roster's latest.
    pub fn is_superseded(&self, rosters: &Rosters) -> bool {
        rosters.era().is_some_and(|(version, _)| self.roster_version < version)
    }

    /// Whether a later era had begun before that time. Only notaries that have missed it, or were rolled back
    /// past it, seal such a time.
    pub fn is_superseded_at(&self, time: Time, rosters: &Rosters) -> bool {
        rosters.era_after(self.roster_version).is_some_and(|era| era.time < time)
    }
}

impl Serialize for Header {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let when = (self.height, self.time, self.horizon);
        let what = (self.roster_version, self.next_roster_version, self.table, self.changes);
        let who = (self.round, self.leader, self.lot);
        match &self.summary {
            None => (when, what, who, &self.passed_over).serialize(serializer),
            Some(summary) => {
                let passed_over = [&self.passed_over, &[HAS_SUMMARY][..]].concat();
                (when, what, who, passed_over, summary).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(5, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Header;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the header of a seal")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Header, A::Error> {
        let (height, time, horizon) = next_field(&mut fields)?;
        let (roster_version, next_roster_version, table, changes) = next_field(&mut fields)?;
        let (round, leader, lot) = next_field(&mut fields)?;
        let mut passed_over: Vec<NodeId> = next_field(&mut fields)?;
        let marker = passed_over.pop_if(|last| *last == HAS_SUMMARY);
        let summary = marker.map(|_| next_field(&mut fields)).transpose()?;
        Ok(Header {
            height,
            time,
            horizon,
            roster_version,
            next_roster_version,
            table,
            changes,
            round,
            leader,
            lot,
            passed_over,
            summary,
        })
    }
}

#[cfg(test)]
mod tests {
    use inquest_roster::{decode, encode};

    use super::*;

    fn header(summary: Option<Summary>) -> Header {
        Header {
            height: 1,
            time: Time(2),
            horizon: Time(3),
            roster_version: 4,
            next_roster_version: 5,
            table: Hash([6; 32]),
            changes: Hash([7; 32]),
            round: 8,
            leader: NodeId(9),
            lot: Hash([10; 32]),
            passed_over: vec![NodeId(11)],
            summary,
        }
    }

    #[test]
    fn a_header_without_a_summary_has_the_bytes_of_earlier_releases() {
        let bytes = [&[1, 2, 3, 4, 5][..], &[6; 32], &[7; 32], &[8, 9], &[10; 32], &[1, 11]];
        assert_eq!(encode(&header(None)), bytes.concat());
    }

    #[test]
    fn a_summary_travels_with_its_header_and_is_hashed() {
        let (plain, summed) = (header(None), header(Some(Summary::default())));
        assert_ne!(plain.hash(), summed.hash());
        let followed = (summed, plain, 7_u8);
        assert_eq!(decode(&encode(&followed)), Ok(followed));
    }
}
