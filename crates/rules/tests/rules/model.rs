//! Random programs, and a naive interpreter for them that shares no code with the engine.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// Values and node numbers are below this. The node under test is 0.
pub const DOMAIN: u64 = 3;

/// Rows by table; a message table has what was received.
pub type State = Vec<Vec<Vec<u64>>>;
type Bindings = BTreeMap<char, u64>;

pub struct Model {
    pub tables: Vec<Table>,
    /// Ints are drawn as multiples of this, so that some programs have ones that no word holds.
    pub unit: u64,
    rules: Vec<Rule>,
}

#[derive(Clone)]
pub struct Table {
    pub kind: &'static str,
    pub keys: usize,
    pub columns: usize,
    prefers_max: bool,
}

struct Rule {
    head: Atom,
    /// In an order in which they can be run.
    body: Vec<Literal>,
}

struct Atom(usize, Vec<Term>);

#[derive(Clone, Copy)]
enum Term {
    Any,
    Me,
    Constant(u64),
    Variable(char),
}

enum Literal {
    Plain(Atom),
    Not(Atom),
    /// Binds `N`.
    Count(Atom),
    /// Binds `N` to the sum of `L`, and fails on an overflow.
    Sum(Atom),
    Every(Atom, Atom),
    /// Binds `D`, and fails below zero.
    Difference(Term, Term),
    AtMost(Term, Term),
}

impl Model {
    pub fn random(rng: &mut ChaCha8Rng) -> Self {
        let kinds = [
            "input", "input", "input", "choice", "message", "message", "derived", "derived",
            "derived",
        ];
        let tables = kinds.map(|kind| {
            let keys = rng.random_range(0..3) + usize::from(kind == "message");
            Table { kind, keys, columns: keys + rng.random_range(0..2), prefers_max: rng.random() }
        });
        let unit = [1, 1, 1 << 47, 1 << 62][rng.random_range(0..4)];
        Self { tables: tables.to_vec(), unit, rules: Vec::new() }.with_new_rules(rng)
    }

    pub fn with_new_rules(&self, rng: &mut ChaCha8Rng) -> Self {
        let mut rules = Vec::new();
        for head in (0..self.tables.len()).filter(|&head| self.tables[head].kind != "input") {
            rules.extend((0..rng.random_range(1..3)).map(|_| self.random_rule(head, rng)));
        }
        Self { tables: self.tables.clone(), unit: self.unit, rules }
    }

    pub fn text(&self) -> String {
        let mut text = String::new();
        for (id, table) in self.tables.iter().enumerate() {
            let column =
                |at| format!("c{at}: {}", if self.is_node(id, at) { "node" } else { "int" });
            let columns: Vec<_> = (0..table.columns).map(column).collect();
            let (key, value) = columns.split_at(table.keys);
            text += &format!("{} t{id}({} -> {})", table.kind, key.join(", "), value.join(", "));
            if table.prefers_max && !value.is_empty() && matches!(table.kind, "message" | "derived")
            {
                text += &format!(" prefer max c{}", table.keys);
            }
            text += ".\n";
        }
        for (id, Rule { head, body }) in self.rules.iter().enumerate() {
            let keyword = if self.tables[head.0].kind == "choice" { "allow" } else { "rule" };
            let mut literals: Vec<_> = body.iter().rev().map(Literal::to_string).collect();
            // A variable that occurs once is an error.
            let all = literals.concat();
            literals.extend(
                "ABCDNP"
                    .chars()
                    .filter(|&name| all.contains(name))
                    .map(|it| format!("{it} == {it}")),
            );
            text += &format!("{keyword} r{id}: {head} :- {}.\n", literals.join(", "));
        }
        text
    }

    /// Every row that the rules give for a table, with repeats.
    pub fn candidates(&self, table: usize, state: &State) -> Vec<Vec<u64>> {
        let mut rows = Vec::new();
        for Rule { head, body } in self.rules.iter().filter(|rule| rule.head.0 == table) {
            let mut solutions = vec![Bindings::new()];
            for literal in body {
                solutions = solutions.iter().flat_map(|it| literal.extend(it, state)).collect();
            }
            rows.extend(
                solutions.iter().map(|it| Vec::from_iter(head.1.iter().map(|term| term.value(it)))),
            );
        }
        rows.retain(|row| self.tables[table].kind != "message" || row[0] != 0);
        rows
    }

    /// The best row for each key, sorted.
    pub fn winners(&self, table: usize, state: &State) -> Vec<Vec<u64>> {
        let Table { keys, prefers_max, .. } = self.tables[table];
        let mut rows = self.candidates(table, state);
        rows.sort_by(|a, b| {
            a[..keys].cmp(&b[..keys]).then(if prefers_max { b.cmp(a) } else { a.cmp(b) })
        });
        rows.dedup_by(|a, b| a[..keys] == b[..keys]);
        rows
    }

    pub fn is_node(&self, table: usize, column: usize) -> bool {
        self.tables[table].kind == "message" && column == 0
    }

