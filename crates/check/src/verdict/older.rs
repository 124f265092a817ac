//! The check of an answer that an earlier checker saved.
//!
//! Searches change from one release to the next, and the rule does not. So today's search runs on the old
//! proof's pages. What the file shows beyond that is added to the graph, and checked like any vertex.

use foldhash::{HashMap, HashSet};
use indexmap::IndexSet;
use inquest_roster::NodeId;

use super::graph::{Body, Graph, Id, Trust};
use crate::answer::{self, Kind};
use crate::saved::LACKS_PAGES;
use crate::{Cluster, LogQuery, Task};

/// The vertices of a saved answer. Nothing here is trusted.
#[derive(Debug, Default)]
pub(crate) struct Drawing {
    vertices: IndexSet<Id>,
    /// As the file spells them, also those that do not parse.
    ids: HashSet<String>,
    /// Each effect with a cause, by their places.
    edges: Vec<(usize, usize)>,
}

#[derive(Default)]
pub(super) struct Older {
    is_searching: bool,
    /// The vertices that only today's search shows, and that the proof lacks pages for.
    unchecked: HashSet<usize>,
}

impl Drawing {
    pub fn of(vertices: &[answer::Vertex], cluster: &Cluster) -> Self {
        let ids = vertices.iter().map(|it| it.id.clone()).collect();
        let mut drawing = Self { ids, ..Self::default() };
        let mut add = |it| Some(drawing.vertices.insert_full(id_of(it, cluster)?).0);
        let places: HashMap<_, _> =
            vertices.iter().filter_map(|it| Some((&it.id, add(it)?))).collect();
        let edges =
            vertices.iter().flat_map(|it| it.causes.iter().map(move |cause| (&it.id, cause)));
        drawing.edges =
            edges.filter_map(|it| Some((*places.get(it.0)?, *places.get(it.1)?))).collect();
        drawing
    }
}

impl Graph<'_> {
    /// Runs a search for causes, waits or effects beyond those that the records cite.
    pub fn searching<T>(&mut self, search: impl FnOnce(&mut Self) -> T) {
        self.older.is_searching = true;
        search(self);
        self.older.is_searching = false;
    }

    /// Whether an older proof may lack the pages to verify a vertex that only today's search shows. A lookup
    /// that steers the search is never excused here: a saver could withhold it, and so pick the causes.
    pub fn skips(&mut self, node: NodeId, task: &Task, under: Option<usize>) -> bool {
        let drawing = self.cluster.drawing().filter(|_| self.older.is_searching);
        let Some((drawing, at)) = drawing.zip(under) else { return false };
        let skips = task.query().is_some_and(only_verifies)
            && !drawing.ids.contains(&self.id(&self.vertices[at].id))
            && self.is_left_out_of_proof(node);
        self.older.unchecked.extend(skips.then_some(at));
        skips
    }

    /// Whether a page of a log is missing only because an earlier checker did not read it.
    pub fn is_left_out_of_proof(&self, node: NodeId) -> bool {
        self.logs.get(&node).and_then(|log| log.unheard()) == Some(LACKS_PAGES)
            && self.cluster.may_lack_pages(crate::CHECKER)
    }

    /// Whether a vertex is unverified only because of that. A search passes through it, but it links nothing.
    pub fn is_beyond_the_proof(&self, at: usize) -> bool {
        self.older.unchecked.contains(&at) && !matches!(*self.vertices[at].trust, Trust::Faulty(_))
    }

    /// Adds the file's other vertices, and those of its other edges that the logs and rules bear out.
    pub fn add_drawing(&mut self) -> Option<()> {
        let drawing = self.cluster.drawing().filter(|_| self.wanted.is_empty())?;
        let first = self.vertices.len();
        let mut edges = Vec::new();
        for &(effect, cause) in &drawing.edges {
            let (near, far) = if self.forward { (cause, effect) } else { (effect, cause) };
            let Some(near) = self.index_of(drawing.vertices.get_index(near)?) else { continue };
            edges.extend(self.drawn(drawing, far, near).map(|far| (near, far)));
        }
        self.expand_from(first);
        for (near, far) in edges {
            let (effect, cause) = if self.forward { (far, near) } else { (near, far) };
            if !self.vertices[near].next.contains(&far) && self.is_borne_out(effect, cause) {
                self.vertices[near].next.push(far);
            }
        }
        Some(())
    }

    /// Which changes are effects is for the search to say, so `effects` takes none from the file.
    fn drawn(&mut self, drawing: &Drawing, place: usize, under: usize) -> Option<usize> {
        let id = drawing.vertices.get_index(place)?;
        match *id {
            _ if self.has(id) || self.forward => self.index_of(id),
            Id::Record(node, position) => self.record(node, position, Some(under)),
            Id::Absent(node, ref keys) => self.drawn_absence(node, keys, under),
            _ => None,
        }
    }

    /// A record's causes are those that it cites. An absence may also rest on that of its own key.
    fn is_borne_out(&self, effect: usize, cause: usize) -> bool {
        match (&self.vertices[effect].body, &self.vertices[cause].id) {
            (Body::Step(step), &Id::Record(node, position)) => {
                node == self.vertices[effect].id.node() && step.causes().contains(&position)
            }
            (Body::Absence, Id::Absent(holder, lacked)) => {
                matches!(&self.vertices[effect].id, Id::Absent(node, keys)
                    if holder == node && **lacked == keys.keys_only())
            }
            _ => false,
        }
    }
}

fn only_verifies(query: &LogQuery) -> bool {
    query.only_confirms() || matches!(query, LogQuery::Replay { .. } | LogQuery::Interval(_))
}

fn id_of(vertex: &answer::Vertex, cluster: &Cluster) -> Option<Id> {
    let (roster, names) = (cluster.roster(), cluster.latest_program());
    let node = roster.find(&vertex.node).ok()?;
    if vertex.kind == Kind::Absent {
        let pattern = Box::new(names.parse_pattern(&vertex.tuple, roster).ok()?);
        return Some((if vertex.withdrawal { Id::Still } else { Id::Absent })(node, pattern));
    }
    let place = vertex.id.rsplit_once('@')?.1;
    Some(match place.split_once('>') {
        None => Id::Record(node, place.parse().ok()?),
        Some((position, "")) => Id::InFlight(node, position.parse().ok()?),
        Some((position, to)) => Id::Unlogged(node, position.parse().ok()?, roster.find(to).ok()?),
    })
}
