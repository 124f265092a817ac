//! Reads blocks that nobody has whole, page by page, as a question does.

use std::ops::Range;

use inquest_log::{BlockInfo, Head, Log, Pages};

use super::stranded::{Kind, Stranded, writes_among};
use crate::copies::first_hidden;

/// The writes on the sound pages of some `blocks`, the latest block first. Any of the `heads` may lead there.
pub(super) fn sound_writes(
    pages: &dyn Pages,
    heads: [Head; 2],
    mut blocks: Range<u64>,
) -> Vec<(BlockInfo, Vec<Stranded>)> {
    let (logs, mut found) = (heads.map(|head| Log::new(&head, pages)), Vec::new());
    while let Some(number) = blocks.next_back() {
        match logs.each_ref().map(|log| log.open(number)) {
            [Ok(block), _] | [_, Ok(block)] => {
                let mut writes = writes_among(block.sound_records().into_iter());
                let copies = block.sound_copies().into_iter().filter_map(Stranded::of);
                writes.extend(copies.map(|write| write.of_kind(Kind::Standing)));
                found.push((block.info, writes));
            }
            [Err(one), Err(other)] => {
                blocks.end = blocks.end.min(first_hidden(one).max(first_hidden(other)))
            }
        }
    }
    found
}

/// Whether the index shows that the key of a put is gone at the end of the log. It can outlast the drop's record.
pub(super) fn was_dropped(write: &Stranded, log: &Log) -> bool {
    let end = log.head().end;
    write.is_logged_put() && write.position < end && log.version(write.tuple.key(), end) == Ok(None)
}
