//! The least that would have to be different for a tuple to appear, or to go.
//!
//! A goal is met by any one of its ways, and a way by all of its goals and leaves. So the cheapest
//! cure is a shortest path in a hypergraph, and Knuth's form of Dijkstra's search finds it. Ways that
//! lead in a circle, as between neighbours that both lack a route, meet nothing.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use foldhash::{HashMap, HashSet};
use inquest_sealed::answer::Outcome;

use super::Reason;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Goal {
    /// An absent tuple appears, or a standing one goes.
    Vertex(usize),
    /// A match wins the selection with this number.
    Selection(usize),
}

#[derive(Clone, Debug)]
pub(super) struct Way {
    pub goal: Goal,
    /// Each with the outcome that its causes stand for, if that is not their own.
    pub needs: Vec<(Goal, Option<Outcome>)>,
    /// The vertices that would have to be otherwise.
    pub leaves: Vec<(Reason, usize)>,
    pub cost: Cost,
}

/// What a cure takes. One of any kind outweighs all of the later kinds.
#[derive(Clone, Copy, Debug)]
pub(super) enum CureCost {
    /// An input that was never there, which any node could be given.
    Invention,
    /// Something behind a gap or a fault.
    Unknown,
    /// A condition that no known value passes.
    Condition,
    /// A change that may well not help.
    Doubtful,
    /// A link to a node that cannot say whether it has the thing.
    Unheard,
    Change,
    /// The change brings back the thing itself, and does not just clear its way.
    Source,
    /// The change is to a rival.
    Aside,
    /// What comes by itself, given time.
    Wait,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cost([u32; CureCost::Wait as usize + 1]);

/// A leaf, with the outcome that it stands for if that is not its own.
pub(super) type Leaf = (Reason, Option<Outcome>, usize);

/// All cures of one cost.
pub(super) struct Cures<'a> {
    pub cost: Cost,
    /// Nearest to the question first.
    pub leaves: Vec<Leaf>,
    /// The ways of one of them, each after those that it needs.
    pub one: Vec<&'a Way>,
    /// Its leaves. The cost counts a leaf once for each thing that it stops.
    pub leaves_of_one: Vec<Leaf>,
}

pub(super) struct Search<'a> {
    ways: &'a [Way],
    to: HashMap<Goal, Vec<usize>>,
    needing: HashMap<Goal, Vec<usize>>,
}

/// How far a search got.
struct Met<'a> {
    /// For each way, its cost and how many of its needs have no cure.
    costs: Vec<Cost>,
    unmet: Vec<usize>,
    /// The cheapest way to each goal, and those ways from the cheapest on.
    best: HashMap<Goal, usize>,
    met: Vec<&'a Way>,
}

impl Goal {
    pub fn vertex(self) -> Option<usize> {
        match self {
            Self::Vertex(at) => Some(at),
            Self::Selection(_) => None,
        }
    }
}

impl Way {
    pub fn to(at: usize) -> Self {
        Self {
            goal: Goal::Vertex(at),
            needs: Vec::new(),
            leaves: Vec::new(),
            cost: Cost::default(),
        }
    }

    pub fn at_a_cost(mut self, toll: CureCost) -> Self {
        self.cost.add(toll);
        self
    }
}

impl Cost {
    pub fn add(&mut self, toll: CureCost) {
        self.0[toll as usize] = self.of(toll).saturating_add(1);
    }

    pub fn waive(&mut self, toll: CureCost) {
        self.0[toll as usize] = 0;
    }

    pub fn of(&self, toll: CureCost) -> u32 {
        self.0[toll as usize]
    }

    /// The kinds that outweigh one.
    pub fn above(&self, toll: CureCost) -> &[u32] {
        &self.0[..toll as usize]
    }

    fn plus(self, other: &Self) -> Self {
        Self(std::array::from_fn(|kind| self.0[kind].saturating_add(other.0[kind])))
    }
}

impl<'a> Search<'a> {
    /// The cost of each way includes that of its leaves.
    pub fn new(ways: &'a [Way]) -> Self {
        let mut search = Self { ways, to: HashMap::default(), needing: HashMap::default() };
        for (index, way) in ways.iter().enumerate() {
            search.to.entry(way.goal).or_default().push(index);
            for (goal, _) in &way.needs {
                search.needing.entry(*goal).or_default().push(index);
            }
        }
        search
    }

    /// The goals that have a cure.
    pub fn curable(&self) -> HashSet<Goal> {
        self.meet(&HashSet::default()).best.into_keys().collect()
    }

    /// The same, each after those that its cheapest cure needs.
    pub fn in_turn(&self) -> impl Iterator<Item = Goal> {
        self.meet(&HashSet::default()).met.into_iter().map(|way| way.goal)
    }

