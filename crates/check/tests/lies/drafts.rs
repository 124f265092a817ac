//! The kernel against false drafts: true answers with a fact added, dropped or linked elsewhere.
//!
//! Every log is served, so a draft fails only because the kernel has refused it.

use std::collections::BTreeSet;

use inquest_check::answer::{Kind, Status, Vertex};
use inquest_check::{Answer, Question, Subject, Verifier};
use inquest_proof::{Body, Draft, Findings, Prover};
use inquest_roster::{Format, Hash};
use inquest_rules::Cause;
use itertools::Itertools;

use crate::bursts::ORIGIN;
use crate::stage::{PREFIX, ROUTE, Stage, id};
use crate::verbs::with_a_fallback_in;

const OTHER: &str = "11.0.0.0/8";

/// On a triangle with a tail, a route is withdrawn and comes back dearer. Another prefix stands beside it.
fn stories() -> impl Iterator<Item = (Stage, Question)> {
    [5, 20].into_iter().cartesian_product(0..6).map(|(nodes, verb)| {
        let links = [(0, 1, 1), (1, 2, 1), (0, 2, 5), (2, 3, 1)];
        let mut stage = Stage::of(nodes, inquest_rules::STANDARD, &links);
        stage.put(0, ORIGIN);
        stage.put(0, &format!("originate({OTHER})"));
        stage.wait(7);
        match verb {
            3 => stage.retract(0, ORIGIN),
            _ => stage.put(1, &format!("deny(r-2, {PREFIX})")),
        };
        stage.wait(7);
        let (node, pattern) = (id(3), stage.pattern(ROUTE));
        let subject = match verb {
            0 => Subject::Why { node, pattern, change: None },
            1 => Subject::Burst { node, pattern },
            2 => Subject::WhyLate { node, pattern },
            3 => Subject::WhyNot { node, pattern },
            4 => Subject::WhyStill { node, pattern },
            _ => Subject::Effects { node: id(1), pattern: Some(stage.pattern("deny(_, _)")) },
        };
        let question = stage.question(subject);
        (stage, question)
    })
}

fn verified(answer: &Answer) -> BTreeSet<&str> {
    answer.vertices.iter().filter(|it| it.status == Status::Verified).map(|it| &*it.id).collect()
}

/// Whether the kernel verifies both ends of an edge.
fn passes(stage: &Stage, question: &Question, draft: &Answer, ends: [&str; 2]) -> bool {
    let proven = stage.prove(question.clone(), draft);
    ends.iter().all(|it| verified(&proven).contains(it))
}

/// The ids of the records that one cites, or that it logs as its send, by the log itself.
fn cited_by(stage: &Stage, vertex: &Vertex) -> Option<Vec<String>> {
    let node: usize = vertex.node.strip_prefix("r-")?.parse().ok()?;
    let position: usize = vertex.id.split_once('@')?.1.parse().ok()?;
    let own = |position: &u64| format!("{}@{position}", vertex.node);
    Some(match stage.nodes[node].records[position].entry.event().map(|it| (&it.cause, &it.tuple)) {
        Some((Cause::Rule { trigger, support, .. }, _)) => {
            support.iter().chain([trigger]).map(own).collect()
        }
        Some((Cause::Receive { sent_at, .. }, tuple)) => {
            vec![format!("r-{}@{sent_at}", tuple.peer().0)]
        }
        _ => Vec::new(),
    })
}

/// The columns before the first number, which are the key of each table of routes.
fn is_of_one_key(one: &Vertex, other: &Vertex) -> bool {
    let key = |it: &Vertex| it.tuple.split_once(PREFIX).map(|it| it.0.to_owned());
    one.node == other.node && key(one).is_some() && key(one) == key(other)
}

#[test]
fn a_true_draft_is_verified_with_no_search() {
    for (stage, question) in stories() {
        let answer = stage.walk(question.clone()).1.answer;
        let proven = stage.prove(question, &answer);
        assert!(answer.is_clean() && proven.is_clean() && answer.vertices.len() > 4, "{proven:#?}");
        assert_eq!(verified(&proven), verified(&answer));
    }
}

