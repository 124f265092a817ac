//! `roster archive`, and the policy that the store needs for it.

use anyhow::{Context, Result, bail, ensure};
use inquest_archive::{Place, cluster_folder};
use inquest_net::Dir;
use inquest_roster::{Archive, COPIES, NodeId, Rosters};
use serde_json::json;

use super::survey::Survey;
use super::{Outcome, Root, spread};
use crate::exit;

pub const DEFAULT_HOT_MS: u64 = 6 * 3_600_000;
const MIN_HOT_MS: u64 = 1_000;
/// Replays of drawn spans and late witnesses read only what is still on the nodes.
const SAFE_HOT_MS: u64 = 3_600_000;
/// A node may come to keep a log if it is among this many in that log's line.
const POSSIBLE_KEEPERS: usize = 3 * COPIES;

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

/// Lets the node add objects in its own name, and read the logs that it may keep. It can delete nothing, and
/// overwrite only its own last seal.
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
    let each = |form: &dyn Fn(&String) -> String| Vec::from_iter(logs.iter().map(form));
    let bucket = format!("arn:aws:s3:::{bucket}");
    let own_uploads = ["blocks", "catalogs"]
        .map(|part| each(&|log| format!("{bucket}/{log}/{part}/????????/{name}/*")));
    let policy = json!({"Version": "2012-10-17", "Statement": [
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
            "Condition": {"Null": {"s3:if-none-match": "false"}},
        },
        {"Effect": "Allow", "Action": "s3:PutObject", "Resource": format!("{bucket}/{}/seals/last", folder(node))},
    ]});
    Ok((serde_json::to_string_pretty(&policy)?, policy))
}
