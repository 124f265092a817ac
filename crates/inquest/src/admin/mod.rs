//! Running a cluster for real: keys, the roster, and the node itself.

pub mod archive;
mod edit;
mod found;
mod inherited;
mod inventory;
mod log_ends;
mod node_list;
pub mod racks;
mod recover;
mod retirements;
mod retrieval;
mod spread;
mod step;
mod survey;
mod upgrade;

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use inquest_net::{Dir, read_key, write_key};
use inquest_node::Config;
use inquest_roster::{NodeId, PublicKey, Roster, Rosters, SecretKey, Standing};
use serde_json::{Value, json};
use tracing_subscriber::fmt::MakeWriter;

pub use self::recover::gone_owner::accept_for_gone_owner;
pub use self::recover::lost_end::{Kept, accept_lost_end, goes_on};
pub use self::retrieval::Retrieval;
use self::survey::Survey;
pub use self::upgrade::{Presence, upgrade};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one node
    Node(NodeFiles),
    /// Mark a stopped node's data folder as put back from a backup
    Restore(NodeFiles),
    /// Make a secret key, and print its public half
    Keygen {
        file: PathBuf,
        /// Print the public half of a key that exists
        // Recovers a public key that was not noted down. Off because the command's job is a new
        // key. Turn it on to put an existing key in a roster.
        #[arg(long)]
        show: bool,
    },
    /// Make, show and change the roster
    #[command(subcommand)]
    Roster(RosterCommand),
    /// Seal again after a quorum of notaries has come back on old or empty disks
    Recover(Box<recover::Recover>),
}

