//! What a question will probably look up in the notaries' log. It is only fetched ahead.

use inquest_log::notes::fleet::{Lookup, Topic};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, Slice};

use crate::notes::NotesQuery;
use crate::{Certified, Cluster, Question, Subject};

/// A step's check looks about so far back for who may have sent to it.
const IN_TRANSIT_MS: u64 = 90_000;

pub struct Guesses<'a> {
    pub question: &'a Question,
    pub cluster: &'a Cluster,
    pub seal: &'a Certified,
}

impl Guesses<'_> {
    /// None unless it runs trials on the whole fleet's inputs.
    pub fn for_trials(&self) -> Option<Lookup> {
        let Question { subject, scope } = self.question;
        let (pattern, from) = match subject {
            Subject::Burst { pattern, .. } => (pattern, scope.from.minus_ms(1)),
            Subject::WhyNot { pattern, .. } => (pattern, scope.to),
            _ => return None,
        };
        self.cluster.latest_program().is_recursive(pattern.table()).then_some(())?;
        let keys = self.slice(pattern).given();
        let mut topics = NotesQuery { keys, ..NotesQuery::default() }.topics().concat();
        topics.extend(self.cluster.only_program().is_none().then_some(Topic::Versions));
        self.lookup(topics, from)
    }

    /// Whether some rule on its way takes a message from anyone.
    pub fn meets_strangers(&self) -> bool {
        self.question.subject.about().1.is_some_and(|it| self.slice(it).may_hear_strangers())
    }

    /// For the steps of some nodes under such rules. None if there are no nodes.
    pub fn for_senders(&self, receivers: impl Iterator<Item = NodeId>) -> Option<Lookup> {
        let mut topics = Vec::from_iter(receivers.map(Topic::Sent));
        topics.first()?;
        topics.push(Topic::Lags);
        self.lookup(topics, self.question.scope.from.minus_ms(IN_TRANSIT_MS))
    }

    fn slice(&self, pattern: &Pattern) -> Slice<'_> {
        Slice::new(&[self.cluster.latest_program()], &pattern.keys_only().covering())
    }

    fn lookup(&self, topics: Vec<Topic>, from: Time) -> Option<Lookup> {
        Some(Lookup { head: self.seal.fleet_notes()?, topics, from, to: self.question.scope.to })
    }
}
