//! The pages of notes in a proof. A file has them all. A gateway leaves those of the nodes' own chains
//! out for a client, which has most of them from earlier questions.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use inquest_log::Packed;
use inquest_log::notes::{NoteShelf, NotesPage};
use inquest_proof::Verifier;
use inquest_roster::{NodeId, decode, encode};
use inquest_sealed::notes::{Chains, FleetPages, Span};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Serialize, Serializer};

use super::proof::{FLEET_NOTES, NOTES, NOTES_LEFT_OUT, PACKED_NOTES};
use super::{Proof, Rejected};
use crate::Excerpt;

/// A proof with more spans than this keeps its pages.
const MAX_LEFT_OUT: usize = 64;
/// Compressed pages unpack to at most so many times their size. Real ones take 2 to 6 times.
const MAX_RATIO: usize = 32;
const MAX_UNPACKED_BYTES: usize = 1 << 30;
const ZSTD_LEVEL: i32 = 3;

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

    /// The same proof [abridged](Proof::abridged) or with its chains compressed, which no earlier release reads.
    pub(super) fn for_file(&self) -> Self {
        let (mut proof, pages) = (self.clone().abridged(), self.chained_pages());
        let pages = pages.or_else(|| self.logs.get(&NOTES).cloned()).unwrap_or_default();
        if let Ok(packed) = zstd::bulk::compress(&pages, ZSTD_LEVEL)
            && (packed.len()..=most_unpacked(&packed)).contains(&pages.len())
        {
            proof.notes.clear();
            proof.logs.remove(&NOTES);
            proof.logs.insert(PACKED_NOTES, packed.into());
        }
        proof
    }

    /// None if there are none.
    fn chained_pages(&self) -> Option<Bytes> {
        let pages = self.notes.iter().flat_map(|chains| chains.pages());
        let pages: BTreeMap<_, _> =
            pages.map(|(node, it)| ((node, it.reference()), it.packed())).collect();
        let pages = pages.into_iter().map(|((node, _), page)| (node, page)).collect_vec();
        (!pages.is_empty()).then(|| encode(&pages).into())
    }

    /// Has the verifier read no pages of notes but the proof's own.
    pub(super) fn offer_notes(&self, verifier: &mut Verifier) -> Result<(), Rejected> {
        let filed = self.logs.get(&FLEET_NOTES).map(|part| decode::<Vec<Packed>>(part));
        let filed = filed.transpose().map_err(|_| Rejected::DamagedProof)?.unwrap_or_default();
        let lookups = &mut verifier.notes.lookups;
        (lookups.pages, lookups.is_offline) = (FleetPages::unpack(&filed), true);
        lookups.pages.extend(self.readings.iter().flat_map(|it| it.pages()).cloned());
        let packed = self
            .logs
            .get(&PACKED_NOTES)
            .map(|part| zstd::bulk::decompress(part, most_unpacked(part)).map(Bytes::from));
        let packed = packed.transpose().map_err(|_| Rejected::DamagedProof)?;
        let part = packed.as_ref().or(self.logs.get(&NOTES));
        let part = part.map(|part| decode::<Vec<(NodeId, Packed)>>(part));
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

fn most_unpacked(packed: &[u8]) -> usize {
    packed.len().saturating_mul(MAX_RATIO).min(MAX_UNPACKED_BYTES)
}

impl Serialize for Proof {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { cluster, roster_version, question, seal, logs, notes: _, readings, early } =
            self;
        let filed = readings.iter().flat_map(|it| it.pages());
        let filed = BTreeMap::from_iter(filed.map(|it| (it.reference(), it.packed())));
        let joined = early
            .par_iter()
            .filter_map(|(&it, early)| Some((it, Excerpt::joined(&logs[&it], early)?)));
        let mut logs = logs.clone();
        logs.par_extend(joined);
        logs.extend(self.chained_pages().map(|pages| (NOTES, pages)));
        let filed = filed.into_values().collect_vec();
        logs.extend((!filed.is_empty()).then(|| (FLEET_NOTES, encode(&filed).into())));
        (cluster, roster_version, question, seal, logs).serialize(serializer)
    }
}
