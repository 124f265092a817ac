//! Routing incidents. Each has a prefix of its own, and the oracle says which nodes it touches.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use inquest_check::answer::Kind as VertexKind;
use inquest_roster::{NodeId, Time};
use ipnet::IpNet;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Ask, Incident, Overlap, staggered};
use crate::bench::judge::{Expected, Mark, is_out_of_reach};
use crate::bench::plant::{Input, SPREAD};
use crate::bench::sighting::Sighting;
use crate::bench::{Bench, region};
use crate::cluster::node_id;
use crate::load::routes::flapping_links;
use crate::oracle::{Oracle, Route};
use crate::topology::Link;

/// The most nodes that are asked about one incident.
pub const MAX_WATCHED: usize = 512;
const COST_RISE: std::ops::RangeInclusive<u32> = 10..=40;
const PREFIX_LENGTH: u8 = 28;
const BETWEEN_INCIDENTS: Duration = Duration::from_millis(50);

type Routes = Vec<Option<Route>>;

#[derive(Clone, Copy)]
enum Change {
    Withdraw,
    BetterOrigin,
    /// A filter on one link that the prefix crosses.
    AddFilter,
    /// Filters on every link into a region.
    CutOff,
    /// The node and the peer of a filter that stood from the start.
    DropFilter(usize, usize),
    CutLink(Link),
    RaiseCost(Link),
    Kill(usize),
}

/// What happens to one prefix.
struct Plot {
    change: Change,
    prefix: IpNet,
    origin: usize,
    causes: Vec<Mark>,
    given: HashSet<Mark>,
    time: Time,
    /// The nodes that the change reaches through nodes that pass it on faithfully.
    reached: Vec<NodeId>,
    before: Vec<Sighting>,
}

pub(super) struct Plots {
    oracle: Oracle,
    plots: Vec<Plot>,
    /// The links that the load flaps.
    flapping: Vec<Link>,
    pending: Vec<Input>,
}

impl Change {
    fn name(self) -> &'static str {
        match self {
            Self::Withdraw => "withdrawal",
            Self::BetterOrigin => "better_origin",
            Self::AddFilter | Self::CutOff => "filter_added",
            Self::DropFilter(..) => "filter_dropped",
            Self::CutLink(_) => "link_cut",
            Self::RaiseCost(_) => "cost_rise",
            Self::Kill(_) => "node_death",
        }
    }

    fn moves_every_prefix(self) -> bool {
        matches!(self, Self::CutLink(_) | Self::RaiseCost(_) | Self::Kill(_))
    }

    /// Whether its news travels along the new routes, and not the old ones.
    fn brings_routes(self) -> bool {
        matches!(self, Self::BetterOrigin | Self::DropFilter(..))
    }

    fn hits(self, route: &Route) -> bool {
        match self {
            Self::CutLink(link) | Self::RaiseCost(link) => crosses(route, link),
            Self::Kill(node) => route.path.contains(&node),
            _ => false,
        }
    }
}

pub fn crosses(route: &Route, Link { a, b, .. }: Link) -> bool {
    route.path.windows(2).any(|hop| hop == [a, b] || hop == [b, a])
}

impl Plots {
    pub fn victims(&self) -> Vec<NodeId> {
        let victim = |plot: &Plot| match plot.change {
            Change::Kill(node) => Some(node_id(node)),
            _ => None,
        };
        self.plots.iter().filter_map(victim).collect()
    }

    /// What may have changed one of these routes, besides the plot at `index`.
    fn overlap(&self, index: usize, routes: [&Option<Route>; 2]) -> Option<Overlap> {
        let routes = || routes.into_iter().flatten();
        let flaps = routes().any(|route| self.flapping.iter().any(|&link| crosses(route, link)));
        let is_at_once = self.plots[index].change.moves_every_prefix();
        let others = self.plots.iter().enumerate().filter(|&(other, _)| other != index);
        let hit = others.filter(|(_, plot)| is_at_once && routes().any(|it| plot.change.hits(it)));
        let causes: Vec<_> = hit.flat_map(|(_, plot)| plot.causes.clone()).collect();
        (flaps || !causes.is_empty()).then_some(Overlap { flaps, causes })
    }
}

