//! Questions, asked through the production walk.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::answer::Status;
use inquest_check::{
    Answer, Certified, Cluster, Evidence, FaultKind, KnownLie, Question, Scope, Subject, Verdict,
};
use inquest_find::{Reply, Request, Walk, serve};
use inquest_log::notes::fleet::FleetRequest;
use inquest_log::{Packed, Record};
use inquest_net::Response;
use inquest_roster::{NodeId, Position, Signer, Time, decode};
use inquest_rules::{Kind, Pattern, Tuple};
use itertools::Itertools;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::host::Host;
use super::plan::{JOB, PREFIXES};
use super::truth::{SealedLog, sealed_records};
use super::world::World;

/// Two of the prefixes cover it.
const ADDRESS: &str = "route(10.4.1.1)";

pub(super) struct Asked {
    /// The question's place among those of the run.
    pub number: usize,
    pub question: Question,
    pub verdict: Verdict,
    /// Where each node's log ended under the seal that was used.
    pub sealed: BTreeMap<NodeId, Position>,
    /// Whether every fault was over, and every node could be reached.
    pub calm: bool,
    /// The liars against which the asker held evidence beforehand.
    pub known: Vec<NodeId>,
    /// Whether checking the answer's proof offline gave the same answer, if that was tried.
    pub checks_offline: Option<bool>,
    /// Whether it was asked again with its steps grouped into other cells, and had another answer.
    pub depends_on_cells: bool,
}

impl Asked {
    pub fn new(number: usize, question: &Question, seal: &Certified, verdict: Verdict) -> Self {
        let sealed = seal.rows().map(|row| (row.head.signer, row.head.body.end)).collect();
        let (question, known) = (question.clone(), Vec::new());
        Self {
            number,
            question,
            verdict,
            sealed,
            calm: false,
            known,
            checks_offline: None,
            depends_on_cells: false,
        }
    }

    /// Asks a third of the questions again, with other cells or none, unless a reply decided the answer.
    pub fn with_other_cells(
        mut self,
        cluster: &Arc<Cluster>,
        seal: &Certified,
        served: impl Fn(NodeId, &Request) -> Option<Reply>,
        notaries: impl Fn(&FleetRequest) -> Vec<Packed>,
    ) -> Self {
        let Verdict { answer, evidence } = &self.verdict;
        let regroup = match self.number % 6 {
            _ if answer.missing.iter().any(|gap| gap.reason.contains("served")) => None,
            _ if evidence.iter().any(|it| !matches!(it, Evidence::Log { .. })) => None,
            0 => Some(Walk::as_if_large as fn(Walk) -> Walk),
            3 => Some(Walk::by_chains as _),
            _ => None,
        };
        let walk =
            regroup.zip(Walk::new(cluster.clone(), seal.clone(), self.question.clone()).ok());
        self.depends_on_cells = walk.is_some_and(|(regroup, walk)| {
            let [usual, regrouped] =
                [answer.clone(), regroup(walk).run_with_notary(served, notaries).answer]
                    .map(without_exhibits);
            if usual != regrouped {
                tracing::debug!("with the usual cells: {usual:#?}\nwith others: {regrouped:#?}");
            }
            usual != regrouped
        });
        self
    }

    pub fn faulty_vertices(&self) -> usize {
        self.verdict.answer.vertices.iter().filter(|it| it.status == Status::Faulty).count()
    }
}

/// Every kind of question about the node and the tuple of one, if it names both.
pub(super) fn every_kind(Question { subject, scope }: &Question) -> Vec<Question> {
    let (Some(node), Some(pattern)) = subject.about() else { return Vec::new() };
    let pattern = || pattern.clone();
    let (window, instant) = (*scope, Scope { from: scope.to, ..*scope });
    let questions = [
        (Subject::Why { node, pattern: pattern(), change: None }, window),
        (Subject::Burst { node, pattern: pattern() }, window),
        (Subject::WhyLate { node, pattern: pattern() }, window),
        (Subject::WhyNot { node, pattern: pattern() }, window),
        (Subject::WhyStill { node, pattern: pattern() }, window),
        (Subject::History { node, pattern: pattern() }, window),
        (Subject::Effects { node, pattern: Some(pattern()) }, window),
        (Subject::Effects { node, pattern: None }, window),
        (Subject::Get { node, pattern: pattern() }, instant),
        (Subject::Find { pattern: pattern() }, instant),
        (Subject::Members, window),
    ];
    questions.map(|(subject, scope)| Question { subject, scope }).into()
}

