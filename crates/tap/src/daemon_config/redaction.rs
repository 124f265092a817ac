//! Keeps only what is known to be harmless of a configuration.
//!
//! A statement is shown from its start for as long as it has only keywords of routing policy, names
//! of policies, numbers and addresses. The rest is hidden, as are all quoted texts and comments. So
//! a secret is safe behind any word that `keywords.txt` lacks. Never add a word there that a daemon
//! lets a secret or free text follow.
//!
//! A statement ends with its line, as in FRR, or inside braces with a semicolon, as in BIRD.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::LazyLock;

pub const HIDDEN: &str = "(hidden)";

/// A keyword is any of these, or several that are joined by `-` or `_`.
static KEYWORDS: LazyLock<BTreeSet<&str>> =
    LazyLock::new(|| include_str!("keywords.txt").split_whitespace().collect());
/// In a hidden part, the first word of each list is shown, to say what kind of thing is hidden.
const TEXT_LABELS: [&str; 5] = ["description", "hostname", "include", "message", "remark"];
const SECRET_LABELS: [&str; 10] = [
    "auth",
    "authentication",
    "key",
    "md5",
    "passphrase",
    "passwd",
    "password",
    "pin",
    "secret",
    "token",
];
/// The word after one of these is a name. `*` is any keyword.
const NAMING: [[&str; 2]; 24] = [
    ["*", "access-list"],
    ["*", "define"],
    ["*", "filter"],
    ["*", "filter-list"],
    ["*", "function"],
    ["*", "neighbor"],
    ["*", "peer-group"],
    ["*", "prefix-list"],
    ["*", "route-map"],
    ["*", "statementname"],
    ["*", "table"],
    ["*", "vrf"],
    ["*", "expanded"],
    ["*", "standard"],
    ["", "name"],
    ["match", "*"],
    ["protocol", "*"],
    ["template", "*"],
    ["aspathset", "*"],
    ["community", "all"],
    ["community", "any"],
    ["community", "invert"],
    ["neighborset", "*"],
    ["prefixset", "*"],
];
/// How a comment or a text of several lines begins and ends.
const BLOCKS: [(&str, &str); 3] = [("/*", "*/"), ("\"\"\"", "\"\"\""), ("'''", "'''")];
const OPERATORS: &str = "{}[]();:,=<>!~&|+*?";

#[derive(Default)]
struct Redactor<'a> {
    out: String,
    names: BTreeSet<&'a str>,
    /// The words that were shown, other than as the name of a new constant.
    used: BTreeSet<&'a str>,
    /// Those of a first pass. A constant that no shown statement uses may hold anything.
    ever_used: Option<BTreeSet<&'a str>>,
    /// The last two words of the statement, in lower case.
    before: [String; 2],
    /// Of the braces that were shown.
    depth: usize,
    /// That of the line.
    indent: usize,
}

/// The result has the same lines as `text`.
pub fn redact(text: &str) -> String {
    Redactor::pass(text, Some(Redactor::pass(text, None).used)).out
}

impl<'a> Redactor<'a> {
    fn pass(mut rest: &'a str, ever_used: Option<BTreeSet<&'a str>>) -> Self {
        let mut redactor = Self { indent: indent(rest), ever_used, ..Self::default() };
        while !rest.is_empty() {
            let length = redactor.show(rest).unwrap_or_else(|| redactor.hide(rest));
            rest = &rest[length..];
        }
        redactor
    }

    /// Copies the next token if it is harmless, and returns its length.
    fn show(&mut self, rest: &'a str) -> Option<usize> {
        let first = rest.chars().next()?;
        let mut token = &rest[..first.len_utf8()];
        if first == '\n' {
            self.indent = indent(&rest[1..]);
            if self.depth == 0 {
                self.before = Default::default();
            }
        } else if first.is_whitespace() {
        } else if let Some(pattern) = self.pattern(rest) {
            token = pattern;
        } else if let Some(word) = word(rest) {
            self.is_harmless(word, &rest[word.len()..]).then_some(())?;
            self.before = [std::mem::take(&mut self.before[1]), word.to_ascii_lowercase()];
            token = word;
        } else if first == '!' && self.depth == 0 && line(rest).trim() != "!" {
            return None;
        } else {
            OPERATORS.contains(first).then_some(())?;
            self.depth =
                (self.depth + usize::from(first == '{')).saturating_sub((first == '}').into());
            if "{};".contains(first) {
                self.before = Default::default();
            }
        }
        self.out += token;
        Some(token.len())
    }

