//! What a key can depend on, going by the rules alone.

use std::collections::BTreeSet;

use inquest_roster::NodeId;

use crate::expr::Env;
use crate::{Kind, Pattern, Program};

impl Program {
    /// The inputs and received messages that the rules read for these keys, directly or through
    /// derived tuples and choices. An input or a received message reads itself.
    pub fn sources(&self, me: NodeId, keys: &Pattern) -> Vec<Pattern> {
        let (mut seen, mut sources) = (BTreeSet::new(), BTreeSet::new());
        let (mut queue, env) = (vec![keys.keys_only()], &mut Env::default());
        while let Some(keys) = queue.pop() {
            let Some(table) = self.table_of(&keys).filter(|_| seen.insert(keys.clone())) else {
                continue;
            };
            if table.kind == Kind::Input || (table.kind == Kind::Message && !keys.is_outgoing()) {
                sources.insert(keys);
                continue;
            }
            for rule in self.writers_of(keys.space()) {
                env.start(me, &rule.body.constants);
                let Some(bound) = rule.head.assume(keys.given(), rule.body.known, env) else {
                    continue;
                };
                queue.extend(rule.body.reads().map(|(_, atom)| {
                    let given = atom.given(bound) & atom.key_mask();
                    atom.pattern(self.table_at(atom.space), given, env)
                }));
            }
        }
        sources.into_iter().collect()
    }
}
