//! The rule language of docs/rules.md, read without the product's parser. The text must be valid.

use std::cmp::Ordering;
use std::fmt;
use std::net::Ipv4Addr;
use std::rc::Rc;

use itertools::Itertools;

pub type Name = Rc<str>;
pub type Row = Rc<[Value]>;

/// A prefix is only a text here, so `in` does not apply to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Value {
    Int(u64),
    Node(usize),
    Text(Name),
    Path(Rc<[usize]>),
}

#[derive(Clone, Default)]
pub struct Program {
    pub tables: Vec<Table>,
    pub rules: Vec<Rule>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Input,
    Choice,
    Derived,
    Message,
}

#[derive(Clone)]
pub struct Table {
    pub kind: Kind,
    pub name: Name,
    pub types: Vec<Name>,
    /// How many columns the key has.
    pub keys: usize,
    pub prefer: Vec<Criterion>,
    text: String,
}

#[derive(Clone)]
pub struct Criterion {
    pub column: usize,
    pub is_max: bool,
    pub is_length: bool,
}

#[derive(Clone)]
pub struct Rule {
    pub head: Atom,
    /// Each with its text. What binds a variable comes before what tests it.
    pub body: Vec<(Literal, String)>,
    /// The text up to the body.
    opening: String,
}

#[derive(Clone)]
pub struct Atom {
    pub table: Name,
    pub terms: Vec<Term>,
}

#[derive(Clone)]
pub enum Literal {
    Holds(Atom),
    Not(Atom),
    Every(Atom, Atom),
    Count(Term, Atom),
    Assign(Term, Term),
    Test(Term, &'static str, Term),
}

#[derive(Clone, PartialEq)]
pub enum Term {
    Any,
    Me,
    Variable(Name),
    Constant(Value),
    /// An operator, a function, or `[` for a path.
    Apply(Name, Vec<Term>),
}

impl Program {
    pub fn parse(text: &str) -> Self {
        let code = text.lines().flat_map(|line| line.split('#').next().unwrap().split_whitespace());
        let (code, mut program) = (code.collect_vec().join(" "), Self::default());
        for statement in split(&code, ".") {
            if statement.starts_with("rule ") || statement.starts_with("allow ") {
                program.rules.push(Rule::parse(statement));
            } else {
                program.tables.push(Table::parse(statement));
            }
        }
        program
    }

    pub fn table(&self, name: &str) -> &Table {
        self.find(name).unwrap_or_else(|| panic!("there is no table {name}"))
    }

    pub fn find(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| &*table.name == name)
    }

    pub fn rules_for<'a>(&'a self, table: &'a str) -> impl Iterator<Item = &'a Rule> {
        self.rules.iter().filter(move |rule| &*rule.head.table == table)
    }

    pub fn rests_on_itself(&self, table: &Name) -> bool {
        self.beneath(table).contains(table)
    }

    /// The tables that one is derived from, in any number of steps. They end at inputs and choices.
    pub fn beneath(&self, table: &Name) -> Vec<Name> {
        let (mut found, mut queue) = (Vec::new(), vec![table.clone()]);
        while let Some(table) = queue.pop() {
            let rules = self.rules_for(&table).filter(|_| !self.table(&table).is_given());
            for atom in rules.flat_map(Rule::atoms) {
                if !found.contains(&atom.table) {
                    found.push(atom.table.clone());
                    queue.push(atom.table.clone());
                }
            }
        }
        found
    }
}

impl Table {
    /// Whether the application gives its tuples.
    pub fn is_given(&self) -> bool {
        matches!(self.kind, Kind::Input | Kind::Choice)
    }

