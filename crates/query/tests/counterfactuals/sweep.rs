//! Judges many cases on all cores, and reports the finds by kind.

use std::cmp::Reverse;
use std::fmt::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use inquest_check::Answer;
use inquest_check::answer::Outcome;
use itertools::Itertools;

use crate::case::{Case, Question, Step, Verb};
use crate::cores::on_all_cores;
use crate::draw;
use crate::events::CUT;
use crate::past::QUIET_MS;
use crate::play::Played;
use crate::shrink::shrink;
use crate::verbs::{Mistake, judge, screen};

/// For one find. Each try at a bystander takes a long search.
const SHRINK_TIME: Duration = Duration::from_secs(60);

pub struct Sweep {
    first_seed: u64,
    idle: usize,
    seeds: usize,
    questions: usize,
    /// Each with its seed.
    pub finds: Vec<(u64, Find)>,
    /// Of the answers that have a cause and no mistake.
    passed: Vec<(u64, Passed)>,
}

struct Passed {
    verb: Verb,
    /// Whether its first cause is marked as untested, and whether any is.
    marks: [bool; 2],
}

pub struct Find {
    /// Its place among the case's questions.
    question: usize,
    kind: String,
    /// The mistake and the answer's screen, as comments.
    pub comments: String,
}

impl Sweep {
    /// Takes seeds in order until it has so many questions with these verbs, or with any if none is given.
    /// Each fleet has so many `idle` nodes too.
    pub fn run(first_seed: u64, questions: usize, verbs: &[Verb], idle: usize) -> Self {
        let is_wanted = |it: &Question| verbs.is_empty() || verbs.contains(&it.verb);
        let mut sweep = Self {
            first_seed,
            idle,
            seeds: 0,
            questions: 0,
            finds: Vec::new(),
            passed: Vec::new(),
        };
        while sweep.questions < questions {
            let count = (questions - sweep.questions).div_ceil(draw::MAX_QUESTIONS);
            let seeds = (first_seed..).skip(sweep.seeds).take(count).collect_vec();
            let results = on_all_cores(&seeds, |&seed| {
                let case = Case { idle, ..draw::case(seed) };
                let mut passed = Vec::new();
                let finds = hear_all(&case, is_wanted, |it| passed.push((seed, it)));
                finds.iter().flatten().for_each(|it| eprintln!("seed {seed}: {}", it.kind));
                (case.questions.iter().filter(|it| is_wanted(it)).count(), finds, passed)
            });
            for (&seed, (asked, finds, passed)) in seeds.iter().zip(results) {
                sweep.passed.extend(passed);
                sweep.questions += asked;
                sweep.finds.extend(
                    finds.expect("a drawn story can be played").into_iter().map(|it| (seed, it)),
                );
            }
            sweep.seeds += count;
        }
        sweep
    }

    /// How many finds there are of each kind.
    pub fn counts(&self) -> String {
        let Self { first_seed, seeds, questions, finds, .. } = self;
        let mut text = format!(
            "{} finds in {questions} questions, on {seeds} seeds from {first_seed}\n",
            finds.len()
        );
        for finds in self.by_kind() {
            let seeds = finds.iter().map(|it| it.0).dedup().take(3).join(" ");
            writeln!(text, "{:6}  {} (seeds {seeds})", finds.len(), finds[0].1.kind).unwrap();
        }
        for (verb, all) in self
            .passed
            .iter()
            .into_group_map_by(|it| it.1.verb)
            .into_iter()
            .sorted_by_key(|it| it.0)
        {
            let [first, any] = [0, 1]
                .map(|at| all.iter().filter(|it| it.1.marks[at]).map(|it| it.0).collect_vec());
            let seeds = any.iter().dedup().take(24).join(" ");
            let (first, any, all) = (first.len(), any.len(), all.len());
            writeln!(text, "{verb}: {any} of {all} have an untested cause, {first} as the first (seeds {seeds})").unwrap();
        }
        text
    }

    /// Of one verb's answers that have a cause and no mistake, the share with an untested cause.
    pub fn marked_share(&self, verb: Verb) -> f64 {
        let all = self.passed.iter().filter(|it| it.1.verb == verb);
        all.clone().filter(|it| it.1.marks[1]).count() as f64 / all.count() as f64
    }

