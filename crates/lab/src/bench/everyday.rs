//! The everyday questions: what is planted for them, and the order in which they are asked.

use std::time::Duration;

use anstream::eprintln;
use anyhow::{Result, ensure};
use inquest_check::answer::Outcome;
use inquest_check::{ChangeKind, Question, Scope, Subject};
use inquest_roster::NodeId;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;

use super::Bench;
use super::judge::{Case, Expected, Mark};
use super::plant::{Plot, SPREAD};
use super::region::{self, Neighbours};
use super::sighting::Sighting;
use crate::cluster::node_id;
use crate::load::BURST_PERIOD_S;

const QUESTIONS_PER_PREFIX: usize = 2;
/// Prefixes for each kind of question.
const PREFIXES: (usize, usize) = (8, 512);
/// Causes are planted in this many waves a second, so that they lie in different pages.
const WAVES_PER_S: u32 = 2;
/// The share of questions that repeat an earlier one, and the skew of that choice.
const REPEATS: f64 = 0.1;
pub(super) const ZIPF_EXPONENT: f64 = 1.1;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// A second origin announces the prefix.
    Flip,
    /// The origin withdraws it.
    Disappear,
    /// It is filtered on every link into a region.
    WhyNot,
}

const KINDS: [Kind; 3] = [Kind::Flip, Kind::Disappear, Kind::WhyNot];

/// What happens to one prefix.
struct Story {
    kind: Kind,
    plot: Plot,
    origin: NodeId,
    /// The nodes that may be asked, in random order.
    region: Vec<usize>,
    causes: Vec<Mark>,
    /// The route of each node that will be asked, before the change and after it.
    before: Vec<Sighting>,
    after: Vec<Sighting>,
}

impl Bench {
    /// Flips, disappearances and why-nots in turn, one for each question of the schedule.
    pub(super) async fn plant_everyday(&mut self) -> Result<Vec<Case>> {
        let each_kind = self.options.questions().div_ceil(KINDS.len());
        let prefixes = each_kind.div_ceil(QUESTIONS_PER_PREFIX).clamp(PREFIXES.0, PREFIXES.1);
        eprintln!("planting flips, withdrawals and filters on {prefixes} prefixes each");
        let neighbours = self.lab.plan.topology.neighbours();
        let plots = self.plots(KINDS.len() * prefixes).await?.into_iter().zip(KINDS.iter().cycle());
        let mut stories: Vec<_> =
            plots.map(|(plot, &kind)| self.begin(kind, plot, &neighbours)).collect();
        self.write(stories.iter_mut().map(|story| &mut story.plot)).await?;

        for story in &mut stories {
            story.plot.originate(self, story.origin, true);
        }
        self.write_in_waves(&mut stories).await?;
        self.pause(SPREAD).await;
        // Some nodes will have nothing to be asked about, so more are watched than are needed.
        let watched = 4 * each_kind.div_ceil(prefixes);
        stories.iter_mut().for_each(|story| self.change(story, watched));
        let before = stories.iter_mut().flat_map(|story| &mut story.before);
        let (from, _) = self.sight(&mut before.collect::<Vec<_>>()).await?;

        self.write_in_waves(&mut stories).await?;
        let chased = stories.iter().filter(|story| story.kind == Kind::Disappear);
        self.wait_out_chase(chased.map(|story| story.region.len()).max().unwrap_or(0)).await;
        let after = stories.iter_mut().flat_map(|story| &mut story.after);
        let (_, to) = self.sight(&mut after.collect::<Vec<_>>()).await?;
        let scope = self.sealed_scope(from, to).await?;

        let (mut pools, mut spoiled) = (Vec::new(), 0);
        for kind in KINDS {
            let mut ranked = Vec::new();
            for story in stories.iter().filter(|story| story.kind == kind) {
                let cases = self.cases(story, scope)?;
                spoiled += story.after.len() - cases.len();
                ranked.extend(cases.into_iter().enumerate());
            }
            ensure!(!ranked.is_empty(), "too few correct nodes to plant causes on");
            // Every prefix is asked about once before any is asked about twice.
            ranked.sort_by_key(|&(rank, _)| rank);
            pools.push(ranked.into_iter().map(|(_, case)| case).collect::<Vec<_>>());
        }
        let watched: usize = stories.iter().map(|story| story.after.len()).sum();
        self.spoiled_percent = 100.0 * spoiled as f64 / watched as f64;
        Ok(schedule(&pools, self.options.questions(), &mut self.rng))
    }

    /// Draws the origin and the region, and gives the filters.
    fn begin(&mut self, kind: Kind, mut plot: Plot, neighbours: &Neighbours) -> Story {
        let (mut origin, mut causes) = (self.any_correct(), Vec::new());
        let mut region = match kind {
            Kind::Disappear if !self.options.unbounded => {
                let region = region::to_chase(neighbours, origin.index(), &mut self.rng);
                for (inner, outer) in region::border(neighbours, &region) {
                    plot.deny(self, inner, outer);
                }
                region
            }
            Kind::Flip | Kind::Disappear => (0..neighbours.len()).collect(),
            Kind::WhyNot => {
                let region = region::to_cut_off(neighbours, origin.index(), &mut self.rng);
                let border = region::border(neighbours, &region).into_iter();
                causes.extend(border.map(|(inner, outer)| plot.deny(self, outer, inner)));
                let mut outside = self.truth.correct();
                outside.shuffle(&mut self.rng);
                origin =
                    outside.into_iter().find(|it| !region.contains(&it.index())).unwrap_or(origin);
                region
            }
        };
        region.shuffle(&mut self.rng);
        Story { kind, plot, origin, region, causes, before: Vec::new(), after: Vec::new() }
    }

