//! The application stream: JSON lines on a Unix socket. `docs/applications.md` has the protocol.

mod backlogs;
mod lines;
mod observations;

use std::fs::{self, Permissions};
use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::UnixStream as PlainStream;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use inquest_proto::MAX_WRITE_TUPLES;
use inquest_rules::TableId;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use self::backlogs::{Backlogs, Turn};
use self::lines::{Incoming, Outgoing};
use self::observations::Runs;
use crate::start::Network;
use crate::subscription::Part;
use crate::{App, Subscription, Ticket};

const MAX_APPLICATIONS: usize = 64;
/// A connection is refused once no place has come free for this long.
const WAIT_FOR_PLACE: Duration = Duration::from_secs(5);
/// A hang-up wakes no task that has read to the end and has nothing to write.
const HANG_UP_POLL: Duration = Duration::from_millis(100);
const MAX_LINE_BYTES: u64 = 4 << 20;
const CHANGES_PER_LINE: usize = 2_048;
/// Lines that wait for the application to read them.
const MAX_QUEUED: usize = 1_024;
/// One application's changes that wait to be logged, or whose rejections wait to be read.
const MAX_OPEN_CHANGES: usize = 8 * MAX_WRITE_TUPLES;
/// Beyond this many, as in a long partition, a batch is reported as unconfirmed at once.
const MAX_UNCONFIRMED: usize = 1_000_000;

/// A batch's id, how many leases go before its changes, its ticket, and its room.
type Submitted = (u64, usize, Ticket, OwnedSemaphorePermit);

/// Call while holding the data folder, which shows that a socket left at `path` is not this node's.
pub(crate) fn bind(path: &Path) -> anyhow::Result<UnixListener> {
    let attempt = || {
        if fs::symlink_metadata(path).is_ok_and(|found| found.file_type().is_socket()) {
            ensure!(PlainStream::connect(path).is_err(), "another process listens there");
            fs::remove_file(path)?;
        }
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let listener = UnixListener::bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(0o660))?;
        Ok(listener)
    };
    attempt().with_context(|| format!("cannot make the socket {}; set `socket`", path.display()))
}

/// Parsing and printing tuples gets a thread of its own, so that it never delays a link.
pub(crate) async fn accept(app: App, listener: UnixListener) {
    let places = Arc::new(Semaphore::new(MAX_APPLICATIONS));
    let (mut thread, mut refuse_at, mut backlogs) = (None, None, Backlogs::default());
    loop {
        let accepted = listener.accept().await.map(|(stream, _)| stream);
        let deadline = *refuse_at.get_or_insert_with(|| Instant::now() + WAIT_FOR_PLACE);
        let Ok(Ok(place)) = timeout_at(deadline, places.clone().acquire_owned()).await else {
            if let Err(error) = async { refuse(accepted?).await }.await {
                tracing::debug!("cannot refuse an application: {error}");
                sleep(HANG_UP_POLL).await;
            }
            continue;
        };
        refuse_at = None;
        let started = accepted.and_then(UnixStream::into_std).and_then(|stream| {
            let turn = backlogs.add(&stream)?;
            let runtime = thread.take().map_or_else(|| Network::new("stream"), Ok)?;
            let app = app.clone();
            thread.insert(runtime).handle().spawn(async move {
                if let Err(error) = converse(app, stream, turn).await {
                    tracing::debug!("an application left: {error}");
                }
                drop(place);
            });
            Ok(())
        });
        if let Err(error) = started {
            tracing::warn!("cannot take an application's connection: {error}");
            sleep(Duration::from_secs(1)).await;
        }
    }
}

async fn refuse(mut stream: UnixStream) -> io::Result<()> {
    let message = format!("the node takes {MAX_APPLICATIONS} connections at a time; close one");
    stream.write_all(&text([Outgoing::Error { id: None, message }])?).await
}

/// Ends when the application has closed its sending side, and has had every reply or has hung up.
/// All that it sent is taken, whether or not it reads the replies.
async fn converse(app: App, stream: PlainStream, turn: Turn) -> io::Result<()> {
    let (mut reader, writer) = UnixStream::from_std(stream)?.into_split();
    let (replies, outgoing) = mpsc::channel(MAX_QUEUED);
    let (submitted, to_log) = mpsc::channel(MAX_OPEN_CHANGES);
    let (logged, to_confirm) = mpsc::channel(MAX_UNCONFIRMED);
    let (watches, watched) = mpsc::channel(1);
    let runs = Runs::new(app.cluster().latest_program().clone());
    let _ = replies.try_send(Outgoing::hello(&app));
    let mut helpers = JoinSet::new();
    helpers.spawn(report_logged(to_log, logged, replies.clone()));
    helpers.spawn(report_confirmed(to_confirm, replies.clone()));
    let mut write = pin!(write(&app, writer, outgoing, watched));
    {
        let mut read = pin!(read(&app, &mut reader, turn, runs, submitted, watches, replies));
        tokio::select! {
            result = &mut read => result?,
            result = &mut write => return read.await.and(result),
        }
    }
    tokio::select! {
        result = write => result,
        result = hang_up(&reader) => result,
    }
}

async fn hang_up(socket: &OwnedReadHalf) -> io::Result<()> {
    while !socket.ready(Interest::WRITABLE).await?.is_write_closed() {
        sleep(HANG_UP_POLL).await;
    }
    Ok(())
}

