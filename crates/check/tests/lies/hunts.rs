//! After a long hunt, `why` shows how it began and what still stands, and nothing in between.

use std::ops::Range;

use inquest_check::answer::Kind;
use inquest_check::notes::{Chains, Span};
use inquest_check::{Answer, LogQuery, Subject, Task, TrailQuery};
use inquest_log::notes::NotesPage;
use inquest_log::{Entry, Message};
use inquest_roster::Time;
use inquest_rules::{Cause, STANDARD};
use itertools::Itertools;

use crate::bursts::{LINE, ORIGIN, burst, causes, leads, quiet};
use crate::stage::{Conduct, PREFIX, ROUTE, Reading, Stage, id};
use crate::windows::{since, why_since};

const ASKED: usize = 9;
const WITHDRAWAL: (&str, Kind, &str) = ("r-0", Kind::Retract, ORIGIN);

#[test]
fn a_hunt_with_pauses_is_folded_to_its_first_change() {
    let mut stage = mesh();
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 12);
    let answer = burst(&stage, ASKED, ROUTE);
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!((causes(&answer), nodes(&answer)), (vec![WITHDRAWAL], vec!["r-0", "r-1", "r-9"]));
    let (root, last) = (&answer.vertices[0], &answer.bursts.as_ref().unwrap()[0]);
    assert_eq!(root.trigger.as_ref(), Some(&last.first));
    assert_eq!(root.folded.as_ref().unwrap().changes as u64 + 1, last.changes);

    let whole = stage.why(ASKED, ROUTE);
    assert!(causes(&whole) == [WITHDRAWAL] && nodes(&whole).len() == 10);
}

#[test]
fn the_senders_of_a_folded_hunt_are_replayed_in_the_requests_that_confirm_their_sends() {
    let mut stage = mesh();
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 12);
    let subject = Subject::Burst { node: id(ASKED), pattern: stage.pattern(ROUTE) };
    let mut confirms_too = Vec::new();
    stage.start(stage.question(subject)).run(|source, request| {
        if request.tasks.iter().any(|it| matches!(it, Task::Query(LogQuery::OffenceIn(_)))) {
            confirms_too.push(request.tasks.iter().any(Task::only_confirms));
        }
        stage.reply(source, request)
    });
    assert!(confirms_too.len() > 1 && !confirms_too.contains(&false), "{confirms_too:?}");
}

#[test]
fn no_lead_is_sought_to_a_withdrawal_in_a_log_that_nobody_serves() {
    let mut stage = mesh();
    stage.put(0, "link(r-9, 9)");
    stage.put(ASKED, "link(r-0, 9)");
    stage.wait(7);
    let from = stage.now;
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 12);
    stage.meddle = Box::new(|_, request, reply| {
        (![id(0), id(5)].contains(&request.head.signer)).then_some(reply)
    });
    let subject = Subject::Burst { node: id(ASKED), pattern: stage.pattern(ROUTE) };
    let mut question = stage.question(subject);
    question.scope.from = from;
    // Notaries still have their notes.
    let (seal, cluster) = (stage.start(question.clone()).seal().clone(), &stage.cluster);
    let span = Span::under(&seal, [from.minus_ms(60_000), seal.time()], Time(0));
    let request = Chains::request(&[Chains::on_shelf(cluster, &seal, span)], cluster).unwrap();
    let reply = request.serve(|node, page| NotesPage::read(&stage.nodes[node.index()].pages, page));
    request.accept(&reply, cluster.notes());

    let (walk, verdict) = stage.walk(question);
    let gaps = verdict.answer.missing.iter().map(|gap| &gap.node).sorted().dedup();
    assert_eq!(gaps.collect_vec(), ["r-0", "r-5"]);
    let seeks_leads =
        |task: &Task| matches!(task, Task::Query(LogQuery::Trail(TrailQuery::Senders { .. })));
    assert_eq!(walk.hints().iter().filter(|(_, task)| seeks_leads(task)).count(), 0);
}

