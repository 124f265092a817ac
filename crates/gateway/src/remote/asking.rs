//! One question that the gateway runs, from its request to its checked proof.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::{HeaderValue, Method, Request};
use bytes::Bytes;
use futures_util::future::{Either, select};
use http_body_util::Full;
use inquest_check::seal::Uncertified;
use inquest_check::{Certified, Cluster, Proof, Question, Rejected, Subject, Verdict};
use inquest_query::{behind, in_front};
use inquest_roster::{decode, encode};
use itertools::Itertools;

use super::{Answered, Basis, Remote, RemoteError};
use crate::format::Proven;
use crate::outbox::{PARTS, RELEASE, TICKET};

/// A gateway uses several seals at a time, for windows of different ages.
const KEPT_SEALS: usize = 8;

/// A proof's checked seal, and the cluster as of its roster version.
#[derive(Clone)]
pub(super) struct Sealed {
    pub then: Arc<Cluster>,
    pub seal: Certified,
}

impl Remote {
    /// Has the gateway run the question, and checks its proof.
    pub(crate) async fn ask_for_proof(&self, question: &Question) -> Result<Answered, RemoteError> {
        self.asked.fetch_add(1, Relaxed);
        let (Proven { proof, hints, stats }, sealed) = match self.prove_in_parts(question).await {
            Ok(Some(reply)) => reply,
            Ok(None) | Err(RemoteError::CutShort { .. }) => self.prove_whole(question).await?,
            Err(error) => return Err(error),
        };
        let (cluster, gives_way) =
            (self.cluster(), proof.is_large() && self.asked.load(Relaxed) > 1);
        let check = move || {
            let checked = proof.check_knowing(&cluster, Some(sealed.seal), hints);
            let (Verdict { mut answer, .. }, _) = checked.map_err(RemoteError::Rejected)?;
            (answer.stats.bytes, answer.stats.round_trips) = (stats.bytes, stats.round_trips);
            Ok(Answered { answer, basis: Basis::Sent(proof.into()) })
        };
        if gives_way { behind(check).await } else { in_front(check).await }
    }

    /// None if a part was lost, or the gateway no longer has all the notes that it used.
    async fn prove_in_parts(
        &self,
        question: &Question,
    ) -> Result<Option<(Proven, Sealed)>, RemoteError> {
        let (ticket, mut known) = (rand::random::<u64>(), self.seals.lock().clone());
        let mut request = self.proof_request(question, &known)?;
        request.headers_mut().insert(TICKET, ticket.into());
        let (reply, collecting) =
            (pin!(self.send(request)), pin!(self.collect(ticket, question, known.clone())));
        let (reply, collected) = match select(reply, collecting).await {
            Either::Left((reply, collecting)) => (reply?, Either::Left(collecting)),
            Either::Right((collected, reply)) => (reply.await?, Either::Right(async { collected })),
        };
        let parts = match reply.headers().get(PARTS).filter(|&count| count != "0") {
            None => None,
            Some(count) => match collected.await {
                Some(collected) if *count == collected.count.to_string() => {
                    known.push(collected.seal);
                    Some(collected.parts)
                }
                _ => return Ok(None),
            },
        };
        let (mut proven, sealed) = self.open(question, reply.into_body(), &known).await?;
        parts.iter().for_each(|parts| proven.proof.put_back_parts(parts));
        let spans = proven.proof.notes_left_out();
        if !spans.is_empty() {
            let Some(notes) = self.notes(&sealed, &spans).await? else { return Ok(None) };
            proven.proof.put_back_notes(notes);
        }
        Ok(Some((proven, sealed)))
    }

    async fn prove_whole(&self, question: &Question) -> Result<(Proven, Sealed), RemoteError> {
        let known = self.seals.lock().clone();
        let reply = self.send(self.proof_request(question, &known)?).await?;
        self.open(question, reply.into_body(), &known).await
    }

    fn proof_request(
        &self,
        question: &Question,
        known: &[Certified],
    ) -> Result<Request<Full<Bytes>>, RemoteError> {
        let known = known.iter().map(|it| it.seal().header.hash()).collect_vec();
        let mut request = self.request(Method::POST, "/api/proof", encode(&(question, known)))?;
        request.headers_mut().insert(RELEASE.0, HeaderValue::from_static(RELEASE.1));
        Ok(request)
    }

    async fn open(
        &self,
        question: &Question,
        reply: Bytes,
        known: &[Certified],
    ) -> Result<(Proven, Sealed), RemoteError> {
        let mut proven: Proven =
            in_front(move || decode(&reply)).await.map_err(|_| self.garbled())?;
        let sealed = self.certify(question, &mut proven.proof, known).await?;
        Ok((proven, sealed))
    }

    /// Checks that a proof is for the question, and gives it back its seal if that is only named.
    pub(super) async fn certify(
        &self,
        question: &Question,
        proof: &mut Proof,
        known: &[Certified],
    ) -> Result<Sealed, RemoteError> {
        let known = known.iter().find(|known| known.seal().header == proof.seal.header);
        if let Some(known) = known {
            proof.seal = known.seal().clone();
        }
        if !is_same(question, proof.question()) {
            return Err(RemoteError::OtherQuestion);
        }
        let certify = || {
            let (cluster, proof, known) = (self.cluster(), proof.clone(), known.cloned());
            in_front(move || match proof.has_former_notaries(cluster.rosters()) {
                true => Err(Uncertified::Former.into()),
                false => proof.certify(&cluster, known),
            })
        };
        let certified = match certify().await {
            Err(Rejected::OldRoster(_)) => {
                self.refresh_roster().await?;
                certify().await
            }
            certified => certified,
        };
        let (then, seal) = certified.map_err(RemoteError::Rejected)?;
        proof.seal = seal.seal().clone();
        if seal.is_whole() {
            let seals = &mut *self.seals.lock();
            seals.retain(|other| other.seal().header != seal.seal().header);
            seals.insert(0, seal.clone());
            seals.truncate(KEPT_SEALS);
        }
        Ok(Sealed { then: Arc::new(then), seal })
    }
}

/// A question about one record takes its window from that record, and the check dates it again.
fn is_same(asked: &Question, proven: &Question) -> bool {
    let same_scope = match asked.subject {
        Subject::Event { .. } => asked.scope.lookback_ms == proven.scope.lookback_ms,
        _ => asked.scope == proven.scope,
    };
    same_scope && asked.subject == proven.subject
}
