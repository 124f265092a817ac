//! What the running nodes have of seals and logs.

use std::collections::{BTreeMap, BTreeSet};

use inquest_net::{CallError, Refusal, Request, Response};
use inquest_roster::{NodeId, Standing, Time};
use inquest_seal::{Halt, Mark, Sealing, recovery};

use super::survey::Survey;

pub struct Inventories {
    pub found: recovery::Survey,
    /// When, by this machine's clock.
    pub asked: Time,
    pub answered: BTreeSet<NodeId>,
    /// The nodes that have yet to catch up from an empty or restored disk.
    pub marked: Vec<NodeId>,
    /// Whether a node says that the notaries have lost a seal of the present era.
    pub shows_rollback: bool,
}

impl Inventories {
    pub async fn take(survey: &Survey) -> Self {
        let (mut found, mut answered) = (recovery::Survey::new(&survey.rosters), BTreeSet::new());
        let (marks, began, mut shows_rollback) = (marks(survey).await, Time::now(), false);
        let mut replies = survey.call_patiently(marks.keys().map(|&it| (it, Request::Inventory)));
        while let Some(reply) = replies.join_next().await {
            if let Ok((node, _, Ok(Response::Inventory(mut inventory)))) = reply {
                inventory.sealing.mark = marks[&node];
                let sealing = &inventory.sealing;
                let is_halted = sealing.halt.as_ref().is_some_and(|halt| *halt != Halt::AwaitsEra);
                // A late disk knows only of the rollback that the last era has dealt with.
                shows_rollback |=
                    (is_halted || sealing.conflict.is_some()) && sealing.late.is_none();
                answered.insert(node);
                found.add(node, *inventory);
            }
        }
        let marked = marks.into_iter().filter(|(_, mark)| mark.is_some_and(Mark::stands));
        let marked = marked.map(|(node, _)| node).collect();
        let mut inventories = Self { found, asked: began, answered, marked, shows_rollback };
        inventories.add_earlier_rows(survey).await;
        inventories
    }

    /// A node that fails is not asked again. Release 0.4.0 refuses, and has kept none.
    async fn add_earlier_rows(&mut self, survey: &Survey) {
        let mut asked = self.answered.clone();
        for nodes in self.found.unreached().chunks(Sealing::MAX_ASKED) {
            let ask = |node| (node, Request::EarlierRows(nodes.to_vec()));
            let mut replies =
                survey.call_patiently(std::mem::take(&mut asked).into_iter().map(ask));
            while let Some(reply) = replies.join_next().await {
                if let Ok((node, _, Ok(Response::Rows(rows)))) = reply {
                    asked.insert(node);
                    self.found.add_rows(node, &rows);
                }
            }
        }
    }

    /// Finds out which heads are on one branch.
    pub async fn link(&mut self, survey: &Survey) {
        let mut failed = BTreeSet::new();
        while let wanted = self.found.links()
            && !wanted.is_empty()
        {
            let mut calls = Vec::new();
            for (keeper, links) in wanted {
                self.found.add_links(keeper, &links, Vec::new());
                calls.extend(failed.insert(keeper).then_some((keeper, Request::Links(links))));
            }
            for reply in survey.call_patiently(calls.into_iter()).join_all().await {
                if let (keeper, Request::Links(links), Ok(Response::Links(proofs))) = reply {
                    failed.remove(&keeper);
                    self.found.add_links(keeper, &links, proofs);
                }
            }
        }
    }
}

/// The mark of each node that says whether it has one. Release 0.5.0 cannot read the request, and has none.
async fn marks(survey: &Survey) -> BTreeMap<NodeId, Option<Mark>> {
    let members = survey.rosters.latest().members();
    let asked = members.filter(|(_, it)| it.standing != Standing::Quarantined);
    let replies = survey.call_patiently(asked.map(|(node, _)| (node, Request::Mark)));
    let marks = replies.join_all().await.into_iter().filter_map(|(node, _, reply)| match reply {
        Ok(Response::Mark(mark)) => Some((node, mark)),
        Err(CallError::Refused(refusal)) if refusal == Refusal::unreadable() => Some((node, None)),
        _ => None,
    });
    marks.collect()
}
