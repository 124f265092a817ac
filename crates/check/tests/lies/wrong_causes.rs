//! Open bugs in the causes of a why-not. See `journal/open-wrong-causes.md`.

use inquest_check::Answer;

use crate::stage::Stage;

/// `r-2` takes the lowest offer of `r-0` and `r-1` that is not blocked.
const RULES: &str = "input up(peer: node). input down(peer: node).
    input price(k: text -> n: int). input wanted(k: text). input closed(k: text).
    message offer(peer: node, k: text -> n: int). message block(peer: node, k: text).
    derived best(k: text -> n: int) prefer min n.
    derived dear(k: text). derived buy(k: text).
    rule tell: offer(P, K, N) :- down(P), price(K, N).
    rule shut: block(P, K) :- down(P), closed(K).
    rule pick: best(K, N) :- up(P), offer(P, K, N), not block(P, K).
    rule judge: dear(K) :- best(K, N), N > 3.
    rule act: buy(K) :- wanted(K), not dear(K).";

fn market(inputs: &[(usize, &str)]) -> Stage {
    let mut stage = Stage::of(3, RULES, &[]);
    let links = [(2, "up(r-0)"), (2, "up(r-1)"), (0, "down(r-2)"), (1, "down(r-2)")];
    for &(node, input) in links.iter().chain(inputs) {
        stage.put(node, input);
    }
    stage.wait(6);
    stage
}

fn holds(stage: &Stage, text: &str) -> bool {
    !stage.nodes[2].engine.select(&stage.pattern(text)).is_empty()
}

fn describe(answer: &Answer) -> Vec<String> {
    let vertex = |id: &String| answer.vertices.iter().find(|vertex| vertex.id == *id).unwrap();
    let causes = answer.root_causes.iter().map(vertex);
    causes.map(|it| format!("{} {:?} {}", it.node, it.kind, it.tuple)).collect()
}

#[test]
#[should_panic(expected = "the only change is not a cause")]
fn known_issue_the_loss_of_a_better_rival_is_a_cause() {
    let mut stage = market(&[(2, "wanted(x)"), (0, "price(x, 2)"), (1, "price(x, 5)")]);
    assert!(holds(&stage, "buy(x)"));
    let change = format!("r-0@{}", stage.retract(0, "price(x, 2)"));
    stage.wait(2);
    assert!(holds(&stage, "best(x, 5)") && !holds(&stage, "buy(x)"));

    let answer = stage.why_not(2, "buy(x)");
    assert!(answer.is_clean());
    let causes = describe(&answer);
    assert!(answer.root_causes.contains(&change), "the only change is not a cause: {causes:?}");
}

#[test]
#[should_panic(expected = "the first cause cures nothing")]
fn known_issue_a_block_on_a_rival_that_would_lose_does_not_come_first() {
    let mut stage = market(&[(0, "price(x, 5)"), (1, "price(x, 5)"), (1, "closed(x)")]);
    assert!(holds(&stage, "dear(x)"));
    let change = format!("r-0@{}", stage.put(0, "price(x, 2)"));
    stage.wait(2);
    assert!(!holds(&stage, "dear(x)"));
    let answer = stage.why_not(2, "dear(x)");
    assert!(answer.is_clean() && answer.root_causes.contains(&change));

    stage.retract(1, "closed(x)");
    stage.wait(1);
    assert!(!holds(&stage, "dear(x)"), "lifting the block is no cure");
    let causes = describe(&answer);
    assert_eq!(answer.root_causes[0], change, "the first cause cures nothing: {causes:?}");
}
