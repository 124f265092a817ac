//! Whether an answer is right, by what the lab knows and the asker does not.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use inquest_check::answer::{Answer, Burst, Kind, Outcome, Status, Vertex};
use inquest_check::{FaultKind, Question, Row, Subject};
use inquest_roster::{COPIES, NodeId, Rosters, Time};
use inquest_rules::Pattern;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::sighting::Sighting;
use crate::cluster::{Lab, node_id};
use crate::lies;
use crate::orders::Usage;

pub const CUT_OFF_AND_RUNNING: &str = "is listed as cut off, and was running";

/// Lies that leave the liar's messages as a correct node's, and its log with its witnesses.
const LIES_TO_ASKERS: [lies::Kind; 8] = {
    use lies::Kind::*;
    [RewriteLog, EraseLog, FalseAccusation, BadWitness, BadNotary, Stonewall, Drip, Flood]
};

/// A question, and what must be in its answer.
#[derive(Clone, Debug)]
pub struct Case {
    pub question: Question,
    pub expected: Expected,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expected {
    /// The kind of incident. An answer about one is never excused for being about something else.
    pub incident: Option<String>,
    /// One of these is a verified root cause.
    pub any_root_cause: Vec<Mark>,
    /// Each of these is a root cause or a lead. No liar or outage excuses its lack.
    #[serde(skip)]
    pub every_cause: Vec<Mark>,
    /// All of these are verified vertices.
    pub vertices: Vec<Mark>,
    pub root_tuple: Option<String>,
    pub outcome: Option<Outcome>,
    /// The nodes through which the oracle says that the cause travels.
    pub carriers: Vec<NodeId>,
    /// The nodes that hear of the cause through correct logs alone. Behind a false step of one of
    /// these, the cause must be shown as a lead.
    pub reached: Arc<Vec<NodeId>>,
    /// The planted prefix or job. Inputs about it are exactly `given`, at correct nodes.
    pub topic: Option<String>,
    pub given: Arc<HashSet<Mark>>,
    /// What the node held before and after. It is kept with a wrong answer, and judges nothing.
    #[serde(skip)]
    pub sightings: Vec<Sighting>,
}

/// A vertex, by its node, kind and tuple. Of a tuple that disappears, only the first column.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub node: String,
    pub kind: Kind,
    pub tuple: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Verified,
    /// The trail ends at a real liar or a real outage, and the cause is shown as a lead.
    Lead,
    /// The same, with no lead to the cause.
    Stopped,
    /// A sound answer about something else, because a liar kept the cause from getting there.
    Diverted,
    Wrong(String),
}

/// Breaches of the promises, in the order of [`ZEROS`](super::figures::ZEROS).
pub type Breaches = [u64; 4];

/// Who lies, and who is down.
#[derive(Clone)]
pub struct Truth {
    rosters: Rosters,
    nodes: HashMap<String, (NodeId, Condition)>,
    /// The ids of records that liars are known to have falsified.
    pub forged: HashSet<String>,
    /// The liars that keep their links from working, with how they do it.
    link_breakers: Vec<(NodeId, lies::Kind)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    Correct,
    LiesToAskers,
    LiesToPeers,
    DownSince(Time),
}

impl Truth {
    pub fn new(lab: &Lab, usage: &[Option<Usage>]) -> Self {
        // A liar of the plan may not have begun yet.
        let lies = |node: NodeId| {
            let told = usage[node.index()].iter().flat_map(|it| &it.lies);
            told.chain(lab.plan.liars.get(&node.index())).copied()
        };
        let condition = |node: NodeId| {
            match (&usage[node.index()], lies(node).next()) {
                (None, Some(_)) => return Condition::LiesToPeers,
                (None, None) => return Condition::DownSince(Time::default()),
                (Some(_), _) => {}
            }
            match lies(node).map(|kind| LIES_TO_ASKERS.contains(&kind)).min() {
                None => Condition::Correct,
                Some(true) => Condition::LiesToAskers,
                Some(false) => Condition::LiesToPeers,
            }
        };
        let nodes = lab.nodes().into_iter().map(|node| (lab.name(node), (node, condition(node))));
        let told =
            lab.nodes().into_iter().flat_map(|node| lies(node).map(move |kind| (node, kind)));
        let breaks = [lies::Kind::WithholdAcks, lies::Kind::Random];
        let link_breakers = told.filter(|(_, kind)| breaks.contains(kind)).collect();
        let (rosters, forged) = (lab.rosters.clone(), HashSet::new());
        Self { rosters, nodes: nodes.collect(), forged, link_breakers }
    }

    /// The nodes that are up and do not lie, ascending.
    pub fn correct(&self) -> Vec<NodeId> {
        self.those(|condition| condition == Condition::Correct)
    }

