//! Whole answers for the examples and for some seeds, held to a record of them.

#[path = "../../../check/tests/recorded/mod.rs"]
mod record;

use std::fs;

use inquest_check::Answer;
use inquest_check::answer::Status;
use itertools::Itertools;

use crate::case::Case;
use crate::cores::on_all_cores;
use crate::draw;
use crate::play::Played;

#[test]
fn the_answers_for_the_examples_are_as_recorded() {
    let files =
        fs::read_dir("tests/counterfactuals/examples").unwrap().map(|it| it.unwrap().path());
    let answers = answers(&files.sorted().collect_vec(), |file| {
        let name = file.file_stem().unwrap().to_string_lossy().into_owned();
        (name, Case::parse(&fs::read_to_string(file).unwrap()))
    });
    record::assert_as_recorded("tests/recorded/examples.txt", answers);
}

#[test]
fn the_answers_under_random_rules_are_as_recorded() {
    let kinds = [(0, 0), (100, 16), (draw::FIRST_WITH_SERVICES, 0), (draw::FIRST_WITH_EVENTS, 0)];
    let seeds =
        kinds.into_iter().flat_map(|(first, idle)| (first..first + 6).map(move |it| (it, idle)));
    let answers = answers(&seeds.collect_vec(), |&(seed, idle)| {
        (format!("seed-{seed}"), Case { idle, ..draw::case(seed) })
    });
    record::assert_as_recorded("tests/recorded/seeds.txt", answers);
}

fn answers<T: Sync>(
    sources: &[T],
    case: impl Fn(&T) -> (String, Case) + Sync,
) -> Vec<(String, Answer)> {
    let all = on_all_cores(sources, |source| {
        let (name, case) = case(source);
        let played = Played::new(&case).expect("the rules allow the story's choices");
        let asked = case.questions.iter().enumerate().map(|(number, question)| {
            let answer = played.ask_live(question);
            assert_proven_as_a_draft(&answer, &played.prove(question, &answer));
            (format!("{name}#{number}"), answer)
        });
        asked.collect_vec()
    });
    all.concat()
}

/// The kernel alone must verify all that it has verified beside the search.
fn assert_proven_as_a_draft(answer: &Answer, proven: &Answer) {
    let verified = |it: &Answer| {
        let all = it.vertices.iter().filter(|it| it.status == Status::Verified);
        all.map(|it| it.id.clone()).collect_vec()
    };
    let left = verified(answer).into_iter().filter(|it| !verified(proven).contains(it));
    assert_eq!(left.collect_vec(), [""; 0], "{:?}: {:#?}", answer.question, proven.vertices);
}