    fn parse(text: &str) -> Self {
        let text = split(text, " says ")[0];
        let (kind, rest) = text.split_once(' ').unwrap();
        let (signature, prefer) = rest.split_once(" prefer ").unwrap_or((rest, ""));
        let (name, columns) = call(signature).unwrap();
        let (keys, values) = columns.split_once("->").unwrap_or((columns, ""));
        let (keys, values) = (split(keys, ","), split(values, ","));
        let columns = keys.iter().chain(&values).map(|it| it.split_once(": ").unwrap());
        let (names, types): (Vec<_>, Vec<_>) = columns.unzip();
        let criterion = |text: &str| {
            let length = call(&text[4..]).map(|(_, column)| column);
            let column = names.iter().position(|&it| it == length.unwrap_or(&text[4..])).unwrap();
            Criterion { column, is_max: text.starts_with("max"), is_length: length.is_some() }
        };
        Self {
            kind: match kind {
                "input" => Kind::Input,
                "choice" => Kind::Choice,
                "derived" => Kind::Derived,
                _ => Kind::Message,
            },
            name: name.into(),
            types: types.into_iter().map(Name::from).collect(),
            keys: keys.len(),
            prefer: split(prefer, ",").into_iter().map(criterion).collect(),
            text: text.to_owned(),
        }
    }
}

impl Rule {
    pub fn atoms(&self) -> impl Iterator<Item = &Atom> {
        let atoms = self.body.iter().flat_map(|(literal, _)| match literal {
            Literal::Holds(it) | Literal::Not(it) | Literal::Count(_, it) => [Some(it), None],
            Literal::Every(each, has) => [Some(each), Some(has)],
            Literal::Assign(..) | Literal::Test(..) => [None, None],
        });
        atoms.flatten()
    }

    pub fn without(&self, literal: usize) -> Self {
        let mut rule = self.clone();
        rule.body.remove(literal);
        Self::parse(&without_lone_variables(&rule.to_string()))
    }

    fn parse(text: &str) -> Self {
        let (opening, body) = text.split_once(" :- ").unwrap_or((text, ""));
        let body = split(body, ",").into_iter().map(|it| (Literal::parse(it), it.to_owned()));
        let body = body.sorted_by_key(|(literal, _)| match literal {
            Literal::Holds(_) => 0,
            Literal::Count(..) | Literal::Assign(..) => 1,
            _ => 2,
        });
        let head = Atom::parse(opening.split_once(": ").unwrap().1);
        Self { head, body: body.collect(), opening: opening.to_owned() }
    }
}

impl Literal {
    fn parse(text: &str) -> Self {
        if let Some((each, has)) = text.strip_prefix("every ").and_then(|it| it.split_once(" has "))
        {
            return Self::Every(Atom::parse(each), Atom::parse(has));
        } else if let Some(atom) = text.strip_prefix("not ") {
            return Self::Not(Atom::parse(atom));
        } else if let Some((number, atom)) = text.split_once(" = count ") {
            return Self::Count(Term::parse(number), Atom::parse(atom));
        } else if let Some((variable, term)) = text.split_once(" = ") {
            return Self::Assign(Term::parse(variable), Term::parse(term));
        }
        let test = |sign: &'static str| {
            let (left, right) = text.split_once(sign)?;
            Some(Self::Test(Term::parse(left), sign.trim(), Term::parse(right)))
        };
        let signs = [" == ", " != ", " <= ", " >= ", " < ", " > ", " not in ", " in "];
        signs.into_iter().find_map(test).unwrap_or_else(|| Self::Holds(Atom::parse(text)))
    }
}

impl Atom {
    fn parse(text: &str) -> Self {
        let (table, terms) = call(text).unwrap();
        Self { table: table.into(), terms: Term::list(terms) }
    }
}

impl Term {
    fn list(text: &str) -> Vec<Self> {
        split(text, ",").into_iter().map(Self::parse).collect()
    }

    fn parse(text: &str) -> Self {
        for signs in ["+-", "*/%"] {
            if let Some(at) = outermost(text).filter(|&at| signs.contains(&text[at..=at])).last() {
                let sides = [&text[..at], &text[at + 1..]].map(|side| Self::parse(side.trim()));
                return Self::Apply(text[at..=at].into(), sides.into());
            }
        }
        match (text, call(text)) {
            ("_", _) => Self::Any,
            ("me", _) => Self::Me,
            _ if text.starts_with('[') => {
                Self::Apply("[".into(), Self::list(&text[1..text.len() - 1]))
            }
            (_, Some(("", inner))) => Self::parse(inner),
            (_, Some((function, terms))) => Self::Apply(function.into(), Self::list(terms)),
            _ if text.starts_with(char::is_uppercase) => Self::Variable(text.into()),
            _ => Self::Constant(Value::parse(text)),
        }
    }
}

