//! `inquest roster upgrade`: moves the roster to the newest format that the running nodes read.

use std::time::{Duration, Instant};

use anyhow::Result;
use inquest_net::Dir;
use inquest_roster::{Duties, Format, Rosters};
use serde_json::json;

use super::inventory::Inventories;
use super::survey::Survey;
use super::{Outcome, Root, inherited, names, spread};

/// Long enough for a fleet that has just been started.
const SEAL_PATIENCE: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(200);

/// Which nodes must answer for a move to the latest format.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Quorum,
    /// Without an operator's word, a node that is down may still have the previous release.
    #[cfg(feature = "lab")]
    All,
}

pub async fn upgrade(dir: &Dir, presence: Presence) -> Result<Outcome> {
    let root = Root::take(dir)?;
    let mut survey = Survey::take(dir).await?;
    let base = survey.rosters.clone();
    let mut reachable = [Format::LATEST, Format::Fifth, Format::Third].into_iter();
    let reachable = reachable.find(|&format| hindrance(&survey, &root, format, presence).is_none());
    let mut format = reachable.unwrap_or(Format::Second);
    let mut hindrance = hindrance(&survey, &root, Format::LATEST, presence);
    // Doubts that are worked out from a stale table would be too wide, and for good.
    if reachable > Some(base.format()) && !is_sealing(&mut survey).await {
        format = Format::Second;
        hindrance.get_or_insert("get sealing going (see `inquest status`)".into());
    }
    let next = if format <= base.format() {
        base.clone()
    } else if base.format() < Format::Third && Format::Third <= format {
        let doubts = inherited::doubts(&survey, &Inventories::take(&survey).await).await?;
        base.upgraded(format, &root.key, Some(doubts))?
    } else {
        base.upgraded(format, &root.key, None)?
    };
    let (format, version) = (next.format(), next.latest().version);
    let is_unsent = !survey.running.is_empty() && !next.has_format(survey.in_force(), format);
    let mut lines = vec![format!("the roster is in format {}", format as u32)];
    let mut value = json!({"version": version});
    if next.supersedes(&base) || is_unsent {
        let sent = spread::publish(survey, &next, || Ok(dir.keep_rosters(&next)?)).await?;
        lines.push(sent.0);
        value = sent.1;
    }
    if let Some(hindrance) = hindrance.filter(|_| format < Format::LATEST) {
        let latest = Format::LATEST as u32;
        lines.push(format!("for format {latest}, {hindrance}, and run `inquest roster upgrade`"));
    }
    value["format"] = json!(format as u32);
    Ok((lines.join("\n"), value))
}

/// What has to be done before `format` can be signed, if anything.
fn hindrance(survey: &Survey, root: &Root, format: Format, presence: Presence) -> Option<String> {
    let (roster, duties) = (survey.rosters.latest(), survey.rosters.duties());
    let old = survey.on_old_release(roster, format);
    if !old.is_empty() {
        return Some(format!("install this release on {}", names(roster, &old)));
    }
    let down: Vec<_> = roster.active().filter(|it| !survey.running.contains_key(it)).collect();
    let can_seal = |duties: &Duties| {
        let voters = duties.notaries().iter().filter(|it| survey.running.contains_key(it));
        voters.count() >= duties.quorum()
    };
    // A format may deal the seats anew. This trial version is neither saved nor sent.
    let trial = survey.rosters.upgraded(format, &root.key, None).ok();
    let has_quorums = can_seal(duties) && trial.as_ref().map(Rosters::duties).is_none_or(can_seal);
    let is_enough = down.is_empty() || presence == Presence::Quorum && has_quorums;
    (!is_enough).then(|| format!("start {}", names(roster, &down)))
}

async fn is_sealing(survey: &mut Survey) -> bool {
    let (began, mut first) = (Instant::now(), None);
    while began.elapsed() < SEAL_PATIENCE {
        if survey.seal.as_ref().is_some_and(|it| it.height() != *first.get_or_insert(it.height())) {
            return true;
        }
        tokio::time::sleep(POLL).await;
        survey.fetch_seal(survey.in_office()).await;
    }
    false
}
