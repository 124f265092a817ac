//! Bursts, folded edges, leads and waits, and what a liar can do to them.

use inquest_check::answer::{Kind, Status, Vertex, WaitKind};
use inquest_check::{Answer, Question, Scope, Subject};
use inquest_log::Entry;
use inquest_rules::{Cause, Event};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

pub const LINE: [(usize, usize, u32); 4] = [(0, 1, 1), (1, 2, 1), (2, 3, 1), (3, 4, 1)];
/// `r-1` alone reaches the origin, and the others have many dead ways through one another.
pub const MESH: [(usize, usize, u32); 7] =
    [(0, 1, 1), (1, 2, 1), (1, 3, 3), (1, 4, 6), (2, 3, 1), (2, 4, 4), (3, 4, 1)];
pub const ORIGIN: &str = "originate(10.0.0.0/8)";

#[test]
fn a_hunt_is_folded_and_can_be_unfolded() {
    let mut stage = quiet(&MESH);
    withdraw_slowly(&mut stage);
    let answer = burst(&stage, 4, ROUTE);
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!(causes(&answer), [("r-0", Kind::Retract, ORIGIN)]);
    let [last] = answer.bursts.as_deref().unwrap() else { panic!("{answer:#?}") };
    let stable = format!("route({PREFIX}, r-3, 4, [r-4, r-3, r-2, r-1, r-0])");
    assert_eq!((last.before.as_ref(), &last.after), (Some(&stable), &None));
    let root = &answer.vertices[0];
    let folded = root.folded.as_ref().unwrap();
    assert_eq!((&last.last, root.trigger.as_ref()), (&root.id, Some(&last.first)));
    assert_eq!(folded.changes as u64 + 1, last.changes);
    for id in &folded.ids {
        let skipped = stage.why_event(4, id.split_once('@').unwrap().1.parse().unwrap());
        assert_eq!(causes(&skipped), causes(&answer));
    }
}

#[test]
fn a_fold_stops_at_a_pause_so_that_a_second_cause_is_not_hidden() {
    let mut stage = quiet(&MESH);
    stage.put(4, "link(r-3, 2)");
    stage.wait(2);
    withdraw_slowly(&mut stage);
    let answer = burst(&stage, 4, ROUTE);
    assert_eq!(answer.bursts.as_ref().unwrap().len(), 1);
    let both = [("r-0", Kind::Retract, ORIGIN), ("r-4", Kind::Input, "link(r-3, 2)")];
    assert_eq!(causes(&answer), both);
}

#[test]
fn a_route_that_came_and_went_is_gone_because_it_was_withdrawn() {
    let mut stage = Stage::new(&MESH);
    stage.put(0, ORIGIN);
    stage.settle();
    withdraw_slowly(&mut stage);
    assert_eq!(causes(&burst(&stage, 4, ROUTE)), [("r-0", Kind::Retract, ORIGIN)]);
}

/// The lookback ends less than a quiet time before the burst.
#[test]
fn a_burst_that_is_cut_is_checked_from_its_first_change() {
    let mut stage = Stage::converged(&[(0, 1, 8), (1, 2, 1)]);
    stage.wait(6);
    stage.put(1, "link(r-0, 9)");
    stage.wait(1);
    for write in [Stage::put, Stage::retract] {
        write(&mut stage, 2, ORIGIN);
        let batch = stage.tell(2, 1);
        stage.admit(1, &batch);
        stage.now = stage.now.plus_ms(1);
    }
    for cost in [7, 6, 5] {
        stage.wait(3);
        stage.put(1, &format!("link(r-0, {cost})"));
    }
    stage.wait(1);
    stage.lookback_ms = 11_500;
    let answer = burst(&stage, 1, ROUTE);
    assert!(answer.bursts.as_ref().unwrap()[0].cut);
    assert_eq!(answer.named(), ["r-1 bad-batch"]);
}

