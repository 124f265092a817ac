//! Choices that rest on a peer's word, at a node whose log cannot be rebuilt. In roster format 5 they have to wait.

use inquest_proto::{Author, FormerKeys, Input, Message};
use inquest_roster::Format;
use inquest_store::SEGMENT_BLOCKS;

use super::{Fault, Trial};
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
    accept_a_loss_while_the_peer_is_away(|_| {});
}

/// Logged without its causes, the choice would be a false step.
#[test]
fn a_choice_waits_for_as_long_as_its_peer_stays_away() {
    accept_a_loss_while_the_peer_is_away(|trial| trial.run(130_000));
}

#[test]
fn a_choice_that_waits_outlasts_restarts_and_lost_disks() {
    accept_a_loss_while_the_peer_is_away(|trial| {
        for stop in [Stop::Kill, Stop::Wipe, Stop::PowerLoss] {
            trial.restart_owner(stop);
            // A snapshot follows.
            trial.churn(400);
        }
        trial.restart_owner(Stop::Wipe);
    });
}

#[test]
fn a_choice_that_waits_outlasts_the_blocks_of_the_loss() {
    accept_a_loss_while_the_peer_is_away(|trial| {
        trial.world.amend(|it| (it.timing.retention_ms, it.timing.lookback_ms) = (10_000, 5_000));
        trial.churn(SEGMENT_BLOCKS as usize + 500);
        trial.run(80_000);
        trial.restart_owner(Stop::Wipe);
    });
}

#[test]
fn a_choice_that_waits_outlasts_a_second_loss() {
    accept_a_loss_while_the_peer_is_away(|trial| {
        trial.run(3_000);
        trial.lose_the_last_block();
    });
    // The list is not logged again yet after the last snapshot.
    accept_a_loss_while_the_peer_is_away(|trial| {
        trial.churn(400);
        trial.lose_the_last_block();
    });
}

/// Its witnesses get any head that it signs, and a lying leader could seal that.
#[test]
fn a_node_signs_no_head_until_its_row_shows_a_loss_that_its_log_does_not() {
    let mut trial = Trial::of_plain_node(21);
    let (owner, peer) = (trial.owner, trial.bystander());
    trial.world.add_rules(RULES);
    trial.run(5_000);
    let tuple = format!("willing(r-{})", owner.0);
    trial.world.act(Action::Write { node: peer, tuple, present: true });
    trial.run(3_000);
    trial.confirm("wanted(kept)");
    trial.confirm(&format!("pick(kept, r-{})", peer.0));
    let silent = trial.plain_witness();
    trial.world.act(Action::Stop(silent, Stop::Kill));
    trial.world.act(Action::Stop(owner, Stop::Wipe));
    let others = trial.notaries();
    others.iter().for_each(|&notary| trial.world.act(Action::Stop(notary, Stop::Kill)));
    trial.run(1_000);
    others.into_iter().chain([owner]).for_each(|node| trial.world.start(node));
    trial.await_operator();

    trial.world.meddler = Box::new(|_, _, message| {
        Some(message).filter(|it| !matches!(it, Message::Seal(inquest_seal::Message::Admit(_))))
    });
    let tail = |trial: &mut Trial| {
        trial.world.host(owner).process.as_ref().unwrap().node.shelf.pages(owner).unwrap().head()
    };
    let before = tail(&mut trial);
    let operator = Author { who: "operator".into(), why: "accepted".into() };
    trial.world.tell(owner, Input::AcceptLoss(operator, FormerKeys::MayBeStolen));
    trial.run(10_000);
    assert_eq!(tail(&mut trial), before);

    trial.world.meddler = Box::new(|_, _, message| Some(message));
    trial.wait(|world| world.is_recording(owner));
    assert_eq!(trial.admitted_spans(owner).len(), 1);
}

fn accept_a_loss_while_the_peer_is_away(meanwhile: Fault) {
    let mut trial = Trial::of_plain_node_in(Format::Fifth, 21);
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
    trial.world.act(Action::Stop(peer, Stop::Kill));
    trial.lose_the_last_block();
    trial.drop_write("pick(dropped)".into());
    meanwhile(&mut trial);
    trial.recover();

    let is_given_again = |text| trial.reasons_for(text).contains(&"accepted".into());
    assert!(is_given_again(&kept), "the choice is given again");
    assert!(!is_given_again(&dropped));

    // It is owed only once.
    trial.drop_write("pick(kept)".into());
    let records = trial.reasons_for(&kept).len();
    trial.restart_owner(Stop::Wipe);
    trial.recover();
    assert_eq!(trial.reasons_for(&kept).len(), records);
}

impl Trial {
    pub(super) fn restart_owner(&mut self, stop: Stop) {
        let owner = self.owner;
        self.world.act(Action::Stop(owner, stop));
        self.world.start(owner);
        self.wait(|world| world.is_recording(owner));
    }

    /// In every copy. An operator accepts that.
    pub(super) fn lose_the_last_block(&mut self) {
        let owner = self.owner;
        self.give(&format!("wanted(t{})", self.world.now.0), true);
        self.wait(|world| {
            let process = world.hosts[owner.index()].process.as_ref().unwrap();
            let tail = process.node.shelf.pages(owner).unwrap().head();
            tail.as_ref() == world.history.latest_seal().unwrap().row(owner).map(|row| &row.head)
        });
        self.world.act(Action::Stop(owner, Stop::DamageLastBlock));
        for witness in self.witnesses() {
            self.world.act(Action::Stop(witness, Stop::Wipe));
            self.world.start(witness);
        }
        self.world.start(owner);
        self.wait(|world| {
            world.hosts[owner.index()].process.iter().all(|it| it.status.awaits_lost_data)
        });
        let operator = Author { who: "operator".into(), why: "accepted".into() };
        self.world.tell(owner, Input::AcceptLoss(operator, FormerKeys::MayBeStolen));
        self.wait(|world| world.is_recording(owner));
    }
}
