//! What a fleet settles at, worked out from nothing by nested loops. It uses none of the product.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::rc::Rc;

use foldhash::HashMap;
use itertools::Itertools;

use crate::events::CUT;
use crate::facts::{Given, Key, Pattern};
use crate::syntax::{Atom, Kind, Literal, Name, Program, Row, Table, Term, Value};

/// Bounds the memory that a long search takes.
const MAX_REMEMBERED: usize = 50_000;

type Tables = BTreeMap<Name, Vec<Row>>;
type Bindings = Vec<(Name, Value)>;

/// The rules must have just one stable state for any inputs.
pub struct Model {
    pub program: Program,
    pub nodes: usize,
    remembered: RefCell<HashMap<(usize, Tables), Rc<Node>>>,
}

pub struct Fleet(Vec<Rc<Node>>);

struct Node {
    me: usize,
    /// Of a message table, what the node has received.
    held: Tables,
    sent: Tables,
    /// In an [upper bound](Model::upper_bound), how many key columns each table has.
    keys: Option<BTreeMap<Name, usize>>,
}

impl Model {
    pub fn new(program: Program, nodes: usize) -> Self {
        Self { program, nodes, remembered: RefCell::default() }
    }

    pub fn settle(&self, given: &Given) -> Fleet {
        let mut own = vec![Tables::new(); self.nodes];
        for (key, row) in given {
            own[key.node].entry(key.table.clone()).or_default().push(row.clone());
        }
        let mut fleet: Vec<Rc<Node>> = Vec::new();
        for _ in 0..100 + 10 * self.nodes {
            let mut known = own.clone();
            for node in &fleet {
                node.deliver(&mut known);
            }
            let next: Vec<_> = known.into_iter().enumerate().map(|it| self.derive(it)).collect();
            if next.iter().map(|node| &node.sent).eq(fleet.iter().map(|node| &node.sent)) {
                return Fleet(next);
            }
            fleet = next;
        }
        panic!("these rules do not settle:\n{}", self.program)
    }

    /// Whether a node may make a choice.
    pub fn allows(&self, fleet: &Fleet, node: usize, table: &str, row: &Row) -> bool {
        let node = &fleet.0[node];
        self.program.rules_for(table).any(|rule| {
            let bound = node.unify(&rule.head.terms, row, &Bindings::new());
            bound.is_some_and(|bound| !node.solve(&rule.body, bound).is_empty())
        })
    }

    /// Whether some match of a pattern could be chosen, with values that the atoms of a rule give.
    pub fn allows_a_match(&self, fleet: &Fleet, pattern: &Pattern) -> bool {
        let node = &fleet.0[pattern.node];
        self.program.rules_for(&pattern.table).any(|rule| {
            let given = rule.head.terms.iter().zip(&pattern.columns);
            let (terms, row): (Vec<_>, Vec<_>) =
                given.filter_map(|(term, value)| Some((term.clone(), value.clone()?))).unzip();
            let bound = node.unify(&terms, &row, &Bindings::new());
            bound.is_some_and(|bound| !node.solve(&rule.body, bound).is_empty())
        })
    }

    /// More than any fleet could hold. Each key has all of its values at once, every `not` and `every`
    /// passes, and a count is any number up to that of its keys.
    pub fn upper_bound(&self, given: &BTreeMap<Key, Vec<Row>>) -> Fleet {
        let mut known = vec![Tables::new(); self.nodes];
        let (choices, inputs): (Vec<_>, Vec<_>) =
            given.iter().partition(|it| self.program.table(&it.0.table).kind == Kind::Choice);
        for (key, rows) in inputs {
            known[key.node].entry(key.table.clone()).or_default().extend_from_slice(rows);
        }
        let keys = self.program.tables.iter().map(|it| (it.name.clone(), it.keys));
        loop {
            let node = |(me, held)| Node {
                me,
                held,
                sent: Tables::new(),
                keys: Some(keys.clone().collect()),
            };
            let mut fleet = known.iter().cloned().enumerate().map(node).collect_vec();
            for node in &mut fleet {
                for table in self.program.tables.iter().filter(|table| !table.is_given()) {
                    let rows = self.candidates(node, table);
                    let is_sent = table.kind == Kind::Message;
                    let tables = if is_sent { &mut node.sent } else { &mut known[node.me] };
                    tables.entry(table.name.clone()).or_default().extend(rows);
                }
                node.deliver(&mut known);
            }
            let fleet = Fleet(fleet.into_iter().map(Rc::new).collect());
            for (Key { node, table, .. }, rows) in &choices {
                let allowed = rows.iter().filter(|row| self.allows(&fleet, *node, table, row));
                known[*node].entry(table.clone()).or_default().extend(allowed.cloned());
            }
            for rows in known.iter_mut().flat_map(Tables::values_mut) {
                *rows = rows.drain(..).unique().collect();
            }
            if fleet.0.iter().map(|node| &node.held).eq(&known) {
                return fleet;
            }
        }
    }

