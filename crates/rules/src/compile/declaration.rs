//! Checks a table's declaration.

use crate::pattern::Shape;
use crate::syntax::{Criterion, Declaration, Mistake, Word, unquote};
use crate::table::{MAX_COLUMNS, Preference, Template};
use crate::{Column, Kind, MAX_KEY_BYTES, MAX_TUPLE_BYTES, Observed, Table, TableId, Type};

const MAX_TABLES: usize = 127;

pub(super) fn table(declaration: &Declaration, earlier: &[Table]) -> Result<Table, Mistake> {
    let Declaration { kind, name, key_columns, .. } = *declaration;
    if earlier.len() == MAX_TABLES {
        return Err(name.mistake(format!("a program may have at most {MAX_TABLES} tables")));
    }
    if earlier.iter().any(|table| table.name == name.text) {
        return Err(name.mistake(format!("there is already a table `{name}`")));
    }
    let columns = columns(declaration)?;
    if kind == Kind::Message && columns.first().is_none_or(|it| it.ty != Type::Node || !it.is_key) {
        let mistake = name.mistake("a message's first column is the node at the other end");
        return Err(mistake.hint(format!("write `message {name}(peer: node, ...)`")));
    }
    if let Some(sent) = declaration.sent.filter(|_| kind != Kind::Message) {
        return Err(sent.mistake("only a message is sent").hint("use `says`"));
    }
    let preferences = declaration.preferences.iter().map(|it| preference(it, kind, &columns));
    let sentence = |word: Option<Word>| word.map(|word| template(word, &columns)).transpose();
    let mut types: Vec<_> = columns.iter().map(|column| column.ty).collect();
    let table = Table {
        id: TableId(earlier.len() as u8 + 1),
        name: name.text.to_owned(),
        kind,
        observed: declaration.feed.map(|feed| observed(declaration, feed, earlier)).transpose()?,
        cites: declaration.cites,
        types: Vec::new(),
        key_columns,
        shape: Shape::default(),
        preferences: preferences.collect::<Result<_, _>>()?,
        says: sentence(declaration.says)?,
        sent: sentence(declaration.sent)?,
        columns,
    };
    table.to_stored(&mut types);
    let shape = Shape::new(types.iter().copied(), key_columns, kind == Kind::Message);
    Ok(Table { types, shape: shape.expect("the columns have been checked"), ..table })
}

fn observed(declaration: &Declaration, feed: Word, earlier: &[Table]) -> Result<Observed, Mistake> {
    if feed.offset == declaration.name.offset {
        return Ok(Observed::Lease);
    }
    let is_it = |table: &&Table| table.name == feed.text && table.observed == Some(Observed::Lease);
    let unknown = || {
        feed.mistake(format!("there is no feed `{feed}`")).hint(format!("add `feed {feed}.` above"))
    };
    earlier.iter().find(is_it).map(|lease| Observed::From(lease.id)).ok_or_else(unknown)
}

/// Sizes are checked for the largest values, so that no tuple of a valid table is ever too long.
fn columns(declaration: &Declaration) -> Result<Vec<Column>, Mistake> {
    let mut columns: Vec<Column> = Vec::new();
    let mut bytes = 1;
    for &(name, ty) in &declaration.columns {
        if columns.len() == MAX_COLUMNS {
            return Err(name.mistake(format!("a table may have at most {MAX_COLUMNS} columns")));
        }
        if columns.iter().any(|column| column.name == name.text) {
            return Err(name.mistake(format!("there is already a column `{name}`")));
        }
        let known = Type::ALL.into_iter().find(|known| known.name() == ty.text);
        let ty = known.ok_or_else(|| ty.unknown("type", Type::ALL.map(Type::name)))?;
        let is_key = columns.len() < declaration.key_columns;
        let (part, limit) =
            if is_key { ("key", MAX_KEY_BYTES) } else { ("tuple", MAX_TUPLE_BYTES) };
        bytes += ty.max_bytes();
        if bytes > limit {
            let mistake =
                name.mistake(format!("with `{name}` the {part} can exceed {limit} bytes"));
            return Err(mistake.hint(
                "a text counts as 256 bytes, a path as 511, and an aspath or communities as 509",
            ));
        }
        columns.push(Column { name: name.text.to_owned(), ty, is_key });
    }
    Ok(columns)
}

fn preference(
    criterion: &Criterion,
    kind: Kind,
    columns: &[Column],
) -> Result<Preference, Mistake> {
    let Criterion { column: name, by_length, highest } = *criterion;
    let column = column_named(name, columns)?;
    if matches!(kind, Kind::Input | Kind::Choice) {
        return Err(name.mistake("`prefer` applies only to derived tables and messages"));
    }
    if columns[column].is_key {
        let mistake =
            name.mistake(format!("`{name}` is in the key, so all candidates agree on it"));
        return Err(mistake.hint("move it after `->`"));
    }
    if by_length && !matches!(columns[column].ty, Type::Path | Type::AsPath | Type::Text) {
        return Err(name.mistake(format!("`{name}` is not a path or a text, so it has no length")));
    }
    Ok(Preference { column, by_length, highest })
}

fn template(word: Word, columns: &[Column]) -> Result<Template, Mistake> {
    let (text, _) = unquote(word.text).unwrap_or_default();
    let (mut template, mut rest) = (Template::new(), text.as_str());
    while let Some((before, after)) = rest.split_once('{') {
        let offset = word.offset + 1 + text.len() - after.len();
        let unclosed = || Word { text: after, offset }.mistake("this `{` has no closing `}`");
        let (name, after) = after.split_once('}').ok_or_else(unclosed)?;
        template
            .push((before.to_owned(), Some(column_named(Word { text: name, offset }, columns)?)));
        rest = after;
    }
    template.push((rest.to_owned(), None));
    Ok(template)
}

fn column_named(name: Word, columns: &[Column]) -> Result<usize, Mistake> {
    let names = || columns.iter().map(|column| column.name.as_str());
    names().position(|known| known == name.text).ok_or_else(|| name.unknown("column", names()))
}
