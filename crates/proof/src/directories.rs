//! No rule gives an input or a choice, so only its node's index says whether it stands. Where a question
//! is about one, the directories that sped up its lookups are held against the runs that they skipped.

use inquest_lookups::LogQuery;
use inquest_rules::Kind;
use inquest_sealed::Window;

use crate::prover::Prover;

impl Prover<'_> {
    pub(crate) fn check_directories(&mut self) -> Option<()> {
        let (asked, pattern) = self.question.subject.about();
        let (keys, to) = (pattern?.keys_only(), self.question.scope.to);
        let kind = self.cluster.latest_program().table(keys.table())?.kind;
        if !matches!(kind, Kind::Input | Kind::Choice) {
            return None;
        }
        let mut nodes = asked.map_or_else(|| self.fleet(), |node| vec![node]);
        nodes.retain(|&node| self.gaps.iter().all(|gap| gap.node != node));
        for node in nodes {
            let window = Box::new(Window { keys: keys.clone(), from: to, to });
            self.seek_offence(node, LogQuery::OffenceIn(window), None);
        }
        Some(())
    }
}
