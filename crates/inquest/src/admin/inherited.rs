//! The losses from before roster format 3. Nodes kept lists of those, which askers then stop reading.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use inquest_check::{Cluster, Evidence, Kept, KeptHeads, LostSpan};
use inquest_log::Head;
use inquest_net::{Request, Response};
use inquest_roster::{Doubt, Format, Hash, NodeId, Time};
use inquest_seal::recovery::{Link, inherited_doubts};

use super::inventory::Inventories;
use super::survey::Survey;

/// How many replies one node's list may take.
const MAX_PAGES: usize = 16;

/// Those that the move to the third format has to sign, unless the roster is there already.
pub async fn doubts(survey: &Survey, inventories: &Inventories) -> Result<Vec<Doubt>> {
    if survey.rosters.format() >= Format::Third {
        return Ok(Vec::new());
    }
    let ((pieces, listers), duties) =
        (listed(survey, &inventories.answered).await?, survey.rosters.duties());
    let heard = listers.iter().filter(|&&it| duties.is_notary(it));
    ensure!(
        heard.count() >= duties.quorum(),
        "too few notaries have listed the losses that they know of; try again"
    );
    let mut spans = BTreeMap::<NodeId, BTreeSet<LostSpan>>::new();
    for (node, span) in pieces.iter().filter_map(|it| Some((it.accused(), it.lost_span()?))) {
        spans.entry(node).or_default().insert(span);
    }
    let now = Time::now().max(survey.seal.as_ref().map(|seal| seal.time()).unwrap_or_default());
    // Further admissions of these nodes may have found no room.
    for full in spans.values_mut().filter(|it| it.len() >= LostSpan::MOST_KEPT) {
        *full = [LostSpan { from: Time(0), until: now }].into();
    }
    for kept in pieces.iter().filter_map(Evidence::kept) {
        let (span, shared) = (kept.span(), last_sealed(survey, kept).await);
        let from = shared.map_or(span.from, |head| head.closed);
        spans.entry(kept.heads.body.owner).or_default().insert(LostSpan { from, ..span });
    }
    let mut doubts = BTreeSet::from_iter(inherited_doubts(&inventories.found));
    for (node, spans) in spans {
        doubts.extend(spans.iter().map(|it| Doubt {
            node,
            from: it.from,
            until: it.until.min(now),
        }));
    }
    Ok(doubts.into_iter().filter(|it| it.from < it.until).collect())
}

/// Every piece that checks, and the nodes that have given their whole lists.
async fn listed(
    survey: &Survey,
    asked: &BTreeSet<NodeId>,
) -> Result<(Vec<Evidence>, BTreeSet<NodeId>)> {
    let cluster = Cluster::new(survey.rosters.clone())?;
    let checks = |it: &Evidence| {
        it.kept().map_or_else(|| it.verify(&cluster), |kept| kept.check(&cluster)).is_ok()
    };
    let (mut pieces, mut finished) = (BTreeMap::new(), BTreeSet::new());
    let mut keep = |piece: Evidence| {
        let hash = Hash::of_value("evidence", &piece);
        let is_loss = piece.lost_span().is_some() || piece.kept().is_some();
        let is_true = pieces.contains_key(&hash) || is_loss && checks(&piece);
        pieces.extend(is_true.then_some((hash, piece)));
        is_true
    };
    let mut skips: Vec<_> = asked.iter().map(|&node| (node, 0)).collect();
    for _ in 0..MAX_PAGES {
        let calls = skips.drain(..).map(|(node, skip)| (node, Request::Losses { skip }));
        let mut replies = survey.call_patiently(calls);
        while let Some(reply) = replies.join_next().await {
            if let (node, Request::Losses { skip }, Ok(Response::Faults { evidence, total })) =
                reply?
                && let had = skip + evidence.len() as u64
                && evidence.into_iter().all(&mut keep)
            {
                if had < total {
                    skips.push((node, had));
                } else {
                    finished.insert(node);
                }
            }
        }
    }
    Ok((pieces.into_values().collect(), finished))
}

/// The latest of the kept heads that a keeper proves to be in the sealed log.
async fn last_sealed(survey: &Survey, kept: &Kept) -> Option<Head> {
    let KeptHeads { owner, ref heads } = kept.heads.body;
    let sealed = survey.seal.as_ref()?.row(owner)?.head.body;
    let heads: Vec<_> = heads.iter().map(|head| head.body).collect();
    if heads.contains(&sealed) {
        return Some(sealed);
    }
    let links: Vec<_> =
        heads.iter().map(|head| Link { owner, head: sealed, from: head.blocks }).collect();
    let keepers = survey.running.iter().filter(|(_, it)| it.holdings.logs.contains(&owner));
    let calls = keepers.map(|(&keeper, _)| (keeper, Request::Links(links.clone())));
    let mut proven = Vec::new();
    for reply in survey.call_patiently(calls).join_all().await {
        let (.., Ok(Response::Links(proofs))) = reply else { continue };
        for (head, proof) in heads.iter().zip(proofs) {
            proven.extend(proof.filter(|it| it.proves(Some(head), &sealed)).map(|_| *head));
        }
    }
    proven.into_iter().max_by_key(|head| head.blocks)
}
