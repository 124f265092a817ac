//! Which steps are checked together, and what a [cell](inquest_sealed::rule) acquits.
//!
//! Where many vertices are added at once, all those of one block share a cell. Where a large answer grows
//! slowly, a step shares one with the chain of steps that set it off. Both follow from the graph alone.
//! A step's own check also reads what lies beside it, so an answer with any doubt is made again without cells.
//! Most answers in a large fleet meet some liar, so a small one has none to begin with.

use foldhash::{HashMap, HashSet};
use inquest_lookups::{Finding, LogQuery, Step, Task};
use inquest_roster::{NodeId, Position};
use inquest_sealed::rule::{MAX_CELL_STEPS, Replayed};
use itertools::Itertools;

use crate::kernel::Compared;
use crate::prover::{Id, Prover, Trust, Vertex};
use crate::retry::Retry;

/// With this many new vertices, their steps are checked by blocks.
pub const MANY_VERTICES: usize = 256;
/// The cells of so many are more than a try can run itself.
const MANY_STEPS: usize = 2048;
const STEPS_PER_LACK: usize = 32;

#[derive(Default)]
pub struct Cells<'w> {
    steps: HashMap<(NodeId, Position), InCell<'w>>,
    /// For each cell, the vertices that it has acquitted.
    acquitted: Vec<Vec<usize>>,
    /// The nodes whose steps are all checked one by one.
    alone: HashSet<NodeId>,
    /// Whether a step was taken to pass although its cell lacked a finding. No answer is made of such a graph.
    pub has_guessed: bool,
}

#[derive(Clone, Copy)]
enum InCell<'w> {
    Clear {
        cell: usize,
        replayed: &'w Replayed,
    },
    /// Its cell lacks a finding, so this try is not the last.
    Pending,
    Doubted,
}

/// Of one cell's steps.
type States<'w> = Vec<(Position, InCell<'w>)>;

impl<'w> Cells<'w> {
    fn keep(&mut self, node: NodeId, states: States<'w>) {
        states
            .into_iter()
            .for_each(|(at, state)| _ = self.steps.entry((node, at)).or_insert(state));
    }
}

impl<'w> Prover<'w> {
    /// A blank graph that checks steps one by one, if cells have acquitted any beside a liar, a gap or a
    /// doubt. In a large answer, that is only at the nodes which have one.
    pub fn without_doubtful_cells(&self) -> Option<Self> {
        self.cells.acquitted.first()?;
        let node_at = |at: usize| self.vertices[at].id.node();
        let doubted = self.vertices.iter().positions(|it| it.trust != Trust::Verified);
        let doubted = doubted.chain(self.gaps.iter().filter_map(|gap| gap.under));
        let mut alone = HashSet::from_iter(doubted.map(node_at));
        alone.extend(self.faults.iter().map(|(fault, ..)| fault.node));
        alone.extend(self.known_liars(&self.owners()).iter().map(|lie| lie.fault().node));
        if !alone.is_empty() && self.vertices.len() < MANY_VERTICES {
            alone.extend(self.seal.rows().map(|row| row.head.signer));
        }
        let mut acquitted = self.cells.acquitted.iter().filter_map(|steps| steps.first());
        (!self.lacks_pages() && acquitted.any(|&at| alone.contains(&node_at(at)))).then(|| {
            let mut blank = self.blank();
            blank.cells.alone = alone;
            blank
        })
    }

    pub fn uses_cells_at(&self, node: NodeId) -> bool {
        self.verifier.uses_cells && !self.cells.alone.contains(&node)
    }

