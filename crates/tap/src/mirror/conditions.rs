//! Follows the routes on which the daemon's conditional announcements depend.
//!
//! The tap counts them, so that a question reads one small table and never all best paths.

use inquest_rules::IpNet;
use itertools::Itertools;

use super::{Change, Mirror, tuple};
use crate::sighting::{Condition, Purpose, Rib};

const TABLE: &str = "condition";

pub struct Watch {
    condition: Condition,
    /// How many of the watched routes stand.
    count: usize,
}

impl Mirror {
    pub(super) fn watch(&mut self, conditions: Vec<Condition>) {
        let known = self.watches.as_ref().map(|all| all.iter().map(|it| &it.condition));
        if known.is_some_and(|known| known.eq(&conditions)) {
            return;
        }
        let is_found = self.watches.is_none();
        let keys = conditions.iter().flat_map(keys_of).map(|it| tuple(TABLE, &texts(&it)));
        let keys = keys.collect_vec();
        let is_gone = |key: &String| key.starts_with("condition(") && !keys.contains(key);
        for (key, _) in self.facts.extract_if(.., |key, _| is_gone(key)).collect_vec() {
            self.push(Change::Drop(key), is_found, "");
        }
        let mut watches = Vec::new();
        for condition in conditions {
            let tables = self.ribs.iter().filter(|(rib, _)| reads(&condition, **rib));
            let prefixes = tables.flat_map(|(_, table)| table.routes.keys()).map(|it| it.0);
            let standing = prefixes.filter(|it| watches_prefix(&condition, it)).collect_vec();
            let example = condition.watched.first().map(|it| it.within);
            if let Some(by) = standing.iter().min().copied().or(example) {
                self.set_state(keys_of(&condition), !standing.is_empty(), by, is_found);
            }
            watches.push(Watch { condition, count: standing.len() });
        }
        self.watches = Some(watches);
    }

    /// A route has come or gone.
    pub(super) fn count(&mut self, rib: Rib, prefix: IpNet, has_come: bool, is_found: bool) {
        let mut changed = Vec::new();
        for Watch { condition, count } in self.watches.iter_mut().flatten() {
            if reads(condition, rib) && watches_prefix(condition, &prefix) {
                *count = if has_come { *count + 1 } else { count.saturating_sub(1) };
                changed.extend((*count == usize::from(has_come)).then(|| keys_of(condition)));
            }
        }
        changed.into_iter().for_each(|keys| self.set_state(keys, has_come, prefix, is_found));
    }

    /// A tuple keeps the prefix that last changed its state.
    fn set_state(&mut self, keys: Vec<[String; 3]>, is_there: bool, by: IpNet, is_found: bool) {
        let state = if is_there { "there" } else { "gone" };
        for key in keys.iter().map(texts) {
            let start = tuple(TABLE, &[&key[..], &[state]].concat());
            let held = self.facts.get(&tuple(TABLE, &key));
            if !held.is_some_and(|it| it.starts_with(start.trim_end_matches(')'))) {
                self.set(TABLE, &key, Some(&[state, &by.to_string()]), is_found, "");
            }
        }
    }
}

fn reads(condition: &Condition, rib: Rib) -> bool {
    rib == Rib::Best || condition.purpose == Purpose::Summary && matches!(rib, Rib::Heard(_))
}

fn watches_prefix(condition: &Condition, prefix: &IpNet) -> bool {
    condition.watched.iter().any(|it| it.has(prefix))
}

fn keys_of(condition: &Condition) -> Vec<[String; 3]> {
    let purpose = match condition.purpose {
        Purpose::Peer(peer) => peer.to_string(),
        Purpose::Aggregate => "aggregate".to_owned(),
        Purpose::Summary => "summary".to_owned(),
    };
    let ranges = condition.prefixes.iter();
    ranges.map(|it| [purpose.clone(), it.within.to_string(), it.longest.to_string()]).collect()
}

fn texts(key: &[String; 3]) -> [&str; 3] {
    key.each_ref().map(String::as_str)
}
