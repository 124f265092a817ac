//! `roster archive`, and the policy that the store needs for it.

use anyhow::{Context, Result, bail, ensure};
use inquest_archive::{Place, cluster_folder};
use inquest_net::Dir;
use inquest_roster::{Archive, COPIES, NodeId, Rosters};
use serde_json::{Value, json};

use super::survey::Survey;
use super::{Outcome, Root, spread};
use crate::exit;

pub const DEFAULT_HOT_MS: u64 = 6 * 3_600_000;
const MIN_HOT_MS: u64 = 1_000;
/// Replays of drawn spans and late witnesses read only what is still on the nodes.
const SAFE_HOT_MS: u64 = 3_600_000;
/// A node may come to keep a log if it is among this many in that log's line.
const POSSIBLE_KEEPERS: usize = 3 * COPIES;
/// IAM's quotas: for a managed policy without its white space, and for those of one user or group.
const MAX_POLICY_CHARS: usize = 6_144;
const MAX_POLICIES: usize = 10;

#[derive(clap::Args)]
pub struct Naming {
    /// s3://BUCKET/PREFIX or file://FOLDER
    #[arg(value_parser = url)]
    url: String,
    /// How long nodes keep a block themselves, such as 90m or 2d [at first: 6h]
    #[arg(long, value_name = "SPAN", value_parser = hot_ms)]
    hot: Option<u64>,
    /// Change the URL without asking
    // Lets a script move the archive. Off because what is left at the old URL is no longer read.
    #[arg(long)]
    yes: bool,
}

impl Naming {
    pub async fn run(self, dir: &Dir) -> Result<Outcome> {
        let root = Root::take(dir)?;
        let survey = Survey::take(dir).await?;
        let before = survey.rosters.archive();
        let hot_ms = self.hot.or(before.map(|it| it.hot_ms)).unwrap_or(DEFAULT_HOT_MS);
        let archive = Archive { url: self.url, hot_ms };
        ensure!(before != Some(&archive), "that changes nothing; `roster push` sends it again");
        if let Some(before) = before.filter(|it| it.url != archive.url && !self.yes) {
            exit::complain(&format!(
                "Nodes will no longer read {}. What is not copied from there will be a gap in answers.",
                before.url
            ));
            exit::confirm_signing("this change")?;
        }
        let next = survey.rosters.archiving(&root.key, archive)?;
        let (mut text, value) =
            spread::publish(survey, &next, || Ok(dir.keep_rosters(&next)?)).await?;
        if hot_ms < SAFE_HOT_MS {
            text += "\nwith --hot below an hour, a block can be archived before a late replay has read it";
        }
        Ok((text, value))
    }
}

pub fn url(text: &str) -> Result<String, String> {
    text.parse::<Place>().map(|_| text.to_owned())
}

pub fn hot_ms(text: &str) -> Result<u64> {
    let span = inquest_query::parse_span_ms(text).filter(|&it| it >= MIN_HOT_MS);
    span.context("that is not a span of at least a second, such as 90m, 6h or 2d")
}

/// One policy, or as many as it takes for each to fit in IAM.
pub fn policy(rosters: &Rosters, name: &str) -> Result<Outcome> {
    let node = rosters.latest().find(name)?;
    let archive =
        rosters.archive().context("the roster names no archive; run `inquest roster archive`")?;
    let Ok(Place::S3 { bucket, prefix }) = archive.url.parse() else {
        bail!("{} is no bucket, and takes no policy", archive.url);
    };
    let may_keep = |&owner: &NodeId| {
        let mut duties = [rosters.duties()].into_iter().chain(rosters.former_duties().take(1));
        owner == node
            || duties.any(|it| it.witness_line(owner).take(POSSIBLE_KEEPERS).any(|it| it == node))
    };
    let top = format!("{prefix}/{}", cluster_folder(rosters));
    let folder =
        |owner| format!("{}/{}", top.trim_start_matches('/'), rosters.latest().name(owner));
    let logs =
        Vec::from_iter(rosters.latest().members().map(|it| it.0).filter(may_keep).map(folder));
    let grant = Grant { bucket: format!("arn:aws:s3:::{bucket}"), name, own_log: folder(node) };
    let mut policies = grant.policies(&logs);
    let texts = policies.iter().map(serde_json::to_string_pretty);
    let text = texts.collect::<Result<Vec<_>, _>>()?.join("\n");
    let (count, logs) = (policies.len(), logs.len());
    if count == 1 {
        return Ok((text, policies.remove(0)));
    }
    exit::complain(&format!(
        "{name} may keep {logs} logs, which take {count} policies. Attach all of them to its key."
    ));
    if count > MAX_POLICIES {
        exit::complain(&format!(
            "IAM attaches {MAX_POLICIES} to a user, and as many to each of its groups. Racks of more even size need fewer."
        ));
    }
    Ok((text, policies.into()))
}

