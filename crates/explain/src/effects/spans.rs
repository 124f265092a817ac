//! Checks the spans that `effects` rests on, with as few replays as will do.

use foldhash::HashMap;
use inquest_lookups::{Finding, LogQuery, Task};
use inquest_proof::{Retry, Trust};
use inquest_roster::NodeId;
use inquest_sealed::Window;
use itertools::Itertools;

use crate::graph::Graph;

/// How many wider spans are searched for one that has a key.
const MAX_WIDER: usize = 16;
/// A link's beliefs of one table are checked together once their keys are this many times
/// [`MANY_VERTICES`](inquest_proof::MANY_VERTICES). One replay reads at most a dozen records for each.
const MANY_BELIEFS: usize = 32;
const MANY_INSTANTS: usize = 256;

/// Each is under a vertex.
type Span = (NodeId, Window, usize);

impl Graph<'_> {
    /// The span of one key is left out where a wider one has passed.
    pub fn verify_spans(&mut self, spans: Vec<Span>) {
        let (exact, mut wide): (Vec<_>, Vec<_>) =
            spans.into_iter().partition(|it| it.1.keys.is_exact());
        self.join_instants(&mut wide);
        let links = self.whole_links(&exact);
        wide.extend(links.into_iter().filter(|(node, window, _)| self.may_pass(*node, window)));
        let mut passed = HashMap::<_, Vec<&Window>>::default();
        for spans in [&wide, &exact] {
            let is_open = |(node, Window { keys, from, to }, _): &&Span| {
                let family = keys.by_first_column();
                let families = [family.prefix(), &keys.prefix()[..1]];
                let wider = families.iter().filter_map(|it| passed.get(&(*node, it.to_vec(), *to)));
                let mut wider = wider.flat_map(|it| it.iter().take(MAX_WIDER));
                !wider.any(|it| it.from <= *from && it.keys.matches_key(keys.prefix()))
            };
            let spans = spans.iter().filter(is_open).collect_vec();
            self.screen_all(
                &spans.iter().map(|(node, it, _)| (*node, replay_of(it))).collect_vec(),
            );
            for (node, window, at) in spans {
                let wanted = self.wanted.len();
                let retry = || Retry::Span(*node, replay_of(window));
                let trust = self
                    .or_retry(retry, |it| it.verify_replay(*node, replay_of(window), Some(*at)).0);
                // One that lacks a finding will mostly pass.
                if trust == Trust::Verified || self.wanted.len() > wanted {
                    let family = window.keys.by_first_column().prefix().to_vec();
                    passed.entry((*node, family, window.to)).or_default().push(window);
                }
                self.doubt_question(*node, trust);
            }
        }
    }

    /// Where very many instants have the same keys, one span takes their place. Each would read all those keys.
    fn join_instants(&mut self, wide: &mut Vec<Span>) {
        let is_instant = |it: &Span| it.1.from == it.1.to;
        let instants = wide
            .iter()
            .filter(|it| is_instant(it))
            .map(|(node, it, at)| ((*node, it.keys.clone()), (it.from, *at)));
        let many =
            instants.into_group_map().into_iter().filter(|(_, times)| times.len() >= MANY_INSTANTS);
        for ((node, keys), times) in many.sorted() {
            let Some(((from, at), (to, _))) = times.into_iter().minmax().into_option() else {
                continue;
            };
            let window = Window { keys, from, to };
            if self.may_pass(node, &window) {
                wide.retain(|it| !(is_instant(it) && it.0 == node && it.1.keys == window.keys));
                wide.push((node, window, at));
            }
        }
    }

    /// Spans that each cover very many of the beliefs among `exact` ones.
    fn whole_links(&self, exact: &[Span]) -> Vec<Span> {
        let link = |span @ (node, Window { keys, to, .. }, _): &'_ Span| {
            let peer = keys.peer().filter(|_| !keys.is_outgoing())?;
            Some(((*node, peer, keys.table(), *to), (span.1.from, span.2)))
        };
        let links = exact.iter().filter_map(link).into_group_map().into_iter();
        let busy = links
            .filter(|(_, spans)| spans.len() / MANY_BELIEFS >= self.verifier.many_vertices.max(1));
        let whole = busy.sorted().filter_map(|((node, peer, table, to), spans)| {
            let keys = self.cluster.latest_program().pattern(table, &[]).ok()?.with_peer(peer);
            spans.into_iter().min().map(|(from, at)| (node, Window { keys, from, to }, at))
        });
        whole.collect()
    }

    /// False once anything in it is unread or in doubt. That leaves no trace in the answer.
    fn may_pass(&mut self, node: NodeId, window: &Window) -> bool {
        match self.find(node, &Task::Query(replay_of(window))) {
            None => true,
            Some(Ok(Finding::Replay(replay))) if !replay.is_false => {
                let wanted = self.wanted.len();
                let screened = self.screened(node, &replay_of(window), replay);
                self.wanted.len() > wanted
                    || screened.is_some_and(|it| it.accounts.iter().all(Option::is_some))
            }
            Some(_) => false,
        }
    }
}

fn replay_of(window: &Window) -> LogQuery {
    LogQuery::interval(&window.keys, window.from, window.to)
}
