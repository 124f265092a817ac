//! A liar that holds a false step back, or misdates it, does not hide the news that it had.

use inquest_check::answer::Kind;
use inquest_check::{Answer, Subject};
use inquest_log::Entry;
use itertools::Itertools;

use crate::bursts::{ORIGIN, burst, leads, quiet};
use crate::stage::{PREFIX, ROUTE, Stage, id};

const LINE: [(usize, usize, u32); 4] = [(0, 1, 1), (1, 2, 1), (2, 3, 1), (2, 4, 9)];

/// `r-2` hears of a withdrawal, and logs a false offer or withdrawal for `r-3`. It holds that back
/// for `ms`, and meanwhile `r-4` tells it of another route at each of `news_ms`.
fn held_back(is_offer: bool, ms: u64, news_ms: &[u64]) -> Answer {
    let mut stage = line();
    withdraw(&mut stage, 2);
    send_falsely(&mut stage, 2, is_offer);
    deliver_after(&mut stage, 2, ms, news_ms);
    ask(stage)
}

fn line() -> Stage {
    quiet(&LINE)
}

/// The withdrawal gets as far as `to`, which does not pass it on.
fn withdraw(stage: &mut Stage, to: usize) {
    stage.retract(0, ORIGIN);
    for from in 0..to {
        let withdrawal = stage.tell(from, from + 1);
        stage.accept(from + 1, &withdrawal);
    }
}

fn offer_falsely(stage: &mut Stage, liar: usize) {
    send_falsely(stage, liar, true);
}

/// Logs a send to the next node of the line that its trigger does not give.
fn send_falsely(stage: &mut Stage, liar: usize, is_offer: bool) {
    let link = stage.held(liar, &format!("link(r-{})", liar - 1));
    let path: Vec<_> = (0..=liar).rev().map(|node| format!("r-{node}")).collect();
    let sent = format!("advert(to r-{}, {PREFIX}, 0, [{}])", liar + 1, path.join(", "));
    stage.log(liar, Entry::Flush);
    let support = Vec::from_iter(is_offer.then_some(link));
    stage.forge(liar, stage.derived(liar, "export", &sent, link, &support));
}

fn lie_unprompted(stage: &mut Stage, to: usize, cost: u32) {
    let link = stage.held(4, &format!("link(r-{to})"));
    let sent = format!("advert(to r-{to}, {PREFIX}, {cost}, [r-4])");
    stage.open(4, to);
    stage.log(4, Entry::Flush);
    stage.forge(4, stage.derived(4, "export", &sent, link, &[link]));
    stage.deliver(4, to);
}

/// `r-4` gives or drops the prefix, and tells `r-2`.
fn chatter(stage: &mut Stage) {
    let is_given = !stage.nodes[4].engine.select(&stage.pattern(ORIGIN)).is_empty();
    let write = if is_given { Stage::retract } else { Stage::put };
    stage.deliver(2, 4);
    write(stage, 4, ORIGIN);
    let news = stage.tell(4, 2);
    stage.admit(2, &news);
}

fn deliver_after(stage: &mut Stage, liar: usize, ms: u64, news_ms: &[u64]) {
    let start = stage.now;
    for &after in news_ms {
        stage.close(start.plus_ms(after).ms_since(stage.now));
        chatter(stage);
    }
    stage.close(start.plus_ms(ms).ms_since(stage.now));
    stage.deliver(liar, liar + 1);
}

fn ask(mut stage: Stage) -> Answer {
    stage.close(1_000);
    burst(&stage, 3, ROUTE)
}

#[track_caller]
fn assert_leads_to_the_withdrawal(answer: &Answer) {
    assert!(answer.complete && answer.names_a_liar(), "{:#?}", answer.missing);
    let leads = leads(answer);
    assert!(leads.contains(&("r-0", Kind::Retract, ORIGIN)), "the lead is hidden: {leads:?}");
}

#[test]
fn later_news_and_silence_do_not_hide_the_lead() {
    let chatter = [300, 900, 1_500, 2_100, 2_700];
    let cases: [(u64, &[u64]); 4] =
        [(2_300, &[2_200]), (3_000, &chatter), (4_000, &[1_500, 3_500]), (8_000, &[])];
    for (is_offer, (ms, news_ms)) in [true, false].into_iter().cartesian_product(cases) {
        let answer = held_back(is_offer, ms, news_ms);
        assert_leads_to_the_withdrawal(&answer);
        assert_eq!(leads(&answer).iter().any(|lead| lead.0 == "r-4"), !news_ms.is_empty());
    }
}

