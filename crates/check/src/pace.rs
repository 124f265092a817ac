//! When a walk follows each lead. This decides how long an answer takes, and never what it says.
//!
//! A short walk follows every lead at once. A long one meets the same nodes at hop after hop, so it
//! finds the far end of its chain first, then checks each log's steps, and then confronts each peer.

use std::collections::BTreeSet;

use inquest_roster::NodeId;
use inquest_rules::{TableId, Value};

use crate::{Cluster, Family, Look, Received, Scope};

/// After this many sequential round trips, a walk is long.
const LONG_ROUND_TRIPS: u32 = 3;
/// After this many, it prefetches up to so many families of messages.
const DEEP_ROUND_TRIPS: u32 = 10;
const MAX_FAMILIES: usize = 4;
/// A job with more leads than this is part of a broad walk, and not of a chain.
const MAX_CHAIN_LEADS: usize = 64;

type Lead = (NodeId, Look);

#[derive(Default)]
pub(crate) struct Pace {
    is_at_hand: bool,
    /// Held back until the chain has been followed to its end.
    sources: Vec<Lead>,
    /// Held back until those have been checked.
    confrontations: Vec<Lead>,
    /// The message tables that the walk has met, and the families that it has prefetched.
    tables: BTreeSet<TableId>,
    families: BTreeSet<Value>,
}

impl Pace {
    /// Still prefetches families, so that a deep walk has work for every core.
    pub fn at_hand() -> Self {
        Self { is_at_hand: true, ..Self::default() }
    }

    /// Takes a job's leads, and returns what to do now.
    pub fn sort(
        &mut self,
        leads: Vec<Lead>,
        round_trips: u32,
        cluster: &Cluster,
        scope: Scope,
    ) -> Vec<Lead> {
        let is_long = self.is_at_hand || round_trips >= LONG_ROUND_TRIPS;
        let sources = leads.iter().filter(|(_, look)| matches!(look, Look::Source(_))).count();
        let is_chain = is_long && !self.is_at_hand && sources <= MAX_CHAIN_LEADS;
        let mut now = Vec::with_capacity(leads.len());
        for (node, look) in leads {
            match &look {
                Look::Told { .. } | Look::Reached { .. } if is_long => {
                    self.confrontations.push((node, look));
                    continue;
                }
                Look::Source(received) => {
                    let tuple = &received.message.tuple;
                    self.tables.insert(tuple.table());
                    if Family::includes(cluster.latest_program(), tuple) {
                        let is_deep = round_trips >= DEEP_ROUND_TRIPS;
                        now.extend(is_deep.then(|| self.kin(received, cluster, scope)).flatten());
                    } else if is_chain {
                        now.push((node, Look::Trail(received.clone())));
                        self.sources.push((node, look));
                        continue;
                    }
                }
                _ => {}
            }
            now.push((node, look));
        }
        now
    }

    /// The next of the leads that were held back, for when nothing else is left to do.
    pub fn release(&mut self) -> Option<Vec<Lead>> {
        let held = [&mut self.sources, &mut self.confrontations];
        held.into_iter().find(|held| !held.is_empty()).map(std::mem::take)
    }

    /// The look that prefetches a message's family, if that is new.
    fn kin(&mut self, received: &Received, cluster: &Cluster, scope: Scope) -> Option<Lead> {
        let first_column = Family::column_of(cluster.latest_program(), &received.message.tuple)?;
        if self.families.len() == MAX_FAMILIES || !self.families.insert(first_column.clone()) {
            return None;
        }
        let tables = self.tables.iter().copied().collect();
        let family = Family { first_column, tables, time: scope.to };
        Some((received.receiver, Look::Kin(Box::new(family))))
    }
}
