//! `put` and `drop`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::anyhow;
use inquest_check::Cluster;
use inquest_net::{CallError, Change, Dir, Refusal, Request};
use inquest_query::{AskError, Asker, BadQuery, resolve_at_node};
use inquest_rules::{Kind, find_node};
use tokio::time::timeout;

use crate::exit;

/// How long to wait for a sign of the node before the write is sent all the same.
const GREETING: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    node: String,
    #[arg(required = true, value_name = "TUPLE")]
    tuples: Vec<String>,
    /// A reason, which is logged with the change
    #[arg(long, default_value = "", hide_default_value = true)]
    why: String,
}

/// Gives the tuples if `present`, and takes them back if not.
pub async fn run(args: Args, present: bool, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    let asker = Asker::open(dir)?;
    let parse = |cluster: &Cluster| {
        let (program, roster) = (cluster.latest_program(), cluster.roster());
        let change = |text: &String| {
            // A write is never guessed at.
            if let meant @ Some(_) = program.input_for_bare(text) {
                return Err(BadQuery::Mistaken {
                    reason: format!("`{text}` is not a tuple"),
                    meant,
                });
            }
            let tuple = if present {
                program.parse_tuple(text, roster)
            } else {
                program.parse_dropped(text, roster)
            };
            let tuple = tuple.map_err(|error| BadQuery::Tuple { text: text.clone(), error })?;
            let kind = program.table(tuple.table()).map(|table| table.kind);
            if matches!(kind, Some(Kind::Derived | Kind::Message)) {
                return Err(BadQuery::Usage("only inputs can be given; the rules make the rest"));
            }
            Ok(Change { tuple, present })
        };
        let changes: Result<Vec<_>, BadQuery> = args.tuples.iter().map(change).collect();
        Ok((find_node(roster, &args.node)?, changes?))
    };
    let typed = Vec::from_iter([&args.node].into_iter().chain(&args.tuples));
    let (node, changes) = resolve_at_node(&asker, &typed, parse).await?;
    // What fails at this point has not been sent.
    if let Ok(Err(error)) = timeout(GREETING, asker.client().call(node, &Request::Status)).await {
        Err(AskError::Call { node: asker.cluster().roster().name(node), error })?;
    }
    let written = asker.write(node, changes, args.why).await;
    let time = written.map_err(|error| explained(error, &args.tuples))?.time;
    if json {
        exit::print_json(&serde_json::json!({ "time": time.to_string() }))?;
    } else {
        exit::print(&format!("saved at {time}\n"));
    }
    Ok(ExitCode::SUCCESS)
}

/// Says what is known of each of `tuples`, after they were sent.
fn explained(error: AskError, tuples: &[String]) -> anyhow::Error {
    match error {
        AskError::Call { node, error: CallError::Refused(Refusal::Rejected { index, reason }) }
            if tuples.len() > 1 =>
        {
            let tuple = tuples.get(index as usize).map_or("", String::as_str);
            anyhow!(
                "{node} refused `{tuple}`: {reason}\nAny tuple that is not named here was saved"
            )
        }
        AskError::Call { node, error: CallError::Unreachable(_) | CallError::Garbled } => {
            anyhow!("{node} gave no answer to the change, which may or may not be saved")
        }
        other => other.into(),
    }
}
