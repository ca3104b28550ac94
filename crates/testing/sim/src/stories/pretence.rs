//! Programs and a bucket, in memory.

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tablestack_protocol::Time;
use tablestack_protocol::capture::Capture;
use tablestack_protocol::outside::Url;
use tablestack_protocol::programs::Command;
use tablestack_sim_core::chance::a_while;
use tablestack_sim_core::world::lock;
use tablestack_worker::outside::{
    self, Found, Listing, Location, Object, Origin, Outside, OutsideError, Upload,
};
use tablestack_worker::sandbox::{
    Ended, Exit, InputPiece, LargeInput, Printout, Resident, Sandbox, SandboxError, Sandboxes, Watchdog,
};
use tokio::time::{Instant, sleep};

/// It knows two programs. `write MILLIS TEXT NAME...` makes files, and `show MILLIS` lists its inputs in `out`.
pub struct Programs(pub Instant);

#[derive(Default)]
struct Folder(BTreeMap<String, Bytes>);

#[derive(Default)]
struct Silence([Mutex<Capture>; 2]);

#[async_trait]
impl Sandboxes for Programs {
    async fn open(&self) -> Result<Box<dyn Sandbox>, SandboxError> {
        Ok(Box::<Folder>::default())
    }

    async fn start_resident(&self, _: Command) -> Result<Resident, SandboxError> {
        Err(SandboxError::Failed("there is no Python".into()))
    }

    fn uptime(&self) -> Duration {
        self.0.elapsed()
    }
}

impl Printout for Silence {
    fn streams(&self) -> [MutexGuard<'_, Capture>; 2] {
        self.0.each_ref().map(lock)
    }
}

#[async_trait]
impl Watchdog for Silence {
    fn set(&self, _: Duration) -> Result<(), SandboxError> {
        Ok(())
    }

    async fn gone(&self) {}
}

#[async_trait]
impl Sandbox for Folder {
    fn printout(&mut self) -> Arc<dyn Printout> {
        Arc::<Silence>::default()
    }

    fn watchdog(&self) -> Arc<dyn Watchdog> {
        Arc::<Silence>::default()
    }

    async fn append(&mut self, InputPiece { name, bytes, .. }: InputPiece) -> Result<(), SandboxError> {
        self.0.extend((!name.ends_with('/')).then_some((name, bytes)));
        Ok(())
    }

    async fn find(&mut self, _: LargeInput) -> bool {
        false
    }

    async fn share(&mut self) -> Result<(), SandboxError> {
        Ok(())
    }

    async fn arrange(&mut self) -> Result<(), SandboxError> {
        Ok(())
    }

    async fn run(&mut self, Command { argv, .. }: Command) -> Result<Ended, SandboxError> {
        sleep(Duration::from_millis(argv[1].parse().unwrap())).await;
        if let [_, _, text, names @ ..] = &argv[..] {
            self.0.extend(names.iter().map(|name| (name.clone(), text.clone().into())));
        } else {
            let shown =
                self.0.iter().map(|(name, bytes)| format!("{name}={} ", String::from_utf8_lossy(bytes)));
            self.0.insert("out".into(), String::from_iter(shown).into());
        }
        let [stdout, stderr] = Silence::default().so_far();
        let (leftovers, lacked_room, without_handler, doubt, usage) = Default::default();
        Ok(Ended {
            exit: Exit::Code(0),
            leftovers,
            stdout,
            stderr,
            lacked_room,
            without_handler,
            doubt,
            usage,
        })
    }

    async fn confirm(&mut self) -> Result<(), SandboxError> {
        Ok(())
    }

    async fn list(&mut self, folder: &str, is_first: bool) -> Result<Vec<String>, SandboxError> {
        Ok(self
            .0
            .keys()
            .filter(|_| is_first)
            .filter_map(|it| Some(it.strip_prefix(folder)?.into()))
            .collect())
    }

    async fn size(&mut self, name: &str) -> Result<u64, SandboxError> {
        Ok(self.0[name].len() as u64)
    }

    async fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Bytes, SandboxError> {
        Ok(self.0[name].slice(offset as usize..offset as usize + len))
    }
}

/// Like S3, it has versions that come from the bytes. Requests are slow, sometimes fail, and arrive though their sender has died.
#[derive(Clone)]
pub struct Bucket(Arc<Mutex<Contents>>);

struct Contents {
    /// All that each object has held, with its tag.
    objects: BTreeMap<Url, Vec<(String, String)>>,
    tickets: BTreeSet<String>,
    random: SmallRng,
}

