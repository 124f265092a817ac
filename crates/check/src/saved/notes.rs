//! The pages of notes in a proof. A file has them all. A gateway leaves them out for a client, which
//! has most of them from earlier questions.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_log::Packed;
use inquest_log::notes::{NoteShelf, NotesPage};
use inquest_roster::{NodeId, decode, encode};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Serialize, Serializer};

use super::proof::{NOTES, NOTES_LEFT_OUT};
use super::{Proof, Rejected};
use crate::notes::{Chains, Span};
use crate::{Excerpt, Verifier};

/// A proof with more spans than this keeps its pages.
const MAX_LEFT_OUT: usize = 64;

impl Proof {
    /// Names the spans that were read, in place of their pages. Gives what it has left out.
    pub fn leave_out_notes(&mut self) -> Vec<Arc<Chains>> {
        if !(1..=MAX_LEFT_OUT).contains(&self.notes.len()) {
            return Vec::new();
        }
        let spans = self.notes.iter().map(|chains| (chains.span(), chains.lacking()));
        self.logs.insert(NOTES_LEFT_OUT, encode(&spans.collect_vec()).into());
        std::mem::take(&mut self.notes)
    }

    /// Each span that was left out, with the number of nodes whose pages its sender lacked too.
    pub fn notes_left_out(&self) -> Vec<(Span, usize)> {
        let spans = self.logs.get(&NOTES_LEFT_OUT).and_then(|part| decode::<Vec<_>>(part).ok());
        spans.filter(|spans| spans.len() <= MAX_LEFT_OUT).unwrap_or_default()
    }

    /// The inverse of [`Proof::leave_out_notes`].
    pub fn put_back_notes(&mut self, notes: Vec<Arc<Chains>>) {
        self.logs.remove(&NOTES_LEFT_OUT);
        self.notes = notes;
    }

    /// Has the verifier read no pages of notes but the proof's own.
    pub(super) fn offer_notes(&self, verifier: &mut Verifier) -> Result<(), Rejected> {
        let part = self.logs.get(&NOTES).map(|part| decode::<Vec<(NodeId, Packed)>>(part));
        let pages = part.transpose().map_err(|_| Rejected::DamagedProof)?.unwrap_or_default();
        let shelf = NoteShelf::new(usize::MAX);
        for (node, page) in pages.iter().filter(|(node, _)| verifier.seal().row(*node).is_some()) {
            NotesPage::unpack(page)
                .into_iter()
                .for_each(|page| _ = shelf.insert(*node, page.into()));
        }
        let own = self.notes.iter().filter(|chains| chains.is_under(verifier.seal()));
        let own = own.map(|chains| (chains.span(), chains.clone())).collect();
        (verifier.notes.offered, *verifier.notes.chains.get_mut()) = (Some(shelf), own);
        Ok(())
    }
}

impl Serialize for Proof {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { cluster, roster_version, question, seal, logs, notes, early } = self;
        let pages = notes.iter().flat_map(|chains| chains.pages());
        let pages: BTreeMap<_, _> =
            pages.map(|(node, it)| ((node, it.reference()), it.packed())).collect();
        let pages = pages.into_iter().map(|((node, _), page)| (node, page)).collect_vec();
        let joined = early
            .par_iter()
            .filter_map(|(&it, early)| Some((it, Excerpt::joined(&logs[&it], early)?)));
        let mut logs = logs.clone();
        logs.par_extend(joined);
        logs.extend((!pages.is_empty()).then(|| (NOTES, encode(&pages).into())));
        (cluster, roster_version, question, seal, logs).serialize(serializer)
    }
}