#[test]
fn a_window_lists_its_bursts_and_explains_the_longest_absence() {
    let mut stage = quiet(&LINE);
    let from = stage.now;
    for (node, input, seconds) in [(1, "link(r-0, 1)", 12), (0, ORIGIN, 6)] {
        stage.retract(node, input);
        stage.wait(seconds);
        stage.put(node, input);
        stage.wait(6);
    }
    let question = stage.question(Subject::Burst { node: id(3), pattern: stage.pattern(ROUTE) });
    let answer =
        stage.walk(Question { scope: Scope { from, ..question.scope }, ..question }).1.answer;
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!(causes(&answer), [("r-0", Kind::Input, ORIGIN)]);
    let bursts = answer.bursts.as_ref().unwrap();
    let told = bursts.iter().map(|it| (it.after.is_some(), named(&answer, &it.causes)));
    let (back, cut) = (causes(&answer), vec![("r-1", Kind::Retract, "link(r-0, 1)")]);
    assert_eq!(Vec::from_iter(told), [(true, back), (false, vec![]), (true, vec![]), (false, cut)]);
}

#[test]
fn a_key_that_is_never_quiet_is_still_answered() {
    let mut stage = quiet(&LINE);
    for cost in 2..42 {
        stage.put(1, &format!("link(r-0, {cost})"));
        stage.wait(2);
    }
    let answer = burst(&stage, 3, ROUTE);
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!(causes(&answer), [("r-1", Kind::Input, "link(r-0, 41)")]);
    let last = &answer.bursts.unwrap()[0];
    assert_eq!((last.cut, last.changes), (true, 30));
}

#[test]
fn behind_a_false_step_the_lead_is_what_its_sender_told_it_and_not_what_it_cites() {
    let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (2, 4, 9)]);
    stage.put(4, "originate(11.0.0.0/8)");
    stage.settle();
    let framed = stage.held(2, "advert(r-4, 11.0.0.0/8)");
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    stage.accept(1, &withdrawal);
    let withdrawal = stage.tell(1, 2);
    stage.accept(2, &withdrawal);
    stage.log(2, Entry::Flush);
    let sent = format!("advert(to r-3, {PREFIX}, 2, [r-2, r-1, r-0])");
    stage.forge(2, stage.derived(2, "export", &sent, framed, &[]));
    stage.deliver(2, 3);
    stage.close(1_000);

    let answer = burst(&stage, 3, ROUTE);
    assert_eq!(answer.vertex(2, Kind::Send).status, Status::Faulty);
    assert_eq!((causes(&answer), leads(&answer)), (vec![], vec![("r-0", Kind::Retract, ORIGIN)]));
    assert_eq!(answer.vertex(0, Kind::Retract).status, Status::Unverified);
    assert_eq!(
        answer.vertex(1, Kind::Send).behind.as_ref(),
        Some(&answer.vertex(2, Kind::Send).id)
    );

    // A lead whose log cannot be had is a gap, and leaves the digest as it is. The notes still have it.
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(0)).then_some(reply));
    let without = burst(&stage, 3, ROUTE);
    assert_eq!((leads(&without), &without.digest), (leads(&answer), &answer.digest));
    assert!(!without.complete);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(1)).then_some(reply));
    assert!(burst(&stage, 3, ROUTE).missing.iter().any(|gap| gap.node == "r-1"));
}

#[test]
fn a_withdrawal_that_a_liar_ignores_is_a_lead_and_what_it_keeps_offering_is_tainted() {
    let mut stage = quiet(&LINE);
    stage.put(0, "originate(11.0.0.0/8)");
    stage.wait(1);
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    stage.admit(1, &withdrawal);
    stage.forge_receive(1, &withdrawal.messages[0]);
    stage.close(1_000);
    let answer = burst(&stage, 3, ROUTE);
    assert_eq!(answer.named(), ["r-1 inconsistent"]);
    assert_eq!(leads(&answer), [("r-0", Kind::Retract, ORIGIN)]);

    let effects = stage.ask(Subject::Effects { node: id(1), pattern: None });
    assert_eq!(tainted_routes(&effects), ["r-2", "r-3", "r-4"]);
}

