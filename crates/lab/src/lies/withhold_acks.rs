//! Takes messages, and never acknowledges them.

use inquest_log::Commitment;

use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct WithholdAcks;

impl Story for WithholdAcks {
    fn commitment(&mut self, plot: &mut Plot, commitment: &mut Commitment) {
        if plot.aim.reaches(commitment.to) && commitment.received.take().is_some() {
            plot.told();
        }
    }
}
