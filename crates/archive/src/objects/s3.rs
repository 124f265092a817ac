//! S3, with the key that the operator gives.
//!
//! Left to itself, `object_store` asks a cloud's metadata address when it has no key. So it is always given
//! one, and sees no other variable than those named here.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http_body_util::{BodyExt, Limited};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use rustls::{ClientConfig, RootCertStore};

use super::{Found, is_plain, plain};

const MAX_RESPONSE_BYTES: usize = 16 << 20;
/// Sooner than S3 closes an idle connection.
const MAX_IDLE: Duration = Duration::from_secs(15);
const RETRIES: usize = 2;
/// Amazon gives so many names in one request.
pub(super) const PAGE_NAMES: usize = 1_000;
pub(super) const MAX_SHORT_PAGES: usize = 16;

pub(super) struct Bucket {
    client: AmazonS3,
    prefix: String,
}

impl Bucket {
    pub fn open(
        name: &str,
        prefix: &str,
        variable: &dyn Fn(&str) -> Option<String>,
    ) -> io::Result<Self> {
        Ok(Self { client: open(name, variable)?, prefix: prefix.into() })
    }

    pub fn store(&self) -> Box<dyn ObjectStore> {
        Box::new(PrefixStore::new(self.client.clone(), self.prefix.as_str()))
    }

    /// One page of a listing, and the token for the next.
    pub async fn page(
        &self,
        folder: &str,
        wants_folders: bool,
        page_token: Option<String>,
    ) -> io::Result<(Vec<String>, Option<String>)> {
        let within = format!("{}/{folder}/", self.prefix);
        let (within, delimiter) =
            (within.trim_start_matches('/'), wants_folders.then(|| "/".into()));
        let options = PaginatedListOptions { delimiter, page_token, ..Default::default() };
        let page = self.client.list_paginated(Some(within), options).await.map_err(plain)?;
        let paths = match wants_folders {
            true => page.result.common_prefixes,
            false => page.result.objects.into_iter().map(|it| it.location).collect(),
        };
        let names = paths.iter().filter_map(|it| Some(it.as_ref().strip_prefix(within)?.into()));
        Ok((names.collect(), page.page_token.filter(|it| !it.is_empty())))
    }
}

/// What the refusal of a read says of its object. Only S3's own code counts, since a 404 may be a proxy's or
/// be about the bucket, and a 400 or 403 may be about the key.
pub(super) fn meaning<T>(refusal: io::Error, has_version: bool) -> io::Result<Found<T>> {
    let text = refusal.to_string();
    match element(&text, "Code").unwrap_or_default() {
        "NoSuchKey" | "NoSuchVersion" | "InvalidRange" => Ok(Found::Absent),
        // A version that is none, and one that marks a deletion.
        "InvalidArgument" | "MethodNotAllowed" if has_version => Ok(Found::Absent),
        // Under a key or in a class that its uploader chose. Without the right to list, also one that is missing.
        "AccessDenied" | "InvalidRequest" | "InvalidObjectState" => Ok(Found::Withheld(text)),
        code if code.starts_with("KMS.") => Ok(Found::Withheld(text)),
        _ => Err(refusal),
    }
}

/// The content of the first one.
fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once(&format!("</{name}>"))?.0)
}

/// Leaves out the names that are not plain: a liar can make any, and `object_store` fails a whole listing for
/// one of them. None unless it is a listing that says how it goes on, or else that would take it for an empty one.
fn sifted(listing: &str) -> Option<String> {
    let goes_on = element(listing, "NextContinuationToken").is_some_and(|it| !it.is_empty());
    if !listing.trim_end().ends_with("</ListBucketResult>")
        || element(listing, "IsTruncated")? == "true" && !goes_on
    {
        return None;
    }
    let sift = |xml: &str, entry: &str, field: &str| {
        let (start, end) = (format!("<{entry}>"), format!("</{entry}>"));
        let is_kept = |entry: &str| {
            let name = element(entry, field).unwrap_or_default();
            name.strip_suffix('/').unwrap_or(name).split('/').all(is_plain)
        };
        let parts = xml.split_inclusive(&end).map(|part| match part.split_once(&start) {
            Some((before, entry)) if !is_kept(entry) => before,
            _ => part,
        });
        String::from_iter(parts)
    };
    Some(sift(&sift(listing, "Contents", "Key"), "CommonPrefixes", "Prefix"))
}

