//! An asker that keeps a seal, against a liar whose batch is logged only after that seal.

use inquest_check::{Answer, Question, Seal, Subject};
use inquest_log::{Cursor, PageSet};
use inquest_net::{Call, Client, Refusal, Request, Response};
use inquest_roster::{Member, decode};
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id, operator};
use crate::{Asker, scripted};

const LIAR: usize = 1;

/// A stage whose nodes take calls on loopback.
struct Fleet {
    stage: Stage,
    calls: UnboundedReceiver<(usize, Call)>,
    height: u64,
}

impl Fleet {
    async fn serving(mut stage: Stage) -> Self {
        let mut listeners = Vec::new();
        for _ in &stage.nodes {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        stage.amend(|roster| {
            let moved = roster.members().zip(&listeners).map(|((_, member), listener)| Member {
                address: listener.local_addr().unwrap().to_string(),
                ..member.clone()
            });
            roster.nodes = moved.collect();
        });
        let (sender, calls) = unbounded_channel();
        for (node, listener) in listeners.into_iter().enumerate() {
            let (sender, rosters) = (sender.clone(), stage.cluster.rosters());
            scripted::serve(node, rosters, listener, move |call| _ = sender.send((node, call)));
        }
        Self { stage, calls, height: 0 }
    }

    fn asker(&self) -> Asker {
        let client = Client::new(self.stage.cluster.rosters().clone(), operator());
        Asker::with_client(client, operator()).unwrap()
    }

    /// Seals the logs as they are now, and asks once the asker has that seal.
    async fn ask(&mut self, asker: &Asker, question: &Question) -> Answer {
        self.height += 1;
        let Self { stage, calls, height } = self;
        let (rows, signers) = (stage.rows(), stage.nodes.iter().map(|node| &node.signer));
        let ((head, notes), horizon) = (stage.fleet_log(&rows), stage.now.minus_ms(1));
        let (rosters, notes) = (stage.cluster.rosters(), PageSet::from_iter(notes));
        let seal = Seal::signed_with_notes(signers, rosters, (*height, horizon), rows, Some(head));
        let respond = |node, request| match request {
            Request::Seal { .. } => Response::Seal(Some(seal.clone().into())),
            Request::Read(read) => Response::Read(stage.reply(id(node), &read).unwrap().into()),
            Request::FleetNotes(request) => Response::FleetNotes(request.serve(&notes)),
            Request::Liars => Response::Liars(Vec::new()),
            Request::BriefSealing => Response::Sealing(<_>::default()),
            _ => Response::Refused(Refusal::unreadable()),
        };
        let serve = async {
            while let Some((node, call)) = calls.recv().await {
                call.responder.send(&respond(node, decode(&call.request).unwrap()));
            }
        };
        let ask = async {
            while asker.seal().await.unwrap().height() < *height {
                tokio::task::yield_now().await;
            }
            asker.ask(question.clone()).await.unwrap().answer
        };
        tokio::select! {
            answer = ask => answer,
            () = serve => unreachable!("the nodes serve until the test ends"),
        }
    }
}

#[tokio::test]
async fn a_liar_whose_acknowledgement_is_sealed_after_a_kept_seal_is_named_under_a_later_one() {
    // The liar acknowledges a withdrawal that it does not log, and that takes 8 s to get back.
    let mut stage = Stage::converged(&[(0, LIAR, 1)]);
    stage.retract(0, &format!("originate({PREFIX})"));
    let withdrawal = stage.tell(0, LIAR).commitment.body.sent.unwrap();
    stage.nodes[LIAR].incoming[0] =
        Some(Cursor { session: withdrawal.session, until: withdrawal.until });
    let acknowledgement = stage.batch(LIAR, 0);
    stage.close(100);
    let question = stage.question(Subject::Get { node: id(LIAR), pattern: stage.pattern(ROUTE) });
    let mut fleet = Fleet::serving(stage).await;
    let warm = fleet.asker();

    fleet.stage.close(6_000);
    let first = fleet.ask(&warm, &question).await;
    assert!(!first.names_a_liar(), "nothing proves the lie yet");
    fleet.stage.close(2_000);
    assert_eq!(fleet.ask(&warm, &question).await.seal, first.seal, "the seal is kept");
    fleet.stage.accept(0, &acknowledgement);

    // The first seal is 6 s past the window, and so stays for 6 s. The next ones are kept for longer.
    for ms in [5_000, 5_000, 40_000, 50_000, 50_000, 50_000] {
        fleet.stage.close(ms);
        let answer = fleet.ask(&warm, &question).await;
        let cold = fleet.ask(&fleet.asker(), &question).await;
        assert!(cold.faults.iter().map(|fault| &fault.node).eq(["r-1"]), "{cold:#?}");
        assert_eq!((answer.named(), answer.digest), (cold.named(), cold.digest));
    }
}