    /// The nodes that will carry a planted cause faithfully, ascending.
    pub fn carriers(&self) -> Vec<NodeId> {
        self.those(|condition| matches!(condition, Condition::Correct | Condition::LiesToAskers))
    }

    pub fn down(&self) -> Vec<NodeId> {
        self.those(|condition| matches!(condition, Condition::DownSince(_)))
    }

    /// Whether a liar stalls its links, and so keeps withdrawn routes alive until they expire.
    pub fn links_stall(&self) -> bool {
        self.link_breakers.iter().any(|&(_, kind)| kind == lies::Kind::WithholdAcks)
    }

    pub fn breaks_links(&self, node: NodeId) -> bool {
        self.link_breakers.iter().any(|&(liar, _)| liar == node)
    }

    /// The node of that name, if it misleads its peers.
    pub fn misleader(&self, name: &str) -> Option<NodeId> {
        self.nodes.get(name).filter(|(_, is)| *is == Condition::LiesToPeers).map(|&(node, _)| node)
    }

    /// A line for each node that lies or is down.
    pub fn troubles(&self) -> String {
        let names = self.those(|it| it != Condition::Correct).into_iter();
        let names = names.map(|node| self.rosters.latest().name(node));
        names.map(|name| format!("{name} {:?}\n", self.nodes[&name].1)).collect()
    }

    pub fn liar_count(&self) -> usize {
        self.nodes.keys().filter(|name| self.lies(name)).count()
    }

    pub fn goes_down(&mut self, nodes: &[NodeId], time: Time) {
        for (node, condition) in self.nodes.values_mut() {
            let was_down = *condition == Condition::DownSince(Time::default());
            if nodes.contains(node) && (*condition == Condition::Correct || was_down) {
                *condition = Condition::DownSince(time);
            }
        }
    }

    pub fn judge(&self, case: &Case, answer: &Answer) -> (Verdict, Breaches) {
        let (verdict, expected) = (self.verdict(case, answer), &case.expected);
        let planted = answer.vertices.iter().filter(|vertex| {
            matches!(vertex.kind, Kind::Input | Kind::Retract)
                && expected.topic.as_ref().is_some_and(|topic| vertex.tuple.contains(topic))
        });
        let fabricated = planted
            .filter(|vertex| vertex.status == Status::Verified && !self.lies(&vertex.node))
            .filter(|vertex| !expected.given.contains(&Mark::of(vertex)))
            .count();
        let verified = answer.vertices.iter().filter(|vertex| vertex.status == Status::Verified);
        let fabricated = fabricated + verified.filter(|v| self.forged.contains(&v.id)).count();
        let called_liars = answer.faults.iter().filter(|fault| fault.kind == FaultKind::Lied);
        let framed = called_liars.filter(|fault| !self.lies(&fault.node)).count();
        let mut faulty = answer.vertices.iter().filter(|vertex| vertex.status == Status::Faulty);
        let is_named = |node: &str| answer.faults.iter().any(|fault| fault.node == node);
        let shows_forgery = answer.vertices.iter().any(|vertex| self.forged.contains(&vertex.id));
        let unnamed = usize::from(
            faulty.any(|vertex| !is_named(&vertex.node))
                || (shows_forgery && answer.complete && !answer.names_a_liar()),
        );
        match [fabricated, framed, 0, unnamed].map(|count| count as u64) {
            [0, 0, 0, 0] => (verdict, [0; 4]),
            breaches => (Verdict::Wrong("it breaks a promise".into()), breaches),
        }
    }

    /// One overloaded node is cut off in every answer. That comes last, so that it hides no other mistake.
    fn verdict(&self, case: &Case, answer: &Answer) -> Verdict {
        let to = case.question.scope.to;
        let running = answer.cut_off.iter().find(|it| !self.may_be_silent(it, to));
        match (self.verdict_on_causes(case, answer), running) {
            (verdict @ Verdict::Wrong(_), _) | (verdict, None) => verdict,
            (_, Some(node)) => Verdict::Wrong(format!("{node} {CUT_OFF_AND_RUNNING}")),
        }
    }

