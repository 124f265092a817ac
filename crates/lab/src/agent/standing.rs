//! `DIR/orders/NAME`: the orders that a node takes up again when it restarts. They lie outside its
//! data, so that a lost disk does not lose them.

use anyhow::{Context, Result};
use inquest_net::Dir;
use inquest_roster::{decode, encode};
use inquest_store::Folder;

use crate::lies::Lie;
use crate::orders::Order;
use crate::scheduler::Job;

const FILE: &str = "standing";

pub struct Standing {
    folder: Folder,
    pub rate: u32,
    pub lies: Vec<Lie>,
    pub jobs: Vec<Job>,
}

impl Standing {
    pub fn load(dir: &Dir, name: &str) -> Result<Self> {
        let folder = Folder::open(dir.path().join("orders").join(name))?;
        let saved = folder.load(FILE)?.map(|bytes| decode(&bytes)).transpose();
        let damaged = || format!("{} is damaged; delete it", folder.path().display());
        let (rate, lies, jobs) = saved.with_context(damaged)?.unwrap_or_default();
        Ok(Self { folder, rate, lies, jobs })
    }

    /// Saves `order`, if it is one that lasts.
    pub fn keep(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Rate(rate) => self.rate = rate,
            Order::Lie(lie) => self.lies.push(lie),
            Order::Submit(job) if self.jobs.iter().all(|kept| kept.name != job.name) => {
                self.jobs.push(job);
            }
            _ => return Ok(()),
        }
        Ok(self.folder.save(FILE, &encode(&(self.rate, &self.lies, &self.jobs)))?)
    }
}