#[test]
fn what_a_liar_signed_and_did_not_log_is_tainted() {
    let mut stage = quiet(&LINE);
    stage.put(2, "link(r-1, 5)");
    stage.flush(2);
    let cheaper = stage.tuple(&format!("advert(r-2, {PREFIX}, 0, [r-2, r-1, r-0])"));
    stage.nodes[2].outgoing[3].as_mut().unwrap().1[0].tuple = cheaper;
    stage.wait(1);
    let effects = stage.ask(Subject::Effects { node: id(2), pattern: None });
    assert!(effects.names_a_liar() && effects.faults.iter().all(|fault| fault.node == "r-2"));
    assert_eq!(tainted_routes(&effects), ["r-3", "r-4"]);
}

#[test]
fn a_withdrawal_out_of_nothing_has_no_lead() {
    let mut stage = quiet(&LINE);
    let route = stage.held(2, ROUTE);
    stage.log(2, Entry::Flush);
    let sent = format!("advert(to r-3, {PREFIX}, 2, [r-2, r-1, r-0])");
    stage.forge(2, stage.derived(2, "export", &sent, route, &[]));
    stage.deliver(2, 3);
    stage.close(1_000);
    let answer = burst(&stage, 3, ROUTE);
    assert!(answer.names_a_liar());
    assert_eq!((causes(&answer), leads(&answer)), (vec![], vec![]));
}

#[test]
fn what_a_false_withdrawal_removed_is_tainted() {
    let mut stage = quiet(&LINE);
    let (from, route) = (stage.now, stage.held(2, ROUTE));
    stage.log(2, Entry::Flush);
    let sent = format!("advert(to r-3, {PREFIX}, 2, [r-2, r-1, r-0])");
    stage.forge(2, stage.derived(2, "export", &sent, route, &[]));
    stage.wait(2);
    let mut question = stage.question(Subject::Effects { node: id(2), pattern: None });
    question.scope.from = from;
    assert_eq!(tainted_routes(&stage.walk(question).1.answer), ["r-3", "r-4"]);
}

#[test]
fn a_lead_is_found_behind_two_logs_that_nobody_serves() {
    let mut stage = quiet(&LINE);
    stage.retract(0, ORIGIN);
    stage.wait(1);
    let is_served = |node| node != id(3) && node != id(2);
    stage.meddle =
        Box::new(move |_, request, reply| is_served(request.head.signer).then_some(reply));
    let answer = burst(&stage, 4, ROUTE);
    assert!(!answer.complete && answer.faults.is_empty());
    assert_eq!((causes(&answer), leads(&answer)), (vec![], vec![("r-0", Kind::Retract, ORIGIN)]));
}

/// The liar's false changes would join the two bursts, and make the old cause look recent.
#[test]
fn false_changes_do_not_tie_an_old_cause_to_a_new_burst() {
    let mut stage = quiet(&LINE);
    stage.put(1, "link(r-0, 5)");
    stage.wait(4);
    let support = [stage.held(4, "advert(r-3, _)"), stage.held(4, "link(r-3)")];
    let text = format!("route({PREFIX}, r-3, 99, [r-4, r-3, r-2, r-1, r-0])");
    stage.log(4, Entry::Flush);
    stage.forge(4, stage.derived(4, "learn", &text, support[0], &support));
    stage.wait(4);
    stage.put(4, "link(r-3, 2)");
    stage.wait(1);
    let answer = burst(&stage, 4, ROUTE);
    assert!(answer.names_a_liar());
    assert!(causes(&answer).iter().all(|(node, ..)| *node == "r-4"), "{answer:#?}");
}

