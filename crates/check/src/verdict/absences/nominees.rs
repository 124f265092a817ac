//! Which spare messages of a why-not lead to a cause, going by the fleet's notes.
//!
//! Each change that may keep the tuple away is undone in a model. If the tuple comes of that, the links
//! that it came over are nominated. Nothing here is verified: the search follows those links through
//! the logs, and names only what it finds there.

use foldhash::HashSet;
use inquest_roster::{NodeId, Position, Roster};
use inquest_rules::{Checkpoint, Model, Pattern, Program, Tuple, Type, Value};
use itertools::Itertools;

use super::fleet::{Fleet, grounds};
use crate::notes::{FleetNotes, Note, Noted};
use crate::verdict::graph::Graph;

/// With more cures of several changes than this, all messages are followed.
const MAX_LONG_CURES: usize = 64;

/// A receiver and a sender.
pub(super) type Link = (NodeId, NodeId);

pub(super) enum Nominees {
    Links(Vec<Link>),
    /// No node has had an input that the tuple could come from.
    NoSource,
    /// The logs have something else than the inputs give, so the model is no guide.
    All,
}

/// What the search has found so far.
pub(super) struct Found {
    /// The changes that it has shown to be cures by themselves.
    pub cures: HashSet<(NodeId, Position)>,
    /// Whether its best cure is the link to a node that cannot say.
    pub is_unheard: bool,
    /// The messages that it has set aside, and the keys that lack them.
    pub spare: Vec<(NodeId, Pattern)>,
    pub lacking: Vec<Pattern>,
}

/// How a change is undone.
#[derive(Clone, Copy, PartialEq)]
enum Undo<'n> {
    Give(NodeId, &'n Tuple),
    Take(NodeId, &'n Tuple),
    Mend(Link),
    Readmit(NodeId),
}

struct Nominating<'w> {
    model: Model<'w>,
    base: Checkpoint,
    program: &'w Program,
    node: NodeId,
    asked: Pattern,
    work_left: u64,
    links: Vec<Link>,
}

impl<'w> Graph<'w> {
    /// Also how many of the last gaps are at nodes that are cut off, and so can only add links. None
    /// while a finding is wanted.
    pub(super) fn nominees(&mut self, root: usize, found: &Found) -> Option<(Nominees, usize)> {
        let (node, asked) = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let Some(roster) = self.large_fleet(node, &asked) else { return Some((Nominees::All, 0)) };
        let (slice, program) = (self.slice(&asked), &**self.cluster.program(roster.version)?);
        let (own, shared) = self.own_and_shared(&slice);
        let notes = self.noted(own)?;
        let is_new = |it: &&Noted| !found.cures.contains(&(it.node, it.position));
        if let Some(sources) = self.sources_in(&notes, program, &shared)
            && !sources.iter().any(is_new)
        {
            self.doubt_notes(roster, &[&notes], |_| true);
            let nominees =
                if sources.is_empty() { Nominees::NoSource } else { Nominees::Links(vec![]) };
            return Some((nominees, 0));
        }
        let mut model = Model::new(slice, self.cluster.roster().nodes.len());
        let fleet = self.load_fleet(roster, &mut model)?;
        let mut work_left = self.verifier.max_tried as u64;
        let stands = |model: &Model, node, keys| model.select(node, keys).next().is_some();
        if model.settle(&mut work_left).is_err()
            || stands(&model, node, &asked)
            || found.spare.iter().any(|(node, belief)| stands(&model, *node, belief))
        {
            return Some((Nominees::All, 0));
        }
        let cut_off = self.doubt_listened_to(roster, &fleet, &model, &found.lacking);
        let undoings = fleet.notes().filter(is_new).filter_map(|it| Undo::of(it, program, roster));
        // The answer is partial, and each further link from such a node would only add a lead.
        let is_silent = |sender| {
            found.is_unheard && fleet.unknown().any(|it| it.0 == sender && roster.is_active(sender))
        };
        let severed = fleet.severed().filter(|&(_, sender)| !is_silent(sender));
        let excluded = roster.members().map(|it| it.0).filter(|&it| !roster.is_active(it));
        let undoings = undoings.chain(severed.map(Undo::Mend)).chain(excluded.map(Undo::Readmit));
        let (base, links) = (model.checkpoint(), Vec::new());
        let mut trials = Nominating { model, base, program, node, asked, work_left, links };
        let is_done = trials.try_all(undoings.collect()).is_some();
        self.spend(node, self.verifier.max_tried - trials.work_left as usize);
        Some((if is_done { Nominees::Links(trials.links) } else { Nominees::All }, cut_off))
    }

