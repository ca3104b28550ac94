//! Objects in S3, through `object_store`.

use crate::requests::{BadListing, Lister, MARKER, Sender};
use crate::threads::{RUNTIME, spawn};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, select};
use futures::stream::{self, FuturesOrdered};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use http::header::{IF_MATCH, IF_NONE_MATCH};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::client::HttpError;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, ClientConfigKey, Error, GetOptions, MultipartId, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, RetryConfig, UpdateVersion,
};
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{iter, mem};
use tablestack_protocol::Time;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::outside::{Place, Url};
use tablestack_worker::outside::{Found, Listing, Object, Origin, OutsideError, Result, Upload};

/// The size of a range that is read, and the least size of a part that is written. S3 demands at least 5 MiB of a part.
const PART_BYTES: u64 = 8 << 20;
/// S3's limit on the parts of one upload.
const MOST_PARTS: u64 = 10_000;
/// How many ranges or parts of one object are in flight.
const WINDOW: usize = 8;
/// A request that fails is repeated for this long. After that S3 counts as unavailable.
const PATIENCE: Duration = Duration::from_secs(5);
/// A server that is silent for this long is taken for dead.
const SILENCE: Duration = Duration::from_secs(60);
/// While its server answers other requests, one that sends bytes may be as slow as this.
const LEAST_BYTES_A_SECOND: u64 = 1 << 10;
/// See [`Reach::new`](crate::Reach::new).
const LEAST_OUTAGE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(500);
const TAG: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("tablestack-origin"));

pub struct Buckets {
    settings: AmazonS3Builder,
    stores: BTreeMap<String, AmazonS3>,
    /// The same buckets, for the requests that write.
    senders: BTreeMap<String, AmazonS3>,
    sender: Sender,
    patience: Option<Duration>,
}

