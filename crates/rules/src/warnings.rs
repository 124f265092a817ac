//! What is allowed in a rule file, but probably not meant.

use crate::plan::{Probe, Step};
use crate::rule::Rule;
use crate::{Kind, Program, TableId};

impl Program {
    /// One sentence for each doubtful table or rule.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::from_iter(
            self.tables.is_empty().then(|| "the file declares no tables".to_owned()),
        );
        for table in &self.tables {
            let mut reads = self.rules.iter().flat_map(|rule| rule.body.reads());
            let is_read = reads.any(|(_, atom)| atom.space == table.space());
            let is_given = self.rules_for(table).next().is_some();
            match table.kind {
                Kind::Derived | Kind::Message if !is_given => {
                    warnings.push(format!("no rule gives `{}`", table.name));
                }
                Kind::Input if !is_read && !table.is_observed() => {
                    warnings.push(format!("no rule reads `{}`", table.name))
                }
                _ => {}
            }
        }
        for rule in &self.rules {
            warnings.extend(from_anyone(rule).map(|probe| {
                format!(
                    "rule `{}` takes `{}` from any node, so a question must read every \
                     node's log; join the sender with a table of this node's own",
                    rule.name,
                    self.table_at(probe.atom.space).name,
                )
            }));
        }
        warnings
    }

    /// Whether some rule takes a message of this table from a node that none of its other tuples names.
    pub fn is_taken_from_anyone(&self, table: TableId) -> bool {
        self.rules.iter().flat_map(from_anyone).any(|probe| probe.atom.space / 2 == table.0)
    }
}

/// Where a rule looks up a message without saying whose.
fn from_anyone(rule: &Rule) -> impl Iterator<Item = &Probe> {
    let joins = rule.by_key_in_log.iter().filter_map(Step::probe);
    let others = rule.body.filters.iter().flat_map(|filter| filter.check.probes());
    joins.chain(others).filter(|it| it.atom.is_message && !it.atom.names_its_peer(it.given))
}
