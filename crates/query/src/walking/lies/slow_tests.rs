//! Notaries on loopback that take their time. `r-0` has admitted a loss.

use bytes::Bytes;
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
const IGNORANT: Manner = Manner { to_list: PROMPT, to_give: PROMPT, has_loss: false };

#[derive(Clone, Copy)]
struct Manner {
    to_list: Duration,
    to_give: Duration,
    has_loss: bool,
}

struct Notary(Manner, Evidence);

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
        let Self(Manner { to_list, to_give, has_loss }, loss) = self;
        let (delay, reply) = match decode(&call.request) {
            Ok(Request::Liars) => {
                (*to_list, Response::Liars(Vec::from_iter(has_loss.then_some((NodeId(0), 1)))))
            }
            Ok(Request::Rollbacks) => (*to_list, Response::Rollbacks(Vec::new())),
            _ => (*to_give, Response::Faults { evidence: vec![loss.clone()], total: 1 }),
        };
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            call.responder.send(&reply);
        });
    }
}

fn taking(to_list: Duration, to_give: Duration) -> Manner {
    Manner { to_list, to_give, has_loss: true }
}

/// How many losses of `r-0` each of two questions at the same time learns of. None if it learns of none,
/// and cannot rule them out.
async fn learned(manners: [Manner; NOTARIES]) -> [Option<usize>; 2] {
    learned_in(|_| manners.to_vec(), NOTARIES).await
}

async fn learned_in(manners: impl Fn(&Rosters) -> Vec<Manner>, size: usize) -> [Option<usize>; 2] {
    let key = |seed: usize| SecretKey::from_seed([seed as u8; 32]);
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
    let owner = Signer::new(key(0), &rosters, NodeId(0), Incarnation([1; 8]));
    let loss = Evidence::LostSpan(owner.sign(LostSpan { from: Time(1), until: Time(2) }));
    for (number, (listener, manner)) in listeners.into_iter().zip(manners(&rosters)).enumerate() {
        let notary = Arc::new(Notary(manner, loss.clone()));
        tokio::spawn(Mesh::new(key(number), rosters.clone(), 0, notary).unwrap().listen(listener));
    }
    let lies = Lies::new(Client::new(rosters.clone(), key(99)));
    let cluster = Arc::new(Cluster::new(rosters).unwrap());
    let ask = async || {
        let Known { lies, unknown, .. } = lies.among(&cluster, |node| node == NodeId(0)).await;
        (!lies.is_empty() || unknown.is_empty()).then_some(lies.len())
    };
    tokio::join!(ask(), ask()).into()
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

/// Of 12 nodes, only some notaries that keep nothing of `r-0` run, with empty lists, and maybe a witness.
async fn beside(notaries: usize, witness: Option<Manner>) -> Option<usize> {
    let manners = |rosters: &Rosters| {
        let (duties, mut manners) = (rosters.duties(), vec![taking(NEVER, NEVER); 12]);
        let keepers = duties.keepers(NodeId(0)).collect_vec();
        for notary in duties.notaries().iter().filter(|it| !keepers.contains(it)).take(notaries) {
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

#[tokio::test]
async fn any_three_notaries_are_enough() {
    assert_eq!(join_all([(); 4].map(|()| beside(3, None))).await, [Some(0); 4]);
}

#[tokio::test]
async fn a_liar_that_offers_what_it_does_not_give_gets_no_question_refused() {
    let mut manners = [Manner { has_loss: false, ..taking(SLOW, PROMPT) }; NOTARIES];
    manners[1] = taking(PROMPT, NEVER);
    assert_eq!(learned(manners).await, [Some(0); 2]);
}
