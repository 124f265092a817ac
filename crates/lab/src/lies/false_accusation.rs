//! Forges evidence against correct nodes, out of things that they really signed.

use std::collections::VecDeque;

use inquest_check::{Claim, Damaged, Evidence};
use inquest_log::{Commitment, Head, Packed};
use inquest_net::{Request, Response};
use inquest_node::Reply;
use inquest_proto::copies::CopyMessage;
use inquest_proto::{Input, LinkMessage, Message, Now, Output, Role};
use inquest_roster::{Signed, Signer, Time};
use rand::Rng;

use super::forgery::garbled;
use super::story::{Plot, Story};

const MAX_FORGERIES: usize = 16;
const PUBLISH_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct FalseAccusation {
    forgeries: VecDeque<Evidence>,
    next_published: Time,
}

impl Story for FalseAccusation {
    fn admits(&mut self, plot: &mut Plot, _: Role, input: &Input, _: &mut Vec<Output>) -> bool {
        let forged = match input {
            Input::Message { from, .. } if !plot.aim.reaches(*from) => None,
            Input::Message { message: Message::Copy(CopyMessage::Offer(offer)), .. } => {
                offer.block.as_ref().map(|block| of_block(plot, &block.label.head, &block.pages))
            }
            Input::Message { message: Message::Link(LinkMessage::Batch(envelope)), .. } => {
                Some(of_commitment(&envelope.batch.commitment))
            }
            _ => None,
        };
        if let Some(forged) = forged {
            self.forgeries.push_front(forged);
            self.forgeries.truncate(MAX_FORGERIES);
        }
        true
    }

    fn outputs(&mut self, plot: &mut Plot, role: Role, now: Now, out: &mut Vec<Output>) {
        if let Some(forged) = self.forgeries.front()
            && role == Role::Witness
            && now.steady >= self.next_published
        {
            self.next_published = now.steady.plus_ms(PUBLISH_MS);
            out.push(Output::Evidence(Box::new(forged.clone())));
            plot.told();
        }
    }

    fn reply(&mut self, plot: &mut Plot, _: &Request, reply: &mut Reply) {
        if let Reply::Now(Response::Faults { evidence, total }) = reply {
            evidence.extend(self.forgeries.iter().cloned());
            *total = evidence.len() as u64;
            plot.told();
        }
    }
}

fn of_block(plot: &mut Plot, head: &Signed<Head>, pages: &[Packed]) -> Evidence {
    let (head, position) = (head.clone(), head.body.end.saturating_sub(1));
    let claim = Claim::DoesNotFollow { position };
    let as_victim =
        Signer { node: head.signer, incarnation: head.incarnation, ..plot.signer.clone() };
    match (plot.rng.random_range(0..4), head.body.root_page()) {
        (0, _) => Evidence::Log { head, claim, floor: 0, pages: pages.to_vec() },
        (1, _) => {
            let pages =
                pages.iter().map(|page| garbled(page, plot.rng.random::<u16>().into())).collect();
            Evidence::Log { head, claim, floor: 0, pages }
        }
        (2, Some(page)) => Evidence::Damage(as_victim.sign(Damaged { owner: head.signer, page })),
        _ => {
            let rival = as_victim.sign(Head { root: Default::default(), ..head.body });
            Evidence::TwoHeads(Box::new([head, rival]))
        }
    }
}

fn of_commitment(real: &Signed<Commitment>) -> Evidence {
    let mut rival = real.clone();
    rival.body.sent.iter_mut().for_each(|span| span.hash = Default::default());
    Evidence::TwoCommitments(Box::new([real.clone(), rival]))
}