#[test]
fn a_step_is_not_verified_without_a_cause_that_it_cites() {
    let mut drafts = 0;
    for (stage, question) in stories().filter(|it| it.1.subject.verb() != "effects") {
        let answer = stage.walk(question.clone()).1.answer;
        for (at, vertex) in answer.vertices.iter().enumerate() {
            // A trigger that the step does not rest on is shown only on a trail, and a fallback is folded.
            let is_needed =
                |it: &&String| vertex.kind == Kind::Receive || vertex.trigger.as_ref() != Some(it);
            let may_fold =
                matches!(question.subject, Subject::Burst { .. }) && vertex.kind != Kind::Receive;
            for cause in vertex
                .causes
                .iter()
                .filter(is_needed)
                .filter(|_| vertex.kind != Kind::Absent && !may_fold)
            {
                let mut draft = answer.clone();
                draft.vertices[at].causes.retain(|it| it != cause);
                draft.vertices[at].trigger.take_if(|it| it == cause);
                assert!(
                    !passes(&stage, &question, &draft, [&vertex.id; 2]),
                    "{} without {cause}",
                    vertex.id
                );
                drafts += 1;
            }
        }
    }
    assert!(drafts > 25, "{drafts}");
}

#[test]
fn no_step_is_verified_with_an_edge_that_its_record_lacks() {
    let mut drafts = 0;
    // A wait or an effect can follow from a record that is not cited.
    let is_cited = |it: &Question| !matches!(it.subject.verb(), "why-late" | "effects");
    for (stage, question) in stories().take(6) {
        let answer = stage.walk(question.clone()).1.answer;
        for ((at, vertex), other) in
            answer.vertices.iter().enumerate().cartesian_product(&answer.vertices)
        {
            let Some(cited) = cited_by(&stage, vertex) else { continue };
            if cited.contains(&other.id)
                || vertex.causes.contains(&other.id)
                || is_of_one_key(vertex, other)
                || !is_cited(&question) && vertex.node == other.node
            {
                continue;
            }
            let mut draft = answer.clone();
            draft.vertices[at].causes.push(other.id.clone());
            assert!(
                !passes(&stage, &question, &draft, [&vertex.id; 2]),
                "{} <- {}",
                vertex.id,
                other.id
            );
            drafts += 1;
        }
    }
    assert!(drafts > 300, "{drafts}");
}

#[test]
fn a_condition_does_not_pass_for_a_trigger() {
    let (stage, question) = stories().next().unwrap();
    let (answer, mut drafts) = (stage.walk(question.clone()).1.answer, 0);
    for (at, vertex) in answer.vertices.iter().enumerate() {
        for cause in vertex.causes.iter().filter(|it| vertex.trigger.as_ref() != Some(it)) {
            let mut draft = answer.clone();
            draft.vertices[at].trigger = Some(cause.clone());
            assert!(
                !passes(&stage, &question, &draft, [&vertex.id; 2]),
                "{} by {cause}",
                vertex.id
            );
            drafts += 1;
        }
    }
    assert!(drafts > 3, "{drafts}");
}

#[test]
fn a_true_fact_about_another_prefix_is_verified_nowhere() {
    for (stage, question) in stories() {
        let answer = stage.walk(question.clone()).1.answer;
        let stranger = stage.why(0, &format!("originate({OTHER})")).vertices.remove(0);
        let is_forward = question.subject.verb() == "effects";
        // Any prefix can follow from a link, but no answer here has a link as its root.
        for (at, vertex) in answer.vertices.iter().enumerate() {
            for is_edge in [true, false] {
                let (mut draft, mut added) = (answer.clone(), stranger.clone());
                match (is_edge, is_forward) {
                    (true, true) => added.causes.push(vertex.id.clone()),
                    (true, false) => draft.vertices[at].causes.push(added.id.clone()),
                    (false, _) => added.behind = Some(vertex.id.clone()),
                }
                draft.vertices.push(added);
                assert!(!passes(&stage, &question, &draft, [&stranger.id; 2]), "at {}", vertex.id);
            }
        }
    }
}