    /// Every tuple that the fleet has derived, received or chosen.
    pub fn results(&self, fleet: &Fleet) -> BTreeMap<Key, Row> {
        let tables = self.program.tables.iter().filter(|table| table.kind != Kind::Input);
        let rows =
            tables.cartesian_product(0..self.nodes).flat_map(|(Table { name, .. }, node)| {
                let rows = fleet.rows(node, name).iter();
                rows.map(move |row| (Key::of(&self.program, node, name, row), row.clone()))
            });
        rows.collect()
    }

    fn derive(&self, known: (usize, Tables)) -> Rc<Node> {
        let mut remembered = self.remembered.borrow_mut();
        if remembered.len() == MAX_REMEMBERED {
            remembered.clear();
        }
        let node = remembered.entry(known).or_insert_with_key(|(me, known)| {
            let mut node = Node { me: *me, held: known.clone(), sent: Tables::new(), keys: None };
            self.program.tables.iter().for_each(|table| self.fill(&mut node, table));
            let messages = self.program.tables.iter().filter(|table| table.kind == Kind::Message);
            node.sent = messages.map(|it| (it.name.clone(), self.winners(&node, it))).collect();
            Rc::new(node)
        });
        node.clone()
    }

    /// Works out a derived table, after those that it reads.
    fn fill(&self, node: &mut Node, table: &Table) {
        if table.kind == Kind::Derived && !node.held.contains_key(&table.name) {
            for atom in self.program.rules_for(&table.name).flat_map(|rule| rule.atoms()) {
                self.fill(node, self.program.table(&atom.table));
            }
            node.held.insert(table.name.clone(), self.winners(node, table));
        }
    }

    fn candidates(&self, node: &Node, table: &Table) -> Vec<Row> {
        let mut rows = Vec::new();
        for rule in self.program.rules_for(&table.name) {
            for bound in node.solve(&rule.body, Bindings::new()) {
                rows.extend(node.values(&rule.head.terms, &bound));
            }
        }
        rows
    }

    /// The best tuple that the rules give for each key.
    fn winners(&self, node: &Node, table: &Table) -> Vec<Row> {
        let mut rows = self.candidates(node, table);
        let keys = ..table.keys;
        rows.sort_by(|a, b| a[keys].cmp(&b[keys]).then_with(|| preference(table, a, b)));
        rows.dedup_by(|a, b| a[keys] == b[keys]);
        rows
    }
}

impl Fleet {
    pub fn rows(&self, node: usize, table: &str) -> &[Row] {
        self.0[node].rows(table)
    }

    /// Whether a node holds a match, or else sends one.
    pub fn has(&self, pattern: &Pattern, is_sent: bool) -> bool {
        let node = &self.0[pattern.node];
        let rows = if is_sent { &node.sent } else { &node.held }.get(&pattern.table);
        rows.into_iter().flatten().any(|row| pattern.matches(row))
    }

    pub fn select(&self, pattern: &Pattern) -> Vec<Row> {
        let rows = self.rows(pattern.node, &pattern.table).iter();
        pattern.longest(rows.filter(|row| pattern.matches(row)).cloned().collect())
    }
}

impl Node {
    fn rows(&self, table: &str) -> &[Row] {
        self.held.get(table).map_or(&[], Vec::as_slice)
    }

    fn deliver(&self, known: &mut [Tables]) {
        for (table, rows) in &self.sent {
            for row in rows {
                if let Value::Node(receiver) = row[0]
                    && receiver != self.me
                    && !known[receiver]
                        .get(CUT)
                        .into_iter()
                        .flatten()
                        .any(|it| it[0] == Value::Node(self.me))
                {
                    let row = [Value::Node(self.me)].iter().chain(&row[1..]).cloned().collect();
                    known[receiver].entry(table.clone()).or_default().push(row);
                }
            }
        }
    }

    fn solve(&self, body: &[(Literal, String)], bound: Bindings) -> Vec<Bindings> {
        body.iter().fold(vec![bound], |ways, (literal, _)| {
            ways.into_iter().flat_map(|bound| self.extend(literal, bound)).collect()
        })
    }