impl Bench {
    /// Draws the incidents, and announces a prefix for each.
    pub(super) async fn announce_prefixes(&mut self) -> Result<Plots> {
        let mut oracle = Oracle::new(&self.lab.plan.topology);
        self.truth.down().into_iter().for_each(|node| oracle.isolate(node.index()));
        let flapping = if self.rate > 0 { flapping_links(&self.lab.plan) } else { Vec::new() };
        let mut all = Plots { oracle, plots: Vec::new(), flapping, pending: Vec::new() };

        // The death of a notary would leave a small fleet unable to seal.
        let mut mortal = self.truth.correct();
        mortal.retain(|&node| !self.lab.rosters.duties().is_notary(node));
        let count = self.one_for(100, 4);
        let victims: Vec<_> = mortal.choose_multiple(&mut self.rng, count).copied().collect();
        self.spared = self.truth.carriers();
        self.spared.retain(|node| !victims.contains(node));
        for victim in victims {
            // A neighbour's prefix, so that routes are likely to pass through the victim.
            let peers = &self.lab.plan.topology.neighbours()[victim.index()];
            let origin = peers.iter().filter(|peer| self.is_spared(peer.0)).min_by_key(|it| it.1);
            if let Some(&(origin, _)) = origin {
                self.announce(&mut all, Change::Kill(victim.index()), origin);
            }
        }
        let mut failing = all.flapping.clone();
        for change in [Change::CutLink, Change::RaiseCost].repeat(count) {
            let index = self.announce_anywhere(&mut all, Change::Withdraw);
            let link = self.link_in_use(&all, index).filter(|link| !failing.contains(link));
            all.plots[index].change = link.map_or(Change::Withdraw, change);
            failing.extend(link);
        }
        for round in 0..self.one_for(8, 8) {
            let filter = if round % 2 == 0 { Change::AddFilter } else { Change::CutOff };
            for change in [Change::Withdraw, Change::BetterOrigin, filter] {
                self.announce_anywhere(&mut all, change);
            }
            let index = self.announce_anywhere(&mut all, Change::Withdraw);
            if let Some((node, peer)) = self.hop_in_use(&all, index) {
                self.filter(&mut all, index, node, peer, true);
                all.plots[index].change = Change::DropFilter(node, peer);
            }
        }
        self.write_inputs(std::mem::take(&mut all.pending)).await?;
        self.pause(SPREAD).await;
        Ok(all)
    }

    /// Returns a time just before the nodes died.
    pub(super) async fn fail_links_and_nodes(&mut self, all: &mut Plots) -> Result<Time> {
        let mut plots: Vec<_> = (0..all.plots.len()).collect();
        plots.retain(|&index| all.plots[index].change.moves_every_prefix());
        let inputs = self.prepare(all, &plots).await?;
        let time = self.now();
        let victims = all.victims();
        self.kill(&victims).await?;
        self.truth.goes_down(&victims, time);
        let time = time.min(self.write_inputs(inputs.concat()).await?);
        plots.into_iter().for_each(|index| all.plots[index].time = time);
        Ok(time)
    }

    pub(super) async fn change_prefixes(&mut self, all: &mut Plots) -> Result<()> {
        let mut plots: Vec<_> = (0..all.plots.len()).collect();
        plots.retain(|&index| !all.plots[index].change.moves_every_prefix());
        let inputs = self.prepare(all, &plots).await?;
        let writes = inputs.into_iter().map(|inputs| self.write_inputs(inputs));
        // Under the virtual clock, each write takes its own time.
        let gap = if self.past.lock().is_some() { Duration::ZERO } else { BETWEEN_INCIDENTS };
        let times = staggered(writes, gap).await?;
        plots.into_iter().zip(times).for_each(|(index, time)| all.plots[index].time = time);
        Ok(())
    }

    /// The incidents with their questions, a time by which routing had settled, and the share of
    /// changes that a liar kept from happening.
    pub(super) async fn route_incidents(
        &mut self,
        all: &mut Plots,
    ) -> Result<(Vec<Incident>, Time, f64)> {
        let due = |plot: &Plot| {
            let routes = all.oracle.routes(plot.prefix);
            Vec::from_iter(plot.before.iter().map(|it| Sighting::of(it.node, it.prefix, &routes)))
        };
        let mut after: Vec<_> = all.plots.iter().map(due).collect();
        let (_, settled) = self.sight(&mut after.iter_mut().flatten().collect::<Vec<_>>()).await?;

        for plot in all.plots.iter_mut().filter(|plot| plot.change.brings_routes()) {
            self.confirm_reach(plot, &all.oracle.routes(plot.prefix)).await;
        }
        let covered = self.covered(all).await?;
        let (faithful, mut incidents, mut spoiled) = (self.truth.carriers(), Vec::new(), 0);
        for (index, (plot, after)) in all.plots.iter().zip(&after).enumerate() {
            let mut incident = plot.incident();
            for (before, after) in plot.before.iter().zip(after) {
                let is_spoiled = before.is_spoiled(&faithful) || after.is_spoiled(&faithful);
                let is_hit = !plot.change.moves_every_prefix()
                    || before.held.as_ref().is_some_and(|route| plot.change.hits(route));
                if is_spoiled && (before.held == after.held || !is_hit) {
                    spoiled += 1;
                    continue;
                }
                let overlap = all.overlap(index, [&before.held, &after.held]);
                if self.options.overlaps || overlap.is_none() {
                    let is_covered = covered.contains(&plot.prefix);
                    let (why, why_not) = self.questions(&all.oracle, [before, after], is_covered);
                    incident.whys.push(Ask { overlap: overlap.clone(), ..why });
                    incident.why_nots.extend(why_not.map(|ask| Ask { overlap, ..ask }));
                }
            }
            incidents.push(incident);
        }
        let watched: usize = after.iter().map(Vec::len).sum();
        Ok((incidents, settled, 100.0 * f64::from(spoiled) / watched as f64))
    }

