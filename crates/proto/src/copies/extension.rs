//! Proofs that one head extends another.

use inquest_log::{Extension, Head, Log, Pages, Read};
use inquest_store::LogStore;

/// Proves `head` against a row of `sealed` blocks. Any head replaces a row that is missing or
/// [has lapsed](inquest_seal::has_lapsed), and the blocks that follow such a row may have expired.
pub(crate) fn extension(
    store: &LogStore,
    head: &Head,
    sealed: u64,
    has_lapsed: bool,
) -> Read<Extension> {
    let pages = store.in_passing();
    let log = Log::new(head, &pages);
    let unlinked = || log.extension(head.blocks - 1);
    match sealed {
        0 => unlinked(),
        // Notaries of release 0.2.0 take only the first.
        _ => log
            .extension(sealed)
            .or_else(|unread| if has_lapsed { unlinked() } else { Err(unread) }),
    }
}

/// Whether the `pages` show that the log of `later` begins with that of `earlier`.
pub(crate) fn leads_to(earlier: &Head, later: &Head, pages: &dyn Pages) -> bool {
    let extension = Log::new(later, pages).extension(earlier.blocks);
    extension.is_ok_and(|it| it.proves(Some(earlier), later))
}
