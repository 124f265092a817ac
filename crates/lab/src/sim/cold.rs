//! The cold form of logs that the production machines wrote, under faults and lies.

use std::path::Path;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::Log;
use inquest_roster::{Format, NodeId};
use inquest_store::{Disk, LogStore, MemoryDisk, Shelf, SignedBlock};
use rayon::prelude::*;

use super::cuts::Cuts;
use super::plan::{Action, Plan, Stop};
use super::run::run_showing;
use super::setup;
use crate::cluster::{Blueprint, node_id};
use crate::lies::Kind;
use crate::load::Load;
use crate::topology::Topology;

#[test]
fn every_log_of_a_run_comes_back_from_the_cold_form_and_correct_ones_take_it() {
    let faults = (0..12).chain(4_400_000_000..4_400_000_003).map(|seed| (seed, None));
    let runs = faults.chain((100..).zip(Kind::ALL.map(Some)));
    let refused = runs.par_bridge().map(|(seed, kind)| {
        let mut refused = 0;
        run_showing(seed, kind, Cuts::FEW, |world| {
            for host in &world.hosts {
                let (copy, blocks) = compacted(&host.disk.backup(), host.me, &world.cluster);
                let whole = needlessly_whole(&copy, &blocks);
                let is_damaged = world.history.damaged.contains(&host.me);
                assert!(
                    whole.is_empty() || world.is_liar(host.me) || is_damaged,
                    "seed {seed}, {:?}: {whole:?}",
                    host.me
                );
                refused += usize::from(!whole.is_empty() && !is_damaged);
            }
        });
        refused
    });
    assert!(refused.sum::<usize>() > 5, "liars' pages do not rebuild");
}

/// `REWRITE_GOLDEN=1` saves the latest for `crates/store/tests/cold.rs`. Never do that to a file that a release has.
#[test]
fn the_golden_log_has_cold_blocks_under_each_format_and_program() {
    [Format::Third, Format::LATEST].into_par_iter().for_each(log_upgraded_to);
}

fn log_upgraded_to(format: Format) {
    let topology = Topology::scale_free(5, 1);
    let (peers, mut plan) = (topology.neighbours(), Blueprint::standard(topology.clone(), 1).plan);
    let mut world =
        setup::world(4_400_000_001, &Plan { topology, skews: Vec::new(), timeline: Vec::new() });
    world.hosts.iter_mut().for_each(|host| host.snapshot_floor = Some(20_000));
    world.heal();
    assert!(world.run_while_waiting(60_000, |it| it.nodes().all(|node| it.is_recording(node))));
    for (node, peers) in world.nodes().zip(peers) {
        for (peer, cost) in peers {
            world.act(Action::Write {
                node,
                tuple: format!("link(r-{peer}, {cost})"),
                present: true,
            });
        }
    }
    plan.prefixes = Some(400);
    let mut loads =
        Vec::from_iter(world.nodes().map(|it| Load::new(&plan, it.index(), 300, world.now)));
    for step in 0..800 {
        for node in world.nodes() {
            let (now, cluster) = (world.now, world.cluster.clone());
            let (changes, jobs) = loads[node.index()].step(now, cluster.latest_program());
            let application = &mut world.host(node).application;
            jobs.into_iter().for_each(|job| _ = application.scheduler.submit(now, job));
            application.write(changes, false);
            world.wake_application(node);
        }
        match step {
            80 | 480 => world.act(Action::Stop(node_id(1), Stop::Kill)),
            160 | 560 => world.act(Action::Stop(node_id(0), Stop::Kill)),
            120 | 200 | 520 | 600 => world.heal(),
            240 => {
                let (rosters, mut next) = (world.cluster.rosters(), world.cluster.roster().clone());
                next.version += 1;
                world.spread(rosters.extended_in(format, &setup::root_key(), next).unwrap());
            }
            680 => world.act(Action::Upgrade),
            _ => {}
        }
        world.run_until(world.now.plus_ms(250));
    }
    let disk = world.hosts[0].disk.backup();
    let (copy, blocks) = compacted(&disk, NodeId(0), &world.cluster);
    for version in 0..3 {
        let under = blocks.iter().filter(|it| it.label.head.roster_version == version);
        assert!(under.filter(|it| copy.is_cold(it.head())).count() > 20, "version {version}");
    }
    if format == Format::LATEST && std::env::var_os("REWRITE_GOLDEN").is_some() {
        let file = disk.open(&disk.folder().path().join("logs/0/00000000.blocks"), false).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read(0, &mut bytes).unwrap();
        let golden = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../store/tests/golden")
            .join(env!("CARGO_PKG_VERSION"));
        std::fs::create_dir_all(&golden).unwrap();
        std::fs::write(golden.join("cold.blocks"), bytes).unwrap();
        std::fs::write(golden.join("roster.json"), world.cluster.rosters().to_json()).unwrap();
    }
}

/// Compacts a log, and checks that each block is as it was.
fn compacted(
    disk: &MemoryDisk,
    owner: NodeId,
    cluster: &Arc<Cluster>,
) -> (LogStore, Vec<SignedBlock>) {
    let shelf = Shelf::open(&disk.folder()).unwrap();
    shelf.set_cluster(cluster.clone());
    let copy = shelf.log(owner).unwrap();
    while copy.survey() {}
    let length = copy.head().map_or(0, |head| head.body.blocks);
    let blocks: Vec<_> = (0..length).filter_map(|number| copy.block(number)).collect();
    copy.settle(blocks.last().map_or(&inquest_log::Head::EMPTY, SignedBlock::head)).unwrap();
    copy.give_up(copy.holes());
    copy.set_cold_before(length);
    copy.compact(1 << 28, || true).unwrap();
    for block in &blocks {
        let again = copy.block(block.number()).unwrap();
        assert_eq!((&again.label, again.outline()), (&block.label, block.outline()));
    }
    (copy, blocks)
}

/// The blocks with records that stayed whole, although their span has all its blocks and no loss.
fn needlessly_whole(copy: &LogStore, blocks: &[SignedBlock]) -> Vec<u64> {
    let (mut whole, mut next) = (Vec::new(), Some(0));
    for block in blocks {
        let Ok(info) = Log::new(block.head(), copy).block(block.number()) else { break };
        let goes_on = next == Some(info.number) && info.origin != info.positions.start.max(1);
        next = (goes_on || info.has_snapshot).then_some(info.number + 1);
        if goes_on
            && !info.has_snapshot
            && !info.positions.is_empty()
            && !copy.is_cold(block.head())
        {
            whole.push(info.number);
        }
    }
    whole
}
