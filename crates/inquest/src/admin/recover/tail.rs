//! The inputs in blocks under a former key, so that an operator can tell whether they are real.

use std::time::{Duration, Instant};

use inquest_log::{Entry, Head, Log, PageSet, Record};
use inquest_net::{Request, Response};
use inquest_roster::{NodeId, Roster, Signed};
use inquest_rules::{Cause, Program};
use inquest_seal::recovery::{Link, LogPlan};
use serde::Serialize;

use crate::admin::survey::{Survey, call};

const PATIENCE: Duration = Duration::from_secs(20);
const MAX_BYTES: usize = 256 << 20;
const MAX_INPUTS: usize = 100_000;

#[derive(Serialize)]
pub struct Tail {
    pub node: String,
    pub keeper: String,
    pub until: String,
    /// The earliest comes first.
    pub inputs: Vec<String>,
    /// Whether all of its blocks were read.
    #[serde(rename = "complete")]
    pub is_whole: bool,
    #[serde(skip)]
    pub is_trusted: bool,
    #[serde(skip)]
    pub head: Head,
}

impl Tail {
    /// `log` is of a plan that trusts no tail.
    pub async fn all_of(log: &LogPlan, is_trusted: bool, survey: &Survey) -> Vec<Self> {
        let mut tails = Vec::new();
        for (keeper, tail) in &log.untrusted {
            tails.extend(Self::read(log, (keeper, tail), is_trusted, survey).await);
        }
        tails
    }

    async fn read(
        log: &LogPlan,
        (keeper, tail): (&NodeId, &Signed<Head>),
        is_trusted: bool,
        survey: &Survey,
    ) -> Option<Self> {
        let roster = survey.rosters.latest();
        let program = Program::parse(&roster.program).ok()?;
        let (pages, mut records, mut is_whole) = (PageSet::new(), Vec::new(), false);
        let (began, mut head) = (Instant::now(), tail.body);
        for number in (0..tail.body.blocks).rev().take_while(|_| began.elapsed() < PATIENCE) {
            // The keeper may have another branch's block under this number.
            let request = Request::BlockOf { owner: log.node, head };
            let Some(Response::Blocks(blocks)) = ask(survey, *keeper, &request).await else {
                break;
            };
            for page in blocks.into_iter().flatten() {
                pages.insert(page);
            }
            let Some((inputs, before)) = inputs_in(&tail.body, &pages, number) else { break };
            records.extend(inputs.into_iter().rev());
            head = before;
            is_whole = is_kept(&head, log, survey).await;
            if is_whole || records.len() > MAX_INPUTS || pages.packed_bytes() > MAX_BYTES {
                break;
            }
        }
        Some(Self {
            node: roster.name(log.node),
            keeper: roster.name(*keeper),
            until: tail.body.closed.to_string(),
            inputs: records.iter().rev().filter_map(|it| describe(it, &program, roster)).collect(),
            is_whole,
            is_trusted,
            head: tail.body,
        })
    }
}

/// With the head before that block.
fn inputs_in(tail: &Head, pages: &PageSet, block: u64) -> Option<(Vec<Record>, Head)> {
    let (log, mut inputs) = (Log::new(tail, pages), Vec::new());
    for record in log.records(log.block(block).ok()?.positions) {
        let record = record.ok().filter(|_| inputs.len() < MAX_INPUTS)?;
        let event = record.entry.event();
        if event.is_some_and(|it| matches!(it.cause, Cause::Input | Cause::Choice { .. })) {
            inputs.push(record);
        }
    }
    Some((inputs, log.head_at(block).ok()?))
}

/// Whether the plan's log has this head.
async fn is_kept(head: &Head, log: &LogPlan, survey: &Survey) -> bool {
    let end = log.head.unwrap_or(Head::EMPTY);
    if head.blocks == 0 || head.blocks >= end.blocks {
        return head.blocks == 0 || head.root == end.root;
    }
    let request = Request::Links(vec![Link { owner: log.node, head: end, from: head.blocks }]);
    let Some(&keeper) = log.keepers.first() else { return false };
    let Some(Response::Links(proofs)) = ask(survey, keeper, &request).await else { return false };
    proofs.iter().flatten().any(|proof| proof.proves(Some(head), &end))
}

async fn ask(survey: &Survey, node: NodeId, request: &Request) -> Option<Response> {
    call(&survey.running.get(&node)?.client, node, request).await.ok()
}

fn describe(record: &Record, program: &Program, roster: &Roster) -> Option<String> {
    let Entry::Event { event, note } = &record.entry else { return None };
    let verb = if event.present { "put" } else { "drop" };
    let by = note.as_ref().map(|note| format!(", by {}", note.who)).unwrap_or_default();
    Some(format!("{} {verb} {}{by}", record.time, program.show(&event.tuple, roster)))
}
