//! Accounts that agree with their senders' logs, and the signatures that they still need.

use inquest_check::{LogQuery, Subject, Task};
use inquest_log::{Cursor, Log};
use inquest_roster::Signature;

use crate::stage::{ROUTE, Reading, Stage, id};

/// For longer than the hold time, the receiver of the `forged` link makes up its heartbeats.
fn forge_heartbeats(stage: &mut Stage, forged: (usize, usize), links: &[(usize, usize)]) {
    for _ in 0..8 {
        for (from, to) in links.iter().flat_map(|&(one, other)| [(one, other), (other, one)]) {
            let mut heartbeat = stage.batch(from, to);
            if (from, to) == forged {
                heartbeat.commitment.signature = Signature([[1; 32]; 2]);
            }
            stage.accept(to, &heartbeat);
        }
        stage.close(1_000);
    }
}

#[test]
fn a_sender_is_asked_once_for_each_account() {
    let mut stage = Stage::converged(&[(0, 1, 1), (0, 2, 2), (1, 3, 1), (2, 3, 1)]);
    stage.put(3, "originate(10.3.0.0/16)");
    stage.wait(2);
    stage.lookback_ms = 0;
    let from = stage.now;
    stage.wait(2);
    stage.put(1, "link(r-0, 9)");
    stage.wait(2);
    let why = Subject::Why { node: id(3), pattern: stage.pattern(ROUTE), change: None };
    let mut question = stage.question(why);
    question.scope.from = from;
    let (walk, verdict) = stage.walk(question);
    assert!(verdict.answer.is_clean());
    let count = |is_such: fn(&LogQuery) -> bool| {
        walk.hints().iter().filter(|(_, it)| matches!(it, Task::Query(it) if is_such(it))).count()
    };
    assert!(count(|it| matches!(it, LogQuery::ToldInSession(_))) > 0);
    assert_eq!(count(|it| matches!(it, LogQuery::Sent { .. } | LogQuery::Session { .. })), 0);
}

#[test]
fn forged_heartbeats_are_found_whether_their_offer_loses_or_wins() {
    let mut stage = Stage::converged(&[(0, 1, 1), (0, 2, 5), (1, 2, 1)]);
    forge_heartbeats(&mut stage, (0, 2), &[(0, 1), (0, 2), (1, 2)]);
    let get = Subject::Get { node: id(2), pattern: stage.pattern(ROUTE) };
    assert_eq!(stage.ask(get.clone()).named(), ["r-2 bad-batch"]);
    let offer = Subject::Get { node: id(2), pattern: stage.pattern("advert(r-0, 10.0.0.0/8)") };
    assert_eq!(stage.ask(offer).named(), ["r-2 bad-batch"]);
    stage.put(2, "link(r-1, 9)");
    stage.flush(2);
    stage.close(1);
    assert_eq!(stage.ask(get).named(), ["r-2 bad-batch"]);
}

#[test]
fn forged_heartbeats_are_found_where_their_message_only_blocks_a_rule() {
    const VETO: &str = "
        input peer(peer: node). input ban(item: text). input need(item: text).
        message veto(peer: node, item: text). derived allowed(item: text).
        rule tell: veto(Peer, Item) :- ban(Item), peer(Peer).
        rule allow: allowed(Item) :- need(Item), peer(Peer), not veto(Peer, Item).";
    let mut stage = Stage::of(2, VETO, &[]);
    for (node, input) in [(0, "peer(r-1)"), (0, "ban(nut)"), (1, "peer(r-0)"), (1, "need(nut)")] {
        stage.put(node, input);
        stage.wait(1);
    }
    let get = Subject::Get { node: id(1), pattern: stage.pattern("allowed(nut)") };
    assert!(stage.ask(get.clone()).is_clean());
    forge_heartbeats(&mut stage, (0, 1), &[(0, 1)]);
    assert_eq!(stage.ask(get).named(), ["r-1 bad-batch"]);
}

#[test]
fn a_forged_heartbeat_at_the_start_of_a_span_is_found_although_true_ones_follow() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    forge_heartbeats(&mut stage, (0, 1), &[(0, 1)]);
    let from = stage.now.minus_ms(500);
    stage.wait(3);
    let mut question =
        stage.question(Subject::History { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    assert_eq!(stage.walk(question).1.answer.named(), ["r-1 bad-batch"]);
}

#[test]
fn a_commitment_that_is_dated_too_early_is_found_although_it_misdates_no_send() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let early = stage.now.plus_ms(50);
    stage.now = stage.now.plus_ms(100);
    stage.put(0, "job(meanwhile)");
    let mut heartbeat = stage.tell(0, 1);
    heartbeat.commitment.body.time = early;
    heartbeat.commitment = stage.nodes[0].signer.sign(heartbeat.commitment.body);
    stage.accept(1, &heartbeat);
    stage.close(100);
    let get = Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) };
    assert_eq!(stage.ask(get).named(), ["r-0 unreached"]);
}

#[test]
fn a_false_acknowledgement_is_found_although_it_stops_short_of_the_send_on_its_way() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.put(0, "job(meanwhile)");
    let undelivered = stage.tell(0, 1).commitment.body.sent.unwrap();
    let mut ack = stage.batch(1, 0);
    ack.commitment.body.received =
        Some(Cursor { session: undelivered.session, until: undelivered.until });
    ack.commitment = stage.nodes[1].signer.sign(ack.commitment.body);
    stage.accept(0, &ack);
    stage.retract(0, "originate(10.0.0.0/8)");
    stage.flush(0);
    stage.close(100);
    let get = Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) };
    assert_eq!(stage.ask(get).named(), ["r-1 false-ack"]);
}

#[test]
fn a_long_lookback_reads_no_records_where_it_starts() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let cutoff = stage.now.plus_ms(500);
    stage.wait(700);
    let mut question = stage.question(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) });
    question.scope.from = question.scope.to;
    question.scope.lookback_ms = question.scope.to.ms_since(cutoff);
    for node in &mut stage.nodes {
        let old = Log::new(&node.packer.head(), &node.pages).block_by_time(cutoff).unwrap().number;
        // The root, the header and the forks come first.
        let is_kept =
            |id: inquest_log::PageId| id.block != old || id.index < 2 + old.trailing_ones();
        node.pages = node.pages.packed().into_iter().filter(|page| is_kept(page.id)).collect();
    }
    assert!(stage.walk(question).1.answer.is_clean());
}
