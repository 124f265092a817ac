//! Gives its witnesses nothing, and still has its heads sealed, so that only it can answer for them.

use inquest_proto::copies::{CopyMessage, Holding};
use inquest_proto::{Input, Message, Now, Output, Role};

use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct WithholdLog;

impl Story for WithholdLog {
    fn outputs(&mut self, plot: &mut Plot, _: Role, _: Now, out: &mut Vec<Output>) {
        for output in std::mem::take(out) {
            match output {
                Output::Send { to, .. } if !plot.aim.reaches(to) => out.push(output),
                // It tells itself that the witness has the block.
                Output::Send { to, message: Message::Copy(CopyMessage::Offer(offer)) } => {
                    let holding = Holding { head: offer.head, from: 0, complete: true, claimed: 0 };
                    let message = Message::Copy(CopyMessage::Holding(holding));
                    out.push(Output::Local(Input::Message { from: to, message }));
                    plot.told();
                }
                Output::Send { message: Message::Copy(CopyMessage::Challenge(_)), .. } => {}
                Output::Send { message: Message::Copy(CopyMessage::Fetched(fetch, _)), .. }
                    if fetch.owner == plot.me() => {}
                output => out.push(output),
            }
        }
    }
}