fn open(bucket: &str, variable: &dyn Fn(&str) -> Option<String>) -> io::Result<AmazonS3> {
    let first =
        |names: &[&str]| names.iter().find_map(|it| variable(it).filter(|it| !it.is_empty()));
    let required = |name| {
        let text = "an archive in S3 takes AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
        first(&[name]).ok_or_else(|| io::Error::other(format!("{name} is not set; {text}")))
    };
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_access_key_id(required("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(required("AWS_SECRET_ACCESS_KEY")?)
        // Under Object Lock, Amazon takes no object without one.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_disable_bulk_delete(true)
        .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() });
    if let Some(token) = first(&["AWS_SESSION_TOKEN"]) {
        builder = builder.with_token(token);
    }
    if let Some(region) = first(&["AWS_REGION", "AWS_DEFAULT_REGION"]) {
        builder = builder.with_region(region);
    }
    let endpoint = first(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]);
    let is_plain = endpoint.as_ref().is_some_and(|it| it.starts_with("http://"));
    if let Some(endpoint) = endpoint {
        let has_host = endpoint.parse::<hyper::Uri>().is_ok_and(|it| it.host().is_some());
        if !has_host || !is_plain && !endpoint.starts_with("https://") {
            return Err(io::Error::other(format!(
                "the endpoint `{endpoint}` is not a URL of HTTPS or HTTP"
            )));
        }
        builder = builder.with_endpoint(endpoint);
    }
    builder.with_http_connector(Hyper::new(is_plain)?).build().map_err(io::Error::other)
}

/// It follows no redirect, and uses no proxy.
#[derive(Clone, Debug)]
struct Hyper(Client<HttpsConnector<connect::HttpConnector>, HttpRequestBody>);

impl Hyper {
    /// A machine that speaks only plain HTTP may have no certificates.
    fn new(is_plain: bool) -> io::Result<Self> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let tls = tls.map_err(io::Error::other)?;
        let tls = match is_plain {
            true => tls.with_root_certificates(RootCertStore::empty()),
            false => tls.with_native_roots()?,
        };
        let mut tcp = connect::HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls.with_no_client_auth());
        let connector = connector.https_or_http().enable_http1().wrap_connector(tcp);
        let mut builder = Client::builder(TokioExecutor::new());
        Ok(Self(builder.pool_timer(TokioTimer::new()).pool_idle_timeout(MAX_IDLE).build(connector)))
    }
}

impl HttpConnector for Hyper {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Hyper {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type=2"));
        let response = self.0.request(request).await.map_err(|error| {
            let kind =
                if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
            let first: &dyn std::error::Error = &error;
            let cause = std::iter::successors(Some(first), |it| it.source()).last();
            HttpError::new(kind, io::Error::other(cause.unwrap_or(first).to_string()))
        })?;
        let (head, body) = response.into_parts();
        let body = HttpResponseBody::new(Limited::new(body, MAX_RESPONSE_BYTES).map_err(broken));
        if !is_listing || !head.status.is_success() {
            return Ok(HttpResponse::from_parts(head, body));
        }
        let listing = sifted(&String::from_utf8_lossy(&body.bytes().await?));
        let listing = listing.ok_or_else(|| broken("the reply is no whole listing".into()))?;
        Ok(HttpResponse::from_parts(head, listing.into()))
    }
}

fn broken(error: Box<dyn std::error::Error + Send + Sync>) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Interrupted, error)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No client is made, so nothing can be sent.
    #[test]
    fn without_a_key_of_its_own_it_asks_nobody_for_one() {
        let all_but = |missing| move |name: &str| (name != missing).then(|| "given".to_owned());
        for missing in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
            let error = open("logs", &all_but(missing)).unwrap_err().to_string();
            assert!(error.starts_with(&format!("{missing} is not set")), "{error}");
        }
        assert!(open("logs", &|_| Some(String::new())).is_err());
    }
}
