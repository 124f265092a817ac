//! Acknowledges blocks and discards them, and serves bad copies of what it kept before.

use inquest_net::Request;
use inquest_node::Reply;
use inquest_proto::copies::{CopyMessage, Holding};
use inquest_proto::{Input, Message, Now, Output, Role};
use rand::Rng;

use super::forgery::{garbled, pages_in};
use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct BadWitness;

impl Story for BadWitness {
    fn admits(&mut self, plot: &mut Plot, _: Role, input: &Input, out: &mut Vec<Output>) -> bool {
        let Input::Message { from, message: Message::Copy(CopyMessage::Offer(offer)) } = input
        else {
            return true;
        };
        // It keeps half of the logs, so that it has something to serve badly.
        let discards = plot.aim.to.map_or(from.0 % 2 == 0, |to| to == *from);
        if discards {
            let holding = Holding { head: offer.head, from: 0, complete: true, claimed: 0 };
            out.push(Output::Send {
                to: *from,
                message: Message::Copy(CopyMessage::Holding(holding)),
            });
            plot.told();
        }
        !discards
    }

    fn outputs(&mut self, plot: &mut Plot, _: Role, _: Now, out: &mut Vec<Output>) {
        for output in out {
            if let Output::Send {
                message: Message::Copy(CopyMessage::Fetched(fetch, blocks)), ..
            } = output
                && fetch.owner != plot.me()
                && plot.aim.reaches(fetch.owner)
            {
                spoil(plot, blocks.iter_mut().filter_map(|block| block.pages.last_mut()));
            }
        }
    }

    fn reply(&mut self, plot: &mut Plot, request: &Request, reply: &mut Reply) {
        let copy = pages_in(request, reply).filter(|(owner, _)| *owner != plot.me());
        if let Some((_, pages)) = copy.filter(|(owner, _)| plot.aim.reaches(*owner)) {
            spoil(plot, pages.into_iter().rev().step_by(2));
        }
    }
}

fn spoil<'a>(plot: &mut Plot, pages: impl Iterator<Item = &'a mut inquest_log::Packed>) {
    for page in pages {
        *page = garbled(page, plot.rng.random::<u16>().into());
        plot.told();
    }
}
