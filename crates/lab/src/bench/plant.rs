//! Routing causes, planted in a running cluster, with the oracle's word on their effects.

use std::collections::{BTreeMap, HashSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Result, ensure};
use inquest_check::answer::{Kind, Outcome};
use inquest_check::{ChangeKind, Question, Scope, Subject};
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use ipnet::IpNet;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Bench;
use super::judge::{Case, Expected, Mark};
use crate::cluster::node_id;
use crate::load::routes::flapping_links;
use crate::oracle::{Oracle, Route};

/// Prefixes for each of the three kinds of everyday question.
const PLOTS: usize = 16;
/// The most nodes asked about one prefix.
const MAX_ASKED: usize = 64;
/// How long an announcement gets to spread. A withdrawal is chased round for longer.
const SPREAD: Duration = Duration::from_secs(3);
/// For how many hold times a node that acknowledges nothing can keep a withdrawn belief.
const STALL_HOLDS: u64 = 3;

/// One planted prefix, and all that was done to it.
pub struct Plot {
    pub prefix: IpNet,
    oracle: Oracle,
    given: HashSet<Mark>,
    /// Inputs not yet written.
    pending: Vec<(NodeId, bool, String)>,
}

impl Plot {
    pub fn originate(&mut self, bench: &Bench, node: NodeId, present: bool) -> Mark {
        self.oracle.originate(node.index(), self.prefix, present);
        self.give(bench, node, present, format!("originate({})", self.prefix))
    }

    pub fn routes(&self) -> Vec<Option<Route>> {
        self.oracle.routes(self.prefix)
    }

    /// What a question about the route at `node` must find, given the path that leads there.
    pub fn expect(&self, causes: Vec<Mark>, path: &[usize], node: NodeId) -> Expected {
        let route = self.routes().swap_remove(node.index());
        Expected {
            any_root_cause: causes,
            root_tuple: route.map(|route| self.oracle.show(self.prefix, &route)),
            carriers: path.iter().copied().map(node_id).collect(),
            topic: Some(self.prefix.to_string()),
            given: self.given.clone(),
            ..Expected::default()
        }
    }

    fn deny(&mut self, bench: &Bench, node: usize, peer: usize) -> Mark {
        self.oracle.deny(node, peer, self.prefix);
        let tuple = format!("deny({}, {})", bench.lab.name(node_id(peer)), self.prefix);
        self.give(bench, node_id(node), true, tuple)
    }

    fn give(&mut self, bench: &Bench, node: NodeId, present: bool, tuple: String) -> Mark {
        let kind = if present { Kind::Input } else { Kind::Retract };
        let mark = Mark { node: bench.lab.name(node), kind, tuple: tuple.clone() };
        self.given.insert(mark.clone());
        self.pending.push((node, present, tuple));
        mark
    }
}

impl Bench {
    /// Flips, disappearances and filters, in equal numbers and random order.
    pub(super) async fn plant_everyday(&mut self) -> Result<Vec<Case>> {
        eprintln!("planting flips, withdrawals and filters");
        let mut plots = self.plots(3 * PLOTS).await?;
        let mut cuts = Vec::new();
        for plot in &mut plots[2 * PLOTS..] {
            cuts.push(self.cut_off(plot));
        }
        self.write(&mut plots).await?;
        let origins: Vec<_> = plots.iter().map(|_| self.any_correct()).collect();
        for (plot, &origin) in plots.iter_mut().zip(&origins) {
            plot.originate(self, origin, true);
        }
        let announced = self.write(&mut plots).await?;
        self.pause(SPREAD).await;

        let before: Vec<_> = plots.iter().map(Plot::routes).collect();
        let mut causes = Vec::new();
        let changing = if self.options.no_disappearances { PLOTS } else { 2 * PLOTS };
        for (index, plot) in plots.iter_mut().enumerate().take(changing) {
            let (flips, second_origin) = (index < PLOTS, self.any_correct());
            causes.push(match (flips, self.options.small) {
                (true, _) => vec![plot.originate(self, second_origin, true)],
                (false, true) => self.cut_off(plot).1,
                (false, false) => vec![plot.originate(self, origins[index], false)],
            });
        }
        let changed = self.write(&mut plots).await?;
        let since_change = self.settled(changed).await?;
        let from = if self.options.no_disappearances { changed } else { announced };
        let whole = Scope { from, ..since_change };

        let mut kinds = vec![Vec::new(); 3];
        for (index, plot) in plots.iter().enumerate() {
            kinds[index / PLOTS].extend(match index.checked_sub(2 * PLOTS) {
                None if index >= changing => Vec::new(),
                None => self.changes(plot, &before[index], &causes[index], since_change)?,
                Some(cut) => self.filtered(plot, &cuts[cut], whole)?,
            });
        }
        if self.options.no_disappearances {
            kinds.remove(1);
        }
        ensure!(kinds.iter().all(|cases| !cases.is_empty()), "too few nodes to plant causes on");
        kinds.iter_mut().for_each(|cases| cases.shuffle(&mut self.rng));
        let count = kinds.iter().map(Vec::len).max().unwrap_or(0);
        Ok((0..count)
            .flat_map(|i| kinds.iter().map(move |cases| cases[i % cases.len()].clone()))
            .collect())
    }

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
        let scope = self.settled(withdrawn).await?;

