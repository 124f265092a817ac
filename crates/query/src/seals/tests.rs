//! What an asker makes of a fleet that it reaches only in part. Each node is a script on loopback.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use inquest_check::seal::{Row, Seal};
use inquest_log::Head;
use inquest_net::{Call, Client, Refusal, Request, Response};
use inquest_roster::{Format, Incarnation, NodeId, Rosters, Signer, Time, decode};
use inquest_seal::{Halt, Sealing};
use itertools::Itertools;
use tokio::net::TcpListener;

use crate::scripted::{OPERATOR, found, key, serve};
use crate::{AskError, Asker, HorizonState};

#[derive(Clone, Default)]
struct Script {
    seal: Option<Arc<Seal>>,
    seen: Option<Arc<Seal>>,
    halt: Option<Halt>,
    obstacle: Option<String>,
    seal_delay: Duration,
}

struct Stage {
    rosters: Rosters,
    /// Those that are left accept no connection, as if packets were dropped.
    listeners: Vec<Option<TcpListener>>,
}

impl Script {
    fn having(seal: &Arc<Seal>) -> Self {
        Self { seal: Some(seal.clone()), ..Self::having_seen(seal) }
    }

    fn having_seen(seal: &Arc<Seal>) -> Self {
        Self { seen: Some(seal.clone()), ..Self::default() }
    }

    fn reply(&self, request: &Request) -> Response {
        match (request, &self.obstacle) {
            (Request::Seal { .. }, _) => {
                Response::Seal(self.seal.as_deref().cloned().map(Box::new))
            }
            (Request::Seen { .. }, _) => {
                Response::Seen(self.seen.as_ref().map(|it| it.excerpt(NodeId(0)).into()))
            }
            (Request::LogTime, Some(why)) => Response::Refused(Refusal::NotRecording(why.clone())),
            (Request::LogTime, None) => {
                Response::LogTime(self.seen.as_ref().map_or(Time(u64::MAX), |it| it.header.time))
            }
            (Request::Status, _) => Response::Status(Box::default()),
            (Request::BriefSealing, _) => {
                Response::Sealing(Sealing { halt: self.halt.clone(), ..Sealing::default() }.into())
            }
            (Request::Sealing, _) => {
                let seen = self.seal.as_ref().map(|it| it.excerpt(NodeId(0)).into());
                Response::Sealing(
                    Sealing { halt: self.halt.clone(), seen, ..Sealing::default() }.into(),
                )
            }
            (Request::Faults { .. }, _) => Response::Faults { evidence: Vec::new(), total: 0 },
            _ => Response::Refused(Refusal::Busy),
        }
    }
}

impl Stage {
    async fn new(size: usize) -> Self {
        let (listeners, rosters) = found(Format::LATEST, size).await;
        Self { rosters, listeners: listeners.into_iter().map(Some).collect() }
    }

    fn seal(&self, height: u64, time: Time) -> Arc<Seal> {
        let signer =
            |it: NodeId| Signer::new(key(it.index()), &self.rosters, it, Incarnation([1; 8]));
        let signers = self.notaries().into_iter().map(signer).collect_vec();
        let row = |it: &Signer| Row::new(it.sign(Head { closed: time, ..Head::EMPTY }), Vec::new());
        Arc::new(Seal::signed_by(&signers, &self.rosters, height, time, signers.iter().map(row)))
    }

    fn notaries(&self) -> Vec<NodeId> {
        self.rosters.duties().notaries().to_vec()
    }

    fn others(&self) -> Vec<NodeId> {
        self.rosters.latest().active().filter(|&it| !self.rosters.duties().is_notary(it)).collect()
    }

    fn start(&mut self, nodes: &[NodeId], script: &Script) {
        for node in nodes.iter().map(|it| it.index()) {
            let (listener, script) = (self.listeners[node].take().unwrap(), script.clone());
            serve(node, &self.rosters, listener, move |call: Call| {
                let reply = script.reply(&decode(&call.request).unwrap());
                let delay = script.seal_delay * u32::from(matches!(reply, Response::Seal(_)));
                tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    call.responder.send(&reply);
                });
            });
        }
    }

    fn asker(&self) -> Asker {
        Asker::with_client(Client::new(self.rosters.clone(), key(OPERATOR)), key(OPERATOR)).unwrap()
    }
}

