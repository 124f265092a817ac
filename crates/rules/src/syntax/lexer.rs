//! Cuts a rule file into words, numbers, quoted texts and symbols.

use super::{Mistake, Word, unquote};

/// Longer symbols come before those that they start with.
const SYMBOLS: [&str; 21] = [
    ":-", "->", "==", "!=", "<=", ">=", "<", ">", "=", "(", ")", "[", "]", ",", ".", ":", "+", "-",
    "*", "/", "%",
];

/// The last token is empty, and marks the end.
pub(super) fn tokens(text: &str) -> Result<Vec<Word<'_>>, Mistake> {
    let mut tokens = Vec::new();
    let mut rest = text.trim_start_matches('\u{feff}').trim_start();
    while let Some(first) = rest.chars().next() {
        let here = Word { text: rest, offset: text.len() - rest.len() };
        let len = match first {
            '#' => rest.find(['\n', '\r']).unwrap_or(rest.len()),
            '"' => unquote(rest).ok_or_else(|| here.mistake("this text has no closing quote"))?.1,
            _ if is_word_char(first) => rest.find(|c| !is_word_char(c)).unwrap_or(rest.len()),
            _ => symbol(here, first)?.len(),
        };
        if first != '#' {
            tokens.push(Word { text: &rest[..len], ..here });
        }
        rest = rest[len..].trim_start();
    }
    tokens.push(Word { text: "", offset: text.trim_end().len() });
    Ok(tokens)
}

fn is_word_char(c: char) -> bool {
    c.is_ascii_alphanumeric() || c == '_'
}

fn symbol(here: Word<'_>, first: char) -> Result<&'static str, Mistake> {
    if here.text.starts_with("//") {
        return Err(here.mistake("unexpected `//`").hint("comments start with `#`"));
    }
    SYMBOLS.into_iter().find(|symbol| here.text.starts_with(symbol)).ok_or_else(|| {
        let mistake = here.mistake(format!("unexpected `{}`", first.escape_debug()));
        match first {
            '!' | '~' => mistake.hint("negation is written `not`"),
            '&' | ';' => mistake.hint("`,` separates conditions, and `.` ends a rule"),
            '|' => mistake.hint("write one rule for each alternative"),
            '@' => mistake.hint("a message's first column names the other node; it needs no `@`"),
            '\'' | '“' | '”' => mistake.hint("text goes in plain double quotes"),
            _ => mistake,
        }
    })
}
