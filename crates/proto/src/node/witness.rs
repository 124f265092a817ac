//! The witness and its audits in the shape of [`Machine`]s.

use inquest_roster::Time;

use crate::copies::{AuditOutput, Audits, CopyMessage, Witness, WitnessOutput};
use crate::{Input, Machine, Message, Now, Output};

impl Machine for Witness {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let mut outputs = Vec::new();
        match input {
            Input::Timer => self.tick(now.steady, &mut outputs),
            Input::Message { from, message: Message::Copy(message) } => {
                self.receive(now.steady, from, message, &mut outputs);
            }
            Input::Seal(seal) => self.seal(now.steady, seal, &mut outputs),
            Input::Announced(incarnation) => self.note_announced(incarnation),
            Input::SavedRow(excerpt) => self.note_saved_row(now.steady, excerpt, &mut outputs),
            Input::Cluster(cluster) => self.set_cluster(cluster),
            _ => {}
        }
        out.extend(outputs.into_iter().map(|output| match output {
            WitnessOutput::Send(to, message) => {
                Output::Send { to, message: Message::Copy(message) }
            }
            WitnessOutput::Evidence(evidence) => Output::Evidence(evidence),
            WitnessOutput::Grown(grown) => Output::Local(Input::Grown(grown)),
            WitnessOutput::Refilling(logs) => Output::Refilling(logs),
            WitnessOutput::Keeping(keeping) => Output::Keeping(keeping),
            WitnessOutput::FetchSeal => Output::Local(Input::WantSeal),
        }));
    }

    fn next_deadline(&self) -> Time {
        Witness::next_deadline(self)
    }
}

impl Machine for Audits {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let mut outputs = Vec::new();
        match input {
            Input::Timer => {
                self.tick(now.steady, &mut outputs);
                out.push(Output::Replays(self.describe()));
            }
            Input::Grown(grown) => self.grown(now.steady, grown),
            Input::Message { from, message: Message::Copy(CopyMessage::Audit(message)) } => {
                self.receive(now.steady, from, message, &mut outputs);
            }
            Input::Cluster(cluster) => self.set_cluster(cluster),
            _ => {}
        }
        out.extend(outputs.into_iter().map(|output| match output {
            AuditOutput::Send(to, message) => {
                Output::Send { to, message: Message::Copy(CopyMessage::Audit(message)) }
            }
            AuditOutput::Evidence(evidence) => Output::Evidence(evidence),
        }));
    }

    fn next_deadline(&self) -> Time {
        Audits::next_deadline(self)
    }
}
