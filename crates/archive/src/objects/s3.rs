//! S3, with the key that the operator gives.
//!
//! Left to itself, `object_store` asks a cloud's metadata address when it has no key. So it is always given
//! one, and sees no other variable than those named here.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};
use object_store::{ClientOptions, RetryConfig};
use rustls::{ClientConfig, RootCertStore};

const MAX_RESPONSE_BYTES: usize = 16 << 20;
/// Sooner than S3 closes an idle connection.
const MAX_IDLE: Duration = Duration::from_secs(15);
const RETRIES: usize = 2;

pub(super) fn open(
    bucket: &str,
    variable: &dyn Fn(&str) -> Option<String>,
) -> io::Result<AmazonS3> {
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
        let has_version = request.uri().query().is_some_and(|it| it.contains("versionId="));
        let mut response = self.0.request(request).await.map_err(|error| {
            let kind =
                if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
            let first: &dyn std::error::Error = &error;
            let cause = std::iter::successors(Some(first), |it| it.source()).last();
            HttpError::new(kind, io::Error::other(cause.unwrap_or(first).to_string()))
        })?;
        // A liar can cut its object short, or name a version that is none. The store has not failed then.
        let status = response.status();
        if status == StatusCode::RANGE_NOT_SATISFIABLE
            || has_version && status == StatusCode::BAD_REQUEST
        {
            *response.status_mut() = StatusCode::NOT_FOUND;
        }
        let broken = |error| HttpError::new_boxed(HttpErrorKind::Interrupted, error);
        let bounded = |body| Limited::new(body, MAX_RESPONSE_BYTES).map_err(broken);
        Ok(response.map(|body| HttpResponseBody::new(bounded(body))))
    }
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