async fn read(
    app: &App,
    reader: &mut OwnedReadHalf,
    mut turn: Turn,
    mut runs: Runs,
    submitted: mpsc::Sender<Submitted>,
    watches: mpsc::Sender<Vec<TableId>>,
    replies: mpsc::Sender<Outgoing>,
) -> io::Result<()> {
    let (mut reader, mut line) = (BufReader::with_capacity(64 << 10, reader), Vec::new());
    let open = Arc::new(Semaphore::new(MAX_OPEN_CHANGES));
    loop {
        if next_line(&mut reader, &mut line).await? == 0 {
            return Ok(());
        }
        if line.len() as u64 == MAX_LINE_BYTES && !line.ends_with(b"\n") {
            let message = format!("a line holds at most {MAX_LINE_BYTES} bytes; split the batch");
            let _ = replies.send(Outgoing::Error { id: None, message }).await;
            // The application may read that only once its line has gone out. Later writes must
            // fail and not block, since earlier batches can keep the connection open for long.
            while !line.is_empty() && !line.ends_with(b"\n") {
                next_line(&mut reader, &mut line).await?;
            }
            let socket = reader.get_ref().as_ref().as_fd().try_clone_to_owned()?;
            return PlainStream::from(socket).shutdown(Shutdown::Read);
        }
        match Incoming::parse(&line, &app.gauges.board) {
            Ok(Incoming::Blank) => {}
            Ok(Incoming::Watch(tables)) => drop(watches.send(tables).await),
            Ok(Incoming::Batch { id, changes, run, mut author, urgent }) => {
                if let Some((run, author)) = run.as_ref().zip(author.as_mut()) {
                    runs.leave_out_new_tables(run, app.cluster().latest_program(), &mut author.who);
                }
                turn.wait().await;
                let count = changes.len().min(MAX_WRITE_TUPLES) as u32;
                let room =
                    open.clone().acquire_many_owned(count).await.map_err(io::Error::other)?;
                let follows = runs.last_of(run.as_ref());
                let ticket = app.submit_after(follows, changes, author, urgent).await;
                let leases = usize::from(run.is_some());
                run.into_iter().for_each(|run| runs.extend(run, ticket.id));
                // Replies that nobody will read hold up no batch.
                tokio::select! {
                    biased;
                    _ = submitted.send((id, leases, ticket, room)) => {}
                    () = turn.hang_up() => {}
                }
            }
            Err(error) => {
                runs.end_all();
                let _ = replies.send(error).await;
            }
        }
    }
}

/// Reads a line, or as much of it as a line may hold.
async fn next_line(
    reader: &mut BufReader<&mut OwnedReadHalf>,
    line: &mut Vec<u8>,
) -> io::Result<usize> {
    line.clear();
    reader.take(MAX_LINE_BYTES).read_until(b'\n', line).await
}

async fn report_logged(
    mut submitted: mpsc::Receiver<Submitted>,
    logged: mpsc::Sender<(u64, Ticket)>,
    replies: mpsc::Sender<Outgoing>,
) {
    while let Some((id, leases, mut ticket, room)) = submitted.recv().await {
        let outcome = ticket.logged().await;
        let _ = replies.send(Outgoing::logged(id, leases, &outcome, room)).await;
        ticket.forget_rejections();
        if outcome.is_ok() && logged.try_send((id, ticket)).is_err() {
            let message = "too many earlier batches wait for witnesses".into();
            let _ = replies.send(Outgoing::Unconfirmed { id, message }).await;
        }
    }
}

async fn report_confirmed(
    mut logged: mpsc::Receiver<(u64, Ticket)>,
    replies: mpsc::Sender<Outgoing>,
) {
    while let Some((id, ticket)) = logged.recv().await {
        let reply = match ticket.confirmed().await {
            Ok(_) => Outgoing::Confirmed { id },
            Err(refusal) => Outgoing::Unconfirmed { id, message: refusal.to_string() },
        };
        let _ = replies.send(reply).await;
    }
}

/// Takes a line's changes only when the last is written, so a slow reader's backlog stays in its
/// [`Subscription`], where it is bounded. Each watch costs a copy of its tables, so the next waits
/// until that is written. No reply comes between the lines of one state. A watch's first state counts
/// as its reply.
async fn write(
    app: &App,
    mut writer: OwnedWriteHalf,
    mut replies: mpsc::Receiver<Outgoing>,
    mut watches: mpsc::Receiver<Vec<TableId>>,
) -> io::Result<()> {
    let (mut watched, mut batch) = (None::<Subscription>, Vec::new());
    let (mut awaits_state, mut is_in_state, mut has_replied) = (false, false, false);
    while !has_replied || awaits_state || is_in_state || !watches.is_empty() {
        tokio::select! {
            biased;
            count = replies.recv_many(&mut batch, MAX_QUEUED), if !is_in_state && !has_replied => match count {
                0 => has_replied = true,
                _ => writer.write_all(&text(batch.drain(..))?).await?,
            },
            Some(tables) = watches.recv(), if !awaits_state && !is_in_state => {
                (watched, awaits_state) = (Some(app.subscribe(&tables)), true);
            }
            Some(part) = async { watched.as_mut()?.next_part(CHANGES_PER_LINE).await } => {
                (awaits_state, is_in_state) = (false, matches!(part, Part::State { more: true, .. }));
                writer.write_all(&text([Outgoing::update(&part, &app.cluster())])?).await?;
                if matches!(part, Part::Abandoned) {
                    break;
                }
            }
            else => break,
        }
    }
    Ok(())
}

fn text(lines: impl IntoIterator<Item = Outgoing>) -> io::Result<Vec<u8>> {
    let mut text = Vec::new();
    for line in lines {
        serde_json::to_writer(&mut text, &line)?;
        text.push(b'\n');
    }
    Ok(text)
}
