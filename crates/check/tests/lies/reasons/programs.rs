//! Random programs for the oracle. Each passes an item through some stages, at one node or from
//! one to the next, and each stage has a gate of a random kind.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::planted::{Act, check, over_seeds};
use crate::stage::Stage;

#[derive(Default)]
struct Pipeline {
    text: String,
    /// The inputs under which the item gets through.
    inputs: Vec<(usize, String)>,
    /// Each way to stop it, and whether it could have been so from the start.
    faults: Vec<(Act, bool)>,
    /// Where the item has got to.
    node: usize,
}

impl Pipeline {
    fn random(rng: &mut ChaCha8Rng, stages: usize) -> Self {
        let text = "input source(item: text -> size: int).
            derived at0(item: text -> size: int).
            rule start: at0(Item, Size) :- source(Item, Size).\n"
            .to_owned();
        let mut pipeline = Self { text, ..Self::default() };
        pipeline.needs("source(a, 5)".into(), "source(a".into());
        (1..=stages).for_each(|stage| pipeline.add(rng, stage));
        pipeline
    }

    fn add(&mut self, rng: &mut ChaCha8Rng, n: usize) {
        self.text += &format!("derived at{n}(item: text -> size: int).\n");
        let mut body = vec![format!("at{}(Item, Size)", n - 1)];
        body.extend(self.gate(rng, n));
        if rng.random_bool(0.3) {
            return self.rule(rng, format!("keep{n}: at{n}(Item, Size)"), body);
        }
        let (from, to) = (self.node, self.node + 1);
        self.text += &format!("message hop{n}(peer: node, item: text -> size: int).\n");
        self.text += &format!("input next{n}(peer: node -> role: text).\n");
        body.push(format!("next{n}(Peer, \"customer\")"));
        self.needs(format!("next{n}(r-{to}, customer)"), format!("next{n}(r-{to}"));
        self.faults.push((Act::Put(from, format!("next{n}(r-{to}, provider)")), true));
        self.rule(rng, format!("send{n}: hop{n}(Peer, Item, Size)"), body);
        self.node = to;
        let mut body = vec![format!("hop{n}(_, Item, Size)")];
        if rng.random() {
            self.text += &format!("input from{n}(peer: node).\n");
            body = vec![format!("hop{n}(Peer, Item, Size)"), format!("from{n}(Peer)")];
            self.needs(format!("from{n}(r-{from})"), format!("from{n}("));
        }
        self.rule(rng, format!("take{n}: at{n}(Item, Size)"), body);
    }

    /// Declares a gate, and gives its part of a rule's body.
    fn gate(&mut self, rng: &mut ChaCha8Rng, n: usize) -> Vec<String> {
        match rng.random_range(0..4) {
            0 => {
                self.text += &format!("input block{n}(item: text).\n");
                self.inputs.push((self.node, format!("block{n}(b)")));
                self.faults.push((Act::Put(self.node, format!("block{n}(a)")), true));
                vec![format!("not block{n}(Item)")]
            }
            1 => {
                self.text += &format!("input permit{n}(item: text).\n");
                self.needs(format!("permit{n}(a)"), format!("permit{n}(a)"));
                vec![format!("permit{n}(Item)")]
            }
            2 => {
                self.text += &format!("input limit{n}(name: text -> most: int).\n");
                self.needs(format!("limit{n}(size, 9)"), format!("limit{n}(size"));
                self.faults.push((Act::Put(self.node, format!("limit{n}(size, 2)")), false));
                vec![format!("limit{n}(\"size\", Most)"), "Size <= Most".to_owned()]
            }
            _ => Vec::new(),
        }
    }

    /// An input that can be taken back or left out. `absent` is how its absence begins.
    fn needs(&mut self, input: String, absent: String) {
        self.faults.push((Act::Retract(self.node, input.clone()), true));
        self.faults.push((Act::Omit(self.node, absent), true));
        self.inputs.push((self.node, input));
    }

    fn rule(&mut self, rng: &mut ChaCha8Rng, head: String, mut body: Vec<String>) {
        body.shuffle(rng);
        self.text += &format!("rule {head} :- {}.\n", body.join(", "));
    }
}

#[test]
fn under_random_programs_the_planted_cause_comes_first() {
    over_seeds(300, |rng, case| {
        let stages = rng.random_range(1..5);
        let Pipeline { text, inputs, faults, .. } = Pipeline::random(rng, stages);
        let (planted, may_be_early) = faults.choose(rng).unwrap();
        let is_early = *may_be_early && rng.random();
        let (last, case) = (format!("at{stages}(a)"), format!("{case}\n{text}"));
        check(rng, &case, planted, &[&last], true, |is_planted| {
            let mut stage = Stage::of(5, &text, &[]);
            for (node, input) in &inputs {
                let is_omitted =
                    matches!(planted, Act::Omit(at, it) if at == node && input.starts_with(it));
                if !(is_planted && is_omitted) {
                    stage.put(*node, input);
                }
            }
            if !is_early {
                stage.wait(1);
            }
            if is_planted {
                planted.on(&mut stage);
            }
            stage.wait(1);
            stage
        })
    });
}