    /// The prefixes under a shorter one that some liar has announced. Their addresses keep a route.
    async fn covered(&mut self, all: &Plots) -> Result<Vec<IpNet>> {
        let shorter = |prefix: &IpNet| std::iter::successors(prefix.supernet(), IpNet::supernet);
        let mut prefixes: Vec<_> = all.plots.iter().map(|plot| plot.prefix).collect();
        let wanted = [(self.any_correct(), prefixes.iter().flat_map(shorter).collect())];
        let replies = self.routes_held(wanted.into()).await;
        let (_, held) = replies.values().next().context("a correct node does not answer")?;
        prefixes.retain(|prefix| shorter(prefix).any(|it| held.contains_key(&it)));
        Ok(prefixes)
    }

    /// Puts the links back as they were, for whatever runs on the cluster next.
    pub(super) async fn mend_links(&self, all: &Plots) -> Result<()> {
        let mut inputs = Vec::new();
        for plot in &all.plots {
            if let Change::CutLink(Link { a, b, cost }) | Change::RaiseCost(Link { a, b, cost }) =
                plot.change
            {
                let end = |node, peer| (node_id(node), true, self.link(peer, Some(cost)));
                inputs.extend([end(a, b), end(b, a)]);
            }
        }
        self.write_inputs(inputs).await.map(drop)
    }

    /// `why` asks about the prefix, and `why-not` about the route that the node used to have.
    fn questions(
        &mut self,
        oracle: &Oracle,
        [before, after]: [&Sighting; 2],
        is_covered: bool,
    ) -> (Ask, Option<Ask>) {
        let (node, prefix) = (self.lab.name(after.node), after.prefix);
        let named = match self.rng.random() {
            true => prefix.to_string(),
            false => prefix.hosts().next().expect("a prefix has hosts").to_string(),
        };
        let agreed = after.due.as_ref().filter(|_| after.due == after.held);
        let root_tuple = agreed.map(|route| oracle.show(prefix, route));
        let why = Ask { root_tuple, ..Ask::new(node.clone(), format!("route({named})")) };
        let missed = match (&before.held, &after.held) {
            (Some(_), None) if is_covered => format!("route({prefix})"),
            (Some(_), None) => format!("route({named})"),
            (Some(old), Some(new)) if (old.next_hop, old.cost) != (new.next_hop, new.cost) => {
                format!("route({named}, {}, {})", self.lab.name(node_id(old.next_hop)), old.cost)
            }
            _ => return (why, None),
        };
        (why, Some(Ask::new(node, missed)))
    }

    /// Tells the oracle of the changes, reads the routes of the nodes that they will touch, and
    /// returns the inputs of each.
    async fn prepare(&mut self, all: &mut Plots, plots: &[usize]) -> Result<Vec<Vec<Input>>> {
        let routes = |all: &Plots, index: usize| all.oracle.routes(all.plots[index].prefix);
        let before: Vec<_> = plots.iter().map(|&index| routes(all, index)).collect();
        let mut inputs = Vec::new();
        for &index in plots {
            all.plots[index].causes = self.change_one(all, index);
            inputs.push(std::mem::take(&mut all.pending));
        }
        for (&index, before) in plots.iter().zip(&before) {
            self.watch(all, index, before, &routes(all, index));
        }
        let watched = all.plots.iter_mut().enumerate().filter(|(index, _)| plots.contains(index));
        let mut watched: Vec<_> = watched.flat_map(|(_, plot)| &mut plot.before).collect();
        if !watched.is_empty() {
            self.sight(&mut watched).await?;
        }
        for (&index, before) in plots.iter().zip(&before) {
            if !all.plots[index].change.brings_routes() {
                self.confirm_reach(&mut all.plots[index], before).await;
            }
        }
        Ok(inputs)
    }

