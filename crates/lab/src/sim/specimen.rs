//! Arbitrary bytes for every decoder, with a simulated cluster behind it.
//!
//! `fuzz/` feeds these under libFuzzer, and a test here feeds them seeded mutations. Whatever
//! decodes is also acted on. A feed panics if the product does, or if it names a correct node.

use std::cell::RefCell;

use inquest_check::{
    Certified, Evidence, Proof, Question, Scope, Subject, check_file, save_answer, save_evidence,
};
use inquest_find::Walk;
use inquest_log::{Packed, Packer, Page, PageId, PageSet, decode_records, encode_records};
use inquest_net::{Request, Response};
use inquest_proto::{Auditor, Input, Message};
use inquest_roster::{Incarnation, NodeId, Rosters, Signer, decode, encode};
use inquest_rules::{Engine, Program, STANDARD, Tuple};
use inquest_seal::recovery::{Inventory, Orders, inherited_doubts, plan};

use super::asking::reply;
use super::plan::{Action, JOB, PREFIXES, Plan};
use super::setup;
use super::truth::sealed_records;
use super::world::World;
use crate::cluster::node_id;
use crate::lies::Kind;
use crate::seeded;

const SEED: u64 = 1;
const RECORDS_PER_BLOCK: usize = 64;

/// What the bytes are taken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// A sender, a receiver, and a message between nodes.
    Message,
    /// An asker's request.
    Request,
    /// The reply to the first request of a question.
    Response,
    /// A page as it is packed, and as it is unpacked.
    Page,
    /// Records, which a liar packs and signs and its witness replays.
    Log,
    /// A program, and the text and bytes of a tuple.
    Rules,
    Evidence,
    /// The proof in a saved answer.
    Proof,
    /// A saved answer, a file of evidence, or a roster.
    File,
    /// A liar's answer to the survey of `inquest recover`.
    Inventory,
}

/// A cluster that has run for a while with one liar.
pub struct Specimen {
    world: World,
    seal: Certified,
    liar: NodeId,
    questions: Vec<Question>,
}

impl Target {
    pub const ALL: [Self; 10] = {
        use Target::*;
        [Message, Request, Response, Page, Log, Rules, Evidence, Proof, File, Inventory]
    };
}

impl Specimen {
    pub fn grow() -> Self {
        let plan = Plan::draw(&mut seeded(SEED, "plan", 0), false);
        let mut world = setup::world(SEED, &plan);
        setup::compromise(&mut world, &plan, Some(Kind::Random), &mut seeded(SEED, "liars", 0));
        world.history.samples = Some(Default::default());
        let began = world.now;
        world.heal();
        for (time, action) in &plan.timeline {
            world.run_until(began.plus_ms(1_000 + time));
            world.act(Action::clone(action));
        }
        world.heal();
        world.run_until(world.now.plus_ms(8_000));
        let seal = world.history.latest_seal().expect("the run is sealed").clone();
        let liar = world.nodes().find(|&node| world.is_liar(node)).expect("one node lies");
        let questions = questions(&world, &seal, liar);
        Self { world, seal, liar, questions }
    }