    /// Gives the change, to be written later, and picks correct nodes that the oracle says it hits.
    fn change(&mut self, story: &mut Story, watched: usize) {
        let (before, second_origin) = (story.plot.routes(), self.any_correct());
        story.causes.extend(match story.kind {
            Kind::Flip => Some(story.plot.originate(self, second_origin, true)),
            Kind::Disappear => Some(story.plot.originate(self, story.origin, false)),
            Kind::WhyNot => None,
        });
        let (after, correct, prefix) =
            (story.plot.routes(), self.truth.correct(), story.plot.prefix);
        let is_hit = |node: &NodeId| {
            story.kind.shows(&before[node.index()], &after[node.index()])
                && correct.binary_search(node).is_ok()
        };
        let nodes = story.region.iter().copied().map(node_id).filter(is_hit).take(watched);
        let both = |node| (Sighting::of(node, prefix, &before), Sighting::of(node, prefix, &after));
        (story.before, story.after) = nodes.map(both).unzip();
    }

    /// Writes what is pending over one cycle of the load, or over the length of a shorter run.
    async fn write_in_waves(&mut self, stories: &mut [Story]) -> Result<()> {
        let waves = WAVES_PER_S * self.options.seconds.min(BURST_PERIOD_S as u32);
        for wave in stories.chunks_mut(stories.len().div_ceil(waves as usize)) {
            self.write(wave.iter_mut().map(|story| &mut story.plot)).await?;
            self.pause(Duration::from_secs(1) / WAVES_PER_S).await;
        }
        Ok(())
    }

    /// A question for each watched node, unless a liar or an outage left it nothing to ask about.
    fn cases(&self, story: &Story, scope: Scope) -> Result<Vec<Case>> {
        let Story { kind, plot, causes, .. } = story;
        let (pattern, faithful) =
            (self.pattern(&format!("route({})", plot.prefix))?, self.truth.carriers());
        let is_asked = |(before, after): &(&Sighting, &Sighting)| {
            kind.shows(&before.held, &after.held)
                || !(before.is_spoiled(&faithful) || after.is_spoiled(&faithful))
        };
        let case = |(before, after): (&Sighting, &Sighting)| {
            let (node, pattern) = (after.node, pattern.clone());
            let why =
                |change| Subject::Why { node, pattern: pattern.clone(), change: Some(change) };
            let routes = before.due.iter().chain(&after.due);
            let paths = routes.flat_map(|route| &route.path).chain(&after.upstream);
            let paths: Vec<_> = paths.copied().collect();
            let (subject, carriers, outcome) = match kind {
                Kind::Flip => (why(ChangeKind::Flip), &paths, None),
                Kind::Disappear => (why(ChangeKind::Disappear), &paths, None),
                Kind::WhyNot => {
                    (Subject::WhyNot { node, pattern }, &story.region, Some(Outcome::Filtered))
                }
            };
            let expected = plot.expect(causes.clone(), carriers, after.due.as_ref());
            let sightings = vec![before.clone(), after.clone()];
            let expected = Expected { outcome, sightings, ..expected };
            Case { question: Question { subject, scope }, expected }
        };
        Ok(story.before.iter().zip(&story.after).filter(is_asked).map(case).collect())
    }
}

impl Kind {
    /// Whether a node that held these routes has this question to ask.
    fn shows<R: PartialEq>(self, before: &Option<R>, after: &Option<R>) -> bool {
        match self {
            Self::Flip => before.is_some() && after.is_some() && before != after,
            Self::Disappear => before.is_some() && after.is_none(),
            Self::WhyNot => before.is_none() && after.is_none(),
        }
    }
}

/// Takes from each pool in turn: mostly its next question, and now and then an earlier one.
fn schedule<T: Clone>(pools: &[Vec<T>], count: usize, rng: &mut impl Rng) -> Vec<T> {
    let mut taken = vec![0; pools.len()];
    let next = |index: usize| {
        let (pool, taken) = (&pools[index % pools.len()], &mut taken[index % pools.len()]);
        let weights = (1..=*taken).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT));
        let earlier = rng.random_bool(REPEATS).then(|| WeightedIndex::new(weights).ok()).flatten();
        let chosen = earlier.map_or(*taken, |earlier| earlier.sample(rng));
        *taken = (*taken).max(chosen + 1);
        pool[chosen % pool.len()].clone()
    };
    (0..count).map(next).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn nine_questions_in_ten_are_new_and_the_kinds_take_turns() {
        let pools: Vec<Vec<_>> = (0..3).map(|kind| (0..400).map(|i| (kind, i)).collect()).collect();
        let asked = schedule(&pools, 999, &mut crate::seeded(1, "schedule", 0));
        assert!(asked.iter().enumerate().all(|(index, (kind, _))| index % 3 == *kind));
        let distinct = asked.iter().collect::<HashSet<_>>().len();
        assert!((870..930).contains(&distinct), "{distinct}");
    }
}
