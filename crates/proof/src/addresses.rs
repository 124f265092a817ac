//! An address in a question: the prefix that it stands for, and the check that no other did.

use inquest_lookups::{Finding, LogQuery, Task};
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;

use crate::prover::{Prover, Trust};

impl<'w> Prover<'w> {
    /// The pattern with an address replaced by its longest match at the end of the window. Also
    /// gives the prefixes that the node must have lacked for that to be so.
    pub fn resolve(
        &mut self,
        node: NodeId,
        pattern: &'w Pattern,
    ) -> Option<(&'w Pattern, &'w [Pattern])> {
        if !pattern.address() {
            return Some((pattern, &[]));
        }
        match self.query(node, LogQuery::Resolve(Box::new(pattern.clone())), None)? {
            Finding::Resolved(resolved) => Some((&resolved.pattern, &resolved.others)),
            _ => None,
        }
    }

    /// Checks the node's index of some patterns that no vertex stands for, up to the window's end.
    pub fn verify_patterns<'p>(
        &mut self,
        node: NodeId,
        patterns: impl IntoIterator<Item = &'p Pattern>,
        from: Time,
    ) {
        for pattern in patterns {
            self.verify_pattern(node, pattern, from, self.question.scope.to);
        }
    }

    /// The same for one pattern, between two times. Gives the trust due to what rests on it.
    pub fn verify_pattern(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        from: Time,
        to: Time,
    ) -> Trust {
        let prefixes = match pattern.keys_only().address() {
            true => self.prefixes_in_use(node, LogQuery::interval(pattern, from, to)),
            false => vec![pattern],
        };
        let mut least = Trust::Verified;
        for keys in prefixes {
            let trust = self.verify_span(node, keys, from, to, None);
            least.lower_to(trust.clone().beside_a_lie());
            self.doubt_question(node, trust);
        }
        least
    }

    /// Those prefixes of an address that the node, or a peer that it hears from, had anything of.
    /// Both ends of every link agree that the others never existed.
    fn prefixes_in_use(&mut self, node: NodeId, query: LogQuery) -> Vec<&'w Pattern> {
        let Some(Finding::Covering(covering)) = self.query(node, query, None) else {
            return Vec::new();
        };
        let mut in_use = Vec::new();
        for (peer, question) in &covering.questions {
            match self.find(*peer, &Task::Query(question.clone())) {
                Some(Ok(Finding::SentCovering(places))) => {
                    in_use.extend(places.iter().copied().map(usize::from));
                }
                // The check of one blank prefix lists the gap for them all.
                Some(_) => in_use.extend(covering.prefixes.iter().position(|(_, blank)| *blank)),
                None => {}
            }
        }
        let places = covering.prefixes.iter().enumerate();
        let used = places.filter(|(place, (_, is_blank))| !is_blank || in_use.contains(place));
        used.map(|(_, (prefix, _))| prefix).collect()
    }
}
