//! Notaries on loopback that take their time. `r-0` has admitted a loss.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use inquest_check::seal::{Excerpt, Seal};
use inquest_net::{Call, Former, Handler, Lane, Mesh};
use inquest_roster::{
    Incarnation, Member, Operator, Roster, Rosters, SecretKey, Signer, Standing, Time, Timing,
    decode,
};
use tokio::net::TcpListener;

use super::*;

const NOTARIES: usize = 5;
const PROMPT: Duration = Duration::ZERO;
const SLOW: Duration = Duration::from_millis(900);
const NEVER: Duration = Duration::from_secs(3_600);
const IGNORANT: Manner =
    Manner { to_list: PROMPT, to_give: PROMPT, has_loss: false, is_old: false };

#[derive(Clone, Copy)]
struct Manner {
    to_list: Duration,
    to_give: Duration,
    has_loss: bool,
    /// It runs 0.2.0.
    is_old: bool,
}

struct Notary {
    manner: Manner,
    loss: Evidence,
    rollbacks: Vec<[Excerpt; 2]>,
    has_listed: Arc<AtomicBool>,
    /// For its proofs of rollbacks, before it had given a list.
    was_asked_early: AtomicBool,
}

impl Handler for Notary {
    fn message(&self, _: NodeId, _: Lane, _: Bytes) -> bool {
        true
    }

    fn message_of_former(&self, _: NodeId, _: Former, _: Lane, _: Bytes) -> bool {
        true
    }

    fn connected(&self, _: NodeId) {}

    fn offered(&self, _: Bytes) {}

    fn call(&self, call: Call) {
        let Self { manner: Manner { to_list, to_give, has_loss, is_old }, loss, .. } = self;
        let (delay, reply) = match decode(&call.request) {
            Ok(Request::Liars) => {
                (*to_list, Response::Liars(Vec::from_iter(has_loss.then_some((NodeId(0), 1)))))
            }
            Ok(Request::Rollbacks) if *is_old => (PROMPT, Response::Refused(Refusal::unreadable())),
            Ok(Request::Rollbacks) => {
                self.was_asked_early.fetch_or(!self.has_listed.load(SeqCst), SeqCst);
                (PROMPT, Response::Rollbacks(self.rollbacks.clone()))
            }
            _ => (*to_give, Response::Faults { evidence: vec![loss.clone()], total: 1 }),
        };
        let has_listed = self.has_listed.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            has_listed.fetch_or(matches!(reply, Response::Liars(_)), SeqCst);
            call.responder.send(&reply);
        });
    }
}

fn taking(to_list: Duration, to_give: Duration) -> Manner {
    Manner { to_list, to_give, has_loss: true, ..IGNORANT }
}

/// How many losses of `r-0` each of two questions at the same time learns of. None if it learns of none,
/// and cannot rule them out.
async fn learned(manners: [Manner; NOTARIES]) -> [Option<usize>; 2] {
    learned_in(|_, _| manners.to_vec(), NOTARIES).await
}

async fn learned_in(
    manners: impl Fn(&Rosters, &Lies) -> Vec<Manner>,
    size: usize,
) -> [Option<usize>; 2] {
    learned_of(manners, size, &Mutex::default()).await
}

/// Adds the nodes to `started`.
async fn learned_of(
    manners: impl Fn(&Rosters, &Lies) -> Vec<Manner>,
    size: usize,
    started: &Mutex<Vec<Arc<Notary>>>,
) -> [Option<usize>; 2] {
    let (listeners, rosters) = found(size).await;
    let owner = Signer::new(key(0), &rosters, NodeId(0), Incarnation([1; 8]));
    let loss = Evidence::LostSpan(owner.sign(LostSpan { from: Time(1), until: Time(2) }));
    let lies = Lies::new(Client::new(rosters.clone(), key(99)));
    let manners = manners(&rosters, &lies);
    for (number, (listener, manner)) in listeners.into_iter().zip(manners).enumerate() {
        let (has_listed, was_asked_early) = Default::default();
        let (loss, rollbacks) = (loss.clone(), Vec::new());
        let notary = Arc::new(Notary { manner, loss, rollbacks, has_listed, was_asked_early });
        started.lock().push(notary.clone());
        tokio::spawn(Mesh::new(key(number), rosters.clone(), 0, notary).unwrap().listen(listener));
    }
    let cluster = Arc::new(Cluster::new(rosters).unwrap());
    let ask = async || {
        let Known { lies, unknown, .. } = lies.among(&cluster, |node| node == NodeId(0)).await;
        (!lies.is_empty() || unknown.is_empty()).then_some(lies.len())
    };
    tokio::join!(ask(), ask()).into()
}

fn key(seed: usize) -> SecretKey {
    SecretKey::from_seed([seed as u8; 32])
}

