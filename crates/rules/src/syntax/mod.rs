//! The text of a rule file, up to a tree that still has names and places in it.

mod lexer;
mod parser;

use std::cmp::Ordering;
use std::fmt;

pub(crate) use self::parser::parse;
use crate::Kind;

/// A mistake in a rule file or a typed tuple. Lines and columns count from 1.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct ParseError {
    pub line: usize,
    pub column: usize,
    pub message: String,
    /// The likely fix.
    pub hint: Option<String>,
}

/// A stretch of the text being parsed.
#[derive(Clone, Copy)]
pub struct Word<'a> {
    pub text: &'a str,
    /// In bytes.
    pub offset: usize,
}

/// A [`ParseError`] whose place is still an offset.
pub(crate) struct Mistake {
    offset: usize,
    message: String,
    hint: Option<String>,
}

#[derive(Default)]
pub struct File<'a> {
    pub tables: Vec<Declaration<'a>>,
    pub rules: Vec<Clause<'a>>,
    pub explanations: Vec<Explaining<'a>>,
}

/// An `explain` or a `doubt` rule.
pub struct Explaining<'a> {
    pub clause: Clause<'a>,
    pub within_s: Option<u64>,
    pub in_order: bool,
    pub in_step: bool,
    /// One for each plain atom.
    pub marks: Vec<Marks<'a>>,
}

/// `changed` before an atom, and the variable after its `at`.
pub struct Marks<'a> {
    pub changed: Option<Word<'a>>,
    pub at: Option<Word<'a>>,
}

pub struct Declaration<'a> {
    pub kind: Kind,
    /// The feed of an observed table. A feed's lease names itself.
    pub feed: Option<Word<'a>>,
    pub cites: bool,
    pub name: Word<'a>,
    /// Names and types.
    pub columns: Vec<(Word<'a>, Word<'a>)>,
    pub key_columns: usize,
    pub preferences: Vec<Criterion<'a>>,
    pub says: Option<Word<'a>>,
    pub sent: Option<Word<'a>>,
}

pub struct Criterion<'a> {
    pub column: Word<'a>,
    pub by_length: bool,
    pub highest: bool,
}

pub struct Clause<'a> {
    /// `rule`, `allow`, `explain` or `doubt`.
    pub keyword: Word<'a>,
    pub name: Word<'a>,
    pub head: Call<'a>,
    pub body: Vec<(Word<'a>, Literal<'a>)>,
}

/// An atom, or a function with its arguments.
pub struct Call<'a> {
    pub name: Word<'a>,
    pub arguments: Vec<Term<'a>>,
}

pub enum Literal<'a> {
    Atom(Call<'a>),
    Not(Call<'a>),
    Count(Word<'a>, Call<'a>),
    /// The result, the variable that is added up, and the rows.
    Sum(Word<'a>, Word<'a>, Call<'a>),
    Every(Call<'a>, Call<'a>),
    Let(Word<'a>, Term<'a>),
    /// Holds if the comparison comes out as the flag says.
    Test(Term<'a>, Comparison, bool, Term<'a>),
}

#[derive(Clone, Copy)]
pub enum Comparison {
    Order(Ordering),
    In,
}

pub struct Term<'a> {
    pub word: Word<'a>,
    pub form: Form<'a>,
}

pub enum Form<'a> {
    Any,
    Me,
    Variable,
    Int(u64),
    Text(String),
    List(Vec<Term<'a>>),
    /// An operator is a call whose name is its symbol.
    Call(Call<'a>),
}

/// The tree of a rule file, for an evaluator that shares nothing else with this crate's.
pub fn tree(text: &str) -> Result<File<'_>, ParseError> {
    parse(text).map_err(|mistake| mistake.located(text))
}

impl ParseError {
    /// The error under the line that it is about, as a compiler shows it. `origin` names `text`.
    pub fn render(&self, origin: &str, text: &str) -> String {
        let Self { line, column, message, hint } = self;
        let source = text.lines().nth(line.saturating_sub(1)).unwrap_or_default();
        let source = source.replace(char::is_control, " ");
        let hint = hint.as_deref().unwrap_or_default();
        let caret = format!("{}^ {hint}", " ".repeat(column.saturating_sub(1)));
        format!("{origin}:{line}:{column}: {message}\n  {source}\n  {}", caret.trim_end())
    }
}

impl fmt::Display for ParseError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}, column {}: {}", self.line, self.column, self.message)?;
        self.hint.iter().try_for_each(|hint| write!(f, "; {hint}"))
    }
}

impl Word<'_> {
    pub(crate) fn mistake(&self, message: impl Into<String>) -> Mistake {
        Mistake { offset: self.offset, message: message.into(), hint: None }
    }

    /// This word is not among the `known` names of `what`.
    pub(crate) fn unknown<'k>(
        &self,
        what: &str,
        known: impl IntoIterator<Item = &'k str>,
    ) -> Mistake {
        let known: Vec<_> = known.into_iter().collect();
        let mistake = self.mistake(format!("there is no {what} `{self}`"));
        match nearest(self.text, known.iter().copied()) {
            Some(name) => mistake.hint(format!("did you mean `{name}`?")),
            None if known.is_empty() => mistake,
            None => mistake.hint(format!("the choices are {}", known.join(", "))),
        }
    }
}

impl fmt::Display for Word<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.text)
    }
}

impl Mistake {
    pub fn hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    pub fn located(self, text: &str) -> ParseError {
        let before = text.get(..self.offset).unwrap_or(text);
        let line = before.matches('\n').count() + 1;
        let column = before.chars().rev().take_while(|&c| c != '\n').count() + 1;
        ParseError { line, column, message: self.message, hint: self.hint }
    }
}

/// The name that `word` is most likely a slip for.
pub(crate) fn nearest<'a>(word: &str, names: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    // A comparison costs the product of the two lengths.
    const MAX_WORD_BYTES: usize = 255;
    if word.len() > MAX_WORD_BYTES {
        return None;
    }
    let near_in_length = names.filter(|name| name.len().abs_diff(word.len()) <= 3);
    let slips = near_in_length.map(|name| (strsim::osa_distance(word, name), name));
    let (slips, name) = slips.filter(|&(slips, _)| slips > 0).min()?;
    (slips <= word.len().div_ceil(3)).then_some(name)
}

/// Reads the quoted text at the start of `text`. Returns its content and its length with the quotes.
pub(crate) fn unquote(text: &str) -> Option<(String, usize)> {
    let mut chars = text.char_indices();
    let (_, quote) = chars.next()?;
    let mut content = String::new();
    loop {
        match chars.next()? {
            (_, '\n') => return None,
            (_, '\\') => content.push(chars.next()?.1),
            (at, c) if c == quote => return Some((content, at + c.len_utf8())),
            (_, c) => content.push(c),
        }
    }
}
