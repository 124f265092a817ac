//! Gives roster versions to a running cluster, in steps that it can take without harm.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use inquest_net::{CallError, Client, Request};
use inquest_roster::{Format, NodeId, Roster, Rosters};
use inquest_seal::Ledger;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::step::{Copies, Obstacle, Step};
use super::survey::{Running, Survey, call};
use super::{Outcome, names};

/// How long a node that must stop for a new key gets to tell its peers, before they drop it.
const HEAD_START: Duration = Duration::from_millis(300);
/// Long enough for a node that has just been started to listen.
const NOTARY_PATIENCE: Duration = Duration::from_secs(3);
/// Long enough for witnesses to find an owner gone, and to copy a small log.
const COPY_PATIENCE: Duration = Duration::from_secs(45);
const SEAL_PATIENCE: Duration = Duration::from_secs(40);
const POLL: Duration = Duration::from_millis(200);

pub struct Pushed {
    pub outcome: Outcome,
    /// False while nodes that an earlier change took out must go on running.
    pub is_finished: bool,
}

/// As [`push`], but if no node runs, it only keeps the version.
pub async fn publish(
    survey: Survey,
    rosters: &Rosters,
    keep: impl FnOnce() -> Result<()>,
) -> Result<Outcome> {
    if !survey.running.is_empty() {
        return Ok(push(survey, rosters, keep).await?.outcome);
    }
    keep()?;
    let version = rosters.latest().version;
    let text = format!("signed version {version}, but no node answered; run `inquest roster push`");
    Ok((text, json!({"version": version, "adopted": 0})))
}

/// Brings the cluster to the latest of `rosters`, which has the survey's chain. `keep` is called
/// before that version is sent anywhere, and not at all if it is refused.
pub async fn push(
    mut survey: Survey,
    rosters: &Rosters,
    keep: impl FnOnce() -> Result<()>,
) -> Result<Pushed> {
    let (latest, mut since) = (rosters.latest().version, Instant::now());
    check_format(&survey, rosters)?;
    check_era(&survey)?;
    keep_liars_listed(&survey, rosters).await?;
    let mut reached = 0;
    loop {
        let whole = Step::to(latest, rosters, &survey);
        let (copies, is_patient) = (Copies::count(&whole).await, since.elapsed() < COPY_PATIENCE);
        let check = |step: &Step, may_await| {
            step.check_notaries(may_await).and_then(|()| step.check_copies(&copies, is_patient))
        };
        let Err(obstacle) = check(&whole, true) else {
            keep()?;
            return take_step(&mut survey, rosters, &copies).await;
        };
        let mut parts = (survey.in_force().max(reached) + 1..latest).rev();
        let part =
            parts.find(|&version| check(&Step::to(version, rosters, &survey), false).is_ok());
        let patience = match obstacle {
            Obstacle::Copies(..) | Obstacle::NoSeal => COPY_PATIENCE + NOTARY_PATIENCE,
            _ => NOTARY_PATIENCE,
        };
        if let Some(part) = part.and_then(|version| rosters.up_to(version)) {
            take_step(&mut survey, &part, &copies).await?;
            (reached, since) = (part.latest().version, Instant::now());
        } else if since.elapsed() < patience {
            sleep(5 * POLL).await;
        } else if matches!(obstacle, Obstacle::Incoming(_)) && whole.only_retires_the_dead() {
            ensure!(
                takes_a_node_out(rosters),
                "an earlier retirement must go out first, and {obstacle}. The cluster stays at \
                 version {}",
                survey.in_force()
            );
            // Each retirement deals the seats anew, so those of a dead rack may have to go together.
            keep()?;
            let text =
                format!("signed version {latest}, which goes out with the next change: {obstacle}");
            let outcome = (text, json!({"version": latest, "adopted": 0}));
            return Ok(Pushed { outcome, is_finished: false });
        } else {
            bail!("{obstacle}. The cluster stays at version {}", survey.in_force());
        }
        survey = survey.again().await?;
    }
}

/// Whoever has a replaced key can make evidence against it, so a new key clears a node's record.
async fn keep_liars_listed(survey: &Survey, rosters: &Rosters) -> Result<()> {
    let (in_force, latest) = (survey.in_force(), rosters.latest());
    let is_rotated = |node: NodeId| {
        rosters.is_rotated(node, in_force, latest.version)
            && rosters.versions().skip(in_force as usize).all(|it| it.is_active(node))
    };
    if !survey.running.is_empty()
        && latest.active().any(is_rotated)
        && let Some(liar) = survey.proven_liars().await?.into_iter().find(|&it| is_rotated(it))
    {
        let name = latest.name(liar);
        bail!(
            "{name} is a proven liar, and a new key would hide that; run `inquest roster quarantine \
             {name}`, rebuild its machine, and readmit it"
        );
    }
    Ok(())
}

