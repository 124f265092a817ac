//! A random system: a tree of copies of the rows of `r-0`, each behind some gates.

use std::collections::BTreeMap;

use itertools::Itertools;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

pub const KEYS: [&str; 2] = ["a", "b"];
pub const VALUES: [usize; 4] = [11, 13, 15, 17];
const LIMITS: [usize; 3] = [10, 12, 14];

pub type State = BTreeMap<Cell, usize>;

/// One key at one node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cell {
    pub node: usize,
    pub table: Table,
    pub key: Option<&'static str>,
}

/// Each rule has its own tables, which bear its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Table(pub Kind, pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Row,
    /// A copy without its value.
    Mark,
    Source,
    Limit,
    Pause,
    Skip,
    Wire,
    Grant,
    Quota,
}

#[derive(Clone)]
pub struct Rule {
    pub head: Table,
    pub from: Table,
    pub is_remote: bool,
    pub has_limit: bool,
    pub gates: Vec<Table>,
    /// Another copy at the same node, which must lack the key.
    pub ban: Option<Table>,
    /// Whether a closed gate keeps the copy as it is. Otherwise it takes it away.
    pub freezes: bool,
}

#[derive(Clone)]
pub struct System {
    pub rules: Vec<Rule>,
    /// Each with its node and its rule, after all that it can read.
    pub copies: Vec<(usize, usize)>,
    /// Each with the values that it can take. The first lets all pass.
    pub inputs: Vec<(Cell, Vec<Option<usize>>)>,
    pub text: String,
}

impl Kind {
    pub const GATES: [Self; 5] = [Self::Pause, Self::Skip, Self::Wire, Self::Grant, Self::Quota];

    pub fn is_open(self, value: Option<usize>) -> bool {
        match self {
            Self::Pause | Self::Skip => value.is_none(),
            _ => value > Some(0),
        }
    }

    fn values(self) -> Vec<Option<usize>> {
        match self {
            Self::Pause | Self::Skip => vec![None, Some(1)],
            Self::Wire => vec![Some(1), Some(0)],
            Self::Quota => vec![Some(1), Some(2), Some(0)],
            Self::Limit => LIMITS.map(Some).into(),
            Self::Row => VALUES.map(Some).into_iter().chain([None; 2]).collect(),
            _ => vec![Some(1), None],
        }
    }

    fn has_key(self) -> bool {
        matches!(self, Self::Row | Self::Mark | Self::Limit | Self::Skip | Self::Grant)
    }

    fn has_value(self) -> bool {
        matches!(self, Self::Row | Self::Source | Self::Limit | Self::Wire | Self::Quota)
    }
}

impl Table {
    pub fn at(self, node: usize, key: &'static str) -> Cell {
        Cell { node, table: self, key: self.0.has_key().then_some(key) }
    }

    pub fn atom(self, key: &str, value: &str) -> String {
        let columns = [self.0.has_key().then_some(key), self.0.has_value().then_some(value)];
        let name = format!("{:?}{}", self.0, self.1).to_lowercase();
        format!("{name}({})", columns.iter().flatten().join(", "))
    }

    fn declaration(self) -> String {
        let value = if self.0 == Kind::Source { "-> v: node" } else { "-> v: int" };
        format!("observed {} from bgp.", self.atom("key: text", value).replace(',', ""))
    }
}

impl Cell {
    pub fn show(&self, value: Option<usize>) -> String {
        let prefix = if self.table.0 == Kind::Source { "r-" } else { "" };
        let value = value.map_or("_".to_owned(), |it| format!("{prefix}{it}"));
        self.table.atom(self.key.unwrap_or_default(), &value)
    }
}

impl Rule {
    fn draw(head: Table, from: Table, is_remote: bool, rng: &mut impl Rng) -> Self {
        let count = rng.random_range(0..3);
        let gates = Kind::GATES.choose_multiple(rng, count).map(|&it| Table(it, head.1)).collect();
        let (has_limit, freezes) = (head != from && rng.random(), rng.random_ratio(2, 3));
        Self { head, from, is_remote, has_limit, gates, ban: None, freezes }
    }

    pub fn source(&self) -> Option<Table> {
        self.is_remote.then_some(Table(Kind::Source, self.head.1))
    }

    pub fn limit(&self) -> Option<Table> {
        self.has_limit.then_some(Table(Kind::Limit, self.head.1))
    }

    fn text(&self, rng: &mut impl Rng) -> String {
        let reads_value = self.has_limit || self.head.0 == Kind::Row;
        let from = self.from.atom("K", if reads_value { "V" } else { "_" });
        let remote = |it: Table| format!("{}, {from} at N", it.atom("", "N"));
        let mut parts = vec![self.source().map_or(from.clone(), remote)];
        parts.extend(self.limit().map(|it| format!("{}, V > L", it.atom("K", "L"))));
        parts.extend(self.gates.iter().chain(&self.ban).map(|it| match it.0 {
            Kind::Wire | Kind::Grant => it.atom("K", "1"),
            Kind::Quota => format!("{}, Q > 0", it.atom("K", "Q")),
            _ => format!("not {}", it.atom("K", "_")),
        }));
        parts.shuffle(rng);
        format!("explain r{}: {} :- {}.", self.head.1, self.head.atom("K", "V"), parts.join(", "))
    }
}

impl System {
    pub const NODES: usize = 4;

    /// The same, but a closed gate always takes a copy away.
    pub fn thawed(&self) -> Self {
        let mut system = self.clone();
        system.rules.iter_mut().for_each(|it| it.freezes = false);
        system
    }

    pub fn draw(rng: &mut impl Rng) -> Self {
        let rows = Table(Kind::Row, 0);
        let mut rules = vec![Rule::draw(rows, rows, true, rng)];
        let mut copies = (1..rng.random_range(2..=Self::NODES)).map(|node| (node, 0)).collect_vec();
        let source =
            |node| (Table(Kind::Source, 0).at(node, ""), (0..node).rev().map(Some).collect());
        let mut inputs = copies.iter().map(|it| source(it.0)).collect_vec();
        for number in 1..rng.random_range(1..5) {
            let parents = copies.iter().filter(|it| rules[it.1].head.0 == Kind::Row).collect_vec();
            let &&(place, parent) = parents.choose(rng).unwrap();
            let node = if rng.random() { place } else { rng.random_range(1..Self::NODES) };
            let head = Table(if rng.random() { Kind::Row } else { Kind::Mark }, number);
            let mut rule = Rule::draw(head, rules[parent].head, node != place, rng);
            let mut beside = copies.iter().filter(|it| it.0 == node).map(|it| rules[it.1].head);
            rule.ban = beside.find(|it| it.0 == Kind::Mark);
            inputs.extend(rule.source().map(|it| (it.at(node, ""), vec![Some(place)])));
            rules.push(rule);
            copies.push((node, number));
        }
        let settings = copies.iter().flat_map(|&(node, rule)| {
            let tables = rules[rule].gates.iter().copied().chain(rules[rule].limit());
            tables.flat_map(move |it| KEYS.map(|key| it.at(node, key)))
        });
        let cells = settings.dedup().chain(KEYS.map(|key| rows.at(0, key)));
        inputs.extend(cells.map(|it| (it.clone(), it.table.0.values())));
        let tables = inputs.iter().map(|it| it.0.table).chain(rules.iter().map(|it| it.head));
        let text = format!(
            "feed bgp. {}\n{}\nexplain write: row0(_, _) :- not source0(_).",
            tables.unique().map(Table::declaration).join(" "),
            rules.iter().map(|it| it.text(rng)).join("\n")
        );
        Self { rules, copies, inputs, text }
    }
}
