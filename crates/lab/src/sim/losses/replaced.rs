//! An owner that gets another branch sealed after a rollback, and does not admit it.
//!
//! Release 0.3.0 had witnesses publish [`Kept`] heads against that, and those count until the roster is in
//! its third format.

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_check::{
    Answer, Cluster, Evidence, Kept, KeptHeads, KnownLie, Question, Scope, Seal, Subject,
};
use inquest_log::Head;
use inquest_proto::Message;
use inquest_proto::copies::CopyMessage;
use inquest_roster::{
    COPIES, Format, Hash, Incarnation, NodeId, Roster, SecretKey, Signed, Signer, Standing, Time,
};
use inquest_seal::Halt;

use super::{Fault, Trial};
use crate::sim::asking::{ask_through, everyone};
use crate::sim::plan::{Action, Stop};
use crate::sim::setup::root_key;

/// The owner goes on from its backup, as if no witness had more. One of them has, and is then either
/// offered the new branch or shown nothing of it. It may hear of the rollback only afterwards.
#[test]
fn a_past_that_was_replaced_after_a_rollback_is_a_gap() {
    for (seed, is_hidden, is_proof_late) in
        [(27, false, false), (28, true, false), (30, false, true)]
    {
        replace_the_past(seed, is_hidden, is_proof_late);
    }
}

/// The witness runs throughout, and the owner hears nothing of its copy.
#[test]
fn no_other_past_is_sealed_beside_a_running_witness() {
    let mut trial = Trial::of_plain_node(28);
    let (owner, witness) = (trial.owner, trial.plain_witness());
    trial.back_up_all();
    let written = trial.confirm_and_settle();
    let last = trial.world.history.latest_seal().unwrap().time();
    trial.world.meddler = Box::new(move |from, to, mut message| {
        if let Message::Copy(CopyMessage::Tail(tail) | CopyMessage::Claimed(_, tail)) = &mut message
        {
            tail.take_if(|_| (from, to) == (witness, owner));
        }
        Some(message)
    });
    for node in trial.world.nodes().filter(|&node| node != witness) {
        trial.world.act(Action::Stop(node, Stop::Restore));
    }
    trial.world.history.seals.clear();
    trial.world.heal();
    let stops = trial.world.run_while_waiting(90_000, |world| !world.is_recording(witness));
    assert!(!stops, "a running node has stopped recording");
    assert!(trial.world.history.latest_seal().unwrap().time() < last);
    trial.world.meddler = Box::new(|_, _, message| Some(message));
    trial.recover();
    let answers = trial.answers(written, &[]);
    let is_same = |it: &Answer| trial.is_lasting_gap(it) || !it.tuples.is_empty();
    assert!(answers.iter().all(is_same), "the past has changed");
    trial.assert_nothing_is_lost();
}

/// Its copy is behind the seal whenever it starts.
#[test]
fn a_witness_that_restarts_after_a_recovery_calls_for_no_other() {
    let mut trial = Trial::of_plain_node(29);
    trial.declares_the_stop = true;
    trial.confirm_writes();
    trial.back_up_all();
    trial.run(5_000);
    trial.stop_notaries(Stop::MarkedRestore);
    trial.recover();
    let version = trial.world.cluster.roster().version;
    trial.world.act(Action::Stop(trial.plain_witness(), Stop::Kill));
    trial.run(20_000);
    trial.recover();
    assert_eq!(trial.world.cluster.roster().version, version);
    trial.assert_no_gaps();
}

/// Its witnesses have blocks beyond its last row, and it comes back without them. One of them may be
/// down from before the restore until after that.
#[test]
fn what_a_quarantined_node_never_sealed_is_no_gap_once_it_is_back() {
    for (seed, is_witness_late) in [(28, false), (29, true)] {
        let mut trial = Trial::of_plain_node(seed);
        let (owner, witness) = (trial.owner, trial.plain_witness());
        trial.confirm_writes();
        let notaries = trial.notaries();
        notaries.iter().for_each(|&it| trial.world.act(Action::Stop(it, Stop::Kill)));
        trial.run(1_000);
        trial.write();
        trial.run(2_000);
        let unsealed = trial.world.now.minus_ms(1_500);
        trial.world.act(Action::Stop(owner, Stop::Wipe));
        trial.world.amend(|it| it.nodes[owner.index()].standing = Standing::Quarantined);
        notaries.iter().for_each(|&it| trial.world.start(it));
        trial.run(20_000);
        trial.back_up_all();
        trial.run(5_000);
        if is_witness_late {
            trial.world.act(Action::Stop(witness, Stop::Kill));
        }
        trial.stop_notaries(Stop::MarkedRestore);
        notaries.iter().for_each(|&it| trial.world.start(it));
        trial.attend(30_000);
        trial.world.amend(|it| it.nodes[owner.index()].standing = Standing::Active);
        trial.recover();
        let spans = trial.admitted_spans(owner);
        assert!(spans.iter().all(|span| span.until < unsealed), "seed {seed}: {spans:?}");
    }
}

