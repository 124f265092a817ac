//! Tuples as people type and read them: `route(10.4.0.0/16, r-88, 12, [r-7, r-88])`.
//!
//! A message that a node sent shows its peer as `to r-3`.

mod pasted;

use std::str::FromStr;

use inquest_roster::{NodeId, Roster};
use ipnet::IpNet;
use itertools::Itertools;

pub use self::pasted::{find_node, has_alias, unpasted};
use crate::syntax::{Mistake, Word};
use crate::{Invalid, Kind, ParseError, Pattern, Program, Table, Tuple, Type, Value};

const SENT_TO: &str = "to ";

/// Which columns of a text are read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Columns {
    All,
    Key,
    /// The key if it names no value, and otherwise all.
    Given,
}

impl Program {
    /// Reads a tuple with all of its columns.
    pub fn parse_tuple(&self, text: &str, roster: &Roster) -> Result<Tuple, ParseError> {
        let read = || Typed::read(self, text, roster)?.tuple(self, Columns::All);
        read().map_err(|mistake| mistake.located(text))
    }

    /// Reads a key. Value columns may follow, and are dropped.
    pub fn parse_key(&self, text: &str, roster: &Roster) -> Result<Tuple, ParseError> {
        let read = || Typed::read(self, text, roster)?.tuple(self, Columns::Key);
        read().map_err(|mistake| mistake.located(text))
    }

    /// Reads what is to be dropped: a key, or a tuple with all of its values.
    pub fn parse_dropped(&self, text: &str, roster: &Roster) -> Result<Tuple, ParseError> {
        let read = || Typed::read(self, text, roster)?.tuple(self, Columns::Given);
        read().map_err(|mistake| mistake.located(text))
    }

    /// Reads a tuple or a key, for a reader whose roster may be old. In a later one, anything but a
    /// node's exact name could stand for another node.
    pub fn parse_exact(
        &self,
        text: &str,
        roster: &Roster,
        columns: Columns,
    ) -> Result<Tuple, ParseError> {
        let read = || {
            let typed = Typed::read(self, text, roster)?;
            typed.check_names(roster)?;
            typed.tuple(self, columns)
        };
        read().map_err(|mistake| mistake.located(text))
    }

    /// Reads a pattern: `_` and columns left off the end match anything, and an address may stand
    /// for a prefix.
    pub fn parse_pattern(&self, text: &str, roster: &Roster) -> Result<Pattern, ParseError> {
        let read = || Typed::read(self, text, roster)?.pattern(self);
        read().map_err(|mistake| mistake.located(text))
    }

    /// The tuple that a bare prefix, address or name stands for: `route(10.4.9.9)` or `done(etl)`.
    /// Its table is the first derived or observed one whose whole key is such a value. None if the text is a
    /// tuple or a table already.
    pub fn tuple_for_bare(&self, text: &str) -> Option<String> {
        self.bare_in(Kind::Derived, text)
    }

    /// The same for an input: `originate(10.4.0.0/16)`.
    pub fn input_for_bare(&self, text: &str) -> Option<String> {
        self.bare_in(Kind::Input, text)
    }

    fn bare_in(&self, kind: Kind, text: &str) -> Option<String> {
        let text = trimmed(text, 0).text;
        let bare = unpasted(text);
        if matches!(&*bare, "" | "_" | "*")
            || bare.contains('(')
            || self.table_spelled(&bare).is_some()
        {
            return None;
        }
        let ty = if pasted::looks_like_prefix(&bare) { Type::Prefix } else { Type::Text };
        Some(format!("{}({text})", self.first_keyed_by(kind, ty)?.name))
    }

    /// The tuple for a bare name that needs quotes, such as `report(v2)`. None if the text starts
    /// with a table, or looks like a prefix.
    pub fn tuple_for_name(&self, name: &str, roster: &Roster) -> Option<String> {
        let start = name.split('(').next()?.trim();
        if self.table_spelled(start).is_some() || pasted::looks_like_prefix(start) {
            return None;
        }
        let name = Value::Text(name.to_owned()).show(roster);
        Some(format!("{}({name})", self.first_keyed_by(Kind::Derived, Type::Text)?.name))
    }

    fn first_keyed_by(&self, kind: Kind, ty: Type) -> Option<&Table> {
        let is_keyed_so = |table: &&Table| {
            let is_of_kind =
                if table.is_observed() { kind == Kind::Derived } else { table.kind == kind };
            is_of_kind && table.key_columns == 1 && table.columns[0].ty == ty
        };
        self.tables.iter().find(is_keyed_so)
    }

    fn table_spelled(&self, name: &str) -> Option<&Table> {
        let in_any_case = || self.tables.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        self.table_named(name).or_else(in_any_case)
    }