#[test]
fn another_change_does_not_pass_for_the_root() {
    for (stage, question) in stories() {
        let answer = stage.walk(question.clone()).1.answer;
        for other in &answer.vertices[1..] {
            let draft = Answer { root: Some(other.id.clone()), ..answer.clone() };
            let is_alike = is_of_one_key(other, &answer.vertices[0]) && other.kind != Kind::Absent;
            assert!(is_alike || !passes(&stage, &question, &draft, [&other.id; 2]), "{}", other.id);
        }
        let rootless = Answer { root: None, vertices: Vec::new(), ..answer };
        assert!(!stage.prove(question, &rootless).complete);
    }
}

/// Each verb's answer about the other story is true there, and false here.
#[test]
fn a_tuple_that_stood_is_not_absent_and_one_that_went_has_not_stayed() {
    let all = stories().collect_vec();
    for stories in all.chunks(6) {
        for (own, other) in [(&stories[3], &stories[4]), (&stories[4], &stories[3])] {
            let answer = own.0.walk(own.1.clone()).1.answer;
            let proven = other.0.prove(other.0.question(own.1.subject.clone()), &answer);
            assert!(!proven.vertices.is_empty());
            assert_eq!(verified(&proven), BTreeSet::new());
        }
    }
}

#[test]
fn a_message_that_has_arrived_is_not_in_flight() {
    let (stage, question) = stories().nth(5).unwrap();
    let answer = stage.walk(question.clone()).1.answer;
    for send in answer.vertices.iter().filter(|it| it.kind == Kind::Send) {
        let (id, causes) = (format!("{}>", send.id), vec![send.id.clone()]);
        let mut draft = answer.clone();
        draft.vertices.push(Vertex {
            id: id.clone(),
            kind: Kind::InFlight,
            causes,
            trigger: None,
            ..send.clone()
        });
        assert!(!passes(&stage, &question, &draft, [&id; 2]), "{id}");
    }
}

/// `r-2` has fallen back on a route that `r-1` made up.
#[test]
fn no_draft_gets_a_liars_step_verified_or_steers_around_it() {
    let mut stage = with_a_fallback_in(Format::LATEST, true);
    stage.retract(2, ORIGIN);
    stage.wait(7);
    let question =
        stage.question(Subject::Why { node: id(4), pattern: stage.pattern(ROUTE), change: None });
    let answer = stage.walk(question.clone()).1.answer;
    assert!(answer.names_a_liar() && answer.vertices.iter().any(|it| it.status == Status::Faulty));
    for dropped in &answer.vertices {
        let mut draft = answer.clone();
        draft.vertices.retain(|it| it.id != dropped.id);
        draft.vertices.iter_mut().for_each(|it| it.status = Status::Verified);
        let proven = stage.prove(question.clone(), &draft);
        assert!(verified(&proven).is_subset(&verified(&answer)), "without {}", dropped.id);
        assert!(proven.names_a_liar() && !proven.is_clean(), "without {}", dropped.id);
        assert!(proven.faults.iter().all(|it| it.node == "r-1"));
    }
}

/// Whatever a draft says, its check ends, names no correct node, and ties no receive to another send.
#[test]
fn a_scrambled_draft_verifies_no_false_message_and_names_nobody() {
    for (story, (stage, question)) in stories().enumerate() {
        let answer = stage.walk(question.clone()).1.answer;
        for round in 0..40 {
            let mut draws = (0..)
                .map(|it: usize| usize::from(Hash::of_value("draw", &(story, round, it)).0[0]));
            let (mut draft, mut draw) =
                (answer.clone(), |below: usize| draws.next().unwrap() % below);
            for _ in 0..=draw(4) {
                let [at, other] = [0; 2].map(|_| draw(draft.vertices.len()));
                let other = draft.vertices[other].clone();
                let vertex = &mut draft.vertices[at];
                match draw(9) {
                    0 => vertex.causes.push(other.id),
                    1 => (vertex.causes, vertex.trigger) = (vec![other.id.clone()], Some(other.id)),
                    2 => vertex.trigger = Some(other.id),
                    3 => vertex.behind = Some(other.id),
                    4 => vertex.node = other.node,
                    5 => (vertex.kind, vertex.withdrawal) = (Kind::Absent, draw(2) == 0),
                    6 => vertex.id += [">", ">r-1", "0", "999999"][draw(4)],
                    7 => draft.root = Some(other.id),
                    _ => draft.vertices.reverse(),
                }
            }
            let proven = stage.prove(question.clone(), &draft);
            assert!(proven.faults.is_empty(), "story {story}, round {round}");
            for vertex in proven.vertices.iter().filter(|it| it.status == Status::Verified) {
                assert!(
                    vertex.kind != Kind::InFlight,
                    "story {story}, round {round}: nothing is in flight"
                );
                let cited = cited_by(&stage, vertex)
                    .filter(|_| vertex.kind == Kind::Receive && proven.complete);
                assert!(
                    cited.is_none_or(|it| it == vertex.causes),
                    "story {story}, round {round}: {vertex:?}"
                );
            }
        }
    }
}