#[test]
fn a_withdrawal_that_could_not_be_delivered_is_found_behind_the_reset() {
    let mut stage = quiet(&LINE);
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.close(1_000);
    stage.reset(1, 0);
    let withdrawal = stage.tell(1, 2);
    stage.accept(2, &withdrawal);
    stage.close(1_000);
    let (reset, withdrawal) = (("r-1", Kind::Reset, "reset(r-0)"), ("r-0", Kind::Retract, ORIGIN));

    let soon = burst(&stage, 2, ROUTE);
    assert_eq!((causes(&soon), leads(&soon)), (vec![reset, withdrawal], vec![]));
    assert!(soon.is_clean(), "{soon:#?}");

    stage.nodes[0].outgoing[1] = None;
    stage.wait(10);
    assert_eq!(causes(&burst(&stage, 2, ROUTE)), [reset, withdrawal]);
}

#[test]
fn withdrawals_are_found_behind_resets_in_a_row_whose_links_came_back() {
    let mut stage = Stage::of(40, inquest_rules::STANDARD, &LINE);
    stage.put(0, ORIGIN);
    stage.wait(7);
    stage.retract(0, ORIGIN);
    for node in [0, 1] {
        stage.flush(node);
        stage.nodes[node].outgoing[node + 1] = None;
        stage.close(1_000);
        stage.reset(node + 1, node);
    }
    stage.settle();
    stage.close(1_000);
    [0, 1].into_iter().for_each(|node| stage.reopen(node, node + 1));
    stage.wait(12);

    let resets = [("r-2", Kind::Reset, "reset(r-1)"), ("r-1", Kind::Reset, "reset(r-0)")];
    let all = [resets[0], resets[1], ("r-0", Kind::Retract, ORIGIN)];
    // The resets ended the route, and no longer keep it away.
    for (answer, all) in [(burst(&stage, 3, ROUTE), &all[..]), (stage.why_not(3, ROUTE), &all[2..])]
    {
        assert_eq!(causes(&answer), all);
        assert!(answer.is_clean(), "{answer:#?}");
    }
}

#[test]
fn a_value_that_rests_on_something_withdrawn_says_where_the_news_is() {
    let mut stage = quiet(&LINE);
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    stage.accept(1, &withdrawal);
    stage.flush(1);
    stage.close(200);
    let answer = burst(&stage, 4, ROUTE);
    assert!(answer.is_clean(), "{answer:#?}");
    let [news] = &answer.in_flight[..] else { panic!("{answer:#?}") };
    assert_eq!((&*news.from, &*news.to), ("r-1", "r-2"));
    assert!(answer.vertex(1, Kind::InFlight).withdrawal);
}

#[test]
fn news_that_a_second_liar_hides_is_not_shown_as_on_its_way() {
    let mut stage = quiet(&LINE);
    // r-2 ignores a change to its link, so the check of what it holds ends there.
    let tuple = stage.tuple("link(r-1, 5)");
    stage.forge(2, Event { tuple, present: true, cause: Cause::Input });
    stage.retract(0, ORIGIN);
    let withdrawal = stage.tell(0, 1);
    stage.accept_unindexed(1, &withdrawal);
    stage.close(200);
    let answer = burst(&stage, 2, ROUTE);
    assert!(answer.named().contains(&"r-1 unindexed".into()), "{answer:#?}");
    assert_eq!(answer.vertex(0, Kind::InFlight).status, Status::Unverified);
}

#[test]
fn a_sender_cannot_pass_off_the_time_before_it_signed_as_time_in_flight() {
    let mut stage = Stage::new(&LINE);
    stage.put(0, ORIGIN);
    stage.flush(0);
    stage.close(3_000);
    let offer = stage.batch(0, 1);
    stage.close(700);
    stage.accept(1, &offer);
    stage.wait(1);
    let answer = stage.ask(Subject::WhyLate { node: id(4), pattern: stage.pattern(ROUTE) });
    assert!(answer.is_clean(), "{answer:#?}");
    let waits = answer.waits.as_ref().unwrap().iter().take(2);
    let waits = waits.map(|it| (&*it.node, it.peer.as_deref(), it.kind, it.ms, it.self_reported));
    let unsent = ("r-0", Some("r-1"), WaitKind::Unsent, 3_001, false);
    assert_eq!(
        Vec::from_iter(waits),
        [unsent, ("r-1", Some("r-0"), WaitKind::InFlight, 701, false)]
    );
}