#[derive(clap::Args)]
pub struct NodeFiles {
    /// The node's name, if its files are where `roster init` put them under --dir
    #[arg(required_unless_present = "config", conflicts_with = "config")]
    name: Option<String>,
    /// A TOML file that names the node and its files
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
pub enum RosterCommand {
    /// Found a cluster: make its root key, an operator's key and the first roster
    Init(found::Init),
    /// List the nodes and operators of the latest version
    Show,
    #[command(flatten)]
    Edit(edit::Edit),
    /// Keep old history in an object store, and no longer on the nodes
    Archive(archive::Naming),
    /// Print the policy that a node's key for the archive's bucket needs
    ArchivePolicy { name: String },
    /// Give this folder's roster to the running cluster
    Push,
    /// Fetch newer versions from the running cluster
    Pull,
    /// Move the roster to the newest format that the running nodes read
    Upgrade,
}

/// What a command has to say, to a person and to a script.
type Outcome = (String, Value);

/// The root key. Commands that are started together take turns with it, or they would sign one number twice.
struct Root {
    key: SecretKey,
    _turn: std::fs::File,
}

impl Root {
    fn take(dir: &Dir) -> Result<Self> {
        dir.rosters()?;
        let key = read_key(&dir.root_key_path()).context("a change takes the root key")?;
        let turn = std::fs::File::open(dir.root_key_path())?;
        turn.lock()?;
        Ok(Self { key, _turn: turn })
    }
}

/// Call outside any tokio runtime.
pub fn run(command: Command, dir: &Dir, json: bool) -> Result<()> {
    let (text, value) = match command {
        Command::Node(files) => return node(files.read(dir)?),
        Command::Restore(files) => restore(&files.read(dir)?)?,
        Command::Keygen { file, show } => keygen(file, show)?,
        Command::Roster(command) => block_on(roster(command, dir))?,
        Command::Recover(recover) => block_on(async {
            recover.retrieval.run(dir, None).await?;
            recover.run(dir, json).await
        })?,
    };
    crate::exit::print(&(if json { value.to_string() } else { text } + "\n"));
    Ok(())
}

fn block_on(command: impl Future<Output = Result<Outcome>>) -> Result<Outcome> {
    inquest_node::raise_open_file_limit();
    tokio::runtime::Runtime::new()?.block_on(command)
}

impl NodeFiles {
    fn read(self, dir: &Dir) -> Result<Config> {
        if let Some(path) = self.config {
            return Config::read(&path);
        }
        let name = self.name.context("name the node, or give --config")?;
        dir.rosters()?.latest().find(&name)?;
        Ok(Config::in_dir(dir, &name))
    }
}

fn node(config: Config) -> Result<()> {
    log_to_stderr()?;
    inquest_node::run(config)
}

fn restore(config: &Config) -> Result<Outcome> {
    inquest_node::mark_restored(config)?;
    let (name, data) = (&config.name, config.data.display().to_string());
    let text = format!("{data} is marked as restored; start {name}, and then run `inquest status`");
    Ok((text, json!({"node": name, "data": data, "marked": true})))
}

/// Starts the log of messages, at the level in `INQUEST_LOG`.
pub fn log_to_stderr() -> Result<()> {
    log_to(std::io::stderr)
}

pub fn log_to(writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) -> Result<()> {
    let level = std::env::var("INQUEST_LOG").unwrap_or_else(|_| "info".into());
    let level: tracing_subscriber::filter::LevelFilter = level.parse().context("INQUEST_LOG")?;
    // A failure to log would be reported with `eprintln!`, which panics if the disk is full.
    let subscriber = tracing_subscriber::fmt().log_internal_errors(false);
    subscriber.with_max_level(level).with_writer(writer).init();
    Ok(())
}

fn keygen(file: PathBuf, show: bool) -> Result<Outcome> {
    if !show {
        ensure!(!file.exists(), "{} exists; --show prints its public half", file.display());
        write_key(&file, &SecretKey::generate())?;
    }
    let public = hex::encode(read_key(&file)?.public().0);
    Ok((public.clone(), json!({"key": public})))
}

async fn roster(command: RosterCommand, dir: &Dir) -> Result<Outcome> {
    match command {
        RosterCommand::Init(init) => init.run(dir),
        RosterCommand::Show => Ok(show(&dir.rosters()?)),
        RosterCommand::Edit(edit) => edit.run(dir).await,
        RosterCommand::Archive(naming) => naming.run(dir).await,
        RosterCommand::ArchivePolicy { name } => archive::policy(&dir.rosters()?, &name),
        RosterCommand::Upgrade => upgrade(dir, Presence::Quorum).await,
        RosterCommand::Push => {
            let survey = Survey::take(dir).await?;
            let rosters = survey.rosters.clone();
            let version = rosters.latest().version;
            ensure!(
                !survey.running.is_empty(),
                "version {version} is saved here, but no node took it: none answered"
            );
            let pushed = spread::push(survey, &rosters, || Ok(())).await?;
            ensure!(pushed.is_finished, "{}", pushed.outcome.0);
            Ok(pushed.outcome)
        }
        RosterCommand::Pull => {
            let survey = Survey::take(dir).await?;
            ensure!(!survey.running.is_empty(), "no node answered");
            let version = survey.rosters.latest().version;
            Ok((format!("the roster is at version {version}"), json!({"version": version})))
        }
    }
}

fn show(rosters: &Rosters) -> Outcome {
    let (roster, duties, format) = (rosters.latest(), rosters.duties(), rosters.format() as u32);
    let mut lines = vec![
        format!("cluster {}", rosters.cluster()),
        format!(
            "version {}, fingerprint {}, format {format}",
            roster.version,
            rosters.fingerprint()
        ),
        format!("a seal takes {} of {} notaries", duties.quorum(), duties.notaries().len()),
    ];
    lines.extend(
        rosters.archive().map(|it| {
            format!("after {}, history is in {}", crate::status::span(it.hot_ms), it.url)
        }),
    );
    let mut nodes = json!(roster.nodes);
    for (node, member) in roster.members() {
        let part = match member.standing {
            Standing::Active if duties.is_notary(node) => "notary",
            Standing::Active => "node",
            Standing::Quarantined => "quarantined",
            Standing::Retired => "retired",
        };
        let key = hex::encode(member.key.0);
        let rack = racks::named(rosters.racks(), node);
        let place = rack.map(|rack| format!(" rack={rack}")).unwrap_or_default();
        lines.push(format!("{:12} {part:11} {:22} {key}{place}", member.name, member.address));
        nodes[node.index()]["rack"] = json!(rack);
        nodes[node.index()]["notary"] = duties.is_notary(node).into();
    }
    for operator in &roster.operators {
        let may = if operator.may_write { "asks and writes" } else { "asks" };
        let key = hex::encode(operator.key.0);
        lines.push(format!("{:12} {:11} {may:22} {key}", operator.name, "operator"));
    }
    let value = json!({
        "cluster": rosters.cluster().to_string(),
        "fingerprint": rosters.fingerprint().to_string(),
        "version": roster.version,
        "format": format,
        "quorum": duties.quorum(),
        "archive": rosters.archive(),
        "nodes": nodes,
        "operators": roster.operators,
    });
    (lines.join("\n"), value)
}

/// The first few.
fn names(roster: &Roster, nodes: &[NodeId]) -> String {
    const NAMED: usize = 8;
    let named: Vec<_> = nodes.iter().take(NAMED).map(|&node| roster.name(node)).collect();
    named.join(", ") + if nodes.len() > NAMED { ", ..." } else { "" }
}

fn public_key(text: &str) -> Result<PublicKey> {
    let mut key = [0; 32];
    hex::decode_to_slice(text, &mut key)
        .map_err(|_| anyhow!("a public key is 64 hex digits, as `inquest keygen` prints them"))?;
    Ok(PublicKey(key))
}

/// Names appear in tuples and as file names.
fn name(text: &str) -> Result<String> {
    let plain = text.chars().all(|c| c.is_ascii_alphanumeric() || matches!(c, '-' | '_' | '.'));
    ensure!(
        plain && text.starts_with(|c: char| c.is_ascii_alphabetic()) && text.len() <= 64,
        "`{text}` cannot be a name: a name starts with a letter, and has up to 64 letters, digits, \
         `-`, `_` and `.`"
    );
    Ok(text.to_owned())
}

fn address(text: &str) -> Result<String> {
    let valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        let named = !host.is_empty() && !host.contains([':', '/', ' ']);
        let numeric = text.parse::<std::net::SocketAddr>().ok();
        port.parse::<u16>().is_ok_and(|port| port > 0)
            && numeric.map_or(named, |address| !address.ip().is_unspecified())
    });
    ensure!(valid, "`{text}` is not an address that others can reach, such as 10.0.0.7:7400");
    Ok(text.to_owned())
}

/// The text of a rule file that parses.
fn rules(path: &std::path::Path) -> Result<(String, inquest_rules::Program)> {
    let text = inquest_net::read_text(path)
        .with_context(|| format!("cannot read the rules {}", path.display()))?;
    let program = inquest_rules::Program::parse(&text).map_err(|error| {
        let hint = error.hint.as_ref().map(|hint| format!("; {hint}")).unwrap_or_default();
        anyhow!("{}:{}:{}: {}{hint}", path.display(), error.line, error.column, error.message)
    })?;
    ensure!(!program.tables().is_empty(), "{} declares no tables", path.display());
    Ok((text, program))
}
