//! The parts of an [`Answer`] that come from its trails.

use inquest_log::Record;
use inquest_lookups::{Burst, Bursts, FEW_VALUES, SETTLED_MS, Work};
use inquest_proof::{Body, Id};
use inquest_sealed::answer::{self, Folded, InFlight, Replaced, Retry};
use inquest_sealed::{Answer, Follow, Subject};
use itertools::Itertools;

use super::{describe_link, kind_of};
use crate::graph::Graph;
use crate::trails::Attempt;
use crate::waits::Wait;

/// How many of a fold's changes are listed by id.
const FOLDED_IDS: usize = 10;

impl Graph<'_> {
    /// The vertices among which the root causes are, the most direct first.
    pub fn cause_paths(&self) -> Vec<usize> {
        let mut paths = self.trigger_paths();
        if self.question.follow() == Follow::Causes {
            paths.extend(self.root.iter().flat_map(|&root| self.trails_of(root)));
            return self.with_shared_ticks(paths.into_iter().unique().collect());
        } else if self.question.follow() == Follow::Triggers {
            paths = self.root.iter().flat_map(|&root| self.trails_of(root)).collect();
        }
        let is_on_path: foldhash::HashSet<_> = paths.iter().copied().collect();
        let starts = self.trails.from.keys().filter(|start| is_on_path.contains(start));
        let last = self.trails.bursts.and_then(|it| it.latest.first());
        let is_gone = last.is_some_and(|last| self.is_simply_gone(last));
        let ends = self.trails.burst_ends.first().into_iter().flatten();
        let ends = ends.take(if is_gone { 1 } else { 2 });
        let more: Vec<_> = starts.chain(ends).flat_map(|&start| self.trails_of(start)).collect();
        let mut paths = self.with_other_causes(0, paths.into_iter().chain(more).unique().collect());
        if !self.trails.undone.is_empty() {
            paths.retain(|at| !self.trails.undone.contains(at));
            if self.root_causes(&paths).is_empty() {
                paths = self.trigger_paths().into_iter().chain(paths).unique().collect();
            }
        }
        let ends = self.trails.bursts.and_then(|it| it.net_change.as_ref().zip(it.latest.first()));
        let Some((net, last)) = ends else { return self.with_other_prefixes(paths) };
        // The causes of a burst that changed nothing, or that began before the window, are not the window's.
        let is_older = last.from < self.question.scope.from || last.is_restless;
        if last.before == last.after || is_older || self.trails.is_one_hunt {
            let causes = foldhash::HashSet::from_iter(self.root_causes(&paths));
            paths.retain(|at| !causes.contains(at));
        }
        self.paths_of(net).into_iter().chain(paths).unique().collect()
    }

    /// The vertices among which the causes of a burst are. Empty unless it is explained.
    fn paths_of(&self, burst: &Burst) -> Vec<usize> {
        let mut explained = self.trails.bursts.iter().flat_map(|bursts| bursts.explained());
        let Some(index) = explained.position(|it| std::ptr::eq(it, burst)) else {
            return Vec::new();
        };
        let is_folded = index == 0 && self.trails.is_one_hunt;
        let index = if is_folded { self.trails.burst_ends.len() - 1 } else { index };
        let trails = self.trails.burst_ends[index].iter().flat_map(|&end| self.trails_of(end));
        let paths = self.with_other_causes(index, trails.unique().collect());
        let is_main =
            self.trails.bursts.and_then(Bursts::main).is_some_and(|it| std::ptr::eq(it, burst));
        if is_main { self.with_other_prefixes(paths) } else { paths }
    }

    fn with_other_prefixes(&self, paths: Vec<usize>) -> Vec<usize> {
        let beside = self.trails.bursts.iter().flat_map(|it| &it.beside);
        let mut both = [paths, beside.clone().flat_map(|it| self.paths_of(it)).collect()];
        // A prefix that only flapped, or came and went in the window, made no difference.
        let own = self.trails.bursts.and_then(|it| it.main()?.transition.as_ref());
        let has_lasted = beside.flat_map(|it| &it.transition).any(|it| it.spans_window);
        let is_passing =
            own.is_some_and(|it| it.before == it.after || has_lasted && !it.spans_window);
        both.rotate_left(is_passing.into());
        both.into_iter().flatten().unique().collect()
    }

    /// Adds the chains of triggers from the other changes that ended what a send replaced.
    fn with_shared_ticks(&self, mut paths: Vec<usize>) -> Vec<usize> {
        let (mut seen, mut index) = (foldhash::HashSet::from_iter(paths.clone()), 0);
        while let Some(&at) = paths.get(index) {
            let node = self.vertices[at].id.node();
            let replacing = self.step_at(at).filter(|step| step.before.is_some());
            for &position in replacing.into_iter().flat_map(|step| &step.in_same_tick) {
                let first = self.index_of(&Id::Record(node, position));
                let chain = std::iter::successors(first, |&at| self.vertices[at].trigger);
                paths.extend(chain.take_while(|&at| seen.insert(at)));
            }
            index += 1;
        }
        paths
    }

    /// A question that follows no trails gets none of these fields, as in its older saved answers.
    pub(super) fn render_trails(&self, answer: &mut Answer, ids: &[String]) {
        let named = |list: &[usize]| list.iter().map(|&at| ids[at].clone()).collect::<Vec<_>>();
        for (&at, fold) in &self.trails.folds {
            let id = |&position| self.event_id(self.vertices[at].id.node(), position);
            let ids = fold.skipped.iter().take(FOLDED_IDS).map(id).collect();
            answer.vertices[at].folded = Some(Folded { changes: fold.skipped.len(), ids });
        }
        for (at, vertex) in answer.vertices.iter_mut().enumerate() {
            let id = |position| self.event_id(self.vertices[at].id.node(), position);
            vertex.folded_causes = self.folded_causes(at).into_iter().map(id).collect();
        }
        for (at, under) in self.shown_behind() {
            answer.vertices[at].behind = Some(ids[under].clone());
        }
        answer.digested = self.trails.digested.filter(|&digested| digested < ids.len());
        if self.trails.digested.is_some() {
            answer.leads = Some(named(&self.trails.leads));
        }
        answer.limits = self
            .hunts()
            .into_iter()
            .chain(self.trails.limits.union(self.checked.limits()).cloned())
            .collect();
        let retries = self.trails.retries.iter();
        answer.retries = retries.map(|(at, earlier)| self.retry(*at, earlier, ids)).collect();
        if self.forward {
            answer.lost = named(&self.lasting_losses());
        }
        match self.question.subject {
            Subject::Burst { .. } => {
                let bursts = self.trails.bursts.iter().flat_map(|bursts| &bursts.latest);
                answer.bursts = Some(bursts.map(|burst| self.burst(burst, ids)).collect());
                let net_change = self.trails.bursts.and_then(|bursts| bursts.net_change.as_ref());
                let latest = answer.bursts.as_deref().unwrap_or_default();
                answer.net_change = net_change.map(|net| to_the_end(self.burst(net, ids), latest));
                answer.more_bursts = self.trails.bursts.is_some_and(|bursts| bursts.more);
                let in_flight = self.trails.in_flight.iter();
                answer.in_flight = in_flight.filter_map(|&at| self.news(at, ids)).collect();
            }
            Subject::WhyLate { .. } => {
                let waits = self.trails.waits.iter();
                answer.waits = Some(waits.map(|wait| self.wait(wait, ids)).collect());
                answer.more_waits = self.trails.has_more_waits;
                answer.waits_from = self.trails.waits_from.map(|from| from.to_string());
            }
            Subject::Effects { pattern: None, .. } if !self.faults.is_empty() => {
                answer.tainted = Some(named(&self.tainted()));
            }
            _ => {}
        }
    }

    fn hunts(&self) -> Option<String> {
        let first = self.roster().name(*self.trails.hunts.first()?);
        let nodes = match self.trails.hunts.len() - 1 {
            0 => first,
            more => format!("{first} and {more} more"),
        };
        Some(format!(
            "{nodes} heard over {FEW_VALUES} passing offers; what ended those that stood for less \
             than {SETTLED_MS} ms was not searched"
        ))
    }

    fn burst(&self, burst: &Burst, ids: &[String]) -> answer::Burst {
        let node = self.question.subject.about().0;
        let id = |position| node.map(|node| self.event_id(node, position));
        let trails = self.paths_of(burst);
        let sentence = |tuple| self.wording.sentence(tuple, self.roster());
        answer::Burst {
            from: burst.from.to_string(),
            to: burst.to.to_string(),
            before: burst.before.as_ref().map(|tuple| self.show(tuple)),
            after: burst.after.as_ref().map(|tuple| self.show(tuple)),
            sentence_before: burst.before.as_ref().and_then(sentence),
            sentence_after: burst.after.as_ref().and_then(sentence),
            changes: burst.changes,
            first: id(burst.first).unwrap_or_default(),
            last: id(burst.last).unwrap_or_default(),
            cut: burst.is_cut,
            causes: self.root_causes(&trails).into_iter().map(|at| ids[at].clone()).collect(),
        }
    }

    fn news(&self, at: usize, ids: &[String]) -> Option<InFlight> {
        let Body::Message { receiver, time, .. } = self.vertices[at].body else { return None };
        Some(InFlight {
            from: self.roster().name(self.vertices[at].id.node()),
            to: self.roster().name(receiver),
            since: time.to_string(),
            vertex: ids[at].clone(),
        })
    }

    fn retry(&self, at: usize, earlier: &[Attempt], ids: &[String]) -> Retry {
        let id = |it: &Record| self.event_id(self.vertices[at].id.node(), it.position);
        let replaced = |&Attempt { made, ended, lapse }: &Attempt| {
            Some(Replaced {
                id: id(made),
                tuple: self.show(&made.entry.event()?.tuple),
                until: ended.time.minus_ms(1).to_string(),
                lapse: lapse.map(id),
            })
        };
        let earlier = earlier.iter().filter_map(replaced).collect();
        Retry { vertex: ids[at].clone(), earlier }
    }

    fn wait(&self, wait: &Wait, ids: &[String]) -> answer::Wait {
        let work = |Work { records, opener }: &Work| {
            let Record { position, entry, .. } = opener;
            let (kind, tuple) = match entry.event() {
                Some(event) => (kind_of(event), self.show(&event.tuple)),
                None => {
                    let (kind, tuple, _) = describe_link(entry, self.roster());
                    (kind, tuple)
                }
            };
            let id = self.event_id(wait.node, *position);
            answer::Work { id, kind, tuple, records: *records }
        };
        answer::Wait {
            node: self.roster().name(wait.node),
            peer: wait.peer.map(|peer| self.roster().name(peer)),
            kind: wait.kind,
            ms: wait.to.ms_since(wait.from),
            from: wait.from.to_string(),
            vertex: ids[wait.vertex].clone(),
            self_reported: wait.is_self_reported,
            work: wait.work.map(work),
        }
    }
}

/// A net change is that of one key. An address may have gone on from it to yet another prefix, in the `latest` bursts.
fn to_the_end(net: answer::Burst, latest: &[answer::Burst]) -> answer::Burst {
    let Some(last) = latest.first().filter(|it| it.after != net.after).cloned() else { return net };
    let later = || latest.iter().take_while(|it| it.last != net.last);
    let causes = net.causes.iter().chain(later().flat_map(|it| &it.causes)).unique().cloned();
    answer::Burst {
        changes: net.changes + later().map(|it| it.changes).sum::<u64>(),
        causes: causes.collect(),
        to: last.to,
        last: last.last,
        after: last.after,
        sentence_after: last.sentence_after,
        ..net
    }
}
