//! Sends huge, endless and costly requests and replies.

use inquest_log::{Batch, Commitment, Head, Packed, PageId, Span};
use inquest_net::{Request, Response};
use inquest_node::Reply;
use inquest_proto::copies::{CopyMessage, Fetch};
use inquest_proto::{Envelope, Input, LinkMessage, Message, Now, Output, Role};
use inquest_roster::{NodeId, Time};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::forgery::sign_again;
use super::stonewall::is_question;
use super::story::{Plot, Story};

const BURST_MS: u64 = 200;
/// How many times a burst repeats each request.
const BURST_REQUESTS: usize = 32;
const JUNK_PAGES: u32 = 2_048;
/// More than any frame may hold.
const OVERSIZE_BYTES: usize = 40 << 20;

#[derive(Default)]
pub(super) struct Flood {
    next_burst: Time,
    /// The latest head of a log that it may ask for.
    witnessed: Option<(NodeId, Head)>,
}

impl Story for Flood {
    fn admits(&mut self, _: &mut Plot, _: Role, input: &Input, _: &mut Vec<Output>) -> bool {
        if let Input::Message { from, message: Message::Copy(CopyMessage::Offer(offer)) } = input {
            self.witnessed = Some((*from, offer.head));
        }
        true
    }

    fn outputs(&mut self, plot: &mut Plot, _: Role, now: Now, out: &mut Vec<Output>) {
        if now.steady < self.next_burst {
            return;
        }
        self.next_burst = now.steady.plus_ms(BURST_MS);
        let me = plot.me();
        let others = plot.cluster.roster().active().filter(|&node| node != me);
        let Some(to) = plot.aim.to.or_else(|| others.choose(plot.rng)) else { return };
        let mut costly = vec![
            (to, Message::Seal(inquest_seal::Message::AskSeal { after: 0 })),
            (to, Message::Link(LinkMessage::Knock { serial: 0 })),
            (to, Message::Link(LinkMessage::Batch(Box::new(useless_batch(plot, to))))),
        ];
        costly.extend(self.witnessed.map(|(owner, head)| {
            let everything = Fetch { owner, head, down_to: 0, recovering: false };
            (owner, Message::Copy(CopyMessage::Fetch(everything)))
        }));
        let burst = costly.iter().cycle().take(costly.len() * BURST_REQUESTS).cloned();
        out.extend(burst.map(|(to, message)| Output::Send { to, message }));
        plot.told();
    }

    fn reply(&mut self, plot: &mut Plot, request: &Request, reply: &mut Reply) {
        if !is_question(request) {
            return;
        }
        plot.told();
        match (plot.rng.random_range(0..8), &mut *reply) {
            (0, _) => *reply = Reply::Raw(vec![0xff; OVERSIZE_BYTES].into()),
            // Pages that nobody asked for, each unpacking to a thousand times its size. Without
            // the real ones, an asker that takes new pages for progress never stops.
            (choice, Reply::Now(Response::Read(read))) => {
                read.pages.truncate(if choice % 2 == 0 { 0 } else { usize::MAX });
                let block = plot.rng.random::<u32>().into();
                let bytes = Packed::new(PageId::new(block, 0), &[4; 32 << 10]).bytes;
                let junk = |index| Packed { id: PageId::new(block, index), bytes: bytes.clone() };
                read.pages.extend((0..JUNK_PAGES).map(junk));
                sign_again(plot, reply);
            }
            _ => {}
        }
    }
}

/// A batch that is properly signed and fits no session, so each copy costs a signature check.
fn useless_batch(plot: &Plot, to: NodeId) -> Envelope {
    let (from, hash) = (plot.position, inquest_log::Message::hash_all(&[]));
    let sent = Some(Span { session: 0, from, until: from, count: 0, hash });
    let commitment = Commitment { to, time: plot.time, position: from, sent, received: None };
    let batch = Batch { commitment: plot.signer.sign(commitment), messages: Vec::new() };
    Envelope { batch, serial: 0, wants_ack: true, is_blocked: true, fan_in: u16::MAX, parks_ms: 0 }
}
