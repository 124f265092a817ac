//! What a sender may sign in place of sending the pages that prove it.
//!
//! Most peers of a step only confirm what they sent, and proving that takes tens of kilobytes each.
//! If the sender's attestation agrees with the receiver's sealed log, either it is true or both lie,
//! and what two colluders told each other is beyond checking in any case. If not, the verdict reads
//! the sender's log. So an attestation never convicts, and never proves a cause.

use foldhash::HashMap;
use inquest_log::{Head, PageRef, Read, Unread};
use inquest_roster::{Hash, NodeId, Signed, Statement};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::queries::sent_covering;
use crate::rule::is_quiet;
use crate::{Cluster, Sends, Told, View, Window};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Topic {
    Told(Sends),
    Quiet(Window),
    /// An address, and how many of the longest prefixes that cover it.
    Covering(Window, u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttestedFact {
    Told(Told),
    Quiet(bool),
    /// The places of those under which something stood.
    Covering(Vec<u8>),
}

/// Facts about the log with this root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub root: Hash,
    pub facts: Vec<(Topic, AttestedFact)>,
}

impl Statement for Attestation {
    const KIND: &'static str = "attestation";
}

/// An attestation whose signature has been checked, so that many questions can use it.
pub struct Genuine {
    attestation: Signed<Attestation>,
    /// The fingerprint of the rosters that it was checked against.
    rosters: Hash,
}

impl Genuine {
    pub fn check(attestation: Signed<Attestation>, cluster: &Cluster) -> Option<Self> {
        attestation.verify(cluster.rosters()).ok()?;
        Some(Self { attestation, rosters: cluster.rosters().fingerprint() })
    }

    pub(crate) fn signer(&self) -> NodeId {
        self.attestation.signer
    }

    /// The same as [`Genuine::check`] on each, at half the cost unless one is forged.
    pub(crate) fn check_all(all: Vec<Signed<Attestation>>, cluster: &Cluster) -> Vec<Self> {
        let rosters = cluster.rosters().fingerprint();
        match Signed::verify_all(&all, cluster.rosters()) {
            Ok(()) => all.into_iter().map(|attestation| Self { attestation, rosters }).collect(),
            Err(_) => all.into_iter().filter_map(|one| Self::check(one, cluster)).collect(),
        }
    }
}

/// Where a view gets its facts. `prove` reads one from the view's own pages.
pub trait Attester: Sync {
    fn fact(
        &self,
        topic: Topic,
        prove: &dyn Fn(&Topic) -> Read<AttestedFact>,
    ) -> Read<AttestedFact>;
}

/// The asker's side. A topic has one fact for a whole walk, so that repeating the walk offline,
/// with every attestation known from the start, gives the same answer.
#[derive(Default)]
pub(crate) struct Attested {
    pub signed: Vec<Signed<Attestation>>,
    /// While set, a topic that has not been spoken of waits for the next reply. Proving it from
    /// cached pages costs far more than being told, and mostly ends at a page that is not there.
    pub is_expected: bool,
    said: HashMap<Topic, AttestedFact>,
    /// What the pages gave, even where that is an error.
    proven: Mutex<HashMap<Topic, Read<AttestedFact>>>,
}

impl Topic {
    pub fn read(&self, view: &View) -> Read<AttestedFact> {
        Ok(match self {
            Self::Told(sends) => AttestedFact::Told(Told::read(view, sends)?),
            Self::Quiet(window) => AttestedFact::Quiet(is_quiet(view, window)?),
            Self::Covering(window, longest) => {
                AttestedFact::Covering(sent_covering(view, window, *longest)?)
            }
        })
    }
}

impl View<'_> {
    pub(crate) fn fact(&self, topic: Topic) -> Read<AttestedFact> {
        match self.attester {
            Some(attester) => attester.fact(topic, &|topic| topic.read(self)),
            None => topic.read(self),
        }
    }
}

impl Attested {
    /// Keeps an attestation if the log's owner signed it, and it goes against nothing known.
    pub fn add(
        &mut self,
        Genuine { attestation, rosters }: &Genuine,
        head: &Signed<Head>,
        cluster: &Cluster,
    ) -> bool {
        let proven = self.proven.lock();
        let facts = &attestation.body.facts;
        let agrees = |(topic, fact): &(Topic, AttestedFact)| {
            self.said.get(topic).is_none_or(|said| said == fact)
                && proven.get(topic).is_none_or(|proven| proven.as_ref() == Ok(fact))
        };
        let is_news = facts.iter().any(|(topic, _)| !self.said.contains_key(topic));
        let fits = attestation.signer == head.signer
            && attestation.body.root == head.body.root
            && !cluster.key_was_replaced(attestation, head.roster_version);
        if !(fits
            && is_news
            && facts.iter().all(agrees)
            && *rosters == cluster.rosters().fingerprint())
        {
            return false;
        }
        for (topic, fact) in facts {
            self.said.entry(topic.clone()).or_insert_with(|| fact.clone());
        }
        self.signed.push(attestation.clone());
        true
    }
}

impl Attester for Attested {
    fn fact(
        &self,
        topic: Topic,
        prove: &dyn Fn(&Topic) -> Read<AttestedFact>,
    ) -> Read<AttestedFact> {
        if let Some(fact) = self.said.get(&topic) {
            return Ok(fact.clone());
        }
        if self.is_expected {
            return Err(Unread::Missing(PageRef::NONE));
        }
        let fact = prove(&topic);
        if !matches!(fact, Err(Unread::Missing(_) | Unread::Wrong(_))) {
            self.proven.lock().insert(topic, fact.clone());
        }
        fact
    }
}