async fn found(size: usize) -> (Vec<TcpListener>, Rosters) {
    let listeners = join_all((0..size).map(|_| TcpListener::bind("127.0.0.1:0"))).await;
    let listeners = listeners.into_iter().map(Result::unwrap).collect_vec();
    let nodes = listeners.iter().enumerate().map(|(number, listener)| Member {
        name: format!("r-{number}"),
        key: key(number).public(),
        address: listener.local_addr().unwrap().to_string(),
        standing: Standing::Active,
    });
    let operators = vec![Operator { name: "op".into(), key: key(99).public(), may_write: false }];
    let (program, timing) = (inquest_rules::STANDARD.to_owned(), Timing::default());
    let roster = Roster { version: 0, nodes: nodes.collect(), operators, program, timing };
    let rosters = Rosters::found(&key(200), roster).unwrap();
    (listeners, rosters)
}

/// Whether an asker believes a rollback that this many notaries show, beyond those that may lie. Every
/// signer of its seals has a new key.
async fn believes_a_rollback(beyond_liars: usize) -> bool {
    const NEW: usize = 100;
    let (listeners, first) = found(NOTARIES).await;
    let signer = |node: NodeId| Signer::new(key(node.index()), &first, node, Incarnation([1; 8]));
    let signers = first.latest().active().map(signer).collect_vec();
    let seal = |time| Seal::signed_by(&signers, &first, 1, time, []).excerpt(NodeId(0));
    let proof = [2_000, 1_000].map(|ms| seal(Time::now().minus_ms(ms)));
    let mut next = Roster { version: 1, ..first.latest().clone() };
    next.nodes.iter_mut().zip(NEW..).for_each(|(node, seed)| node.key = key(seed).public());
    let rosters = first.extended(&key(200), next).unwrap();
    let loss = Evidence::LostSpan(signers[0].sign(LostSpan { from: Time(1), until: Time(2) }));
    for (number, listener) in listeners.into_iter().enumerate() {
        let shows = number < rosters.duties().max_liars() + beyond_liars;
        let (manner, loss) = (IGNORANT, loss.clone());
        let rollbacks = Vec::from_iter(shows.then(|| proof.clone()));
        let (has_listed, was_asked_early) = Default::default();
        let notary = Arc::new(Notary { manner, loss, rollbacks, has_listed, was_asked_early });
        let mesh = Mesh::new(key(NEW + number), rosters.clone(), 0, notary).unwrap();
        tokio::spawn(mesh.listen(listener));
    }
    let lies = Lies::new(Client::new(rosters.clone(), key(99)));
    let cluster = Arc::new(Cluster::new(rosters).unwrap());
    // Each twice: one node's word does not count again.
    for notary in cluster.roster().active().chain(cluster.roster().active()) {
        assert!(lies.learn_rollbacks(&cluster, notary).await);
    }
    !lies.among(&cluster, |node| node == NodeId(0)).await.lost_seals.is_empty()
}

#[tokio::test]
async fn a_rollback_under_former_keys_counts_once_more_than_may_lie_show_it() {
    assert!(!believes_a_rollback(0).await);
    assert!(believes_a_rollback(1).await);
}

#[tokio::test]
async fn the_lists_of_notaries_that_run_the_last_release_count() {
    for has_loss in [false, true] {
        let old = Manner { has_loss, is_old: true, ..IGNORANT };
        assert_eq!(learned([old; NOTARIES]).await, [Some(has_loss.into()); 2]);
    }
}

#[tokio::test]
#[should_panic(expected = "the answer is partial")]
async fn known_issue_a_lone_correct_witness_is_enough_for_a_complete_answer() {
    let mut manners = [taking(NEVER, NEVER); NOTARIES];
    manners[1] = IGNORANT;
    assert_eq!(learned(manners).await, [Some(0); 2], "the answer is partial");
}

#[tokio::test]
async fn slow_notaries_hide_no_loss() {
    let slow = [taking(SLOW, SLOW), taking(PROMPT, SLOW), taking(PROMPT, PROMPT)];
    let mut cases = slow.map(|manner| [manner; NOTARIES]).to_vec();
    let mut prompt_liar = cases[0];
    prompt_liar[1] = Manner { has_loss: false, ..taking(PROMPT, PROMPT) };
    let mut lone = [taking(NEVER, NEVER); NOTARIES];
    lone[1] = taking(SLOW, SLOW);
    cases.extend([prompt_liar, lone]);
    assert_eq!(join_all(cases.into_iter().map(learned)).await, [[Some(1); 2]; 5]);
}

#[tokio::test]
async fn losses_are_unknown_if_nobody_tells_of_them() {
    let cases = [taking(NEVER, NEVER), taking(PROMPT, NEVER)].map(|it| learned([it; NOTARIES]));
    assert_eq!(join_all(cases).await, [[None; 2]; 2]);
}

/// Those that keep nothing of `r-0`.
fn other_notaries(rosters: &Rosters) -> Vec<NodeId> {
    let (duties, keepers) = (rosters.duties(), rosters.duties().keepers(NodeId(0)).collect_vec());
    duties.notaries().iter().copied().filter(|it| !keepers.contains(it)).collect()
}

