//! The rules, evaluated the slow and obvious way, from `docs/rules.md`.
//!
//! It shares the syntax tree and the encoding of tuples with the product, and nothing else. A
//! mistake in the engine or in the checker's solver is therefore not repeated here.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use inquest_roster::NodeId;
use inquest_rules::syntax::{self, Call, Clause, Comparison, File, Form, Literal, Term};
use inquest_rules::{Kind, Program, TableId, Tuple, Value};

pub type Key = Vec<u8>;
pub type State = BTreeMap<Key, Fact>;

const MAX_PATH: usize = 255;

#[derive(Clone, Debug)]
pub struct Fact {
    pub tuple: Tuple,
    values: Vec<Value>,
    /// The moment of the run at which it, or what it rests on, last changed.
    pub since: usize,
}

/// One way in which a rule gives a tuple.
#[derive(Clone, Debug)]
pub struct Derivation {
    pub tuple: Tuple,
    pub rule: usize,
    /// The `since` and key of each fact that it rests on.
    pub support: Vec<(usize, Key)>,
    values: Vec<Value>,
    /// The tables that it negates or gathers, with the columns that it gives.
    scans: Vec<(TableId, Vec<Option<Value>>)>,
}

pub struct Rules<'a> {
    file: File<'a>,
    /// Turns tuples into values and back.
    codec: &'a Program,
}

/// A rule's body, part of the way through.
#[derive(Clone, Default)]
struct Attempt<'a> {
    bound: Vec<(&'a str, Value)>,
    support: Vec<(usize, Key)>,
    scans: Vec<(TableId, Vec<Option<Value>>)>,
}

struct Search<'a> {
    rules: &'a Rules<'a>,
    me: NodeId,
    state: &'a State,
}

impl<'a> Rules<'a> {
    pub fn new(text: &'a str, codec: &'a Program) -> Self {
        Self { file: syntax::tree(text).expect("the roster's program parses"), codec }
    }

    /// None unless the tuple is whole and valid.
    pub fn fact(&self, tuple: &Tuple, since: usize) -> Option<Fact> {
        self.codec.validate(tuple, true).ok()?;
        let values = self.codec.values(tuple).into_iter().collect::<Option<_>>()?;
        Some(Fact { tuple: tuple.clone(), values, since })
    }

    pub fn kind(&self, table: TableId) -> Option<Kind> {
        Some(self.file.tables.get(usize::from(table.0).checked_sub(1)?)?.kind)
    }

    /// The tables of one kind, each after the derived tables that it reads.
    pub fn tables(&self, kind: Kind) -> Vec<TableId> {
        let all = (1..=self.file.tables.len() as u8).map(TableId);
        let mut tables: Vec<_> = all.filter(|&table| self.kind(table) == Some(kind)).collect();
        tables.sort_by_cached_key(|&table| self.depth(table));
        tables
    }

    /// The tables in the bodies of a table's rules.
    pub fn read_by(&self, table: TableId) -> Vec<TableId> {
        let literals = self.clauses(table).flat_map(|(_, clause)| &clause.body);
        literals.flat_map(|(_, literal)| atoms(literal)).map(|atom| self.table(atom)).collect()
    }

    /// For each key of a derived table, or of the sends of a message table: its candidates, best first.
    pub fn candidates(
        &self,
        me: NodeId,
        table: TableId,
        state: &State,
    ) -> BTreeMap<Key, Vec<Derivation>> {
        let search = Search { rules: self, me, state };
        let mut by_key = BTreeMap::<Key, Vec<Derivation>>::new();
        for (rule, clause) in self.clauses(table) {
            for attempt in search.solve(clause, Attempt::default()) {
                if let Some(found) = search.conclude(rule, clause, attempt) {
                    by_key.entry(found.tuple.key().to_vec()).or_default().push(found);
                }
            }
        }
        by_key.values_mut().for_each(|all| all.sort_by(|a, b| self.rank(table, a, b)));
        by_key
    }