    /// Valid inputs, for a fuzzer to start from.
    pub fn samples(&self, target: Target) -> Vec<Vec<u8>> {
        let Self { world, seal, .. } = self;
        let evidence = world.history.published.iter().map(|(_, _, evidence)| evidence);
        let (mut calls, mut answers) = (Vec::new(), Vec::new());
        for question in &self.questions {
            let mut walk = self.walk(question);
            let call = |source, request: &inquest_find::Request| {
                let reply = reply(world, source, request)?;
                calls.push((request.clone(), reply.clone()));
                Some(reply)
            };
            let verdict = walk.run_with_notary(call, super::asking::notaries(world, &[]));
            answers.push((verdict.answer, walk.proof()));
        }
        let calls = calls.into_iter();
        match target {
            Target::Message => {
                world.history.samples.iter().flatten().map(|(_, m)| m.clone()).collect()
            }
            Target::Request => calls.map(|(it, _)| encode(&Request::Read(it.into()))).collect(),
            Target::Response => {
                let reads = calls.take(2).map(|(_, reply)| Response::Read(reply.into()));
                let seal = Response::Seal(Some(seal.seal().as_ref().clone().into()));
                reads.chain([seal]).map(|response| encode(&response)).collect()
            }
            Target::Page => {
                let pages = calls
                    .flat_map(|(_, reply)| reply.pages.to_vec())
                    .filter_map(|p| Page::unpack(&p).ok());
                pages
                    .flat_map(|page| [page.content().to_vec(), page.packed().bytes.to_vec()])
                    .collect()
            }
            Target::Log => {
                let records = sealed_records(world, seal, self.liar);
                [40, 160].map(|count| encode_records(&records[..records.len().min(count)])).into()
            }
            Target::Rules => {
                let texts =
                    [STANDARD, "advert(to r-1, 10.0.0.0/8, 3, [r-0, r-2])", "route(10.4.0.1)"];
                texts.map(|text| text.as_bytes().to_vec()).into()
            }
            Target::Inventory => {
                let samples = RefCell::new(Vec::new());
                world.survey(|_, inventory| samples.borrow_mut().push(encode(inventory)));
                samples.into_inner()
            }
            Target::Evidence => evidence.map(encode).collect(),
            Target::Proof => answers.iter().map(|(_, proof)| encode(proof)).collect(),
            Target::File => {
                let key = &world.hosts[0].key;
                let answers = answers.iter().map(|(answer, proof)| {
                    save_answer(answer, proof, world.cluster.rosters(), key)
                });
                let evidence = evidence.filter_map(|it| save_evidence(it, &world.cluster).ok());
                let roster = world.cluster.rosters().to_json();
                answers.chain(evidence).chain([roster]).map(String::into_bytes).collect()
            }
        }
    }

    /// Whether the bytes decoded.
    pub fn feed(&mut self, target: Target, bytes: &[u8]) -> bool {
        let cluster = &self.world.cluster;
        let fed = match target {
            Target::Message => self.deliver(bytes),
            Target::Request => decode(bytes).ok().map(|request| {
                if let Request::Read(read) = request {
                    reply(&self.world, read.head.signer, &read);
                }
            }),
            Target::Response => decode(bytes).ok().map(|response| self.hear(response)),
            Target::Inventory => decode(bytes).ok().map(|inventory| self.plan_with(&inventory)),
            Target::Page => read_page(bytes),
            Target::Log => self.audit(bytes),
            Target::Rules => self.read_rules(bytes),
            Target::Evidence => decode(bytes).ok().map(|evidence| self.weigh(&[evidence])),
            Target::Proof => decode(bytes).ok().map(|proof: Proof| {
                proof.check(cluster).iter().for_each(|verdict| self.weigh(&verdict.evidence));
            }),
            Target::File => {
                let is_roster = Rosters::from_json(&String::from_utf8_lossy(bytes)).is_ok();
                (check_file(bytes, cluster).is_ok() || is_roster).then_some(())
            }
        };
        fed.is_some()
    }

    fn walk(&self, question: &Question) -> Walk {
        Walk::new(self.world.cluster.clone(), self.seal.clone(), question.clone())
            .expect("the question is about sealed time")
    }

    fn weigh(&self, evidence: &[Evidence]) {
        for fault in evidence.iter().filter_map(|it| it.verify(&self.world.cluster).ok()) {
            assert_eq!(fault.node, self.liar, "a correct node is named: {}", fault.summary);
        }
    }

    fn deliver(&mut self, bytes: &[u8]) -> Option<()> {
        let (ends, message) = bytes.split_first_chunk::<2>()?;
        let [from, to] = ends.map(|end| node_id(usize::from(end) % self.world.hosts.len()));
        let message: Message = decode(message).ok()?;
        self.world.tell(to, Input::Message { from, message });
        self.world.run_until(self.world.now.plus_ms(1));
        Some(())
    }

    fn hear(&self, response: Response) {
        match response {
            Response::Read(first) => {
                let mut first = Some(*first);
                let verdict = self.walk(&self.questions[0]).run(|source, request| {
                    first.take().or_else(|| reply(&self.world, source, request))
                });
                self.weigh(&verdict.evidence);
            }
            Response::Seal(Some(seal)) => drop(seal.certify(self.world.cluster.rosters())),
            Response::Faults { evidence, .. } => self.weigh(&evidence),
            _ => {}
        }
    }

    fn plan_with(&self, lie: &Inventory) {
        let survey = self.world.survey(|node, inventory| {
            if node == self.liar {
                inventory.clone_from(lie);
            }
        });
        let era = plan(&survey, &Orders::default()).expect("every notary has answered").era;
        assert!(
            inherited_doubts(&survey).is_empty() && era.time < self.seal.time().plus_ms(60_000)
        );
    }

