//! An obstacle is one that stood at the time asked about, and each that stood is named.

use super::*;

impl Lab {
    /// An edit at one end of the session between `r-1` and `r-2`.
    fn set_shutdown(&mut self, node: usize, edit: &str) {
        self.edit(node, &format!("shutdown(r-{}, {edit})", 3 - node));
        self.wait(7);
    }

    /// `r-3` hears the prefix from `r-2`, and from `r-0` directly.
    fn with_backup() -> Self {
        let mut lab = Self::converged();
        lab.link(0, 3);
        lab.tell(PREFIX, (0, 3), &[65_000]);
        lab.wait(70);
        lab
    }

    fn shut_in_the_middle(&mut self, by: usize) {
        self.shut(by, 3 - by, &[(1, 2)]);
        self.spread(2, &[], false);
        self.set_shutdown(by, "added");
    }

    fn why_still(&mut self, text: &str) -> Answer {
        self.ask(Subject::WhyStill { node: id(3), pattern: self.stage.pattern(text) })
    }

    /// At `r-0`, and citing some keys there.
    fn cite(&mut self, text: &str, keys: &[&str]) {
        let cites = keys.iter().map(|it| (id(0), self.stage.pattern(it).prefix().into())).collect();
        self.give(0, Stamp { seen: self.stage.now, is_found: false, cites }, text);
        self.stage.now = self.stage.now.plus_ms(2);
    }

    fn run_task(&mut self, key: &str, inputs: &[&str], end: &str) {
        let own = format!("task({key})");
        self.see(0, &format!("task({key}, waiting, none)"));
        self.cite(&format!("task({key}, processing, w)"), &[&[&*own], inputs].concat());
        self.wait(1);
        self.cite(&format!("task({key}, {end}, w)"), &[&own]);
    }

    fn with_tasks() -> Self {
        let rules = include_str!("../../../../../programs/dask.rules");
        Self::of(1, &rules.replace("feed dask", "feed bgp").replace("from dask", "from bgp"))
    }
}

fn tuples(answer: &Answer) -> Vec<&str> {
    assert!(answer.is_clean() && untested(answer).is_empty(), "{answer:#?}");
    let tuple = |id: &String| &*answer.vertices.iter().find(|it| it.id == *id).unwrap().tuple;
    answer.root_causes.iter().map(tuple).collect()
}

#[test]
fn each_shutdown_that_stands_is_named_and_none_that_was_lifted() {
    for (first, lifted) in [1, 2].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let mut lab = Lab::converged();
        lab.shut_in_the_middle(first);
        lab.set_shutdown(3 - first, "added");
        let [one, other] = [first, 3 - first].map(|it| format!("r-{it} config"));
        assert_causes(&lab.why_not(), &[&one, &other]);
        lab.set_shutdown(lifted, "removed");
        let answer = lab.why_not();
        assert_causes(&answer, &[&format!("r-{} config", 3 - lifted)]);
        assert!(untested(&answer).is_empty(), "{answer:#?}");
    }
}

#[test]
fn a_lifted_shutdown_is_untested_if_the_session_stays_down() {
    let mut lab = Lab::converged();
    lab.shut_in_the_middle(1);
    lab.set_shutdown(1, "removed");
    assert_eq!(untested(&lab.why_not()), ["r-1 config"]);
}

#[test]
fn a_shutdown_is_no_obstacle_if_the_session_has_been_up_since() {
    let mut lab = Lab::new();
    lab.shut(1, 2, &[]);
    lab.set_shutdown(1, "added");
    lab.link(1, 2);
    lab.spread(0, &[], true);
    lab.wait(70);
    lab.shut(2, 1, &[(1, 2)]);
    lab.spread(2, &[], false);
    assert_causes(&lab.why_not(), &["r-2 session"]);
}

#[test]
fn a_refused_backup_hides_no_shutdown() {
    let mut lab = Lab::with_backup();
    lab.shut_in_the_middle(1);
    let answer = lab.why_not();
    assert_causes(&answer, &["r-1 config", "r-3 route"]);
    assert_eq!(untested(&answer), ["r-3 route"]);

    lab.shut(3, 2, &[]);
    lab.edit(3, "shutdown(r-2, added)");
    lab.set_shutdown(1, "removed");
    lab.link(1, 2);
    lab.tell(PREFIX, (1, 2), &[65_001, 65_000]);
    lab.select(PREFIX, 2, 1, &[65_001, 65_000]);
    lab.wait(7);
    assert_causes(&lab.why_not(), &["r-3 route", "r-3 config"]);
}