/// Whether the latest version has fewer active nodes than the one before.
fn takes_a_node_out(rosters: &Rosters) -> bool {
    let mut counts = rosters.versions().rev().map(|roster| roster.active().count());
    counts.next() < counts.next()
}

/// Gives every running node the latest of `rosters`, and waits until those that it takes out may stop.
async fn take_step(survey: &mut Survey, rosters: &Rosters, copies: &Copies) -> Result<Pushed> {
    let (roster, version) = (rosters.latest(), rosters.latest().version);
    let step = Step::to(version, rosters, survey);
    let missed = deliver(survey, rosters).await?;
    let adopted = roster.active().count() - missed.len();

    let in_office = survey.roster(survey.in_office());
    let pending = || rosters.versions().skip(in_office.version as usize);
    let out = roster.members().map(|(node, _)| node).filter(|&node| !roster.is_active(node));
    let leaving: Vec<_> = out.filter(|&node| pending().any(|it| it.is_active(node))).collect();
    // A node that was missed confirms nothing by a seal of this version, until it has that too.
    let may_write = |key| roster.operators.iter().any(|it| it.key == key && it.may_write);
    let mut operators = pending().flat_map(|it| &it.operators);
    let ends_writes = !missed.is_empty() && operators.any(|it| it.may_write && !may_write(it.key));
    let is_upgrade = rosters.format() >= Format::Third
        && !rosters.has_format(in_office.version, rosters.format());
    let must_seal = !leaving.is_empty() || ends_writes || is_upgrade;
    let (awaited, needs_outgoing) = (step.awaited(), step.needs_outgoing());
    if must_seal && awaited.is_empty() && !is_sealed_soon(survey, rosters).await {
        bail!(
            "{adopted} nodes have version {version}, but it is not sealed yet; keep every node running, \
             see `inquest status`, and run `inquest roster push`"
        );
    }

    let still_needed = if needs_outgoing && !awaited.is_empty() { leaving } else { Vec::new() };
    let on_return = match is_upgrade {
        true => "each needs this release, and gets the version when it connects",
        false => "a listed node gets it when it connects",
    };
    let (mut text, value) = summary(roster, &missed, on_return);
    for (what, nodes, advice) in [
        ("on another chain", &survey.forked, "give each this roster.json and an empty data folder"),
        ("sealing waits for", &awaited, "start them with their listed keys"),
        ("still needed", &still_needed, "keep them running until sealing goes on"),
        (
            "no running node has the log of",
            &copies.lacking(roster),
            "start one that had it, even a retired one",
        ),
    ] {
        if !nodes.is_empty() {
            text += &format!("\n{what}: {}; {advice}", names(roster, nodes));
        }
    }
    Ok(Pushed { outcome: (text, value), is_finished: still_needed.is_empty() })
}

/// Gives this folder's versions to the running nodes that lack them, whether or not they can be sealed.
pub async fn catch_up(survey: &Survey) {
    let rosters = &survey.rosters;
    let is_behind = |it: &Running| it.version() < rosters.latest().version;
    let is_readable = survey.on_old_release(rosters.latest(), rosters.format()).is_empty();
    if is_readable
        && check_format(survey, rosters).is_ok()
        && survey.running.values().any(is_behind)
    {
        // A node that refuses them will also refuse the era, which is then reported.
        let _ = deliver(survey, rosters).await;
    }
}

/// Gives the running nodes the latest of `rosters`, and its notaries the table of the era that it begins.
pub async fn begin_era(
    mut survey: Survey,
    rosters: &Rosters,
    ledger: Arc<Ledger>,
) -> Result<Outcome> {
    let (roster, missed) = (rosters.latest(), deliver(&survey, rosters).await?);
    let notaries = rosters.duties().notaries().iter();
    survey
        .call_patiently(notaries.map(|&it| (it, Request::EraTable(ledger.clone()))))
        .join_all()
        .await;
    ensure!(
        is_sealed_soon(&mut survey, rosters).await,
        "version {} begins a new era, but nothing is sealed in it yet; `inquest status` says why",
        roster.version
    );
    let (text, value) =
        summary(roster, &missed, "if one has a newer disk, `inquest status` will say so");
    Ok((format!("sealing goes on\n{text}"), value))
}

