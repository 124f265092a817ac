//! Every verb beside every kind of lie: directly and through a warm gateway, and again after later
//! seals and changes of the rules and the roster. The usual checkers judge all the answers together.

use std::collections::BTreeSet;
use std::sync::Arc;

use inquest_check::{Certified, Cluster, Question, Subject};
use inquest_find::Walk;
use inquest_query::SharedCache;
use inquest_roster::Roster;

use super::{RECOVERY_LIMIT_MS, Run, play_plan};
use crate::lies::Kind;
use crate::seeded;
use crate::sim::asking::{self, Asked};
use crate::sim::plan::{Action, Plan};
use crate::sim::world::World;
use crate::sim::{Report, on_every_core};

/// In some runs a liar has no occasion for its lie.
const MAX_RUNS: usize = 12;
const DRAWS: usize = 64;

#[test]
fn every_verb_keeps_its_promises_beside_every_lie_in_a_small_fleet() {
    beside_every_lie(7);
}

/// A why-not takes another way through over 16 nodes.
#[test]
fn every_verb_keeps_its_promises_beside_every_lie_in_a_large_fleet() {
    beside_every_lie(18);
}

/// `INQUEST_SEED` gives other runs.
fn beside_every_lie(nodes: usize) {
    let first = std::env::var("INQUEST_SEED").map_or(0, |it| it.parse::<u64>().unwrap());
    on_every_core(Kind::ALL.len() as u64, |index| {
        let kind = Kind::ALL[index as usize];
        let was_told = (first + 1_000 * index..).take(MAX_RUNS).any(|seed| {
            let plan = Plan::of_size(nodes, &mut seeded(seed, "plan", 0), false);
            let plan = plan.with_absences(seed, Some(kind));
            let Report { violations, tally, .. } =
                play_plan(seed, plan, Some(kind), Run::ask_every_verb);
            assert_eq!(violations, [], "seed {seed}, lie {kind}");
            tally.lies > 0
        });
        assert!(was_told, "nobody told the lie {kind}");
    });
}

fn prefer_short_paths(roster: &mut Roster) {
    let program = roster.program.replace("min cost, min len(path)", "min len(path), min cost");
    assert_ne!(std::mem::replace(&mut roster.program, program), roster.program);
}

/// What a gateway keeps from one question to the next.
struct Gateway {
    cluster: Arc<Cluster>,
    cache: Arc<SharedCache>,
}

impl Run {
    fn ask_every_verb(&mut self) {
        let first = self.questions.len();
        self.add_every_verb();
        let correct = self.world.correct_nodes().next().expect("not all nodes lie");
        let (cache, mut verbs) = (Arc::<SharedCache>::default(), BTreeSet::new());
        let leaver = self.world.correct_nodes().last().expect("not all nodes lie");
        let changes: [&dyn Fn(&mut World); 3] = [
            &|world| world.act(Action::Upgrade),
            &|world| world.act(Action::Rotate(correct)),
            &|world| {
                world.amend(prefer_short_paths);
                world.act(Action::Quarantine(leaver));
            },
        ];
        for change in [None].into_iter().chain(changes.map(Some)) {
            change.into_iter().for_each(|change| self.seal_change(change));
            let seal = self.seal().expect("there is a seal");
            let gateway = Gateway { cluster: self.fresh_cluster().into(), cache: cache.clone() };
            for number in first..self.questions.len() {
                self.ask(&seal, number, &[], true);
                let direct = &self.asked.last().expect("it is not refused").verdict.answer;
                let relayed = self.ask_at(&gateway, &seal, number);
                assert_eq!(relayed.verdict.answer.question, direct.question);
                verbs.insert(direct.question.verb.clone());
                self.asked.push(relayed);
            }
        }
        let all = ["effects", "find", "get", "history", "members", "why", "why-late", "why-not"];
        assert_eq!(Vec::from_iter(verbs), all);
    }

    /// They are about a record that follows a lie or, where that leaves none, about a node near a liar.
    fn add_every_verb(&mut self) {
        self.ask_anew(0, true);
        let seal = self.seal().expect("there is a seal");
        let Self { world, logs, suspects, began, rng, .. } = self;
        let mut draw = || {
            let aimed = asking::aim(world, &seal, logs, rng);
            aimed.or_else(|| asking::draw(world, &seal, suspects, *began, rng))
        };
        let drawn = Vec::from_iter((0..DRAWS).filter_map(|_| draw()));
        let is_by_id = |it: &&Question| matches!(it.subject, Subject::Event { .. });
        let is_of_a_tuple = |it: &&Question| matches!(it.subject.about(), (Some(_), Some(_)));
        let longest = |it: &&Question| it.scope.to.ms_since(it.scope.from);
        let near = drawn.iter().filter(is_of_a_tuple).max_by_key(longest);
        let anywhere = asking::window(world, &seal, *began, rng);
        self.questions.extend(near.into_iter().chain(&anywhere).flat_map(asking::every_kind));
        self.questions.extend(drawn.iter().find(is_by_id).cloned());
    }

    fn seal_change(&mut self, change: &dyn Fn(&mut World)) {
        change(&mut self.world);
        let (version, made) = (self.world.cluster.roster().version, self.world.now);
        self.expect(RECOVERY_LIMIT_MS, "a change of the roster to be sealed", |world| {
            let seal = world.history.latest_seal().filter(|seal| seal.horizon() > made);
            let is_under_it = |node| Some(seal?.row(node)?.head.roster_version == version);
            let mut members =
                world.correct_nodes().filter(|&it| world.cluster.roster().is_active(it));
            members.all(|node| is_under_it(node) == Some(true))
        });
    }

    /// The answer is what a client makes of the gateway's proof.
    fn ask_at(&self, gateway: &Gateway, seal: &Certified, number: usize) -> Asked {
        let question = &self.questions[number];
        let walk = Walk::new(gateway.cluster.clone(), seal.clone(), question.clone());
        let mut walk = walk.expect("it is not refused").with_cache(gateway.cache.clone());
        let (nodes, notaries) = asking::everyone(&self.world);
        let own = walk.run_with_notary(nodes, notaries).answer;
        let checked = walk.proof().check_knowing(&self.fresh_cluster(), None, walk.hints());
        let (mut verdict, _) = checked.expect("the proof is whole");
        verdict.answer.stats = own.stats;
        let checks_offline = Some(verdict.answer == own);
        Asked { calm: true, checks_offline, ..Asked::new(number, question, seal, verdict) }
    }

    fn fresh_cluster(&self) -> Cluster {
        Cluster::new(self.world.cluster.rosters().clone()).expect("it is valid").remembering()
    }
}