#[test]
fn a_sender_is_not_blamed_for_a_receiver_that_stood_still() {
    let mut stage = Stage::new(&LINE);
    stage.put(0, ORIGIN);
    stage.flush(0);
    for _ in 0..4 {
        stage.now = stage.now.plus_ms(1_000);
        stage.close_block(0, stage.now);
    }
    stage.close(0);
    assert_longest_wait_is_the_receivers(stage);
}

#[test]
fn a_sender_is_not_blamed_for_a_receiver_that_is_behind_with_its_batches() {
    let mut stage = Stage::new(&LINE);
    stage.put(0, "originate(11.0.0.0/8)");
    let overdue = stage.tell(0, 1);
    stage.put(0, ORIGIN);
    stage.flush(0);
    (0..4).for_each(|_| stage.close(1_000));
    stage.accept(1, &overdue);
    assert_longest_wait_is_the_receivers(stage);
}

#[test]
fn a_change_that_a_paused_node_dated_back_waited_until_the_node_woke() {
    // In the first case it passed the route on before the pause.
    for (sent_ms, flushed, seconds) in
        [(0, true, None), (0, false, Some(7)), (2_500, false, Some(7))]
    {
        // In later formats, a node dates a message by when it took it.
        let mut stage =
            Stage::in_format(inquest_roster::Format::Second, 5, inquest_rules::STANDARD, &LINE);
        stage.now = stage.now.plus_ms(sent_ms);
        stage.put(0, ORIGIN);
        let offer = stage.tell(0, 1);
        stage.accept(1, &offer);
        stage.now = stage.now.plus_ms(1);
        if flushed {
            stage.flush(1);
        }
        stage.now = stage.now.plus_ms(7_000);
        stage.flush(1);
        stage.close(1);
        stage.wait(1);
        let answer = stage.ask(Subject::WhyLate { node: id(1), pattern: stage.pattern(ROUTE) });
        assert!(answer.is_clean(), "{answer:#?}");
        let waits = answer.waits.unwrap();
        let long = waits.iter().find(|wait| wait.ms >= 1_000);
        assert_eq!(long.map(|it| (&*it.node, it.ms / 1_000)), seconds.map(|it| ("r-1", it)));
    }
}

/// `r-0` only now signs the offer that it has owed `r-1` for 4 s.
fn assert_longest_wait_is_the_receivers(mut stage: Stage) {
    let offer = stage.batch(0, 1);
    stage.accept(1, &offer);
    stage.wait(1);
    let answer = stage.ask(Subject::WhyLate { node: id(1), pattern: stage.pattern(ROUTE) });
    assert!(answer.is_clean(), "{answer:#?}");
    let wait = &answer.waits.unwrap()[0];
    assert_eq!((&*wait.node, wait.kind, wait.ms / 1_000), ("r-1", WaitKind::InFlight, 4));
}

#[test]
fn a_message_behind_a_large_step_is_queued_and_the_step_is_named() {
    let mut stage = Stage::new(&LINE);
    for prefix in 0..6_000 {
        stage.put(2, &format!("originate(20.{}.{}.0/24)", prefix / 256, prefix % 256));
    }
    stage.flush(2);
    stage.deliver(2, 1);
    stage.close(1_000);
    stage.put(0, ORIGIN);
    let offer = stage.tell(0, 1);
    stage.retract(1, "link(r-2, 1)");
    stage.put(1, "link(r-2, 2)");
    stage.close(100);
    stage.accept(1, &offer);
    stage.close(1_000);
    let answer = stage.ask(Subject::WhyLate { node: id(1), pattern: stage.pattern(ROUTE) });
    let wait = &answer.waits.unwrap()[0];
    assert_eq!((&*wait.node, wait.kind, wait.self_reported), ("r-1", WaitKind::Queued, true));
    assert!(wait.work.as_ref().unwrap().tuple.starts_with("link(r-2"), "{wait:?}");
}

