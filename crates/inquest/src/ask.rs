//! The questions.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use inquest_check::{Answer, ChangeKind, Cluster};
use inquest_gateway::Remote;
use inquest_net::Dir;
use inquest_query::screen::Screen;
use inquest_query::{
    Asker, Noted, Query, Review, Source, Stage, Typed, Verb, unless_starved, with_early_cause,
};
use jiff::Zoned;
use jiff::tz::TimeZone;
use tokio::time::Instant;

use crate::exit;
use crate::saving::{Destination, Kind};
use crate::serve::TokenSource;

/// Progress is shown only for a question that takes longer than this.
const QUIET: Duration = Duration::from_millis(300);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Explain how a tuple changed over the window, and in its last burst: why the old value ended, and why the new one holds
    Why {
        #[arg(required_unless_present = "event")]
        node: Option<String>,
        tuple: Option<String>,
        /// Give the whole trail of the last change, with nothing folded
        // Shows every step behind one change. Off because that trail is large and often misses the
        // cause: on 80 nodes it had 2,730 vertices and named the withdrawal in 11 of 24 answers,
        // against 16 vertices and 48 of 48 (journal/decisions/bursts.md). Turn it on when the last step
        // itself is in doubt.
        #[arg(long)]
        last: bool,
        /// Explain the last change of this kind
        #[arg(long, value_parser = change_kind())]
        change: Option<ChangeKind>,
        /// Explain this change, as listed by `history`
        #[arg(long, value_name = "ID", conflicts_with = "change")]
        event: Option<String>,
        #[command(flatten)]
        options: Options,
    },
    /// Explain why a tuple never appeared
    WhyNot {
        #[command(flatten)]
        about: About,
        /// Explain why it never went away
        // Asks the opposite question, so it is off. Turn it on for a tuple that stands and should
        // not. journal/bugs/gone-by-key-alone.md has how it searches.
        #[arg(long)]
        gone: bool,
    },
    /// Show where the time went between a change and its cause, longest wait first
    WhyLate(About),
    /// Show what a change went on to cause or, with no tuple, all that a node caused
    Effects {
        node: String,
        tuple: Option<String>,
        #[command(flatten)]
        options: Options,
    },
    /// List the changes of a tuple, by default in the last day
    History(About),
    /// Show what a node held
    Get(About),
    /// Show which nodes held a tuple
    Find {
        tuple: String,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(clap::Args)]
