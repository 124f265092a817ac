//! The rules that were in force. A later change of rules must alter no answer about the past.

use inquest_rules::{Pattern, Program, Slice};
use inquest_sealed::Subject;
use itertools::Itertools;

use crate::graph::Graph;

/// The programs that are newer than the asked node's, and that would answer a why-not otherwise.
#[derive(Default)]
pub(crate) struct OtherRules<'w> {
    /// Some node was under each at the end of the window.
    in_force: Vec<&'w Program>,
    later: Vec<&'w Program>,
}

impl<'w> Graph<'w> {
    /// What holds for a question as a whole goes by the asked node's rules at the end of the window. If
    /// its log does not tell, the rest of the question meets the same gap.
    pub fn find_rules(&mut self) -> Option<()> {
        let (node, pattern) = self.question.subject.about();
        let node = node.filter(|_| self.cluster.only_program().is_none())?;
        // A table that is newer than the window has only its first rules.
        let versions = self.logged_version(node)?..=u32::MAX;
        let mut programs = versions.map_while(|it| Some((it, &**self.cluster.program(it)?)));
        let (version, rules) =
            programs.find(|it| pattern.is_none_or(|keys| it.1.table(keys.table()).is_some()))?;
        self.rules = rules;
        match &self.question.subject {
            Subject::WhyNot { pattern, .. } | Subject::WhyStill { pattern, .. } => {
                self.sort_newer_rules(pattern, version)
            }
            _ => Some(()),
        }
    }

    /// A node that cannot say which rules it was under runs in no trial, or under the asked node's.
    fn sort_newer_rules(&mut self, keys: &Pattern, version: u32) -> Option<()> {
        let (cluster, to) = (self.cluster, self.question.scope.to);
        let known = self.programs_up_to(version);
        let slice = self.slice_of(&known, keys);
        let mut later = self.programs_up_to(u32::MAX).split_off(known.len());
        later.retain(|it| slice.differs_between(self.rules, it));
        later.first()?;
        let versions = self.versions_at(to)?;
        let (read, mut in_force) = (std::mem::take(&mut self.read), Vec::new());
        for head in self.seal.rows().map(|row| &row.head).filter(|it| it.roster_version > version) {
            let noted = versions.of(head.signer);
            let own = noted.or_else(|| self.logged_version(head.signer));
            let Some(program) = own.and_then(|it| cluster.program(it)) else { continue };
            in_force.extend(later.extract_if(.., |it| std::ptr::eq(*it, &**program)));
        }
        (self.read, self.other_rules) = (read, OtherRules { in_force, later });
        Some(())
    }

    /// Each once, the oldest first.
    fn programs_up_to(&self, version: u32) -> Vec<&'w Program> {
        let programs = (0..=version).map_while(|it| Some(&**self.cluster.program(it)?));
        programs.unique_by(|&it| std::ptr::from_ref(it)).collect()
    }

    /// What some keys depend on under any rules up to the end of the window.
    pub fn slice(&self, keys: &Pattern) -> Slice<'w> {
        let mut programs = self.programs_up_to(u32::MAX);
        programs.retain(|&it| !self.other_rules.later.iter().any(|&later| std::ptr::eq(it, later)));
        self.slice_of(&programs, keys)
    }

    /// Whether a rule of that time takes a message of a slice from a node that no input names.
    pub fn takes_from_anyone(&self, slice: &Slice) -> bool {
        let programs = self.other_rules.in_force.iter().chain([&self.rules]);
        let mut pairs = programs.cartesian_product(slice.messages());
        pairs.any(|(program, keys)| program.is_taken_from_anyone(keys.table()))
    }
}