/// Gives every running node the latest of `rosters`. Returns the active nodes that still lack it.
async fn deliver(survey: &Survey, rosters: &Rosters) -> Result<Vec<NodeId>> {
    let (roster, version) = (rosters.latest(), rosters.latest().version);
    let step = Step::to(version, rosters, survey);
    let any_stops = survey.running.keys().any(|&node| step.stops(node));
    let calls = survey.running.iter().map(|(&node, running)| {
        let is_first = step.stops(node) || !any_stops;
        let (client, known, rosters) = (running.client.clone(), running.version(), rosters.clone());
        async move {
            sleep(if is_first { Duration::ZERO } else { HEAD_START }).await;
            (node, give(&client, node, known, &rosters).await)
        }
    });
    let replies = calls.collect::<JoinSet<_>>().join_all().await;
    let took = |node: &NodeId| replies.iter().any(|(from, reply)| from == node && reply.is_ok());
    let (adopted, missed): (Vec<_>, Vec<_>) = roster.active().partition(took);
    let refusals = replies.iter().filter_map(|(node, reply)| Some((node, reply.as_ref().err()?)));
    let refusals: Vec<_> = refusals
        .filter(|&(&node, it)| roster.is_active(node) && matches!(it, CallError::Refused(_)))
        .collect();
    if adopted.len() <= refusals.len() {
        let why =
            refusals.first().map(|&(&node, error)| format!("; {}: {error}", roster.name(node)));
        let took = if adopted.is_empty() { "no node" } else { "too few nodes" };
        bail!("version {version} is saved here, but {took} took it{}", why.unwrap_or_default());
    }
    Ok(missed)
}

/// `advice` is about the `missed` nodes.
fn summary(roster: &Roster, missed: &[NodeId], advice: &str) -> Outcome {
    let (all, version) = (roster.active().count(), roster.version);
    let adopted = all - missed.len();
    let mut text = format!("{adopted} of {all} nodes have version {version}");
    if !missed.is_empty() {
        text += &format!("\nnot reached: {}; {advice}", names(roster, missed));
    }
    let missed: Vec<_> = missed.iter().map(|&node| roster.name(node)).collect();
    (text, json!({"version": version, "adopted": adopted, "missed": missed}))
}

/// Refuses to spread versions of the first format.
pub fn check_format(survey: &Survey, rosters: &Rosters) -> Result<()> {
    ensure!(
        rosters.format() > Format::First,
        "a roster in format 1 is read-only; run `inquest roster upgrade`"
    );
    let known = survey.running.values().map(Running::version).max().unwrap_or(0);
    ensure!(
        !rosters.is_confusable_after(known),
        "an earlier release has signed a change of rules, the hold time or nodes' keys that no running \
         node has, and another of its number would make correct nodes look like liars. If a node has \
         ever had it, start that node, or copy this roster.json to the nodes and restart them. Only if \
         none has, go back to a roster.json of version {known} or earlier, and make the change again"
    );
    Ok(())
}

/// Refuses to spread an era that no node has. Only the `recover` that signed it had its table.
fn check_era(survey: &Survey) -> Result<()> {
    let era = survey.rosters.era().map_or(0, |(version, _)| version);
    ensure!(
        survey.running.values().any(|it| it.version() >= era),
        "an `inquest recover` was interrupted after it had signed version {era}, and sending that \
         would stop the sealing; run `inquest recover` again first"
    );
    Ok(())
}

/// Succeeds only if the node has then saved these very versions. It has those up to `known`.
async fn give(
    client: &Client,
    node: NodeId,
    mut known: u32,
    rosters: &Rosters,
) -> Result<(), CallError> {
    // The last version is sent even to a node that has its number, which refuses it if it differs.
    known = known.min(rosters.latest().version.saturating_sub(1));
    loop {
        let amendments = rosters.page_after(known);
        let reached = known + amendments.len() as u32;
        call(client, node, &Request::Amend { known, amendments }).await?;
        if reached == rosters.latest().version {
            return Ok(());
        }
        known = reached;
    }
}

/// Whether the notaries of the latest version sign a seal, and so no longer need the earlier ones.
async fn is_sealed_soon(survey: &mut Survey, rosters: &Rosters) -> bool {
    let (version, since) = (rosters.latest().version, Instant::now());
    if rosters.supersedes(&survey.rosters) {
        survey.rosters = rosters.clone();
    }
    while survey.seal.as_ref().is_none_or(|seal| seal.seal().header.roster_version < version) {
        if since.elapsed() > SEAL_PATIENCE {
            return false;
        }
        sleep(POLL).await;
        survey.fetch_seal(version).await;
    }
    true
}
