//! A liar that holds a false step back does not hide the news that it had by then.

use inquest_check::Answer;
use inquest_check::answer::Kind;
use inquest_log::Entry;

use crate::bursts::{ORIGIN, burst, leads, quiet};
use crate::stage::{PREFIX, ROUTE, Stage};

/// `r-2` hears of a withdrawal, and goes on offering the route to `r-3`. It holds that offer back
/// for `ms`, and meanwhile `r-4` tells it of another route at each of `news_ms`.
fn held_back(ms: u64, news_ms: &[u64]) -> Answer {
    let mut stage = quiet(&[(0, 1, 1), (1, 2, 1), (2, 3, 1), (2, 4, 9)]);
    let link = stage.held(2, "link(r-1)");
    stage.retract(0, ORIGIN);
    for from in [0, 1] {
        let withdrawal = stage.tell(from, from + 1);
        stage.accept(from + 1, &withdrawal);
    }
    stage.log(2, Entry::Flush);
    let sent = format!("advert(to r-3, {PREFIX}, 2, [r-2, r-1, r-0])");
    stage.forge(2, stage.derived(2, "export", &sent, link, &[]));
    let dated = stage.now;
    for (&after, write) in news_ms.iter().zip([Stage::put, Stage::retract].iter().cycle()) {
        stage.close(dated.plus_ms(after).ms_since(stage.now));
        write(&mut stage, 4, ORIGIN);
        let news = stage.tell(4, 2);
        stage.admit(2, &news);
    }
    stage.close(dated.plus_ms(ms).ms_since(stage.now));
    stage.deliver(2, 3);
    stage.close(1_000);
    burst(&stage, 3, ROUTE)
}

#[test]
fn later_news_and_silence_do_not_hide_the_lead() {
    let chatter = [300, 900, 1_500, 2_100, 2_700];
    let cases: [(u64, &[u64]); 4] =
        [(2_300, &[2_200]), (3_000, &chatter), (4_000, &[1_500, 3_500]), (8_000, &[])];
    for (ms, news_ms) in cases {
        let answer = held_back(ms, news_ms);
        assert!(answer.complete && answer.names_a_liar(), "{answer:#?}");
        let leads = leads(&answer);
        assert!(leads.contains(&("r-0", Kind::Retract, ORIGIN)), "{ms} {news_ms:?}: {leads:?}");
        assert_eq!(leads.iter().any(|lead| lead.0 == "r-4"), !news_ms.is_empty(), "{leads:?}");
    }
}