    /// Text that reads back as the same tuple or key. An invalid tuple is shown as its bytes.
    pub fn show(&self, tuple: &Tuple, roster: &Roster) -> String {
        match self.pattern_of(tuple) {
            Some(pattern) => self.show_pattern(&pattern, roster),
            None => format!("invalid({:02x?}, {:02x?})", tuple.key(), tuple.value()),
        }
    }

    pub fn show_pattern(&self, pattern: &Pattern, roster: &Roster) -> String {
        let Some(table) = self.table_of(pattern) else { return "invalid()".to_owned() };
        let mut values = self.pattern_values(pattern);
        if values[table.key_columns..].iter().all(Option::is_none) {
            values.truncate(table.key_columns);
        }
        let mut stored: Vec<_> = (0..table.columns.len() as u8).map(Some).collect();
        table.to_declared(&mut stored);
        let shown = |(value, column): (&Option<Value>, _)| match value {
            None => "_".to_owned(),
            Some(Value::Prefix(net)) if column == pattern.address_column && is_host(net) => {
                net.addr().to_string()
            }
            Some(value) => value.show(roster),
        };
        let columns = values.iter().zip(stored).map(shown).collect::<Vec<_>>().join(", ");
        format!("{}({}{columns})", table.name, if pattern.is_outgoing() { SENT_TO } else { "" })
    }

    /// The tuple in its table's own words, if it has a sentence and the columns for it.
    pub fn sentence(&self, tuple: &Tuple, roster: &Roster) -> Option<String> {
        let table = self.table(tuple.table())?;
        let template = if tuple.is_outgoing() { &table.sent } else { &table.says };
        let values = self.pattern_values(&self.pattern_of(tuple)?);
        let mut sentence = String::new();
        for (text, column) in template.as_ref()? {
            sentence += text;
            if let Some(column) = *column {
                sentence += &values[column].as_ref()?.show(roster);
            }
        }
        Some(sentence)
    }
}

impl Value {
    /// As in a tuple. A text is quoted only if it has to be.
    pub fn show(&self, roster: &Roster) -> String {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "_-.:/@+=".contains(c);
        match self {
            Self::Int(number) => number.to_string(),
            Self::Node(node) => roster.name(*node),
            Self::Text(text) if text.chars().all(is_plain) && !is_blank(text) => text.clone(),
            Self::Text(text) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
            Self::Prefix(net) => net.to_string(),
            Self::Path(nodes) => {
                let names: Vec<_> = nodes.iter().map(|&node| roster.name(node)).collect();
                format!("[{}]", names.join(", "))
            }
            Self::AsPath(numbers) => format!("[{}]", numbers.iter().join(", ")),
            Self::Communities(set) => format!("[{}]", set.iter().join(", ")),
        }
    }
}

impl Table {
    pub(crate) fn named<'a>(tables: &'a [Self], name: Word) -> Result<&'a Self, Mistake> {
        let unknown = || name.unknown("table", tables.iter().map(|table| table.name.as_str()));
        tables.iter().find(|table| table.name == name.text).ok_or_else(unknown)
    }

    pub(crate) fn wrong_count(&self, at: Word, given: usize) -> Mistake {
        let (name, count) = (&self.name, self.columns.len());
        let columns = if count == 1 { "column" } else { "columns" };
        self.with_usage(at.mistake(format!("`{name}` has {count} {columns}, not {given}")))
    }

    /// The table with its columns' names: `link(PEER, COST)`.
    pub fn usage(&self) -> String {
        let names: Vec<_> = self.columns.iter().map(|column| column.name.to_uppercase()).collect();
        format!("{}({})", self.name, names.join(", "))
    }

    fn with_usage(&self, mistake: Mistake) -> Mistake {
        mistake.hint(format!("it is {}", self.usage()))
    }
}

/// A tuple or pattern as it was typed.
struct Typed<'a> {
    name: Word<'a>,
    table: &'a Table,
    is_outgoing: bool,
    arguments: Vec<Word<'a>>,
    /// One for each argument.
    values: Vec<Option<Value>>,
    /// The argument that is an address in place of a prefix.
    address: Option<usize>,
}

