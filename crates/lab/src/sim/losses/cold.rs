//! Logs whose only copies are compacted.

use std::collections::BTreeSet;
use std::sync::mpsc;

use inquest_log::Head;
use inquest_proto::Message;
use inquest_proto::copies::{CopyMessage, WHOLE_MS};
use inquest_roster::{COPIES, NodeId};
use inquest_store::{Disk, LogStore};

use super::{Action, Stop, Trial};
use crate::sim::host::Process;
use crate::sim::world::World;

#[test]
fn witnesses_compact_old_blocks_and_still_pass_their_challenges() {
    let (mut trial, old) = Trial::with_cold_copies(40);
    let witnesses = trial.witnesses();
    assert!(!copy(&trial.world, trial.owner, trial.owner).unwrap().is_cold(&old));
    for _ in 0..120 {
        trial.run(1_000);
        assert_eq!(trial.witnesses(), witnesses);
    }
}

#[test]
fn a_wiped_node_gets_its_whole_log_from_cold_copies() {
    let (mut trial, old) = Trial::with_cold_copies(41);
    trial.world.act(Action::Stop(trial.owner, Stop::Wipe));
    trial.recover();
    let own = copy(&trial.world, trial.owner, trial.owner).unwrap();
    assert!(own.whole_from() == 0 && !own.is_cold(&old));
    trial.assert_nothing_is_lost();
}

#[test]
fn all_witnesses_share_the_rebuilding_of_a_wiped_nodes_log() {
    assert_eq!(refill_beside(1, Some).0.len(), COPIES);
}

#[test]
fn a_refill_from_cold_copies_outlasts_a_witness_that_gives_no_blocks() {
    refill_beside(1, |message| match message {
        CopyMessage::Fetched(fetch, _) if !fetch.recovering => None,
        other => Some(other),
    });
}

#[test]
fn a_witness_that_pauses_costs_a_refill_from_cold_copies_only_seconds() {
    let (_, usual_ms) = refill_beside(0, Some);
    for witness in 0..COPIES {
        let (_, took_ms) = refill_beside(witness, |it| Some(it).filter(CopyMessage::is_for_owner));
        assert!(took_ms <= usual_ms + 4_000, "{took_ms} ms in place of {usual_ms}");
    }
}

#[test]
fn a_refill_from_cold_copies_outlasts_a_witness_that_denies_its_blocks() {
    refill_beside(2, |message| match message {
        CopyMessage::Fetched(fetch, _) if !fetch.recovering => {
            Some(CopyMessage::Fetched(fetch, Vec::new()))
        }
        other => Some(other),
    });
}

#[test]
fn a_refill_from_cold_copies_outlasts_false_lists_of_spans() {
    refill_beside(0, |mut message| {
        if let CopyMessage::ColdSpans(_, ends) = &mut message {
            ends.iter_mut().for_each(|end| end.blocks /= 2);
            ends.insert(0, Head { blocks: u64::MAX, ..ends[0] });
        }
        Some(message)
    });
}

/// Wipes the owner, and edits what one witness sends. Gives who has rebuilt blocks for it, and how long it took.
fn refill_beside(
    witness: usize,
    edit: fn(CopyMessage) -> Option<CopyMessage>,
) -> (BTreeSet<NodeId>, u64) {
    let (mut trial, _) = Trial::with_cold_copies_of(43, |trial| {
        // The state stays small, so snapshots come often.
        for _ in 0..80 {
            (0..11).for_each(|turn| trial.give("evict(churned, t)", turn % 2 == 0));
            trial.run(500);
        }
        trial.confirm_writes();
    });
    let (owner, liar, (tell, told)) = (trial.owner, trial.witnesses()[witness], mpsc::channel());
    trial.world.meddler = Box::new(move |from, _, message| {
        let Message::Copy(message) = message else { return Some(message) };
        let message = if from == liar { edit(message)? } else { message };
        if let CopyMessage::Fetched(fetch, blocks) = &message
            && let Some(block) = blocks.first().filter(|_| fetch.owner == owner)
        {
            tell.send((from, *block.head())).unwrap();
        }
        Some(Message::Copy(message))
    });
    trial.world.act(Action::Stop(owner, Stop::Wipe));
    let began = trial.world.now;
    trial.world.start(owner);
    let is_whole = |own: LogStore| own.head().is_some() && own.whole_from() == 0;
    trial.wait(|world| copy(world, owner, owner).is_some_and(is_whole));
    let took_ms = trial.world.now.ms_since(began);
    assert!(took_ms <= 25_000, "{took_ms} ms");
    trial.recover();
    trial.assert_nothing_is_lost();
    let is_cold = |&(from, head): &_| copy(&trial.world, from, owner).unwrap().is_cold(&head);
    (told.try_iter().filter(is_cold).map(|(from, _)| from).collect(), took_ms)
}

/// Neither copy alone gives the blocks after its damage.
#[test]
fn cold_copies_of_a_gone_owner_repair_each_other_and_fill_a_third() {
    let (mut trial, old) = Trial::with_cold_copies(42);
    let (owner, witnesses) = (trial.owner, trial.witnesses());
    let own = copy(&trial.world, owner, owner).unwrap();
    let first = copy(&trial.world, witnesses[0], owner).unwrap();
    let heads = (0..=old.blocks).map(|number| own.label(number).unwrap().head);
    let cold: Vec<_> = heads.filter(|head| first.is_cold(&head.body)).collect();
    trial.world.act(Action::Stop(owner, Stop::Wipe));
    trial.world.act(Action::Stop(witnesses[2], Stop::Wipe));
    for (&keeper, head) in witnesses[..2].iter().zip(&cold) {
        assert!(trial.world.host(keeper).disk.flip_in(head.signature.as_bytes()));
    }
    let whole = |world: &World| {
        let copies = world.nodes().filter_map(|keeper| copy(world, keeper, owner));
        copies.filter(|it| cold.iter().all(|head| it.block_of(&head.body).is_some())).count()
    };
    assert_eq!(whole(&trial.world), 0);
    let is_mended = (0..60).any(|_| {
        trial.run(5_000);
        whole(&trial.world) == COPIES
    });
    assert!(is_mended);
    trial.assert_nothing_is_lost();
}