/// The asker sees the same as when a liar has replaced those seconds, and the witness is correct.
#[test]
fn a_lying_witness_makes_a_gap_only_around_the_blocks_that_were_abandoned() {
    let mut lie = Lie::after_a_rollback(31, |_| {});
    let mut heads = lie.heads();
    heads[..3].iter_mut().for_each(|head| *head = lie.abandoned(head));
    let [last, fork] = [0, 3].map(|at| heads[at].body.closed);
    let evidence = [lie.evidence(heads)];
    assert!(lie.trial.has_gap(last, &evidence) && lie.trial.has_gap(fork.plus_ms(1), &evidence));
    for time in [fork, last.plus_ms(1)] {
        assert!(lie.trial.answers(time, &evidence).iter().all(Answer::is_clean));
    }
}

fn replace_the_past(seed: u64, is_hidden: bool, is_proof_late: bool) {
    let mut trial = Trial::of_plain_node(seed).with_backup_time().undeclared();
    let (owner, witness, before) = (trial.owner, trial.plain_witness(), trial.world.now);
    trial.run(50_000);
    trial.back_up_all();
    let written = trial.confirm_and_settle();
    assert!(trial.answers(written, &[]).iter().all(|it| it.complete && !it.tuples.is_empty()));

    trial.run(if is_proof_late { 90_000 } else { 0 });
    let disk = trial.world.host(witness).disk.backup();
    let (notaries, keepers) = (trial.notaries(), trial.witnesses());
    let is_other = |it: &NodeId| ![owner, witness].contains(it) && !notaries.contains(it);
    let prover = trial.world.nodes().find(is_other).unwrap();
    let proof = trial.world.host(prover).disk.backup();
    let is_hit = |it: &NodeId| {
        is_proof_late || *it == owner || notaries.contains(it) || keepers.contains(it)
    };
    for node in trial.world.nodes().filter(is_hit) {
        trial.world.act(Action::Stop(node, Stop::Restore));
    }
    trial.run(1_000);
    trial.world.history.seals.clear();
    trial.recover();
    if is_proof_late {
        let folder = disk.folder().subfolder("notary").unwrap();
        folder.list().unwrap().iter().for_each(|file| folder.remove(file).unwrap());
    }
    trial.world.host(witness).backup = Some(disk);
    trial.world.act(Action::Stop(witness, Stop::Restore));
    if is_hidden {
        trial.world.act(Action::Stop(owner, Stop::Kill));
    }
    trial.world.start(witness);
    if is_proof_late {
        trial.run(12_000);
        trial.world.host(prover).backup = Some(proof);
        trial.world.act(Action::Stop(prover, Stop::Restore));
        trial.world.start(prover);
    }
    // These two have their newer disks back.
    trial.world.history.restored.retain(|it| ![witness, prover].contains(it));
    trial.run(2_000);
    let has_proof = |notary: &NodeId| {
        let sealing = &trial.world.hosts[notary.index()].process.as_ref().unwrap().sealing;
        let rosters = trial.world.cluster.rosters();
        matches!(&sealing.halt, Some(Halt::Conflict(it)) if it.is_proven(rosters))
    };
    assert!(
        trial.notaries().iter().all(has_proof) || trial.has_gap(written, &[]),
        "askers are not told"
    );
    // The owner takes the writes back, and admits the time until then.
    trial.attend(45_000);

    let known = trial.published_by_others();
    assert!(trial.has_gap(written, &known), "the past has changed");
    for time in [before, trial.world.now.minus_ms(20_000)] {
        assert!(!trial.answers(time, &known).iter().any(|it| trial.is_lasting_gap(it)));
    }
}

