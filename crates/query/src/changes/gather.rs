//! Gets each log's counts from its owner or, if that is silent, from one of its witnesses.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_check::{Certified, Row};
use inquest_find::{CountRequest, Counts, KEYS_PER_TABLE, keepers};
use inquest_net::{CallError, Client, Refusal, Request, Response};
use inquest_roster::{NodeId, Time};
use itertools::Itertools;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::{ChangesQuestion, Leavers, NodeCounts, Tally};
use crate::Asker;
use crate::liveness::Liveness;

/// Counting takes as long as the window is busy. So a node is slow only beside the others: the next
/// keeper of its log is asked whenever this, or as long as the first half took, has passed again.
const LEAST_TURN: Duration = Duration::from_millis(300);
/// The turn while fewer than half have replied, as when only one node is asked.
const FIRST_TURN: Duration = Duration::from_millis(1000);
/// Witnesses are asked by then, however few have replied.
const CROWD_WAIT: Duration = Duration::from_secs(5);
/// For keepers that are alive. How long the others took says nothing about the busiest log.
const PATIENCE: Duration = Duration::from_secs(30);

const NO_REPLY: &str = "neither it nor its witnesses replied in time";

pub(super) async fn gather(
    asker: &Asker,
    seal: &Certified,
    question: &ChangesQuestion,
    nodes: impl IntoIterator<Item = NodeId>,
    leavers: &Leavers,
) -> Tally {
    let (cluster, scope, mut tally) = (asker.cluster(), question.scope, Tally::default());
    // Each turn says whether it is too late.
    let (turn, turns) = watch::channel(false);
    let (mut calls, liveness) = (FuturesUnordered::new(), &Liveness::default());
    for node in nodes {
        let Some(row) = seal.row(node) else { continue };
        let end = leavers.get(&node).copied().unwrap_or(row.head.body.closed);
        if end >= scope.from {
            let (turns, mut keepers) = (turns.clone(), keepers(&cluster, seal, row));
            // Those that the roster excludes come last, so that they use up no turns.
            keepers.sort_by_key(|&keeper| !cluster.roster().is_active(keeper));
            calls.push(async move {
                (node, count(asker.client(), liveness, (row, end), keepers, question, turns).await)
            });
        }
    }
    let (started, half) = (Instant::now(), calls.len() / 2);
    let (mut length, mut next_turn) = (FIRST_TURN, started + FIRST_TURN);
    loop {
        tokio::select! {
            counted = calls.next() => match counted {
                None => return tally,
                Some((node, Ok(counted))) => {
                    if let Some(until) = counted.counts.lost_until {
                        tally.gaps.insert(node, (format!("it lost some of its log up to {until}"), false));
                    }
                    tally.counts.insert(node, counted);
                    if tally.counts.len() == half {
                        length = started.elapsed().max(LEAST_TURN);
                        next_turn = Instant::now() + length;
                    }
                }
                Some((node, Err(gap))) => drop(tally.gaps.insert(node, gap)),
            },
            () = sleep_until(next_turn) => {
                // While most of a fleet is still counting, asking witnesses would only slow it.
                if tally.counts.len() >= half || started.elapsed() > CROWD_WAIT {
                    turn.send_replace(started.elapsed() > PATIENCE);
                }
                next_turn += length;
            }
        }
    }
}