/// A question about sealed time. Half are about liars and their peers, if there are any.
pub(super) fn draw(
    world: &World,
    seal: &Certified,
    suspects: &[NodeId],
    since: Time,
    rng: &mut ChaCha8Rng,
) -> Option<Question> {
    let anyone = crate::cluster::node_id(rng.random_range(0..world.hosts.len()));
    let node = suspects.choose(rng).copied().filter(|_| rng.random_bool(0.7)).unwrap_or(anyone);
    let to =
        since.plus_ms(rng.random_range(0..=seal.horizon().ms_since(since))).min(seal.horizon());
    let from = if rng.random() { to } else { to.minus_ms(rng.random_range(0..4_000)) };
    let text = match rng.random_range(0..6) {
        0 => format!("partition({JOB}, t{})", rng.random_range(0..4)),
        1 => format!("done({JOB})"),
        _ => format!("route({})", PREFIXES.choose(rng)?),
    };
    let pattern =
        world.cluster.latest_program().parse_pattern(&text, world.cluster.roster()).ok()?;
    let subject = match rng.random_range(0..20) {
        0..7 => {
            let records = sealed_records(world, seal, node);
            let events: Vec<_> = records
                .iter()
                .filter(|r| r.entry.event().is_some() && r.time <= seal.horizon())
                .collect();
            Subject::Event { node, position: events.choose(rng)?.position }
        }
        7..11 => Subject::Why { node, pattern, change: None },
        11..14 => Subject::Get { node, pattern },
        14..16 => Subject::WhyNot { node, pattern },
        16 => Subject::WhyStill { node, pattern },
        17 => Subject::History { node, pattern },
        18 => Subject::Effects { node, pattern: Some(pattern) },
        _ => Subject::Find { pattern },
    };
    let from =
        if matches!(subject, Subject::Get { .. } | Subject::Find { .. }) { to } else { from };
    Some(Question { subject, scope: Scope { from, to, lookback_ms: lookback_ms(world, rng) } })
}

/// A question about one of the records that follow a lie, by key or by value, around its time.
pub(super) fn aim(
    world: &World,
    seal: &Certified,
    logs: &[SealedLog],
    rng: &mut ChaCha8Rng,
) -> Option<Question> {
    let host = world.hosts.iter().filter(|host| host.liar.is_some()).choose(rng)?;
    let told = host.liar.as_ref()?.lives.iter().flat_map(|life| life.told());
    let (node, lie) = (host.me, told.filter(|told| told.position.is_some()).choose(rng)?);
    let (first, reach) = (lie.position?, *[4, 30, 200].choose(rng)?);
    let records = logs[node.index()].within(first..first.saturating_add(reach)).iter();
    let records = records.take_while(|record| record.time <= seal.horizon());
    let (record, event) = records.filter_map(|it| Some((it, it.entry.event()?))).choose(rng)?;
    let program = world.cluster.latest_program();
    let is_derived =
        |tuple: &&Tuple| program.table(tuple.table()).is_some_and(|it| it.kind == Kind::Derived);
    let derived = logs[node.index()].records.iter().filter_map(|it| it.entry.event());
    let other = derived.map(|it| &it.tuple).filter(is_derived).choose(rng);
    let tuple = other.filter(|_| rng.random_bool(0.4)).unwrap_or(&event.tuple);
    let address = program.parse_pattern(ADDRESS, world.cluster.roster()).ok()?;
    let is_covering = address.covering().iter().any(|it| it.matches_key(tuple.key()));
    let by_address = is_covering && record.position.is_multiple_of(2);
    let pattern = if by_address { address } else { program.pattern_of_key(tuple.key())? };
    let subject = match rng.random_range(0..12) {
        0..3 => Subject::Event { node, position: record.position },
        3..5 => Subject::Why { node, pattern, change: None },
        5 => Subject::Get { node, pattern },
        6 => Subject::Get { node, pattern: program.pattern(tuple.table(), &[]).ok()? },
        7 => Subject::WhyNot { node, pattern },
        8 => Subject::WhyNot { node, pattern: program.pattern_of(tuple)? },
        9 => Subject::WhyStill { node, pattern },
        10 => Subject::History { node, pattern },
        _ => Subject::Effects { node, pattern: Some(pattern) },
    };
    let mut span_ms = || {
        let longest = [0, 0, 400, 3_000][rng.random_range(0..4)];
        rng.random_range(0..=longest)
    };
    let to = record.time.plus_ms(span_ms()).min(seal.horizon());
    let from = if matches!(subject, Subject::Get { .. }) { to } else { to.minus_ms(span_ms()) };
    Some(Question { subject, scope: Scope { from, to, lookback_ms: lookback_ms(world, rng) } })
}