    /// The notes of the inputs that the asked tuple could get its prefix or text from, since no rule can
    /// make one up. None if it has none, or if they may be among the `shared` inputs.
    fn sources_in<'n>(
        &self,
        notes: &'n FleetNotes,
        program: &Program,
        shared: &[Pattern],
    ) -> Option<Vec<&'n Noted>> {
        let is_thing = |it: &Value| {
            let columns = shared.iter().filter_map(|it| program.table(it.table()));
            matches!(it.ty(), Type::Prefix | Type::Text)
                && !program.constants(it.ty()).contains(it)
                && columns.flat_map(|it| &it.columns).all(|column| column.ty != it.ty())
        };
        self.subject().into_iter().find(is_thing)?;
        let is_source = |it: &&Noted| matches!(&it.what, Note::Input { tuple, .. } if program.is_joined(tuple.table()));
        Some(notes.earlier.iter().filter(is_source).collect())
    }

    /// Lists the nodes with unknown notes that could have sent something to a node which lacks one of
    /// some keys. Returns how many of those gaps are at nodes that are cut off from all such.
    fn doubt_listened_to(
        &mut self,
        roster: &Roster,
        fleet: &Fleet,
        model: &Model,
        lacking: &[Pattern],
    ) -> usize {
        let names = self.cluster.latest_program();
        let is_open =
            model.slice().messages().iter().any(|it| names.is_taken_from_anyone(it.table()));
        let listeners = std::cell::LazyCell::new(|| fleet.listeners(names));
        let severed = HashSet::from_iter(fleet.severed());
        let lacks =
            |&&node: &&NodeId| lacking.iter().any(|it| model.select(node, it).next().is_none());
        let listeners = |sender| listeners.get(&sender).into_iter().flatten().filter(lacks);
        let is_heard =
            |sender| is_open || listeners(sender).any(|&it| !severed.contains(&(it, sender)));
        let notes = [&*fleet.own, &*fleet.shared];
        self.doubt_notes(roster, &notes, is_heard);
        let gaps = self.gaps.len();
        self.doubt_notes(roster, &notes, |sender| {
            !is_heard(sender) && listeners(sender).next().is_some()
        });
        self.gaps.len() - gaps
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
    /// Nominates the way of each change that is a cure by itself, and of cures among the rest. None if
    /// that takes too long.
    fn try_all(&mut self, undoings: Vec<Undo>) -> Option<()> {
        let mut rest = Vec::new();
        for undo in undoings {
            match self.cures(&[undo])? {
                true => self.nominate_way()?,
                false => rest.push(undo),
            }
        }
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
            self.nominate_way()?;
            // Further cures may share what none can do without, such as the origin.
            let left = rest.len();
            for undo in cure {
                let others = rest.iter().copied().filter(|it| *it != undo).collect_vec();
                if self.cures(&others)? {
                    rest = others;
                }
            }
            if rest.len() == left {
                return Some(());
            }
        }
        None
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
        self.model.settle(&mut self.work_left).ok()?;
        Some(self.model.select(self.node, &self.asked).next().is_some())
    }

    fn nominate_way(&mut self) -> Option<()> {
        self.way().map(|way| self.links.extend(way))
    }

    /// The links that the tuple has come over in the last trial. None if the work runs out.
    fn way(&mut self) -> Option<Vec<Link>> {
        let (mut links, tuples) = (Vec::new(), self.model.select(self.node, &self.asked).take(1));
        grounds(self.node, tuples.cloned(), |node, key| {
            let Some(keys) = self.program.pattern_of_key(key.key()) else { return Vec::new() };
            if let Some(peer) = keys.peer().filter(|_| !keys.is_outgoing()) {
                links.push((node, peer));
                return vec![(peer, key.mirrored(node))];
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
