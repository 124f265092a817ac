//! Answers late, and with only half of what was asked for.

use std::time::Duration;

use inquest_net::{Request, Response};
use inquest_node::Reply;
use rand::Rng;

use super::forgery::sign_again;
use super::stonewall::is_question;
use super::story::{Plot, Story};

/// It does not know the asker's deadlines, so it tries them all, from a hedge's to the last.
const DELAYS_MS: [u64; 6] = [10, 25, 60, 150, 400, 900];

#[derive(Default)]
pub(super) struct Drip;

impl Story for Drip {
    fn reply(&mut self, plot: &mut Plot, request: &Request, reply: &mut Reply) {
        let Reply::Now(response) = reply else { return };
        if !is_question(request) {
            return;
        }
        if let Response::Read(read) = response {
            let half = read.pages.len().div_ceil(2);
            read.pages.truncate(half);
        }
        let delay = Duration::from_millis(DELAYS_MS[plot.rng.random_range(0..DELAYS_MS.len())]);
        *reply = Reply::After(delay, std::mem::replace(response, Response::Done));
        sign_again(plot, reply);
        plot.told();
    }
}
