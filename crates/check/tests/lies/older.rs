//! Answers that an earlier checker saved, and files that only claim to be such.

use inquest_check::answer::Kind;
use inquest_check::{
    Answer, CHECKER, Checked, Cluster, Content, Match, Proof, Subject, Verdict, check_file,
    save_answer,
};
use inquest_roster::Rosters;
use itertools::Itertools;
use serde::Deserialize;

use crate::bursts::ORIGIN;
use crate::files::resaved;
use crate::stage::{PREFIX, ROUTE, Stage, id, operator};
use crate::verbs::with_a_fallback;

/// Release 0.4.0 saved these, for these tests' stories, for random rules and on real processes.
const SAVED: &[u8] = include_bytes!("older/0.4.0.jsonl.zst");

/// Those that were labelled true, and whose conclusions a later fix has shown to be wrong.
const WRONG_AFTER_ALL: &[&str] = &[];

/// True ones, for which today's search reads a page that 0.4.0 did not, or does not draw one of their edges.
const SHORT_PROOFS: [&str; 12] = [
    "why observed.a_blind_tap_makes_no_false_origin_and_its_stale_tuples_mark_nobody-1-f41b3c",
    "why why-503304868",
    "why-late why-late-504468427",
    "why-not rr-22-98a1b4",
    "why-not address-9af505",
    "why-not observed.effects_waits_holders_and_stays-1-f40242",
    "why-not why-not-328657799",
    "why-not rr-16-ac6d08",
    "why-not rr-4-4f945e",
    "why-not rr-5-1de13a",
    "why-not rr-50-b8d547",
    "why-not rr-77-240d44",
];

#[derive(Deserialize)]
struct Saved {
    name: String,
    /// Whether checker 5 came to the same conclusions from the whole logs.
    is_true: bool,
    roster: String,
    file: String,
}

/// If a true one lacks pages for a new check, put that check under `since_checker`.
#[test]
fn the_true_answers_of_an_earlier_release_are_confirmed_and_no_others() {
    assert_judged_rightly(|name| !SHORT_PROOFS.contains(&name));
}

#[test]
#[should_panic(expected = "Revised")]
fn known_issue_a_true_older_answer_is_confirmed_although_the_search_now_reads_more() {
    assert_judged_rightly(|name| SHORT_PROOFS.contains(&name));
}

fn assert_judged_rightly(is_meant: impl Fn(&str) -> bool) {
    let lines = String::from_utf8(zstd::decode_all(SAVED).unwrap()).unwrap();
    let mut mistakes = lines.lines().filter_map(|line| {
        let Saved { name, is_true, roster, file } = serde_json::from_str(line).unwrap();
        is_meant(&name).then_some(())?;
        let cluster = Cluster::new(Rosters::from_json(&roster).unwrap()).unwrap();
        let checked = check_file(file.as_bytes(), &cluster).unwrap();
        let is_true = is_true && !WRONG_AFTER_ALL.contains(&&*name);
        (checked.is_confirmed() != is_true).then(|| format!("{name}: {:?}", checked.matches))
    });
    assert_eq!(mistakes.join(", "), "");
}

