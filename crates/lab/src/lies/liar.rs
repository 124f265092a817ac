//! Puts the lies that a node has been told to tell into its seams.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use inquest_check::Cluster;
use inquest_log::notes::Body;
use inquest_log::{Batch, Commitment, Message, Record};
use inquest_net::{Request, Response};
use inquest_node::{Reply, RequestHandler, Serving};
use inquest_proto::{Conduct, Input, Invention, Now, Output, Role, Scene, Step};
use inquest_roster::{Incarnation, NodeId, Position, SecretKey, Signer, Time};
use inquest_rules::{Cause, Engine, Event, Refused};
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use roaring::RoaringTreemap;

use super::aim::Aim;
use super::story::{MAX_TOLD, Plot, Run, Span, Story};
use super::{Kind, Lie, Told};

/// A node's conduct for one run of its process. Honest until it is told a lie. Clones are one liar.
#[derive(Clone)]
pub struct Liar(Arc<Shared>);

struct Shared {
    /// Spares an honest node the lock.
    lying: AtomicBool,
    mind: Mutex<Mind>,
}

struct Mind {
    cluster: Arc<Cluster>,
    signer: Signer,
    rng: ChaCha8Rng,
    time: Time,
    position: Position,
    closed: Time,
    stories: Vec<(Kind, Aim, Box<dyn Story>)>,
    told: Vec<Told>,
    forged: RoaringTreemap,
    /// The latest records that it kept out of its index. The journal does not say which they are.
    unindexed: BTreeSet<Position>,
}

impl Liar {
    /// Goes on hiding what the node's last process kept out of its index.
    pub(crate) fn succeed(&self, last: &Self) {
        self.0.mind.lock().unindexed = last.0.mind.lock().unindexed.clone();
    }

    pub fn new(cluster: Arc<Cluster>, me: NodeId, key: SecretKey, seed: u64) -> Self {
        let mind = Mind {
            signer: Signer::new(key, cluster.rosters(), me, Incarnation::default()),
            cluster,
            rng: crate::seeded(seed, "liar", me.index()),
            time: Time(0),
            position: 0,
            closed: Time(0),
            stories: Vec::new(),
            told: Vec::new(),
            forged: RoaringTreemap::new(),
            unindexed: BTreeSet::new(),
        };
        Self(Arc::new(Shared { lying: AtomicBool::new(false), mind: Mutex::new(mind) }))
    }

    /// From now on the node tells this lie, as well as any earlier ones.
    pub(crate) fn tell(&self, lie: Lie) {
        let mut mind = self.0.mind.lock();
        let aim = Aim::of(mind.cluster.latest_program(), &lie);
        mind.stories.push((lie.kind, aim, lie.kind.story()));
        self.0.lying.store(true, Ordering::Release);
    }

    /// The lies that it has told, up to a limit.
    pub(crate) fn told(&self) -> Vec<Told> {
        self.0.mind.lock().told.clone()
    }

    /// Those of `positions` at which it logged a false record.
    pub(crate) fn forged(&self, positions: &[Position]) -> Vec<Position> {
        let forged = &self.0.mind.lock().forged;
        positions.iter().copied().filter(|&position| forged.contains(position)).collect()
    }

    /// What it makes of the response that a correct node gives an operator.
    pub(crate) fn answer(&self, request: &Request, response: Response) -> Reply {
        let mut reply = Reply::Now(response);
        if let Reply::Now(Response::Faults { evidence, total }) = &mut reply
            && self.is_lying()
        {
            (*evidence, *total) = (Vec::new(), 0);
        }
        self.each(None, |story, plot| story.reply(plot, request, &mut reply));
        reply
    }

    fn is_lying(&self) -> bool {
        self.0.lying.load(Ordering::Acquire)
    }

    fn each(&self, scene: Option<&Scene>, mut seam: impl FnMut(&mut dyn Story, &mut Plot)) {
        if !self.is_lying() {
            return;
        }
        let Mind { cluster, signer, rng, time, position, closed, stories, told, forged, .. } =
            &mut *self.0.mind.lock();
        if let Some(scene) = scene {
            (*time, *position, *closed) = (scene.time, scene.position, scene.closed);
            signer.incarnation = scene.signer.incarnation;
            signer.roster_version = scene.signer.roster_version;
        }
        let (time, position, closed) = (*time, *position, *closed);
        for (kind, aim, story) in stories {
            let kind = *kind;
            let mut plot =
                Plot { kind, aim, cluster, signer, rng, time, position, closed, told, forged };
            seam(&mut **story, &mut plot);
        }
    }
}