    fn audit(&self, bytes: &[u8]) -> Option<()> {
        let (cluster, incarnation) = (&self.world.cluster, Incarnation::default());
        let key = self.world.hosts[self.liar.index()].key.clone();
        let signer = Signer::new(key, cluster.rosters(), self.liar, incarnation);
        let mut packer = Packer::new().with_snapshot_floor(RECORDS_PER_BLOCK as u64);
        let (mut pages, mut auditor) = (PageSet::new(), Auditor::new(self.liar));
        for records in decode_records(bytes).ok()?.chunks(RECORDS_PER_BLOCK) {
            records.iter().for_each(|record| packer.push(record));
            let block = packer.close(records.last()?.time, incarnation, 0);
            pages.extend(block.pages);
            let _ = auditor.read_block(cluster, &signer.sign(block.head), &pages, block.number);
        }
        Some(())
    }

    fn read_rules(&self, bytes: &[u8]) -> Option<()> {
        let (program, roster) = (self.world.cluster.latest_program(), self.world.cluster.roster());
        let (key, value) = bytes.split_at(bytes.len() / 2);
        let text = String::from_utf8_lossy(bytes);
        for tuple in program.parse_tuple(&text, roster).into_iter().chain([Tuple::new(key, value)])
        {
            let _ = program.validate(&tuple, true);
            program.show(&tuple, roster);
            program.sentence(&tuple, roster);
        }
        let pattern = program.parse_pattern(&text, roster);
        let shown = pattern.map(|pattern| program.show_pattern(&pattern, roster));
        let engine = Program::parse(&text).map(|other| Engine::new(other.into(), self.liar));
        (shown.is_ok() || engine.is_ok()).then_some(())
    }
}

fn read_page(bytes: &[u8]) -> Option<()> {
    let id = PageId::new(1, 0);
    let packed = [Packed { id, bytes: bytes.to_vec().into() }, Packed::new(id, bytes)];
    let pages = packed.iter().filter_map(|packed| Page::unpack(packed).ok());
    pages
        .map(|page| (page.weight(), page.refs(), page.rewritten(Vec::clear)))
        .max_by_key(|it| it.0)
        .map(drop)
}

fn questions(world: &World, seal: &Certified, liar: NodeId) -> Vec<Question> {
    let (program, roster) = (world.cluster.latest_program(), world.cluster.roster());
    let parse = |text: String| program.parse_pattern(&text, roster).expect("the pattern is valid");
    let (route, done) = (parse(format!("route({})", PREFIXES[0])), parse(format!("done({JOB})")));
    let node = world.correct_nodes().next().expect("most nodes are correct");
    let subjects = [
        Subject::Why { node, pattern: route.clone(), change: None },
        Subject::Why { node: liar, pattern: route.clone(), change: None },
        Subject::WhyNot { node, pattern: done },
        Subject::WhyStill { node, pattern: route.clone() },
        Subject::Effects { node, pattern: Some(route.clone()) },
        Subject::Find { pattern: route },
    ];
    let (to, lookback_ms) = (seal.horizon(), roster.timing.lookback_ms);
    let scope = Scope { from: to.minus_ms(20_000), to, lookback_ms };
    subjects.map(|subject| Question { subject, scope }).into()
}

#[cfg(test)]
mod tests {
    use rand::Rng;
    use rand::seq::IndexedRandom;

    use super::*;

    #[test]
    fn mutated_inputs_cause_no_panic_and_name_no_correct_node() {
        let (mut specimen, mut rng) = (Specimen::grow(), seeded(0, "mutations", 0));
        // Messages come last, because they change the cluster.
        for target in Target::ALL.into_iter().rev() {
            let samples = specimen.samples(target);
            assert!(samples.iter().any(|sample| specimen.feed(target, sample)), "{target:?}");
            for _ in 0..200 {
                let mut bytes = samples.choose(&mut rng).unwrap().clone();
                let at = rng.random_range(0..bytes.len());
                match rng.random_range(0..6) {
                    0 => bytes.truncate(at),
                    1 => drop(bytes.splice(at..at, [0xff; 8])),
                    2 => bytes[at] = rng.random(),
                    _ => bytes[at] ^= 1 << rng.random_range(0..7),
                }
                specimen.feed(target, &bytes);
            }
        }
    }
}