pub struct About {
    /// Can be left out before a job
    node: String,
    /// Such as 'route(10.4.0.0/16)', where `_` matches anything; or just a prefix, address or job
    tuple: Option<String>,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
pub struct Window {
    /// A time, which covers its whole second, minute or day, or `sealed` for no wait [default: now]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    at: Option<String>,
    /// Five minutes each way
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    around: Option<String>,
    /// The start of the window
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    from: Option<String>,
    /// The end of the window [default: now]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    to: Option<String>,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    window: Window,
    /// How far behind the window to follow causes [default: 7d]
    #[arg(long, value_name = "SPAN")]
    lookback: Option<String>,
    #[command(flatten)]
    handling: Handling,
}

/// The options that are no part of the question.
#[derive(clap::Args)]
struct Handling {
    /// Write the answer with its proofs, for `check` and `show`
    // Lets anyone check the answer offline. Off because it writes a file, which had 20.8 MB for
    // 49,571 vertices (journal/decisions/gateway.md). Turn it on for a postmortem, or before logs expire.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    #[command(flatten)]
    via: Via,
}

#[derive(clap::Args)]
pub struct Via {
    /// Ask through `inquest serve` at this URL. The answer is still checked here
    // Saves the handshakes with the nodes, and needs no key. Off because it needs a running gateway
    // (journal/decisions/check-once.md). Turn it on in a large fleet, or when the nodes are far away.
    #[arg(long, value_name = "URL", env = "INQUEST_GATEWAY")]
    gateway: Option<String>,
    #[command(flatten)]
    token: TokenSource,
}

pub async fn run(command: Command, dir: &Dir, json: bool) -> anyhow::Result<ExitCode> {
    crate::admin::log_to_stderr()?;
    crate::memory::allow_huge_pages_later();
    let (verb, query, Handling { save, via }) = command.into_query();
    let save = save.map(|path| Destination::new(&path, Kind::Answer)).transpose()?;
    match via.gateway(dir)? {
        None => ask_nodes(verb, query, save, dir, json).await,
        Some(remote) => {
            let ended = ask_gateway(&remote, verb, query, save, dir, json).await;
            remote.flush().await;
            ended
        }
    }
}

async fn ask_nodes(
    verb: Verb,
    query: Query,
    save: Option<Destination>,
    dir: &Dir,
    json: bool,
) -> anyhow::Result<ExitCode> {
    let (began, asker) = (Instant::now(), Asker::open(dir)?);
    asker.prepare();
    let typed = Typed::read(&asker, verb, query, &local_now()).await??;

    let bar = spinner()?;
    let inquiry = asker.ask_watched(typed.question.clone(), |stage| show_stage(&bar, Some(stage)));
    let inquiry = unless_starved(began, showing_cause(&asker, &typed, inquiry, &bar)).await;
    bar.finish_and_clear();
    let inquiry = inquiry??;

    report(
        &inquiry.answer,
        &typed.review(&asker, &inquiry.answer).await?,
        typed.names_clock,
        json,
    )?;
    if let Some(file) = save {
        file.write(&asker.save(&inquiry.answer, &inquiry.proof()))?;
    }
    asker.publish(&inquiry.evidence).await;
    Ok(exit::of_answer(&inquiry.answer))
}

/// Needs the roster, and an operator's key only to sign a saved answer.
async fn ask_gateway(
    remote: &Remote,
    verb: Verb,
    query: Query,
    save: Option<Destination>,
    dir: &Dir,
    json: bool,
) -> anyhow::Result<ExitCode> {
    let key = save.as_ref().map(|_| dir.operator_key()).transpose()?;
    let (began, known) = (Instant::now(), remote.cluster());
    remote.prepare();
    let typed = Typed::read(remote, verb, query, &local_now()).await??;
    let bar = spinner()?;
    let asked = async {
        match bar.is_hidden() {
            true => remote.ask(&typed.question).await,
            false => remote.ask_watched(&typed.question, |stage| show_stage(&bar, stage)).await,
        }
    };
    let asked = unless_starved(began, showing_cause(remote, &typed, asked, &bar)).await;
    bar.finish_and_clear();
    let answered = asked??;
    let (answer, review) = (&answered.answer, typed.review(remote, &answered.answer).await?);
    report(answer, &review, typed.names_clock, json)?;
    let cluster = remote.cluster();
    if cluster.rosters().supersedes(known.rosters()) {
        let _best_effort = dir.keep_rosters(cluster.rosters());
    }
    if let Some((file, key)) = save.zip(key) {
        file.write(&answered.save(&cluster, &key))?;
    }
    Ok(exit::of_answer(answer))
}

/// It shows only on a terminal.
fn spinner() -> anyhow::Result<ProgressBar> {
    Ok(ProgressBar::new_spinner().with_style(ProgressStyle::with_template("{spinner} {msg}")?))
}

/// There is no stage once a gateway has done its part.
fn show_stage(bar: &ProgressBar, stage: Option<Stage>) {
    if bar.elapsed() > QUIET {
        bar.set_message(match stage {
            Some(Stage { is_waiting: true, .. }) => "waiting for its turn".to_owned(),
            Some(Stage { checks, .. }) => format!("{} checks done", HumanCount(checks as u64)),
            None => "checking the proof".to_owned(),
        });
    }
}

/// On a terminal, the cause of a slow answer is shown as soon as it is checked.
async fn showing_cause<T>(
    source: &impl Source,
    typed: &Typed,
    whole: impl Future<Output = T>,
    bar: &ProgressBar,
) -> T {
    if !std::io::stderr().is_terminal() {
        return whole.await;
    }
    let show = |trail: &Answer| {
        bar.suspend(|| exit::complain(&Screen::new(trail, TimeZone::system()).early_cause()));
    };
    with_early_cause(source, &typed.question, whole, show).await
}

pub fn report(
    answer: &Answer,
    review: &Review,
    names_clock: bool,
    json: bool,
) -> anyhow::Result<()> {
    let noted = Noted { answer, review, names_clock };
    if json {
        return exit::print_json(&noted);
    }
    exit::print(&noted.text(TimeZone::system()));
    Ok(())
}

impl Via {
    /// None if the nodes are to be asked directly.
    pub fn gateway(&self, dir: &Dir) -> anyhow::Result<Option<Remote>> {
        let Some(url) = self.gateway.as_ref().filter(|url| !url.is_empty()) else {
            return Ok(None);
        };
        Ok(Some(Remote::new(url, self.token.read()?, Cluster::new(dir.rosters()?)?)?))
    }
}

impl Command {
    fn into_query(self) -> (Verb, Query, Handling) {
        let mut query = Query::default();
        let of = |verb, about: About| (verb, Some(about.node), about.tuple, about.options);
        let (verb, node, tuple, options) = match self {
            Self::Why { node, tuple, last, change, event, options } => {
                (query.last, query.change, query.event) = (last, change, event);
                (Verb::Why, node, tuple, options)
            }
            Self::WhyNot { about, gone } => {
                query.gone = gone;
                of(Verb::WhyNot, about)
            }
            Self::Effects { node, tuple, options } => (Verb::Effects, Some(node), tuple, options),
            Self::WhyLate(about) => of(Verb::WhyLate, about),
            Self::History(about) => of(Verb::History, about),
            Self::Get(about) => of(Verb::Get, about),
            Self::Find { tuple, options } => (Verb::Find, None, Some(tuple), options),
        };
        // A word by itself is the tuple, but for `effects` and beside an event's id.
        let is_tuple = tuple.is_none() && verb != Verb::Effects && query.event.is_none();
        let (node, tuple) = if is_tuple { (None, node) } else { (node, tuple) };
        let Options { window: Window { at, around, from, to }, lookback, handling } = options;
        (verb, Query { node, tuple, at, around, from, to, lookback, ..query }, handling)
    }
}

impl From<Window> for Query {
    fn from(Window { at, around, from, to }: Window) -> Self {
        Self { at, around, from, to, ..Self::default() }
    }
}

fn change_kind() -> impl TypedValueParser<Value = ChangeKind> {
    let names = PossibleValuesParser::new(["appear", "flip", "disappear"]);
    names.try_map(|name| serde_json::from_value(name.into()))
}

/// A machine with no zone set is in UTC. A `TZ` that names none leaves the zone unknown.
pub fn local_now() -> Zoned {
    let now = Zoned::now();
    let is_unset = now.time_zone().is_unknown() && std::env::var_os("TZ").is_none();
    if is_unset { now.with_time_zone(TimeZone::UTC) } else { now }
}
