//! Choices that rest on a peer's word, at a node whose log cannot be rebuilt.

use inquest_proto::{Author, Input};

use super::Trial;
use crate::sim::plan::{Action, Stop};

const RULES: &str = "
input willing(to: node).
message volunteer(to: node).
choice pick(name: text -> who: node).
rule speak: volunteer(N) :- willing(N).
allow take: pick(Name, N) :- volunteer(N), wanted(Name).
input wanted(name: text).
";

#[test]
fn a_choice_returns_after_an_accepted_loss_once_its_peer_has_spoken_again() {
    accept_a_loss_while_the_peer_is_away_for(0);
}

/// Logged without its causes, the choice would be a false step.
#[test]
#[should_panic(expected = "the choice is given again")]
fn known_issue_a_choice_is_lost_with_its_log_if_its_peer_stays_away() {
    accept_a_loss_while_the_peer_is_away_for(130_000);
}

fn accept_a_loss_while_the_peer_is_away_for(away_ms: u64) {
    let mut trial = Trial::of_plain_node(21);
    let (owner, peer) = (trial.owner, trial.bystander());
    trial.world.add_rules(RULES);
    trial.run(5_000);
    let tuple = format!("willing(r-{})", owner.0);
    trial.world.act(Action::Write { node: peer, tuple, present: true });
    trial.run(3_000);
    let [kept, dropped] = ["kept", "dropped"].map(|name| {
        let choice = format!("pick({name}, r-{})", peer.0);
        trial.confirm(&format!("wanted({name})"));
        trial.confirm(&choice);
        choice
    });
    trial.run(3_000);
    trial.give("wanted(last)", true);
    trial.wait(|world| {
        let process = world.hosts[owner.index()].process.as_ref().unwrap();
        let tail = process.node.shelf.pages(owner).unwrap().head();
        tail.as_ref() == world.history.latest_seal().unwrap().row(owner).map(|row| &row.head)
    });

    trial.world.act(Action::Stop(peer, Stop::Kill));
    trial.world.act(Action::Stop(owner, Stop::DamageLastBlock));
    for witness in trial.witnesses() {
        trial.world.act(Action::Stop(witness, Stop::Wipe));
        trial.world.start(witness);
    }
    trial.world.start(owner);
    trial.wait(|world| {
        world.hosts[owner.index()].process.iter().all(|it| it.status.awaits_lost_data)
    });
    let operator = Author { who: "operator".into(), why: "accepted".into() };
    trial.world.tell(owner, Input::AcceptLoss(operator));
    trial.wait(|world| world.is_recording(owner));
    trial.drop_write("pick(dropped)".into());
    trial.run(away_ms);
    trial.recover();

    let is_given_again = |text| trial.reasons_for(text).contains(&"accepted".into());
    assert!(is_given_again(&kept), "the choice is given again");
    assert!(!is_given_again(&dropped));
}
