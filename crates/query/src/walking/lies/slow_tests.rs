//! Notaries on loopback that take their time. `r-0` has admitted a loss, which in roster format 2 only their lists show.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use inquest_check::seal::{LossKind, Row, Seal, SealedLoss};
use inquest_check::{Question, Scope, Subject};
use inquest_log::Head;
use inquest_net::{Call, Refusal};
use inquest_roster::{Format, Incarnation, Rosters, Signer, Time, decode};
use inquest_seal::{Conflict, Halt, Sealing};

use super::*;
use crate::scripted::{OPERATOR, found, key, serve};
use crate::walking::Walker;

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
    /// It runs 0.3.0.
    is_old: bool,
}

struct Notary {
    manner: Manner,
    loss: Evidence,
    /// Release 0.5.0 cannot be.
    is_brief: bool,
    sealing: Sealing,
    has_listed: Arc<AtomicBool>,
    /// For its proofs of rollbacks, before it had given a list.
    was_asked_early: AtomicBool,
}

impl Notary {
    fn new(manner: Manner, rosters: &Rosters) -> Self {
        let owner = Signer::new(key(0), rosters, NodeId(0), Incarnation([1; 8]));
        let loss = Evidence::LostSpan(owner.sign(LostSpan { from: Time(1), until: Time(2) }));
        let (sealing, has_listed, was_asked_early) = Default::default();
        Self { manner, loss, is_brief: true, sealing, has_listed, was_asked_early }
    }