struct Sending {
    bucket: Bucket,
    url: Url,
    tag: String,
    ticket: Option<String>,
    text: String,
}

impl Bucket {
    pub fn new(seed: u64) -> Bucket {
        let (objects, tickets) = Default::default();
        Bucket(Arc::new(Mutex::new(Contents { objects, tickets, random: SmallRng::seed_from_u64(seed) })))
    }

    pub fn history(&self, url: &Url) -> Vec<String> {
        lock(&self.0).objects.get(url).into_iter().flatten().map(|(text, _)| text.clone()).collect()
    }

    async fn travel(&self) -> outside::Result<()> {
        let (time, is_lost) = {
            let random = &mut lock(&self.0).random;
            let longest = Duration::from_millis(if random.random_ratio(1, 20) { 12_000 } else { 300 });
            (a_while(random, longest), random.random_ratio(1, 40))
        };
        sleep(time).await;
        if is_lost { Err(OutsideError::Unavailable("the bucket is away".into())) } else { Ok(()) }
    }

    fn now(&self, url: &Url) -> Option<Found> {
        let (version, tag) = lock(&self.0).objects.get(url)?.last()?.clone();
        let object = Object {
            url: url.clone(),
            real: None,
            hides_changes: false,
            known_since: None,
            size: version.len() as u64,
            version,
            time: Time(0),
        };
        Some(Found { object, tag: Some(tag) })
    }
}

#[async_trait]
impl Outside for Bucket {
    async fn locate(&self, folder: &Url) -> outside::Result<Location> {
        Ok(Location { url: folder.clone(), mount_point: None, bare_folders: Vec::new() })
    }

    async fn find(&self, url: &Url) -> outside::Result<Option<Found>> {
        self.travel().await.map(|()| self.now(url))
    }

    async fn list(&self, folder: &Url, _: usize) -> outside::Result<Option<Listing>> {
        self.travel().await?;
        let urls =
            Vec::from_iter(lock(&self.0).objects.keys().filter(|it| folder.suffix_of(it).is_some()).cloned());
        let objects = Vec::from_iter(urls.iter().filter_map(|url| Some(self.now(url)?.object)));
        Ok((!objects.is_empty()).then_some(Listing { objects, folders: Vec::new() }))
    }

    fn read(&self, object: &Object) -> BoxStream<'static, outside::Result<Bytes>> {
        let (bucket, Object { url, version, .. }) = (self.clone(), object.clone());
        let read = async move {
            let is_same = bucket.find(&url).await?.is_some_and(|it| it.object.version == version);
            if is_same { Ok(version.into()) } else { Err(OutsideError::Changed(url)) }
        };
        stream::once(read).boxed()
    }

    async fn make_folder(&self, _: &Url) -> outside::Result<()> {
        Ok(())
    }

    async fn upload(&self, url: &Url, origin: &Origin) -> outside::Result<Box<dyn Upload>> {
        self.travel().await?;
        let mut contents = lock(&self.0);
        let ticket = origin.needs_ticket.then(|| contents.random.random::<u64>().to_string());
        contents.tickets.extend(ticket.clone());
        let (bucket, url, tag) = (self.clone(), url.clone(), origin.tag.clone());
        Ok(Box::new(Sending { bucket, url, tag, ticket, text: String::new() }))
    }

    async fn revoke(&self, _: &Url, ticket: String) -> outside::Result<()> {
        self.travel().await.map(|()| _ = lock(&self.0).tickets.remove(&ticket))
    }
}

#[async_trait]
impl Upload for Sending {
    async fn append(&mut self, bytes: Bytes) -> outside::Result<()> {
        self.text += &String::from_utf8_lossy(&bytes);
        Ok(())
    }

    async fn flush(&mut self) -> outside::Result<()> {
        self.bucket.travel().await
    }

    async fn ticket(&mut self) -> outside::Result<Option<String>> {
        Ok(self.ticket.clone())
    }

    async fn publish(self: Box<Self>, over: Option<String>) -> outside::Result<String> {
        let Sending { bucket, url, tag, ticket, text } = *self;
        let request = async move {
            bucket.travel().await?;
            let is_live = ticket.is_none_or(|it| lock(&bucket.0).tickets.remove(&it));
            if !is_live || bucket.now(&url).map(|it| it.object.version) != over {
                return Err(OutsideError::Changed(url));
            }
            lock(&bucket.0).objects.entry(url).or_default().push((text.clone(), tag));
            bucket.travel().await.map(|()| text)
        };
        tokio::spawn(request)
            .await
            .unwrap_or_else(|_| Err(OutsideError::Unavailable("the run has ended".into())))
    }
}