#[test]
fn a_later_try_does_not_go_back_through_a_liars_news_again() {
    let [few, many] = [20, 200].map(|news| {
        let mut stage = line();
        withdraw(&mut stage, 2);
        stage.close(1_000);
        (0..news).for_each(|_| chatter(&mut stage));
        stage.close(700_000);
        offer_falsely(&mut stage, 2);
        stage.deliver(2, 3);
        stage.close(1_000);
        let subject = Subject::Burst { node: id(3), pattern: stage.pattern(ROUTE) };
        let (mut walk, first) = stage.walk(stage.question(subject));
        let before = walk.work();
        let again = walk.conclude().unwrap().answer;
        assert_leads_to_the_withdrawal(&again);
        assert_eq!((again.digest, again.leads), (first.answer.digest, first.answer.leads));
        walk.work() - before
    });
    assert!(many < few + 180, "{few} {many}");
}

#[test]
fn news_on_both_sides_of_the_step_does_not_hide_the_lead() {
    for (ms, news_ms) in [(400, &[300][..]), (3_000, &[300, 900, 1_500, 2_100, 2_700])] {
        let mut stage = line();
        chatter(&mut stage);
        stage.close(500);
        withdraw(&mut stage, 1);
        stage.close(10);
        let withdrawal = stage.tell(1, 2);
        stage.accept(2, &withdrawal);
        offer_falsely(&mut stage, 2);
        deliver_after(&mut stage, 2, ms, news_ms);
        assert_leads_to_the_withdrawal(&ask(stage));
    }
}

#[test]
fn a_step_that_is_dated_before_the_news_does_not_hide_it() {
    let mut stage = line();
    offer_falsely(&mut stage, 2);
    stage.close(2_000);
    withdraw(&mut stage, 2);
    deliver_after(&mut stage, 2, 5_500, &[]);
    assert_leads_to_the_withdrawal(&ask(stage));
}

#[test]
fn a_liar_that_holds_its_step_back_from_another_does_not_hide_the_lead() {
    for (ms, news_ms) in [(8_000, &[][..]), (3_000, &[2_500])] {
        let mut stage = line();
        withdraw(&mut stage, 1);
        offer_falsely(&mut stage, 1);
        deliver_after(&mut stage, 1, ms, news_ms);
        stage.close(1);
        offer_falsely(&mut stage, 2);
        stage.deliver(2, 3);
        assert_leads_to_the_withdrawal(&ask(stage));
    }
}

/// `r-4` lies for no reason, just before the withdrawal reaches `r-2` and again after it.
#[test]
fn news_that_ends_at_another_liar_does_not_hide_the_rest() {
    for ms in [100, 3_000] {
        let mut stage = line();
        lie_unprompted(&mut stage, 2, 0);
        stage.close(100);
        withdraw(&mut stage, 2);
        stage.close(ms);
        lie_unprompted(&mut stage, 2, 1);
        offer_falsely(&mut stage, 2);
        stage.deliver(2, 3);
        assert_leads_to_the_withdrawal(&ask(stage));
    }
}

/// `r-1` passes on the withdrawal, and later a lie of `r-4`, which does not hear it.
#[test]
fn a_senders_later_news_from_a_liar_does_not_hide_the_lead() {
    for ms in [2_500, 5_500] {
        let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (1, 4, 9)]);
        stage.reset(4, 1);
        stage.nodes[1].outgoing[4] = None;
        stage.wait(6);
        withdraw(&mut stage, 2);
        stage.close(ms);
        lie_unprompted(&mut stage, 1, 0);
        let news = stage.tell(1, 2);
        stage.admit(2, &news);
        offer_falsely(&mut stage, 2);
        stage.deliver(2, 3);
        assert_leads_to_the_withdrawal(&ask(stage));
    }
}

#[test]
fn minutes_of_news_leave_the_answer_complete() {
    let news_ms: Vec<_> = (1..=150).map(|second| second * 1_100).collect();
    assert_leads_to_the_withdrawal(&held_back(true, 166_000, &news_ms));
}

