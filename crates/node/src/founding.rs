//! Keeps a small fleet from founding its cluster a second time.
//!
//! A notary without a seal asks the other notaries of its roster. But the first nodes of a cluster
//! that has grown may have lost the later versions together with their disks, and then know nobody
//! to ask. The nodes that joined since keep dialling them, under keys that they do not know.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use inquest_roster::COPIES;

use crate::driver::Handles;
use crate::stop::Stopper;

/// Longer than a node waits before it dials again.
const FIRST_QUIET: Duration = Duration::from_secs(3);
/// Once a stranger has dialled, a pause means little.
const LATER_QUIET: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

/// Call this before the notary of a node with an empty log runs. Returns once no stranger dials, or
/// the roster has grown, or the node stops.
pub(crate) fn await_quiet(node: &Handles, stopper: &Stopper) {
    let roster = node.board.cluster().roster().clone();
    if roster.active().count() > COPIES {
        return;
    }
    let (mut strangers, mut until) = (0, Instant::now() + FIRST_QUIET);
    while Instant::now() < until
        && node.board.cluster().roster().version == roster.version
        && stopper.outcome().is_none()
    {
        std::thread::sleep(POLL);
        let count = node.mesh.traffic().unlisted.load(Relaxed);
        if count > strangers {
            if strangers == 0 {
                tracing::warn!(
                    "not founding a cluster: keys that roster version {} lacks are dialling this \
                     node, so the cluster may have grown; run `inquest roster push`",
                    roster.version
                );
            }
            (strangers, until) = (count, Instant::now() + LATER_QUIET);
        }
    }
}
