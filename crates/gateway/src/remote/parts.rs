//! Collecting the [parts](crate::outbox) of a proof, and checking each as it comes.

use std::sync::Arc;

use axum::http::Method;
use futures_util::stream::{select_all, try_unfold};
use futures_util::{StreamExt, TryStreamExt, stream};
use inquest_check::{Certified, Parts, Question};
use inquest_query::in_front;
use inquest_roster::{decode, encode};

use super::{MAX_REPLY_BYTES, REPLY_WAIT, Remote, RemoteError};
use crate::outbox::Part;

/// So many requests are out at a time. The gateway packs one part while another travels.
const REQUESTS: usize = 3;

pub(super) struct Collected {
    pub count: usize,
    pub seal: Certified,
    pub parts: Arc<Parts>,
}

impl Remote {
    /// Ends with the gateway's walk. None if there was no part, or if one was lost.
    pub(super) async fn collect(
        &self,
        ticket: u64,
        question: &Question,
        known: Vec<Certified>,
    ) -> Option<Collected> {
        let (mut first, bytes) = self.next_part(ticket, true).await.ok()??;
        let sealed = self.certify(question, &mut first.blank.take()?, &known).await.ok()?;
        self.fetch_notes_ahead(question, &sealed);
        let parts = Arc::new(Parts::new(sealed.then, sealed.seal.clone(), question.clone()).ok()?);
        let next =
            move |()| async move { self.next_part(ticket, false).await.map(|it| it.zip(Some(()))) };
        let later = select_all([(); REQUESTS].map(|()| Box::pin(try_unfold((), next))));
        let (mut count, mut total) = (0, 0);
        let all = stream::iter([Ok((first, bytes))]).chain(later).map_err(drop);
        let adding = all.try_for_each_concurrent(None, |(part, bytes): (Part, usize)| {
            (count, total) = (count + 1, total + bytes);
            let parts = (total <= MAX_REPLY_BYTES).then(|| parts.clone());
            in_front(move || parts.map(|parts| parts.add(part.logs)).ok_or(()))
        });
        tokio::time::timeout(REPLY_WAIT, adding).await.ok()?.ok()?;
        Some(Collected { count, seal: sealed.seal, parts })
    }

    /// With its size. A part is handed out only once, so the request is never repeated.
    async fn next_part(
        &self,
        ticket: u64,
        is_first: bool,
    ) -> Result<Option<(Part, usize)>, RemoteError> {
        let request = self.request(Method::POST, "/api/parts", encode(&(ticket, is_first)))?;
        let reply = self.send(request).await?.into_body();
        let part: Option<Part> = decode(&reply).map_err(|_| self.garbled())?;
        Ok(part.zip(Some(reply.len())))
    }
}
