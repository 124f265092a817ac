//! Answers that an earlier checker saved, and files that only claim to be such.

mod mutations;

use inquest_check::answer::{Basis, Kind, Outcome, Vertex};
use inquest_check::{
    Answer, CHECKER, Checked, Cluster, Content, Match, Proof, Subject, Verdict, check_file,
    save_answer,
};
use inquest_roster::{Format, Rosters};
use itertools::Itertools;
use serde::Deserialize;

use crate::bursts::ORIGIN;
use crate::files::resaved;
use crate::stage::{PREFIX, ROUTE, Stage, id, operator};
use crate::verbs::with_a_fallback_in;

/// These releases saved them, for these tests' stories, for random rules and on real processes.
const SAVED: [&[u8]; 3] = [
    include_bytes!("older/0.4.0.jsonl.zst"),
    include_bytes!("older/0.5.0.jsonl.zst"),
    include_bytes!("older/0.6.0.jsonl.zst"),
];

/// The true ones whose proofs lack a page that the check of a vertex now reads.
const REFUSED: &str = include_str!("older/refused.txt");

/// The wrong ones that have true vertices, and too few pages to show that their causes are wrong.
const UNREFUTED: &str = include_str!("older/unrefuted.txt");

#[derive(Deserialize)]
struct Saved {
    name: String,
    /// Of 0.4.0: whether a later checker came to the same conclusions from the whole logs. Of the others: whether it is
    /// free of the bugs that are known in that release.
    is_true: bool,
    roster: String,
    file: String,
}

#[test]
fn the_true_answers_of_earlier_releases_are_confirmed() {
    assert_confirmed(|name| !REFUSED.lines().contains(&name));
}

#[test]
#[should_panic(expected = "Revised")]
fn known_issue_a_true_older_answer_is_confirmed_although_its_checks_now_read_more() {
    assert_confirmed(|name| REFUSED.lines().contains(&name));
}

#[test]
fn a_wrong_answer_of_an_earlier_release_is_refuted_or_said_not_to_be_searched() {
    let passed = checked_files(|it| !it.is_true).filter(|it| it.1.is_confirmed());
    let passed = passed.map(|(name, it)| (name, it.matches)).sorted_by_key(|it| it.0.clone());
    let listed = unrefuted().map(|it| (it.1.to_owned(), Match::Unsearched));
    assert_eq!(passed.collect_vec(), listed.sorted_by_key(|it| it.0.clone()).collect_vec());
}

#[test]
fn a_wrong_answer_that_passes_no_longer_claims_what_was_false_in_it() {
    for (name, checked) in checked_files(|it| unrefuted().any(|listed| listed.1 == it.name)) {
        let Content::Answer { answer, .. } = checked.content else { panic!("{name}") };
        let mut bases = answer.vertices.iter().filter_map(|it| it.observed.as_ref()?.basis);
        let is_withheld = match unrefuted().find(|it| it.1 == name).unwrap().0 {
            "outcome" => answer.outcome == Some(Outcome::Unknown) && !answer.limits.is_empty(),
            "waits" => answer.more_waits,
            "unseen" => !bases.contains(&Basis::Unprompted),
            "bystander" | "untested" => answer.vertices.iter().any(Vertex::is_untested),
            "partial" => !answer.complete && answer.root_causes.is_empty(),
            kind => kind == "omission",
        };
        assert!(is_withheld, "{name}");
    }
}

#[test]
fn most_true_older_answers_keep_their_outcome() {
    let outcomes = checked_files(|it| it.is_true).filter_map(|(_, it)| match it.content {
        Content::Answer { answer, .. } if answer.outcome.is_some() => {
            Some(answer.limits.iter().any(|it| it.starts_with("its release gave the outcome")))
        }
        _ => None,
    });
    let counts = outcomes.counts();
    assert!(counts[&true] * 10 <= counts[&false], "{counts:?}");
}

