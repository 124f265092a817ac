//! Nodes that the seal shows to be cut off, before they are back and after.

use inquest_check::answer::{Outcome, Status};
use inquest_check::seal::CutOff;
use inquest_check::{Answer, Question, Subject};
use inquest_rules::STANDARD;
use itertools::Itertools;

use crate::bursts::ORIGIN;
use crate::later_seals::{LATE, race, seal_the_late_node};
use crate::stage::{Conduct, ROUTE, Stage, id};

/// In the larger fleet a why-not goes by the notes, and in the smaller it follows every peer.
const SIZES: [usize; 2] = [LATE + 1, LARGE];
const LARGE: usize = 18;
/// `r-5` is a neighbour of `r-1` and `r-3`, and no route passes it.
const LINKS: [(usize, usize, u32); 5] =
    [(0, 1, 1), (1, 2, 1), (2, 3, 1), (1, LATE, 5), (3, LATE, 5)];
const ADDRESS: &str = "route(10.1.2.3)";

impl Stage {
    /// The next seals say that the node has been silent since its head.
    pub fn cut_off(&mut self, node: usize) {
        let after = self.head(node).body.closed;
        self.nodes[node].cut_off.push(CutOff { after, until: None });
    }

    /// They have a later head of it, and did not before now.
    fn end_cut_off(&mut self, node: usize) {
        self.nodes[node].cut_off.last_mut().unwrap().until = Some(self.now.minus_ms(1));
    }
}

#[test]
fn a_withdrawal_long_after_a_death_is_explained_whole_and_lists_the_dead_node() {
    for nodes in SIZES {
        let (mut stage, peers) = after_a_death(nodes, &LINKS);
        stage.retract(0, ORIGIN);
        stage.wait(7);
        let questions = questions_at(&stage, 2);
        assert!(questions.iter().any(|it| !stage.walk(it.clone()).1.answer.complete));
        stage.cut_off(LATE);
        let since = stage.head(LATE).body.closed.to_string();
        for [first, second] in across_the_return(stage, &peers, &questions) {
            assert!(first.is_clean(), "{first:#?}");
            assert_eq!(
                (&first.cut_off[..], &first.silent_since["r-5"]),
                (&["r-5".into()][..], &since)
            );
            assert_eq!(causes(&first), ["r-0"]);
            assert_same(first, second);
        }
    }
}

/// Its peers have given it up, so nothing that it does reaches them.
#[test]
fn what_a_node_did_while_it_was_cut_off_changes_no_complete_answer() {
    for nodes in SIZES {
        let (mut stage, peers) = after_a_death(nodes, &LINKS);
        stage.cut_off(LATE);
        stage.put(LATE, ORIGIN);
        stage.put(LATE, "originate(10.1.0.0/16)");
        stage.retract(0, ORIGIN);
        stage.wait(7);
        let questions = questions_at(&stage, 2);
        for [first, second] in across_the_return(stage, &peers, &questions) {
            assert!(first.is_clean() && first.cut_off == ["r-5"], "{first:#?}");
            assert_same(first, second);
        }
    }
}

#[test]
fn a_why_not_that_finds_no_cause_needs_the_unsealed_end_and_reads_it_later() {
    for nodes in SIZES {
        let (mut stage, peers) = after_a_death(nodes, &LINKS);
        stage.cut_off(LATE);
        let since = stage.head(LATE).body.closed;
        stage.put(LATE, "originate(20.0.0.0/8)");
        stage.wait(1);
        let subject = Subject::WhyNot { node: id(2), pattern: stage.pattern("route(20.0.0.0/8)") };
        let question = stage.question(subject);
        let [first, second] = across_the_return(stage, &peers, &[question]).remove(0);
        let gaps = first.missing.iter().map(|it| (&*it.node, it.reason.clone(), it.retry)).unique();
        let reason = format!("it has sealed its log only up to {since}, and has been silent since");
        assert_eq!(gaps.collect_vec(), [("r-5", reason, true)]);
        assert_eq!((first.outcome, &first.cut_off[..]), (Some(Outcome::Unknown), &[][..]));
        assert!(second.is_clean() && second.cut_off.is_empty(), "{second:#?}");
        assert_eq!(second.outcome, Some(Outcome::SentNotReceived));
    }
}