impl Conduct for Liar {
    fn step(
        &self,
        scene: &Scene,
        engine: &mut Engine,
        at: Position,
        step: &Step,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        if let Some(event) = self.is_lying().then(|| opener(step)).flatten() {
            let mut ignored = false;
            self.each(Some(scene), |story, plot| {
                ignored = ignored || story.ignores(plot, engine, at, &event);
            });
            if ignored {
                out.push(event);
                return Ok(());
            }
        }
        if let Step::Reset { peer } = *step {
            let mut ignored = false;
            self.each(Some(scene), |story, plot| {
                ignored |= story.ignores_reset(plot, engine, at, peer)
            });
            if ignored {
                return Ok(());
            }
        }
        step.run(engine, at, out)?;
        let mut run = Run { step, at, events: out };
        self.each(Some(scene), |story, plot| story.edit(plot, engine, &mut run));
        Ok(())
    }

    fn invent(&self, scene: &Scene, engine: &mut Engine) -> Vec<Invention> {
        let mut inventions = Vec::new();
        self.each(Some(scene), |story, plot| inventions.extend(story.invent(plot, engine)));
        inventions
    }

    fn holds_still(&self, scene: &Scene, clock: Time) -> bool {
        let mut holds_still = false;
        self.each(Some(scene), |story, plot| holds_still |= story.holds_still(plot, clock));
        holds_still
    }

    fn accept(&self, scene: &Scene, batch: &mut Batch) {
        self.each(Some(scene), |story, plot| story.accept(plot, batch));
    }

    fn record(&self, scene: &Scene, record: &mut Record) {
        self.each(Some(scene), |story, plot| story.record(plot, record));
    }

    fn edits_notes(&self, scene: &Scene) -> Option<fn(&mut Body)> {
        let mut edit = None;
        self.each(Some(scene), |story, _| edit = edit.or(story.edits_notes()));
        edit
    }

    fn indexes(&self, scene: &Scene, record: &Record) -> bool {
        let mut indexed = true;
        self.each(Some(scene), |story, plot| indexed &= story.indexes(plot, record));
        if self.is_lying() {
            let unindexed = &mut self.0.mind.lock().unindexed;
            // A failed disk may have taken an earlier record at this position with it.
            unindexed.remove(&record.position);
            unindexed.extend((!indexed).then_some(record.position));
            if unindexed.len() > MAX_TOLD {
                unindexed.pop_first();
            }
        }
        indexed
    }

    fn indexed(&self, record: &Record) -> bool {
        !self.0.mind.lock().unindexed.contains(&record.position)
    }

    fn messages(&self, scene: &Scene, to: NodeId, span: &Span, messages: &mut Vec<Message>) {
        self.each(Some(scene), |story, plot| story.messages(plot, to, span, messages));
    }

    fn commitment(&self, scene: &Scene, commitment: &mut Commitment) {
        self.each(Some(scene), |story, plot| story.commitment(plot, commitment));
    }

    fn input(&self, role: Role, _: Now, input: Input, out: &mut Vec<Output>) -> Option<Input> {
        if let Input::Cluster(cluster) = &input {
            let mut mind = self.0.mind.lock();
            (mind.cluster, mind.signer.rosters) = (cluster.clone(), cluster.rosters().clone());
        }
        let mut admitted = true;
        self.each(None, |story, plot| admitted &= story.admits(plot, role, &input, out));
        admitted.then_some(input)
    }

    fn outputs(&self, role: Role, now: Now, out: &mut Vec<Output>) {
        if self.is_lying() {
            out.retain(|output| !matches!(output, Output::Evidence(_)));
        }
        self.each(None, |story, plot| story.outputs(plot, role, now, out));
    }
}

impl Serving for Liar {
    fn reply(&self, _: &RequestHandler, request: &Request, response: Response) -> Reply {
        self.answer(request, response)
    }
}

/// The event that a receive or an input is logged as.
pub(crate) fn opener(step: &Step) -> Option<Event> {
    let (tuple, present, cause) = match *step {
        Step::Input { tuple, present } => (tuple, present, Cause::Input),
        Step::Receive(Message { tuple, present, sent_at }) => {
            (tuple, *present, Cause::Receive { sent_at: *sent_at })
        }
        _ => return None,
    };
    Some(Event { tuple: tuple.clone(), present, cause })
}