    fn call(&self, call: Call) {
        let Self { manner: Manner { to_list, to_give, has_loss, is_old }, loss, .. } = self;
        let (delay, reply) = match decode(&call.request) {
            Ok(Request::Liars) => {
                (*to_list, Response::Liars(Vec::from_iter(has_loss.then_some((NodeId(0), 1)))))
            }
            Ok(Request::Sealing | Request::BriefSealing) if *is_old => {
                (PROMPT, Response::Refused(Refusal::unreadable()))
            }
            Ok(Request::BriefSealing) if !self.is_brief => {
                (PROMPT, Response::Refused(Refusal::unreadable()))
            }
            Ok(Request::Sealing | Request::BriefSealing) => {
                (PROMPT, Response::Sealing(self.sealing.clone().into()))
            }
            Ok(Request::Rollbacks) => {
                self.was_asked_early.fetch_or(!self.has_listed.load(SeqCst), SeqCst);
                (PROMPT, Response::Rollbacks(Vec::new()))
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
    learned_in(|_| manners.to_vec(), NOTARIES).await
}

async fn learned_in(manners: impl Fn(&Rosters) -> Vec<Manner>, size: usize) -> [Option<usize>; 2] {
    learned_of(manners, size, &Mutex::default()).await
}

/// Adds the nodes to `started`.
async fn learned_of(
    manners: impl Fn(&Rosters) -> Vec<Manner>,
    size: usize,
    started: &Mutex<Vec<Arc<Notary>>>,
) -> [Option<usize>; 2] {
    let (listeners, rosters) = found(Format::Second, size).await;
    let lies = Lies::new(Client::new(rosters.clone(), key(OPERATOR)));
    let manners = manners(&rosters);
    for (number, (listener, manner)) in listeners.into_iter().zip(manners).enumerate() {
        let notary = Arc::new(Notary::new(manner, &rosters));
        started.lock().push(notary.clone());
        serve(number, &rosters, listener, move |call| notary.call(call));
    }
    let cluster = Arc::new(Cluster::new(rosters).unwrap());
    let ask = async || {
        let Known { lies, unknown, .. } = lies.among(&cluster, |node| node == NodeId(0)).await;
        (!lies.is_empty() || unknown.is_empty()).then_some(lies.len())
    };
    tokio::join!(ask(), ask()).into()
}

/// The answer to a question that reads no log, in the latest roster format. The seal has that loss, if any.
async fn members(
    manners: [Manner; NOTARIES],
    loss: Option<SealedLoss>,
    sealing: impl Fn(usize, &Conflict) -> Sealing,
) -> Answer {
    let (listeners, rosters) = found(Format::LATEST, NOTARIES).await;
    let signer = |node: NodeId| Signer::new(key(node.index()), &rosters, node, Incarnation([1; 8]));
    let signers = rosters.latest().active().map(signer).collect_vec();
    let row = |it: &Signer| Row::new(it.sign(Head { closed: Time(9), ..Head::EMPTY }), Vec::new());
    let mut rows = signers.iter().map(row).collect_vec();
    rows[0].lost.extend(loss);
    let seal = |time| Seal::signed_by(&signers, &rosters, 1, Time(time), rows.clone());
    let conflict = Conflict([8, 9].map(|time| Arc::new(seal(time).excerpt(NodeId(0)))));
    for (number, (listener, manner)) in listeners.into_iter().zip(manners).enumerate() {
        let notary = Notary {
            sealing: sealing(number, &conflict),
            is_brief: number % 2 == 0,
            ..Notary::new(manner, &rosters)
        };
        serve(number, &rosters, listener, move |call| notary.call(call));
    }
    let (seal, walker) = (
        seal(9).certify(&rosters).unwrap(),
        Walker::new(Client::new(rosters.clone(), key(OPERATOR))),
    );
    let question = Question {
        subject: Subject::Members,
        scope: Scope { from: Time(2), to: Time(2), lookback_ms: 0 },
    };
    let cluster = Arc::new(Cluster::new(rosters).unwrap());
    walker
        .walk(
            cluster,
            seal.into(),
            &question,
            &mut walker.budgets.open(&question, <_>::default()),
            &mut |_| {},
            None,
        )
        .await
        .unwrap()
        .answer
}

fn gaps(answer: &Answer) -> Vec<(&str, bool)> {
    answer.missing.iter().map(|gap| (&*gap.node, gap.retry)).collect()
}

#[tokio::test]
async fn a_lone_correct_witness_is_enough_for_a_complete_answer() {
    let mut manners = [taking(NEVER, NEVER); NOTARIES];
    manners[1] = IGNORANT;
    assert_eq!(gaps(&members(manners, None, |_, _| Sealing::default()).await), []);
}

#[tokio::test]
async fn three_notaries_that_have_not_heard_of_a_loss_do_not_rule_it_out() {
    let knowing = taking(NEVER, NEVER);
    let loss = SealedLoss { kind: LossKind::Writes, from: Time(1), until: Time(2), blocks: (0, 0) };
    let manners = [knowing, knowing, IGNORANT, IGNORANT, IGNORANT];
    assert_eq!(
        gaps(&members(manners, Some(loss), |_, _| Sealing::default()).await),
        [("r-0", false)]
    );
}

#[tokio::test]
async fn a_rollback_makes_answers_partial_by_one_proof_or_more_claims_than_may_be_lies() {
    type Says = fn(&Conflict) -> Halt;
    let proof: Says = |conflict| Halt::Conflict(conflict.clone().into());
    let forgery: Says = |it| Halt::Conflict(Conflict([it.0[0].clone(), it.0[0].clone()]).into());
    let claim: Says = |_| Halt::WentBack(Vec::new());
    let wait: Says = |_| Halt::AwaitsTable { height: 2, time: Time(10) };
    let marked: Says = |_| Halt::Marked { sound: 1, needed: 2 };
    // The others reply, and so are all heard.
    let manners = [IGNORANT, IGNORANT, IGNORANT, taking(NEVER, NEVER), taking(NEVER, NEVER)];
    for (says, halted, is_partial) in [
        (proof, 1, true),
        (forgery, 1, false),
        (claim, 1, false),
        (claim, 2, true),
        (wait, 1, false),
        (wait, 3, true),
        (marked, 3, true),
    ] {
        let sealing = |number, conflict: &Conflict| Sealing {
            halt: (number < halted).then(|| says(conflict)),
            ..Sealing::default()
        };
        let answer = members(manners, None, sealing).await;
        assert_eq!(answer.missing.len(), if is_partial { NOTARIES } else { 0 }, "{halted}");
        assert!(answer.missing.iter().all(|gap| gap.retry && gap.reason.contains("recover")));
    }
}

#[tokio::test]
async fn the_lists_of_notaries_that_run_the_last_release_count() {
    for has_loss in [false, true] {
        let old = Manner { has_loss, is_old: true, ..IGNORANT };
        assert_eq!(learned([old; NOTARIES]).await, [Some(has_loss.into()); 2]);
    }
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

/// Of 12 nodes, only so many notaries run, with empty lists.
async fn beside(notaries: usize) -> [Option<usize>; 2] {
    let manners = |rosters: &Rosters| {
        let mut manners = vec![taking(NEVER, NEVER); 12];
        rosters.duties().notaries()[..notaries]
            .iter()
            .for_each(|it| manners[it.index()] = IGNORANT);
        manners
    };
    learned_in(manners, 12).await
}

#[tokio::test]
async fn the_empty_lists_of_too_few_rule_out_no_loss() {
    assert_eq!(join_all([beside(1), beside(2)]).await, [[None; 2]; 2]);
}

#[tokio::test]
async fn any_three_notaries_are_enough() {
    assert_eq!(join_all([(); 4].map(|()| beside(3))).await, [[Some(0); 2]; 4]);
}

/// Of 60 nodes, three may lie.
#[tokio::test]
async fn as_many_prompt_notaries_as_may_lie_hide_no_loss() {
    let manners = |rosters: &Rosters| {
        let (duties, mut manners) = (rosters.duties(), vec![taking(NEVER, NEVER); 60]);
        let others =
            duties.notaries().iter().filter(|&&it| !duties.keepers(NodeId(0)).contains(&it));
        others.take(duties.max_liars()).for_each(|liar| manners[liar.index()] = IGNORANT);
        manners
    };
    assert_eq!(learned_in(manners, 60).await, [None; 2]);
}

/// A notary that has just started puts off its list until its peers have told it what they know.
#[tokio::test]
async fn proofs_of_rollbacks_are_asked_for_after_the_list() {
    let notaries = Mutex::new(Vec::new());
    learned_of(|_| vec![taking(SLOW, PROMPT); NOTARIES], NOTARIES, &notaries).await;
    assert!(notaries.lock().iter().all(|it| !it.was_asked_early.load(SeqCst)));
}

#[tokio::test]
async fn a_liar_that_offers_what_it_does_not_give_gets_no_question_refused() {
    let mut manners = [Manner { has_loss: false, ..taking(SLOW, PROMPT) }; NOTARIES];
    manners[1] = taking(PROMPT, NEVER);
    assert_eq!(learned(manners).await, [Some(0); 2]);
}