#[test]
fn a_route_that_went_with_the_dead_node_has_a_gap_there() {
    for nodes in SIZES {
        let (mut stage, peers) = after_a_death(nodes, &[(0, LATE, 1), (LATE, 1, 1), (1, 2, 1)]);
        stage.cut_off(LATE);
        let mut questions = questions_at(&stage, 2);
        questions[0].scope.from = stage.head(LATE).body.closed;
        for [first, second] in across_the_return(stage, &peers, &questions) {
            assert_eq!(first.missing.iter().map(|it| &it.node).dedup().collect_vec(), ["r-5"]);
            assert!(first.cut_off.is_empty() && second.is_clean(), "{second:#?}");
            assert_fills_in(&first, &second, "");
        }
    }
}

/// The route is filtered on its way to `r-2`, and would come by the dead node too.
#[test]
fn a_dead_node_whose_return_would_be_a_cure_is_a_gap() {
    for nodes in SIZES {
        let (mut stage, peers) = after_a_death(nodes, &LINKS);
        stage.cut_off(LATE);
        stage.put(1, "deny(r-2, 10.0.0.0/8)");
        stage.wait(7);
        let question = questions_at(&stage, 2).remove(1);
        let [first, second] = across_the_return(stage, &peers, &[question]).remove(0);
        assert_eq!(first.missing.iter().map(|it| &it.node).dedup().collect_vec(), ["r-5"]);
        assert!(second.is_clean() && causes(&second).contains(&"r-3"), "{second:#?}");
    }
}

/// `r-0` to `r-3` are on the smaller side of a partition, and go on hearing one another.
#[test]
fn a_filter_among_nodes_that_were_cut_off_together_is_a_cause() {
    for nodes in SIZES {
        let mut stage = Stage::of(nodes, STANDARD, &[(0, 1, 1), (1, 2, 1), (2, 3, 1), (3, 4, 1)]);
        for write in [Stage::put, Stage::retract] {
            write(&mut stage, 4, ORIGIN);
            stage.wait(3);
        }
        (0..5).for_each(|node| stage.cut_off(node));
        stage.wait(8);
        let filter = format!("r-0@{}", stage.put(0, "deny(r-1, 10.0.0.0/8)"));
        stage.put(0, ORIGIN);
        stage.wait(20);
        let mut question = questions_at(&stage, 3).remove(1);
        question.scope.from = question.scope.to;
        stage.wait(1);
        (0..5).for_each(|node| stage.end_cut_off(node));
        let answer = stage.walk(question).1.answer;
        assert!(answer.is_clean() && answer.root_causes.contains(&filter), "{answer:#?}");
    }
}

#[test]
fn the_cut_off_of_a_dead_peer_takes_back_nothing_that_was_verified() {
    for nodes in SIZES {
        let (mut stage, _) =
            after_a_death(nodes, &[(0, LATE, 1), (LATE, 1, 1), (0, 2, 5), (2, 1, 5)]);
        stage.retract(0, ORIGIN);
        stage.wait(2);
        let mut question = questions_at(&stage, 1).remove(1);
        question.scope.from = question.scope.to;
        let first = stage.walk(question.clone()).1.answer;
        stage.cut_off(LATE);
        let second = stage.walk(question).1.answer;
        assert!(!first.complete && (second.complete || nodes == LARGE), "{second:#?}");
        assert_fills_in(&first, &second, "");
    }
}

/// `r-0` hears it for longer than the notaries do, so a check needs its end only until that is sealed.
#[test]
fn the_return_of_a_peer_that_was_cut_off_takes_back_nothing_that_was_verified() {
    let links = [(0, 1, 20), (0, LATE, 1), (1, LATE, 1), (1, 4, 1), (0, 2, 5), (2, 4, 26)];
    let mut stage = Stage::of(LATE + 1, STANDARD, &links);
    stage.put(4, ORIGIN);
    stage.wait(7);
    stage.nodes[LATE].is_dead = true;
    stage.cut_off(LATE);
    stage.wait(1);
    stage.nodes[LATE].conduct = Conduct::Paused(stage.now.plus_ms(600_000));
    stage.wait(1);
    let from = stage.now;
    stage.wait(1);
    [0, 1].into_iter().for_each(|peer| stage.reset(peer, LATE));
    stage.wait(4);
    stage.retract(4, ORIGIN);
    stage.wait(16);
    let pattern = stage.pattern("route(10.0.0.0/8, r-0)");
    let mut question = stage.question(Subject::WhyNot { node: id(1), pattern });
    question.scope.from = from;
    let [first, second] = across_the_return(stage, &[0, 1], &[question]).remove(0);
    assert!(
        !first.complete && second.complete && second.cut_off == ["r-5"],
        "{first:#?} {second:#?}"
    );
    assert_fills_in(&first, &second, "");
}

