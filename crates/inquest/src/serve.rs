//! `serve`, and the token that both ends of a gateway read.

use std::path::PathBuf;

use anyhow::Context;
use clap::value_parser;
use inquest_gateway::{Limits, Server, Token};
use inquest_net::Dir;
use tracing_appender::non_blocking::NonBlockingBuilder;

use crate::exit;

/// Further lines of the log are dropped, and counted.
const UNREAD_LINES: usize = 1 << 14;

#[derive(clap::Args)]
pub struct Args {
    /// Port 0 picks a free one. Any address but loopback needs a token
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7878")]
    listen: String,
    #[command(flatten)]
    token: TokenSource,
    /// How many questions walk at once
    #[arg(long, value_name = "N", default_value_t = 256, value_parser = value_parser!(u16).range(1..))]
    max_running: u16,
    /// How many more may wait; the rest are told to retry
    #[arg(long, value_name = "N", default_value_t = 4096)]
    max_waiting: u16,
}

/// There is no `--token`, because other users can read a command line.
#[derive(clap::Args)]
pub struct TokenSource {
    /// A file with the gateway's token [default: the value of INQUEST_TOKEN]
    // A token lets other users and machines ask. There is none by default, so a gateway then
    // answers only its own user, on loopback (journal/decisions/who-may-read.md).
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

pub fn run(args: Args, dir: &Dir, json: bool) -> anyhow::Result<()> {
    inquest_node::raise_open_file_limit();
    // A reader of the log that stalls must hold up no question.
    let (log, _flushed) =
        NonBlockingBuilder::default().buffered_lines_limit(UNREAD_LINES).finish(std::io::stderr());
    let dropped = log.error_counter();
    crate::admin::log_to(log)?;
    let limits = Limits { running: args.max_running, waiting: args.max_waiting };
    tokio::runtime::Runtime::new()?.block_on(async {
        let server = Server::bind(dir, &args.listen, args.token.read()?, limits).await?;
        let url = format!("http://{}", server.address()?);
        if json {
            exit::print_json(&serde_json::json!({ "url": url }))?;
        } else {
            exit::print(&format!("The web page is at {url}/ and the API under {url}/api/\n"));
        }
        server.run(move || dropped.dropped_lines()).await;
        Ok(())
    })
}

impl TokenSource {
    pub fn read(&self) -> anyhow::Result<Option<Token>> {
        let Some(path) = &self.token_file else {
            let text = std::env::var("INQUEST_TOKEN").ok().filter(|text| !text.is_empty());
            return text.as_deref().map(Token::new).transpose().context("INQUEST_TOKEN");
        };
        let text = inquest_net::read_text(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Token::new(&text).map(Some).with_context(|| path.display().to_string())
    }
}