/// Of 12 nodes, only some notaries that keep nothing of `r-0` run, with empty lists, and maybe a witness.
async fn beside(notaries: usize, witness: Option<Manner>) -> Option<usize> {
    let manners = |rosters: &Rosters, _: &Lies| {
        let mut manners = vec![taking(NEVER, NEVER); 12];
        let keepers = rosters.duties().keepers(NodeId(0)).collect_vec();
        for notary in other_notaries(rosters).into_iter().take(notaries) {
            manners[notary.index()] = IGNORANT;
        }
        witness.into_iter().for_each(|manner| manners[keepers[1].index()] = manner);
        manners
    };
    let [first, second] = learned_in(manners, 12).await;
    assert_eq!(first, second);
    first
}

#[tokio::test]
async fn the_empty_lists_of_too_few_rule_out_no_loss() {
    let cases = [beside(1, None), beside(2, None), beside(0, Some(IGNORANT))];
    assert_eq!(join_all(cases).await, [None; 3]);
}

#[tokio::test]
async fn a_witness_stands_in_for_the_missing_notaries() {
    let knowing = [taking(PROMPT, PROMPT), taking(SLOW, SLOW), taking(PROMPT, NEVER), IGNORANT];
    let cases = knowing.map(|witness| beside(1, Some(witness)));
    assert_eq!(join_all(cases).await, [Some(1), Some(1), None, Some(0)]);
}

/// That witness is a notary too, so the first call for lists would mostly reach it.
#[tokio::test]
async fn so_does_one_that_is_not_asked_as_a_notary() {
    let manners = |rosters: &Rosters, lies: &Lies| {
        let (duties, mut manners) = (rosters.duties(), vec![taking(NEVER, NEVER); 12]);
        let witness = duties.keepers(NodeId(0)).nth(1).unwrap();
        manners[other_notaries(rosters)[0].index()] = IGNORANT;
        manners[witness.index()] = taking(PROMPT, PROMPT);
        lies.state.lock().shun(witness, duties.notaries().len());
        manners
    };
    assert_eq!(learned_in(manners, 12).await, [Some(1); 2]);
}

#[tokio::test]
async fn any_three_notaries_are_enough() {
    assert_eq!(join_all([(); 4].map(|()| beside(3, None))).await, [Some(0); 4]);
}

/// Of 60 nodes, three may lie.
#[tokio::test]
async fn as_many_prompt_notaries_as_may_lie_hide_no_loss() {
    let manners = |rosters: &Rosters, _: &Lies| {
        let (duties, mut manners) = (rosters.duties(), vec![taking(NEVER, NEVER); 60]);
        let others =
            duties.notaries().iter().filter(|&&it| !duties.keepers(NodeId(0)).contains(&it));
        others.take(duties.max_liars()).for_each(|liar| manners[liar.index()] = IGNORANT);
        manners
    };
    assert_eq!(learned_in(manners, 60).await, [None; 2]);
}

/// The small side of a partition says the same when nothing was lost.
#[tokio::test]
#[should_panic(expected = "the loss is missed")]
async fn known_issue_three_notaries_that_have_not_heard_of_a_loss_do_not_rule_it_out() {
    let knowing = taking(NEVER, NEVER);
    let learned = learned([knowing, knowing, IGNORANT, IGNORANT, IGNORANT]).await;
    assert!(!learned.contains(&Some(0)), "the loss is missed");
}

/// A notary that has just started puts off its list until its peers have told it what they know.
#[tokio::test]
async fn proofs_of_rollbacks_are_asked_for_after_the_list() {
    let notaries = Mutex::new(Vec::new());
    learned_of(|_, _| vec![taking(SLOW, PROMPT); NOTARIES], NOTARIES, &notaries).await;
    assert!(notaries.lock().iter().all(|it| !it.was_asked_early.load(SeqCst)));
}

/// The first call for lists leaves out one notary of seven. Here that is the one that knows.
#[tokio::test]
async fn a_notary_that_was_not_asked_at_first_is_heard_too() {
    let manners = |rosters: &Rosters, lies: &Lies| {
        let (others, mut manners) = (other_notaries(rosters), vec![taking(NEVER, NEVER); 12]);
        for (notary, manner) in others.iter().zip([taking(PROMPT, PROMPT), IGNORANT, IGNORANT]) {
            manners[notary.index()] = manner;
        }
        lies.state.lock().shun(others[0], rosters.duties().notaries().len());
        manners
    };
    assert_eq!(learned_in(manners, 12).await, [Some(1); 2]);
}

#[tokio::test]
async fn a_liar_that_offers_what_it_does_not_give_gets_no_question_refused() {
    let mut manners = [Manner { has_loss: false, ..taking(SLOW, PROMPT) }; NOTARIES];
    manners[1] = taking(PROMPT, NEVER);
    assert_eq!(learned(manners).await, [Some(0); 2]);
}