impl<'a> Typed<'a> {
    fn read(program: &'a Program, text: &'a str, roster: &Roster) -> Result<Self, Mistake> {
        let whole = trimmed(text, 0);
        let unwrapped = whole.text.trim_start_matches(pasted::QUOTES);
        let offset = whole.offset + whole.text.len() - unwrapped.len();
        let is_wrapping = |c| pasted::QUOTES.contains(&c) || ".,;".contains(c);
        let whole = trimmed(unwrapped.trim_end_matches(is_wrapping), offset);
        let (name, rest) = whole.text.split_at(whole.text.find('(').unwrap_or(whole.text.len()));
        let mut arguments =
            split(Word { text: rest, offset: whole.offset + name.len() }, '(', ')')?;
        let name = trimmed(name, whole.offset);
        let table = program.table_spelled(name.text);
        let table = table.map_or_else(|| Table::named(&program.tables, name), Ok)?;
        arguments.pop_if(|last| matches!(last.text, "..." | "…"));
        if arguments.len() > table.columns.len() {
            return Err(table.wrong_count(name, arguments.len()));
        }
        let mut is_outgoing = false;
        if let Some(peer) = arguments.first_mut().filter(|_| table.kind == Kind::Message)
            && let Some(rest) = peer.text.strip_prefix(SENT_TO)
        {
            (*peer, is_outgoing) = (trimmed(rest, peer.offset + SENT_TO.len()), true);
        }
        let (mut values, mut address) = (Vec::new(), None);
        for (index, (&word, column)) in arguments.iter().zip(&table.columns).enumerate() {
            if column.ty == Type::Prefix
                && pasted::address(&unpasted(word.text)).is_some()
                && address.replace(index).is_some()
            {
                let mistake = word.mistake("only one column may be an address");
                return Err(mistake.hint("give the others as prefixes, or as `_`"));
            }
            let is_given = !matches!(word.text, "_" | "*");
            values.push(is_given.then(|| value(word, column.ty, roster)).transpose()?);
        }
        Ok(Self { name, table, is_outgoing, arguments, values, address })
    }

    fn check_names(&self, roster: &Roster) -> Result<(), Mistake> {
        let check = |word: Word, node: NodeId| {
            let (typed, name) = (word.text.trim_matches(pasted::QUOTES), roster.name(node));
            if typed == name || typed.starts_with('#') {
                return Ok(());
            }
            let mistake = word.mistake(format!("`{}` is no node's name", typed.escape_debug()));
            Err(mistake.hint(format!("write `{name}` if you mean that node")))
        };
        self.arguments.iter().zip(&self.values).try_for_each(|(&word, value)| match value {
            Some(Value::Node(node)) => check(word, *node),
            Some(Value::Path(nodes)) => {
                let words = split(word, '[', ']')?.into_iter();
                words.zip(nodes).try_for_each(|(word, &node)| check(word, node))
            }
            _ => Ok(()),
        })
    }

    fn tuple(&self, program: &Program, columns: Columns) -> Result<Tuple, Mistake> {
        if let Some(word) = self.address.map(|index| self.arguments[index]) {
            let mistake = word.mistake(format!("`{word}` is an address, not a prefix"));
            return Err(mistake.hint("add its length, as in 10.4.0.0/16"));
        }
        let table = self.table;
        let is_whole = self.values.iter().flatten().count() == table.columns.len();
        let has_value = self.values.iter().skip(table.key_columns).any(Option::is_some);
        // An observation goes by its key, whatever values the feed last had.
        let is_key = !has_value || !is_whole && table.observed.is_some();
        let key_only = columns == Columns::Key || columns == Columns::Given && is_key;
        let needed = if key_only { table.key_columns } else { table.columns.len() };
        let values: Vec<_> = self.values.iter().take(needed).map_while(Clone::clone).collect();
        if let Some(column) = table.columns[..needed].get(values.len()) {
            let at = self.arguments.get(values.len()).unwrap_or(&self.name);
            return Err(table.with_usage(at.mistake(format!("`{}` needs a value", column.name))));
        }
        let tuple = program.tuple(table.id, &values).map_err(|invalid| self.invalid(&invalid))?;
        Ok(if self.is_outgoing { tuple.mirrored(tuple.peer()) } else { tuple })
    }

    fn pattern(&self, program: &Program) -> Result<Pattern, Mistake> {
        let mut pattern =
            program.pattern(self.table.id, &self.values).map_err(|it| self.invalid(&it))?;
        let mut declared: Vec<_> = (0..self.table.columns.len()).collect();
        self.table.to_stored(&mut declared);
        let stored = declared.iter().position(|&column| Some(column) == self.address);
        pattern.address_column = stored.map(|column| column as u8);
        Ok(if self.is_outgoing { pattern.outgoing() } else { pattern })
    }

    fn invalid(&self, invalid: &Invalid) -> Mistake {
        let limits =
            "a text has at most 255 bytes and no control characters, and a path at most 255 nodes";
        self.name.mistake(invalid.to_string()).hint(limits)
    }
}

