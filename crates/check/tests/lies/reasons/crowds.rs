//! More holders, links or causes than can all be tried.

use inquest_check::{Answer, Subject};
use inquest_rules::STANDARD;

use crate::bursts::ORIGIN;
use crate::stage::{ROUTE, Stage, id};

fn gone(stage: &Stage, node: usize, text: &str) -> Answer {
    stage.ask(Subject::WhyStill { node: id(node), pattern: stage.pattern(text) })
}

fn count(answer: &Answer, table: &str) -> usize {
    let causes = answer.vertices.iter().filter(|it| answer.root_causes.contains(&it.id));
    causes.filter(|it| it.tuple.starts_with(table)).count()
}

#[test]
fn many_holders_are_named_although_the_tuple_would_stand_without_any_input_but_one() {
    let rules = "input base(). input backup(n: int). input strict(). derived ok(). derived safe().
        rule a: safe() :- base(), backup(_). rule b: ok() :- base(), safe().
        rule c: ok() :- base(), not strict().";
    let mut stage = Stage::of(4, rules, &[]);
    stage.put(0, "strict()");
    stage.put(0, "base()");
    (0..120).for_each(|n| _ = stage.put(0, &format!("backup({n})")));
    stage.wait(6);
    assert_eq!(count(&gone(&stage, 0, "ok()"), "backup"), 120);
}

#[test]
fn gone_leaves_out_what_a_rule_only_cites_in_a_fleet_with_many_links() {
    let own = ":- originate(Prefix)";
    let rules = STANDARD.replacen(own, &format!("{own}, every exam(N) has passed(N)"), 1)
        + "input exam(n: int). input passed(n: int).";
    let links = (0..20).flat_map(|node| [(node, (node + 1) % 20, 1), (node, (node + 2) % 20, 3)]);
    let mut stage = Stage::of(20, &rules, &Vec::from_iter(links));
    ["exam(1)", "passed(1)", ORIGIN].into_iter().for_each(|input| _ = stage.put(0, input));
    stage.wait(6);
    let answer = gone(&stage, 2, ROUTE);
    assert_eq!(["originate", "link", "passed", "exam"].map(|it| count(&answer, it)), [1, 4, 1, 0]);
}

#[test]
fn too_many_sources_to_try_have_a_limit_line() {
    for (sources, lines) in [(3, 0), (25, 1)] {
        let mut stage = Stage::of(30, STANDARD, &[(0, 1, 1)]);
        (2..2 + sources).for_each(|node| _ = stage.put(node, ORIGIN));
        stage.wait(6);
        let answer = stage.why_not(0, ROUTE);
        assert_eq!((count(&answer, "originate"), answer.limits.len()), (sources, lines));
    }
}
