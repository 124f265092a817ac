//! Questions about the prefixes that the load withdraws and announces most often.
//!
//! The churn goes on throughout. Each prefix is also filtered out of one region, to ask why not.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use inquest_check::answer::Kind;
use inquest_roster::{NodeId, Time};
use ipnet::IpNet;
use rand::seq::IndexedRandom;

use super::routes::{MAX_WATCHED, crosses};
use super::{Ask, Incident};
use crate::bench::judge::{Expected, Mark};
use crate::bench::plant::Input;
use crate::bench::{Bench, region};
use crate::cluster::node_id;
use crate::load::prefix_count;
use crate::load::routes::{all_prefixes, flapping_links};
use crate::oracle::Oracle;

const HOT_PREFIXES: usize = 4;

impl Bench {
    /// The incidents, and the filters that they have given.
    pub(super) async fn filter_hot_prefixes(&mut self) -> Result<(Vec<Incident>, Vec<Input>)> {
        ensure!(self.rate > 0, "--hot needs a load; give --rate");
        self.spared = self.truth.carriers();
        let (plan, nodes) = (self.lab.plan.clone(), self.lab.nodes().len());
        let mut hot = all_prefixes(plan.seed, prefix_count(&plan, self.rate) as usize, nodes);
        hot.retain(|&(_, origin)| self.is_spared(origin));
        let (mut incidents, mut filters) = (Vec::new(), Vec::new());
        for &(prefix, origin) in hot.iter().take(HOT_PREFIXES) {
            incidents.extend(self.hot_incidents(prefix, origin, &mut filters));
        }
        self.write_inputs(filters.clone()).await?;
        Ok((incidents, filters))
    }

    /// `why` outside the region must find the origin. `why-not` inside it must find a filter, or
    /// the withdrawal that stood at the window's end.
    fn hot_incidents(
        &mut self,
        prefix: IpNet,
        origin: usize,
        filters: &mut Vec<Input>,
    ) -> [Incident; 2] {
        let neighbours = self.lab.plan.topology.neighbours();
        let region = std::iter::repeat_with(|| {
            region::to_cut_off(&neighbours, self.any_spared(), &mut self.rng)
        });
        let region = region.take(100).find(|region| !region.contains(&origin)).unwrap_or_default();
        let mut oracle = Oracle::new(&self.lab.plan.topology);
        self.truth.down().into_iter().for_each(|node| oracle.isolate(node.index()));
        oracle.originate(origin, prefix, true);
        let unfiltered = oracle.routes(prefix);

        let mark = |node, kind, tuple| Mark { node: self.lab.name(node_id(node)), kind, tuple };
        let [announced, withdrawn] = [Kind::Input, Kind::Retract]
            .map(|kind| mark(origin, kind, format!("originate({prefix})")));
        let mut obstacles = vec![withdrawn.clone()];
        for (inner, outer) in region::border(&neighbours, &region) {
            oracle.deny(outer, inner, prefix);
            if !self.truth.down().contains(&node_id(outer)) {
                let tuple = format!("deny({}, {prefix})", self.lab.name(node_id(inner)));
                filters.push((node_id(outer), true, tuple.clone()));
                obstacles.push(mark(outer, Kind::Input, tuple));
            }
        }

        let (routes, flapping) = (oracle.routes(prefix), flapping_links(&self.lab.plan));
        let routed = routes.iter().flatten();
        let is_faithful = |path: &[usize]| path[1..].iter().all(|&hop| self.is_spared(hop));
        let reached = routed.clone().filter(|route| is_faithful(&route.path));
        let reached: Vec<NodeId> = reached.map(|route| node_id(route.path[0])).collect();
        let steady = routed.filter(|route| !flapping.iter().any(|&link| crosses(route, link)));
        // A burst that never pauses reaches back to the filters, which are its cause if they moved the route.
        let steady = steady.filter(|&route| unfiltered[route.path[0]].as_ref() == Some(route));
        let outside: Vec<_> = steady.map(|route| route.path[0]).collect();
        let ask =
            |&node: &usize| Ask::new(self.lab.name(node_id(node)), format!("route({prefix})"));
        let whys = outside.choose_multiple(&mut self.rng, MAX_WATCHED).map(ask).collect();
        let inside = region.iter().filter(|&&node| !self.truth.down().contains(&node_id(node)));

        let given: HashSet<_> = obstacles.iter().chain([&announced]).cloned().collect();
        let given = Arc::new(given);
        let incident = |kind: &str, any_root_cause, reached: Vec<_>, whys, why_nots| Incident {
            expected: Expected {
                incident: Some(kind.into()),
                any_root_cause,
                reached: reached.into(),
                topic: Some(prefix.to_string()),
                given: given.clone(),
                ..Expected::default()
            },
            time: Time::default(),
            whys,
            why_nots,
        };
        [
            incident("hot_churn", vec![announced, withdrawn], reached, whys, Vec::new()),
            incident("hot_filter", obstacles, Vec::new(), Vec::new(), inside.map(ask).collect()),
        ]
    }
}
