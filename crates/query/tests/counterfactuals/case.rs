//! A program, a story and questions, and their text form. The files in `examples` show it.

use std::fmt;

use crate::facts::{Edit, Key, Pattern, show};
use crate::syntax::{Program, node_number};

/// In a case, the line `program NAME` stands for these rules.
const PROGRAMS: [(&str, &str); 3] = [
    ("routing", include_str!("../../../../programs/routing.rules")),
    ("jobs", include_str!("../../../../programs/jobs.rules")),
    ("election", include_str!("../../../../programs/election.rules")),
];

#[derive(Clone)]
pub struct Case {
    pub program: Program,
    pub nodes: usize,
    /// How many more nodes the fleet has, which take no part.
    pub idle: usize,
    pub story: Vec<Step>,
    /// They are asked at the end of the story.
    pub questions: Vec<Question>,
}

#[derive(Clone, PartialEq)]
pub enum Step {
    /// Writes race one another until a wait. Before a choice, the fleet settles.
    Write(Edit),
    /// One node sends what is due.
    Tick(usize),
    /// A node stands still for so many milliseconds, and the others go on.
    Pause(usize, u64),
    /// The fleet settles, and so many milliseconds pass.
    Wait(u64),
    /// The window of the questions that have one begins.
    From,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Question {
    pub verb: Verb,
    pub pattern: Pattern,
    pub has_window: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verb {
    Why,
    WhyNot,
    Gone,
    WhyLate,
    Effects,
    Get,
    History,
}

const VERBS: [(Verb, &str); 7] = [
    (Verb::Why, "why"),
    (Verb::WhyNot, "why-not"),
    (Verb::Gone, "gone"),
    (Verb::WhyLate, "why-late"),
    (Verb::Effects, "effects"),
    (Verb::Get, "get"),
    (Verb::History, "history"),
];

impl Verb {
    pub fn parse(word: &str) -> Self {
        VERBS.iter().find(|it| it.1 == word).unwrap_or_else(|| panic!("{word} is no verb")).0
    }
}

impl Case {
    pub fn parse(text: &str) -> Self {
        let text = PROGRAMS.iter().fold(text.to_owned(), |text, (name, rules)| {
            text.replace(&format!("\nprogram {name}\n"), &format!("\n{rules}\n"))
        });
        let (rules, rest) = text.split_once("\nnodes ").expect("a case says how many nodes it has");
        let mut lines = rest.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        let (program, nodes) = (Program::parse(rules), lines.next().unwrap().parse().unwrap());
        let mut case = Self { program, nodes, idle: 0, story: Vec::new(), questions: Vec::new() };
        for line in lines {
            case.read(line).unwrap_or_else(|| panic!("cannot read `{line}`"));
        }
        case
    }

    fn read(&mut self, line: &str) -> Option<()> {
        let mut words = line.trim_end_matches(" --from").splitn(3, ' ');
        let [word, second, rest] = [(); 3].map(|()| words.next().unwrap_or_default());
        let step = match word {
            "idle" => return second.parse().ok().map(|idle| self.idle = idle),
            "from" => Step::From,
            "wait" => Step::Wait(second.parse().ok()?),
            "tick" => Step::Tick(node_number(second)?),
            "pause" => Step::Pause(node_number(second)?, rest.parse().ok()?),
            "put" | "drop" => {
                let tuple = Pattern::parse(second, rest)?;
                let key = Key::of(&self.program, tuple.node, &tuple.table, &tuple.row());
                Step::Write((key, (word == "put").then(|| tuple.row())))
            }
            _ => {
                let (verb, pattern) = (Verb::parse(word), Pattern::parse(second, rest)?);
                let has_window = line.ends_with(" --from");
                self.questions.push(Question { verb, pattern, has_window });
                return Some(());
            }
        };
        self.story.push(step);
        Some(())
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}nodes {}", self.program, self.nodes)?;
        if self.idle > 0 {
            writeln!(f, "idle {}", self.idle)?;
        }
        self.story.iter().try_for_each(|step| match step {
            Step::Write(edit) => writeln!(f, "{}", show(edit)),
            Step::Tick(node) => writeln!(f, "tick r-{node}"),
            Step::Pause(node, ms) => writeln!(f, "pause r-{node} {ms}"),
            Step::Wait(ms) => writeln!(f, "wait {ms}"),
            Step::From => writeln!(f, "from"),
        })?;
        self.questions.iter().try_for_each(|question| writeln!(f, "{question}"))
    }
}

impl fmt::Display for Question {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let window = if self.has_window { " --from" } else { "" };
        write!(f, "{} r-{} {}{window}", self.verb, self.pattern.node, self.pattern)
    }
}

impl fmt::Display for Verb {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(VERBS[*self as usize].1)
    }
}
