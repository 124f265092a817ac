//! Resets and changes of rules. The model takes each for an input, which the product's rules lack.

use itertools::Itertools;

use crate::syntax::{Literal, Program, Rule};

/// `cut(PEER)` stands at a node from its reset of that peer's session until the peer opens another.
pub const CUT: &str = "cut";
/// `upgraded()` stands once the rules have changed, which they do once, and at all nodes together.
pub const UPGRADED: &str = "upgraded";

pub fn is_event(table: &str) -> bool {
    [CUT, UPGRADED].contains(&table)
}

/// The product's rules, before their change or after it.
pub fn rules_of(program: &Program, is_upgraded: bool) -> String {
    let wanted = |(literal, _): &(Literal, String)| match literal {
        Literal::Holds(atom) if &*atom.table == UPGRADED => Some(true),
        Literal::Not(atom) if &*atom.table == UPGRADED => Some(false),
        _ => None,
    };
    let in_force = |rule: &Rule| match rule.body.iter().find_position(|it| wanted(it).is_some()) {
        Some((at, literal)) => (wanted(literal) == Some(is_upgraded)).then(|| rule.without(at)),
        None => Some(rule.clone()),
    };
    let tables = program.tables.iter().filter(|it| !is_event(&it.name)).cloned().collect();
    Program { tables, rules: program.rules.iter().filter_map(in_force).collect() }.to_string()
}

pub fn is_valid(program: &Program) -> bool {
    [false, true].iter().all(|&it| inquest_rules::Program::parse(&rules_of(program, it)).is_ok())
        && program.rules.iter().flat_map(Rule::atoms).all(|it| program.find(&it.table).is_some())
}

/// The program with a rule that gains one of its conditions when the rules change, or else loses it.
pub fn with_a_change(program: &Program, (rule, literal): (usize, usize), gains: bool) -> Program {
    let (whole, mut others) = (&program.rules[rule], program.clone());
    others.rules.remove(rule);
    let short = whole.without(literal).to_string().replacen(':', "_short:", 1);
    let [of_whole, of_short] = if gains { ["", "not "] } else { ["not ", ""] };
    Program::parse(&format!(
        "{others} input {UPGRADED}(). {whole}, {of_whole}{UPGRADED}(). {short}, {of_short}{UPGRADED}()."
    ))
}