    fn random_rule(&self, head: usize, rng: &mut ChaCha8Rng) -> Rule {
        let readable = if self.tables[head].kind == "derived" { head } else { self.tables.len() };
        let mut body = Vec::new();
        for _ in 0..rng.random_range(1..4) {
            body.push(Literal::Plain(self.random_atom(
                rng.random_range(0..readable),
                "ABCP",
                0,
                rng,
            )));
        }
        let text: String = body.iter().map(Literal::to_string).collect();
        let mut bound: String = "ABCP".chars().filter(|&name| text.contains(name)).collect();
        for _ in 0..rng.random_range(0..3) {
            let table = rng.random_range(0..readable);
            let mut atom = self.random_atom(table, &bound, 0, rng);
            let [a, b] = [(); 2].map(|()| random_term(&bound, false, self.unit, rng));
            body.push(match rng.random_range(0..5) {
                0 if !bound.contains('N') => {
                    bound.push('N');
                    let has_int = atom.1.len() > usize::from(self.is_node(table, 0));
                    if has_int && rng.random() {
                        *atom.1.last_mut().unwrap() = Term::Variable('L');
                        Literal::Sum(atom)
                    } else {
                        Literal::Count(atom)
                    }
                }
                1 if !bound.contains('D') => {
                    bound.push('D');
                    Literal::Difference(a, b)
                }
                2 => Literal::AtMost(a, b),
                3 => {
                    let other = rng.random_range(0..readable);
                    let mut has = self.random_atom(other, &bound, self.tables[other].keys, rng);
                    let is_int = |atom: &Atom| atom.1.len() > usize::from(self.is_node(atom.0, 0));
                    if is_int(&atom) && is_int(&has) {
                        *atom.1.last_mut().unwrap() = Term::Variable('L');
                        has.1[usize::from(self.is_node(other, 0))] = Term::Variable('L');
                    }
                    Literal::Every(atom, has)
                }
                _ => Literal::Not(atom),
            });
        }
        Rule { head: self.random_atom(head, &bound, usize::MAX, rng), body }
    }

    /// The first `filled` columns are never `_`.
    fn random_atom(&self, table: usize, names: &str, filled: usize, rng: &mut ChaCha8Rng) -> Atom {
        let term = |column| match column >= filled && rng.random_bool(0.3) {
            true => Term::Any,
            false => random_term(names, self.is_node(table, column), self.unit, rng),
        };
        Atom(table, (0..self.tables[table].columns).map(term).collect())
    }
}

fn random_term(names: &str, is_node: bool, unit: u64, rng: &mut ChaCha8Rng) -> Term {
    let names: Vec<_> = names.chars().filter(|&name| (name == 'P') == is_node).collect();
    match names.choose(rng) {
        Some(&name) if rng.random_bool(0.9) => Term::Variable(name),
        _ if is_node => Term::Me,
        _ => Term::Constant(unit * rng.random_range(0..DOMAIN)),
    }
}

impl Literal {
    fn extend(&self, bindings: &Bindings, state: &State) -> Vec<Bindings> {
        let when = |holds: bool| Vec::from_iter(holds.then(|| bindings.clone()));
        let with = |name, value| bindings.clone().into_iter().chain([(name, value)]).collect();
        match self {
            Self::Plain(atom) => atom.matches(bindings, state),
            Self::Not(atom) => when(atom.matches(bindings, state).is_empty()),
            Self::Count(atom) => vec![with('N', atom.matches(bindings, state).len() as u64)],
            Self::Sum(atom) => {
                let rows = atom.matches(bindings, state);
                let sum: u128 = rows.iter().map(|row| u128::from(row[&'L'])).sum();
                Vec::from_iter(sum.try_into().ok().map(|sum| with('N', sum)))
            }
            Self::Every(rows, has) => when(
                rows.matches(bindings, state).iter().all(|row| !has.matches(row, state).is_empty()),
            ),
            Self::Difference(a, b) => Vec::from_iter(
                a.value(bindings).checked_sub(b.value(bindings)).map(|it| with('D', it)),
            ),
            Self::AtMost(a, b) => when(a.value(bindings) <= b.value(bindings)),
        }
    }
}

impl Atom {
    fn matches(&self, bindings: &Bindings, state: &State) -> Vec<Bindings> {
        let unify = |row: &Vec<u64>| {
            let mut bindings = bindings.clone();
            let agrees = self.1.iter().zip(row).all(|(&term, &value)| match term {
                Term::Any => true,
                Term::Variable(name) => *bindings.entry(name).or_insert(value) == value,
                _ => term.value(&bindings) == value,
            });
            agrees.then_some(bindings)
        };
        state[self.0].iter().filter_map(unify).collect()
    }
}

impl Term {
    fn value(self, bindings: &Bindings) -> u64 {
        match self {
            Self::Any | Self::Me => 0,
            Self::Constant(value) => value,
            Self::Variable(name) => bindings[&name],
        }
    }
}

impl std::fmt::Display for Literal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Plain(atom) => write!(f, "{atom}"),
            Self::Not(atom) => write!(f, "not {atom}"),
            Self::Count(atom) => write!(f, "N = count {atom}"),
            Self::Sum(atom) => write!(f, "N = sum L of {atom}"),
            Self::Every(rows, has) => write!(f, "every {rows} has {has}"),
            Self::Difference(a, b) => write!(f, "D = {a} - {b}"),
            Self::AtMost(a, b) => write!(f, "{a} <= {b}"),
        }
    }
}

impl std::fmt::Display for Atom {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "t{}({})", self.0, Vec::from_iter(self.1.iter().map(Term::to_string)).join(", "))
    }
}

impl std::fmt::Display for Term {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Any => write!(f, "_"),
            Self::Me => write!(f, "me"),
            Self::Constant(value) => write!(f, "{value}"),
            Self::Variable(name) => write!(f, "{name}"),
        }
    }
}