/// The prefix has been everywhere for longer than the quiet time between bursts.
pub fn quiet(links: &[(usize, usize, u32)]) -> Stage {
    let mut stage = Stage::converged(links);
    stage.wait(6);
    stage
}

/// `r-4` hears of the withdrawal from its best peer first, and so tries each of the others.
pub fn withdraw_slowly(stage: &mut Stage) {
    stage.retract(0, ORIGIN);
    for (from, to) in [(0, 1), (1, 2), (2, 3), (3, 4), (1, 3), (3, 4), (2, 4), (1, 4)] {
        let batch = stage.tell(from, to);
        stage.now = stage.now.plus_ms(10);
        stage.accept(to, &batch);
    }
    stage.wait(1);
}

pub fn burst(stage: &Stage, node: usize, text: &str) -> Answer {
    stage.ask(Subject::Burst { node: id(node), pattern: stage.pattern(text) })
}

/// The nodes whose routes are tainted. All of those must be for the prefix.
fn tainted_routes(answer: &Answer) -> Vec<&str> {
    let tainted = named(answer, answer.tainted.as_ref().unwrap());
    assert!(tainted.iter().all(|(.., tuple)| tuple.contains(PREFIX)), "{tainted:?}");
    tainted.iter().filter(|(.., tuple)| tuple.starts_with("route")).map(|it| it.0).collect()
}

pub type Named<'a> = Vec<(&'a str, Kind, &'a str)>;

pub fn causes(answer: &Answer) -> Named<'_> {
    named(answer, &answer.root_causes)
}

pub fn leads(answer: &Answer) -> Named<'_> {
    named(answer, answer.leads.as_ref().unwrap())
}

pub fn named<'a>(answer: &'a Answer, ids: &[String]) -> Named<'a> {
    let vertex = |id: &String| answer.vertices.iter().find(|vertex| vertex.id == *id).unwrap();
    ids.iter().map(vertex).map(|it: &Vertex| (&*it.node, it.kind, &*it.tuple)).collect()
}

#[test]
fn a_retraction_that_is_logged_twice_is_explained_by_the_first() {
    for pause in [0, 2, 8] {
        let mut stage = quiet(&LINE);
        let real = format!("r-0@{}", stage.retract(0, ORIGIN));
        stage.wait(pause);
        let tuple = stage.tuple(ORIGIN).key_only();
        stage.forge(0, Event { tuple, present: false, cause: Cause::Input });
        stage.wait(1);
        for answer in [burst(&stage, 0, ORIGIN), stage.why(0, ORIGIN), burst(&stage, 2, ROUTE)] {
            assert_eq!(answer.root_causes, [&*real], "after {pause} s");
        }
        assert_eq!(stage.why_not(2, ROUTE).root_causes, [real], "after {pause} s");
    }
}

/// `r-1` cites an offer of another prefix, which `r-2` then withdraws.
#[test]
fn what_a_false_step_cites_gives_no_lead() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
    stage.put(2, "originate(11.0.0.0/8)");
    stage.wait(7);
    let (offer, link) = (stage.held(1, "advert(r-2)"), stage.held(1, "link(r-0)"));
    let text = format!("route({PREFIX}, r-0, 1, [r-1, r-0])");
    stage.forge(1, stage.derived(1, "learn", &text, offer, &[offer, link]));
    stage.wait(1);
    stage.retract(2, "originate(11.0.0.0/8)");
    stage.wait(2);
    let answer = stage.ask(Subject::Burst { node: id(1), pattern: stage.pattern(ROUTE) });
    assert!(answer.names_a_liar());
    assert!(!answer.leads.iter().flatten().any(|lead| lead.starts_with("r-2@")), "{answer:#?}");
}