#[test]
fn a_witness_cannot_make_a_gap_in_a_log_that_is_whole() {
    let mut trial = Trial::of_plain_node_in(Format::Second, 29);
    let (owner, witness) = (trial.owner, trial.plain_witness());
    let written = trial.confirm_and_settle();
    let lost = trial.world.history.latest_seal().unwrap().seal().excerpt(owner);
    trial.run(25_000);

    let later = Arc::new(trial.ruling_out(&lost));
    let (blocks, lost) = (lost.row.as_ref().unwrap().head.body.blocks, Arc::new(lost));
    let copy = trial.world.host(witness).process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
    let heads: Vec<_> =
        KeptHeads::lengths(blocks - 1).map(|it| copy.label(it - 1).unwrap().head).collect();
    let (cluster, stranger) = (trial.world.cluster.clone(), trial.bystander());
    let mut kept = |by: NodeId, later: &Arc<_>, heads: &[_]| {
        let heads = trial.signer(by).sign(KeptHeads { owner, heads: heads.to_vec() });
        Evidence::Kept(Box::new(Kept { rollback: [lost.clone(), Arc::clone(later)], heads }))
    };
    let (mut forged, mut spaced) = (heads.clone(), heads.clone());
    forged[0].body.root = heads[1].body.root;
    spaced.remove(1);
    let unsound = [
        kept(stranger, &later, &heads),
        kept(witness, &lost, &heads),
        kept(witness, &later, &forged),
        kept(witness, &later, &spaced),
        kept(witness, &later, &[]),
    ];
    assert!(unsound.into_iter().all(|it| KnownLie::check(it, &cluster).is_none()));
    let sound = kept(witness, &later, &heads);
    assert!(sound.verify(&cluster).is_err() && KnownLie::check(sound.clone(), &cluster).is_some());
    assert!(trial.answers(written, &[sound]).iter().all(Answer::is_clean));
}

/// A correct node abandons a block when it loses its disk. Its witness puts that among sealed heads,
/// where they are far apart.
#[test]
fn a_witness_makes_no_gap_with_one_abandoned_head_among_later_ones() {
    let mut lie = Lie::after_a_rollback(31, |_| {});
    let mut heads = lie.heads();
    let far = heads.iter().position(|it| it.body.closed < lie.written).unwrap() - 1;
    assert!(far > 8);
    heads[far] = lie.abandoned(&heads[far]);
    lie.assert_makes_no_gap(heads.clone());
    heads[0] = lie.abandoned(&heads[0]);
    lie.assert_makes_no_gap(heads);
}

#[test]
fn a_witness_makes_no_gap_with_a_key_that_the_owner_gave_up_before_the_rollback() {
    let mut lie = Lie::after_a_rollback(32, |trial| {
        trial.rotate_key();
        trial.world.act(Action::Stop(trial.owner, Stop::Kill));
        trial.recover();
    });
    let heads = lie.heads().iter().map(|head| lie.abandoned(head)).collect();
    lie.assert_makes_no_gap(heads);
}

/// Replaced keys can make up all of it: the seals, the heads and the witness's word.
#[test]
fn kept_heads_outlast_the_owners_key_only_while_their_seals_are_vouched() {
    let mut lie = Lie::after_a_rollback(33, |_| {});
    let heads = lie.heads().iter().map(|head| lie.abandoned(head)).collect();
    let evidence = lie.evidence(heads);
    let (owner, notaries) = (lie.trial.owner, lie.trial.notaries());
    let (rosters, root) = (lie.trial.world.cluster.rosters(), &root_key());
    let counts_after_new_keys_for = |nodes: &[NodeId]| {
        let mut roster =
            Roster { version: rosters.latest().version + 1, ..rosters.latest().clone() };
        for node in nodes {
            roster.nodes[node.index()].key = SecretKey::from_seed([node.0 as u8; 32]).public();
        }
        let cluster = Cluster::new(rosters.extended(root, roster).unwrap()).unwrap();
        KnownLie::check(evidence.clone(), &cluster).is_some()
    };
    assert!(counts_after_new_keys_for(&[owner]) && counts_after_new_keys_for(&notaries));
    assert!(!counts_after_new_keys_for(&[notaries, vec![owner]].concat()));
}

/// What a lying witness has to work with. The owner's log is whole.
struct Lie {
    trial: Trial,
    /// The owner's first key.
    signer: Signer,
    /// Just after some confirmed writes, and long before the rollback.
    written: Time,
    rollback: [Arc<Excerpt>; 2],
}

impl Lie {
    fn after_a_rollback(seed: u64, first: Fault) -> Self {
        let mut trial = Trial::of_plain_node_in(Format::Second, seed);
        let (owner, signer) = (trial.owner, trial.signer(trial.owner));
        first(&mut trial);
        trial.confirm_writes();
        let written = trial.world.now;
        trial.run(65_000);
        let lost = trial.world.history.latest_seal().unwrap().seal().excerpt(owner);
        trial.run(25_000);
        let later = trial.ruling_out(&lost);
        Self { trial, signer, written, rollback: [lost, later].map(Arc::new) }
    }

