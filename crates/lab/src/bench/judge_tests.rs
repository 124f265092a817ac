//! The judge must be able to say no.

use std::sync::Arc;

use inquest_check::answer::{Accusation, Answer, Gap, Kind, Status, Vertex};
use inquest_check::{FaultKind, Question, Scope, Subject};
use inquest_net::Dir;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Program, ROUTING};

use super::judge::{Breaches, Case, Expected, Mark, Truth, Verdict, is_out_of_reach};
use crate::cluster::{Blueprint, Lab};
use crate::lies;
use crate::orders::Usage;
use crate::topology::Topology;

const CAUSE: &str = "originate(240.0.0.1/32)";
const FORGED: &str = "r-2@7";

/// Judges the right answer after `spoil`. r-0 has the cause, r-1 stonewalls, r-2 sends falsely.
fn judged(spoil: impl FnOnce(&mut Answer)) -> (Verdict, Breaches) {
    judged_as(Subject::Event { node: NodeId(0), position: 0 }, spoil)
}

fn judged_as(subject: Subject, spoil: impl FnOnce(&mut Answer)) -> (Verdict, Breaches) {
    judged_by(subject, |_| {}, spoil)
}

fn judged_by(
    subject: Subject,
    demand: impl FnOnce(&mut Expected),
    spoil: impl FnOnce(&mut Answer),
) -> (Verdict, Breaches) {
    let mut usage = vec![Usage::default(); 8];
    (usage[1].lies, usage[2].lies) = (vec![lies::Kind::Stonewall], vec![lies::Kind::FalseSend]);
    let usage: Vec<_> = usage.into_iter().map(Some).collect();
    let mut truth = Truth::new(&lab(), &usage);
    truth.forged.insert(FORGED.into());

    let cause = Mark { node: "r-0".into(), kind: Kind::Input, tuple: CAUSE.into() };
    let mut expected = Expected {
        any_root_cause: vec![cause.clone()],
        topic: Some("240.0.0.1/32".into()),
        given: Arc::new([cause].into()),
        ..Expected::default()
    };
    demand(&mut expected);
    let scope = Scope { from: Time(1), to: Time(2), lookback_ms: 0 };
    let question = Question { subject, scope };
    let vertex = serde_json::json!({
        "id": "e", "node": "r-0", "time": "", "kind": "input", "tuple": CAUSE,
        "status": "verified", "self_reported": true, "causes": [],
    });
    let vertices: Vec<Vertex> = vec![serde_json::from_value(vertex).unwrap()];
    let (root, root_causes) = (Some("e".into()), vec!["e".into()]);
    let mut answer = Answer { complete: true, root, root_causes, vertices, ..Answer::default() };
    spoil(&mut answer);
    truth.judge(&Case { question, expected }, &answer)
}

fn lab() -> Lab {
    let folder = tempfile::tempdir().unwrap();
    let dir = Dir::new(folder.path());
    Blueprint::standard(Topology::scale_free(8, 0), 0).write(&dir).unwrap();
    Lab::open(&dir).unwrap()
}

fn cut_at(node: &str) -> impl FnOnce(&mut Answer) {
    move |answer| {
        let (node, reason) = (node.into(), String::new());
        answer.missing.push(Gap { node, under: None, reason, on_trigger_path: true, retry: true });
        (answer.complete, answer.vertices) = (false, Vec::new());
    }
}

fn accused(node: &str) -> Accusation {
    Accusation {
        node: node.into(),
        kind: FaultKind::Lied,
        offence: String::new(),
        summary: String::new(),
        statements: Vec::new(),
        on_trigger_path: false,
    }
}