#[test]
fn a_ground_that_a_condition_refuses_hides_none_that_would_do() {
    let rules =
        "feed bgp. observed replica(name: text -> lag: int) from bgp. observed serving() from bgp.
        explain serve: serving() :- replica(_, Lag), Lag < 10.";
    let mut lab = Lab::of(1, rules);
    for change in
        ["replica(a, 50)", "replica(b, 1)", "serving()", "replica(c, 70)", "-replica(c, 70)"]
    {
        lab.play(&[(0, change, 1_000)]);
    }
    lab.play(&[(0, "-replica(b, 1)", 0), (0, "-serving()", 7_000)]);
    let answer = lab.ask(Subject::WhyNot { node: id(0), pattern: lab.stage.pattern("serving()") });
    assert_eq!(tuples(&answer), ["replica(b, 1)", "replica(a, 50)"]);
}

#[test]
fn a_neighbor_that_has_never_been_up_is_no_gap_beside_a_cause() {
    let mut lab = Lab::of(5, BGP);
    lab.taps[4] = None;
    (1..ROUTERS).for_each(|node| lab.link(node - 1, node));
    lab.find(3, "neighbor(r-4, r-4, r-3)");
    lab.wait(20);
    assert!(!lab.why_not().complete);
    lab.spread(0, &[], true);
    lab.wait(20);
    lab.spread(0, &[], false);
    lab.edit(0, &format!("network({PREFIX}, removed)"));
    assert_causes(&lab.why_not(), &["r-0 config"]);
}

#[test]
fn each_origin_holds_a_route_up_and_a_second_way_to_one_adds_nothing() {
    let routes = |answer: &Answer| {
        let causes = named(answer, &answer.root_causes).into_iter();
        Vec::from_iter(causes.filter(|it| it.ends_with("route")))
    };
    let answer = Lab::with_backup().why_still(ROUTE);
    assert!(routes(&answer) == ["r-0 route"] && untested(&answer).is_empty(), "{answer:#?}");

    let mut lab = Lab::of(5, BGP);
    [(0, 1), (1, 2), (2, 3), (2, 4)].into_iter().for_each(|(one, other)| lab.link(one, other));
    lab.spread(0, &[], true);
    lab.tell(PREFIX, (2, 4), &[65_002, 65_001, 65_000]);
    lab.select(PREFIX, 4, 4, &[]);
    lab.tell(PREFIX, (4, 2), &[65_004, 65_004, 65_004]);
    lab.wait(70);
    let answer = lab.why_still(ROUTE);
    assert!(answer.is_clean() && routes(&answer) == ["r-0 route", "r-4 route"], "{answer:#?}");
    assert_eq!(untested(&answer), ["r-4 route"]);
    let path = format!("route({PREFIX}, _, [65002, 65001, 65000])");
    assert_eq!(routes(&lab.why_still(&path)), ["r-0 route"]);
}

#[test]
fn an_input_that_succeeded_is_no_cause_of_a_failure() {
    for (end, is_forgotten) in [("erred", false), ("released", false), ("released", true)] {
        let mut lab = Lab::with_tasks();
        lab.run_task("rows", &[], "memory");
        lab.run_task("score", &["task(rows)"], end);
        is_forgotten.then(|| lab.cite("-task(score, released, w)", &["task(score)"]));
        assert_eq!(tuples(&lab.why_of(0, "task(score)")), [format!("task(score, {end}, w)")]);
    }
}

#[test]
fn each_input_that_has_failed_is_named_however_far_up() {
    let mut lab = Lab::with_tasks();
    lab.run_task("rows", &[], "memory");
    lab.run_task("east", &["task(rows)"], "erred");
    for (task, input) in [("merge", "east"), ("report", "merge")] {
        let key = format!("task({input})");
        lab.cite(&format!("task({task}, erred, none)"), &[&key]);
        lab.cite(&format!("failed_input({task}, {input})"), &[&key]);
    }
    lab.run_task("west", &["task(rows)"], "erred");
    lab.cite("failed_input(merge, west)", &["task(west)"]);
    let pattern = lab.stage.pattern("task(report, memory, _)");
    let answer = lab.ask(Subject::WhyNot { node: id(0), pattern });
    assert_eq!(tuples(&answer), ["task(east, erred, w)", "task(west, erred, w)"]);
}

#[test]
fn a_trail_leaves_a_confederation_by_its_members_alone() {
    for (members, is_followed) in [(&[1, 2][..], true), (&[1], false), (&[], false)] {
        let mut lab = Lab::new();
        members.iter().for_each(|it| lab.find(1, &format!("member({it})")));
        lab.see(1, &format!("heard({PREFIX}, isp, 0, {})", values(1, &[1, 2, 7])));
        lab.select(PREFIX, 1, 1, &[1, 2, 7]);
        lab.tell(PREFIX, (1, 2), &[100, 7]);
        lab.select(PREFIX, 2, 1, &[100, 7]);
        assert_causes(
            &lab.why_route(2, PREFIX),
            &[if is_followed { "r-1 heard" } else { "r-1 sent" }],
        );
    }
}