impl Value {
    pub fn parse(text: &str) -> Self {
        if let Some(nodes) = text.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
            return Self::Path(split(nodes, ",").into_iter().filter_map(node_number).collect());
        }
        let plain = text.parse().ok().map(Self::Int).or(node_number(text).map(Self::Node));
        plain.unwrap_or_else(|| Self::Text(text.trim_matches('"').into()))
    }

    pub fn address(&self) -> Option<Ipv4Addr> {
        if let Self::Text(text) = self { text.parse().ok() } else { None }
    }

    /// Its length, if it is a prefix that has this address.
    pub fn covering(&self, address: &Self) -> Option<u32> {
        let (Self::Text(text), address) = (self, address.address()?) else { return None };
        let (first, bits) = text.split_once('/')?;
        let apart = first.parse::<Ipv4Addr>().ok()?.to_bits() ^ address.to_bits();
        bits.parse().ok().filter(|&bits| bits <= apart.leading_zeros())
    }

    pub fn length(&self) -> Option<usize> {
        match self {
            Self::Text(text) => Some(text.len()),
            Self::Path(nodes) => Some(nodes.len()),
            Self::Int(_) | Self::Node(_) => None,
        }
    }
}

impl Ord for Value {
    fn cmp(&self, other: &Self) -> Ordering {
        self.length().cmp(&other.length()).then_with(|| match (self, other) {
            (Self::Int(one), Self::Int(other)) => one.cmp(other),
            (Self::Node(one), Self::Node(other)) => one.cmp(other),
            (Self::Text(one), Self::Text(other)) => one.cmp(other),
            (Self::Path(one), Self::Path(other)) => one.cmp(other),
            _ => panic!("{self} and {other} have different types"),
        })
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Int(number) => write!(f, "{number}"),
            Self::Node(node) => write!(f, "r-{node}"),
            Self::Text(text) => write!(f, "{text}"),
            Self::Path(nodes) => {
                write!(f, "[{}]", nodes.iter().map(|&it| Self::Node(it)).join(", "))
            }
        }
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.tables.iter().try_for_each(|table| writeln!(f, "{}.", table.text))?;
        self.rules.iter().try_for_each(|rule| writeln!(f, "{rule}."))
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let body = self.body.iter().map(|(_, text)| text).join(", ");
        write!(f, "{}{}{body}", self.opening, if body.is_empty() { "" } else { " :- " })
    }
}

/// Writes `_` for each variable that a rule has only once.
pub fn without_lone_variables(rule: &str) -> String {
    let runs = rule.chars().chunk_by(|letter| letter.is_alphanumeric());
    let words: Vec<String> = runs.into_iter().map(|(_, letters)| letters.collect()).collect();
    let counts = words.iter().counts();
    let is_lone = |word: &String| word.starts_with(char::is_uppercase) && counts[word] == 1;
    words.iter().map(|word| if is_lone(word) { "_" } else { word }).collect()
}

pub fn node_number(name: &str) -> Option<usize> {
    name.strip_prefix("r-")?.parse().ok()
}

/// Takes `name(inner)` apart.
pub fn call(text: &str) -> Option<(&str, &str)> {
    text.strip_suffix(')')?.split_once('(')
}

/// The parts that are not empty, between the separators that are outside brackets and quotes.
pub fn split<'a>(text: &'a str, separator: &str) -> Vec<&'a str> {
    let (mut parts, mut start) = (Vec::new(), 0);
    for at in outermost(text).filter(|&at| text[at..].starts_with(separator)) {
        parts.push(&text[start..at]);
        start = at + separator.len();
    }
    parts.push(&text[start..]);
    parts.into_iter().map(str::trim).filter(|part| !part.is_empty()).collect()
}

fn outermost(text: &str) -> impl Iterator<Item = usize> {
    let (mut depth, mut is_quoted) = (0, false);
    text.char_indices().filter_map(move |(at, letter)| {
        match letter {
            '"' => is_quoted = !is_quoted,
            '(' | '[' if !is_quoted => depth += 1,
            ')' | ']' if !is_quoted => depth -= 1,
            _ => {}
        }
        (depth == 0 && !is_quoted).then_some(at)
    })
}
