//! What is allowed in a rule file, but probably not meant.

use crate::plan::{Probe, Step};
use crate::{Kind, Program};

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
            let joins = rule.by_key_in_log.iter().filter_map(Step::probe);
            let others = rule.body.filters.iter().flat_map(|filter| filter.check.probes());
            let from_anyone =
                |probe: &&Probe| probe.atom.is_message && !probe.atom.names_its_peer(probe.given);
            warnings.extend(joins.chain(others).filter(from_anyone).map(|probe| {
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
}