#[test]
fn a_cause_in_the_middle_of_a_hunt_is_named() {
    for is_second_origin in [false, true] {
        let mut stage = mesh();
        let (first, second) = if is_second_origin {
            stage.put(10, ORIGIN);
            stage.wait(7);
            stage.retract(0, ORIGIN);
            (WITHDRAWAL, 10)
        } else {
            stage.put(1, "link(r-0, 2)");
            (("r-1", Kind::Input, "link(r-0, 2)"), 0)
        };
        rounds(&mut stage, 2);
        let withdrawal = format!("r-{second}@{}", stage.retract(second, ORIGIN));
        rounds(&mut stage, 14);
        let answer = burst(&stage, ASKED, ROUTE);
        assert!(answer.is_clean() && answer.vertices[0].folded.is_some(), "{answer:#?}");
        assert_eq!((&answer.root_causes[0], &causes(&answer)[1..]), (&withdrawal, &[first][..]));
    }
}

#[test]
fn a_filter_that_would_have_ended_a_withdrawn_route_is_a_cause_in_any_fleet() {
    let causes = [5, 17].map(|nodes| {
        let mut stage = Stage::of(nodes, STANDARD, &[(0, 1, 1), (1, 2, 1), (2, 3, 1)]);
        stage.put(0, ORIGIN);
        stage.wait(7);
        let from = stage.now;
        stage.put(2, &format!("deny(r-3, {PREFIX})"));
        stage.retract(0, ORIGIN);
        stage.wait(2);
        why_since(&stage, 3, from).root_causes
    });
    assert_eq!((causes[1].len(), &causes[1]), (2, &causes[0]));
}

#[test]
fn a_hunt_that_finds_a_way_out_shows_how_that_came() {
    let mut stage = mesh();
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 11);
    stage.put(10, ORIGIN);
    rounds(&mut stage, 4);
    let answer = burst(&stage, ASKED, ROUTE);
    assert!(answer.is_clean() && answer.vertices[0].folded.is_none(), "{answer:#?}");
    assert_eq!(causes(&answer), [("r-10", Kind::Input, ORIGIN), WITHDRAWAL]);
}

#[test]
fn a_dead_path_that_a_liar_keeps_is_shown_only_up_to_the_liar() {
    for conduct in [Conduct::Deaf, Conduct::Mute] {
        let mut stage = mesh();
        stage.retract(0, ORIGIN);
        rounds(&mut stage, 5);
        stage.nodes[8].conduct = conduct;
        rounds(&mut stage, 10);
        let answer = burst(&stage, ASKED, ROUTE);
        assert_eq!(answer.named(), ["r-8 inconsistent"]);
        assert_eq!(causes(&answer), [WITHDRAWAL]);
        let hops = answer.vertices[0].tuple.split_once('[').unwrap().1.split(',').count();
        assert!(nodes(&answer).len() <= 5 && hops >= 7, "{:?} of {hops}", nodes(&answer));
    }
}

#[test]
fn later_bursts_among_the_dead_paths_that_a_liar_keeps_are_part_of_the_hunt() {
    for (conduct, pauses) in
        [Conduct::Deaf, Conduct::Mute].into_iter().cartesian_product([&[6, 6, 6, 6, 1][..], &[6]])
    {
        let mut stage = quiet(&[(0, 1, 1), (1, 4, 1), (0, 2, 2), (2, 3, 1), (3, 4, 9)]);
        let from = stage.now;
        stage.nodes[2].conduct = conduct;
        stage.retract(0, ORIGIN);
        for &pause in pauses {
            stage.wait(6);
            stage.put(3, "link(r-2, 7)");
            stage.wait(pause);
            stage.put(3, "link(r-2, 1)");
        }
        stage.wait(1);
        let answer = why_beside_a_liar(&stage, 4, from);
        assert_eq!(answer.named(), ["r-2 inconsistent"]);
        assert!(answer.complete && causes(&answer) == [WITHDRAWAL], "{:?}", causes(&answer));
        let (net, bursts) = (answer.net_change.unwrap(), answer.bursts.unwrap());
        assert_eq!(
            (answer.vertices[0].trigger.as_ref(), &bursts[0].causes),
            (Some(&net.first), &net.causes)
        );
    }
}

#[test]
fn a_hunt_is_not_folded_into_an_earlier_incident() {
    let mut stage = mesh();
    let from = stage.now;
    stage.put(1, "link(r-0, 2)");
    stage.wait(30);
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 11);
    stage.nodes[8].conduct = Conduct::Deaf;
    stage.wait(7);
    let answer = why_beside_a_liar(&stage, ASKED, from);
    let (root, bursts) = (&answer.vertices[0], answer.bursts.as_ref().unwrap());
    assert_eq!((root.trigger.as_ref(), bursts.len()), (Some(&bursts[0].first), 2));
    assert!(causes(&answer).contains(&WITHDRAWAL), "{answer:#?}");
}