    fn heads(&self) -> Vec<Signed<Head>> {
        let process = self.trial.world.hosts[self.trial.owner.index()].process.as_ref().unwrap();
        let log = process.node.shelf.pages(self.trial.owner).unwrap();
        let blocks = self.rollback[0].row.as_ref().unwrap().head.body.blocks;
        KeptHeads::lengths(blocks).map(|it| log.label(it - 1).unwrap().head).collect()
    }

    /// Another head of that length.
    fn abandoned(&self, head: &Signed<Head>) -> Signed<Head> {
        self.signer.sign(Head { root: Hash::default(), ..head.body })
    }

    fn evidence(&mut self, heads: Vec<Signed<Head>>) -> Evidence {
        let (owner, rosters) = (self.trial.owner, self.trial.world.cluster.rosters());
        let witness = rosters.duties().witness_line(owner).next().unwrap();
        let heads = self.trial.signer(witness).sign(KeptHeads { owner, heads });
        Evidence::Kept(Box::new(Kept { rollback: self.rollback.clone(), heads }))
    }

    #[track_caller]
    fn assert_makes_no_gap(&mut self, heads: Vec<Signed<Head>>) {
        let evidence = self.evidence(heads);
        let answers = self.trial.answers(self.written, &[evidence]);
        assert!(answers.iter().all(|it| it.is_clean() && !it.tuples.is_empty()));
    }
}

impl Trial {
    fn signer(&mut self, node: NodeId) -> Signer {
        let key = self.world.host(node).key.clone();
        Signer::new(key, self.world.cluster.rosters(), node, Incarnation::default())
    }

    /// What restored notaries would sign if they went on by themselves.
    fn ruling_out(&mut self, lost: &Excerpt) -> Excerpt {
        let signers: Vec<_> = self.notaries().into_iter().map(|it| self.signer(it)).collect();
        let rosters = self.world.cluster.rosters().up_to(lost.header.roster_version).unwrap();
        let (height, time) = (lost.header.height, lost.header.time.plus_ms(5_000));
        Seal::signed_by(&signers, &rosters, height, time, []).excerpt(lost.node)
    }

    pub(super) fn plain_witness(&self) -> NodeId {
        let mut witnesses = self.witnesses().into_iter().take(COPIES);
        witnesses.find(|node| !self.notaries().contains(node)).unwrap()
    }

    /// Gives a sealed time at which the writes stood.
    fn confirm_and_settle(&mut self) -> Time {
        self.confirm_writes();
        self.run(3_000);
        self.world.now.minus_ms(2_500)
    }

    pub(super) fn published_by_others(&self) -> Vec<Evidence> {
        let published = self.world.history.published.iter().filter(|(_, by, _)| *by != self.owner);
        published.map(|(.., evidence)| evidence.clone()).collect()
    }

    pub(super) fn has_gap(&self, time: Time, known: &[Evidence]) -> bool {
        self.answers(time, known).iter().all(|answer| self.is_lasting_gap(answer))
    }

    pub(super) fn is_lasting_gap(&self, answer: &Answer) -> bool {
        let name = self.world.cluster.roster().name(self.owner);
        answer.missing.iter().any(|gap| gap.node == name && !gap.retry)
    }

    /// What the owner held at a time, by `get` and by `find`.
    pub(super) fn answers(&self, time: Time, known: &[Evidence]) -> [Answer; 2] {
        let (world, cluster) = (&self.world, &self.world.cluster);
        let pattern = cluster.latest_program().parse_pattern("evict", cluster.roster()).unwrap();
        let known = known.iter().filter_map(|it| KnownLie::check(it.clone(), cluster));
        let known: Vec<_> = known.map(Arc::new).collect();
        let get = Subject::Get { node: self.owner, pattern: pattern.clone() };
        [get, Subject::Find { pattern }].map(|subject| {
            let question =
                Question { subject, scope: Scope { from: time, to: time, lookback_ms: 0 } };
            let seal = world.history.latest_seal().unwrap();
            let asked = ask_through(cluster, seal, 8, &question, false, &known, everyone(world));
            let asked = asked.unwrap();
            assert!(asked.checks_offline == Some(true));
            asked.verdict.answer
        })
    }
}