    /// A liar is not reached after all if its next hop in `routes`, and every other correct peer that the change
    /// reaches, really routes through a liar, as when a false offer has drawn them. Then no correct log has the news
    /// on its way there.
    async fn confirm_reach(&self, plot: &mut Plot, routes: &Routes) {
        let (faithful, neighbours) = (self.truth.carriers(), self.lab.plan.topology.neighbours());
        let misleads = |node: NodeId| faithful.binary_search(&node).is_err();
        let tellers = |&liar: &NodeId| {
            let route = routes[liar.index()].as_ref().filter(|_| misleads(liar))?;
            let peers = neighbours[liar.index()].iter().map(|&(peer, _)| node_id(peer));
            let peers = peers.filter(|peer| !misleads(*peer) && plot.reached.contains(peer));
            Some((liar, Vec::from_iter(peers.chain([node_id(route.next_hop)]))))
        };
        let mut liars: BTreeMap<_, _> = plot.reached.iter().filter_map(tellers).collect();
        let wanted = liars.values().flatten().map(|&peer| (peer, vec![plot.prefix])).collect();
        let replies = self.routes_held(wanted).await;
        let path = |peer| Some(&replies.get(&peer)?.1.get(&plot.prefix)?.path[..]);
        liars.retain(|_, tellers| is_out_of_reach(tellers.iter().copied().map(path), misleads));
        if !liars.is_empty() {
            eprintln!("no correct log brings news of {} to {} liars", plot.prefix, liars.len());
        }
        plot.reached.retain(|node| !liars.contains_key(node));
    }

    /// Draws the nodes to be asked, liars included, from all that the change touches.
    fn watch(&mut self, all: &mut Plots, index: usize, before: &Routes, after: &Routes) {
        let (change, victims, down) = (all.plots[index].change, all.victims(), self.truth.down());
        let is_touched = |node: &NodeId| {
            let (before, after) = (&before[node.index()], &after[node.index()]);
            before != after
                && (!change.moves_every_prefix() || before.iter().any(|it| change.hits(it)))
                && (self.options.overlaps || all.overlap(index, [before, after]).is_none())
                && !(victims.contains(node) || down.contains(node))
        };
        let mut touched: Vec<_> = self.lab.nodes().into_iter().filter(is_touched).collect();
        let faithful = self.truth.carriers();
        let is_reached = |node: &NodeId| {
            let routes = before[node.index()].iter().chain(&after[node.index()]);
            let mut upstream = routes.flat_map(|route| &route.path[1..]);
            upstream.all(|&hop| faithful.binary_search(&node_id(hop)).is_ok())
        };
        let plot = &mut all.plots[index];
        plot.reached = touched.iter().copied().filter(is_reached).collect();
        touched.shuffle(&mut self.rng);
        touched.truncate(MAX_WATCHED);
        plot.before = touched.iter().map(|&node| Sighting::of(node, plot.prefix, before)).collect();
    }

    /// Returns the causes.
    fn change_one(&mut self, all: &mut Plots, index: usize) -> Vec<Mark> {
        let Plot { change, origin, .. } = all.plots[index];
        let neighbours = self.lab.plan.topology.neighbours();
        let filters = match change {
            Change::Withdraw => return vec![self.originate(all, index, origin, false)],
            Change::BetterOrigin => {
                let other = self.any_spared();
                return vec![self.originate(all, index, other, true)];
            }
            Change::DropFilter(node, peer) => {
                return vec![self.filter(all, index, node, peer, false)];
            }
            Change::CutLink(link) => return self.set_link(all, index, link, None),
            Change::RaiseCost(link) => {
                let cost = link.cost + self.rng.random_range(COST_RISE);
                return self.set_link(all, index, link, Some(cost));
            }
            Change::Kill(node) => {
                all.oracle.isolate(node);
                let resets = neighbours[node].iter().map(|&(peer, _)| node_id(peer));
                return resets.map(|peer| self.reset(peer, node_id(node))).collect();
            }
            Change::AddFilter => Vec::from_iter(self.hop_in_use(all, index)),
            Change::CutOff => {
                let region = region::to_cut_off(&neighbours, self.any_spared(), &mut self.rng);
                let border = region::border(&neighbours, &region).into_iter();
                let inward = border.map(|(inner, outer)| (outer, inner));
                inward.filter(|&(outer, _)| !self.truth.down().contains(&node_id(outer))).collect()
            }
        };
        filters.into_iter().map(|(node, peer)| self.filter(all, index, node, peer, true)).collect()
    }

