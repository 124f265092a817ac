//! The log of the fleet's notes is served whole, and says the same, whatever befalls the notaries.

use inquest_check::seal::Phase;
use inquest_log::notes::Note;
use inquest_log::notes::fleet::{Found, Lookup, Topic, VolumeRef};
use inquest_log::{Key, Read};
use inquest_proto::{Message, VolumeMessage};
use inquest_roster::{Format, NodeId, Standing, Time};
use inquest_store::FleetShelf;

use super::{Action, NODES, Plan, Stop, Topology, Trial, node_id, setup};

const SECOND_MS: u64 = 1_000;

#[test]
fn notaries_that_were_away_wiped_restored_or_damaged_get_every_volume_back() {
    let mut trial = Trial::new(1);
    let notaries = trial.notaries();
    let [away, wiped, restored, damaged, liar, ..] = notaries[..] else { panic!() };
    trial.world.meddler = Box::new(move |from, _, message| match message {
        Message::Volume(VolumeMessage::Reply(volume, _)) if from == liar => {
            Some(Message::Volume(VolumeMessage::Reply(volume, Some(vec![7; 99].into()))))
        }
        other => Some(other),
    });
    let from = trial.horizon();
    trial.world.act(Action::Backup(restored));
    trial.world.act(Action::Stop(away, Stop::Kill));
    let changes = trial.flip_origins(170, &[away]);
    let (period, volumes) = ([from, trial.horizon()], trial.shelf(liar).volumes());
    let found = trial.read(liar, period).unwrap().unwrap();
    assert_eq!((volumes.len() >= 2, changes_in(&found)), (true, changes));

    trial.recover();
    for (node, stop) in [(wiped, Stop::Wipe), (restored, Stop::MarkedRestore)] {
        trial.world.act(Action::Stop(node, stop));
        trial.recover();
    }
    assert!(trial.world.host(damaged).disk.flip_bit("fleet-notes"));
    trial.run(100 * SECOND_MS);
    for notary in notaries {
        assert!(trial.has_sound(notary, &volumes), "{notary:?}");
        assert_eq!(trial.read(notary, period).unwrap().as_ref(), Some(&found), "{notary:?}");
    }
}

#[test]
fn a_loss_of_power_everywhere_takes_no_volume_even_as_it_is_made() {
    let mut trial = Trial::new(2);
    // Only a notary's own disk can give it back.
    trial.world.meddler = Box::new(|_, _, it| (!matches!(it, Message::Volume(_))).then_some(it));
    let (from, notaries) = (trial.world.now, trial.notaries());
    trial.flip_origins(40, &[]);
    let period = [from, trial.horizon()];
    let found = trial.read(notaries[0], period).unwrap();
    while notaries.iter().all(|&it| trial.shelf(it).volumes().is_empty()) {
        trial.run(1);
    }
    trial.world.nodes().for_each(|node| trial.world.act(Action::Stop(node, Stop::PowerLoss)));
    trial.recover();
    let serving = notaries.iter().filter(|&&it| trial.read(it, period).as_ref() == Ok(&found));
    assert!(serving.count() > trial.world.cluster.rosters().duties().max_liars());
}

#[test]
fn a_notary_that_voted_for_a_volume_has_it_although_it_is_shown_only_ledgers() {
    let mut trial = Trial::new(6);
    let leader = trial.world.history.latest_seal().unwrap().seal().header.leader;
    let victim = trial.notaries().into_iter().find(|&it| it != leader).unwrap();
    trial.world.meddler = Box::new(move |_, to, message| match message {
        Message::Volume(_) => None,
        Message::Seal(inquest_seal::Message::Quorum(Phase::Precommit, _)) if to == victim => None,
        other => Some(other),
    });
    trial.flip_origins(110, &[]);
    let volumes = trial.shelf(leader).volumes();
    assert!(!volumes.is_empty() && trial.has_sound(victim, &volumes));
}

#[test]
fn those_that_voted_for_a_seal_serve_its_notes_as_soon_as_any_notary_has_it() {
    let mut trial = Trial::new(7);
    let (from, notaries) = (trial.world.now, trial.notaries());
    trial.flip_origins(40, &[]);
    let (to, topics) = (trial.horizon(), vec![Topic::Inputs(Key::new())]);
    let closer = loop {
        match notaries.iter().find(|&&it| !trial.shelf(it).volumes().is_empty()) {
            Some(&it) => break it,
            None => trial.run(1),
        }
    };
    let seal = trial.world.hosts[closer.index()].process.as_ref().unwrap().seal.as_ref();
    let head = seal.unwrap().seal().header.notes().unwrap();
    let lookup = Lookup { head, topics, from, to };
    let serving = notaries.iter().filter(|&&it| lookup.read(&trial.shelf(it).reader()).is_ok());
    assert!(serving.count() >= trial.world.cluster.rosters().duties().quorum());
}

