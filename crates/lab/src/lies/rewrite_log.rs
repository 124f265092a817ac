//! Changes sealed records, and serves the result under its signature.

use inquest_log::Entry;
use inquest_net::Request;
use inquest_node::Reply;

use super::forgery::{altered, serve_edited};
use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct RewriteLog;

impl Story for RewriteLog {
    fn reply(&mut self, plot: &mut Plot, request: &Request, reply: &mut Reply) {
        serve_edited(plot, request, reply, |plot, records| {
            for record in records {
                if let Entry::Event { event, .. } = &mut record.entry
                    && plot.concerns(&event.tuple)
                {
                    match altered(plot.program(), &event.tuple, 1) {
                        Some(other) => event.tuple = other,
                        None => record.time = record.time.minus_ms(1),
                    }
                }
            }
        });
    }
}