#[test]
fn bursts_that_each_made_a_standing_value_worse_are_no_hunt() {
    for is_withdrawn in [false, true] {
        let mut stage = quiet(&LINE);
        let from = stage.now;
        for cost in 2..14 {
            stage.put(1, &format!("link(r-0, {cost})"));
            stage.wait(if cost % 2 == 0 { 1 } else { 6 });
        }
        if is_withdrawn {
            stage.retract(0, ORIGIN);
            stage.flush(0);
            stage.close(10);
        }
        let answer = why_since(&stage, 3, from);
        assert!(answer.vertices.iter().all(|it| it.folded.is_none()), "{answer:#?}");
        let last = &answer.bursts.as_ref().unwrap()[0];
        assert!(last.changes == 2 && answer.vertices.iter().any(|it| it.id == last.first));
        assert_eq!(causes(&answer)[0], ("r-1", Kind::Input, "link(r-0, 13)"));
    }
}

/// `r-1` keeps the traffic of `r-2` with offers that it signs and does not log. Both ends of the burst are true.
#[test]
fn false_offers_in_the_middle_of_a_hunt_name_their_sender() {
    let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 500)]);
    stage.retract(0, ORIGIN);
    stage.settle();
    for cost in 10..=60 {
        let (sent_at, present) = (stage.log(1, Entry::Flush), cost < 60);
        let offer = stage.tuple(&format!("advert(r-1, {PREFIX}, {cost}, [r-1, r-0])"));
        let tuple = if present { offer } else { offer.key_only() };
        stage.nodes[1].outgoing[2].as_mut().unwrap().1.push(Message { tuple, present, sent_at });
        stage.settle();
        stage.wait(cost % 2);
    }
    stage.close(200);
    for write in [Stage::put, Stage::retract] {
        write(&mut stage, 3, ORIGIN);
        stage.wait(2);
    }
    let answer = burst(&stage, 2, ROUTE);
    assert!(answer.vertices[0].folded.as_ref().is_some_and(|it| it.changes > 50));
    assert_eq!(answer.named(), ["r-1 sent-otherwise"]);
}

#[test]
fn a_window_that_opens_at_a_passing_value_has_the_cause_of_its_last_change() {
    for (away, is_withdrawn_again) in (2..4).cartesian_product([false, true]) {
        let mut stage = mesh();
        let flap = |stage: &mut Stage| {
            stage.retract(0, ORIGIN);
            rounds(stage, away);
            let announcement = stage.put(0, ORIGIN);
            rounds(stage, 1);
            format!("r-0@{announcement}")
        };
        flap(&mut stage);
        let from = stage.now.plus_ms(1);
        rounds(&mut stage, 2);
        stage.settle();
        let last = flap(&mut stage);
        stage.wait(1);
        if is_withdrawn_again {
            stage.retract(0, ORIGIN);
            stage.flush(0);
            stage.put(0, ORIGIN);
            stage.flush(0);
            stage.close(10);
        }
        assert_eq!(why_since(&stage, ASKED, from).root_causes, [last]);
    }
}

#[test]
fn a_prefix_that_flaps_many_times_needs_no_search_of_its_offers() {
    let mut stage = mesh();
    let mut starts = vec![stage.now];
    for write in [Stage::retract, Stage::put].repeat(12) {
        write(&mut stage, 0, ORIGIN);
        stage.wait(1);
        starts.push(stage.now);
    }
    for from in [starts[0], starts[3]] {
        assert_eq!(causes(&why_since(&stage, ASKED, from))[0], ("r-0", Kind::Input, ORIGIN));
    }
}

#[test]
fn what_began_the_flaps_is_no_cause_if_it_was_undone_before_the_window() {
    // The longer bursts are cut.
    for (writes, is_gone) in [6, 80, 320].into_iter().cartesian_product([false, true]) {
        let mut stage = quiet(&LINE);
        flap_origin(&mut stage, 0..writes + usize::from(is_gone));
        let from = stage.now;
        let last = flap_origin(&mut stage, usize::from(is_gone)..4 + usize::from(is_gone));
        let answer = why_since(&stage, 3, from);
        assert_eq!(answer.root_causes, [last], "after {writes} writes");
        assert_eq!(answer.bursts.unwrap()[0].cut, writes > 6);
    }
}

