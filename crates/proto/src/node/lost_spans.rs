//! The spans that the node has admitted to lack writes in.
//!
//! An admission names its node only under the key that it has now, so each start signs them all again.

use std::io;

use inquest_check::{Evidence, LostSpan};
use inquest_roster::{Signer, Time, decode, encode};
use inquest_store::Folder;

use crate::Output;

const FILE: &str = "lost-spans";

pub(super) struct LostSpans {
    data: Folder,
    spans: Vec<LostSpan>,
    /// How many of them this incarnation has signed.
    signed: usize,
}

impl LostSpans {
    pub fn load(data: &Folder) -> io::Result<Self> {
        let spans = data.load(FILE)?.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Ok(Self { data: data.clone(), spans, signed: 0 })
    }

    pub fn add(&mut self, span: LostSpan) -> io::Result<()> {
        self.spans.push(span);
        self.data.save(FILE, &encode(&self.spans))
    }

    pub fn has_end(&self, until: Time) -> bool {
        self.spans.iter().any(|span| span.until == until)
    }

    pub fn publish(&mut self, signer: &Signer, out: &mut Vec<Output>) {
        let unsigned = &self.spans[std::mem::replace(&mut self.signed, self.spans.len())..];
        let admit = |&span| Output::Evidence(Box::new(Evidence::LostSpan(signer.sign(span))));
        out.extend(unsigned.iter().map(admit));
    }
}