    fn verdict_on_causes(&self, case: &Case, answer: &Answer) -> Verdict {
        let Case { question, expected } = case;
        let mut gaps = answer.missing.iter();
        if let Some(gap) = gaps.find(|gap| !self.may_be_missing(&gap.node, question.scope.to)) {
            return Verdict::Wrong(format!(
                "nothing justifies a gap at {}: {}",
                gap.node, gap.reason
            ));
        }
        if let Some(cause) = expected.every_cause.iter().find(|it| !it.is_named_by(answer)) {
            return Verdict::Wrong(format!("{cause:?} is neither a root cause nor a lead"));
        }
        let Err(lack) = expected.check(answer) else { return Verdict::Verified };
        let faithful = self.carriers();
        let is_carried = expected.carriers.iter().all(|node| faithful.binary_search(node).is_ok());
        let has_trail = answer.root.is_none() || !answer.root_causes.is_empty();
        let is_explained = answer.is_clean() || !answer.complete || !answer.faults.is_empty();
        if !self.ends_at_trouble(question, answer) {
            let is_diverted = has_trail && is_explained && !is_carried;
            return if is_diverted && expected.incident.is_none() {
                Verdict::Diverted
            } else {
                Verdict::Wrong(lack)
            };
        }
        let mut false_steps = answer.faults.iter().filter(|fault| fault.on_trigger_path);
        let is_reached =
            |name| self.misleader(name).is_some_and(|it| expected.reached.contains(&it));
        match false_steps.find(|fault| is_reached(&fault.node)) {
            _ if expected.is_a_lead(answer) => Verdict::Lead,
            _ if self.is_hidden_by_a_made_up_prefix(case, answer) => Verdict::Stopped,
            Some(fault) if answer.complete => Verdict::Wrong(format!(
                "correct logs lead from {} to the cause, and it is not shown as a lead",
                fault.node
            )),
            _ => Verdict::Stopped,
        }
    }

    /// Whether a `why` about an address ends with a route through a liar, to a part of the planted prefix that nobody
    /// was given. The address has that value whatever became of the planted prefix.
    fn is_hidden_by_a_made_up_prefix(&self, case: &Case, answer: &Answer) -> bool {
        let prefix_in = |text: &str| words(text).find_map(|it| it.parse::<IpNet>().ok());
        let (Expected { topic, given, .. }, asked) =
            (&case.expected, case.question.subject.about().1);
        let root = answer.vertices.iter().find(|it| answer.root.as_ref() == Some(&it.id));
        let root = root.filter(|it| {
            matches!(it.kind, Kind::Appear | Kind::Replace)
                && asked.is_some_and(Pattern::address)
                && words(&it.tuple).any(|hop| self.misleader(hop).is_some())
        });
        let held = root.and_then(|it| prefix_in(&it.tuple));
        topic.as_deref().and_then(prefix_in).zip(held).is_some_and(|(planted, held)| {
            planted != held
                && planted.contains(&held)
                && given.iter().all(|it| prefix_in(&it.tuple) != Some(held))
        })
    }

    /// Whether the trail itself ends at a real liar or outage. One beside it excuses nothing.
    fn ends_at_trouble(&self, question: &Question, answer: &Answer) -> bool {
        let misleads = |name: &str| self.condition(name) == Some(Condition::LiesToPeers);
        let is_trouble =
            |name: &str| self.condition(name).is_some_and(|is| is != Condition::Correct);
        // Effects fan out, so every branch is a trail. With no root, the only trail is the one
        // under what the node held.
        let is_all_trail =
            answer.root.is_none() || matches!(question.subject, Subject::Effects { .. });
        let is_end = |vertex: &Vertex| {
            misleads(&vertex.node)
                || vertex.kind == Kind::Reset && words(&vertex.tuple).any(is_trouble)
        };
        let mut root_causes =
            answer.vertices.iter().filter(|vertex| answer.root_causes.contains(&vertex.id));
        let mut liars = answer.faults.iter().filter(|fault| misleads(&fault.node));
        answer.missing.iter().any(|gap| gap.on_trigger_path || is_all_trail)
            || liars.any(|fault| fault.on_trigger_path || is_all_trail)
            || root_causes.any(is_end)
    }

    /// A log is out of reach only if its owner withheld it or was down, or no witness is left.
    fn may_be_missing(&self, name: &str, at: Time) -> bool {
        match self.nodes.get(name) {
            None | Some((_, Condition::Correct)) => false,
            Some((_, Condition::LiesToPeers)) => true,
            Some((_, Condition::DownSince(since))) if *since <= at => true,
            Some(&(node, _)) => {
                let mut witnesses = self.rosters.duties().witness_line(node).take(COPIES);
                let condition = |witness| self.condition(&self.rosters.latest().name(witness));
                witnesses.all(|witness| condition(witness) != Some(Condition::Correct))
            }
        }
    }

    /// A node's last seconds are not sealed, so it is silent from a little before it goes down.
    fn may_be_silent(&self, name: &str, at: Time) -> bool {
        match self.condition(name) {
            None | Some(Condition::Correct) => false,
            Some(Condition::DownSince(since)) => since.minus_ms(Row::LATE_MS) <= at,
            Some(_) => true,
        }
    }

    fn condition(&self, name: &str) -> Option<Condition> {
        self.nodes.get(name).map(|&(_, condition)| condition)
    }

    fn lies(&self, name: &str) -> bool {
        matches!(self.condition(name), Some(Condition::LiesToAskers | Condition::LiesToPeers))
    }

