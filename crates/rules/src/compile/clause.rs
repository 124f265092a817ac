//! Checks one rule, and gives each of its variables a slot.

use std::cmp::Ordering;

use super::scope::Scope;
use crate::explain::{Claim, Explanation};
use crate::expr::{Expr, ME, Relation, Slot, Slots};
use crate::plan::{Goal, Probe, Start};
use crate::rule::{Atom, Body, Check, Filter, Rule};
use crate::syntax::{Call, Clause, Comparison, Explaining, Form, Literal, Mistake, Term, Word};
use crate::{Kind, Observed, RuleId, Table, Type};

pub(crate) const MAX_LITERALS: usize = 32;
/// For an `explain` rule without `within`.
const WITHIN_S: u64 = 60;

struct Compiler<'a> {
    tables: &'a [Table],
    scope: Scope<'a>,
    filters: Vec<Filter>,
    locals: Slots,
    /// Whether the rule is about observed tables. No other may name one.
    is_explanation: bool,
}

/// Where an atom stands, which decides what its arguments may be.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    /// New variables get their values here.
    Binding,
    /// As `Binding`, and `_` is whatever the application chose.
    ChoiceHead,
    /// Only variables that have values.
    Reading,
    /// As `Reading`, and with expressions, but without `_`.
    Head,
}

pub(super) fn rule<'a>(
    id: RuleId,
    clause: &Clause<'a>,
    tables: &'a [Table],
) -> Result<Rule, Mistake> {
    let mut compiler = Compiler::new(tables, false);
    let table = compiler.table(&clause.head)?;
    check_shape(clause, table)?;
    let is_choice = table.kind == Kind::Choice;
    let chosen = is_choice.then(|| compiler.atom(&clause.head, Place::ChoiceHead)).transpose()?;
    let mut atoms = Vec::new();
    for (_, literal) in &clause.body {
        if let Literal::Atom(call) = literal {
            atoms.push(compiler.atom(call, Place::Binding)?);
        }
    }
    compiler.filters(&clause.body)?;
    let mut head = chosen.map_or_else(|| compiler.atom(&clause.head, Place::Head), Ok)?;
    head.space = table.head_space();
    if let Some(&(_, Some(peer))) =
        head.terms[..head.key_columns].last().filter(|_| head.is_message)
    {
        let (left, right, relation) =
            (Expr::Slot(peer), Expr::Slot(ME), Relation::Order(Ordering::Equal));
        let check = Check::Test { left, relation, right, expected: false };
        compiler.push(check, "the peer is another node");
    }
    let body = compiler.into_body(atoms)?;
    let bound = body.known | if is_choice { head.slots() } else { head.key_slots() };
    let [by_key, by_key_in_log] =
        [Goal::Engine, Goal::Log].map(|goal| body.plan(bound, Start::Anywhere, goal));
    Ok(Rule { id, name: clause.name.text.to_owned(), head, body, by_key, by_key_in_log })
}

pub(super) fn explanation<'a>(
    Explaining { clause, within_s, in_order, in_step, marks }: &Explaining<'a>,
    tables: &'a [Table],
) -> Result<Explanation, Mistake> {
    if clause.body.len() > MAX_LITERALS {
        return Err(clause.name.mistake("this rule is too long"));
    }
    let mut compiler = Compiler::new(tables, true);
    let head = compiler.atom(&clause.head, Place::Binding)?;
    let mut claim = if clause.keyword.text == "doubt" { Claim::Doubt } else { Claim::RestsOn };
    let (mut atoms, mut places) = (Vec::<Atom>::new(), Vec::new());
    for (word, literal) in &clause.body {
        let call = match literal {
            Literal::Atom(call) => call,
            Literal::Not(_) | Literal::Let(..) | Literal::Test(..) => continue,
            _ => return Err(word.mistake("`count`, `sum` and `every` cannot explain")),
        };
        let marks = &marks[atoms.len()];
        if let Some(changed) = marks.changed {
            if claim != Claim::RestsOn {
                return Err(
                    changed.mistake("an `explain` rule may have one `changed`, and a `doubt` none")
                );
            }
            claim = Claim::Follows(atoms.len());
        }
        let place = marks.at.map_or(Ok(ME), |node| {
            let slot = compiler.scope.define(node, Type::Node)?;
            let is_known = atoms.iter().any(|atom| atom.slots() >> slot & 1 == 1);
            let unknown =
                || node.mistake(format!("an earlier atom of the body must give `{node}`"));
            is_known.then_some(slot).ok_or_else(unknown)
        });
        places.push(place?);
        atoms.push(compiler.atom(call, Place::Binding)?);
    }
    compiler.filters(&clause.body)?;
    let (name, within_ms) = (clause.name.text.to_owned(), 1000 * within_s.unwrap_or(WITHIN_S));
    let (body, in_order, in_step) = (compiler.into_body(atoms)?, *in_order, *in_step);
    let expects_trigger = claim == Claim::RestsOn && places.is_empty() && within_s.is_some();
    Ok(Explanation {
        name,
        claim,
        within_ms,
        expects_trigger,
        in_order,
        in_step,
        head,
        body,
        places,
    })
}

