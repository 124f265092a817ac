//! From a rule file to a [`Program`]: names, types, the order of tables, and plans.

mod clause;
mod declaration;
mod scope;

pub(crate) use self::clause::MAX_LITERALS;
use crate::explain::Explanation;
use crate::plan::{Goal, Probe, Start};
use crate::rule::{Occurrence, Role, Rule};
use crate::syntax::{self, File, Mistake, Word};
use crate::{Kind, ParseError, Program, RuleId, Table};

const MAX_RULES: usize = 1024;

pub(crate) fn compile(text: &str) -> Result<Program, ParseError> {
    syntax::parse(text).and_then(|file| program(&file)).map_err(|mistake| mistake.located(text))
}

fn program(file: &File) -> Result<Program, Mistake> {
    let mut tables = Vec::new();
    for declaration in &file.tables {
        tables.push(declaration::table(declaration, &tables)?);
    }
    let spaces = 2 * (tables.len() + 1);
    let mut writers = vec![Vec::new(); spaces];
    let mut readers: Vec<_> = (0..spaces).map(|_| Vec::new()).collect();
    let mut rules: Vec<Rule> = Vec::new();
    for clause in &file.rules {
        check_name(clause.name, rules.iter().map(|rule| &rule.name))?;
        let rule = clause::rule(RuleId(rules.len() as u16), clause, &tables)?;
        writers[usize::from(rule.head.space)].push(rule.id);
        if clause.keyword.text == "rule" {
            for occurrence in occurrences(&rule) {
                readers[usize::from(occurrence.seed.atom.space)].push(occurrence);
            }
        }
        rules.push(rule);
    }
    for (table, declaration) in tables.iter().zip(&file.tables) {
        if table.kind == Kind::Choice && writers[usize::from(table.space())].is_empty() {
            let (name, any) = (&table.name, vec!["_"; table.columns.len()].join(", "));
            let mistake = declaration.name.mistake(format!("nothing allows the choice `{name}`"));
            return Err(mistake.hint(format!("add `allow NAME: {name}({any}) :- ...`")));
        }
    }
    let strata = strata(file, &tables, &rules)?;
    let mut explanations: Vec<Explanation> = Vec::new();
    for explaining in &file.explanations {
        let names = rules.iter().map(|it| &it.name).chain(explanations.iter().map(|it| &it.name));
        check_name(explaining.clause.name, names)?;
        explanations.push(clause::explanation(explaining, &tables)?);
    }
    let (noted, recursive, tried) = Default::default();
    Ok(Program { tables, rules, strata, writers, readers, explanations, noted, recursive, tried })
}

fn check_name<'a>(
    name: Word,
    mut earlier: impl Iterator<Item = &'a String> + Clone,
) -> Result<(), Mistake> {
    if earlier.clone().count() == MAX_RULES {
        return Err(name.mistake(format!("a program may have at most {MAX_RULES} rules")));
    }
    if earlier.any(|it| it == name.text) {
        let mistake = name.mistake(format!("there is already a rule `{name}`"));
        return Err(mistake.hint("answers cite rules by name, so give each its own"));
    }
    Ok(())
}

fn occurrences(rule: &Rule) -> impl Iterator<Item = Occurrence> {
    let body = &rule.body;
    body.reads().map(|(role, atom)| {
        let start =
            if let Role::Plain(place) = role { Start::After(place) } else { Start::Anywhere };
        let bound = body.known | atom.slots() & !body.locals;
        let (plan, names_key) =
            (body.plan(bound, start, Goal::Engine), rule.head.key_slots() & !bound == 0);
        Occurrence {
            rule: rule.id,
            role,
            seed: Probe::new(atom, None, body.known),
            names_key,
            plan,
        }
    })
}

/// The spaces of the derived tables, each after those that it reads, and otherwise as declared.
fn strata(file: &File, tables: &[Table], rules: &[Rule]) -> Result<Vec<u8>, Mistake> {
    let derived = tables.iter().filter(|table| table.kind == Kind::Derived);
    let mut waiting: Vec<_> = derived.map(Table::space).collect();
    let mut reads = vec![Vec::new(); 256];
    for rule in rules {
        let spaces = rule.body.reads().map(|(_, atom)| (rule.id, atom.space));
        reads[usize::from(rule.head.space)].extend(spaces);
    }
    let waits_for = |space: u8, waiting: &[u8]| {
        reads[usize::from(space)].iter().copied().find(|(_, read)| waiting.contains(read))
    };
    let mut strata = Vec::new();
    while let Some(at) = waiting.iter().position(|&space| waits_for(space, &waiting).is_none()) {
        strata.push(waiting.remove(at));
    }

    // Each table that is left waits for another, so following them comes round.
    let mut trail = Vec::from_iter(waiting.first().copied());
    while let Some((rule, read)) = trail.last().and_then(|&space| waits_for(space, &waiting)) {
        let seen = trail.iter().position(|&space| space == read);
        trail.push(read);
        if let Some(start) = seen {
            let name = |space: &u8| tables[usize::from(space / 2) - 1].name.as_str();
            let cycle = trail[start..].iter().map(name).collect::<Vec<_>>().join(" reads ");
            let mistake =
                file.rules[usize::from(rule.0)].name.mistake(format!("the rules recurse: {cycle}"));
            return Err(mistake.hint("a loop must pass through a message or a choice"));
        }
    }
    Ok(strata)
}
