//! Removes sealed records, and serves the result under its signature.

use inquest_net::Request;
use inquest_node::Reply;

use super::forgery::serve_edited;
use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct EraseLog;

impl Story for EraseLog {
    fn reply(&mut self, plot: &mut Plot, request: &Request, reply: &mut Reply) {
        serve_edited(plot, request, reply, |plot, records| {
            records.retain(|record| record.entry.event().is_none_or(|e| !plot.concerns(&e.tuple)));
        });
    }
}