fn check_shape(clause: &Clause, table: &Table) -> Result<(), Mistake> {
    let Clause { keyword, name, head, body } = clause;
    let has_plain_atom = body.iter().any(|(_, literal)| matches!(literal, Literal::Atom(_)));
    let (at, message, hint) = match (keyword.text, table.kind) {
        (_, Kind::Input) => {
            (head.name, "only the application gives an input", "declare the table `derived`")
        }
        ("rule", Kind::Choice) => {
            (*keyword, "only the application makes a choice", "state what it requires with `allow`")
        }
        ("allow", Kind::Derived | Kind::Message) => {
            (*keyword, "`allow` is for choices", "write `rule`")
        }
        ("rule", _) if !has_plain_atom => (
            *name,
            "a rule needs a plain atom, or it would hold without a cause",
            "add an input that it rests on",
        ),
        _ if body.len() > MAX_LITERALS => {
            (*name, "this rule is too long", "move a part of it into a derived table")
        }
        _ => return Ok(()),
    };
    Err(at.mistake(message).hint(hint))
}

impl<'a> Compiler<'a> {
    fn new(tables: &'a [Table], is_explanation: bool) -> Self {
        Self { tables, scope: Scope::default(), filters: Vec::new(), locals: 0, is_explanation }
    }

    fn into_body(mut self, atoms: Vec<Atom>) -> Result<Body, Mistake> {
        self.end_variables(0)?;
        let Self { scope, filters, locals, .. } = self;
        Ok(Body { atoms, filters, known: scope.known(), constants: scope.constants, locals })
    }