/// Each with the kind of its mistake.
fn unrefuted() -> impl Iterator<Item = (&'static str, &'static str)> {
    UNREFUTED.lines().filter(|it| !it.starts_with('#')).filter_map(|it| it.split_once(": "))
}

#[test]
fn an_older_answer_that_passes_says_of_each_cause_whether_it_was_tested() {
    for (name, checked) in checked_files(|_| true).filter(|it| it.1.is_confirmed()) {
        let Content::Answer { answer, .. } = checked.content else { panic!("{name}") };
        let mut causes = answer.vertices.iter().filter(|it| answer.root_causes.contains(&it.id));
        assert!(causes.all(|it| it.tested.is_some()), "{name}");
    }
}

/// Each names a tick, a renewal or a link that made no difference, and has too few pages to show that.
#[test]
fn a_bystander_in_an_older_answer_never_counts_as_tested() {
    let bystanders = [
        ("-0-d27785", "beat(12)"),
        ("-1-3bcf23", "beat(16)"),
        ("rr-14-242321", "clock6(4)"),
        ("-0-e2fed4", "link(r-3, 1)"),
    ];
    for (name, tuple) in bystanders {
        let (_, checked) = checked_files(|it| it.name.ends_with(name)).exactly_one().ok().unwrap();
        let Content::Answer { answer, .. } = checked.content else { panic!("{name}") };
        let is_it = |it: &&Vertex| it.tuple == tuple && answer.root_causes.contains(&it.id);
        let marks = answer.vertices.iter().filter(is_it).map(|it| it.tested).dedup();
        assert_eq!(marks.collect_vec(), [Some(false)], "{name}");
    }
}

/// Saved by 0.6.0 on real processes. It names the heartbeat whose lapse ended a quorum.
#[test]
fn a_lapse_that_todays_search_has_no_pages_for_is_untested_and_no_bystander() {
    let text = zstd::decode_all(&include_bytes!("older/0.6.0-lapse.json.zst")[..]).unwrap();
    let Saved { roster, file, .. } = serde_json::from_slice(&text).unwrap();
    let cluster = Cluster::new(Rosters::from_json(&roster).unwrap()).unwrap();
    let checked = check_file(file.as_bytes(), &cluster).unwrap();
    assert_eq!(checked.matches, Match::Unsearched);
    let Content::Answer { answer, .. } = checked.content else { panic!() };
    let causes = answer.vertices.iter().filter(|it| answer.root_causes.contains(&it.id));
    let cause = causes.exactly_one().unwrap();
    assert!(cause.tuple.starts_with("beat(a, ") && cause.is_untested() && cause.ran_out.is_none());
}

#[test]
fn the_test_of_an_older_answers_own_causes_finds_its_bystanders() {
    let meant = ["bystander-0", "bystander-7", "bystander-13", "allow_one_another-3"];
    let files = checked_files(|it| !it.is_true && meant.iter().any(|end| it.name.ends_with(end)));
    let files = files.collect_vec();
    assert_eq!(files.len(), meant.len());
    for (name, checked) in files {
        assert_eq!(
            checked.matches,
            Match::Revised("causes, of which one made no difference"),
            "{name}"
        );
    }
}

fn assert_confirmed(is_meant: impl Fn(&str) -> bool) {
    let refused =
        checked_files(|it| it.is_true && is_meant(&it.name)).filter(|it| !it.1.is_confirmed());
    assert_eq!(refused.map(|(name, it)| format!("{name}: {:?}", it.matches)).join(", "), "");
}

fn saved_files(is_meant: impl Fn(&Saved) -> bool) -> Vec<Saved> {
    let lines = String::from_utf8(SAVED.map(|it| zstd::decode_all(it).unwrap()).concat()).unwrap();
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).filter(is_meant).collect()
}

fn checked_files(is_meant: impl Fn(&Saved) -> bool) -> impl Iterator<Item = (String, Checked)> {
    saved_files(is_meant).into_iter().map(|Saved { name, roster, file, .. }| {
        let cluster = Cluster::new(Rosters::from_json(&roster).unwrap()).unwrap();
        (name, check_file(file.as_bytes(), &cluster).unwrap())
    })
}