#[test]
fn damaged_parity_is_made_again() {
    let (mut trial, old) = Trial::with_cold_copies(44);
    trial.damage_the_parity();
    // A pass of the scrubber, and the next review of what is to be compacted.
    trial.run(720_000);
    trial.lose_the_disk_and_a_cold_block(&old);
    assert_eq!(copy(&trial.world, trial.owner, trial.owner).unwrap().whole_from(), 0);
}

#[test]
fn the_accepted_loss_of_a_cold_block_costs_only_its_span() {
    let (mut trial, old) = Trial::with_cold_copies(44);
    let (owner, first) = (trial.owner, trial.world.history.confirmed[1].1);
    let last = trial.world.history.confirmed.last().unwrap().1;
    trial.damage_the_parity();
    trial.lose_the_disk_and_a_cold_block(&old);
    trial.accept_loss();
    for keeper in trial.witnesses() {
        trial.world.act(Action::Stop(keeper, Stop::Wipe));
        trial.recover();
    }
    let status = &trial.world.host(owner).process.as_ref().unwrap().status;
    assert!(!status.awaits_lost_data && status.holders.len() >= COPIES, "{status:?}");
    assert!(trial.has_gap(old.closed, &[]));
    assert!([first, last].iter().all(|&time| trial.answers(time, &[])[0].complete));
}

/// Only the owner has the rest of its span whole.
#[test]
fn a_cold_block_that_is_damaged_in_every_copy_costs_no_other_when_disks_are_replaced() {
    let (mut trial, old) = Trial::with_cold_copies(44);
    let (owner, witnesses) = (trial.owner, trial.witnesses());
    let own = copy(&trial.world, owner, owner).unwrap();
    let later = Vec::from_iter(
        (old.blocks..own.head().unwrap().body.blocks).map(|it| own.label(it).unwrap().head),
    );
    let damaged = own.label(old.blocks - 1).unwrap().head;
    drop(own);
    trial.damage_the_parity();
    let keepers = Vec::from_iter([owner].into_iter().chain(witnesses.iter().copied()));
    for &keeper in &keepers {
        assert!(trial.world.host(keeper).disk.flip_in(damaged.signature.as_bytes()));
        assert_eq!(copy(&trial.world, keeper, owner).unwrap().check(old.blocks - 1), None);
    }
    assert!(copy(&trial.world, witnesses[0], owner).unwrap().is_stranded(old.blocks));
    trial.run(2_000);
    let is_ready = |it: &Process| it.refilling.as_ref().is_some_and(Vec::is_empty);
    trial.wait(|world| world.hosts.iter().flat_map(|it| &it.process).all(is_ready));
    keepers.iter().for_each(|&keeper| trial.replace_disk(keeper));
    let own = copy(&trial.world, owner, owner).unwrap();
    assert!(later.iter().all(|head| own.block_of(&head.body).is_some()));
}

impl Trial {
    fn damage_the_parity(&mut self) {
        let file = format!("logs/{}/00000000.parity", self.owner.0);
        for keeper in self.witnesses() {
            let disk = &self.world.host(keeper).disk;
            let path = disk.backup().folder().path().join(&file);
            disk.open(&path, false).unwrap().write(0, b"damage").unwrap();
        }
    }

    fn lose_the_disk_and_a_cold_block(&mut self, cold: &Head) {
        self.world.act(Action::Stop(self.owner, Stop::Wipe));
        for keeper in self.witnesses() {
            let copy = copy(&self.world, keeper, self.owner).unwrap();
            let head = copy.label(cold.blocks - 1).unwrap().head;
            assert!(self.world.host(keeper).disk.flip_in(head.signature.as_bytes()));
            assert_eq!(copy.check(cold.blocks - 1), None);
        }
        self.recover();
    }

    /// Also gives the head of a cold block.
    fn with_cold_copies(seed: u64) -> (Self, Head) {
        Self::with_cold_copies_of(seed, |trial| (0..40).for_each(|_| _ = trial.confirm_writes()))
    }

    fn with_cold_copies_of(seed: u64, write: fn(&mut Self)) -> (Self, Head) {
        let mut trial = Self::of_plain_node(seed);
        let owner = trial.owner;
        write(&mut trial);
        trial.world.nodes().for_each(|node| trial.world.act(Action::Stop(node, Stop::PowerLoss)));
        trial.run(2 * WHOLE_MS);
        trial.recover();
        let copies = trial.witnesses().into_iter().map(|it| copy(&trial.world, it, owner).unwrap());
        let copies: Vec<_> = copies.collect();
        let heads = (0..).map_while(|number| Some(copies[0].label(number)?.head.body));
        let cold: Vec<_> = heads.filter(|head| copies.iter().all(|it| it.is_cold(head))).collect();
        assert!(cold.len() > 50, "{} blocks are cold", cold.len());
        (trial, cold[50])
    }
}

fn copy(world: &World, keeper: NodeId, owner: NodeId) -> Option<LogStore> {
    world.hosts[keeper.index()].process.as_ref()?.node.shelf.pages(owner)
}
