//! Finds the rows of a large table by key columns that do not lead its key.
//!
//! An index is built when a rule first needs it. It changes neither the rows that match nor their order.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_roster::NodeId;

use super::tables::ByKey;
use crate::expr::Env;
use crate::plan::Probe;
use crate::{Tuple, Type};

/// The keys that agree in an index's columns.
pub(super) type Group = Arc<BTreeSet<ByKey>>;

/// By node and space. Clones of a model share each until one of them writes.
#[derive(Clone, Default)]
pub(super) struct Indexes(RefCell<HashMap<(NodeId, u8), OfOneTable>>);

type OfOneTable = Vec<Arc<Index>>;

#[derive(Clone)]
struct Index {
    /// One bit for each column that it goes by.
    columns: u32,
    types: Vec<Type>,
    groups: HashMap<Tuple, Group>,
}

impl Indexes {
    /// The keys among a node's `rows` that have the key columns which a probe is given.
    pub fn group(
        &self,
        (node, rows): (NodeId, &BTreeSet<ByKey>),
        probe: &Probe,
        env: &Env,
    ) -> Option<Group> {
        let (atom, mut all) = (&probe.atom, self.0.borrow_mut());
        let (columns, own) =
            (probe.given & atom.key_mask(), all.entry((node, atom.space)).or_default());
        let at = own.iter().position(|it| it.columns == columns).unwrap_or_else(|| {
            let types = atom.terms[..atom.key_columns].iter().map(|it| it.0).collect();
            let mut index = Index { columns, types, groups: HashMap::default() };
            rows.iter().for_each(|row| index.set(row, true));
            own.push(Arc::new(index));
            own.len() - 1
        });
        let mut name = Tuple::EMPTY;
        atom.project(columns, env, name.bytes_mut());
        name.end_key();
        own[at].groups.get(&name).cloned()
    }

    #[inline]
    pub fn set(&mut self, node: NodeId, row: &ByKey, is_present: bool) {
        let all = self.0.get_mut();
        if !all.is_empty() {
            let own = all.get_mut(&(node, row.tuple().space())).into_iter().flatten();
            own.for_each(|index| Arc::make_mut(index).set(row, is_present));
        }
    }
}

impl Index {
    fn set(&mut self, row: &ByKey, is_present: bool) {
        let (mut name, mut rest) = (Tuple::EMPTY, row.tuple().columns());
        name.bytes_mut().append(&[row.tuple().space()]);
        for (column, ty) in self.types.iter().enumerate() {
            let bytes = ty.take(&mut rest).filter(|_| self.columns >> column & 1 == 1);
            name.bytes_mut().append(bytes.unwrap_or_default());
        }
        name.end_key();
        let group = Arc::make_mut(self.groups.entry(name).or_default());
        if is_present {
            group.insert(row.clone())
        } else {
            group.remove(row)
        };
    }
}