    /// The goals and leaves that `root` leads to, through goals that pass a test.
    pub fn under(&self, root: Goal, passes: impl Fn(Goal) -> bool) -> HashSet<usize> {
        let (mut queue, mut seen) = (vec![root], HashSet::from_iter([root]));
        let mut found = HashSet::default();
        while let Some(goal) = queue.pop() {
            found.extend(goal.vertex());
            for way in self.to.get(&goal).into_iter().flatten().map(|&way| &self.ways[way]) {
                found.extend(way.leaves.iter().map(|&(_, at)| at));
                let needs = way.needs.iter().map(|&(goal, _)| goal);
                queue.extend(needs.filter(|&goal| seen.insert(goal) && passes(goal)));
            }
        }
        found
    }

    /// Whether every way to a goal takes one that is shut. One that leads in a circle does not.
    pub fn is_shut_by(&self, root: Goal, is_shut: impl Fn(&Way) -> bool) -> bool {
        let is_shut =
            |way: &Way| is_shut(way) || way.needs.iter().any(|it| !self.to.contains_key(&it.0));
        let mut queue =
            Vec::from_iter((0..self.ways.len()).filter(|&way| is_shut(&self.ways[way])));
        let (mut shut, mut open) = (HashSet::from_iter(queue.clone()), HashMap::default());
        while let Some(goal) = queue.pop().map(|way| self.ways[way].goal) {
            let left = open.entry(goal).or_insert(self.to[&goal].len());
            *left -= 1;
            let above = self.needing.get(&goal).filter(|_| *left == 0).into_iter().flatten();
            queue.extend(above.filter(|&&way| shut.insert(way)));
        }
        open.get(&root) == Some(&0)
    }

    fn meet(&self, spent: &HashSet<usize>) -> Met<'a> {
        let is_open = |way: &Way| way.leaves.iter().all(|(_, at)| !spent.contains(at));
        let mut costs: Vec<_> = self.ways.iter().map(|way| way.cost).collect();
        let mut unmet: Vec<_> =
            self.ways.iter().map(|way| way.needs.len() + usize::from(!is_open(way))).collect();
        let ready = (0..costs.len()).filter(|&way| unmet[way] == 0);
        let mut queue: BinaryHeap<_> = ready.map(|way| Reverse((costs[way], way))).collect();
        let (mut best, mut met) = (HashMap::default(), Vec::new());
        while let Some(Reverse((cost, way))) = queue.pop() {
            let goal = self.ways[way].goal;
            if *best.entry(goal).or_insert(way) != way {
                continue;
            }
            met.push(&self.ways[way]);
            for &above in self.needing.get(&goal).into_iter().flatten() {
                costs[above] = costs[above].plus(&cost);
                unmet[above] -= 1;
                queue.extend((unmet[above] == 0).then_some(Reverse((costs[above], above))));
            }
        }
        Met { costs, unmet, best, met }
    }

    /// The cheapest cures that leave the `spent` vertices as they are.
    pub fn cheapest(&self, root: Goal, spent: &HashSet<usize>) -> Option<Cures<'a>> {
        let Met { costs, unmet, best, met } = self.meet(spent);
        let cost = costs[*best.get(&root)?];
        let is_best = |way: usize| best[&self.ways[way].goal] == way;
        let is_as_good =
            |way: usize| unmet[way] == 0 && costs[way] == costs[best[&self.ways[way].goal]];
        let (mut needed, mut one) = (HashSet::from_iter([root]), Vec::new());
        for way in met.into_iter().rev() {
            if needed.contains(&way.goal) {
                needed.extend(way.needs.iter().map(|&(goal, _)| goal));
                one.push(way);
            }
        }
        one.reverse();
        let (leaves, leaves_of_one) = (self.leaves(root, is_as_good), self.leaves(root, is_best));
        Some(Cures { cost, leaves, one, leaves_of_one })
    }

    /// The leaves of those that would be cheapest if one kind of toll were not taken.
    pub fn leaves_but_for(&self, toll: CureCost, root: Goal, spent: &HashSet<usize>) -> Vec<Leaf> {
        let mut ways = self.ways.to_vec();
        ways.iter_mut().for_each(|way| way.cost.waive(toll));
        Search::new(&ways).cheapest(root, spent).map(|it| it.leaves).unwrap_or_default()
    }

    fn leaves(&self, root: Goal, is_taken: impl Fn(usize) -> bool) -> Vec<Leaf> {
        let (mut queue, mut seen) = (VecDeque::from([(root, None)]), HashSet::from_iter([root]));
        let (mut leaves, mut listed) = (Vec::new(), HashSet::default());
        while let Some((goal, outcome)) = queue.pop_front() {
            for way in self.to[&goal].iter().filter(|&&way| is_taken(way)).map(|&it| &self.ways[it])
            {
                let new = way.leaves.iter().filter(|(_, at)| listed.insert(*at));
                leaves.extend(new.map(|&(reason, at)| (reason, outcome, at)));
                let needs = way.needs.iter().filter(|(goal, _)| seen.insert(*goal));
                queue.extend(needs.map(|&(goal, own)| (goal, outcome.or(own))));
            }
        }
        leaves
    }
}