#[test]
fn an_older_label_passes_another_drawing_and_no_false_vertex_edge_or_conclusion() {
    let mut stage = converged(&[(0, 1, 1), (1, 2, 1)]);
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
    let forgeries: [&dyn Fn(&mut Answer); 18] = [
        &|it| it.limits.push("only the last 64\u{a0}r-1\tforged holds were followed".to_owned()),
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
    assert_eq!(after(&|it| it.outcome = Some(Outcome::Unknown)), Match::Redrawn);
    // Where a search stopped can only be its release's word.
    assert_eq!(
        after(&|it| it.limits.push("only the last 64 holds were followed".to_owned())),
        Match::Unsearched
    );
}

#[test]
fn a_file_without_its_marks_is_refused_or_shown_with_them() {
    let mut stage = converged(&[(0, 1, 1), (1, 2, 1)]);
    stage.put(0, &format!("deny(r-1, {PREFIX})"));
    stage.wait(7);
    let pattern = stage.pattern(&format!("route({PREFIX}, r-2)"));
    let (walk, verdict) = stage.walk(stage.question(Subject::WhyNot { node: id(1), pattern }));
    let mut bare = Answer { cure: Vec::new(), other_cures: Vec::new(), ..verdict.answer };
    assert!(bare.vertices.iter().any(Vertex::is_untested));
    bare.vertices.iter_mut().for_each(|it| it.tested = None);
    let text = save_answer(&bare, &walk.proof(), stage.cluster.rosters(), &operator());
    assert!(check_file(text.as_bytes(), &stage.cluster).is_err());
    let older = checked_as(CHECKER - 1, &stage, &bare, &walk.proof()).content;
    assert!(
        matches!(older, Content::Answer { answer, .. } if answer.vertices.iter().any(Vertex::is_untested))
    );
}

#[test]
fn an_older_label_passes_no_absence_as_the_cause_of_a_route_that_is_filtered_twice() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (3, 4, 1)]);
    stage.put(0, &format!("deny(r-1, {PREFIX})"));
    stage.put(3, &format!("deny(r-4, {PREFIX})"));
    stage.put(0, ORIGIN);
    stage.wait(7);
    let subject = Subject::WhyNot { node: id(4), pattern: stage.pattern(ROUTE) };
    let (walk, Verdict { answer, .. }) = stage.walk(stage.question(subject));
    for (outcome, node, table) in
        [(Outcome::NeverOriginated, "r-1", "originate"), (Outcome::Filtered, "r-2", "advert(r-1")]
    {
        let cause =
            answer.vertices.iter().find(|it| it.node == node && it.tuple.starts_with(table));
        let (outcome, root_causes) = (Some(outcome), vec![cause.unwrap().id.clone()]);
        let forged = Answer { outcome, root_causes, ..answer.clone() };
        assert!(matches!(as_older(&stage, &forged, &walk.proof()), Match::Revised(_)), "{table}");
    }
}

#[test]
fn an_older_answer_may_name_a_lapsed_renewal_without_its_tick() {
    let rules = "input want(-> until: int). input clock(-> now: int). derived live().
        rule alive: live() :- want(Until), clock(Now), Now <= Until.";
    let mut stage = Stage::of(4, rules, &[]);
    for tick in 0..15 {
        stage.put(0, &format!("clock({tick})"));
        (tick <= 8).then(|| stage.put(0, &format!("want({})", tick + 3)));
        stage.wait(1);
    }
    let subject = Subject::Why { node: id(0), pattern: stage.pattern("live()"), change: None };
    let (walk, Verdict { mut answer, .. }) = stage.walk(stage.question(subject));
    assert_eq!(answer.root_causes.len(), 2, "{answer:#?}");
    answer.root_causes.pop();
    assert_eq!(as_older(&stage, &answer, &walk.proof()), Match::Unsearched);
}