/// A `why` about a route that changed often, over a window that can hold several bursts. Some end
/// just after a change of that route at any node, while its news is on the way.
pub(super) fn window(
    world: &World,
    seal: &Certified,
    since: Time,
    rng: &mut ChaCha8Rng,
) -> Option<Question> {
    let (program, roster) = (world.cluster.latest_program(), world.cluster.roster());
    let changes = |node, keys: &Pattern| {
        let records = sealed_records(world, seal, node).into_iter();
        let change = |it: Record| {
            let key =
                it.entry.event().map(|it| it.tuple.key()).filter(|it| keys.matches_key(it))?;
            Some((it.time, program.pattern_of_key(key)?))
        };
        records.filter_map(change).collect_vec()
    };
    let (node, other) = (world.nodes().choose(rng)?, world.nodes().choose(rng)?);
    let routes = changes(node, &program.parse_pattern("route(_)", roster).ok()?);
    let (changed, pattern) = routes.choose_multiple(rng, 4).max()?.clone();
    let later = changes(other, &pattern).into_iter().map(|it| it.0).filter(|&it| it >= changed);
    let end = seal.horizon();
    let to = match later.choose(rng).filter(|_| rng.random_bool(0.7)) {
        Some(time) => time.minus_ms(rng.random_range(0..2)).min(end),
        None => end,
    };
    let from = since.plus_ms(rng.random_range(0..=to.ms_since(since) / 3)).min(to);
    let scope = Scope { from, to, lookback_ms: roster.timing.lookback_ms };
    Some(Question { subject: Subject::Burst { node, pattern }, scope })
}

/// A node that has committed one offence several times is shown with the first that is found.
fn without_exhibits(mut answer: Answer) -> Answer {
    for fault in &mut answer.faults {
        (fault.summary, fault.statements) = Default::default();
    }
    Answer { stats: Default::default(), ..answer }
}

/// A short lookback turns the first inputs into standing leaves.
fn lookback_ms(world: &World, rng: &mut ChaCha8Rng) -> u64 {
    if rng.random_bool(0.2) { 1_500 } else { world.cluster.roster().timing.lookback_ms }
}

/// Asks while the world stands still. `None` if the question is refused.
pub(super) fn ask(
    world: &World,
    seal: &Certified,
    number: usize,
    question: &Question,
    unreachable: &[NodeId],
    calm: bool,
) -> Option<Asked> {
    let in_reach = |source, request: &Request| {
        reply(world, source, request).filter(|_| !unreachable.contains(&source))
    };
    let sources = (in_reach, notaries(world, unreachable));
    let asked = ask_through(&world.cluster, seal, number, question, calm, &[], sources)?;
    Some(asked.with_other_cells(
        &world.cluster,
        seal,
        |source, it| true_reply(world, source, it),
        notaries(world, &[]),
    ))
}

/// The same, with every node in reach and with the lies that have been published.
pub(super) fn ask_knowing(
    world: &World,
    seal: &Certified,
    number: usize,
    question: &Question,
) -> Option<Asked> {
    let published = world.history.published.iter().filter(|(_, node, _)| !world.is_liar(*node));
    let first_of_each = published
        .map(|(.., evidence)| evidence)
        .unique_by(|it| (it.accused(), it.lost_span().map(|span| span.from)));
    let lies =
        first_of_each.filter_map(|it| KnownLie::check(it.clone(), &world.cluster).map(Arc::new));
    let lies = Some(lies.collect_vec()).filter(|lies| !lies.is_empty())?;
    ask_through(&world.cluster, seal, number, question, false, &lies, everyone(world))
}

