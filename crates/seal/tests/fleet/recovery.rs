//! `inquest recover`. A machine's log outlasts its notary's disk, and its witnesses have all of it.

use inquest_roster::NodeId;
use inquest_seal::recovery::{Inventory, Orders, Plan, Survey, plan};
use inquest_seal::{Mark, Message};

use super::Fleet;

impl Fleet {
    /// Whether so many notaries say that they do not vote that the others are no quorum.
    pub fn is_halted(&self) -> bool {
        let (notaries, quorum) = (self.notaries(), self.rosters.duties().quorum());
        notaries.iter().filter(|it| self.machines[it.index()].sealing().halt.is_none()).count()
            < quorum
    }

    /// As an operator would, who goes by what the nodes report.
    pub fn recover_if_asked(&mut self, restored: &[NodeId]) {
        let mut active = self.machines.iter().filter(|it| self.rosters.latest().is_active(it.node));
        if active.any(|it| it.sealing().halt.is_some() || it.sealing().conflict.is_some()) {
            self.begin_era(&orders(restored));
        }
    }

    pub fn recover(&mut self, restored: &[NodeId]) -> Plan {
        self.recover_by(&orders(restored))
    }

    /// As an operator would who knows that the latest seal was the last.
    pub fn recover_at_the_end(&mut self, restored: &[NodeId]) -> Plan {
        let stopped = Some(self.promises.latest().header.time);
        self.recover_by(&Orders { stopped, ..orders(restored) })
    }

    /// Returns once the era has three seals.
    pub fn recover_by(&mut self, orders: &Orders) -> Plan {
        let plan = self.begin_era(orders);
        self.run_until(15_000, |it| it.promises.height() > plan.era.height + 2 && it.is_healthy());
        plan
    }

    /// Every machine gets the roster.
    pub fn sign_era(&mut self, orders: &Orders) -> Plan {
        let plan = plan(&self.survey(), orders).unwrap();
        self.sign_plan(&plan);
        plan
    }

    /// The era reaches the machines only after `meanwhile`.
    pub fn recover_slowly(&mut self, meanwhile: impl FnOnce(&mut Self)) -> Plan {
        let plan = plan(&self.survey(), &Orders::default()).unwrap();
        meanwhile(self);
        self.sign_plan(&plan);
        self.give_table(&plan);
        plan
    }

    fn sign_plan(&mut self, plan: &Plan) {
        let Plan { era, doubts, notes, .. } = plan.clone();
        self.rosters =
            self.rosters.extended_recovering(&super::root(), Some(era), doubts, notes).unwrap();
        super::changes::spread(self, 1.0);
    }

    fn begin_era(&mut self, orders: &Orders) -> Plan {
        let plan = self.sign_era(orders);
        self.give_table(&plan);
        plan
    }

    /// Of the notaries with sound disks, only one is given it.
    fn give_table(&mut self, plan: &Plan) {
        let notaries = self.notaries();
        let correct = self.machines.iter().filter(|it| it.is_up() && it.lie.is_none());
        let (marked, sound): (Vec<_>, Vec<_>) = correct
            .filter(|it| notaries.contains(&it.node))
            .partition(|it| it.sealing().mark.is_some_and(Mark::bars_votes));
        for notary in Vec::from_iter(marked.iter().chain(sound.last()).map(|it| it.node)) {
            self.send(notary, &[notary], &Message::Latest(plan.ledger.clone()));
        }
    }

    fn survey(&self) -> Survey {
        let mut survey = Survey::new(&self.rosters);
        for keeper in self.machines.iter().filter(|machine| machine.is_up()) {
            let keeps = |owner| self.rosters.duties().keepers(owner).any(|it| it == keeper.node);
            let copies =
                self.machines.iter().filter(|it| keeps(it.node)).filter_map(|it| it.copy());
            let inventory = Inventory {
                clock: self.now(),
                sealing: keeper.sealing(),
                copies: copies.collect(),
            };
            survey.add(keeper.node, inventory);
        }
        for (keeper, links) in survey.links() {
            let replies = links.iter().map(|link| self.machines[link.owner.index()].link(link));
            survey.add_links(keeper, &links, replies.collect());
        }
        assert!(survey.links().is_empty(), "no log here has two branches");
        survey
    }
}

fn orders(restored: &[NodeId]) -> Orders {
    Orders { restored: restored.iter().copied().collect(), ..Orders::default() }
}