    fn those(&self, wanted: impl Fn(Condition) -> bool) -> Vec<NodeId> {
        let matching = self.nodes.values().filter(|&&(_, condition)| wanted(condition));
        let mut nodes: Vec<_> = matching.map(|&(node, _)| node).collect();
        nodes.sort_unstable();
        nodes
    }
}

impl Expected {
    /// Says what the answer lacks, if anything.
    pub fn check(&self, answer: &Answer) -> Result<(), String> {
        let verified = || answer.vertices.iter().filter(|vertex| vertex.status == Status::Verified);
        // Once a prefix has gone, its addresses follow a shorter one, which may change afterwards.
        let bursts = answer.bursts.iter().flatten();
        let losses = bursts.filter(|burst| self.is_loss_of_topic(burst));
        let causes: Vec<_> = losses.flat_map(|it| &it.causes).chain(&answer.root_causes).collect();
        let mut root_causes = verified().filter(|vertex| causes.contains(&&vertex.id));
        if let Some(first) = self.any_root_cause.first()
            && !root_causes.any(|vertex| self.is_cause(vertex))
        {
            return Err(format!("no verified root cause is like {first:?}"));
        }
        if !self.vertices.is_empty() {
            let found: HashSet<_> = verified().map(Mark::of).collect();
            if let Some(mark) = self.vertices.iter().find(|mark| !found.contains(mark)) {
                return Err(format!("no verified vertex is {mark:?}"));
            }
        }
        let root = answer.vertices.iter().find(|vertex| Some(&vertex.id) == answer.root.as_ref());
        let root_tuple = root.map(|root| &root.tuple);
        if self.root_tuple.as_ref().is_some_and(|tuple| Some(tuple) != root_tuple) {
            return Err(format!("the root is {root_tuple:?}, not {:?}", self.root_tuple));
        }
        if self.outcome.is_some() && self.outcome != answer.outcome {
            return Err(format!("the outcome is {:?}, not {:?}", answer.outcome, self.outcome));
        }
        Ok(())
    }

    /// Whether a burst took an address from the planted prefix to another.
    fn is_loss_of_topic(&self, burst: &Burst) -> bool {
        let is_topic = |tuple: &String| self.topic.as_ref().is_some_and(|it| tuple.contains(it));
        burst.before.as_ref().is_some_and(is_topic)
            && burst.after.as_ref().is_some_and(|after| !is_topic(after))
    }

    /// By the answer's JSON, which is the same in every release.
    fn is_a_lead(&self, answer: &Answer) -> bool {
        let bare = Answer { vertices: Vec::new(), ..answer.clone() };
        let json = serde_json::to_value(bare).unwrap_or_default();
        let leads = json["leads"].as_array().map_or(&[][..], Vec::as_slice);
        let mut causes = answer.vertices.iter().filter(|vertex| self.is_cause(vertex));
        causes.any(|cause| leads.iter().any(|lead| *lead == cause.id))
    }

    fn is_cause(&self, vertex: &Vertex) -> bool {
        self.any_root_cause.iter().any(|mark| mark.matches(vertex))
    }
}

impl Mark {
    fn is_named_by(&self, answer: &Answer) -> bool {
        let named = || answer.root_causes.iter().chain(answer.leads.iter().flatten());
        answer.vertices.iter().any(|it| self.matches(it) && named().any(|id| *id == it.id))
    }

    /// A mark that gives only a key matches any value under it.
    fn matches(&self, vertex: &Vertex) -> bool {
        let rest = self.tuple.strip_suffix(')').and_then(|key| vertex.tuple.strip_prefix(key));
        (&self.node, self.kind) == (&vertex.node, vertex.kind)
            && rest.is_some_and(|rest| rest.starts_with([',', ')']))
    }

    fn of(vertex: &Vertex) -> Self {
        // Which route a node held last, before it had none, depends on timing.
        let tuple = match vertex.tuple.split_once(',') {
            Some((first, _)) if vertex.kind == Kind::Disappear => format!("{first})"),
            _ => vertex.tuple.clone(),
        };
        Self { node: vertex.node.clone(), kind: vertex.kind, tuple }
    }
}

/// The names and prefixes in a tuple.
fn words(tuple: &str) -> impl Iterator<Item = &str> {
    tuple.split(|it: char| !it.is_alphanumeric() && !"-./".contains(it))
}

/// Whether no correct log can have news for a liar, since each peer that would tell it is known to route through one.
/// `paths` are those that the peers hold, if they have said.
pub fn is_out_of_reach<'a>(
    mut paths: impl Iterator<Item = Option<&'a [usize]>>,
    misleads: impl Fn(NodeId) -> bool,
) -> bool {
    paths.all(|path| path.is_some_and(|it| it.iter().any(|&hop| misleads(node_id(hop)))))
}