    /// Every way in which an `allow` rule permits a choice.
    pub fn permissions(&self, me: NodeId, choice: &Tuple, state: &State) -> Vec<Derivation> {
        let (search, mut found) = (Search { rules: self, me, state }, Vec::new());
        let Some(Fact { values, .. }) = self.fact(choice, 0) else { return found };
        for (rule, clause) in self.clauses(choice.table()) {
            let start = search.unify(&clause.head, &values, &Attempt::default());
            for Attempt { support, scans, .. } in
                start.into_iter().flat_map(|start| search.solve(clause, start))
            {
                let (tuple, values) = (choice.clone(), values.clone());
                found.push(Derivation { tuple, rule, support, values, scans });
            }
        }
        found
    }

    /// Whether a change to this key could bring the derivation about, or end it.
    pub fn bears_on(&self, key: &[u8], derivation: &Derivation) -> bool {
        let tuple = Tuple::new(key, &[]);
        let columns = self.codec.values(&tuple);
        let is_scanned = |(table, given): &(TableId, Vec<Option<Value>>)| {
            let agrees =
                |(a, b): (&Option<Value>, &Option<Value>)| a.is_none() || b.is_none() || a == b;
            *table == tuple.table()
                && !tuple.is_outgoing()
                && given.iter().zip(&columns).all(agrees)
        };
        derivation.support.iter().any(|(_, cited)| cited == key)
            || derivation.scans.iter().any(is_scanned)
    }

    fn depth(&self, table: TableId) -> usize {
        let derived = self.read_by(table).into_iter();
        let derived = derived.filter(|&read| self.kind(read) == Some(Kind::Derived));
        derived.map(|read| 1 + self.depth(read)).max().unwrap_or(0)
    }

    fn clauses(&self, table: TableId) -> impl Iterator<Item = (usize, &Clause<'a>)> {
        let declaration = self.file.tables.get(usize::from(table.0).wrapping_sub(1));
        let name = declaration.map(|declaration| declaration.name.text);
        self.file.rules.iter().enumerate().filter(move |(_, it)| Some(it.head.name.text) == name)
    }

    fn table(&self, atom: &Call) -> TableId {
        let index = self.file.tables.iter().position(|table| table.name.text == atom.name.text);
        TableId(1 + index.expect("the program has compiled") as u8)
    }

    /// By `prefer`, then the lowest value columns, the earliest rule and the oldest causes.
    fn rank(&self, table: TableId, a: &Derivation, b: &Derivation) -> Ordering {
        let declaration = &self.file.tables[usize::from(table.0) - 1];
        let preferred = declaration.preferences.iter().map(|criterion| {
            let mut names = declaration.columns.iter().map(|(name, _)| name.text);
            let column = names.position(|name| name == criterion.column.text).expect("it exists");
            let (a, b) = (&a.values[column], &b.values[column]);
            let ascending =
                if criterion.by_length { length(a).cmp(&length(b)) } else { order(a, b) };
            if criterion.highest { ascending.reverse() } else { ascending }
        });
        let lowest = a.values.iter().zip(&b.values).map(|(a, b)| order(a, b));
        let by_value = preferred.chain(lowest).fold(Ordering::Equal, Ordering::then);
        by_value.then_with(|| (a.rule, &a.support).cmp(&(b.rule, &b.support)))
    }
}