#[test]
fn resets_that_were_mended_before_the_window_are_no_causes() {
    let mut stage = quiet(&LINE);
    stage.reset(2, 1);
    stage.reset(1, 0);
    stage.settle();
    stage.reopen(0, 1);
    stage.reopen(1, 2);
    stage.wait(1);
    let from = stage.now;
    let last = flap_origin(&mut stage, 0..2);
    assert_eq!(why_since(&stage, 3, from).root_causes, [last]);
}

#[test]
fn a_false_offer_in_a_window_is_caught_however_many_flaps_lie_around_it() {
    for (writes, later) in [(80, 8), (320, 8), (80, 160)] {
        let mut stage = quiet(&LINE);
        flap_origin(&mut stage, 0..writes);
        let from = stage.now;
        flap_origin(&mut stage, 0..4);
        let sent_at = stage.log(1, Entry::Flush);
        let tuple = stage.tuple(&format!("advert(r-1, {PREFIX}, 40, [r-1, r-0])"));
        let offer = Message { tuple, present: true, sent_at };
        stage.nodes[1].outgoing[2].as_mut().unwrap().1.push(offer);
        stage.wait(1);
        (0..later).for_each(|_| _ = flap_origin(&mut stage, 0..2));
        let answer = why_beside_a_liar(&stage, 2, from);
        assert_eq!(answer.named(), ["r-1 sent-otherwise"], "after {writes}: {:?}", answer.bursts);
    }
}

#[test]
fn a_lasting_change_among_hundreds_of_flaps_is_the_windows_cause() {
    let mut stage = quiet(&LINE);
    flap_origin(&mut stage, 0..300);
    let from = stage.now;
    flap_origin(&mut stage, 0..21);
    let drain = format!("r-1@{}", stage.put(1, "link(r-0, 50)"));
    flap_origin(&mut stage, 21..40);
    let answer = why_since(&stage, 3, from);
    let shown = &answer.bursts.as_ref().unwrap()[0];
    assert_eq!((&answer.root_causes[0], shown.cut, shown.changes), (&drain, true, 40));
}

#[test]
fn a_value_that_got_worse_hundreds_of_times_is_followed_back_to_its_first_change() {
    let mut stage = quiet(&LINE);
    for cost in 2..402 {
        stage.put(1, &format!("link(r-0, {cost})"));
        stage.settle();
        stage.wait(u64::from(cost % 20 == 1));
    }
    let shown = &burst(&stage, 2, ROUTE).bursts.unwrap()[0];
    assert_eq!((shown.cut, shown.changes), (false, 400));
}

#[test]
fn a_hunt_that_waits_for_a_reset_shows_one_way_to_the_withdrawal() {
    let mut stage = mesh();
    stage.put(0, "link(r-10, 1)");
    stage.put(10, "link(r-0, 1)");
    stage.put(1, "originate(0.0.0.0/0)");
    stage.wait(7);
    let from = stage.now;
    stage.deliver(0, 10);
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.nodes[0].outgoing[10] = None;
    stage.wait(5);
    stage.reset(10, 0);
    stage.wait(1);
    for asked in [ROUTE, "route(10.1.2.3)"] {
        let answer =
            since(&stage, Subject::Burst { node: id(ASKED), pattern: stage.pattern(asked) }, from);
        assert_eq!(causes(&answer), [("r-10", Kind::Reset, "reset(r-0)"), WITHDRAWAL]);
        let bursts = answer.bursts.as_ref().unwrap();
        assert_eq!((bursts.len(), &bursts[0].causes), (2, &answer.root_causes));
        assert_eq!(answer.digested, None);
    }
}

