//! What answers about observed tables get wrong for want of trials.

use inquest_check::Subject;

use super::lab::Lab;
use crate::stage::id;

#[test]
#[should_panic(expected = "the backup is not named")]
fn known_issue_the_loss_of_a_backup_that_was_never_held_is_a_cause() {
    let rules = "feed bgp.
        observed offer(peer: text, item: text) from bgp.
        observed best(item: text -> peer: text) from bgp.
        explain select: best(Item, Peer) :- offer(Peer, Item).";
    let mut lab = Lab::of(1, rules);
    for tuple in ["offer(main, a)", "best(a, main)", "offer(backup, a)"] {
        lab.see(0, tuple);
    }
    lab.wait(7);
    let from = lab.stage.now;
    let [backup, main] = ["-offer(backup, a)", "-offer(main, a)"].map(|loss| {
        lab.wait(7);
        lab.see(0, loss);
        format!("r-0@{}", lab.last_position)
    });
    lab.see(0, "-best(a, main)");
    let to = lab.stage.now;
    lab.wait(7);
    let subject = Subject::Burst { node: id(0), pattern: lab.stage.pattern("best(a)") };
    let answer = lab.ask_about(subject, from, to);
    assert!(answer.is_clean() && answer.root_causes.contains(&main), "{answer:#?}");
    assert!(answer.root_causes.contains(&backup), "the backup is not named");
}