/// Of 28 notaries, which are asked in a random order.
#[tokio::test]
async fn the_only_notary_in_reach_is_found() {
    let mut stage = Stage::new(160).await;
    stage.others().iter().for_each(|it| stage.listeners[it.index()] = None);
    stage.start(&stage.notaries()[..1], &Script::having(&stage.seal(1, Time(9))));
    let ask = async |_| stage.asker().seal_for(Time(9)).await.is_ok();
    assert_eq!(join_all((0..12).map(ask)).await, [true; 12]);
}

/// The asker's clock is 10 s slow, so the seal of the notaries that are cut off looks fresh.
#[tokio::test]
async fn now_is_not_taken_from_a_notary_that_is_cut_off() {
    let mut stage = Stage::new(7).await;
    let (cut, now) = (Time::now(), Time::now().plus_ms(10_000));
    let (notaries, seal_delay) = (stage.notaries(), Duration::from_millis(600));
    stage.start(&notaries[..2], &Script::having(&stage.seal(1, cut)));
    stage.start(&notaries[2..], &Script { seal_delay, ..Script::having(&stage.seal(11, now)) });
    assert_eq!(stage.asker().present(None).await.unwrap(), now);
}

#[tokio::test]
async fn now_is_refused_if_a_node_proves_a_later_seal_than_any_notary_in_reach_has() {
    let mut stage = Stage::new(8).await;
    stage.start(&stage.notaries(), &Script::having(&stage.seal(1, Time(9))));
    stage.start(&stage.others(), &Script::having_seen(&stage.seal(11, Time(10_009))));
    let present = stage.asker().present(None).await;
    assert!(matches!(present, Err(AskError::Refused { .. })), "{present:?}");
}

#[tokio::test]
async fn a_late_time_with_no_seal_to_prove_it_does_not_move_now() {
    let mut stage = Stage::new(8).await;
    stage.start(&stage.notaries(), &Script::having(&stage.seal(1, Time(9))));
    stage.start(&stage.others(), &Script::default());
    assert_eq!(stage.asker().present(None).await.unwrap(), Time(9));
}

#[tokio::test]
async fn status_says_to_recover_when_every_notary_is_empty() {
    let mut stage = Stage::new(8).await;
    let halt = Some(Halt::AwaitsTable { height: 5, time: Time(9) });
    stage.start(&stage.notaries(), &Script { halt, ..Script::default() });
    stage.start(&stage.others(), &Script::having_seen(&stage.seal(5, Time(9))));
    let fleet = stage.asker().status().await.unwrap();
    assert!(fleet.needs_recovery.is_some() && !fleet.faults_complete);
    assert_eq!((fleet.seal_height, fleet.table_height), (5, Some(0)));
    assert_eq!(fleet.horizon_state, HorizonState::Stale);
}

/// Every seal is old, as in an overloaded fleet. One notary that has gone on may be a liar. The others may have
/// been asked before they had the seal that one waits for.
#[tokio::test]
async fn status_does_not_say_to_recover_for_a_notary_that_is_only_behind() {
    for (ahead, (height, time), needs_recovery) in
        [(6, (8, 3_009), false), (6, (5, 9), false), (6, (4, 8), false), (1, (8, 3_009), true)]
    {
        let mut stage = Stage::new(7).await;
        let (notaries, halt) =
            (stage.notaries(), Some(Halt::AwaitsTable { height: 5, time: Time(9) }));
        stage.start(&notaries[..ahead], &Script::having(&stage.seal(height, Time(time))));
        stage
            .start(&notaries[ahead..], &Script { halt, ..Script::having(&stage.seal(4, Time(8))) });
        let fleet = stage.asker().status().await.unwrap();
        assert_eq!(fleet.needs_recovery.is_some(), needs_recovery, "{:?}", fleet.needs_recovery);
    }
}

#[tokio::test]
async fn status_lists_a_waiting_node_behind_many_dead_ones() {
    let mut stage = Stage::new(60).await;
    stage.start(&stage.notaries(), &Script::having(&stage.seal(1, Time(9))));
    let (last, why) = (stage.others().pop().unwrap(), "an operator".to_owned());
    stage.start(&[last], &Script { obstacle: Some(why.clone()), ..Script::default() });
    let (asker, name) = (stage.asker(), stage.rosters.latest().name(last));
    assert_eq!(asker.status().await.unwrap().waiting, [(name, why)].into());
}
