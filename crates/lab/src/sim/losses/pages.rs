//! An accepted loss costs only what no question could read.

use std::collections::BTreeSet;

use inquest_log::Log;
use inquest_roster::{Hash, NodeId};
use inquest_store::SignedBlock;

use super::{Action, Stop, Trial};

const DROPPED: &str = "evict(dropped, t)";
const PUTS: u32 = 2_000;

#[test]
fn a_damaged_page_costs_only_the_writes_that_get_could_not_read() {
    let mut has_kept_a_part = false;
    // The header, records, the index, and the last page.
    for turn in 0..4 {
        let (mut trial, texts, block) = Trial::with_a_large_block();
        let count = block.pages.len();
        let page = &block.pages[[1, count / 2, count * 3 / 4, count - 1][turn]];
        for keeper in trial.witnesses().into_iter().chain([trial.owner]) {
            trial.world.act(Action::Stop(keeper, Stop::Kill));
            assert!(trial.world.host(keeper).disk.flip_in(&page.bytes));
        }
        if turn % 2 == 1 {
            trial.world.act(Action::Stop(trial.owner, Stop::Wipe));
        }
        trial.world.heal();
        trial.await_operator();
        let readable = trial.standing(&texts, trial.witnesses()[0]);
        trial.accept_loss();

        let kept = trial.standing(&texts, trial.owner);
        assert!(kept.is_superset(&readable), "page {}", page.id);
        assert!(!kept.contains(DROPPED), "page {}", page.id);
        has_kept_a_part |= (1..texts.len() - 1).contains(&kept.len());
    }
    assert!(has_kept_a_part, "no page of records was damaged");
}

#[test]
fn a_drop_in_a_missing_block_stays_if_a_later_index_shows_it() {
    let (mut trial, texts, block) = Trial::with_a_large_block();
    for keeper in trial.witnesses().into_iter().chain([trial.owner]) {
        trial.keep_blocks_at(keeper, |number| number != block.number());
    }
    trial.world.heal();
    trial.accept_loss();
    trial.run(20_000);
    assert_eq!(trial.standing(&texts, trial.owner), [].into());
}

impl Trial {
    /// It has all the puts but the first, and drops that. The log has no snapshot.
    fn with_a_large_block() -> (Self, Vec<String>, SignedBlock) {
        let mut trial = Self::of_plain_node(11);
        let owner = trial.owner;
        trial.world.host(owner).snapshot_floor = None;
        trial.restart_owner(Stop::Kill);
        trial.confirm(DROPPED);
        let puts =
            (0..PUTS).map(|number| format!("evict(many, t{})", Hash::of_value("task", &number)));
        let texts = Vec::from_iter([DROPPED.to_owned()].into_iter().chain(puts));
        let changes = texts.iter().map(|text| trial.change(text, text != DROPPED)).collect();
        trial.run(3_000);
        // A block with an odd number has the only way to the one before it.
        while trial.sealed_head().body.blocks % 2 == 1 {
            trial.confirm_writes();
        }
        trial.world.host(owner).application.write(changes, true);
        trial.world.wake_application(owner);
        trial.await_confirmation();
        let time = trial.world.history.confirmed.last().unwrap().1;
        (0..10).for_each(|_| _ = trial.confirm_writes());
        let store =
            trial.world.host(owner).process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
        let number =
            Log::new(&store.head().unwrap().body, &store).block_by_time(time).unwrap().number;
        let block = store.block(number).unwrap();
        drop(store);
        (trial, texts, block)
    }

    /// Those that a keeper's pages show at the end of the sealed log, by the lookups of `get`.
    fn standing(&self, texts: &[String], keeper: NodeId) -> BTreeSet<String> {
        let process = self.world.hosts[keeper.index()].process.as_ref().unwrap();
        let (store, head) =
            (process.node.shelf.pages(self.owner).unwrap(), self.sealed_head().body);
        let log = Log::new(&head, &store);
        let stands = |text: &&String| {
            let version = log.version(self.change(text, true).tuple.key(), head.end).ok().flatten();
            version.is_some_and(|it| log.standing(it.position, head.end).is_ok())
        };
        texts.iter().filter(stands).cloned().collect()
    }
}
