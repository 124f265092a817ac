//! Routing causes, planted in a running cluster, with the oracle's word on their effects.

use std::collections::{BTreeMap, HashSet};
use std::iter::repeat;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, Result};
use inquest_check::answer::Kind;
use inquest_check::{Question, Scope, Subject};
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use ipnet::IpNet;
use rand::seq::IndexedRandom;

use super::Bench;
use super::judge::{Case, Expected, Mark};
use crate::cluster::node_id;
use crate::load::routes::flapping_links;
use crate::oracle::{Oracle, Route};

/// How long an announcement gets to spread. A withdrawal is chased round for longer.
pub const SPREAD: Duration = Duration::from_secs(3);
/// For how many hold times a node that acknowledges nothing can keep a withdrawn belief.
const STALL_HOLDS: u64 = 3;
/// The most hops of a chase that are waited for, which is the routing program's longest path.
const MAX_CHASE: usize = 128;
/// Tuples in one write, well below what a node takes.
const MAX_WRITE: usize = 4_096;

/// The node, whether the tuple is given or taken back, and the tuple.
pub type Input = (NodeId, bool, String);

/// One planted prefix, and all that was done to it.
pub struct Plot {
    pub prefix: IpNet,
    oracle: Oracle,
    given: Arc<HashSet<Mark>>,
    /// Inputs not yet written.
    pending: Vec<Input>,
}

impl Plot {
    pub fn originate(&mut self, bench: &Bench, node: NodeId, present: bool) -> Mark {
        self.oracle.originate(node.index(), self.prefix, present);
        self.give(bench, node, present, format!("originate({})", self.prefix))
    }

    pub fn routes(&self) -> Vec<Option<Route>> {
        self.oracle.routes(self.prefix)
    }

    /// What a question must find, given the route that the node ends with and the way to it.
    pub fn expect(&self, causes: Vec<Mark>, path: &[usize], route: Option<&Route>) -> Expected {
        Expected {
            any_root_cause: causes,
            root_tuple: route.map(|route| self.oracle.show(self.prefix, route)),
            carriers: path.iter().copied().map(node_id).collect(),
            topic: Some(self.prefix.to_string()),
            given: self.given.clone(),
            ..Expected::default()
        }
    }

    pub fn deny(&mut self, bench: &Bench, node: usize, peer: usize) -> Mark {
        self.oracle.deny(node, peer, self.prefix);
        let tuple = format!("deny({}, {})", bench.lab.name(node_id(peer)), self.prefix);
        self.give(bench, node_id(node), true, tuple)
    }

    fn give(&mut self, bench: &Bench, node: NodeId, present: bool, tuple: String) -> Mark {
        let kind = if present { Kind::Input } else { Kind::Retract };
        let mark = Mark { node: bench.lab.name(node), kind, tuple: tuple.clone() };
        Arc::make_mut(&mut self.given).insert(mark.clone());
        self.pending.push((node, present, tuple));
        mark
    }
}

impl Bench {
    /// The effects of withdrawing one prefix: every node must lose its route.
    pub(super) async fn plant_storm(&mut self) -> Result<Case> {
        eprintln!("planting a withdrawal storm");
        let (mut plots, node) = (self.plots(1).await?, self.any_correct());
        plots[0].originate(self, node, true);
        self.write(&mut plots).await?;
        self.pause(SPREAD).await;
        let before = plots[0].routes();
        let cause = plots[0].originate(self, node, false);
        let withdrawn = self.write(&mut plots).await?;
        self.wait_out_chase(before.len()).await;
        let scope = self.sealed_scope(withdrawn, Time::now()).await?;

        let tuple = self.show(&format!("route({})", plots[0].prefix), false)?;
        let losers = self.truth.correct().into_iter().filter(|node| before[node.index()].is_some());
        let loss =
            |node| Mark { node: self.lab.name(node), kind: Kind::Disappear, tuple: tuple.clone() };
        let pattern = Some(self.pattern(&cause.tuple)?);
        let vertices = losers.map(loss).chain([cause]).collect();
        let everyone: Vec<_> = (0..before.len()).collect();
        let expected = Expected { vertices, ..plots[0].expect(Vec::new(), &everyone, None) };
        Ok(Case {
            question: Question { subject: Subject::Effects { node, pattern }, scope },
            expected,
        })
    }

    /// An origin that filters its prefix from every peer, asked about from as far away as can be. No other
    /// log has ever had the prefix, so only a search of the whole fleet finds the filters.
    pub(super) async fn plant_absence(&mut self) -> Result<Case> {
        let (mut plots, origin) = (self.plots(1).await?, self.any_correct());
        let open = plots[0].oracle.clone();
        let ends = self.lab.plan.topology.links.iter().flat_map(|it| [(it.a, it.b), (it.b, it.a)]);
        let peers: Vec<_> = ends.filter(|it| it.0 == origin.index()).map(|it| it.1).collect();
        let filters: Vec<_> =
            peers.iter().map(|&peer| plots[0].deny(self, origin.index(), peer)).collect();
        self.write(&mut plots).await?;
        plots[0].originate(self, origin, true);
        let from = self.write(&mut plots).await?;
        self.pause(SPREAD).await;
        let (scope, plot) = (self.sealed_scope(from, Time::now()).await?, &plots[0]);

        let routes_without = |&lifted: &usize| {
            let mut oracle = open.clone();
            oracle.originate(origin.index(), plot.prefix, true);
            let others = peers.iter().filter(|&&peer| peer != lifted);
            others.for_each(|&peer| oracle.deny(origin.index(), peer, plot.prefix));
            oracle.routes(plot.prefix)
        };
        let (routes, correct) =
            (Vec::from_iter(peers.iter().map(routes_without)), self.truth.correct());
        let hops = |node: NodeId| {
            routes.iter().filter_map(|it| Some(it[node.index()].as_ref()?.path.len())).min()
        };
        // Each alone keeps away a route that only correct nodes would carry.
        let causes = |node: NodeId| {
            let is_sound = |it: &Route| it.path.iter().all(|&hop| correct.contains(&node_id(hop)));
            let cures = filters.iter().zip(&routes);
            let cures = cures.filter(|it| it.1[node.index()].as_ref().is_some_and(is_sound));
            Vec::from_iter(cures.map(|it| it.0.clone()))
        };
        let reached = correct.iter().copied().filter(|&it| it != origin && !causes(it).is_empty());
        let node = reached.max_by_key(|&it| hops(it)).context("the origin has no correct peer")?;
        let expected =
            Expected { every_cause: causes(node), ..plot.expect(causes(node), &[], None) };
        let pattern = self.pattern(&format!("route({})", plot.prefix))?;
        Ok(Case {
            question: Question { subject: Subject::WhyNot { node, pattern }, scope },
            expected,
        })
    }

