//! Fetching the notes that a proof leaves out, and that earlier questions have not brought.

use std::sync::Arc;

use axum::http::Method;
use bytes::Bytes;
use inquest_check::Question;
use inquest_check::notes::{Chains, NotesRequest, Received, Span};
use inquest_query::in_front;
use inquest_roster::{decode, encode};

use super::asking::Sealed;
use super::{Remote, RemoteError};
use crate::Cause;

const MAX_REQUESTS: usize = 16;

impl Remote {
    /// Begins to fetch those that the question will probably need.
    pub(super) fn fetch_notes_ahead(&self, question: &Question, sealed: &Sealed) {
        let span = Span::of_trials(question, &sealed.then, &sealed.seal);
        let span = span.filter(|&span| Chains::known(&sealed.then, &sealed.seal, span).is_none());
        let (Some(span), remote, sealed) = (span, self.clone(), sealed.clone()) else { return };
        tokio::spawn(async move {
            if let Ok(Some(notes)) = remote.notes(&sealed, &[(span, 0)]).await {
                in_front(move || notes.iter().for_each(|it| it.prepare(&sealed.then))).await;
            }
        });
    }

    /// Each span comes with how many nodes' pages it may lack. None if the gateway has too few.
    pub(super) async fn notes(
        &self,
        sealed: &Sealed,
        spans: &[(Span, usize)],
    ) -> Result<Option<Vec<Arc<Chains>>>, RemoteError> {
        let known = spans.iter().map(|it| Chains::known(&sealed.then, &sealed.seal, it.0));
        if let Some(known) = known.collect() {
            return Ok(Some(known));
        }
        let (_turn, received) = (self.notes_turn.lock().await, Arc::new(Received::default()));
        let mut fetched: Option<(NotesRequest, Bytes)> = None;
        for _ in 0..MAX_REQUESTS {
            let (Sealed { then, seal }, last) = (sealed.clone(), fetched.take());
            let (received, wanted) = (received.clone(), spans.to_vec());
            let (chains, is_stuck) = in_front(move || {
                let accept = |(request, pages): (NotesRequest, Bytes)| {
                    received.accept(&then, &request, &decode(&pages).unwrap_or_default())
                };
                let is_stuck = last.map(accept) == Some(0);
                (
                    Vec::from_iter(wanted.iter().map(|it| received.chains(&then, &seal, it.0))),
                    is_stuck,
                )
            })
            .await;
            let lacks_more = chains.iter().zip(spans).any(|(chains, it)| chains.lacking() > it.1);
            match Chains::request(&chains, &sealed.then).filter(|_| lacks_more) {
                None => return Ok(Some(chains)),
                Some(_) if is_stuck => break,
                Some(request) => {
                    match self.call(Method::POST, "/api/notes", encode(&request)).await {
                        Err(RemoteError::Refused(problem)) if problem.cause == Cause::Busy => break,
                        pages => fetched = Some((request, pages?)),
                    }
                }
            }
        }
        Ok(None)
    }
}
