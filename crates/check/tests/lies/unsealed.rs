//! A node that its peers still hear, and whose changes are neither sealed nor seen by them.

use inquest_check::{Answer, Row, Seal, Subject};
use inquest_find::Walk;
use inquest_rules::STANDARD;

use crate::bursts::ORIGIN;
use crate::stage::{ROUTE, Stage, id};

/// `r-1` is asked, and `r-2` is not sealed.
const LINKS: [(usize, usize, u32); 4] = [(0, 1, 1), (1, 4, 1), (4, 2, 4), (2, 3, 1)];
const DENY: &str = "deny(r-4, 10.0.0.0/8)";

type Story = fn(&mut Stage);

#[test]
fn an_origin_that_a_filter_hid_is_a_gap() {
    assert_gap_hides_a_cause(
        |stage| _ = stage.put(0, ORIGIN),
        |stage| {
            stage.retract(0, ORIGIN);
            stage.put(2, ORIGIN);
            stage.put(2, DENY);
            stage.put(2, "deny(r-3, 10.0.0.0/8)");
        },
    );
}

/// The filter goes when there is nothing left to pass on, so the second withdrawal is needed too.
#[test]
fn a_filter_that_was_lifted_unseen_is_a_gap() {
    assert_gap_hides_a_cause(
        |stage| _ = [(0, ORIGIN), (2, DENY), (3, ORIGIN)].map(|it| stage.put(it.0, it.1)),
        |stage| {
            withdraw_both(stage);
            stage.retract(2, DENY);
        },
    );
}

#[test]
fn a_link_that_came_up_unseen_is_a_gap() {
    assert_gap_hides_a_cause(
        |stage| {
            stage.retract(2, "link(r-4, 4)");
            stage.put(0, ORIGIN);
            stage.put(3, ORIGIN);
        },
        |stage| {
            withdraw_both(stage);
            stage.put(2, "link(r-4, 4)");
        },
    );
}

/// It still offers the route to `r-0`, so it is no origin.
#[test]
fn a_filter_that_came_before_the_route_is_a_gap() {
    assert_gap_hides_a_cause(
        |stage| {
            for (one, other, cost) in [(0, 2, 90), (1, 3, 30)] {
                stage.put(one, &format!("link(r-{other}, {cost})"));
                stage.put(other, &format!("link(r-{one}, {cost})"));
            }
        },
        |stage| {
            stage.put(2, DENY);
            stage.put(3, ORIGIN);
        },
    );
}

#[test]
fn a_node_whose_best_offer_would_lose_is_no_gap() {
    assert_no_gap(|stage| {
        stage.put(0, ORIGIN);
        stage.put(2, ORIGIN);
        stage.put(2, DENY);
        stage.put(2, "deny(r-3, 10.0.0.0/8)");
    });
}

/// As an origin it would win. What it offers to `r-3` shows that it was none, but its next offer may
/// be on its way.
#[test]
fn a_node_that_passes_the_route_on_is_a_gap_only_until_it_is_cut_off() {
    let story: Story = |stage| {
        stage.put(1, "link(r-0, 50)");
        stage.put(0, ORIGIN);
    };
    assert!(answers(|_| {}, story).iter().all(|[early, _]| gaps(early) == [("r-2", true)]));
    for lag in [7, 1] {
        let mut stage = Stage::new(&LINKS);
        stage.wait(7);
        stage.cut_off(2);
        let [early, whole] = before_and_after_sealing(stage, &[2], (1, ROUTE), |stage| {
            stage.wait(lag);
            story(stage);
        });
        assert!(early.is_clean() && !early.root_causes.is_empty(), "{early:#?}");
        assert_eq!((early.digest, early.root_causes), (whole.digest, whole.root_causes));
    }
}

/// In both stories the peer of `r-3` hears nothing from it, so no answer may tell them apart.
#[test]
fn a_silent_node_is_a_gap_whether_or_not_it_has_hidden_a_fallback() {
    let [idle, hiding] = [&[][..], &[ORIGIN, "deny(r-2, 10.0.0.0/8)"]].map(|inputs| {
        let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1), (2, 3, 9)]);
        stage.wait(7);
        before_and_after_sealing(stage, &[3], (0, ROUTE), |stage| {
            stage.wait(7);
            inputs.iter().for_each(|input| _ = stage.put(3, input));
            stage.retract(0, ORIGIN);
        })
    });
    assert_ne!(idle[1].root_causes, hiding[1].root_causes);
    assert!([idle, hiding].iter().all(|[early, _]| gaps(early) == [("r-3", true)]));
}

/// `r-2` offers a route to `r-1` that shows it to be no origin, and has a filter towards `r-4`.
#[test]
fn an_origin_behind_another_unsealed_node_is_a_gap() {
    let rules = STANDARD
        .replace(":- originate(Prefix).", ":- originate(Prefix), N = count link(_, _), N < 2.");
    let mut stage = Stage::of(5, &rules, &LINKS);
    stage.put(0, ORIGIN);
    stage.wait(7);
    let [early, whole] = before_and_after_sealing(stage, &[2, 3], (1, ROUTE), |stage| {
        stage.wait(7);
        stage.retract(0, ORIGIN);
        stage.put(3, ORIGIN);
        stage.put(3, "deny(r-2, 10.0.0.0/8)");
    });
    assert_ne!(whole.root_causes, early.root_causes);
    assert_eq!(gaps(&early), [("r-2", true)]);
}