impl Buckets {
    pub fn new(prefixes: &[Url], patience: Option<Duration>) -> Result<Buckets> {
        let settings = AmazonS3Builder::from_env();
        let get = |key| settings.get_config_value(&key);
        let is_plain =
            get(Key::S3Endpoint).or(get(Key::Endpoint)).is_some_and(|it| it.starts_with("http://"));
        // Without any of these, `object_store` would ask the machine's metadata address, unbidden.
        let sources = [Key::AccessKeyId, Key::ContainerCredentialsRelativeUri, Key::MetadataEndpoint];
        let pairs = [
            [Key::WebIdentityTokenFile, Key::RoleArn],
            [Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
        ];
        let has_keys = sources.into_iter().any(|key| get(key).is_some())
            || pairs.into_iter().any(|pair| pair.into_iter().all(|key| get(key).is_some()))
            || get(Key::SkipSignature).is_some_and(|it| it == "true");
        let retry = RetryConfig { retry_timeout: PATIENCE, ..RetryConfig::default() };
        let mut settings = settings
            .with_retry(retry)
            .with_config(Key::Client(ClientConfigKey::Timeout), "1d")
            .with_config(Key::Client(ClientConfigKey::ReadTimeout), format!("{}s", SILENCE.as_secs()));
        if is_plain {
            settings = settings.with_allow_http(true);
        }
        let (stores, senders, sender) = Default::default();
        let mut buckets = Buckets { settings, stores, senders, sender, patience };
        for prefix in prefixes {
            let Place::S3 { bucket, .. } = prefix.place() else { continue };
            if !has_keys {
                return Err(OutsideError::Failed(format!(
                    "there are no keys for {prefix}; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or \
                     AWS_SKIP_SIGNATURE=true for a public bucket"
                )));
            }
            // An error means that there is a provider already.
            #[allow(deprecated, reason = "`ring` is the provider of the cluster's own connections")]
            let _ = rustls::crypto::ring::default_provider().install_default();
            let store = buckets.settings.clone().with_bucket_name(bucket).with_http_connector(Lister).build();
            let bad = |error| OutsideError::Failed(format!("bad AWS_ variables: {error}"));
            buckets.stores.insert(bucket.into(), store.map_err(bad)?);
            let sender = buckets.sender_to(bucket, buckets.sender.clone()).map_err(bad)?;
            buckets.senders.insert(bucket.into(), sender);
        }
        Ok(buckets)
    }

    fn sender_to(&self, bucket: &str, sender: Sender) -> object_store::Result<AmazonS3> {
        let keys = self.stores[bucket].credentials().clone();
        self.settings
            .clone()
            .with_bucket_name(bucket)
            .with_credentials(keys)
            .with_http_connector(sender)
            .build()
    }

    /// Repeats a request of a transfer that `began` then, so that an outage does not undo the rest of it.
    async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        began: Instant,
        request: impl Fn() -> F,
    ) -> Result<T> {
        let mut deadline = None;
        loop {
            let patience = self.patience.unwrap_or(began.elapsed().max(LEAST_OUTAGE));
            match request().await {
                Err(OutsideError::Unavailable(_))
                    if Instant::now() < *deadline.get_or_insert_with(|| Instant::now() + patience) =>
                {
                    tokio::time::sleep(PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }

    /// Waits for a request that sends so many bytes. On a slow link it shows no sign of life, so another request must.
    async fn attend<T>(
        &self,
        url: &Url,
        bytes: usize,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let deadline = Instant::now() + SILENCE + Duration::from_secs(bytes as u64 / LEAST_BYTES_A_SECOND);
        let watch = async {
            while Instant::now() < deadline {
                tokio::time::sleep(SILENCE).await;
                if let Err(error @ OutsideError::Unavailable(_)) = self.find(url.clone()).await {
                    return Err(error);
                }
            }
            Err(OutsideError::Unavailable(format!("S3 does not answer for {url}: a request has timed out")))
        };
        select(pin!(request), pin!(watch)).await.factor_first().0
    }

    fn locate<'a>(&self, url: &'a Url) -> Result<(&AmazonS3, Path, &'a str)> {
        let unfit = || OutsideError::Failed(format!("{url} is no object of a known bucket"));
        let Place::S3 { bucket, key } = url.place() else { return Err(unfit()) };
        Ok((self.stores.get(bucket).ok_or_else(unfit)?, Path::parse(key).map_err(|_| unfit())?, bucket))
    }

    pub async fn find(&self, url: Url) -> Result<Option<Found>> {
        let (store, key, _) = self.locate(&url)?;
        if url.is_top() {
            return Ok(None);
        }
        match store.get_opts(&key, GetOptions { head: true, ..GetOptions::default() }).await {
            Ok(head) => {
                let tag = head.attributes.get(&TAG).map(|tag| tag.to_string());
                Ok(Some(Found { object: describe(url, head.meta)?, tag }))
            }
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(explain(&url, &error)),
        }
    }

    /// It stops when it has more than `limit` names.
    pub async fn list(&self, folder: Url, limit: usize) -> Result<Option<Listing>> {
        let (store, key, bucket) = self.locate(&folder)?;
        let entries =
            store.list(Some(&key)).take(limit.saturating_add(1)).map_err(|it| explain(&folder, &it));
        let top = &folder;
        let classify = |meta: ObjectMeta| async move {
            // An object whose key ends in `/` stands for a folder, whatever it holds.
            let key = meta.location.as_ref();
            let (key, is_folder) = key.strip_suffix(MARKER).map_or((key, false), |folder| (folder, true));
            let unfit = |why: &str| OutsideError::Failed(format!("{top} holds {key:?}: {why}"));
            let url = format!("s3://{bucket}/{key}").parse::<Url>().map_err(|why| unfit(&why))?;
            if key.contains(char::REPLACEMENT_CHARACTER)
                && !is_folder
                && self.find(url.clone()).await?.is_none()
            {
                return Err(unfit("its key has a character that a listing cannot show"));
            }
            Ok((describe(url, meta)?, is_folder))
        };
        let (mut entries, mut listing) = (entries.map_ok(classify).try_buffered(WINDOW).boxed(), None);
        while let Some((object, is_folder)) = entries.try_next().await? {
            let Listing { objects, folders } = listing.get_or_insert_default();
            if is_folder { folders.push(object.url) } else { objects.push(object) }
        }
        Ok(listing)
    }

    pub async fn delete(&self, url: &Url) -> Result<()> {
        let (store, key, _) = self.locate(url)?;
        store.delete(&key).await.map_err(|error| explain(url, &error))
    }

    pub async fn revoke(&self, url: &Url, id: MultipartId) -> Result<()> {
        let (store, key, _) = self.locate(url)?;
        match store.abort_multipart(&key, &id).await {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(explain(url, &error)),
        }
    }

    pub fn read(self: Arc<Self>, object: Object) -> impl Stream<Item = Result<Bytes>> {
        let (size, object) = (object.size, Arc::new(object));
        let ranges =
            (0..size).step_by(PART_BYTES as usize).map(move |start| start..size.min(start + PART_BYTES));
        let began = Instant::now();
        let ranges = stream::iter(ranges).map(move |range| {
            let (buckets, object) = (self.clone(), object.clone());
            spawn(async move { buckets.persist(began, || buckets.read_range(&object, range.clone())).await })
        });
        ranges.buffered(WINDOW).map_ok(|blocks| stream::iter(blocks).map(Ok)).try_flatten()
    }

    async fn read_range(&self, object: &Object, range: Range<u64>) -> Result<Vec<Bytes>> {
        let (store, key, _) = self.locate(&object.url)?;
        let (if_match, mut left) = (Some(object.version.clone()), (range.end - range.start) as usize);
        let blame = |error| match error {
            Error::NotFound { .. } => OutsideError::Changed(object.url.clone()),
            error => explain(&object.url, &error),
        };
        let options = GetOptions { if_match, range: Some(range.into()), ..GetOptions::default() };
        let mut chunks = store.get_opts(&key, options).await.map_err(blame)?.into_stream();
        let (mut blocks, mut block) = (Vec::new(), Vec::new());
        while let Some(chunk) = chunks.try_next().await.map_err(blame)? {
            let mut chunk = &chunk[..];
            while !chunk.is_empty() && left > 0 {
                let len = BLOCK_BYTES.min(left);
                block.reserve_exact(len - block.len());
                let (head, rest) = chunk.split_at(chunk.len().min(len - block.len()));
                block.extend_from_slice(head);
                chunk = rest;
                if block.len() == len {
                    left -= len;
                    blocks.push(mem::take(&mut block).into());
                }
            }
        }
        if left > 0 { Err(OutsideError::Changed(object.url.clone())) } else { Ok(blocks) }
    }

    pub async fn upload(self: Arc<Self>, url: Url, origin: Origin) -> Result<Parts> {
        let (store, key, bucket) = self.locate(&url)?;
        let sender = self.senders[bucket].clone();
        let (store, attributes) = (store.clone(), Attributes::from_iter([(TAG, origin.tag)]));
        let mut id = None;
        if origin.size > PART_BYTES || origin.needs_ticket {
            let options = PutMultipartOptions { attributes: attributes.clone(), ..Default::default() };
            id = Some(store.create_multipart_opts(&key, options).await.map_err(|it| explain(&url, &it))?);
        }
        let part_bytes = PART_BYTES.max(origin.size.div_ceil(MOST_PARTS)) as usize;
        let (filling, sending, sent) = Default::default();
        Ok(Parts {
            buckets: self,
            store,
            sender,
            began: Instant::now(),
            url,
            key,
            attributes,
            id,
            part_bytes,
            filling,
            filled: 0,
            sending,
            sent,
        })
    }
}

pub struct Parts {
    buckets: Arc<Buckets>,
    store: AmazonS3,
    sender: AmazonS3,
    began: Instant,
    url: Url,
    key: Path,
    attributes: Attributes,
    /// Without one, the object is sent whole when it is published.
    id: Option<MultipartId>,
    part_bytes: usize,
    filling: Vec<Bytes>,
    filled: usize,
    sending: FuturesOrdered<BoxFuture<'static, Result<PartId>>>,
    sent: Vec<PartId>,
}

impl Parts {
    /// Sends what has been filled, and waits until at most `in_flight` parts are on their way.
    async fn send(&mut self, in_flight: usize) -> Result<()> {
        let Some(id) = self.id.clone() else { return Ok(()) };
        if mem::take(&mut self.filled) > 0 || self.sent.is_empty() && self.sending.is_empty() {
            let (store, key, url) = (self.sender.clone(), self.key.clone(), self.url.clone());
            let (buckets, began) = (self.buckets.clone(), self.began);
            let (index, part) =
                (self.sent.len() + self.sending.len(), PutPayload::from_iter(self.filling.drain(..)));
            let put = async move {
                let put =
                    || store.put_part(&key, &id, index, part.clone()).map_err(|it| blame_upload(&url, &it));
                buckets.persist(began, || buckets.attend(&url, part.content_length(), put())).await
            };
            self.sending.push_back(spawn(put).boxed());
        }
        while self.sending.len() > in_flight {
            self.sent.extend(self.sending.try_next().await?);
        }
        Ok(())
    }

    async fn finish(mut self: Box<Self>, over: Option<String>) -> Result<String> {
        let Parts { buckets, url, key, began, sender, .. } = &*self;
        let published = match &self.id {
            None => {
                let update = |e_tag| PutMode::Update(UpdateVersion { e_tag: Some(e_tag), version: None });
                let (mode, attributes) = (over.map_or(PutMode::Create, update), self.attributes.clone());
                let options = PutOptions { mode, attributes, ..PutOptions::default() };
                let whole = PutPayload::from_iter(self.filling.iter().cloned());
                let put =
                    || sender.put_opts(key, whole.clone(), options.clone()).map_err(|it| explain(url, &it));
                buckets.attend(url, whole.content_length(), put()).await?
            }
            Some(id) => {
                // `object_store` completes no upload on a condition, so a client of its own adds the header.
                let (name, value) = over.map_or((IF_NONE_MATCH, "*".into()), |e_tag| (IF_MATCH, e_tag));
                let value = value.try_into().map_err(|_| OutsideError::Changed(url.clone()))?;
                let store =
                    buckets.sender_to(buckets.locate(url)?.2, buckets.sender.with_header(name, value));
                let (store, parts) = (store.map_err(|error| explain(url, &error))?, &self.sent);
                let complete =
                    || store.complete_multipart(key, id, parts.clone()).map_err(|it| blame_upload(url, &it));
                // A server may take minutes to join many parts.
                buckets.persist(*began, || buckets.attend(url, parts.len() << 10, complete())).await?
            }
        };
        self.id = None;
        Ok(published.e_tag.unwrap_or_default())
    }
}

fn blame_upload(url: &Url, error: &Error) -> OutsideError {
    match error {
        // The object was deleted, the upload was revoked, or a repeated request has found the upload completed.
        Error::NotFound { .. } => OutsideError::Changed(url.clone()),
        _ => explain(url, error),
    }
}

#[async_trait]
impl Upload for Parts {
    async fn append(&mut self, mut bytes: Bytes) -> Result<()> {
        // Some servers demand that all parts but the last have one size.
        while !bytes.is_empty() {
            let room = if self.id.is_some() { self.part_bytes - self.filled } else { bytes.len() };
            let head = bytes.split_to(room.min(bytes.len()));
            self.filled += head.len();
            self.filling.push(head);
            if self.filled == self.part_bytes {
                self.send(WINDOW * PART_BYTES as usize / self.part_bytes).await?;
            }
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        self.send(0).await
    }

    async fn ticket(&mut self) -> Result<Option<String>> {
        Ok(self.id.clone())
    }

    async fn publish(self: Box<Self>, over: Option<String>) -> Result<String> {
        spawn(self.finish(over)).await
    }
}

impl Drop for Parts {
    fn drop(&mut self) {
        if let Some(id) = self.id.take() {
            let (store, key) = (self.store.clone(), self.key.clone());
            RUNTIME.spawn(async move { store.abort_multipart(&key, &id).await });
        }
    }
}

fn describe(url: Url, meta: ObjectMeta) -> Result<Object> {
    let version = meta.e_tag.ok_or_else(|| OutsideError::Failed(format!("{url} has no ETag")))?;
    // A listing has finer times than a look at one object.
    let time = Time(meta.last_modified.timestamp().max(0) as u64 * 1_000_000);
    Ok(Object { url, real: None, hides_changes: false, known_since: None, size: meta.size, version, time })
}

/// S3's refusals quote the key's id and the session's token, so only their status and code are passed on.
fn explain(url: &Url, error: &Error) -> OutsideError {
    let causes = || iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    if let Some(why) = causes().find_map(|cause| cause.downcast_ref::<BadListing>()) {
        return OutsideError::Failed(format!("cannot list {url}: {why}"));
    }
    if causes().any(|cause| cause.is::<HttpError>()) {
        let cause = causes().last().map(ToString::to_string).unwrap_or_default();
        return OutsideError::Unavailable(format!("S3 does not answer for {url}: {cause}"));
    }
    // The type that has the status is private.
    let text = error.to_string();
    let between = |start: &str, end: &str| Some(text.split_once(start)?.1.split_once(end)?.0);
    let (status, code) = (between("status code: ", ":"), between("<Code>", "</Code>"));
    let answer = Vec::from_iter(status.into_iter().chain(code)).join(", ");
    let is_passing = status.is_some_and(|it| ["5", "408", "429"].iter().any(|start| it.starts_with(start)))
        && code != Some("NotImplemented")
        || matches!(code, Some("InternalError" | "SlowDown" | "RequestTimeout"));
    match error {
        Error::Precondition { .. } | Error::AlreadyExists { .. } => OutsideError::Changed(url.clone()),
        _ if is_passing => OutsideError::Unavailable(format!("S3 answers {answer} for {url}")),
        _ if !answer.is_empty() => OutsideError::Failed(format!("S3 refuses {url}: {answer}")),
        _ => {
            OutsideError::Failed(format!("cannot use {url}: {}", text.split('<').next().unwrap_or_default()))
        }
    }
}