#[test]
fn the_loss_of_the_longest_match_is_explained_although_a_shorter_one_flaps_later() {
    let (mut stage, longer) = (quiet(&LINE), "originate(10.4.0.0/16)");
    stage.put(4, longer);
    stage.wait(6);
    let from = stage.now;
    stage.retract(4, longer);
    stage.wait(6);
    stage.put(2, "link(r-1, 5)");
    stage.wait(1);
    let pattern = stage.pattern("route(10.4.1.1)");
    let mut question = stage.question(Subject::Burst { node: id(2), pattern });
    question.scope.from = from;
    let answer = stage.walk(question).1.answer;
    let [_, lost] = &answer.bursts.as_ref().unwrap()[..] else { panic!("{answer:#?}") };
    assert_eq!(lost.causes, [&*answer.vertex(4, Kind::Retract).id]);
}

/// `r-1` gives its route a false trigger, and keeps it after a reset has taken the offer away.
#[test]
fn nothing_is_verified_behind_a_reset_that_is_only_a_lead() {
    let mut stage = Stage::new(&[(0, 1, 6), (0, 2, 1), (1, 2, 9)]);
    stage.put(0, ORIGIN);
    let batch = stage.tell(0, 1);
    stage.admit(1, &batch);
    let support = [stage.forge_receive(1, &batch.messages[0]), stage.held(1, "link(r-0)")];
    let route = format!("route({PREFIX}, r-0, 6, [r-1, r-0])");
    stage.forge(1, stage.derived(1, "learn", &route, support[1], &support));
    stage.wait(1);
    stage.retract(0, ORIGIN);
    stage.flush(0);
    stage.nodes[0].outgoing[1] = None;
    stage.retract(0, "link(r-1, 6)");
    stage.retract(1, "link(r-0, 6)");
    stage.nodes[1].conduct = crate::stage::Conduct::Deaf;
    stage.wait(1);
    stage.close(1_000);
    stage.reset(1, 0);
    stage.close(0);
    let answer = stage.why_not(1, &format!("advert(r-0, {PREFIX})"));
    assert_eq!(leads(&answer), [("r-1", Kind::Reset, "reset(r-0)")]);
    let behind = answer.vertices.iter().filter(|it| it.behind.is_some());
    assert_eq!(behind.map(|it| it.status).collect::<Vec<_>>(), [Status::Unverified]);
}

/// The cut at `r-2` is undone, so it is no root cause. It is a lead, since `r-5` ignores what came of it.
#[test]
fn an_untaken_send_is_not_verified_if_the_trail_of_the_burst_ends_at_a_lead() {
    let links = [(4, 3, 3), (3, 2, 5), (2, 0, 3), (0, 1, 5), (0, 5, 5), (1, 5, 7)];
    let mut stage = Stage::of(6, inquest_rules::STANDARD, &links);
    stage.put(4, ORIGIN);
    stage.wait(1);
    stage.retract(2, "link(r-3, 5)");
    for (from, to) in [(2, 0), (0, 5)] {
        let withdrawal = stage.tell(from, to);
        stage.accept(to, &withdrawal);
    }
    stage.nodes[5].conduct = crate::stage::Conduct::Deaf;
    stage.now = stage.now.plus_ms(1);
    stage.deliver(0, 1);
    let withdrawal = stage.tell(1, 5);
    stage.accept(5, &withdrawal);
    stage.settle();
    stage.close(100);
    stage.put(2, "link(r-3, 4)");
    stage.wait(5);
    let answer = burst(&stage, 5, ROUTE);
    assert_eq!(leads(&answer), [("r-2", Kind::Retract, "link(r-3, 5)")]);
    let untaken = answer.vertices.iter().filter(|it| it.note.is_some());
    assert_eq!(untaken.map(|it| it.status).collect::<Vec<_>>(), [Status::Unverified]);
}