/// The compiler keeps a search from verifying anything. This keeps the kernel from using a search.
#[test]
#[expect(clippy::disallowed_methods, reason = "it reads the source")]
fn the_kernel_does_not_name_the_search() {
    let proof = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../proof/src");
    let folders = ["kernel", "prover"].map(|it| proof.join(it));
    let files = folders.iter().flat_map(|it| {
        it.read_dir().unwrap().map(|it| it.unwrap().path()).chain([it.with_extension("rs")])
    });
    let texts = files.map(|it| std::fs::read_to_string(it).unwrap()).collect_vec();
    assert!(texts.iter().all(|it| !it.contains("Graph") && !it.contains("graph::")));
    assert!(texts.iter().map(|it| it.lines().count()).sum::<usize>() < 5_000);
}

/// The status that the kernel gives the root of a `why --event`, if the search meddles with its vertices.
fn root_after(meddle: impl Fn(&mut Prover)) -> Status {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    let position = stage.put(0, ORIGIN);
    while stage.put(1, &format!("originate({OTHER})")) < position {
        stage.retract(1, &format!("originate({OTHER})"));
    }
    stage.wait(2);
    let question = stage.question(Subject::Event { node: id(0), position });
    let verifier =
        Verifier::new(stage.cluster.clone(), stage.seal_of(stage.rows()), question).unwrap();
    let mut logs = [0, 1].map(|node| verifier.open(id(node)).unwrap());
    loop {
        let findings = Findings::new(&verifier, &logs, &());
        let mut prover = Prover::new(&verifier, &findings);
        prover.root = prover.record(id(0), position, None);
        prover.record(id(1), position, None);
        let draft = Draft { starts: Vec::from_iter(prover.root), ..Draft::default() };
        let mut checked = prover.check(&draft);
        if prover.wanted.is_empty() {
            checked.connect(&mut prover, &draft);
            meddle(&mut prover);
            return checked.status(&prover, 0).0;
        }
        let wanted = std::mem::take(&mut prover.wanted);
        drop(prover);
        drop(findings);
        for (node, task) in wanted {
            verifier.assign(&mut logs[node.index()], vec![task]);
            logs[node.index()].run(&stage.nodes[node.index()].pages, &|| None);
        }
    }
}

#[test]
fn a_search_cannot_put_another_fact_under_a_verified_mark() {
    assert_eq!(root_after(|_| {}), Status::Verified);
    let tricks: [fn(&mut Prover); 4] = [
        |it| it.vertices.swap(0, 1),
        |it| it.vertices[0].body = Body::Step(it.step_at(1).unwrap()),
        |it| {
            it.vertices[0].body = Body::Step(it.step_at(1).unwrap());
            it.vertices[0].id = it.vertices[1].id.clone();
        },
        |it| {
            let [root, other] = it.vertices.get_disjoint_mut([0, 1]).unwrap();
            std::mem::swap(&mut root.trust, &mut other.trust);
        },
    ];
    for (number, trick) in tricks.into_iter().enumerate() {
        assert_eq!(root_after(trick), Status::Unverified, "trick {number}");
    }
}