    /// Fresh prefixes, kept off the links that the load flaps, so that the oracle stays exact.
    pub(super) async fn plots(&mut self, count: usize) -> Result<Vec<Plot>> {
        let (mut oracle, flapping) =
            (Oracle::new(&self.lab.plan.topology), flapping_links(&self.lab.plan));
        self.truth.down().into_iter().for_each(|node| oracle.isolate(node.index()));
        let mut plots = Vec::new();
        for _ in 0..count {
            let (prefix, oracle) = (self.fresh_prefix(32), oracle.clone());
            let mut plot = Plot { prefix, oracle, given: Arc::default(), pending: Vec::new() };
            for link in &flapping {
                plot.deny(self, link.a, link.b);
                plot.deny(self, link.b, link.a);
            }
            plots.push(plot);
        }
        self.write(&mut plots).await?;
        Ok(plots)
    }

    /// Writes what is pending, and returns a time just before it all.
    pub(super) async fn write(&self, plots: impl IntoIterator<Item = &mut Plot>) -> Result<Time> {
        self.write_inputs(plots.into_iter().flat_map(|plot| plot.pending.drain(..)).collect()).await
    }

    /// Returns a time just before them all.
    pub(super) async fn write_inputs(&self, inputs: Vec<Input>) -> Result<Time> {
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for (node, present, tuple) in inputs {
            writes.entry((node, present)).or_default().push(tuple);
        }
        if let Some(past) = &mut *self.past.lock() {
            let before = past.now();
            // So that these inputs follow the last ones in time, as confirmed writes would.
            past.run(1);
            for ((node, present), tuples) in writes {
                past.write(node, self.lab.changes(&tuples, present)?);
            }
            return Ok(before);
        }
        // A write that is given again tells the time of that try, although the first has made the change.
        let (faithful, began) = (self.truth.carriers(), Time::now());
        let batches = writes.iter().flat_map(|(&key, all)| all.chunks(MAX_WRITE).zip(repeat(key)));
        let written = batches.map(async |(tuples, (node, present))| {
            let write = self.lab.write(node, tuples, present);
            match faithful.contains(&node) {
                true => write.await.map(Some),
                // A liar may never confirm, and a node that is down cannot.
                false => Ok(tokio::time::timeout(SPREAD, write).await.ok().and_then(Result::ok)),
            }
        });
        let times = futures::future::try_join_all(written).await?;
        Ok(times.into_iter().flatten().fold(began, Time::min).minus_ms(1))
    }

    pub(super) fn any_correct(&mut self) -> NodeId {
        *self.truth.correct().choose(&mut self.rng).expect("a benchmark has correct nodes")
    }

    pub(super) fn scope(&self, from: Time, to: Time) -> Scope {
        Scope { from, to, lookback_ms: self.lab.roster().timing.lookback_ms }
    }

    pub(super) fn pattern(&self, text: &str) -> Result<Pattern> {
        Ok(self.lab.program.parse_pattern(text, self.lab.roster())?)
    }

    /// A tuple, or a key alone, as an answer spells it.
    pub(super) fn show(&self, text: &str, whole: bool) -> Result<String> {
        let (program, roster) = (&self.lab.program, self.lab.roster());
        let tuple =
            if whole { program.parse_tuple(text, roster) } else { program.parse_key(text, roster) };
        Ok(program.show(&tuple?, roster))
    }

    /// Waits out the longest chase among so many nodes.
    pub(super) async fn wait_out_chase(&mut self, nodes: usize) {
        let timing = self.lab.roster().timing;
        let chase_ms = 2 * nodes.min(MAX_CHASE) as u64 * timing.tick_ms;
        let stall_ms = if self.truth.links_stall() { STALL_HOLDS * timing.hold_ms } else { 0 };
        self.pause(SPREAD + Duration::from_millis(stall_ms + chase_ms)).await;
    }

    /// The window, once it is sealed.
    pub(super) async fn sealed_scope(&mut self, from: Time, to: Time) -> Result<Scope> {
        if self.past.get_mut().is_none() {
            let node = self.any_correct();
            self.lab.sealed(node, to).await?;
        }
        Ok(self.scope(from, to))
    }

    /// From a range that the load keeps out of.
    pub(super) fn fresh_prefix(&mut self, length: u8) -> IpNet {
        let bits = (240 << 24) + (self.fresh_number() % (15 << 24)) as u32;
        IpNet::new_assert(Ipv4Addr::from_bits(bits).into(), length).trunc()
    }
}