impl<'a> Search<'a> {
    /// Joins the plain atoms, and then takes each other part once its variables have values.
    fn solve(&self, clause: &'a Clause<'a>, start: Attempt<'a>) -> Vec<Attempt<'a>> {
        let (mut attempts, mut pending) = (vec![start], Vec::new());
        for (_, literal) in &clause.body {
            let Literal::Atom(atom) = literal else {
                pending.push(literal);
                continue;
            };
            attempts = attempts.iter().flat_map(|attempt| self.matches(atom, attempt)).collect();
        }
        while let Some(Attempt { bound, .. }) = attempts.first().filter(|_| !pending.is_empty()) {
            let is_awaited = |name: &str, by: &Literal| {
                let gives =
                    |other: &&Literal| !std::ptr::eq(*other, by) && target(other) == Some(name);
                bound.iter().all(|(known, _)| *known != name) && pending.iter().any(gives)
            };
            let is_ready = |it: &&Literal| !variables(it).iter().any(|name| is_awaited(name, it));
            let next = pending.iter().position(is_ready).expect("the program has compiled");
            let literal = pending.remove(next);
            attempts = attempts.into_iter().filter_map(|it| self.apply(literal, it)).collect();
        }
        attempts
    }

    fn apply(&self, literal: &'a Literal<'a>, mut attempt: Attempt<'a>) -> Option<Attempt<'a>> {
        for atom in atoms(literal) {
            let given = atom.arguments.iter().map(|term| self.value(term, &attempt)).collect();
            attempt.scans.push((self.rules.table(atom), given));
        }
        let alone = Attempt { bound: attempt.bound.clone(), ..Attempt::default() };
        match literal {
            Literal::Atom(_) => unreachable!("plain atoms are joined first"),
            Literal::Not(atom) => self.matches(atom, &alone).is_empty().then_some(attempt),
            Literal::Count(name, atom) => {
                let rows = self.matches(atom, &alone);
                let count = Value::Int(rows.len() as u64);
                attempt.support.extend(rows.into_iter().flat_map(|row| row.support));
                attempt.bind(name.text, &count).then_some(attempt)
            }
            Literal::Sum(name, added, atom) => {
                let rows = self.matches(atom, &alone);
                let added = Term { word: *added, form: Form::Variable };
                let sum =
                    rows.iter().try_fold(0_u64, |sum, row| match self.value(&added, row)? {
                        Value::Int(number) => sum.checked_add(number),
                        _ => None,
                    })?;
                attempt.support.extend(rows.into_iter().flat_map(|row| row.support));
                attempt.bind(name.text, &Value::Int(sum)).then_some(attempt)
            }
            Literal::Every(rows, partner) => {
                for row in self.matches(rows, &alone) {
                    attempt.support.extend(self.matches(partner, &row).pop()?.support);
                }
                Some(attempt)
            }
            Literal::Let(name, term) => {
                let value = self.value(term, &attempt)?;
                attempt.bind(name.text, &value).then_some(attempt)
            }
            Literal::Test(left, comparison, expected, right) => {
                let (left, right) = (self.value(left, &attempt)?, self.value(right, &attempt)?);
                let holds = match (comparison, &left, &right) {
                    (Comparison::Order(wanted), ..) => order(&left, &right) == *wanted,
                    (Comparison::In, Value::Node(node), Value::Path(path)) => path.contains(node),
                    (Comparison::In, Value::Prefix(inner), Value::Prefix(outer)) => {
                        outer.contains(inner)
                    }
                    (Comparison::In, ..) => return None,
                };
                (holds == *expected).then_some(attempt)
            }
        }
    }

    fn matches(&self, atom: &'a Call<'a>, attempt: &Attempt<'a>) -> Vec<Attempt<'a>> {
        let space = 2 * self.rules.table(atom).0;
        let extend = |(key, fact): (&Key, &Fact)| {
            let mut next = self.unify(atom, &fact.values, attempt)?;
            next.support.push((fact.since, key.clone()));
            Some(next)
        };
        self.state.range(vec![space]..vec![space + 1]).filter_map(extend).collect()
    }

    fn unify(
        &self,
        atom: &'a Call<'a>,
        values: &[Value],
        with: &Attempt<'a>,
    ) -> Option<Attempt<'a>> {
        let columns = || atom.arguments.iter().zip(values);
        if columns().any(|(term, value)| self.value(term, with).is_some_and(|it| it != *value)) {
            return None;
        }
        let mut attempt = with.clone();
        let mut variables = columns().filter(|(term, _)| matches!(term.form, Form::Variable));
        variables.all(|(term, value)| attempt.bind(term.word.text, value)).then_some(attempt)
    }

    fn conclude(&self, rule: usize, clause: &Clause, attempt: Attempt) -> Option<Derivation> {
        let values = clause.head.arguments.iter().map(|term| self.value(term, &attempt));
        let (values, table) = (values.collect::<Option<Vec<_>>>()?, self.rules.table(&clause.head));
        let mut tuple = self.rules.codec.tuple(table, &values).ok()?;
        if self.rules.kind(table) == Some(Kind::Message) {
            let peer = Some(tuple.peer()).filter(|&peer| peer != self.me)?;
            tuple = tuple.mirrored(peer);
        }
        Some(Derivation { tuple, rule, support: attempt.support, values, scans: attempt.scans })
    }

    fn value(&self, term: &Term, attempt: &Attempt) -> Option<Value> {
        let all = |terms: &[Term]| -> Option<Vec<_>> {
            terms.iter().map(|term| self.value(term, attempt)).collect()
        };
        match &term.form {
            Form::Any => None,
            Form::Me => Some(Value::Node(self.me)),
            Form::Variable => {
                let mut bound = attempt.bound.iter();
                bound.find(|(name, _)| *name == term.word.text).map(|(_, value)| value.clone())
            }
            Form::Int(number) => Some(Value::Int(*number)),
            Form::Text(text) => Some(Value::Text(text.clone())),
            Form::List(terms) => {
                let node = |value| if let Value::Node(node) = value { Some(node) } else { None };
                all(terms)?.into_iter().map(node).collect::<Option<_>>().map(Value::Path)
            }
            Form::Call(call) => function(call.name.text, &all(&call.arguments)?),
        }
    }
}

impl<'a> Attempt<'a> {
    /// Gives a variable its value, or compares with the one that it has.
    fn bind(&mut self, name: &'a str, value: &Value) -> bool {
        if let Some((_, known)) = self.bound.iter().find(|(known, _)| *known == name) {
            return known == value;
        }
        self.bound.push((name, value.clone()));
        true
    }
}

fn function(name: &str, arguments: &[Value]) -> Option<Value> {
    use Value::{Int, Node, Path, Prefix, Text};
    match (name, arguments) {
        ("+", [Int(a), Int(b)]) => a.checked_add(*b).map(Int),
        ("-", [Int(a), Int(b)]) => a.checked_sub(*b).map(Int),
        ("*", [Int(a), Int(b)]) => a.checked_mul(*b).map(Int),
        ("/", [Int(a), Int(b)]) => a.checked_div(*b).map(Int),
        ("%", [Int(a), Int(b)]) => a.checked_rem(*b).map(Int),
        ("+", [Path(a), Path(b)]) => {
            (a.len() + b.len() <= MAX_PATH).then(|| Path([&a[..], b].concat()))
        }
        ("min", [a, b]) => Some(std::cmp::min_by(a, b, |a, b| order(a, b)).clone()),
        ("max", [a, b]) => Some(std::cmp::max_by(a, b, |a, b| order(a, b)).clone()),
        ("len", [value]) => Some(Int(length(value) as u64)),
        ("first", [Path(path)]) => path.first().copied().map(Node),
        ("last", [Path(path)]) => path.last().copied().map(Node),
        ("prefix", [Text(text)]) => text.parse().ok().map(Prefix),
        _ => None,
    }
}

fn length(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Path(path) => path.len(),
        _ => 0,
    }
}

fn order(a: &Value, b: &Value) -> Ordering {
    match (a, b) {
        (Value::Prefix(a), Value::Prefix(b)) => {
            let [a, b] = [a, b].map(|net| (net.addr().is_ipv6(), net.prefix_len(), net.addr()));
            a.cmp(&b)
        }
        _ => length(a).cmp(&length(b)).then_with(|| a.cmp(b)),
    }
}

fn atoms<'t, 'a>(literal: &'t Literal<'a>) -> Vec<&'t Call<'a>> {
    match literal {
        Literal::Atom(atom)
        | Literal::Not(atom)
        | Literal::Count(_, atom)
        | Literal::Sum(_, _, atom) => vec![atom],
        Literal::Every(rows, partner) => vec![rows, partner],
        Literal::Let(..) | Literal::Test(..) => Vec::new(),
    }
}

/// The variable that a part of a body gives a value.
fn target<'a>(literal: &Literal<'a>) -> Option<&'a str> {
    match literal {
        Literal::Count(name, _) | Literal::Sum(name, ..) | Literal::Let(name, _) => Some(name.text),
        _ => None,
    }
}

/// The variables that a part of a body reads.
fn variables<'a>(literal: &Literal<'a>) -> Vec<&'a str> {
    let mut open: Vec<_> = match literal {
        Literal::Let(_, term) => vec![term],
        Literal::Test(left, _, _, right) => vec![left, right],
        _ => atoms(literal).into_iter().flat_map(|atom| &atom.arguments).collect(),
    };
    let mut names = Vec::new();
    while let Some(term) = open.pop() {
        match &term.form {
            Form::Variable => names.push(term.word.text),
            Form::List(terms) | Form::Call(Call { arguments: terms, .. }) => open.extend(terms),
            _ => {}
        }
    }
    names
}