fn value(word: Word, ty: Type, roster: &Roster) -> Result<Value, Mistake> {
    if word.text.is_empty() {
        return Err(word.mistake("a column is empty").hint("`_` matches anything"));
    }
    let text = match pasted::unquote(word.text) {
        Some((content, len)) if len == word.text.len() => match pasted::unknown_escape(word.text) {
            None => content,
            Some(c) => {
                let mistake = word.mistake(format!("`\\{}` is no escape", c.escape_debug()));
                return Err(
                    mistake.hint(r"write a backslash as `\\`, and any other character as it is")
                );
            }
        },
        None if has_paired_brackets(word.text) => word.text.to_owned(),
        _ => {
            let mistake = word.mistake(format!("`{}` is not one value", word.text.escape_debug()));
            return Err(
                mistake.hint("give each tuple by itself, and quote the whole of such a text")
            );
        }
    };
    let not_a = |what: &str| word.mistake(format!("`{}` is not {what}", text.escape_debug()));
    match ty {
        Type::Int => text.parse().map(Value::Int).map_err(|_| not_a("a whole number from 0 up")),
        Type::Text => Ok(Value::Text(text)),
        Type::Node => node(Word { text: &text, ..word }, roster).map(Value::Node),
        Type::Prefix => match pasted::prefix(&unpasted(&text)) {
            Some(net) if net == net.trunc() => Ok(Value::Prefix(net)),
            Some(net) => {
                Err(not_a("a network's own prefix").hint(format!("did you mean {}?", net.trunc())))
            }
            None => Err(not_a("a prefix").hint("write it as 10.4.0.0/16 or 2001:db8::/32")),
        },
        Type::Path => {
            let nodes = split(word, '[', ']')?.into_iter().map(|word| node(word, roster));
            nodes.collect::<Result<_, _>>().map(Value::Path)
        }
        Type::AsPath => items(word, &text, "an AS number").map(Value::AsPath),
        Type::Communities => {
            items(word, &text, "a community, such as 65000:1").map(Value::Communities)
        }
    }
}

fn has_paired_brackets(text: &str) -> bool {
    let depth = text.chars().try_fold(0_usize, |depth, c| match c {
        '(' => Some(depth + 1),
        ')' => depth.checked_sub(1),
        _ => Some(depth),
    });
    depth == Some(0)
}

/// The items of a list with commas, or with spaces as routers print it.
pub(crate) fn items<T: FromStr, All: FromIterator<T>>(
    at: Word,
    list: &str,
    what: &str,
) -> Result<All, Mistake> {
    let inner = list.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(list);
    let wrong = |item: &str| at.mistake(format!("`{}` is not {what}", item.escape_debug()));
    let items = inner.split([',', ' ']).filter(|item| !item.is_empty());
    items.map(|item| item.parse().map_err(|_| wrong(item))).collect()
}

/// `#12` is how a node that the roster lacks is shown.
fn node(word: Word, roster: &Roster) -> Result<NodeId, Mistake> {
    let numbered = word.text.strip_prefix('#').and_then(|number| number.parse().ok()).map(NodeId);
    numbered.map_or_else(|| find_node(roster, word.text), Ok).map_err(|unknown| {
        let mistake =
            word.mistake(format!("the roster has no node `{}`", word.text.escape_debug()));
        mistake.hint(format!("the nearest name is `{}`", unknown.nearest))
    })
}

/// The items between the commas of a bracketed `list`, which may also be left out altogether.
fn split(list: Word<'_>, open: char, close: char) -> Result<Vec<Word<'_>>, Mistake> {
    if list.text.is_empty() {
        return Ok(Vec::new());
    }
    let inner = list.text.strip_prefix(open).and_then(|rest| rest.strip_suffix(close));
    let inner =
        inner.ok_or_else(|| list.mistake(format!("expected a list from `{open}` to `{close}`")))?;
    let mut rest = trimmed(inner, list.offset + 1);
    let mut items = Vec::new();
    if rest.text.is_empty() {
        return Ok(items);
    }
    loop {
        let unbroken = match rest.text.chars().next() {
            Some(c) if pasted::opens_text(c) => pasted::unquote(rest.text).map(|(_, len)| len),
            Some('[') => rest.text.find(']'),
            _ => Some(0),
        };
        let unbroken = unbroken.ok_or_else(|| rest.mistake("this is never closed"))?;
        let Some(comma) = rest.text[unbroken..].find(',').map(|at| unbroken + at) else {
            items.push(rest);
            return Ok(items);
        };
        items.push(trimmed(&rest.text[..comma], rest.offset));
        rest = trimmed(&rest.text[comma + 1..], rest.offset + comma + 1);
    }
}

fn trimmed(text: &str, offset: usize) -> Word<'_> {
    let start = text.trim_start_matches(pasted::is_blank);
    Word {
        text: start.trim_end_matches(pasted::is_blank),
        offset: offset + text.len() - start.len(),
    }
}

/// Whether a text would read as something else without quotes.
fn is_blank(text: &str) -> bool {
    matches!(text, "" | "_" | "...")
}

fn is_host(net: &IpNet) -> bool {
    net.prefix_len() == net.max_prefix_len()
}
