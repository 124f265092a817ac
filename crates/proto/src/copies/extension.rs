//! Proofs that one head extends another.

use inquest_check::Row;
use inquest_log::notes::{NotesProof, report_bytes};
use inquest_log::{Extension, Head, Log, Pages, Read};
use inquest_roster::Roster;
use inquest_store::LogStore;

/// Proves `head` against a row of `sealed` blocks. Any head replaces a row that is missing, and the
/// first blocks may have expired.
pub(crate) fn extension(store: &LogStore, head: &Head, sealed: u64) -> Read<Extension> {
    let base = if sealed == 0 { head.blocks - 1 } else { sealed };
    Log::new(head, &store.in_passing()).extension(base)
}

/// Whether the `pages` show that the log of `later` begins with that of `earlier`.
pub(crate) fn leads_to(earlier: &Head, later: &Head, pages: &dyn Pages) -> bool {
    let log = Log::new(later, pages);
    // Release 0.4.0 gives and takes only an extension, which needs a page of each recent block.
    log.extension(earlier.blocks).is_ok_and(|it| it.proves(Some(earlier), later))
        || log.begins_with(earlier) == Ok(true)
}

/// Proves the notes of `head` against `row`. Without that the head is sealed all the same.
pub(crate) fn notes_proof(
    store: &LogStore,
    head: &Head,
    row: Option<&Row>,
    roster: &Roster,
) -> Option<NotesProof> {
    let sealed = row.and_then(|row| row.notes.as_ref());
    NotesProof::of(&Log::new(head, &store.in_passing()), sealed, report_bytes(roster)).ok()?
}
