//! Questions about a rule with a `sum`.

use inquest_check::{Answer, Subject};

use crate::stage::{Reading, Stage, id};

const RULES: &str = "input quota(user: text -> bytes: int). input file(user: text, name: text -> bytes: int).
    derived within(user: text).
    rule fits: within(User) :- quota(User, Most), Used = sum Bytes of file(User, _, Bytes), Used <= Most.";

fn with_files() -> Stage {
    let mut stage = Stage::of(2, RULES, &[]);
    for tuple in ["quota(ann, 1000)", "file(ann, a, 400)", "file(ann, b, 400)", "file(bob, c, 900)"]
    {
        stage.put(0, tuple);
    }
    stage.wait(10);
    stage
}

fn first_cause(answer: &Answer) -> &str {
    assert!(answer.is_clean(), "{answer:#?}");
    &answer.vertices.iter().find(|it| it.id == answer.root_causes[0]).unwrap().tuple
}

#[test]
fn the_file_that_broke_a_quota_is_named() {
    let mut stage = with_files();
    stage.put(0, "file(ann, b, 700)");
    stage.wait(10);
    let burst = stage.ask(Subject::Burst { node: id(0), pattern: stage.pattern("within(ann)") });
    for answer in [burst, stage.why(0, "within(ann)"), stage.why_not(0, "within(ann)")] {
        assert_eq!(first_cause(&answer), "file(ann, b, 700)");
    }
}

#[test]
fn a_node_that_passes_over_a_broken_quota_is_a_liar() {
    let mut stage = with_files();
    let tuple = stage.tuple("file(ann, b, 700)");
    stage.forge(
        0,
        inquest_rules::Event { tuple, present: true, cause: inquest_rules::Cause::Input },
    );
    stage.wait(2);
    let answer = stage.ask(Subject::Get { node: id(0), pattern: stage.pattern("within(ann)") });
    assert!(answer.names_a_liar(), "{:?}", answer.named());
}
