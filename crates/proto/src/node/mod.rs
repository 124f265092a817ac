//! The composition of a node's machines.
//!
//! ```text
//! owner   = recovery, then recorder + replicator; and the reporter
//! witness = copies of other logs, and their replay
//! notary  = the seal
//! ```
//!
//! They share the shelf of logs and nothing else, so recording never waits for the other two.

mod abandoned;
mod birth;
mod boot;
mod lateness;
mod life;
mod losses;
mod notary;
mod owner;
mod witness;

use std::io;
use std::sync::Arc;

use inquest_check::Cluster;
use inquest_roster::{Incarnation, NodeId, SecretKey, Signer, Time};
use inquest_store::{FleetShelf, Folder, Shelf};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::copies::{Audits, Witness};
use crate::volumes::Volumes;
use crate::{Conduct, Input, Machine, Now, Output, Role, Tuning};
pub use boot::Boot;
use notary::NotaryMachine;
pub use notary::mark_restored;
use owner::Owner;

/// How long a machine waits after its disk has failed, before it starts over.
const RETRY_MS: u64 = 1_000;

pub struct Config {
    pub me: NodeId,
    pub key: SecretKey,
    pub cluster: Arc<Cluster>,
    /// Fresh at each start: incarnations are drawn from it.
    pub seed: [u8; 32],
    pub conduct: Arc<dyn Conduct>,
    pub tuning: Tuning,
    pub boot: Boot,
}

/// A node's machines, one for each [`Role`].
pub struct Node {
    pub owner: Box<dyn Machine>,
    pub witness: Box<dyn Machine>,
    pub notary: Box<dyn Machine>,
    pub auditor: Box<dyn Machine>,
    /// Every log that the node stores. It can be read at once, and from any thread.
    pub shelf: Shelf,
    /// The same for what it has of the fleet's notes.
    pub notes: FleetShelf,
}

impl Node {
    /// Each machine's first deadline is due at once.
    pub fn start(config: Config, data: &Folder, now: Now) -> io::Result<Self> {
        let Config { me, key, cluster, seed, conduct, tuning, boot } = config;
        let mut rng = ChaCha8Rng::from_seed(seed);
        let mut credentials = || {
            let rng = ChaCha8Rng::from_seed(rng.random());
            Credentials { me, key: key.clone(), cluster: cluster.clone(), rng }
        };
        let shelf = Shelf::open(data)?;
        let is_copied = birth::is_copied(data, &shelf.log(me)?)?;
        let folder = (data.clone(), is_copied);
        let owner = Owner::new(credentials(), conduct.clone(), folder, shelf.log(me)?, tuning);
        let witness = Witness::new(cluster.clone(), me, shelf.clone(), now.steady)?;
        let witness = witness.with_tuning(tuning).on_copy(is_copied);
        let audits =
            Audits::new(cluster.clone(), me, shelf.clone(), data.clone(), tuning.replay_bytes);
        let notes = FleetShelf::open(data);
        let notary = NotaryMachine::new(
            credentials(),
            data.subfolder(notary::FOLDER)?,
            abandoned::Abandoned::new(shelf.log(me)?, data.subfolder(notary::FOLDER)?),
            tuning.aside,
            boot,
            tuning.listen_ms,
            notes.clone(),
        );
        let volumes =
            Volumes::new(me, cluster.clone(), notes.clone(), shelf.log(me)?, credentials().rng);
        Ok(Self {
            owner: Conducted::boxed(Role::Owner, owner, &conduct),
            witness: Conducted::boxed(Role::Witness, witness, &conduct),
            notary: Conducted::boxed(Role::Notary, notary, &conduct),
            auditor: Conducted::boxed(Role::Auditor, Both(audits, volumes), &conduct),
            shelf,
            notes,
        })
    }
}

struct Credentials {
    me: NodeId,
    key: SecretKey,
    cluster: Arc<Cluster>,
    rng: ChaCha8Rng,
}

impl Credentials {
    /// A signer under an incarnation that has signed nothing yet.
    fn fresh_signer(&mut self) -> Signer {
        let incarnation = Incarnation(self.rng.random());
        Signer::new(self.key.clone(), self.cluster.rosters(), self.me, incarnation)
    }
}

/// Two machines on one thread. Each gets a timer only if it is due.
struct Both<A, B>(A, B);

impl<A: Machine, B: Machine> Machine for Both<A, B> {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let is_timer = matches!(input, Input::Timer);
        if !is_timer || self.1.next_deadline() <= now.steady {
            self.1.handle(now, input.clone(), out);
        }
        if !is_timer || self.0.next_deadline() <= now.steady {
            self.0.handle(now, input, out);
        }
    }

    fn next_deadline(&self) -> Time {
        self.0.next_deadline().min(self.1.next_deadline())
    }
}

/// Passes a machine's inputs and outputs through the node's conduct.
struct Conducted<M> {
    role: Role,
    machine: M,
    conduct: Arc<dyn Conduct>,
    outputs: Vec<Output>,
}

impl<M: Machine + 'static> Conducted<M> {
    fn boxed(role: Role, machine: M, conduct: &Arc<dyn Conduct>) -> Box<dyn Machine> {
        Box::new(Self { role, machine, conduct: conduct.clone(), outputs: Vec::new() })
    }
}

impl<M: Machine> Machine for Conducted<M> {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        if let Some(input) = self.conduct.input(self.role, now, input, out) {
            self.machine.handle(now, input, &mut self.outputs);
            self.conduct.outputs(self.role, now, &mut self.outputs);
            out.append(&mut self.outputs);
        }
    }

    fn next_deadline(&self) -> Time {
        self.machine.next_deadline()
    }

    fn stop(&mut self, now: Now, out: &mut Vec<Output>) {
        self.machine.stop(now, out);
    }

    fn awaits_replies(&self) -> bool {
        self.machine.awaits_replies()
    }

    fn exit(&mut self) {
        self.machine.exit();
    }

    fn has_room(&self) -> bool {
        self.machine.has_room()
    }

    fn next_tick(&self) -> Time {
        self.machine.next_tick()
    }
}