/// With the cost that any other origin has, `r-2` would lose.
#[test]
fn a_hidden_value_that_beats_all_others_is_a_gap() {
    assert_hidden_origin_is_a_gap(
        "int",
        "Given, [me]) :- originate(Prefix, Given)",
        ["50", "51", "3"],
    );
}

#[test]
fn a_hidden_number_that_wins_only_within_a_range_is_a_gap() {
    let rule = "Given, [me]) :- originate(Prefix, Given), Given > 2";
    assert_hidden_origin_is_a_gap("int", rule, ["50", "51", "3"]);
    let rule = "100 - Given, [me]) :- originate(Prefix, Given)";
    assert_hidden_origin_is_a_gap("int", rule, ["50", "49", "97"]);
}

#[test]
fn a_hidden_text_that_wins_is_a_gap() {
    let rules = r#"50, [me]) :- originate(Prefix, "iron").
        rule tin: route(Prefix, me, 51, [me]) :- originate(Prefix, "tin").
        rule gold: route(Prefix, me, 3, [me]) :- originate(Prefix, "gold")"#;
    assert_hidden_origin_is_a_gap("text", rules, ["iron", "tin", "gold"]);
}

/// An origin has a value, and `rule` goes on from the cost that this gives. `r-0` goes from the first of the
/// values to the second, while `r-2` takes the third behind a filter.
fn assert_hidden_origin_is_a_gap(ty: &str, rule: &str, values: [&str; 3]) {
    let input = format!("input originate(prefix: prefix -> value: {ty})");
    let rules = STANDARD.replace("input originate(prefix: prefix)", &input);
    let rules = rules.replace("0, [me]) :- originate(Prefix)", rule);
    let [old, new, hidden] = values.map(|it| format!("originate(10.0.0.0/8, {it})"));
    let mut stage = Stage::of(5, &rules, &LINKS[..3]);
    stage.put(0, &old);
    stage.wait(7);
    let [early, whole] = before_and_after_sealing(stage, &[2], (1, ROUTE), |stage| {
        stage.wait(7);
        stage.put(0, &new);
        stage.put(2, &hidden);
        stage.put(2, DENY);
    });
    assert_ne!(whole.root_causes, early.root_causes);
    assert_eq!(gaps(&early), [("r-2", true)]);
}

fn gaps(answer: &Answer) -> Vec<(&str, bool)> {
    answer.missing.iter().map(|gap| (&*gap.node, gap.retry)).collect()
}

fn withdraw_both(stage: &mut Stage) {
    stage.retract(0, ORIGIN);
    stage.retract(3, ORIGIN);
    stage.settle();
}

fn assert_gap_hides_a_cause(sealed: Story, unsealed: Story) {
    for [early, whole] in answers(sealed, unsealed) {
        assert!(whole.is_clean() && whole.root_causes != early.root_causes, "{whole:#?}");
        assert_eq!(gaps(&early), [("r-2", true)]);
    }
}

fn assert_no_gap(unsealed: Story) {
    for [early, whole] in answers(|_| {}, unsealed) {
        assert!(early.is_clean() && !early.root_causes.is_empty(), "{early:#?}");
        assert_eq!((early.digest, early.root_causes), (whole.digest, whole.root_causes));
    }
}

/// Before `r-2` is sealed and after, with its log ending before the period that is tried and within it.
fn answers(sealed: Story, unsealed: Story) -> [[Answer; 2]; 2] {
    [7, 1].map(|lag| {
        let mut stage = Stage::new(&LINKS);
        sealed(&mut stage);
        stage.wait(7);
        before_and_after_sealing(stage, &[2], (1, ROUTE), |stage| {
            stage.wait(lag);
            unsealed(stage);
        })
    })
}

/// Asks about a `story`: first with the logs of some `lagging` nodes ending before it, and then with all.
fn before_and_after_sealing(
    mut stage: Stage,
    lagging: &[usize],
    (node, asked): (usize, &str),
    story: impl FnOnce(&mut Stage),
) -> [Answer; 2] {
    let row = |stage: &Stage, node: usize| Row {
        cut_off: stage.nodes[node].cut_off.clone(),
        notes: stage.nodes[node].notes,
        ..Row::new(stage.head(node), Vec::new())
    };
    let early = Vec::from_iter(lagging.iter().map(|&node| row(&stage, node)));
    story(&mut stage);
    stage.wait(1);
    let subject = Subject::Burst { node: id(node), pattern: stage.pattern(asked) };
    let (question, rosters) = (stage.question(subject), stage.cluster.rosters());
    let rows = (0..5).filter(|node| !lagging.contains(node)).map(|node| row(&stage, node));
    let signers = stage.nodes.iter().map(|node| &node.signer);
    let seal = Seal::signed_by(signers, rosters, 1, question.scope.to, rows.chain(early));
    let early = Walk::new(stage.cluster.clone(), seal.certify(rosters).unwrap(), question.clone());
    [stage.finish(early.unwrap()).1.answer, stage.walk(question).1.answer]
}