    /// Shrinks so many finds of each kind, and prints each in the form of the files in `examples`.
    pub fn print_examples(&self, each: usize) {
        let kinds = self.by_kind().into_iter();
        let chosen = kinds.flat_map(|finds| finds.into_iter().unique_by(|it| it.0).take(each));
        on_all_cores(&chosen.collect_vec(), |(seed, find)| {
            let again =
                |case: &Case| finds(case, |_| true)?.pop().filter(|it| it.kind == find.kind);
            let mut case = Case { idle: self.idle, ..draw::case(*seed) };
            case.questions = vec![case.questions.swap_remove(find.question)];
            let began = Instant::now();
            let case = shrink(case, |case| {
                began.elapsed() < SHRINK_TIME && keeps_episodes_apart(case) && again(case).is_some()
            });
            print!("\n# Seed {seed}\n{}{case}", again(&case).as_ref().unwrap_or(find).comments)
        });
    }

    /// The commonest first.
    fn by_kind(&self) -> Vec<Vec<&(u64, Find)>> {
        let kinds = self.finds.iter().into_group_map_by(|(_, find)| &find.kind).into_values();
        kinds.sorted_by_key(|finds| (Reverse(finds.len()), &finds[0].1.kind)).collect()
    }
}

/// None if the story cannot be played.
pub fn finds(case: &Case, is_wanted: impl Fn(&Question) -> bool) -> Option<Vec<Find>> {
    hear_all(case, is_wanted, drop)
}

fn hear_all(
    case: &Case,
    is_wanted: impl Fn(&Question) -> bool,
    mut pass: impl FnMut(Passed),
) -> Option<Vec<Find>> {
    let played = Played::new(case)?;
    let questions = case.questions.iter().enumerate().filter(|(_, it)| is_wanted(it));
    let finds = questions.filter_map(|(index, question)| {
        let hear = || {
            let answer = played.ask(question);
            show(case, question, &answer);
            let mistake = judge(&played, question, &answer).err();
            if mistake.is_none() && answer.vertices.iter().any(|it| it.tested.is_some()) {
                let mut marked = answer.vertices.iter().filter(|it| it.is_untested());
                let is_first = marked.clone().any(|it| answer.root_causes.first() == Some(&it.id));
                // What did happen is explained as by `why`.
                let verb = if answer.outcome == Some(Outcome::Happened) {
                    Verb::Why
                } else {
                    question.verb
                };
                pass(Passed { verb, marks: [is_first, marked.next().is_some()] });
            }
            mistake.map(|mistake| (mistake, screen(&answer)))
        };
        let panicked = |_| Some((Mistake { kind: "panics", detail: String::new() }, String::new()));
        let (Mistake { kind, detail }, screen) =
            catch_unwind(AssertUnwindSafe(hear)).unwrap_or_else(panicked)?;
        let window = if question.verb == Verb::Why && question.has_window { " --from" } else { "" };
        let kind = format!("{}{window} {kind}", question.verb);
        let comments =
            format!("{kind}: {detail}\n{screen}").lines().map(|it| format!("# {it}\n")).join("");
        Some(Find { question: index, kind, comments })
    });
    Some(finds.collect())
}

/// Prints the answers that `INQUEST_SHOW` asks for: `all`, their vertices as `debug`, or those with an `untested` cause and their cases.
fn show(case: &Case, question: &Question, answer: &Answer) {
    match std::env::var("INQUEST_SHOW").as_deref() {
        Ok("all") => eprintln!("{question}\n{}", screen(answer)),
        Ok("debug") => eprintln!("{question}\n{:#?}", answer.vertices),
        Ok("untested") if answer.vertices.iter().any(|it| it.is_untested()) => {
            let case = Case { questions: vec![question.clone()], ..case.clone() };
            eprintln!("{question}\n{}{case}", screen(answer));
        }
        _ => {}
    }
}

/// Whether the story is like those that are drawn: each episode is shorter than a burst's quiet
/// time, and the window begins between two.
fn keeps_episodes_apart(case: &Case) -> bool {
    let mut episode_ms = None;
    case.story.iter().all(|step| {
        match *step {
            Step::Wait(ms) if ms > QUIET_MS => episode_ms = None,
            Step::Wait(ms) | Step::Pause(_, ms) => episode_ms = episode_ms.map(|it| it + ms),
            Step::Write((ref key, Some(_))) if &*key.table == CUT => episode_ms = Some(0),
            Step::Write(_) => return *episode_ms.get_or_insert(0) < QUIET_MS,
            Step::From => return episode_ms.is_none(),
            Step::Tick(_) => {}
        }
        true
    })
}
