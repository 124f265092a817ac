use super::*;
use crate::stage::{PREFIX, Stage};

const BLOCKS: u64 = 12;

/// `r-1` ignores one message, in this block.
fn lying_in(block: u64) -> Stage {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    for number in stage.head(1).body.blocks..BLOCKS {
        (0..100).for_each(|_| stage.flush(1));
        if number == block {
            stage.retract(0, &format!("originate({PREFIX})"));
            let withdrawal = stage.tell(0, 1);
            stage.admit(1, &withdrawal);
            stage.forge_receive(1, &withdrawal.messages[0]);
        }
        stage.wait(1);
    }
    stage
}

#[test]
fn parts_replay_each_block_once_and_find_a_lie_in_any() {
    for block in 2..=BLOCKS {
        let stage = lying_in(block);
        let (head, pages) = (stage.head(1), &stage.nodes[1].pages);
        let spans = split_at_snapshots(&Log::new(&head.body, pages), 0..BLOCKS, |_| 4);
        assert!(spans.len() > 2, "{spans:?}");
        let replay = |span: Range<u64>| {
            Part::replay(&stage.cluster, &head, pages, span.clone(), span.start > 0, |_| {})
        };
        let parts = spans.into_iter().map(replay).collect_vec();
        assert_eq!(parts.iter().map(|it| it.blocks).sum::<u64>(), BLOCKS);
        assert_eq!(parts.iter().map(|it| it.records).sum::<u64>(), head.body.end);
        assert!(parts.iter().all(|it| it.missing.is_empty()));
        let first = parts.iter().find(|it| !it.found.is_empty() || it.unexplained > 0);
        assert_eq!(first.map(|it| it.unexplained), (block < BLOCKS).then_some(0), "block {block}");
    }
}

#[test]
fn a_window_that_begins_in_expired_blocks_is_replayed_from_the_first_snapshot_that_is_kept() {
    let stage = lying_in(BLOCKS - 1);
    let head = stage.head(1);
    let kept = stage.nodes[1].pages.packed().into_iter().filter(|page| page.id.block >= 4);
    let pages = inquest_log::PageSet::from_iter(kept);
    let (scope, mut missing) =
        (Scope { from: Time(1), to: head.body.closed, lookback_ms: 0 }, vec![]);
    let blocks = blocks_in(&Log::new(&head.body, &pages), scope, &mut missing).unwrap();
    assert!(
        blocks.start > 4 && blocks.end == BLOCKS && missing.len() == 1,
        "{blocks:?} {missing:?}"
    );
    let part = Part::replay(&stage.cluster, &head, &pages, blocks, false, |_| {});
    assert!(part.missing.is_empty() && !part.found.is_empty(), "{:?}", part.missing);
}