#[test]
fn new_notaries_get_the_volumes_and_all_expire_with_the_logs() {
    let mut trial = Trial::new(3);
    let (from, first) = (trial.world.now, trial.notaries());
    trial.flip_origins(110, &[]);
    let (period, volumes) = ([from, trial.horizon()], trial.shelf(first[0]).volumes());
    let found = trial.read(first[0], period).unwrap();
    for &node in &first {
        trial.world.amend(|it| it.nodes[node.index()].standing = Standing::Retired);
        trial.run(15 * SECOND_MS);
        trial.world.act(Action::Stop(node, Stop::Terminate));
    }
    for notary in trial.notaries() {
        assert!(!volumes.is_empty() && trial.has_sound(notary, &volumes), "{notary:?}");
        assert_eq!(trial.read(notary, period).unwrap(), found);
    }

    trial.world.amend(|it| (it.timing.retention_ms, it.timing.lookback_ms) = (100_000, 5_000));
    trial.flip_origins(320, &first);
    let kept = [trial.horizon().minus_ms(105_000), trial.horizon()];
    for notary in trial.notaries() {
        assert!(!trial.shelf(notary).has(&volumes[0]) && trial.read(notary, kept).is_ok());
    }
}

#[test]
fn disks_that_are_down_to_their_reserve_lose_no_volume_in_a_restart() {
    let mut trial = Trial::new(8);
    let (from, notaries) = (trial.world.now, trial.notaries());
    trial.flip_origins(40, &[]);
    let period = [from, trial.horizon()];
    let found = trial.read(notaries[0], period).unwrap();
    notaries.iter().for_each(|&it| trial.world.host(it).disk.set_capacity(1));
    trial.run(40 * SECOND_MS);
    for _ in 0..2 {
        notaries.iter().for_each(|&it| trial.world.act(Action::Stop(it, Stop::Terminate)));
        notaries.iter().for_each(|&it| trial.world.act(Action::Start(it)));
        trial.run(10 * SECOND_MS);
    }
    assert!(!trial.shelf(notaries[0]).volumes().is_empty());
    assert_eq!(trial.read(notaries[0], period).unwrap(), found);
}

#[test]
fn a_notary_on_a_new_disk_lacks_notes_until_it_has_those_before_a_volume_that_all_have_lost() {
    let mut trial = Trial::new(9);
    let notaries = trial.notaries();
    trial.flip_origins(230, &[]);
    let mut volumes = trial.shelf(notaries[0]).volumes();
    let lost = volumes.remove(1);
    assert!(volumes.len() >= 2);
    notaries.iter().for_each(|&it| trial.lose_volume(it, lost));
    trial.recover();

    trial.world.meddler = Box::new(|_, _, it| (!matches!(it, Message::Volume(_))).then_some(it));
    trial.world.act(Action::Stop(notaries[0], Stop::Wipe));
    trial.recover();
    assert_eq!(trial.lacks_notes(notaries[0]), Some(true));
    trial.world.meddler = Box::new(|_, _, it| Some(it));
    for _ in 0..600 {
        trial.run(100);
        let has_all = trial.has_sound(notaries[0], &volumes);
        assert!(has_all || trial.lacks_notes(notaries[0]) == Some(true));
    }
    assert!(notaries.iter().all(|&it| trial.lacks_notes(it) == Some(false)));
}

#[test]
fn a_retired_notary_gives_back_a_volume_that_all_others_have_lost() {
    let mut trial = Trial::new(10);
    let first = trial.notaries();
    trial.flip_origins(170, &[]);
    let volumes = trial.shelf(first[0]).volumes();
    trial.world.amend(|it| it.nodes[first[0].index()].standing = Standing::Retired);
    trial.run(15 * SECOND_MS);
    trial.world.act(Action::Stop(first[0], Stop::Terminate));
    let others = Vec::from_iter(trial.world.nodes().filter(|&it| it != first[0]));
    others.iter().for_each(|&it| trial.lose_volume(it, volumes[0]));
    trial.recover();
    trial.world.act(Action::Start(first[0]));
    trial.run(30 * SECOND_MS);
    assert!(trial.notaries().iter().all(|&it| trial.has_sound(it, &volumes)));
}

/// Questions about its minutes are complete, but read every log.
#[test]
#[should_panic(expected = "no notary has the volume")]
fn known_issue_notaries_make_a_volume_again_that_all_have_lost() {
    let mut trial = Trial::new(11);
    let notaries = trial.notaries();
    trial.flip_origins(110, &[]);
    let volumes = trial.shelf(notaries[0]).volumes();
    // The first start empties the journal.
    for _ in 0..2 {
        notaries.iter().for_each(|&it| trial.lose_volume(it, volumes[0]));
        trial.recover();
    }
    trial.run(60 * SECOND_MS);
    assert!(notaries.iter().any(|&it| trial.has_sound(it, &volumes)), "no notary has the volume");
}

