//! Takes questions, and never answers them.

use inquest_net::Request;
use inquest_node::Reply;

use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct Stonewall;

impl Story for Stonewall {
    fn reply(&mut self, plot: &mut Plot, request: &Request, reply: &mut Reply) {
        if is_question(request) {
            *reply = Reply::Never;
            plot.told();
        }
    }
}

/// The lab still has to give a liar inputs and orders, and to see that it is up.
pub(super) fn is_question(request: &Request) -> bool {
    matches!(
        request,
        Request::Read(_)
            | Request::Count(_)
            | Request::Notes(_)
            | Request::FleetNotes(_)
            | Request::Blocks { .. }
            | Request::Seal { .. }
            | Request::Faults { .. }
    )
}
