//! Which spare messages of a why-not lead to a cause, going by the fleet's notes.
//!
//! Each change that may keep the tuple away is undone in a model. If the tuple comes of that, the links
//! that it came over are nominated. Nothing here is verified: the search follows those links through
//! the logs, and names only what it finds there.

mod leads;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};
use inquest_proof::{Gap, Prover};
use inquest_roster::{Hash, NodeId, Position, Roster};
use inquest_rules::{Checkpoint, Model, Pattern, Pin, Program, Tuple};
use inquest_sealed::Cluster;
use inquest_sealed::notes::{Note, Noted};
use itertools::Itertools;
use serde::Serialize;

pub(super) use self::leads::HonestTrials;
use super::fleet::{Fleet, grounds};
use crate::graph::Graph;
use crate::notes::unnoted_offers;

/// How many cures of several changes are sought, besides those that share all but one.
const MAX_LONG_CURES: usize = 256;

/// How often the logs are asked where they part from the model.
const MAX_HOLDUPS: usize = 8;
/// If there is no cure, up to this many nodes that lack the tuple are all followed.
const SMALL_REGION: usize = 32;

/// A receiver and a sender.
pub(super) type Link = (NodeId, NodeId);

pub(super) enum Nominees {
    /// And the beliefs that are followed by their paths alone, each with its node.
    Links(Vec<Link>, Vec<(NodeId, Pattern)>),
    /// No node has had an input that the tuple could come from.
    NoSource,
    /// The inputs give the tuple, and it is held up on more links than these.
    Underway(Vec<Link>),
    /// No change is a cure. These lead through the many nodes that lack it to any that has it.
    Border(Vec<Link>),
    /// The model is no guide.
    All,
}

/// What the search has found so far.
pub(super) struct Found {
    /// The changes that it has shown to be cures by themselves.
    pub cures: HashSet<(NodeId, Position)>,
    pub has_cure: bool,
    /// Whether its best cure is the link to a node that cannot say.
    pub is_unheard: bool,
    /// The messages that it has set aside, and the keys that lack them.
    pub spare: Vec<(NodeId, Pattern)>,
    pub lacking: Vec<Pattern>,
}

/// How a change is undone.
#[derive(Clone, Copy, PartialEq, Serialize)]
enum Undo<'n> {
    Give(NodeId, &'n Tuple),
    Take(NodeId, &'n Tuple),
    Mend(Link),
    Readmit(NodeId),
}

/// What some trials leave: the links, the paths, the work, and their result.
type Nominated = (Vec<Link>, Vec<(NodeId, Pattern)>, u64, bool);

struct Nominating<'w> {
    model: Model<'w>,
    base: Checkpoint,
    program: &'w Program,
    node: NodeId,
    asked: Pattern,
    work_left: u64,
    links: Vec<Link>,
    paths: Vec<(NodeId, Pattern)>,
}