#[test]
fn an_upgrade_begins_the_log_and_it_has_all_earlier_inputs_within_seconds() {
    let mut trial = Trial::new(4);
    let names = Vec::from_iter((0..NODES).map(|index| format!("r-{index}")));
    let topology = Topology { names, links: Vec::new() };
    let plan = Plan { topology, skews: Vec::new(), timeline: Vec::new() };
    trial.world = setup::world_in(Format::Third, 4, &plan);
    trial.recover();
    trial.flip_origins(3, &[]);
    assert_eq!(trial.world.history.latest_seal().unwrap().seal().header.notes(), None);
    let (before, rosters) = (trial.horizon(), trial.world.cluster.rosters());
    trial.world.spread(rosters.upgraded(Format::Fifth, &setup::root_key(), None).unwrap());
    trial.assert_begins_after(before);
}

#[test]
fn a_recovery_waits_for_no_notes_and_begins_a_new_log() {
    let mut trial = Trial::new(5);
    trial.flip_origins(3, &[]);
    let before = trial.horizon().minus_ms(10 * SECOND_MS);
    trial.declares_the_stop = true;
    trial.note_the_stop();
    trial.notaries().into_iter().for_each(|it| trial.world.act(Action::Stop(it, Stop::Wipe)));
    trial.run(SECOND_MS);
    trial.recover();
    trial.assert_begins_after(before);
}

impl Trial {
    /// Each node that is not `idle` flips an origin each second. Gives the number of changes.
    fn flip_origins(&mut self, seconds: usize, idle: &[NodeId]) -> usize {
        let nodes = Vec::from_iter((0..NODES).map(node_id).filter(|it| !idle.contains(it)));
        for second in 0..seconds {
            for &node in &nodes {
                let tuple = format!("originate(10.{}.0.0/16)", node.0);
                self.world.act(Action::Write { node, tuple, present: second % 2 == 0 });
            }
            self.run(SECOND_MS);
        }
        self.run(6 * SECOND_MS);
        seconds * nodes.len()
    }

    fn horizon(&self) -> Time {
        self.world.history.latest_seal().unwrap().horizon()
    }

    fn shelf(&self, node: NodeId) -> &FleetShelf {
        &self.world.hosts[node.index()].process.as_ref().unwrap().node.notes
    }

    fn lacks_notes(&self, node: NodeId) -> Option<bool> {
        self.world.hosts[node.index()].process.as_ref().unwrap().lacks_notes
    }

    /// Leaves the node stopped.
    fn lose_volume(&mut self, node: NodeId, volume: VolumeRef) {
        self.world.act(Action::Stop(node, Stop::Terminate));
        let folder = self.world.host(node).disk.folder().subfolder("fleet-notes").unwrap();
        let names = folder.list().unwrap().into_iter();
        let prefix = format!("{}-", volume.height);
        names.filter(|it| it.starts_with(&prefix)).for_each(|it| folder.remove(&it).unwrap());
    }

    fn has_sound(&self, node: NodeId, volumes: &[VolumeRef]) -> bool {
        let (shelf, written) = (self.shelf(node), self.shelf(node).volumes());
        volumes.iter().all(|it| written.contains(it) && shelf.volume(it).is_some())
    }

    /// All inputs, under the notary's own seal.
    fn read(&self, notary: NodeId, [from, to]: [Time; 2]) -> Read<Option<Found>> {
        let seal = self.world.hosts[notary.index()].process.as_ref().unwrap().seal.as_ref();
        let head = seal.unwrap().seal().header.notes().unwrap();
        let topics = vec![Topic::Lags, Topic::Inputs(Key::new())];
        Lookup { head, topics, from, to }.read(&self.shelf(notary).reader())
    }

    /// Each node has one origin, and changes nothing.
    fn assert_begins_after(&mut self, before: Time) {
        self.run(15 * SECOND_MS);
        let notary = self.notaries()[0];
        assert_eq!(self.read(notary, [before; 2]), Ok(None));
        let found = self.read(notary, [self.horizon().minus_ms(SECOND_MS); 2]).unwrap().unwrap();
        assert_eq!((found.lags(), found.standing.len()), (Vec::new(), NODES));
    }
}

fn changes_in(found: &Found) -> usize {
    let changes = found.later.iter().filter_map(|it| it.change());
    changes.filter(|it| matches!(it.what, Note::Input { .. })).count()
}