#[test]
fn a_lapse_lets_no_older_answer_move_causes_between_its_bursts() {
    let rules = "input want(-> until: int). input clock(-> now: int). input ban(). derived live().
        rule alive: live() :- want(Until), clock(Now), Now <= Until, not ban().";
    let mut stage = Stage::of(4, rules, &[]);
    let mut from = None;
    for tick in 0..26 {
        stage.put(0, &format!("clock({tick})"));
        (tick <= 19).then(|| stage.put(0, &format!("want({})", tick + 3)));
        (tick == 7).then(|| stage.put(0, "ban()"));
        (tick == 14).then(|| stage.retract(0, "ban()"));
        stage.wait(1);
        from = from.or((tick == 3).then_some(stage.now));
    }
    let pattern = stage.pattern("live()");
    let mut question = stage.question(Subject::Burst { node: id(0), pattern });
    question.scope.from = from.unwrap();
    let (walk, Verdict { mut answer, .. }) = stage.walk(question);
    assert!(answer.vertices.iter().any(|it| it.ran_out.is_some()), "{answer:#?}");
    assert_eq!(as_older(&stage, &answer, &walk.proof()), Match::Exact);
    let [first, .., last] = &mut answer.bursts.as_mut().unwrap()[..] else { panic!("one burst") };
    std::mem::swap(&mut first.causes, &mut last.causes);
    assert_eq!(as_older(&stage, &answer, &walk.proof()), Match::Revised("summary"));

    // Where no search confirms them, the file's own are not shown.
    let text = save_answer(&answer, &walk.proof(), stage.cluster.rosters(), &operator());
    let [today, older] = [CHECKER, CHECKER - 1].map(|it| format!(r#""checker":{it}"#));
    let shown = inquest_check::read_unchecked(resaved(&text, &today, &older).as_bytes()).unwrap().0;
    assert!(shown.bursts.unwrap().iter().chain(&shown.net_change).all(|it| it.causes.is_empty()));
}

#[test]
fn an_older_label_hides_no_gap_of_the_walk() {
    let stage = converged(&[(0, 1, 1), (1, 2, 1)]);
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
fn a_cause_behind_a_withheld_page_is_said_not_to_be_searched_for_and_the_cluster_finds_it() {
    let rules = "input need(). input holds(p: node). message copy(p: node). derived under().
        rule a: copy(P) :- holds(P). rule e: under() :- need(), N = count copy(_), N < 2.";
    let mut stage = Stage::in_format(Format::Fourth, 4, rules, &[]);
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
            let mut checked = checked_as(CHECKER - 1, &stage, &answer, &proof);
            assert!(
                matches!(checked.matches, Match::Revised(_) | Match::Unsearched),
                "{withheld:?}"
            );
            stage.ask_again(&mut checked);
            assert!(!checked.is_confirmed(), "{withheld:?}");
            forgeries += 1;
        }
    }
    assert!(forgeries > 0);
}

#[test]
fn an_older_label_passes_no_why_late_that_lacks_an_edge() {
    let mut stage = Stage::new_in(Format::Fourth, &[(0, 1, 1), (1, 2, 1)]);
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

/// Like 0.4.0, the saver has not traced the route that `r-2` fell back on.
fn untraced_fallback(is_false: bool) -> (Stage, Checked) {
    let mut stage = with_a_fallback_in(Format::Fourth, is_false);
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
        let new =
            self.start(file.question.clone()).run(|source, request| self.reply(source, request));
        let drawn = file.is_older.then(|| {
            let mut walk =
                self.start_in(file.drawn_in(&self.cluster).into(), file.question.clone());
            walk.run(|source, request| self.reply(source, request)).answer
        });
        checked.compare_with(new.answer, drawn);
    }
}

/// In the last roster format that an earlier release reads.
pub fn converged(links: &[(usize, usize, u32)]) -> Stage {
    let mut stage = Stage::new_in(Format::Fourth, links);
    stage.put(0, ORIGIN);
    stage.settle();
    stage.wait(1);
    stage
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