/// What one node may do in the bucket.
struct Grant<'a> {
    bucket: String,
    name: &'a str,
    own_log: String,
}

impl Grant<'_> {
    fn policies(&self, mut logs: &[String]) -> Vec<Value> {
        let mut policies = Vec::new();
        while !logs.is_empty() {
            let fits =
                |&count: &usize| self.policy(&logs[..count]).to_string().len() <= MAX_POLICY_CHARS;
            let count = (2..=logs.len()).take_while(fits).last().unwrap_or(1);
            policies.push(self.policy(&logs[..count]));
            logs = &logs[count..];
        }
        policies
    }

    /// Lets the node read these logs, and add objects to them in its own name. It can delete nothing, and overwrite
    /// only its own last seal. It cannot choose an encryption key or a storage class, by which it could later
    /// withhold a copy that the keepers rely on.
    fn policy(&self, logs: &[String]) -> Value {
        let Self { bucket, name, own_log } = self;
        let each = |form: &dyn Fn(&String) -> String| Vec::from_iter(logs.iter().map(form));
        let own_uploads = ["blocks", "catalogs"]
            .map(|part| each(&|log| format!("{bucket}/{log}/{part}/????????/{name}/*")));
        json!({"Version": "2012-10-17", "Statement": [
            {
                "Effect": "Allow",
                "Action": "s3:ListBucket",
                "Resource": bucket,
                "Condition": {"StringLike": {"s3:prefix": each(&|log| format!("{log}/*"))}},
            },
            {
                "Effect": "Allow",
                // SeaweedFS judges a listing as it does an object.
                "Action": ["s3:GetObject", "s3:GetObjectVersion", "s3:ListBucket"],
                "Resource": each(&|log| format!("{bucket}/{log}/*")),
            },
            {
                "Effect": "Allow",
                "Action": "s3:PutObject",
                "Resource": own_uploads.concat(),
                "Condition": {"Null": {
                    "s3:if-none-match": "false",
                    "s3:x-amz-server-side-encryption": "true",
                    "s3:x-amz-server-side-encryption-customer-algorithm": "true",
                    "s3:x-amz-storage-class": "true",
                }},
            },
            {"Effect": "Allow", "Action": "s3:PutObject", "Resource": format!("{bucket}/{own_log}/seals/last")},
        ]})
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_policy_fits_in_iam_and_together_they_name_each_log_once() {
        let logs = Vec::from_iter((0..60).map(|it| format!("site/0123456789abcdef/edge-{it:03}")));
        let bucket = "arn:aws:s3:::example-inquest-archive".into();
        let grant = Grant { bucket, name: "edge-000", own_log: logs[0].clone() };
        assert_eq!(grant.policies(&logs[..10]).len(), 1);
        let policies = grant.policies(&logs);
        assert!(policies.iter().all(|it| it.to_string().len() <= 6_144));
        let prefixes = policies.iter().flat_map(|it| {
            it["Statement"][0]["Condition"]["StringLike"]["s3:prefix"].as_array().unwrap()
        });
        let named = prefixes.map(|it| it.as_str().unwrap().trim_end_matches("/*"));
        assert_eq!(Vec::from_iter(named), logs);
    }
}