    /// If the vertices from `first` on are many, opens a cell for each block that has steps of theirs.
    pub(crate) fn open_blocks(&mut self, first: usize) {
        if self.vertices.len() - first < self.verifier.many_vertices {
            return;
        }
        let place = |at: usize| {
            let (&Id::Record(node, position), block) =
                (&self.vertices[at].id, self.vertices[at].block?)
            else {
                return None;
            };
            let is_new = !self.cells.steps.contains_key(&(node, position));
            is_new.then_some((node, block, position))
        };
        let places = (first..self.vertices.len()).filter_map(place).sorted_unstable().collect_vec();
        // A graph that is yet to grow would have other cells in the next try. But the last few effects of
        // very many alter only their own blocks.
        let few = if self.forward && places.len() >= MANY_STEPS {
            places.len() / STEPS_PER_LACK
        } else {
            0
        };
        if self.wanted.iter().filter(|(_, task)| task.adds_vertices()).nth(few).is_some() {
            return self
                .cells
                .steps
                .extend(places.iter().map(|it| ((it.0, it.2), InCell::Pending)));
        }
        let blocks = places.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1));
        let parts = blocks.flat_map(|block| {
            block.chunks(block.len().div_ceil(block.len().div_ceil(MAX_CELL_STEPS)))
        });
        let cell = |part: &[(NodeId, _, Position)]| {
            (part[0].0, LogQuery::Cell(part.iter().map(|it| it.2).collect()))
        };
        let (cells, wanted) = (parts.map(cell).collect_vec(), self.wanted.len());
        let is_new = |(node, cell): &&(NodeId, LogQuery)| {
            self.findings.get(*node, &Task::Query(cell.clone())).is_none()
        };
        if places.len() >= MANY_STEPS && cells.iter().filter(is_new).count() > cells.len() / 2 {
            self.findings.close();
        }
        self.cells.steps.reserve(places.len());
        let left = self.judge_cells(&cells, Cells::keep);
        self.screen_all(&left);
        if self.wanted.len() > wanted {
            self.retries.push(Retry::Cells(cells));
        }
    }

    /// The replays of the steps that some cells do not acquit.
    pub(crate) fn left_by_cells(
        &mut self,
        cells: &[(NodeId, LogQuery)],
    ) -> Vec<(NodeId, LogQuery)> {
        self.judge_cells(cells, |_, _, _| {})
    }

    /// The same, with `keep` taking the state of each step.
    fn judge_cells(
        &mut self,
        cells: &[(NodeId, LogQuery)],
        keep: impl Fn(&mut Cells<'w>, NodeId, States<'w>),
    ) -> Vec<(NodeId, LogQuery)> {
        self.screen_all(cells);
        let mut replays = Vec::new();
        for (node, cell) in cells {
            let states = self.judge_cell(*node, cell);
            let doubted = states.iter().filter(|it| matches!(it.1, InCell::Doubted));
            replays.extend(doubted.map(|&(position, _)| (*node, LogQuery::Replay { position })));
            keep(&mut self.cells, *node, states);
        }
        replays
    }

    /// The trust due to a step, unless it has to be checked by itself.
    pub(crate) fn verify_in_cell(&mut self, at: usize, step: &'w Step) -> Option<Trust> {
        let Vertex { id: Id::Record(node, position), block: Some(_), .. } = self.vertices[at]
        else {
            return None;
        };
        let place = (node, position);
        if !self.cells.steps.contains_key(&place) {
            let chain = step.cell().filter(|_| self.vertices.len() >= self.verifier.chains_from)?;
            let wanted = self.wanted.len();
            let states = self.judge_cell(node, &chain);
            // Its steps are taken to pass, so no search need stop for it.
            if states.iter().all(|it| matches!(it.1, InCell::Pending)) {
                self.put_aside.extend(self.wanted.drain(wanted..));
            }
            self.cells.keep(node, states);
        }
        match *self.cells.steps.get(&place)? {
            InCell::Clear { cell, replayed } => {
                self.cells.acquitted[cell].push(at);
                self.vertices[at].runner_up = replayed.runner_up.as_deref();
                Some(self.in_full(|it| it.verify_conditions(place.0, replayed, Some(at))))
            }
            // It will mostly pass, and what lies behind it can then be asked for in the same wave.
            InCell::Pending => {
                self.cells.has_guessed = true;
                Some(Trust::Verified)
            }
            InCell::Doubted => None,
        }
    }

    /// Checks the steps of some cells by themselves after all.
    pub(crate) fn reopen_cells(&mut self, cells: &[usize]) {
        self.compared.retain(|it| it.cell.is_none_or(|cell| cells.binary_search(&cell).is_err()));
        for state in self.cells.steps.values_mut() {
            if matches!(state, InCell::Clear { cell, .. } if cells.binary_search(cell).is_ok()) {
                *state = InCell::Doubted;
            }
        }
        for &cell in cells {
            for at in std::mem::take(&mut self.cells.acquitted[cell]) {
                self.check_alone(at);
            }
        }
    }

    /// A cell that cannot be read leaves no gap, since its steps are then checked one by one.
    fn judge_cell(&mut self, node: NodeId, query: &LogQuery) -> States<'w> {
        let LogQuery::Cell(positions) = query else { return Vec::new() };
        let all = |state| positions.iter().map(|&at| (at, state)).collect_vec();
        let mut states = all(InCell::Doubted);
        match self.find(node, &Task::Query(query.clone())) {
            None => return all(InCell::Pending),
            Some(Ok(Finding::Replay(replay))) => match self.screened(node, query, replay) {
                Some(screened) if screened.lacked.is_some() => return all(InCell::Pending),
                Some(screened) => {
                    let cell = self.cells.acquitted.len();
                    self.cells.acquitted.push(Vec::new());
                    let accounts = screened.accounts.iter().positions(Option::is_none);
                    let strangers = screened.strangers.iter().positions(|&passed| !passed);
                    let is_clear = replay.clear_steps(accounts, strangers);
                    for (replayed, _) in replay.steps.iter().zip(is_clear).filter(|it| it.1) {
                        if let Ok(at) = positions.binary_search(&replayed.position) {
                            states[at].1 = InCell::Clear { cell, replayed };
                        }
                    }
                    let accounts = replay.beliefs.iter().zip(&screened.accounts);
                    self.compared.extend(accounts.filter_map(|(beliefs, &passed)| {
                        Some(Compared { beliefs, waiting: passed?, under: None, cell: Some(cell) })
                    }));
                }
                None => {}
            },
            Some(_) => {}
        }
        states
    }
}