/// `r-2` is correct, and passes the false cost on. What `r-4` holds rests on true offers alone.
#[test]
fn a_false_value_in_flight_names_the_liar_upstream_of_its_sender() {
    for is_logged in [true, false] {
        let mut stage = quiet(&[(0, 1, 5), (1, 2, 1), (0, 3, 4), (2, 3, 1), (3, 4, 1)]);
        let support = [stage.held(1, ROUTE), stage.held(1, "link(r-2)")];
        let sent_at = stage.log(1, Entry::Flush);
        let cheap = format!("advert(to r-2, {PREFIX}, 0, [r-1, r-0])");
        if is_logged {
            stage.forge(1, stage.derived(1, "export", &cheap, support[0], &support));
        } else {
            let tuple = stage.tuple(&cheap).mirrored(id(1));
            let message = inquest_log::Message { tuple, present: true, sent_at };
            stage.nodes[1].outgoing[2].as_mut().unwrap().1.push(message);
        }
        stage.deliver(1, 2);
        let offer = stage.tell(2, 3);
        stage.accept(3, &offer);
        stage.flush(3);
        stage.close(200);
        let (node, pattern) = (id(4), stage.pattern(&format!("route({PREFIX}, r-3, 5)")));
        for answer in [burst(&stage, 4, ROUTE), stage.ask(Subject::WhyStill { node, pattern })] {
            assert!(answer.vertex(3, Kind::InFlight).tuple.contains(", 2, [r-3, r-2, r-1, r-0]"));
            assert!(answer.complete && answer.names_a_liar(), "{answer:#?}");
            assert!(answer.faults.iter().all(|fault| fault.node == "r-1"));
            let offer = answer.vertices.iter().find(|vertex| vertex.tuple == cheap);
            assert_eq!(offer.map(|offer| offer.status), Some(Status::Faulty));
        }
    }
}

/// The send is a condition, and on no trail.
#[test]
fn a_send_with_news_in_flight_is_shown_with_its_causes() {
    let mut stage = quiet(&LINE);
    stage.put(2, "link(r-1, 4)");
    stage.put(1, "link(r-0, 4)");
    stage.flush(1);
    stage.close(200);
    let answer = burst(&stage, 2, ROUTE);
    let (send, news) = (answer.vertex(1, Kind::Send), answer.vertex(1, Kind::InFlight));
    assert!(answer.is_clean() && send.causes.contains(&news.id), "{answer:#?}");
    assert!(send.causes.contains(&answer.vertex(1, Kind::Appear).id));
}

#[test]
fn only_a_fallback_that_still_stands_is_shown_with_its_path() {
    let mut stage = quiet(&[(0, 1, 1), (0, 2, 1), (2, 1, 5), (1, 3, 1)]);
    stage.put(0, &format!("deny(r-1, {PREFIX})"));
    stage.wait(2);
    let standing = burst(&stage, 3, ROUTE);
    assert!(standing.is_clean() && standing.vertices.iter().all(|it| it.folded_causes.is_empty()));
    let fallback = standing.vertex(1, Kind::Replace);
    assert_eq!(standing.vertex(2, Kind::Appear).status, Status::Verified);

    stage.retract(0, &format!("deny(r-1, {PREFIX})"));
    stage.wait(2);
    let passing = burst(&stage, 3, ROUTE);
    assert!(passing.is_clean() && passing.vertices.iter().all(|it| it.node != "r-2"));
    let folded = passing.vertices.iter().find(|it| it.id == fallback.id).unwrap();
    assert_eq!([&folded.causes[..], &folded.folded_causes].concat(), fallback.causes);
    let unfolded = stage.why_event(1, folded.id.split_once('@').unwrap().1.parse().unwrap());
    assert_eq!(unfolded.vertices[0].causes, fallback.causes);
}