    fn announce_anywhere(&mut self, all: &mut Plots, change: Change) -> usize {
        let origin = self.any_spared();
        self.announce(all, change, origin)
    }

    fn announce(&mut self, all: &mut Plots, change: Change, origin: usize) -> usize {
        all.plots.push(Plot {
            change,
            prefix: self.fresh_prefix(PREFIX_LENGTH),
            origin,
            causes: Vec::new(),
            given: HashSet::new(),
            time: Time::default(),
            reached: Vec::new(),
            before: Vec::new(),
        });
        let index = all.plots.len() - 1;
        self.originate(all, index, origin, true);
        index
    }

    /// A hop on the route of a random node, as the node that offers the prefix and its peer. Busy
    /// links are so drawn more often.
    fn hop_in_use(&mut self, all: &Plots, index: usize) -> Option<(usize, usize)> {
        let routes = all.oracle.routes(all.plots[index].prefix);
        let hops = routes.iter().flatten().flat_map(|route| route.path.windows(2));
        let hops: Vec<_> = hops.filter(|hop| hop.iter().all(|&it| self.is_spared(it))).collect();
        hops.choose(&mut self.rng).map(|hop| (hop[1], hop[0]))
    }

    fn link_in_use(&mut self, all: &Plots, index: usize) -> Option<Link> {
        let (node, peer) = self.hop_in_use(all, index)?;
        let mut links = self.lab.plan.topology.links.iter().copied();
        links.find(|link| [(node, peer), (peer, node)].contains(&(link.a, link.b)))
    }

    fn originate(&self, all: &mut Plots, index: usize, node: usize, present: bool) -> Mark {
        let prefix = all.plots[index].prefix;
        all.oracle.originate(node, prefix, present);
        self.give(all, index, (node_id(node), present, format!("originate({prefix})")))
    }

    fn filter(&self, all: &mut Plots, index: usize, node: usize, peer: usize, on: bool) -> Mark {
        let prefix = all.plots[index].prefix;
        if on {
            all.oracle.deny(node, peer, prefix)
        } else {
            all.oracle.allow(node, peer, prefix)
        }
        let tuple = format!("deny({}, {prefix})", self.lab.name(node_id(peer)));
        self.give(all, index, (node_id(node), on, tuple))
    }

    fn set_link(&self, all: &mut Plots, index: usize, link: Link, cost: Option<u32>) -> Vec<Mark> {
        let end = |(node, peer)| {
            all.oracle.link(node, peer, cost);
            self.give(all, index, (node_id(node), cost.is_some(), self.link(peer, cost)))
        };
        [(link.a, link.b), (link.b, link.a)].map(end).into()
    }

    fn link(&self, peer: usize, cost: Option<u32>) -> String {
        let cost = cost.map(|cost| format!(", {cost}")).unwrap_or_default();
        format!("link({}{cost})", self.lab.name(node_id(peer)))
    }

    fn give(&self, all: &mut Plots, index: usize, (node, present, tuple): Input) -> Mark {
        let kind = if present { VertexKind::Input } else { VertexKind::Retract };
        let mark = Mark { node: self.lab.name(node), kind, tuple: tuple.clone() };
        all.plots[index].given.insert(mark.clone());
        all.pending.push((node, present, tuple));
        mark
    }

    /// The reset at `node` of its link to `peer`.
    pub(super) fn reset(&self, node: NodeId, peer: NodeId) -> Mark {
        let tuple = format!("reset({})", self.lab.name(peer));
        Mark { node: self.lab.name(node), kind: VertexKind::Reset, tuple }
    }

    /// A node that will do as it is told, and stay up.
    pub(super) fn any_spared(&mut self) -> usize {
        self.spared.choose(&mut self.rng).expect("a benchmark has correct nodes").index()
    }

    pub(super) fn is_spared(&self, node: usize) -> bool {
        self.spared.binary_search(&node_id(node)).is_ok()
    }
}

impl Plot {
    fn incident(&self) -> Incident {
        let expected = Expected {
            incident: Some(self.change.name().into()),
            any_root_cause: self.causes.clone(),
            reached: self.reached.clone().into(),
            topic: Some(self.prefix.to_string()),
            given: Arc::new(self.given.clone()),
            ..Expected::default()
        };
        Incident { expected, time: self.time, whys: Vec::new(), why_nots: Vec::new() }
    }
}