impl<'w> Graph<'w> {
    /// Also the gaps at nodes that are cut off, and so can only add links. None
    /// while a finding is wanted.
    pub(super) fn nominees(&mut self, root: usize, found: &Found) -> Option<(Nominees, Vec<Gap>)> {
        let (node, asked) = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let Some(roster) = self.large_fleet(node, &asked) else {
            return Some((Nominees::All, Vec::new()));
        };
        let (slice, program) = (self.slice(&asked), &**self.cluster.program(roster.version)?);
        let (own, shared) = self.own_and_shared(&slice);
        let (notes, links) = (self.noted(own), self.noted(shared.clone()));
        let (mut notes, links) = (notes?, links?);
        let has_cuts = || !self.cut_ends(roster, [&links, &notes]).is_empty();
        if !notes.is_own_word && (!self.filters_in(&notes).is_empty() || has_cuts()) {
            notes = self.load_fleet(roster, &asked)?.0.own;
        }
        let offers = self.why_not.outset.map_or(&[][..], |it| &it.offers);
        let unnoted = unnoted_offers(program, (node, offers), [&notes, &links]);
        let is_new = |it: &&Noted| !found.cures.contains(&(it.node, it.position));
        if let Some(sources) = self.sources_in(&notes, program, &shared)
            && !sources.iter().any(is_new)
        {
            self.doubt_notes(roster, &[&notes], |_| true);
            let nominees = if sources.is_empty() && unnoted.is_empty() {
                Nominees::NoSource
            } else {
                Nominees::Links(vec![], unnoted)
            };
            return Some((nominees, Vec::new()));
        }
        let (fleet, trials) = self.trials_on_notes(roster, node, asked)?;
        let Some(mut trials) = trials else { return Some((Nominees::All, Vec::new())) };
        let is_as_logged = self.pin_holdups(root, &mut trials, &found.spare);
        if !self.wanted.is_empty() {
            return None;
        } else if is_as_logged.is_none() {
            return Some((Nominees::Underway(trials.links), Vec::new()));
        }
        let cut_off = self.doubt_listened_to(roster, &fleet, &trials.model, &found.lacking);
        let undoings =
            fleet.changes(program).filter(is_new).filter_map(|it| Undo::of(it, program, roster));
        // The answer is partial, and each further link from such a node would only add a lead.
        let is_silent = |sender| {
            found.is_unheard && fleet.unknown().any(|it| it.0 == sender && roster.is_active(sender))
        };
        let is_tried = |it: &Undo| !matches!(*it, Undo::Mend((_, sender)) if is_silent(sender));
        let undoings =
            undoings.chain(Undo::of_links(&fleet, roster).filter(is_tried)).collect_vec();
        let try_all = |it: &mut Nominating| it.try_all(undoings.clone()).is_some();
        let is_done = trials.once("nominees", &undoings, self.cluster, try_all);
        self.spend(node, self.verifier.max_tried - trials.work_left as usize);
        trials.paths.extend(unnoted);
        let is_hopeless = trials.links.is_empty() && trials.paths.is_empty() && !found.has_cure;
        let nominees = match is_hopeless.then(|| trials.border(&fleet)).flatten() {
            _ if !is_done => Nominees::All,
            Some(border) => Nominees::Border(border),
            None => Nominees::Links(trials.links, trials.paths),
        };
        Some((nominees, cut_off))
    }

    /// Whether the fleet's inputs give a match, as they are or with any one change undone. None while a finding is
    /// wanted.
    pub(super) fn has_single_cure(
        &mut self,
        roster: &'w Roster,
        node: NodeId,
        asked: &Pattern,
    ) -> Option<bool> {
        let (fleet, trials) = self.trials_on_notes(roster, node, asked.clone())?;
        let Some(mut trials) = trials else { return Some(true) };
        let program = trials.program;
        let undo = |noted| Undo::of(noted, program, roster).or_else(|| Undo::of_new(noted));
        let undoings =
            fleet.changes(program).filter_map(undo).chain(Undo::of_links(&fleet, roster));
        let undoings = undoings.collect_vec();
        let is_cured = trials.once("single cure", &undoings, self.cluster, |it| {
            let mut cures = [&[][..]].into_iter().chain(undoings.chunks(1));
            cures.any(|undo| it.cures(undo) != Some(false))
        });
        self.spend(node, self.verifier.max_tried - trials.work_left as usize);
        Some(is_cured)
    }

    /// The inner is None if the fleet does not settle, and the outer while a finding is wanted.
    fn trials_on_notes(
        &mut self,
        roster: &'w Roster,
        node: NodeId,
        asked: Pattern,
    ) -> Option<(Fleet<'w>, Option<Nominating<'w>>)> {
        let program = &**self.cluster.program(roster.version)?;
        let (fleet, mut model) =
            self.load_fleet(roster, &asked).filter(|_| self.wanted.is_empty())?;
        let mut work_left = self.verifier.max_tried as u64;
        let trials = model.settle(&mut work_left).ok().map(|()| {
            let (base, (links, paths)) = (model.checkpoint(), Default::default());
            Nominating { model, base, program, node, asked, work_left, links, paths }
        });
        Some((fleet, trials))
    }

