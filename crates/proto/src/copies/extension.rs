//! Proofs that one head extends another.

use inquest_check::Row;
use inquest_log::notes::{NotesProof, report_bytes};
use inquest_log::{Extension, Head, Log, Pages, Read};
use inquest_roster::{Format, Rosters, Signed};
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
    head: &Signed<Head>,
    row: Option<&Row>,
    rosters: &Rosters,
) -> Option<NotesProof> {
    let (sealed, pages) = (row.and_then(|row| row.notes.as_ref()), store.in_passing());
    let log = Log::new(&head.body, &pages);
    let proof = NotesProof::of(&log, sealed, report_bytes(rosters.latest())).ok()??;
    match row.filter(|_| rosters.has_format(head.roster_version, Format::Fifth)) {
        Some(row) => proof.with_headers_after(&log, row.head.body.blocks).ok(),
        None => Some(proof),
    }
}