    fn extend(&self, literal: &Literal, bound: Bindings) -> Vec<Bindings> {
        let set = |term, value| self.unify(std::slice::from_ref(term), &[value], &bound);
        let holds = match literal {
            Literal::Holds(atom) => return self.matches(atom, &bound).collect(),
            Literal::Not(_) | Literal::Every(..) if self.keys.is_some() => true,
            Literal::Count(number, atom) if self.keys.is_some() => {
                let keys = self.keys.as_ref().map_or(0, |it| it[&atom.table]);
                let rows = self.rows(&atom.table).iter();
                let rows = rows.filter(|row| self.unify(&atom.terms, row, &bound).is_some());
                let most = rows.unique_by(|row| &row[..keys]).count() as u64;
                return (0..=most).filter_map(|count| set(number, Value::Int(count))).collect();
            }
            Literal::Count(number, atom) => {
                let count = self.matches(atom, &bound).count() as u64;
                return Vec::from_iter(set(number, Value::Int(count)));
            }
            Literal::Assign(variable, term) => {
                return Vec::from_iter(self.value(term, &bound).and_then(|it| set(variable, it)));
            }
            Literal::Not(atom) => self.matches(atom, &bound).next().is_none(),
            Literal::Every(each, has) => {
                self.matches(each, &bound).all(|bound| self.matches(has, &bound).next().is_some())
            }
            Literal::Test(left, sign, right) => {
                let sides = self.value(left, &bound).zip(self.value(right, &bound));
                sides.is_some_and(|(left, right)| compare(&left, sign, &right))
            }
        };
        Vec::from_iter(holds.then_some(bound))
    }

    fn matches(&self, atom: &Atom, bound: &Bindings) -> impl Iterator<Item = Bindings> {
        self.rows(&atom.table).iter().filter_map(|row| self.unify(&atom.terms, row, bound))
    }

    fn unify(&self, terms: &[Term], row: &[Value], bound: &Bindings) -> Option<Bindings> {
        let mut bound = bound.clone();
        for (term, value) in terms.iter().zip(row) {
            match (term, self.value(term, &bound)) {
                (_, Some(known)) if known != *value => return None,
                (Term::Variable(name), None) => bound.push((name.clone(), value.clone())),
                _ => {}
            }
        }
        Some(bound)
    }

    fn values(&self, terms: &[Term], bound: &Bindings) -> Option<Row> {
        terms.iter().map(|term| self.value(term, bound)).collect()
    }

    fn value(&self, term: &Term, bound: &Bindings) -> Option<Value> {
        match term {
            Term::Any => None,
            Term::Me => Some(Value::Node(self.me)),
            Term::Constant(value) => Some(value.clone()),
            Term::Variable(name) => bound.iter().find(|it| it.0 == *name).map(|it| it.1.clone()),
            Term::Apply(function, terms) => apply(function, &self.values(terms, bound)?),
        }
    }
}

fn apply(function: &str, values: &[Value]) -> Option<Value> {
    use Value::{Int, Node, Path};
    let node = |value: &Value| if let Node(node) = value { Some(*node) } else { None };
    match (function, values) {
        ("+", [Int(a), Int(b)]) => a.checked_add(*b).map(Int),
        ("-", [Int(a), Int(b)]) => a.checked_sub(*b).map(Int),
        ("*", [Int(a), Int(b)]) => a.checked_mul(*b).map(Int),
        ("/", [Int(a), Int(b)]) => a.checked_div(*b).map(Int),
        ("%", [Int(a), Int(b)]) => a.checked_rem(*b).map(Int),
        ("+", [Path(a), Path(b)]) => Some(Path([&a[..], b].concat().into())),
        ("[", _) => values.iter().map(node).collect::<Option<_>>().map(Path),
        ("min", _) => values.iter().min().cloned(),
        ("max", _) => values.iter().max().cloned(),
        ("len", [value]) => Some(Int(value.length()? as u64)),
        ("first", [Path(nodes)]) => nodes.first().copied().map(Node),
        ("last", [Path(nodes)]) => nodes.last().copied().map(Node),
        _ => panic!("the model has no {function} of {values:?}"),
    }
}

fn compare(left: &Value, sign: &str, right: &Value) -> bool {
    match (left, sign, right) {
        (_, "==", _) => left == right,
        (_, "!=", _) => left != right,
        (_, "<", _) => left < right,
        (_, "<=", _) => left <= right,
        (_, ">", _) => left > right,
        (_, ">=", _) => left >= right,
        (Value::Node(node), _, Value::Path(nodes)) => nodes.contains(node) == (sign == "in"),
        _ => panic!("the model has no {left} {sign} {right}"),
    }
}

/// The better of two tuples is the lesser.
fn preference(table: &Table, one: &Row, other: &Row) -> Ordering {
    let orders = table.prefer.iter().map(|criterion| {
        let (a, b) = (&one[criterion.column], &other[criterion.column]);
        let order = if criterion.is_length { a.length().cmp(&b.length()) } else { a.cmp(b) };
        if criterion.is_max { order.reverse() } else { order }
    });
    orders.fold(Ordering::Equal, Ordering::then).then_with(|| one.cmp(other))
}