#[test]
fn an_older_label_passes_another_drawing_and_no_false_vertex_edge_or_conclusion() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    let other = stage.put(0, "originate(11.0.0.0/8)");
    stage.retract(0, ORIGIN);
    stage.wait(2);
    let stranger = stage.why_event(0, other).vertices.remove(0);
    let subject = Subject::WhyNot { node: id(2), pattern: stage.pattern(ROUTE) };
    let (walk, verdict) = stage.walk(stage.question(subject));
    let after = |edit: &dyn Fn(&mut Answer)| {
        let mut answer = verdict.answer.clone();
        answer.vertices[1..].reverse();
        edit(&mut answer);
        answer.digest = answer.digest().to_string();
        as_older(&stage, &answer, &walk.proof())
    };
    assert_eq!(after(&|_| {}), Match::Redrawn);

    let place = |it: &Answer, kind| it.vertices.iter().position(|it| it.kind == kind).unwrap();
    let cite_stranger = |it: &mut Answer, kind| {
        let at = place(it, kind);
        it.vertices[at].causes.push(stranger.id.clone());
        it.vertices.push(stranger.clone());
    };
    let link = stage.why(2, "link(r-1)").vertices.remove(0);
    let forgeries: [&dyn Fn(&mut Answer); 17] = [
        &|it| {
            let (root, cause) = (it.vertices[0].id.clone(), it.vertices[0].causes[0].clone());
            it.vertices.iter_mut().find(|it| it.id == cause).unwrap().behind = Some(root);
        },
        &|it| it.searched_from = Some("r-1 forged this route".to_owned()),
        &|it| it.vertices.push(it.vertices[1].clone()),
        &|it| it.limits.push("r-1 forged this route".to_owned()),
        &|it| it.vertices[0].behind = Some(it.vertices[1].id.clone()),
        &|it| it.vertices[0].causes.truncate(1),
        &|it| it.vertices[0].causes.extend(it.root_causes.clone()),
        &|it| {
            it.vertices[0].causes.push(link.id.clone());
            it.vertices.push(link.clone());
        },
        &|it| it.vertices.push(stranger.clone()),
        &|it| cite_stranger(it, Kind::Absent),
        &|it| cite_stranger(it, Kind::Disappear),
        &|it| it.vertices.retain(|it| it.kind != Kind::Retract),
        &|it| it.vertices[1].tuple = "link(r-4, 9)".to_owned(),
        &|it| it.vertices[1].note = Some("r-4 did it".to_owned()),
        &|it| it.root_causes.push(it.vertices[1].id.clone()),
        &|it| it.root_causes.clear(),
        &|it| it.outcome = None,
    ];
    for (number, forgery) in forgeries.into_iter().enumerate() {
        assert!(matches!(after(forgery), Match::Revised(_)), "forgery {number}");
    }
}

#[test]
fn an_older_label_hides_no_gap_of_the_walk() {
    let stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    let subject = Subject::Burst { node: id(2), pattern: stage.pattern(ROUTE) };
    let walk = stage.walk(stage.question(subject)).0;
    for withheld in 0..3 {
        let proof = walk.edited_proof(|node, it| it.pages.retain(|_| node != id(withheld)));
        let partial = proof.check(&stage.cluster.as_ref().clone().with_room_for_notes(0));
        let answer = Answer { complete: true, missing: Vec::new(), ..partial.unwrap().answer };
        assert!(matches!(as_older(&stage, &answer, &proof), Match::Revised(_)), "r-{withheld}");
    }
}

/// Only a trial finds that the drop at `r-2` keeps the count low.
#[test]
fn an_older_label_hides_no_cause_behind_a_withheld_page() {
    let rules = "input need(). input holds(p: node). message copy(p: node). derived under().
        rule a: copy(P) :- holds(P). rule e: under() :- need(), N = count copy(_), N < 2.";
    let mut stage = Stage::of(4, rules, &[]);
    stage.put(0, "need()");
    (1..3).for_each(|node| _ = stage.put(node, "holds(r-0)"));
    stage.wait(6);
    stage.retract(2, "holds(r-0)");
    stage.wait(60);
    let subject = Subject::WhyStill { node: id(0), pattern: stage.pattern("under()") };
    let (walk, whole) = stage.walk(stage.question(subject));
    assert_eq!(whole.answer.root_causes.len(), 2);
    let mut pages = Vec::new();
    walk.edited_proof(|node, it| pages.extend(it.pages.iter().map(|page| (node, page.id))));
    let mut forgeries = 0;
    for withheld in pages {
        let proof = walk.edited_proof(|node, it| it.pages.retain(|it| (node, it.id) != withheld));
        let partial = proof.check(&stage.cluster.as_ref().clone().with_room_for_notes(0));
        let answer = Answer { complete: true, missing: Vec::new(), ..partial.unwrap().answer };
        if answer.root_causes != whole.answer.root_causes {
            assert!(matches!(as_older(&stage, &answer, &proof), Match::Revised(_)), "{withheld:?}");
            forgeries += 1;
        }
    }
    assert!(forgeries > 0);
}