    /// Where the inputs give what the logs lack, a liar or a message in flight holds it up. Nominates its
    /// way, and pins the first belief on it that the logs do not have. None if the model still has more.
    fn pin_holdups(
        &mut self,
        root: usize,
        trials: &mut Nominating,
        spare: &[(NodeId, Pattern)],
    ) -> Option<()> {
        let (asked, mut senders) = ([(trials.node, trials.asked.clone())], HashSet::default());
        for _ in 0..MAX_HOLDUPS {
            let stands = |(node, keys): &&(NodeId, Pattern)| {
                trials.model.select(*node, keys).next().is_some()
            };
            let Some((node, owed)) = asked.iter().chain(spare).find(stands) else {
                trials.base = trials.model.checkpoint();
                return Some(());
            };
            let way = trials.beliefs_under(*node, owed)?;
            trials.links.extend(way.iter().map(|(node, key)| (*node, key.peer())));
            let mut pins = vec![self.unlike(root, way)?.pop()?];
            let (sender, sends) = (pins[0].1.peer(), trials.model.slice().messages());
            // One that has failed two peers has likely failed all.
            if !senders.insert(sender) {
                let sends = sends.iter().map(Pattern::outgoing).collect_vec();
                let sent = sends.iter().flat_map(|keys| trials.model.select(sender, keys));
                let beliefs = sent.map(|it| (it.peer(), it.mirrored(sender))).collect();
                pins.extend(self.unlike(root, beliefs)?);
            }
            for (node, key, logged) in pins {
                trials.model.pin(node, &key, Some(Pin::Always(logged)));
            }
            trials.model.settle(&mut trials.work_left).ok()?;
        }
        None
    }

    /// Those of some beliefs that the logs do not have, each as it is logged. None while a
    /// finding is wanted.
    fn unlike(
        &mut self,
        root: usize,
        beliefs: Vec<(NodeId, Tuple)>,
    ) -> Option<Vec<(NodeId, Tuple, Option<Tuple>)>> {
        let unlike = beliefs.into_iter().filter_map(|(node, key)| {
            let state = self.prover.state(
                node,
                &self.prover.cluster.latest_program().pattern_of_key(key.key())?,
                Some(root),
            )?;
            let logged = state.held.first().and_then(|it| Some(it.entry.event()?.tuple.clone()));
            (logged.as_ref() != Some(&key)).then_some((node, key, logged))
        });
        Some(unlike.collect()).filter(|_| self.wanted.is_empty())
    }

    /// Lists the nodes with unknown notes that could have sent something to a node which lacks one of
    /// some keys. Returns the gaps at nodes that are cut off from all such, which it has yet to list.
    fn doubt_listened_to(
        &mut self,
        roster: &Roster,
        fleet: &Fleet,
        model: &Model,
        lacking: &[Pattern],
    ) -> Vec<Gap> {
        let names = self.cluster.latest_program();
        let is_open = self.takes_from_anyone(model.slice());
        let severed = HashSet::from_iter(fleet.severed());
        let lacks =
            |&node: &NodeId| lacking.iter().any(|it| model.select(node, it).next().is_none());
        let listeners = |sender| fleet.listeners(names, sender).filter(lacks);
        let is_heard =
            |sender| is_open || listeners(sender).any(|it| !severed.contains(&(it, sender)));
        let notes = [&*fleet.own, &*fleet.shared];
        self.doubt_notes(roster, &notes, is_heard);
        let is_severed = |sender| !is_heard(sender) && listeners(sender).next().is_some();
        Prover::optional(self, |it| it.doubt_notes(roster, &notes, is_severed)).1
    }
}

impl<'n> Undo<'n> {
    /// None unless that gives the rules more to work with, or another value. The other changes are left
    /// to the trials.
    fn of(noted: &'n Noted, program: &Program, roster: &Roster) -> Option<Self> {
        let Note::Input { tuple, present, before } = &noted.what else { return None };
        match before {
            _ if roster.member(noted.node).is_none() => None,
            Some(before) => Some(Self::Give(noted.node, before)),
            _ => (*present && program.is_negated(tuple.table()))
                .then_some(Self::Take(noted.node, tuple)),
        }
    }