    /// Compiles all but the plain atoms. Those that define a variable go first, in an order in which
    /// their values can be known, so the order of a body does not matter.
    fn filters(&mut self, body: &[(Word<'a>, Literal<'a>)]) -> Result<(), Mistake> {
        let defines = |literal: &Literal<'a>| match literal {
            Literal::Let(name, _) | Literal::Count(name, _) | Literal::Sum(name, ..) => Some(*name),
            _ => None,
        };
        let defined: Vec<_> =
            body.iter().filter_map(|(_, it)| defines(it)).map(|it| it.text).collect();
        let (mut waiting, others): (Vec<_>, Vec<_>) =
            body.iter().partition(|(_, it)| defines(it).is_some());
        while !waiting.is_empty() {
            let is_ready = |(_, literal): &&(Word, Literal)| match literal {
                Literal::Let(_, value) => self.scope.can_evaluate(value),
                Literal::Count(_, rows) | Literal::Sum(_, _, rows) => {
                    rows.arguments.iter().all(|argument| {
                        self.scope.can_evaluate(argument) || !defined.contains(&argument.word.text)
                    })
                }
                _ => true,
            };
            let Some(next) = waiting.iter().position(is_ready) else {
                let (word, literal) = waiting[0];
                self.filter(*word, literal)?;
                return Err(word.mistake("this depends on its own result"));
            };
            let (word, literal) = waiting.remove(next);
            self.filter(*word, literal)?;
        }
        others.into_iter().try_for_each(|(word, literal)| self.filter(*word, literal))
    }

    fn filter(&mut self, word: Word<'a>, literal: &Literal<'a>) -> Result<(), Mistake> {
        let check = match literal {
            Literal::Atom(_) => return Ok(()),
            Literal::Not(call) => {
                Check::Not(Probe::new(&self.atom(call, Place::Reading)?, None, !0))
            }
            Literal::Count(name, rows) => {
                let (rows, _) = self.group(rows, None)?;
                Check::Count { slot: self.scope.define(*name, Type::Int)?, rows, of: None }
            }
            Literal::Sum(name, added, rows) => {
                let outer = self.scope.variables.len();
                let is_in_rows = rows.arguments.iter().any(|it| it.word.text == added.text);
                if self.scope.has(*added) || !is_in_rows {
                    let mistake = added
                        .mistake(format!("`{added}` must be a column of the atom, and new there"));
                    return Err(mistake.hint("write `Total = sum Size of table(Key, Size)`"));
                }
                let rows = self.atom(rows, Place::Binding)?;
                let of = Some(self.scope.define(*added, Type::Int)?);
                self.locals |= self.end_variables(outer)?;
                let rows = Probe::new(&rows, None, !self.locals);
                Check::Count { slot: self.scope.define(*name, Type::Int)?, rows, of }
            }
            Literal::Every(rows, has) => match self.group(rows, Some(has))? {
                (rows, Some(has)) if has.is_exact() => Check::Every { rows, has },
                _ => {
                    let mistake = has.name.mistake("the atom after `has` needs its whole key");
                    return Err(mistake.hint("derive a table with just the columns that you need"));
                }
            },
            Literal::Let(name, value) => {
                let (value, ty) = self.scope.expr(value)?;
                Check::Let { slot: self.scope.define(*name, ty)?, value }
            }
            Literal::Test(left, comparison, expected, right) => {
                let (left_expr, ty) = self.scope.expr(left)?;
                let (relation, right_type) = match (comparison, ty) {
                    (Comparison::Order(order), _) => (Relation::Order(*order), ty),
                    (Comparison::In, Type::Node) => (Relation::OnPath, Type::Path),
                    (Comparison::In, Type::Prefix) => (Relation::WithinPrefix, Type::Prefix),
                    (Comparison::In, Type::Int) => (Relation::OnAsPath, Type::AsPath),
                    (Comparison::In, Type::Communities) => (Relation::Subset, Type::Communities),
                    _ => {
                        let message = "`in` takes a node and a path, an int and an aspath, two prefixes, or two sets of communities";
                        return Err(left.word.mistake(message));
                    }
                };
                let right = self.scope.typed(right, right_type)?;
                Check::Test { left: left_expr, relation, right, expected: *expected }
            }
        };
        self.push(check, word.text);
        Ok(())
    }

    fn push(&mut self, check: Check, text: &str) {
        let needs = match &check {
            Check::Let { value, .. } => value.slots(),
            Check::Test { left, right, .. } => left.slots() | right.slots(),
            _ => check.probes().fold(0, |slots, probe| slots | probe.atom.slots()) & !self.locals,
        };
        let text = text.lines().map(str::trim).collect::<Vec<_>>().join(" ");
        let named = self.scope.variables.iter();
        let named = named.filter(|it| (needs | check.gives()) >> it.slot & 1 == 1);
        let variables = named.map(|it| (it.name.text.to_owned(), it.slot, it.ty)).collect();
        self.filters.push(Filter { check, needs, text, variables });
    }

    /// The atoms of a `count` or an `every`. Variables that are new in `rows` end with it.
    fn group(
        &mut self,
        rows: &Call<'a>,
        has: Option<&Call<'a>>,
    ) -> Result<(Probe, Option<Probe>), Mistake> {
        let outer = self.scope.variables.len();
        let rows = self.atom(rows, Place::Binding)?;
        let has = has.map(|has| self.atom(has, Place::Reading)).transpose()?;
        self.locals |= self.end_variables(outer)?;
        Ok((Probe::new(&rows, None, !self.locals), has.map(|has| Probe::new(&has, None, !0))))
    }

    /// Takes the variables from number `first` on out of scope, and returns their slots.
    fn end_variables(&mut self, first: usize) -> Result<Slots, Mistake> {
        if let Some(lone) = self.scope.variables[first..].iter().find(|variable| variable.uses == 1)
        {
            let hint = self.scope.suggest(lone.name, "write `_` for a column that does not matter");
            return Err(lone.name.mistake(format!("`{}` is used only once", lone.name)).hint(hint));
        }
        Ok(self
            .scope
            .variables
            .drain(first..)
            .fold(0, |slots, variable| slots | 1 << variable.slot))
    }

    fn atom(&mut self, call: &Call<'a>, place: Place) -> Result<Atom, Mistake> {
        let table = self.table(call)?;
        let mut terms = Vec::new();
        for (argument, column) in call.arguments.iter().zip(&table.columns) {
            terms.push((column.ty, self.argument(argument, column.ty, place)?));
        }
        table.to_stored(&mut terms);
        let is_message = table.kind == Kind::Message;
        Ok(Atom { space: table.space(), terms, key_columns: table.key_columns, is_message })
    }

    fn argument(
        &mut self,
        term: &Term<'a>,
        ty: Type,
        place: Place,
    ) -> Result<Option<Slot>, Mistake> {
        let value = match (&term.form, place) {
            (Form::Any, Place::Binding | Place::Reading) => return Ok(None),
            (Form::Any, Place::ChoiceHead) => return self.scope.new_slot(term.word).map(Some),
            (Form::Variable, Place::Binding | Place::ChoiceHead) => {
                return self.scope.define(term.word, ty).map(Some);
            }
            _ => self.scope.typed(term, ty)?,
        };
        match value {
            Expr::Slot(slot) => Ok(Some(slot)),
            _ if place == Place::Head => {
                let slot = self.scope.new_slot(term.word)?;
                self.push(Check::Let { slot, value }, term.word.text);
                Ok(Some(slot))
            }
            _ => {
                let mistake = term.word.mistake("only a rule's head may compute a column");
                Err(mistake.hint(format!("add `X = {}`, and use `X` here", term.word)))
            }
        }
    }

    fn table(&self, Call { name, arguments }: &Call) -> Result<&'a Table, Mistake> {
        let table = Table::named(self.tables, *name)?;
        if arguments.len() != table.columns.len() {
            return Err(table.wrong_count(*name, arguments.len()));
        }
        match (table.observed, self.is_explanation) {
            (None, false) | (Some(Observed::From(_)), true) => Ok(table),
            (Some(Observed::Lease), _) => {
                Err(name.mistake(format!("`{name}` is a feed, not a table")))
            }
            (None, true) => {
                Err(name.mistake("`explain` and `doubt` rules name only observed tables"))
            }
            (Some(_), false) => {
                let mistake =
                    name.mistake(format!("`{name}` is observed, so nothing is derived from it"));
                Err(mistake.hint("say what it explains with an `explain` rule"))
            }
        }
    }
}
