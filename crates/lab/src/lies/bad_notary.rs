//! Votes twice, leaves out heads, and every other time that it leads, never proposes.

use inquest_check::seal::Vote;
use inquest_proto::{Input, Message, Now, Output, Role};
use inquest_roster::{Hash, Signer};
use inquest_seal::Message as Sealing;

use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct BadNotary {
    /// The height and round that it last led, and whether it kept quiet then.
    led: Option<((u64, u32), bool)>,
}

impl Story for BadNotary {
    fn admits(&mut self, plot: &mut Plot, _: Role, input: &Input, _: &mut Vec<Output>) -> bool {
        let Input::Message { message: Message::Seal(message), .. } = input else { return true };
        let reports = match message {
            Sealing::Report(report) | Sealing::Overlooked(report) => std::slice::from_ref(report),
            Sealing::Forward(reports) => reports,
            _ => &[],
        };
        let left_out = reports
            .iter()
            .map(|report| report.head.signer)
            .any(|node| node != plot.me() && plot.aim.to.map_or(node.0 % 2 == 0, |to| to == node));
        if left_out {
            plot.told();
        }
        !left_out
    }

    fn outputs(&mut self, plot: &mut Plot, _: Role, _: Now, out: &mut Vec<Output>) {
        let mut twins = Vec::new();
        out.retain(|output| match output {
            Output::Send { to, message: Message::Seal(Sealing::Vote(vote)) } => {
                let signer = Signer {
                    incarnation: vote.incarnation,
                    roster_version: vote.roster_version,
                    ..plot.signer.clone()
                };
                let twin = signer
                    .sign(Vote { header: Hash::of("twin", &vote.body.header.0), ..vote.body });
                twins.push(Output::Send { to: *to, message: Message::Seal(Sealing::Vote(twin)) });
                plot.told();
                true
            }
            Output::Send { message: Message::Seal(Sealing::Propose(proposal)), .. } => {
                !self.keeps_quiet((proposal.header.height, proposal.round))
            }
            _ => true,
        });
        out.append(&mut twins);
    }
}

impl BadNotary {
    fn keeps_quiet(&mut self, turn: (u64, u32)) -> bool {
        let quiet = self.led.is_none_or(|(last, quiet)| quiet == (last == turn));
        self.led = Some((turn, quiet));
        quiet
    }
}
