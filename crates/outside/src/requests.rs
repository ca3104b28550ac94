//! What `object_store` cannot do to a request or its answer.

use async_trait::async_trait;
use http::header::{HeaderName, HeaderValue};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use std::fmt;
use std::sync::{Arc, OnceLock};

/// A listed key that ends in `/` is given this last part, since `object_store` would drop the `/`.
pub const MARKER: &str = "tablestack-folder-marker-5c1e07d2b3a94f68";

/// Its clients leave it to their caller to notice silence: `reqwest` would count the time of sending as silent.
/// Its clones share their connections.
#[derive(Clone, Debug, Default)]
pub struct Sender {
    client: Arc<OnceLock<HttpClient>>,
    header: Option<(HeaderName, HeaderValue)>,
}

impl Sender {
    pub fn with_header(&self, name: HeaderName, value: HeaderValue) -> Sender {
        Sender { client: self.client.clone(), header: Some((name, value)) }
    }
}

impl HttpConnector for Sender {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        if self.client.get().is_none() {
            let options = options.clone().with_read_timeout_disabled();
            let _ = self.client.set(ReqwestConnector::default().connect(&options)?);
        }
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Sender {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        request.headers_mut().extend(self.header.clone());
        self.client.get().expect("`connect` has set it").execute(request).await
    }
}

/// Its clients keep a listing from passing for what it is not.
#[derive(Debug)]
pub struct Lister;

#[derive(Debug)]
struct ListingClient(HttpClient);

/// Why a listing is of no use.
#[derive(Debug)]
pub struct BadListing(&'static str);

impl HttpConnector for Lister {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ListingClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait]
impl HttpService for ListingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|it| it.split('&').any(|it| it == "list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let page = check(&String::from_utf8_lossy(&body.bytes().await?));
        Ok(HttpResponse::from_parts(
            head,
            page.map_err(|it| HttpError::new(HttpErrorKind::Unknown, it))?.into(),
        ))
    }
}

/// XML escapes each `<` in a key, so no key can pass for a tag.
fn check(page: &str) -> Result<String, BadListing> {
    let value = |tag: &str| page.split_once(tag).and_then(|(_, rest)| rest.split('<').next()).map(str::trim);
    if value("<IsTruncated>") == Some("true") && value("<NextContinuationToken>").is_none_or(str::is_empty) {
        return Err(BadListing(
            "the server has cut its listing short, and lacks ListObjectsV2 to continue it",
        ));
    }
    if page.contains("<Key>/") {
        return Err(BadListing("a key begins with /"));
    }
    Ok(page.replace("/</Key>", &format!("/{MARKER}</Key>")))
}

impl fmt::Display for BadListing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }
}

impl std::error::Error for BadListing {}