/// A row keeps only its last few late spans, and an abridged seal none of a log that was not read.
#[test]
fn no_cause_depends_on_whether_a_peer_was_sealed_late() {
    let mut stage = Stage::of(LATE + 1, STANDARD, &[(0, 1, 1), (1, 2, 1), (1, LATE, 1)]);
    stage.put(LATE, "originate(20.0.0.0/8)");
    stage.put(1, "deny(r-5, 10.0.0.0/8)");
    stage.put(0, ORIGIN);
    stage.wait(7);
    let began = stage.now;
    stage.cuts.extend([(1, LATE), (LATE, 1)]);
    stage.wait(3);
    stage.reset(1, LATE);
    stage.wait(1);
    stage.put(LATE, ORIGIN);
    stage.wait(1);
    stage.retract(0, ORIGIN);
    stage.wait(7);
    let question = questions_at(&stage, 2).remove(0);
    let mut rows = stage.rows();
    rows[LATE].late = vec![(began, stage.now)];
    let late = stage.finish(stage.start_under(rows, question.clone())).1.answer;
    let forgotten = stage.walk(question).1.answer;
    assert!(late.complete && causes(&late) == ["r-0", "r-1"], "{late:#?}");
    assert_eq!((late.root_causes, late.limits), (forgotten.root_causes, forgotten.limits));
}

/// It seals nothing, and goes on talking to its peers.
#[test]
fn a_liar_that_plays_dead_is_a_gap_where_it_is_heard_and_verifies_nothing() {
    let mut stage = Stage::of(LARGE, STANDARD, &[(0, 1, 9), (1, 2, 1), (1, LATE, 1)]);
    stage.put(0, ORIGIN);
    stage.wait(7);
    stage.nodes[LATE].is_dead = true;
    stage.cut_off(LATE);
    stage.wait(20);
    stage.put(LATE, ORIGIN);
    stage.wait(7);
    let question = stage.question(Subject::Burst { node: id(2), pattern: stage.pattern(ROUTE) });
    let [first, second] = across_the_return(stage, &[], &[question]).remove(0);
    assert_eq!(first.missing.iter().map(|it| &it.node).dedup().collect_vec(), ["r-5"]);
    assert!(first.vertices.iter().all(|it| it.node != "r-5" || it.status != Status::Verified));
    assert!(second.is_clean() && second.cut_off.is_empty(), "{second:#?}");
    assert_eq!(causes(&second), ["r-5"]);
}

/// `r-1` learns the route while it still has a session with the dead node, and may have ignored its last offer.
#[test]
fn a_step_in_a_session_with_a_cut_off_node_has_a_gap() {
    for (talks_on_s, ignores_offer) in [(0, false), (0, true), (8, false)] {
        let mut stage = Stage::of(LARGE, STANDARD, &[(0, 1, 9), (1, LATE, 1)]);
        stage.put(LATE, "originate(20.0.0.0/8)");
        stage.wait(7);
        stage.nodes[LATE].is_dead = true;
        stage.cut_off(LATE);
        stage.wait(talks_on_s);
        if ignores_offer {
            stage.put(LATE, ORIGIN);
            let offer = stage.tell(LATE, 1);
            stage.admit(1, &offer);
        }
        stage.nodes[LATE].conduct = Conduct::Paused(stage.now.plus_ms(600_000));
        stage.put(0, ORIGIN);
        stage.wait(1);
        let subject = Subject::Event { node: id(1), position: stage.held(1, ROUTE) };
        let question = stage.question(subject);
        let [first, second] = across_the_return(stage, &[], &[question]).remove(0);
        assert!(!first.complete && first.cut_off.is_empty() && second.complete, "{first:#?}");
        assert_eq!(first.digest, second.digest);
        assert_eq!([&first, &second].map(Answer::names_a_liar), [ignores_offer; 2]);
    }
}

#[test]
fn no_race_beside_a_dead_node_changes_a_complete_answer() {
    assert!(compare_races(0..40, true) > 200);
}

