//! The fleet's status, shared by all who watch it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_query::Fleet;
use tokio::sync::Mutex;

use crate::Problem;
use crate::gateway::Gateway;

/// Getting the status asks every node, so it is reused for this long.
const FRESH: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SharedStatus(Mutex<Option<(Instant, Arc<Fleet>)>>);

impl SharedStatus {
    pub async fn get(&self, gateway: &Gateway) -> Result<Arc<Fleet>, Problem> {
        gateway.in_turn(self.refreshed(gateway)).await?
    }

    async fn refreshed(&self, gateway: &Gateway) -> Result<Arc<Fleet>, Problem> {
        let mut last = self.0.lock().await;
        if let Some((_, fleet)) = last.as_ref().filter(|(at, _)| at.elapsed() < FRESH) {
            return Ok(fleet.clone());
        }
        let mut fleet = gateway.asker.status().await?;
        // What was proven stays proven while the notaries cannot be reached.
        if let Some((_, earlier)) = last.as_ref().filter(|_| !fleet.faults_complete) {
            for (fault, evidence) in earlier.faults.iter().zip(&earlier.evidence) {
                let is_listed =
                    fleet.faults.iter().any(|it| (&it.node, it.kind) == (&fault.node, fault.kind));
                if !is_listed && !evidence.is_under_former_key(&gateway.asker.cluster()) {
                    fleet.faults.push(fault.clone());
                    fleet.evidence.push(evidence.clone());
                }
            }
        }
        Ok(last.insert((Instant::now(), Arc::new(fleet))).1.clone())
    }
}
