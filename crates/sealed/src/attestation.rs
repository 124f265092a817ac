//! What the nodes of release 0.2.0 signed in place of the pages that show what they had sent.
//!
//! A liar could attest one thing and have logged another, so none is believed. Saved answers still
//! contain them, and they are decoded only to get past them.

use inquest_log::Message;
use inquest_roster::{Hash, Position, Time};
use serde::{Deserialize, Serialize};

use crate::{Sends, Window};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation(Hash, Vec<(Topic, Fact)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Topic {
    Told(Sends),
    Quiet(Window),
    Covering(Window, u8),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Fact {
    Told(Vec<Message>, Vec<Later>, Vec<(Position, Time)>, bool),
    Quiet(bool),
    Covering(Vec<u8>),
}

type Later = (Message, Time, Position, Option<(Position, Time)>);
