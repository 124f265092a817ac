//! Recursive descent over the grammar in `docs/rules.md`.

use std::cmp::Ordering;

use super::lexer::tokens;
use super::{
    Call, Clause, Comparison, Criterion, Declaration, Explaining, File, Form, Literal, Marks,
    Mistake, Term, Word, unquote,
};
use crate::Kind;

const MAX_FILE_BYTES: usize = 1 << 20;
/// In one literal or head. This bounds the depth of an expression, and so every recursion over one.
const MAX_TERMS: usize = 128;
const MAX_WITHIN_S: u64 = 86_400;
const RESERVED: [&str; 6] = ["not", "in", "count", "every", "has", "me"];

type Parsed<T> = Result<T, Mistake>;

struct Parser<'a> {
    text: &'a str,
    tokens: Vec<Word<'a>>,
    next: usize,
    terms: usize,
    /// Those of the plain atoms of the rule that is being read.
    marks: Vec<Marks<'a>>,
}

pub(crate) fn parse(text: &str) -> Parsed<File<'_>> {
    if text.len() > MAX_FILE_BYTES {
        return Err(Word { text, offset: 0 }.mistake("a rule file may have at most 1 MiB"));
    }
    let mut parser = Parser { text, tokens: tokens(text)?, next: 0, terms: 0, marks: Vec::new() };
    let mut file = File::default();
    while !parser.peek().text.is_empty() {
        let keyword = parser.advance();
        match Kind::ALL.into_iter().find(|kind| kind.keyword() == keyword.text) {
            Some(kind) => file.tables.push(parser.declaration(kind, false)?),
            None if keyword.text == "observed" => {
                file.tables.push(parser.declaration(Kind::Input, true)?)
            }
            None if keyword.text == "feed" => file.tables.push(parser.lease()?),
            None if matches!(keyword.text, "explain" | "doubt") => {
                file.explanations.push(parser.clause(keyword)?)
            }
            None if matches!(keyword.text, "rule" | "allow") => {
                file.rules.push(parser.clause(keyword)?.plain()?);
            }
            None if parser.peek().text == "(" => {
                let mistake = keyword.mistake("expected a declaration or a rule");
                return Err(mistake.hint(format!("a rule starts `rule NAME: {keyword}(...) :-`")));
            }
            None => {
                let known = Kind::ALL
                    .map(Kind::keyword)
                    .into_iter()
                    .chain(["rule", "allow", "feed", "observed", "explain", "doubt"]);
                return Err(keyword.unknown("statement", known));
            }
        }
    }
    Ok(file)
}

impl<'a> Explaining<'a> {
    fn plain(self) -> Parsed<Clause<'a>> {
        let mark = self.marks.iter().find_map(|marks| marks.changed.or(marks.at));
        match mark
            .or((self.within_s.is_some() || self.in_order || self.in_step)
                .then_some(self.clause.name))
        {
            Some(word) => Err(word.mistake(
                "`changed`, `at`, `within`, `in order` and `in step` are for `explain` rules",
            )),
            None => Ok(self.clause),
        }
    }
}