#[test]
fn a_liar_beside_the_trail_does_not_excuse_a_missing_cause() {
    let naming = |node, on_trigger_path| {
        let spoil = |answer: &mut Answer| {
            answer.root_causes.clear();
            answer.faults.push(Accusation { on_trigger_path, ..accused(node) });
        };
        judged(spoil).0
    };
    assert_eq!(naming("r-2", true), Verdict::Stopped);
    assert!(matches!(naming("r-2", false), Verdict::Wrong(_)));
    // The trail goes on through the witnesses of a node that lies only to askers.
    assert!(matches!(naming("r-1", true), Verdict::Wrong(_)));
    let beside = judged(|answer| {
        cut_at("r-2")(answer);
        answer.missing[0].on_trigger_path = false;
    });
    assert!(matches!(beside.0, Verdict::Wrong(_)));
}

#[test]
fn only_a_made_up_part_of_the_planted_prefix_excuses_a_missing_lead() {
    let ending_with = |asked: &str, held: &str, hop: &str| {
        let demand = |it: &mut Expected| {
            let tuple = "originate(240.0.0.8/29)".into();
            it.given = Arc::new([Mark { tuple, ..it.any_root_cause[0].clone() }].into());
            (it.topic, it.reached) = (Some("240.0.0.0/28".into()), Arc::new(vec![NodeId(2)]));
        };
        let spoil = |answer: &mut Answer| {
            let root = &mut answer.vertices[0];
            (root.kind, root.tuple) =
                (Kind::Replace, format!("route({held}, {hop}, 1, [r-0, {hop}])"));
            answer.root_causes.clear();
            answer.faults.push(Accusation { on_trigger_path: true, ..accused("r-2") });
        };
        let (program, roster) = (Program::parse(ROUTING).unwrap(), &lab().rosters);
        let pattern = program.parse_pattern(&format!("route({asked})"), roster.latest()).unwrap();
        judged_by(Subject::Burst { node: NodeId(0), pattern }, demand, spoil).0
    };
    let lacks_a_lead = |it| matches!(it, Verdict::Wrong(it) if it.contains("lead"));
    assert_eq!(ending_with("240.0.0.1", "240.0.0.0/29", "r-2"), Verdict::Stopped);
    for held in ["240.0.0.0/28", "240.0.0.8/29", "241.0.0.0/29", "240.0.0.0/27"] {
        assert!(lacks_a_lead(ending_with("240.0.0.1", held, "r-2")), "{held}");
    }
    assert!(
        lacks_a_lead(ending_with("240.0.0.1", "240.0.0.0/29", "r-3")),
        "no liar is on its path"
    );
    assert!(
        lacks_a_lead(ending_with("240.0.0.0/28", "240.0.0.0/29", "r-2")),
        "nothing hides a prefix"
    );
}

#[test]
fn one_peer_that_is_silent_or_avoids_the_liars_keeps_a_liar_in_reach() {
    let is_out =
        |paths: [Option<&[usize]>; 2]| is_out_of_reach(paths.into_iter(), |it| it == NodeId(2));
    assert!(is_out([Some(&[1, 2]), Some(&[3, 1, 2, 0])]));
    assert!(!is_out([Some(&[1, 2]), Some(&[3, 0])]));
    assert!(!is_out([Some(&[1, 2]), None]));
}

#[test]
fn no_running_node_may_be_listed_as_cut_off() {
    let listing = |node: &str| judged(|answer| answer.cut_off.push(node.into())).0;
    assert!(matches!(listing("r-3"), Verdict::Wrong(_)));
    assert_eq!(listing("r-2"), Verdict::Verified);
}

#[test]
fn a_liar_beside_an_absence_does_not_excuse_a_missing_cause() {
    let program = Program::parse(ROUTING).unwrap();
    let pattern = program.pattern(program.table_named("route").unwrap().id, &[]).unwrap();
    let naming = |on_trigger_path| {
        let spoil = |answer: &mut Answer| {
            answer.root_causes.clear();
            answer.faults.push(Accusation { on_trigger_path, ..accused("r-2") });
        };
        judged_as(Subject::WhyNot { node: NodeId(0), pattern: pattern.clone() }, spoil).0
    };
    assert_eq!(naming(true), Verdict::Stopped);
    assert!(matches!(naming(false), Verdict::Wrong(_)));
}

