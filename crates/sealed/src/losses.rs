//! What a log is known to lack. The roster and the seal say so, and nobody can leave a part of them out.

use inquest_log::{Head, PageRef};
use inquest_roster::{Doubt, Hash, NodeId, Rosters, Signed, Time, decode};
use itertools::Itertools;

use crate::seal::{LossKind, SealedLoss};
use crate::{Certified, LostSpan, Question, Row, Scope, Subject};

/// The spans in which a node's log may lack writes: those that are doubted, and those that it has admitted.
pub fn lost_spans<'a>(
    node: NodeId,
    doubts: &'a [Doubt],
    seal: &'a Certified,
) -> impl Iterator<Item = LostSpan> + 'a {
    let doubted = doubts.iter().filter(move |doubt| doubt.node == node);
    let admitted = seal.row(node).into_iter().flat_map(|row| &row.lost);
    doubted.map(|&Doubt { from, until, .. }| LostSpan { from, until }).chain(admitted.map(span_of))
}

/// One of them that covers a time.
pub fn span_at(node: NodeId, time: Time, rosters: &Rosters, seal: &Certified) -> Option<LostSpan> {
    lost_spans(node, rosters.doubts(), seal).find(|it| it.from < time && time <= it.until)
}

/// The seal as one question sees it, and a name for the heads that it then has.
pub fn as_read_by(question: &Question, rosters: &Rosters, seal: Certified) -> (Certified, Hash) {
    let (left_row, table) = (left_row(question, rosters, &seal), seal.seal().header.table);
    let name = |row: &Row| Hash::of_value("left branch", &(table, row.head.body.root));
    let name = left_row.as_ref().map_or(table, name);
    (seal.reading(left_row), name)
}

/// The branch that a question reads in place of the sealed log: one that a recovery has left, and that covers its
/// time. A `get` that names none takes the shortest. That time is in doubt or lost, so the answer has a gap too.
fn left_row(question: &Question, rosters: &Rosters, seal: &Certified) -> Option<Row> {
    let (node, named) = match question.subject {
        Subject::Get { node, .. } => (node, None),
        Subject::OnBranch { node, branch, .. } => (node, Some(branch?)),
        _ => return None,
    };
    let time = question.scope.to;
    span_at(node, time, rosters, seal)?;
    let (holders, lost) =
        seal.row(node).map(|it| (&it.holders[..], &it.lost[..])).unwrap_or_default();
    let rows = rosters.left_branches(node).filter(|it| it.from < time).filter_map(|branch| {
        let head: Signed<Head> = decode(&branch.head).ok()?;
        let keepers = [&branch.keepers, holders].concat();
        let fits = time <= head.body.closed && named.is_none_or(|root| root == head.body.root);
        fits.then(|| Row { lost: lost.to_vec(), ..Row::new(head, keepers) })
    });
    rows.min_by_key(|row| row.head.body.closed)
}

/// The admitted loss that took a page.
pub fn loss_of_page(row: &Row, page: PageRef) -> Option<LostSpan> {
    row.lost.iter().find(|it| it.took(page.id.block)).filter(|_| page != PageRef::NONE).map(span_of)
}

/// The admitted loss of a whole log, if it goes on to the end of the window. No page can fill that.
pub fn loss_of_window(row: &Row, scope: &Scope) -> Option<LostSpan> {
    let is_total = |loss: &&SealedLoss| loss.kind == LossKind::Writes && loss.blocks.1 > 0;
    row.lost.iter().filter(is_total).find(|loss| scope.to <= loss.until).map(span_of)
}

/// No position can be found among lost blocks. So a lookback that begins there begins after them, in that log.
pub fn readable_scope(row: &Row, scope: Scope) -> Scope {
    let has_cutoff = |loss: &&SealedLoss| {
        loss.kind != LossKind::Writes && (loss.from..=loss.until).contains(&scope.cutoff())
    };
    match row.lost.iter().find(has_cutoff) {
        Some(loss) => Scope { lookback_ms: scope.from.ms_since(loss.until.plus_ms(1)), ..scope },
        None => scope,
    }
}

/// Each roster version that raised the retention, with how long blocks were kept until then.
pub fn raises_of_retention(rosters: &Rosters) -> impl Iterator<Item = (u32, u64)> {
    let changes = rosters.versions().tuple_windows();
    let raises = changes.filter(|(old, new)| old.timing.retention_ms < new.timing.retention_ms);
    raises.map(|(old, new)| {
        (new.version, old.timing.retention_ms.saturating_add(old.timing.lookback_ms))
    })
}

fn span_of(&SealedLoss { from, until, .. }: &SealedLoss) -> LostSpan {
    LostSpan { from, until }
}