    /// A regular expression over AS numbers or communities.
    fn pattern(&self, rest: &'a str) -> Option<&'a str> {
        (self.depth == 0 && ["permit", "deny"].contains(&&*self.before[1]))
            .then(|| line(rest))
            .filter(|it| it.chars().all(|c| c.is_ascii_digit() || " ^$_.*+?|:-()[]{},".contains(c)))
    }

    fn is_harmless(&mut self, word: &'a str, after: &str) -> bool {
        let is_first = self.before[1].is_empty();
        if self.before[1] != "define" {
            self.used.insert(word);
        } else if self.ever_used.as_ref().is_some_and(|it| !it.contains(word))
            || SECRET_LABELS.iter().any(|label| word.to_ascii_lowercase().contains(label))
        {
            return false;
        }
        if is_made_of(word, |part| KEYWORDS.contains(part))
            || self.names.contains(word)
            || is_address(word)
        {
            return true;
        } else if is_number(word) {
            return !is_first || self.depth > 0;
        }
        let is_named = NAMING.iter().any(|words| {
            let fits = |(wanted, word): (&&str, &String)| *wanted == "*" || wanted == word;
            !is_first && words.iter().zip(&self.before).all(fits)
        });
        // GoBGP lists a set as its name and its first prefix.
        let next = line(after).split_whitespace().next().unwrap_or_default();
        let is_name = is_named || is_first && next.contains('/') && is_address(next);
        is_name
            && !is_secret_label(word)
            && !TEXT_LABELS.contains(&word)
            && word.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
            && self.names.insert(word)
    }

    /// Hides a comment, or the rest of the statement, and returns its length.
    fn hide(&mut self, rest: &str) -> usize {
        let is_comment = self.depth > 0 && (rest.starts_with('#') || rest.starts_with("/*"));
        let hidden =
            &rest[..if is_comment { self.skip(rest) } else { self.end_of_statement(rest) }];
        let mut words = line(hidden).split_whitespace().peekable();
        let mut shown = Vec::from_iter(words.next_if(|it| TEXT_LABELS.contains(it)));
        let words = Vec::from_iter(words);
        let mut bare = words.iter().take_while(|it| !it.contains(['"', '\'', '#', '!', '/']));
        let label = bare.position(|it| is_secret_label(it.trim_end_matches(':')));
        // A last word is no label, but may be the secret.
        let label = label.filter(|at| at + 1 < words.len());
        shown.extend(
            words.iter().enumerate().map(|(at, &it)| if Some(at) == label { it } else { HIDDEN }),
        );
        shown.dedup();
        self.out += &shown.join(" ");
        self.out.extend(hidden.matches('\n').flat_map(|end| [end, HIDDEN]));
        hidden.len()
    }

    /// Outside braces, it goes on over the lines that are indented further, as in YAML.
    fn end_of_statement(&self, text: &str) -> usize {
        let mut end = self.skip(text);
        while let rest = &text[end..]
            && !rest.is_empty()
        {
            let is_end = match self.depth {
                0 => rest.strip_prefix('\n').is_some_and(|next| {
                    !line(next).trim().is_empty() && indent(next) <= self.indent
                }),
                _ => rest.starts_with([';', '{']) && rest[1..].starts_with(char::is_whitespace),
            };
            if is_end {
                break;
            }
            end += self.skip(rest);
        }
        end
    }

    /// The length of the comment, the quoted text or else the character at the start.
    fn skip(&self, rest: &str) -> usize {
        let until = |open: &str, close: &str, text: &str| {
            Some(open.len() + text.strip_prefix(open)?.find(close)? + close.len())
        };
        let block = BLOCKS.iter().find_map(|(open, close)| until(open, close, rest));
        block.unwrap_or_else(|| match rest.chars().next() {
            // Not every daemon has escapes, so where such a text ends is not known.
            Some('"') => until("\"", "\"", line(rest))
                .filter(|&end| !rest[..end].contains('\\'))
                .or(line(rest).find("/*"))
                .unwrap_or(line(rest).len()),
            Some('#') => line(rest).len(),
            other => other.map_or(0, char::len_utf8),
        })
    }
}

fn line(text: &str) -> &str {
    text.split('\n').next().unwrap_or_default()
}

fn indent(text: &str) -> usize {
    text.len() - text.trim_start_matches([' ', '\t']).len()
}

/// All up to the next space or operator, but for a last colon.
fn word(text: &str) -> Option<&str> {
    let is_end = |c: char| c.is_whitespace() || c != ':' && OPERATORS.contains(c);
    let word = text.split(is_end).next()?;
    Some(word.strip_suffix(':').filter(|it| !it.ends_with(':')).unwrap_or(word))
        .filter(|it| !it.is_empty())
}

fn is_made_of(word: &str, is_known: impl Fn(&str) -> bool) -> bool {
    word == "-" || word.to_ascii_lowercase().split(['-', '_', '.']).all(is_known)
}

fn is_secret_label(word: &str) -> bool {
    word != "-" && is_made_of(word, |part| SECRET_LABELS.contains(&part))
}

/// Or a prefix.
fn is_address(word: &str) -> bool {
    let (address, bits) = word.trim_end_matches('-').split_once('/').unwrap_or((word, "0"));
    address.parse::<IpAddr>().is_ok() && bits.parse::<u8>().is_ok()
}

/// Or a community, or a range. A key in hex is longer than any of them.
fn is_number(word: &str) -> bool {
    let parts =
        Vec::from_iter(word.trim_start_matches('-').split("..").flat_map(|it| it.split(':')));
    parts.len() <= 3 && parts.iter().all(|part| part.len() <= 10 && part.parse::<u32>().is_ok())
}

#[cfg(test)]
mod tests;