    /// For an input that had no value before.
    fn of_new(Noted { node, what, .. }: &'n Noted) -> Option<Self> {
        let Note::Input { tuple, present: true, before: None } = what else { return None };
        Some(Self::Take(*node, tuple))
    }

    /// For each link that has been reset, and each node that is excluded.
    fn of_links(fleet: &Fleet, roster: &Roster) -> impl Iterator<Item = Self> {
        let excluded = roster.members().map(|it| it.0).filter(|&it| !roster.is_active(it));
        fleet.severed().map(Self::Mend).chain(excluded.map(Self::Readmit))
    }

    fn node(self) -> NodeId {
        match self {
            Self::Give(node, _)
            | Self::Take(node, _)
            | Self::Mend((node, _))
            | Self::Readmit(node) => node,
        }
    }
}

impl Nominating<'_> {
    /// Runs trials that each try at the verdict comes to. They must read nothing but the model and the `undoings`.
    fn once(
        &mut self,
        name: &str,
        undoings: &[Undo],
        cluster: &Cluster,
        run: impl FnOnce(&mut Self) -> bool,
    ) -> bool {
        let Some(state) = self.model.fingerprint() else { return run(self) };
        let asked = (self.node, &self.asked, &self.links, self.work_left, &undoings);
        let rules = (cluster.roster().version, std::ptr::from_ref(self.program).addr());
        let key = Hash::of_value("nominees", &(name, state, rules, asked));
        let found = cluster.memo().get::<Nominated>(key).unwrap_or_else(|| {
            let is_done = run(self);
            let bytes = size_of_val(&self.links[..]) + 2 * size_of_val(&self.paths[..]);
            let found = (self.links.clone(), self.paths.clone(), self.work_left, is_done);
            cluster.memo().keep(key, found, bytes)
        });
        (self.links, self.paths, self.work_left, _) = Nominated::clone(&found);
        found.3
    }

    /// Nominates the way of each change that is a cure by itself, and of cures among the rest. None if
    /// that takes too long.
    fn try_all(&mut self, mut rest: Vec<Undo>) -> Option<()> {
        self.try_with(&[], &mut rest)?;
        for _ in 0..MAX_LONG_CURES {
            if rest.len() < 2 || !self.cures(&rest)? {
                return Some(());
            }
            let on_the_way: HashSet<_> = self.way()?.into_iter().flat_map(<[_; 2]>::from).collect();
            let mut cure = rest.clone();
            cure.retain(|it| it.node() == self.node || on_the_way.contains(&it.node()));
            let cure = if self.cures(&cure)? { cure } else { rest.clone() };
            let cure = self.pared(cure)?;
            self.cures(&cure)?;
            self.nominate_way(&cure)?;
            // Further cures may share what none can do without, such as the origin.
            let mut shared = Vec::new();
            for &undo in &cure {
                let others = rest.iter().copied().filter(|it| *it != undo).collect_vec();
                if self.cures(&others)? { rest = others } else { shared.push(undo) }
            }
            if shared == cure {
                return Some(());
            } else if shared.len() + 1 == cure.len() {
                self.try_with(&shared, &mut rest)?;
            }
        }
        None
    }

    /// Nominates each of the `rest` that is a cure with the `shared` ones, and takes it out.
    fn try_with<'n>(&mut self, shared: &[Undo<'n>], rest: &mut Vec<Undo<'n>>) -> Option<()> {
        self.cures(shared)?;
        self.model.settle(&mut self.work_left).ok()?;
        let base = std::mem::replace(&mut self.base, self.model.checkpoint());
        for undo in std::mem::take(rest) {
            match self.cures(&[undo])? {
                true => self.nominate_way(&[shared, &[undo]].concat())?,
                false => rest.push(undo),
            }
        }
        self.base = base;
        Some(())
    }

    fn pared<'n>(&mut self, mut cure: Vec<Undo<'n>>) -> Option<Vec<Undo<'n>>> {
        for spared in (0..cure.len()).rev() {
            let undo = cure.remove(spared);
            if !self.cures(&cure)? {
                cure.insert(spared, undo);
            }
        }
        Some(cure)
    }

    fn cures(&mut self, undoings: &[Undo]) -> Option<bool> {
        self.model.roll_back(self.base);
        for &undo in undoings {
            match undo {
                Undo::Give(node, tuple) => self.model.give(node, tuple),
                Undo::Take(node, tuple) => self.model.take(node, tuple),
                Undo::Mend((receiver, sender)) => self.model.set_session(receiver, sender, true),
                Undo::Readmit(node) => self.model.set_rules(node, Some(self.program)),
            }
        }
        // A search for a node that nothing reaches would go through the whole fleet.
        let is_reached = !self.asked.is_message() && self.asked.keys_only() != self.asked;
        let asked = is_reached.then_some(self.node);
        self.model.settle_as_far_as(asked, &mut self.work_left).ok()?;
        Some(self.model.select(self.node, &self.asked).next().is_some())
    }

    /// Many cures share the links up to their nearest change. If there is another, all nodes between the
    /// two may lack the tuple, and a path spares reading their peers.
    fn nominate_way(&mut self, cure: &[Undo]) -> Option<()> {
        let way = self.beliefs_under(self.node, &self.asked.clone())?;
        let is_changed = |node| cure.iter().any(|it| it.node() == node);
        let near = way.iter().position(|(node, _)| is_changed(*node)).unwrap_or(0);

        for (hop, (node, belief)) in way.into_iter().enumerate() {
            match self.program.pattern_by_path(node, &belief).filter(|_| hop >= near) {
                Some(path) => self.paths.push((node, path)),
                None => self.links.push((node, belief.peer())),
            }
        }
        Some(())
    }

    /// The links that the tuple has come over in the last trial. None if the work runs out.
    fn way(&mut self) -> Option<Vec<Link>> {
        let beliefs = self.beliefs_under(self.node, &self.asked.clone())?;
        Some(beliefs.iter().map(|(node, key)| (*node, key.peer())).collect())
    }

    /// The shortest way to each link between a node that lacks the key and one that has it, by the peers
    /// that inputs name. None if few nodes lack it.
    fn border(&mut self, fleet: &Fleet) -> Option<Vec<Link>> {
        self.model.roll_back(self.base);
        let keys = self.asked.keys_only();
        let has = |node| self.model.select(node, &keys).next().is_some();
        let (mut reached, mut border) = (HashMap::from_iter([(self.node, None)]), Vec::new());
        let mut queue = VecDeque::from_iter((!has(self.node)).then_some(self.node));
        while let Some(node) = queue.pop_front() {
            let unheard = fleet.listeners(self.program, node).filter(|&it| has(it));
            for peer in fleet.heard_by(self.program, node).chain(unheard) {
                if has(peer) {
                    border.push((node, peer));
                } else if let Entry::Vacant(entry) = reached.entry(peer) {
                    entry.insert(Some((node, peer)));
                    queue.push_back(peer);
                }
            }
        }
        let ways = border
            .into_iter()
            .flat_map(|link| std::iter::successors(Some(link), |it| reached[&it.0]));
        (reached.len() > SMALL_REGION).then(|| ways.collect())
    }

    /// The beliefs that a match rests on, the nearest first.
    fn beliefs_under(&mut self, node: NodeId, pattern: &Pattern) -> Option<Vec<(NodeId, Tuple)>> {
        let (mut links, tuples) = (Vec::new(), self.model.select(node, pattern).take(1));
        grounds(node, tuples.cloned(), |node, key| {
            let Some(keys) = self.program.pattern_of_key(key.key()) else { return Vec::new() };
            if let Some(peer) = keys.peer().filter(|_| !keys.is_outgoing()) {
                links.extend(self.model.get(node, key.key()).map(|it| (node, it.clone())));
                return vec![(peer, key.mirrored(node))];
            } else if let Some(belief) = self.model.belief_under(node, key) {
                return vec![(node, belief)];
            }
            let winner = self
                .model
                .candidates(node, &keys, &mut self.work_left)
                .into_iter()
                .flatten()
                .take(1);
            winner.flat_map(|it| it.support).map(|it| (node, it.key_only())).collect()
        });
        (self.work_left > 0).then_some(links)
    }
}
