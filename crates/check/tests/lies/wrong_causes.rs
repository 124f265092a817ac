//! The causes of a why-not where a selection lies between them and the question.

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Subject};
use inquest_roster::Standing;

use crate::stage::{PREFIX, Reading, Stage, id};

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
fn the_loss_of_a_better_rival_is_a_cause() {
    let mut stage = market(&[(2, "wanted(x)"), (0, "price(x, 2)"), (1, "price(x, 5)")]);
    assert!(holds(&stage, "buy(x)"));
    let change = format!("r-0@{}", stage.retract(0, "price(x, 2)"));
    stage.wait(2);
    assert!(holds(&stage, "best(x, 5)") && !holds(&stage, "buy(x)"));

    let answer = stage.why_not(2, "buy(x)");
    assert!(answer.is_clean());
    let causes = describe(&answer);
    assert_eq!(answer.root_causes[0], change, "the only change is not the cause: {causes:?}");
    let answer = stage.ask(Subject::WhyStill { node: id(2), pattern: stage.pattern("dear(x)") });
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::NeverRetracted));
    assert_eq!(answer.root_causes[0], change, "{:?}", describe(&answer));
}

#[test]
fn a_block_on_a_rival_that_would_lose_does_not_come_first() {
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
    assert_eq!(answer.root_causes, [change], "a cause cures nothing: {causes:?}");
}

#[test]
fn a_better_rival_can_be_lost_in_a_reset() {
    for is_retired in [false, true] {
        let mut stage = market(&[(2, "wanted(x)"), (0, "price(x, 2)"), (1, "price(x, 5)")]);
        stage.nodes[0].outgoing[2] = None;
        if is_retired {
            stage.amend(|roster| roster.nodes[0].standing = Standing::Retired);
            (1..3).for_each(|node| stage.upgrade(node));
        }
        stage.reset(2, 0);
        stage.wait(2);
        let causes = describe(&stage.why_not(2, "buy(x)"));
        assert!(causes[0].starts_with("r-2 Reset"), "{is_retired}: {causes:?}");
    }
}

#[test]
fn a_liar_that_keeps_back_a_better_rival_is_named() {
    let mut stage = market(&[(2, "wanted(x)"), (1, "price(x, 5)")]);
    let (tuple, cause) = (stage.tuple("price(x, 2)"), inquest_rules::Cause::Input);
    stage.forge(0, inquest_rules::Event { tuple, present: true, cause });
    stage.wait(2);
    let answer = stage.why_not(2, "buy(x)");
    assert!(answer.names_a_liar(), "{:?}", describe(&answer));
    assert!(answer.named().iter().all(|fault| fault.starts_with("r-0 ")));
}

#[test]
fn a_repeated_retraction_does_not_stand_in_for_the_real_one() {
    let mut stage = market(&[(2, "wanted(x)"), (0, "price(x, 2)"), (1, "price(x, 5)")]);
    let real = format!("r-0@{}", stage.retract(0, "price(x, 2)"));
    stage.wait(1);
    let (tuple, cause) = (stage.tuple("price(x, 2)").key_only(), inquest_rules::Cause::Input);
    stage.forge(0, inquest_rules::Event { tuple, present: false, cause });
    stage.wait(1);
    let answer = stage.why_not(2, "buy(x)");
    assert_eq!(answer.root_causes[0], real, "{:?}", describe(&answer));
}

#[test]
fn a_new_member_is_named_beside_the_choice_that_it_lacks() {
    let rules = "input plan(k: text). input item(k: text, i: int). choice ok(k: text, i: int).
        derived all(k: text).
        allow check: ok(K, I) :- item(K, I).
        rule done: all(K) :- plan(K), every item(K, I) has ok(K, I).";
    let mut stage = Stage::of(1, rules, &[]);
    ["plan(x)", "item(x, 1)", "ok(x, 1)"].into_iter().for_each(|it| _ = stage.put(0, it));
    stage.wait(2);
    stage.put(0, "item(x, 2)");
    stage.wait(2);
    let answer = stage.why_not(0, "all(x)");
    assert!(answer.is_clean());
    assert_eq!(describe(&answer), ["r-0 Input item(x, 2)", "r-0 Absent ok(x, 2)"]);
}

#[test]
fn in_a_large_fleet_the_loss_of_a_better_rival_is_a_cause() {
    let mut stage = Stage::of(96, RULES, &[]);
    stage.put(2, "wanted(x)");
    for seller in 3..96 {
        stage.put(2, &format!("up(r-{seller})"));
        stage.put(seller, "down(r-2)");
        stage.put(seller, &format!("price(x, {})", if seller == 70 { 2 } else { seller + 1 }));
    }
    stage.wait(2);
    let change = format!("r-70@{}", stage.retract(70, "price(x, 2)"));
    stage.wait(2);
    let answer = stage.why_not(2, "buy(x)");
    assert!(answer.is_clean() && answer.root_causes[0] == change, "{:?}", describe(&answer));
}

#[test]
fn of_what_holds_up_a_blocker_the_newest_comes_first() {
    let mut stage = market(&[(2, "wanted(x)"), (1, "price(x, 5)"), (1, "closed(x)")]);
    let change = format!("r-1@{}", stage.retract(1, "closed(x)"));
    stage.wait(2);
    let answer = stage.why_not(2, "buy(x)");
    assert_eq!(answer.root_causes[0], change, "{:?}", describe(&answer));
}

#[test]
fn a_route_is_not_lost_to_an_origin_that_another_would_replace() {
    let mut stage = Stage::converged(&[(0, 1, 1), (0, 2, 1), (1, 2, 5)]);
    stage.put(1, &format!("originate({PREFIX})"));
    stage.wait(2);
    let (asked, origin) = (format!("route({PREFIX}, r-1)"), format!("originate({PREFIX})"));
    let causes = describe(&stage.why_not(2, &asked));

    stage.retract(0, &origin);
    stage.wait(1);
    assert!(!holds(&stage, &asked), "without that origin, the way through r-0 still wins");
    let is_named = causes.contains(&format!("r-0 Input {origin}"));
    assert!(!is_named, "an origin that does not matter is a cause: {causes:?}");
}
