//! Gets each log's counts from its owner or, if that is silent, from one of its witnesses.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_check::{Certified, Row};
use inquest_find::{CountRequest, Counts, KEYS_PER_TABLE, keepers};
use inquest_net::{Client, Request, Response};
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
/// Keepers that are alive are waited for this many times as long as the first half took, since a
/// hub has that much more to count, and within these bounds.
const HUB_FACTOR: u32 = 30;
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(10);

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
    let (mut length, mut next_turn, mut patience) = (FIRST_TURN, started + FIRST_TURN, PATIENCE);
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
                        patience = (HUB_FACTOR * started.elapsed()).clamp(LEAST_PATIENCE, PATIENCE);
                    }
                }
                Some((node, Err(reason))) => drop(tally.gaps.insert(node, (reason, true))),
            },
            () = sleep_until(next_turn) => {
                // While most of a fleet is still counting, asking witnesses would only slow it.
                if tally.counts.len() >= half || started.elapsed() > PATIENCE / 2 {
                    turn.send_replace(started.elapsed() > patience);
                }
                next_turn += length;
            }
        }
    }
}

/// Asks one more keeper at each turn, and at each failure.
async fn count(
    client: &Client,
    liveness: &Liveness,
    (row, end): (&Row, Time),
    keepers: Vec<NodeId>,
    question: &ChangesQuestion,
    mut turns: watch::Receiver<bool>,
) -> Result<NodeCounts, String> {
    let (head, keys, scope) = (row.head.clone(), question.keys.clone(), question.scope);
    let (from, to) = (scope.from, scope.to.min(end));
    let request = &Request::Count(Box::new(CountRequest { head, keys, from, to }));
    let mut keepers = keepers.into_iter();
    let (mut calls, mut awaited, mut first_failure) = (FuturesUnordered::new(), Vec::new(), None);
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
    Err(first_failure.unwrap_or_else(|| "neither it nor its witnesses replied in time".to_owned()))
}

fn fits(Counts { busiest, .. }: &Counts, question: &ChangesQuestion) -> bool {
    busiest.len() <= KEYS_PER_TABLE * (question.keys.patterns.len() + 1)
        && busiest.iter().all(|it| it.count > 0 && question.keys.has(&it.key))
        && busiest.iter().map(|it| &it.key).all_unique()
}