impl<'a> Parser<'a> {
    fn lease(&mut self) -> Parsed<Declaration<'a>> {
        let name = self.name("the feed's name")?;
        self.expect(".")?;
        let word = |text| Word { text, ..name };
        Ok(Declaration {
            kind: Kind::Input,
            feed: Some(name),
            cites: false,
            name,
            columns: ["since", "until", "sequence"].map(|it| (word(it), word("int"))).into(),
            key_columns: 0,
            preferences: Vec::new(),
            says: None,
            sent: None,
        })
    }

    fn declaration(&mut self, kind: Kind, is_observed: bool) -> Parsed<Declaration<'a>> {
        let name = self.name("a table's name")?;
        if RESERVED.contains(&name.text) {
            return Err(name.mistake(format!("`{name}` is a keyword")).hint("pick another name"));
        }
        self.expect("(")?;
        let mut columns = self.separated(&["->", ")"], Self::column)?;
        let key_columns = columns.len();
        if self.eat("->") {
            columns.extend(self.separated(&[")"], Self::column)?);
        }
        self.expect_after_list(")")?;
        let feed = is_observed.then(|| {
            self.expect("from")
                .map_err(|it| it.hint("name the feed that gives it: `from FEED`"))?;
            self.name("a feed's name")
        });
        let (feed, cites) = (feed.transpose()?, is_observed && self.eat("cites"));
        let preferences =
            if self.eat("prefer") { self.separated(&[], Self::criterion)? } else { Vec::new() };
        let says = self.eat("says").then(|| self.sentence()).transpose()?;
        let sent = self.eat("sent").then(|| self.sentence()).transpose()?;
        self.expect(".")?;
        Ok(Declaration { kind, feed, cites, name, columns, key_columns, preferences, says, sent })
    }

    fn column(&mut self) -> Parsed<(Word<'a>, Word<'a>)> {
        let name = self.name("a column's name")?;
        self.expect(":").map_err(|it| it.hint(format!("give the type, as in `{name}: int`")))?;
        Ok((name, self.name("a type")?))
    }

    fn criterion(&mut self) -> Parsed<Criterion<'a>> {
        let highest = self.eat("max");
        if !highest && !self.eat("min") {
            return Err(self.expected("`min` or `max`"));
        }
        let mut column = self.name("a column's name")?;
        let by_length = column.text == "len" && self.eat("(");
        if by_length {
            column = self.name("a column's name")?;
            self.expect(")")?;
        }
        Ok(Criterion { column, by_length, highest })
    }

    fn sentence(&mut self) -> Parsed<Word<'a>> {
        if !self.peek().text.starts_with('"') {
            return Err(self.expected("a sentence in double quotes"));
        }
        Ok(self.advance())
    }

    fn clause(&mut self, keyword: Word<'a>) -> Parsed<Explaining<'a>> {
        let name = self.name("the rule's name")?;
        let within_s = self.eat("within").then(|| self.seconds()).transpose()?;
        let has_manner = self.eat("in");
        let in_step = has_manner && self.eat("step");
        let in_order =
            (has_manner && !in_step).then(|| self.expect("order")).transpose()?.is_some();
        let unnamed =
            |it: Mistake| it.hint(format!("a rule starts with its name: `{keyword} NAME: ...`"));
        self.expect(":").map_err(unnamed)?;
        self.terms = 0;
        let head = self.atom()?;
        if self.eat(".") {
            let clause = Clause { keyword, name, head, body: Vec::new() };
            return Ok(Explaining { clause, within_s, in_order, in_step, marks: Vec::new() });
        }
        self.expect(":-")?;
        let body = self.separated(&[], |parser| {
            let start = parser.peek();
            parser.terms = 0;
            let is_marked = start.text == "changed" && is_name(parser.peek_after().text);
            let changed = is_marked.then(|| parser.advance());
            let literal = parser.literal()?;
            if matches!(literal, Literal::Atom(_)) {
                let at = parser.eat("at").then(|| parser.variable()).transpose()?;
                parser.marks.push(Marks { changed, at });
            } else if let Some(changed) = changed {
                return Err(changed.mistake("only a plain atom can be `changed`"));
            }
            Ok((parser.since(start), literal))
        })?;
        self.expect_after_list(".")?;
        let marks = std::mem::take(&mut self.marks);
        Ok(Explaining {
            clause: Clause { keyword, name, head, body },
            within_s,
            in_order,
            in_step,
            marks,
        })
    }

    fn seconds(&mut self) -> Parsed<u64> {
        let word = self.advance();
        let seconds = word.text.strip_suffix('s').and_then(|number| number.parse().ok());
        (seconds.filter(|seconds| (1..=MAX_WITHIN_S).contains(seconds)))
            .ok_or_else(|| word.mistake(format!("expected a time from `1s` to `{MAX_WITHIN_S}s`")))
    }

    fn variable(&mut self) -> Parsed<Word<'a>> {
        if !is_variable(self.peek().text) {
            return Err(self.expected("a variable"));
        }
        Ok(self.advance())
    }

    fn literal(&mut self) -> Parsed<Literal<'a>> {
        if self.eat("not") {
            return Ok(Literal::Not(self.atom()?));
        }
        if self.eat("every") {
            let rows = self.atom()?;
            self.expect("has")?;
            return Ok(Literal::Every(rows, self.atom()?));
        }
        let left = self.sum()?;
        let operator = self.peek();
        if self.eat("=") {
            return match left.form {
                Form::Variable if self.eat("count") => Ok(Literal::Count(left.word, self.atom()?)),
                Form::Variable
                    if self.peek().text == "sum" && is_variable(self.peek_after().text) =>
                {
                    self.advance();
                    let added = self.advance();
                    self.expect("of")?;
                    Ok(Literal::Sum(left.word, added, self.atom()?))
                }
                Form::Variable => Ok(Literal::Let(left.word, self.sum()?)),
                _ => Err(operator
                    .mistake("`=` gives a variable its value")
                    .hint("compare with `==`")),
            };
        }
        let (comparison, expected) = match operator.text {
            "==" => (Comparison::Order(Ordering::Equal), true),
            "!=" => (Comparison::Order(Ordering::Equal), false),
            "<" => (Comparison::Order(Ordering::Less), true),
            ">=" => (Comparison::Order(Ordering::Less), false),
            ">" => (Comparison::Order(Ordering::Greater), true),
            "<=" => (Comparison::Order(Ordering::Greater), false),
            "in" => (Comparison::In, true),
            "not" => (Comparison::In, false),
            _ => match left.form {
                Form::Call(call) if is_name(call.name.text) => return Ok(Literal::Atom(call)),
                _ => return Err(self.expected("a comparison")),
            },
        };
        if self.advance().text == "not" {
            self.expect("in")?;
        }
        Ok(Literal::Test(left, comparison, expected, self.sum()?))
    }

    fn atom(&mut self) -> Parsed<Call<'a>> {
        let name = self.name("a table's name")?;
        self.expect("(")?;
        let arguments = self.separated(&[")"], Self::sum)?;
        self.expect_after_list(")")?;
        Ok(Call { name, arguments })
    }

    fn sum(&mut self) -> Parsed<Term<'a>> {
        self.chain(&["+", "-"], |parser| parser.chain(&["*", "/", "%"], Self::operand))
    }

    /// Operands joined by `operators`, from the left.
    fn chain(
        &mut self,
        operators: &[&str],
        operand: fn(&mut Self) -> Parsed<Term<'a>>,
    ) -> Parsed<Term<'a>> {
        let start = self.peek();
        let mut term = operand(self)?;
        while operators.contains(&self.peek().text) {
            let name = self.advance();
            let form = Form::Call(Call { name, arguments: vec![term, operand(self)?] });
            term = Term { word: self.since(start), form };
        }
        Ok(term)
    }

    fn operand(&mut self) -> Parsed<Term<'a>> {
        let start = self.peek();
        self.terms += 1;
        if self.terms > MAX_TERMS {
            return Err(start
                .mistake("this expression is too long")
                .hint("name its parts with `=`"));
        }
        let starts_with =
            |test: fn(&char) -> bool| start.text.chars().next().is_some_and(|c| test(&c));
        let form = if self.eat("(") {
            let inner = self.sum()?;
            return self.expect(")").map(|()| inner);
        } else if self.eat("[") {
            let nodes = self.separated(&["]"], Self::sum)?;
            self.expect_after_list("]")?;
            Form::List(nodes)
        } else if self.eat("_") {
            Form::Any
        } else if self.eat("me") {
            Form::Me
        } else if start.text == "count" {
            let mistake = start.mistake("a count needs a variable of its own");
            return Err(mistake.hint("write `N = count table(...)`, and then use `N`"));
        } else if starts_with(char::is_ascii_uppercase) {
            self.advance();
            Form::Variable
        } else if starts_with(char::is_ascii_digit) {
            let not_a_number = |_| start.mistake(format!("`{start}` is not a 64-bit number"));
            Form::Int(self.advance().text.parse().map_err(not_a_number)?)
        } else if start.text.starts_with('"') {
            Form::Text(unquote(self.advance().text).unwrap_or_default().0)
        } else if !is_name(start.text) {
            return Err(self.expected("a variable or a value"));
        } else if self.tokens[self.next + 1].text == "(" {
            Form::Call(self.atom()?)
        } else {
            let mistake = start.mistake(format!("`{start}` is neither a variable nor a value"));
            return Err(mistake.hint("variables start with a capital, and text goes in quotes"));
        };
        Ok(Term { word: self.since(start), form })
    }

    /// Items between commas; none if one of `ends` comes first.
    fn separated<T>(
        &mut self,
        ends: &[&str],
        mut item: impl FnMut(&mut Self) -> Parsed<T>,
    ) -> Parsed<Vec<T>> {
        let mut items = Vec::new();
        if !ends.contains(&self.peek().text) {
            items.push(item(self)?);
            while self.eat(",") {
                items.push(item(self)?);
            }
        }
        Ok(items)
    }

    fn name(&mut self, what: &str) -> Parsed<Word<'a>> {
        match self.peek().text {
            text if is_name(text) => Ok(self.advance()),
            text if is_name(&text.to_lowercase()) => {
                Err(self.expected(what).hint("names start with a small letter"))
            }
            _ => Err(self.expected(what)),
        }
    }

    fn expect(&mut self, symbol: &str) -> Parsed<()> {
        if self.eat(symbol) { Ok(()) } else { Err(self.expected(&format!("`{symbol}`"))) }
    }

    fn expect_after_list(&mut self, end: &str) -> Parsed<()> {
        if self.eat(end) { Ok(()) } else { Err(self.expected(&format!("`,` or `{end}`"))) }
    }

    /// If the next token is on a later line, what is missing most likely belongs on this one.
    fn expected(&self, what: &str) -> Mistake {
        let (found, end) = (self.peek(), self.end_of_previous());
        let is_far = self.text.get(end..found.offset).is_some_and(|gap| gap.contains('\n'));
        let place = if is_far { Word { text: "", offset: end } } else { found };
        match found.text {
            "" => place.mistake(format!("expected {what}, but the file ends")),
            _ => place.mistake(format!("expected {what} before `{found}`")),
        }
    }

    fn eat(&mut self, text: &str) -> bool {
        let is_next = self.peek().text == text;
        self.next += usize::from(is_next);
        is_next
    }

    fn peek(&self) -> Word<'a> {
        self.tokens[self.next]
    }

    fn peek_after(&self) -> Word<'a> {
        self.tokens.get(self.next + 1).copied().unwrap_or(self.peek())
    }

    /// Never passes the end.
    fn advance(&mut self) -> Word<'a> {
        let token = self.peek();
        self.next += usize::from(!token.text.is_empty());
        token
    }

    /// The text from `start` to the last token taken.
    fn since(&self, start: Word<'a>) -> Word<'a> {
        Word { text: &self.text[start.offset..self.end_of_previous()], ..start }
    }

    fn end_of_previous(&self) -> usize {
        self.tokens[..self.next].last().map_or(0, |token| token.offset + token.text.len())
    }
}

fn is_variable(text: &str) -> bool {
    text.starts_with(|c: char| c.is_ascii_uppercase())
}

fn is_name(text: &str) -> bool {
    text.starts_with(|c: char| c.is_ascii_lowercase())
}