#[test]
fn a_liars_own_false_route_after_a_hunt_has_the_withdrawal_as_its_lead() {
    let mut stage = mesh();
    let support = [stage.held(ASKED, "advert(r-1, _)"), stage.held(ASKED, "link(r-1)")];
    let lie = |stage: &mut Stage| {
        let route = format!("route({PREFIX}, r-1, 2, [r-9, r-1, r-0])");
        let tick = stage.log(ASKED, Entry::Flush);
        stage.forge(ASKED, stage.derived(ASKED, "learn", &route, tick, &support));
        stage.wait(1);
    };
    lie(&mut stage);
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 12);
    lie(&mut stage);
    let answer = burst(&stage, ASKED, ROUTE);
    assert!(answer.names_a_liar() && answer.limits.is_empty(), "{answer:#?}");
    assert_eq!((causes(&answer), leads(&answer)), (vec![], vec![WITHDRAWAL]));
}

#[test]
fn a_lie_in_the_middle_of_a_folded_hunt_names_its_liar() {
    let mut stage = mesh();
    stage.retract(0, ORIGIN);
    rounds(&mut stage, 3);
    let honest = std::mem::replace(&mut stage.nodes[8].conduct, Conduct::Mute);
    rounds(&mut stage, 3);
    stage.nodes[8].conduct = honest;
    rounds(&mut stage, 12);
    assert!(burst(&stage, ASKED, ROUTE).names_a_liar(), "the liar is not named");
}

/// `r-6` logs the receive outside any batch, and obeys it.
#[test]
fn a_receive_without_a_batch_in_the_middle_of_a_folded_hunt_names_its_liar() {
    for is_made_up in [false, true] {
        let mut stage = mesh();
        let offer = stage.event(6, stage.held(6, &format!("advert(r-1, {PREFIX})")));
        let Cause::Receive { sent_at } = offer.cause else { panic!("{offer:?}") };
        stage.retract(0, ORIGIN);
        rounds(&mut stage, 4);
        let sent_at = if is_made_up { 1 << 20 } else { sent_at };
        stage.flush(6);
        for (tuple, present) in [(offer.tuple.clone(), true), (offer.tuple.key_only(), false)] {
            stage.receive(6, &Message { tuple, present, sent_at: sent_at + u64::from(!present) });
        }
        rounds(&mut stage, 10);
        let answer = burst(&stage, ASKED, ROUTE);
        assert!(answer.vertices[0].folded.is_some(), "{answer:#?}");
        assert_eq!(answer.named(), ["r-6 unbatched"]);
    }
}

/// `r-1` to `r-9` all have links to one another. The origin is behind `r-1`, and `r-10` far behind `r-2`.
pub fn mesh() -> Stage {
    let links = (1..=ASKED).tuple_combinations().map(|(one, other)| (one, other, 5));
    let mut stage = Stage::of(11, STANDARD, &links.chain([(0, 1, 1), (2, 10, 500)]).collect_vec());
    stage.put(0, ORIGIN);
    stage.wait(7);
    stage
}

fn why_beside_a_liar(stage: &Stage, node: usize, from: Time) -> Answer {
    let mut question =
        stage.question(Subject::Burst { node: id(node), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    stage.walk(question).1.answer
}

/// Withdraws at even turns and announces at odd ones, eight times a second. Gives the last write's id.
fn flap_origin(stage: &mut Stage, turns: Range<usize>) -> String {
    let mut last = 0;
    for turn in turns {
        last = [Stage::retract, Stage::put][turn % 2](stage, 0, ORIGIN);
        stage.settle();
        stage.wait(u64::from(turn % 8 == 7));
    }
    stage.wait(1);
    format!("r-0@{last}")
}

/// In each round, news goes one hop. They are more than a pause apart.
pub fn rounds(stage: &mut Stage, count: usize) {
    let nodes = 0..stage.nodes.len();
    for _ in 0..count {
        let due = nodes.clone().filter(|&node| stage.has_sends_due(node)).collect_vec();
        due.into_iter().for_each(|node| stage.flush(node));
        let links = nodes.clone().cartesian_product(nodes.clone());
        let links = links.filter(|&(from, to)| stage.nodes[from].outgoing[to].is_some());
        let links = links.collect_vec().into_iter();
        let batches = links.map(|(from, to)| (to, stage.batch(from, to))).collect_vec();
        stage.close(1_100);
        batches.iter().for_each(|(to, batch)| stage.accept(*to, batch));
    }
}

fn nodes(answer: &Answer) -> Vec<&str> {
    answer.vertices.iter().map(|vertex| &*vertex.node).sorted().dedup().collect()
}