#[test]
fn an_older_label_passes_no_why_late_that_lacks_an_edge() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
    let filter = format!("deny(r-2, {PREFIX})");
    stage.put(1, &filter);
    stage.put(0, ORIGIN);
    stage.wait(7);
    stage.retract(1, &filter);
    stage.wait(1);
    let subject = Subject::WhyLate { node: id(2), pattern: stage.pattern(ROUTE) };
    let (walk, Verdict { answer: whole, .. }) = stage.walk(stage.question(subject));
    assert!(whole.vertices.iter().any(|it| it.causes.len() > 1));
    for (at, vertex) in whole.vertices.iter().enumerate() {
        for cause in &vertex.causes {
            let mut answer = whole.clone();
            answer.vertices[at].causes.retain(|it| it != cause);
            answer.digest = answer.digest().to_string();
            let matches = as_older(&stage, &answer, &walk.proof());
            assert!(matches!(matches, Match::Revised(_)), "{} without {cause}", vertex.id);
        }
    }
}

#[test]
fn the_cluster_tells_a_true_older_answer_from_one_with_a_liar_beyond_its_pages() {
    for is_false in [false, true] {
        let (mut stage, mut checked) = untraced_fallback(is_false);
        assert_eq!(checked.matches, Match::Unsearched);
        stage.ask_again(&mut checked);
        assert_eq!(checked.matches, if is_false { Match::Refuted } else { Match::Repeated });
        assert_eq!(checked.is_confirmed(), !is_false);
    }
}

#[test]
#[should_panic(expected = "a wrong answer passes")]
fn known_issue_an_older_answer_with_a_liar_beyond_its_pages_fails_offline() {
    assert!(!untraced_fallback(true).1.is_confirmed(), "a wrong answer passes");
}

/// Like 0.4.0, the saver has not traced the route that `r-2` fell back on.
fn untraced_fallback(is_false: bool) -> (Stage, Checked) {
    let mut stage = with_a_fallback(is_false);
    let subject = Subject::History { node: id(4), pattern: stage.pattern(ROUTE) };
    let from = stage.now;
    for write in [Stage::retract, Stage::put] {
        write(&mut stage, 2, ORIGIN);
        stage.wait(7);
    }
    let mut question = stage.question(subject);
    question.scope.from = from;
    let (walk, Verdict { mut answer, .. }) = stage.walk(question);
    answer.faults.clear();
    let check_without = |withheld: &[_]| {
        let proof =
            walk.edited_proof(|node, it| it.pages.retain(|it| !withheld.contains(&(node, it.id))));
        checked_as(4, &stage, &answer, &proof)
    };
    let (mut pages, mut withheld) = (Vec::new(), Vec::new());
    walk.edited_proof(|node, it| pages.extend(it.pages.iter().map(|page| (node, page.id))));
    for page in pages {
        withheld.push(page);
        let content = check_without(&withheld).content;
        withheld.pop_if(|_| matches!(content, Content::Answer { answer, .. } if !answer.complete));
    }
    let checked = check_without(&withheld);
    (stage, checked)
}

impl Stage {
    pub fn ask_again(&mut self, checked: &mut Checked) {
        let file = checked.unconfirmed.as_ref().unwrap();
        self.cluster = file.drawn_in(&self.cluster).into();
        let mut walk = self.start(file.question.clone());
        checked.compare_with(walk.run(|source, request| self.reply(source, request)).answer);
    }
}

fn as_older(stage: &Stage, answer: &Answer, proof: &Proof) -> Match {
    checked_as(CHECKER - 1, stage, answer, proof).matches
}

fn checked_as(checker: u32, stage: &Stage, answer: &Answer, proof: &Proof) -> Checked {
    let label = |number| format!(r#""checker":{number}"#);
    let text = save_answer(answer, proof, stage.cluster.rosters(), &operator());
    let text = resaved(&text, &label(CHECKER), &label(checker));
    check_file(text.as_bytes(), &stage.cluster).unwrap()
}