/// Asks one more keeper at each turn, and at each failure. An error says whether asking again can help.
async fn count(
    client: &Client,
    liveness: &Liveness,
    (row, end): (&Row, Time),
    keepers: Vec<NodeId>,
    question: &ChangesQuestion,
    mut turns: watch::Receiver<bool>,
) -> Result<NodeCounts, (String, bool)> {
    let (head, keys, scope) = (row.head.clone(), question.keys.clone(), question.scope);
    let (from, to) = (scope.from, scope.to.min(end));
    let request = &Request::Count(Box::new(CountRequest { head, keys, from, to }));
    let (count, mut keepers) = (keepers.len(), keepers.into_iter());
    let (mut calls, mut awaited, mut first_failure) = (FuturesUnordered::new(), Vec::new(), None);
    let mut too_large = 0;
    while !*turns.borrow_and_update() {
        match keepers.next() {
            Some(by) => {
                awaited.push(by);
                calls.push(async move { (by, client.call(by, request).await) });
            }
            None if awaited.iter().all(|&by| liveness.is_away(client, by)) => break,
            None => {}
        }
        let failure = tokio::select! {
            reply = calls.next() => match reply {
                None => break,
                Some((by, Ok(Response::Counts(counts)))) if fits(&counts, question) => {
                    return Ok(NodeCounts { by, counts: *counts });
                }
                Some((by, reply)) => {
                    awaited.retain(|&other| other != by);
                    let is_too_large = |it: &CallError| matches!(it, CallError::Refused(it) if *it == Refusal::too_much_to_count());
                    too_large += usize::from(reply.as_ref().is_err_and(is_too_large));
                    reply.map_or_else(|error| error.to_string(), |_| "its reply makes no sense".into())
                }
            },
            _ = turns.changed() => {
                awaited.iter().for_each(|&by| client.ping(by));
                continue;
            }
        };
        first_failure.get_or_insert(format!("{failure:.200}"));
    }
    let failure = first_failure.filter(|_| awaited.is_empty());
    match too_large > count / 2 {
        true => Err((Refusal::too_much_to_count().to_string(), false)),
        false => Err((failure.unwrap_or_else(|| NO_REPLY.to_owned()), true)),
    }
}

fn fits(Counts { busiest, .. }: &Counts, question: &ChangesQuestion) -> bool {
    busiest.len() <= KEYS_PER_TABLE * (question.keys.patterns.len() + 1)
        && busiest.iter().all(|it| it.count > 0 && question.keys.has(&it.key))
        && busiest.iter().map(|it| &it.key).all_unique()
}

#[cfg(test)]
mod tests {
    use inquest_check::{Scope, Seal};
    use inquest_log::Head;
    use inquest_roster::{Format, Incarnation, Signer, decode};

    use super::*;
    use crate::scripted::{OPERATOR, found, key, serve};

    /// Seven quiet logs, and that of the first node, for which each keeper gives `reply` after `delay`.
    async fn gather_beside(delay: Duration, reply: fn() -> Response) -> Tally {
        let (listeners, rosters) = found(Format::LATEST, 8).await;
        for (node, listener) in listeners.into_iter().enumerate() {
            serve(node, &rosters, listener, move |call| {
                let Ok(request @ Request::Count(_)) = decode(&call.request) else { return };
                assert!(request.can_wait());
                let is_busy = matches!(request, Request::Count(it) if it.head.signer == NodeId(0));
                tokio::spawn(async move {
                    tokio::time::sleep(delay * u32::from(is_busy)).await;
                    call.responder.send(&if is_busy {
                        reply()
                    } else {
                        Response::Counts(<_>::default())
                    });
                });
            });
        }
        let (nodes, time) = (rosters.latest().active().collect_vec(), Time::now());
        let signer = |it: &NodeId| Signer::new(key(it.index()), &rosters, *it, Incarnation([1; 8]));
        let row = |it| Row::new(signer(it).sign(Head { closed: time, ..Head::EMPTY }), Vec::new());
        let notaries = rosters.duties().notaries().iter().map(signer).collect_vec();
        let seal = Seal::signed_by(&notaries, &rosters, 1, time, nodes.iter().map(row));
        let client = Client::new(rosters.clone(), key(OPERATOR));
        let asker = Asker::with_client(client, key(OPERATOR)).unwrap();
        let cluster = asker.cluster();
        let (program, scope) =
            (cluster.latest_program(), Scope { from: time, to: time, lookback_ms: 0 });
        let keys = program.pattern(program.tables()[0].id, &[]).unwrap();
        let question = ChangesQuestion::of_key(&cluster, None, &keys, scope, 1_000);
        gather(&asker, &seal.certify(&rosters).unwrap(), &question, nodes, &Leavers::new()).await
    }

    #[tokio::test]
    async fn the_busiest_log_is_waited_for_however_quick_the_rest_are() {
        let tally =
            gather_beside(Duration::from_secs(4), || Response::Counts(<_>::default())).await;
        assert_eq!((tally.counts.len(), tally.gaps.len()), (8, 0));
    }

    #[tokio::test]
    async fn asking_again_is_not_advised_for_a_log_that_is_too_large_to_count() {
        let refusal = || Response::Refused(Refusal::too_much_to_count());
        let tally = gather_beside(Duration::ZERO, refusal).await;
        assert_eq!(tally.gaps[&NodeId(0)], (Refusal::too_much_to_count().to_string(), false));
    }
}
