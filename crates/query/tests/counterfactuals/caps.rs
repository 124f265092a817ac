//! A search that stops at a cap does not look finished.

use inquest_check::Answer;
use itertools::Itertools;

use crate::cores::on_all_cores;
use crate::draw;
use crate::play::Played;

#[test]
fn with_every_cap_at_1_or_2_an_answer_is_the_same_or_says_where_it_stopped() {
    let seeds = (draw::FIRST_WITH_SERVICES..)
        .take(120)
        .chain((draw::FIRST_WITH_EVENTS..).take(64))
        .collect_vec();
    let outcomes = on_all_cores(&seeds, |&seed| {
        let case = draw::case(seed);
        let mut played = Played::new(&case).expect("a drawn story can be played");
        let whole = case.questions.iter().map(|it| played.ask_live(it)).collect_vec();
        let mut stopped = 0;
        for cap in [2, 1] {
            played.lower_caps(cap);
            for (question, whole) in case.questions.iter().zip(&whole) {
                let capped = played.ask_live(question);
                let has_stopped = !capped.limits.is_empty() || !capped.complete;
                assert!(has_stopped || facts(&capped) == facts(whole), "{seed}, {cap}: {question}");
                stopped += usize::from(has_stopped);
            }
        }
        [whole.len(), whole.iter().filter(|it| has_met_a_cap(it)).count(), stopped]
    });
    let [asked, limited, stopped] =
        [0, 1, 2].map(|at| outcomes.iter().map(|it| it[at]).sum::<usize>());
    assert!(stopped > asked / 50, "only {stopped} of {asked} met a low cap");
    assert!(limited <= asked / 100, "{limited} of {asked} met a usual cap");
}

/// A hold that began before the window is cut by the question itself.
fn has_met_a_cap(answer: &Answer) -> bool {
    answer.limits.iter().any(|line| !line.starts_with("it was held up from"))
}

fn facts(answer: &Answer) -> impl PartialEq {
    let live =
        answer.vertices.iter().filter_map(|it| Some((&it.id, it.live?))).sorted().collect_vec();
    (&answer.root_causes, answer.outcome, &answer.waits, &answer.lost, live)
}