#[test]
fn no_race_beside_a_node_that_plays_dead_changes_a_complete_answer() {
    assert!(compare_races((0..40).chain([413, 428, 585, 1293, 1405, 1797]), false) > 80);
}

/// Gives the number of first answers that were complete.
fn compare_races(seeds: impl IntoIterator<Item = u64>, is_paused: bool) -> usize {
    let mut compared = 0;
    for (seed, nodes) in seeds.into_iter().cartesian_product(SIZES) {
        let (mut stage, from, peers) = race(seed, nodes, is_paused);
        let questions = (0..LATE).flat_map(|node| questions_at(&stage, node));
        let questions = questions.update(|it| it.scope.from = from).collect_vec();
        stage.cut_off(LATE);
        let first = ask(&stage, &questions);
        stage.end_cut_off(LATE);
        seal_the_late_node(&mut stage, &peers);
        let second = ask(&stage, &questions);
        stage.nodes[LATE].cut_off.clear();
        for ((first, second), never_cut) in
            first.into_iter().zip(second).zip(ask(&stage, &questions))
        {
            let case = format!("seed {seed}, {nodes} nodes, {:?}", first.question);
            assert!(second.complete, "{case}: {:?}", second.missing);
            assert_fills_in(&first, &second, &case);
            if second.cut_off.is_empty() {
                assert_eq!(second.vertices, never_cut.vertices, "{case}");
            }
            if first.complete {
                assert_eq!(as_compared(first), as_compared(second), "{case}");
                compared += 1;
            }
        }
    }
    compared
}

/// Also gives the peers that have given the dead node up.
fn after_a_death(nodes: usize, links: &[(usize, usize, u32)]) -> (Stage, Vec<usize>) {
    let mut stage = Stage::of(nodes, STANDARD, links);
    stage.put(0, ORIGIN);
    stage.wait(7);
    stage.nodes[LATE].conduct = Conduct::Paused(stage.now.plus_ms(600_000));
    stage.nodes[LATE].is_dead = true;
    stage.wait(4);
    let ways = links.iter().flat_map(|&(one, other, _)| [(one, other), (other, one)]);
    let peers = ways.filter(|it| it.1 == LATE).map(|it| it.0).collect_vec();
    peers.iter().for_each(|&peer| stage.reset(peer, LATE));
    stage.wait(16);
    (stage, peers)
}

fn questions_at(stage: &Stage, node: usize) -> Vec<Question> {
    let (node, [route, address]) = (id(node), [ROUTE, ADDRESS].map(|it| stage.pattern(it)));
    let subjects = [
        Subject::Burst { node, pattern: route.clone() },
        Subject::WhyNot { node, pattern: route },
        Subject::WhyNot { node, pattern: address },
    ];
    subjects.map(|it| stage.question(it)).into()
}

fn across_the_return(mut stage: Stage, peers: &[usize], asked: &[Question]) -> Vec<[Answer; 2]> {
    let ask = |stage: &Stage| asked.iter().map(|it| stage.walk(it.clone()).1.answer).collect_vec();
    let first = ask(&stage);
    stage.end_cut_off(LATE);
    seal_the_late_node(&mut stage, peers);
    first.into_iter().zip(ask(&stage)).map(Into::into).collect()
}

fn ask(stage: &Stage, questions: &[Question]) -> Vec<Answer> {
    questions.iter().map(|it| stage.finish(stage.start(it.clone())).1.answer).collect()
}

fn causes(answer: &Answer) -> Vec<&str> {
    let causes = answer.vertices.iter().filter(|it| answer.root_causes.contains(&it.id));
    causes.map(|it| &*it.node).collect()
}

/// Without the fields that a later seal may change.
fn as_compared(answer: Answer) -> Answer {
    let (stats, seal, nearest) = Default::default();
    Answer { stats, seal, nearest, ..answer }
}

fn assert_same(first: Answer, second: Answer) {
    assert_eq!(as_compared(first), as_compared(second));
}

fn assert_fills_in(first: &Answer, second: &Answer, case: &str) {
    let mut verified = first.vertices.iter().filter(|it| it.status == Status::Verified);
    let gone = verified.find(|it| second.vertices.iter().all(|other| other.id != it.id));
    assert_eq!(gone, None, "{case}: complete: {}", first.complete);
}