#[test]
fn a_step_that_was_held_back_for_too_long_to_search_has_its_lead_and_a_gap() {
    assert_leads_to_the_withdrawal(&held_back(true, 1_000_000, &[]));
    let answer = held_back(true, 1_100_000, &[]);
    assert!(matches!(&answer.missing[..], [gap] if gap.node == "r-2"), "{:#?}", answer.missing);
    assert!(leads(&answer).contains(&("r-0", Kind::Retract, ORIGIN)));
}

#[test]
fn a_step_that_is_dated_late_does_not_hide_the_lead() {
    for (ms, has_news) in [(2_000, true), (8_000, false), (8_000, true), (500_000, true)] {
        let mut stage = line();
        withdraw(&mut stage, 2);
        stage.close(ms);
        if has_news {
            chatter(&mut stage);
        }
        offer_falsely(&mut stage, 2);
        stage.deliver(2, 3);
        assert_leads_to_the_withdrawal(&ask(stage));
    }
}

/// `r-2` keeps a withdrawal back for 700 s. Then other news changes its route, and it lies.
fn lie_after_old_and_recent_news(mut stage: Stage) -> Answer {
    withdraw(&mut stage, 2);
    stage.close(700_000);
    stage.reopen(4, 2);
    chatter(&mut stage);
    stage.close(100);
    offer_falsely(&mut stage, 2);
    stage.deliver(2, 3);
    ask(stage)
}

fn has_unfinished_search(answer: &Answer) -> bool {
    answer.limits.iter().any(|limit| limit.contains("did not cover the whole lookback"))
}

#[test]
fn old_news_behind_recent_news_is_a_lead() {
    let answer = lie_after_old_and_recent_news(line());
    assert_leads_to_the_withdrawal(&answer);
    assert!(leads(&answer).contains(&("r-4", Kind::Input, ORIGIN)));
    assert!(!has_unfinished_search(&answer));
}

#[test]
fn an_old_loss_at_a_sender_is_a_limit_of_the_search_and_no_gap() {
    let mut stage = Stage::new(&[]);
    stage.log(4, Entry::Flush);
    stage.close(1_000);
    stage.log(4, Entry::Lost);
    for (one, other, cost) in LINE {
        stage.put(one, &format!("link(r-{other}, {cost})"));
        stage.put(other, &format!("link(r-{one}, {cost})"));
    }
    stage.wait(100);
    stage.put(0, ORIGIN);
    stage.wait(7);
    let answer = lie_after_old_and_recent_news(stage);
    assert!(answer.complete, "{:?}", answer.missing);
    assert_eq!(leads(&answer), [("r-4", Kind::Input, ORIGIN)]);
    assert!(has_unfinished_search(&answer));
}

/// A second false step replaces a value that the rules never gave.
#[test]
fn news_that_is_kept_back_for_over_ten_minutes_does_not_hide_the_lead() {
    for (ms, has_lied) in [(700_000, false), (86_400_000, false), (700_000, true)] {
        let mut stage = line();
        withdraw(&mut stage, 2);
        if has_lied {
            offer_falsely(&mut stage, 2);
            stage.deliver(2, 3);
        }
        stage.close(ms);
        send_falsely(&mut stage, 2, !has_lied);
        stage.deliver(2, 3);
        assert_leads_to_the_withdrawal(&ask(stage));
    }
}

#[test]
fn an_accomplice_that_agrees_to_an_early_date_does_not_hide_the_lead() {
    let mut stage = line();
    offer_falsely(&mut stage, 1);
    stage.deliver(1, 2);
    stage.flush(2);
    stage.close(500);
    withdraw(&mut stage, 1);
    stage.deliver(2, 3);
    assert_leads_to_the_withdrawal(&ask(stage));
}

#[test]
fn an_input_that_the_liar_kept_back_is_a_lead() {
    let mut stage = line();
    stage.put(2, "link(r-1, 5)");
    stage.close(8_000);
    offer_falsely(&mut stage, 2);
    stage.deliver(2, 3);
    assert_eq!(leads(&ask(stage)), [("r-2", Kind::Input, "link(r-1, 5)")]);
}

#[test]
fn old_news_that_was_passed_on_or_changed_nothing_is_no_lead() {
    let mut stage = line();
    chatter(&mut stage);
    stage.wait(8);
    offer_falsely(&mut stage, 2);
    stage.deliver(2, 3);
    let answer = ask(stage);
    assert!(answer.complete && answer.names_a_liar(), "{:#?}", answer.missing);
    assert_eq!(leads(&answer), []);
}