        let tuple = self.show(&format!("route({})", plots[0].prefix), false)?;
        let losers = self.truth.correct().into_iter().filter(|node| before[node.index()].is_some());
        let loss =
            |node| Mark { node: self.lab.name(node), kind: Kind::Disappear, tuple: tuple.clone() };
        let pattern = Some(self.pattern(&cause.tuple)?);
        let vertices = losers.map(loss).chain([cause]).collect();
        let everyone: Vec<_> = (0..before.len()).collect();
        let expected = Expected { vertices, ..plots[0].expect(Vec::new(), &everyone, node) };
        Ok(Case {
            question: Question { subject: Subject::Effects { node, pattern }, scope },
            expected,
        })
    }

    /// A prefix that nobody originates: the answer must say so of every node.
    pub(super) async fn plant_absence(&mut self) -> Result<Case> {
        let (prefix, node, to) = (self.fresh_prefix(), self.any_correct(), Time::now());
        self.lab.sealed(node, to).await?;
        let absence = |node| Mark {
            node: self.lab.name(node),
            kind: Kind::Absent,
            tuple: format!("originate({prefix})"),
        };
        let expected = Expected {
            vertices: self.truth.correct().into_iter().map(absence).collect(),
            outcome: Some(Outcome::NeverOriginated),
            topic: Some(prefix.to_string()),
            ..Expected::default()
        };
        let subject = Subject::WhyNot { node, pattern: self.pattern(&format!("route({prefix})"))? };
        Ok(Case {
            question: Question { subject, scope: self.scope(to.minus_ms(5_000), to) },
            expected,
        })
    }

    /// Fresh prefixes, kept off the links that the load flaps, so that the oracle stays exact.
    pub(super) async fn plots(&mut self, count: usize) -> Result<Vec<Plot>> {
        let (oracle, flapping) =
            (Oracle::new(&self.lab.plan.topology), flapping_links(&self.lab.plan));
        let mut plots = Vec::new();
        for _ in 0..count {
            let (prefix, oracle) = (self.fresh_prefix(), oracle.clone());
            let mut plot = Plot { prefix, oracle, given: HashSet::new(), pending: Vec::new() };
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
    pub(super) async fn write(&self, plots: &mut [Plot]) -> Result<Time> {
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for (node, present, tuple) in plots.iter_mut().flat_map(|plot| plot.pending.drain(..)) {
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
        let faithful = self.truth.carriers();
        let written = writes.iter().map(async |(&(node, present), tuples)| {
            let write = self.lab.write(node, tuples, present);
            match faithful.contains(&node) {
                true => write.await.map(Some),
                // A liar may never confirm, and a node that is down cannot.
                false => Ok(tokio::time::timeout(SPREAD, write).await.ok().and_then(Result::ok)),
            }
        });
        let times = futures::future::try_join_all(written).await?;
        Ok(times.into_iter().flatten().fold(Time::now(), Time::min).minus_ms(1))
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

    async fn pause(&mut self, span: Duration) {
        match self.past.get_mut() {
            Some(past) => past.run(span.as_millis() as u64),
            None => tokio::time::sleep(span).await,
        }
    }

    /// Waits out the longest chase after a withdrawal, and returns the sealed window since `from`.
    async fn settled(&mut self, from: Time) -> Result<Scope> {
        let rounds = self.lab.nodes().len().min(128) as u64;
        let chase = Duration::from_millis(2 * rounds * self.lab.roster().timing.tick_ms);
        let stall_ms = STALL_HOLDS * self.lab.roster().timing.hold_ms;
        let stall = Duration::from_millis(if self.truth.links_stall { stall_ms } else { 0 });
        self.pause(SPREAD + stall + chase).await;
        if let Some(past) = self.past.get_mut() {
            let to = past.now();
            return Ok(self.scope(from, to));
        }
        let (node, to) = (self.any_correct(), Time::now());
        self.lab.sealed(node, to).await?;
        Ok(self.scope(from, to))
    }

    /// From a range that the load keeps out of. Not from the seed, so that two runs on one cluster
    /// do not collide.
    fn fresh_prefix(&self) -> IpNet {
        IpNet::new_assert(Ipv4Addr::from_bits(rand::random_range(240 << 24..255 << 24)).into(), 32)
    }

    /// Filters the prefix on every link into a node and one of its peers, so that the cause of
    /// either's lack lies one and two hops upstream. Returns the two, and the filters.
    fn cut_off(&mut self, plot: &mut Plot) -> (Vec<usize>, Vec<Mark>) {
        let neighbours = self.lab.plan.topology.neighbours();
        let drawn: Vec<_> = (0..3).map(|_| self.any_correct().index()).collect();
        let degree = |node: &usize| neighbours[*node].len();
        let node = drawn.into_iter().min_by_key(degree).unwrap_or(0);
        let peer = neighbours[node].iter().map(|&(peer, _)| peer).min_by_key(degree);
        let inside: Vec<_> = [node].into_iter().chain(peer).collect();
        let mut filters = Vec::new();
        for &node in &inside {
            let outside = neighbours[node].iter().filter(|(peer, _)| !inside.contains(peer));
            filters.extend(outside.map(|&(peer, _)| plot.deny(self, peer, node)));
        }
        (inside, filters)
    }

    /// A question for each of some nodes whose route `cause` flipped or took away.
    fn changes(
        &mut self,
        plot: &Plot,
        before: &[Option<Route>],
        causes: &[Mark],
        scope: Scope,
    ) -> Result<Vec<Case>> {
        let (after, pattern) = (plot.routes(), self.pattern(&format!("route({})", plot.prefix))?);
        let mut nodes = self.truth.correct();
        nodes.shuffle(&mut self.rng);
        let case = |node: NodeId| {
            let (old, new) = (before[node.index()].as_ref()?, after[node.index()].as_ref());
            if self.options.small && new.is_some() && causes.len() > 1 {
                return None;
            }
            let change = Some(if new.is_some() { ChangeKind::Flip } else { ChangeKind::Disappear });
            let subject = Subject::Why { node, pattern: pattern.clone(), change };
            let path = [&old.path[..], new.map_or(&[], |new| &new.path)].concat();
            let expected = || plot.expect(causes.to_vec(), &path, node);
            (Some(old) != new)
                .then(|| Case { question: Question { subject, scope }, expected: expected() })
        };
        Ok(nodes.into_iter().filter_map(case).take(MAX_ASKED).collect())
    }

    fn filtered(
        &self,
        plot: &Plot,
        cut: &(Vec<usize>, Vec<Mark>),
        scope: Scope,
    ) -> Result<Vec<Case>> {
        let ((inside, filters), routes) = (cut, plot.routes());
        // A node that is out of reach was never given its filter, so the route does get through.
        if filters.iter().any(|filter| self.truth.is_down(&filter.node)) {
            return Ok(Vec::new());
        }
        let pattern = self.pattern(&format!("route({})", plot.prefix))?;
        let asked = inside.iter().map(|&node| node_id(node));
        let correct = self.truth.correct();
        let lacking = asked.filter(|node| routes[node.index()].is_none() && correct.contains(node));
        let case = |node| Case {
            question: Question {
                subject: Subject::WhyNot { node, pattern: pattern.clone() },
                scope,
            },
            expected: Expected {
                outcome: Some(Outcome::Filtered),
                ..plot.expect(filters.clone(), inside, node)
            },
        };
        Ok(lacking.map(case).collect())
    }
}
