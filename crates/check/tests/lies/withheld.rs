//! Whoever fetches the pages can leave any of them out, and must get no more than a gap for it.

use inquest_check::{Excerpt, Proof, Subject, Verifier};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

/// `r-1` leaves out a better offer and its withdrawal, both well inside the window.
#[test]
fn no_page_that_is_left_out_turns_a_lie_into_a_clean_answer() {
    let (mut stage, origin) = (Stage::new(&[(0, 1, 9), (1, 2, 1)]), format!("originate({PREFIX})"));
    stage.open(2, 1);
    stage.put(0, &origin);
    stage.wait(10);
    let from = stage.now;
    stage.wait(3);
    for write in [Stage::put, Stage::retract] {
        write(&mut stage, 2, &origin);
        let batch = stage.tell(2, 1);
        stage.admit(1, &batch);
        stage.wait(3);
    }
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    let (walk, verdict) = stage.walk(question.clone());
    assert_eq!(verdict.answer.named(), ["r-1 bad-batch"]);

    let seal = walk.proof().seal.as_ref().clone().certify(stage.cluster.rosters()).unwrap();
    let verifier = Verifier::new(stage.cluster.clone(), seal, question).unwrap();
    let whole =
        |node: usize| Excerpt { pages: stage.nodes[node].pages.packed(), ..Excerpt::default() };
    for page in 0..whole(2).pages.len() {
        let mut excerpts: Vec<_> = (0..3).map(|node| (id(node), whole(node))).collect();
        excerpts[2].1.pages.remove(page);
        let answer = Proof::new(&verifier, excerpts).check(&stage.cluster).unwrap().answer;
        assert!(!answer.is_clean(), "page {page}");
    }
}