/// The replies of nodes, and those of notaries.
pub(super) fn everyone(
    world: &World,
) -> (impl Fn(NodeId, &Request) -> Option<Reply>, impl Fn(&FleetRequest) -> Vec<Packed>) {
    (|source, request: &Request| reply(world, source, request), notaries(world, &[]))
}

/// What all notaries in reach send together.
pub(super) fn notaries(
    world: &World,
    unreachable: &[NodeId],
) -> impl Fn(&FleetRequest) -> Vec<Packed> {
    move |request| {
        let all = world.cluster.rosters().duties().notaries().iter();
        let replies = all.filter(|it| !unreachable.contains(it)).filter_map(|notary| {
            let host = world.hosts.get(notary.index()).filter(|it| it.paused_until <= world.now)?;
            let honest =
                Response::FleetNotes(request.serve(&host.process.as_ref()?.node.notes.reader()));
            match as_told(host, inquest_net::Request::FleetNotes(request.clone()), honest)? {
                Response::FleetNotes(pages) => Some(pages),
                _ => None,
            }
        });
        replies.flatten().collect()
    }
}

pub(super) fn ask_through(
    cluster: &Arc<Cluster>,
    seal: &Certified,
    number: usize,
    question: &Question,
    calm: bool,
    lies: &[Arc<KnownLie>],
    (reply, notaries): (
        impl Fn(NodeId, &Request) -> Option<Reply>,
        impl Fn(&FleetRequest) -> Vec<Packed>,
    ),
) -> Option<Asked> {
    if !matches!(question.subject, Subject::Event { .. }) {
        inquest_check::Refused::unless_retained(question.scope.from, seal.time(), seal, cluster)
            .ok()?;
    }
    let mut walk = Walk::new(cluster.clone(), seal.clone(), question.clone()).ok()?;
    lies.iter().for_each(|lie| _ = walk.know(lie.clone()));
    let liars = lies.iter().filter(|lie| lie.fault().kind == FaultKind::Lied);
    let (verdict, known) =
        (walk.run_with_notary(reply, notaries), liars.map(|lie| lie.fault().node).collect());
    let is_worth_checking = !verdict.answer.is_clean() || number.is_multiple_of(8);
    let checks_offline = is_worth_checking.then(|| {
        let offline = walk.proof().check(cluster);
        let offline = offline.map(|it| Answer { stats: verdict.answer.stats, ..it.answer });
        let is_same = offline.as_ref().is_ok_and(|it| *it == verdict.answer);
        if !is_same {
            tracing::debug!("online: {:#?}\noffline: {offline:#?}", verdict.answer);
        }
        is_same
    });
    Some(Asked { calm, known, checks_offline, ..Asked::new(number, question, seal, verdict) })
}

fn true_reply(world: &World, source: NodeId, request: &Request) -> Option<Reply> {
    let host = world.hosts.get(source.index()).filter(|host| host.paused_until <= world.now)?;
    let process = host.process.as_ref()?;
    let signer =
        Signer::new(host.key.clone(), host.cluster.rosters(), source, process.status.incarnation);
    Some(serve(
        &host.cluster,
        &signer,
        &process.reaching_shelf().pages(request.head.signer)?,
        request,
    ))
}

pub(super) fn reply(world: &World, source: NodeId, request: &Request) -> Option<Reply> {
    let (honest, host) = (true_reply(world, source, request)?, &world.hosts[source.index()]);
    let request = inquest_net::Request::Read(request.clone().into());
    let Response::Read(reply) = as_told(host, request, Response::Read(honest.into()))? else {
        return None;
    };
    Some(*reply)
}

/// What a liar makes of a true response.
fn as_told(host: &Host, request: inquest_net::Request, honest: Response) -> Option<Response> {
    let Some(liar) = host.liar.as_ref().and_then(|liar| liar.lives.last()) else {
        return Some(honest);
    };
    match liar.answer(&request, honest) {
        inquest_node::Reply::Now(response) | inquest_node::Reply::After(_, response) => {
            Some(response)
        }
        inquest_node::Reply::Raw(bytes) => decode(&bytes).ok(),
        inquest_node::Reply::Never => None,
    }
}
