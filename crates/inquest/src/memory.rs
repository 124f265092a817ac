//! How this process gets its memory.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

/// A question makes many small objects on many threads, which the system allocator is slow at.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// After how many milliseconds the allocator gives freed memory back to the system.
const PURGE_DELAY: (&str, &str) = ("MIMALLOC_PURGE_DELAY", "60000");
/// A question that takes longer is a large one.
const BRIEF: Duration = Duration::from_millis(500);

/// They save a large question two thirds of its page faults (journal/decisions/check-once.md). Recording gains nothing,
/// and an idle node would take twice the memory (journal/decisions/recording-cost.md).
pub fn allow_huge_pages(_are_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _best_effort = rustix::thread::disable_transparent_huge_pages(!_are_allowed);
}

/// With huge pages a small question touches over twice the memory. That costs most on a virtual machine, whose host
/// may have to find each page first (journal/decisions/asking-process.md).
pub fn allow_huge_pages_later() {
    tokio::spawn(async {
        tokio::time::sleep(BRIEF).await;
        allow_huge_pages(true);
    });
}

pub fn prepare_to_ask_for_long() {
    keep_what_is_freed();
    allow_huge_pages(true);
}

/// By default, memory goes back to the system a second after it is freed. That stops every core, and the next
/// question then takes the page faults again (journal/decisions/asking-process.md).
///
/// Safe code can change this only through the environment, which the allocator reads before `main`. So the
/// process starts again, with the same id. If that fails, it goes on as it is.
fn keep_what_is_freed() {
    let ((name, value), mut args) = (PURGE_DELAY, std::env::args_os());
    if std::env::var_os(name).is_none()
        && let (Ok(program), Some(called)) = (std::env::current_exe(), args.next())
    {
        let _failed = Command::new(program).arg0(called).args(args).env(name, value).exec();
    }
}