#[test]
fn no_liar_excuses_the_lack_of_a_cause_that_correct_logs_reach() {
    let demand = |it: &mut Expected| it.every_cause = it.any_root_cause.clone();
    let subject = || Subject::Event { node: NodeId(0), position: 0 };
    assert_eq!(judged_by(subject(), demand, |_| {}).0, Verdict::Verified);
    assert!(matches!(judged_by(subject(), demand, cut_at("r-2")).0, Verdict::Wrong(_)));
}

#[test]
fn only_a_verified_cause_or_a_real_liar_ends_the_wait() {
    assert_eq!(judged(|_| {}), (Verdict::Verified, [0; 4]));
    assert_eq!(judged(cut_at("r-2")).0, Verdict::Stopped);
    let wrong = [
        judged(|answer| answer.vertices[0].status = Status::Unverified),
        judged(|answer| answer.root_causes.clear()),
        judged(cut_at("r-5")),
        // Its witnesses would have answered.
        judged(cut_at("r-1")),
    ];
    for (verdict, _) in wrong {
        assert!(matches!(verdict, Verdict::Wrong(_)), "{verdict:?}");
    }
}

#[test]
fn a_forged_record_breaks_a_promise_unless_it_is_doubted_and_a_liar_is_named() {
    let with_forgery = |status, is_named: bool| {
        let spoil = |answer: &mut Answer| {
            let (id, node, tuple) = (FORGED.into(), "r-2".into(), String::new());
            answer.vertices.push(Vertex { id, node, tuple, status, ..answer.vertices[0].clone() });
            answer.faults.extend(is_named.then(|| accused("r-2")));
        };
        judged(spoil).1
    };
    assert_eq!(with_forgery(Status::Verified, true), [1, 0, 0, 0]);
    assert_eq!(with_forgery(Status::Unverified, false), [0, 0, 0, 1]);
    assert_eq!(with_forgery(Status::Faulty, true), [0; 4]);
}

#[test]
fn broken_promises_are_counted() {
    assert_eq!(judged(|answer| answer.vertices[0].node = "r-3".into()).1, [1, 0, 0, 0]);
    assert_eq!(judged(|answer| answer.vertices[0].status = Status::Faulty).1, [0, 0, 0, 1]);
    assert_eq!(judged(|answer| answer.faults.push(accused("r-3"))).1, [0, 1, 0, 0]);
    assert_eq!(judged(|answer| answer.faults.push(accused("r-2"))), (Verdict::Verified, [0; 4]));
}

#[test]
fn an_earlier_burst_counts_only_if_it_took_the_address_to_another_prefix() {
    let with_burst = |after: Option<&str>| {
        let burst = serde_json::json!({
            "from": "", "to": "", "before": "route(240.0.0.1/32, r-0)", "after": after, "changes": 1,
            "first": "", "last": "", "cut": false, "causes": ["e"],
        });
        let spoil = |answer: &mut Answer| {
            answer.root_causes.clear();
            answer.bursts = Some(vec![serde_json::from_value(burst).unwrap()]);
        };
        judged(spoil).0
    };
    assert_eq!(with_burst(Some("route(240.0.0.0/6, r-3)")), Verdict::Verified);
    assert!(matches!(with_burst(Some("route(240.0.0.1/32, r-3)")), Verdict::Wrong(_)));
    assert!(matches!(with_burst(None), Verdict::Wrong(_)));
}

#[test]
fn a_liar_that_has_not_begun_does_not_count_as_correct() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, mut blueprint) =
        (Dir::new(folder.path()), Blueprint::standard(Topology::scale_free(8, 0), 0));
    blueprint.plan.liars.insert(2, lies::Kind::FalseSend);
    blueprint.write(&dir).unwrap();
    let truth = Truth::new(&Lab::open(&dir).unwrap(), &vec![Some(Usage::default()); 8]);
    assert_eq!(truth.misleader("r-2"), Some(NodeId(2)));
    assert_eq!(truth.correct().len(), 7);
}
