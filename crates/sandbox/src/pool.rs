//! The worker's side: a pool of keepers, which grows to the number of programs that run at once, and
//! shrinks when they are idle.

use crate::cache::random_name;
use crate::covered::{Covered, await_gone};
use crate::keeper::{cannot, no_folder};
use crate::memory_files::{Anonymous, Socket};
use crate::places::{COMMON_PREFIX, Place, Places};
use crate::printout::{Pipes, Told};
use crate::reaper::Process;
use crate::room::{Promise, Room};
use crate::saves::Callers;
use crate::secrets::{Above, Survey, Tethers};
use crate::supply::Supply;
use crate::talk::{self, Request};
use crate::timer::{self, Timer};
use crate::warden::Warden;
use crate::{Confinement, Settings, cgroups};
use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes};
use nix::sys::socket::{setsockopt, sockopt};
use nix::unistd::{self, User};
use serde::de::DeserializeOwned;
use std::collections::{HashMap, VecDeque};
use std::ffi::OsString;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path;
use std::process::{self, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Once, OnceLock, PoisonError, Weak};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};
use std::{env, io, mem};
use tablestack_client::task::Owned;
use tablestack_protocol::codec;
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::programs::Command;
use tablestack_protocol::teams::Realm;
use tablestack_worker::sandbox::{
    Ended, Exit, InputPiece, LargeInput, MemoryFile, Printout, Resident, SIGNAL_SPREAD, Sandbox,
    SandboxError, Sandboxes, Saves, Unfinished, Watchdog,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::{sleep, sleep_until, timeout};

/// Huge pages would multiply a keeper's memory.
pub const SMALL_PAGES: &str = "MIMALLOC_ALLOW_THP";
/// A keeper that has been idle for this long, or at most twice that, is let go.
const IDLE: Duration = Duration::from_secs(5);
/// An idle keeper may still be clearing the last program's litter away. After this long another keeper is used instead.
const CLEANING: Duration = Duration::from_millis(500);
/// A keeper that has been idle for this long has most likely finished clearing.
const USUAL_CLEANING: Duration = Duration::from_millis(20);
/// A keeper that has not answered this long after its program's time limit is stopped or stuck.
const OVERDUE: Duration = Duration::from_secs(5);
/// How many keepers are started for one attempt, if the secrets or the mounts change under each.
const STARTS: u32 = 4;
/// The longest answer that is accepted. A program may have taken its keeper over, so lengths are not trusted.
const ANSWER_BYTES: usize = 2 * BLOCK_BYTES;
/// Pieces of inputs wait for the next request until they come to this, and so many bytes of outputs come with their sizes.
const SMALL_BYTES: usize = 64 << 10;
/// The keeper is asked whether it could write the inputs after so many bytes. A piece counts as at least [`SMALL_BYTES`].
const UNCONFIRMED_BYTES: usize = 4 * BLOCK_BYTES;
const FENCED: &str = "the system refuses user namespaces, so this worker's credentials need Landlock, under which a \
                      program cannot read the files that it makes in the folders above them";
const UNGUARDED: &str = "this worker runs no programs, since neither user namespaces nor Landlock can hide its \
                         credentials here; start it with --run-as USER, or with --trust-programs";

#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    #[error("there is no user {0} on this machine")]
    NoSuchUser(String),
    #[error("only a worker that runs as root can run programs as another user")]
    NotRoot,
    #[error("cannot use the --cgroup, which must be of version 2, with no other process in it: {0}")]
    Cgroup(io::Error),
    #[error("cannot prepare to run programs: {0}")]
    System(#[from] io::Error),
}

pub struct Keepers(Arc<Pool>, Arc<Place>);

struct Pool {
    /// The arguments that make this executable run as a keeper.
    arguments: Vec<String>,
    environment: Vec<(OsString, OsString)>,
    settings: Settings,
    tethers: Tethers,
    places: Places,
    covered: Arc<Covered>,
    /// Longest idle first.
    idle: Mutex<VecDeque<(Keeper, Instant)>>,
    told_to_stop_at: OnceLock<Instant>,
    sweeper: Once,
    warden: Warden,
    /// Whom programs run as, if that is not the worker's user.
    user: Option<u32>,
    /// Whether this system allows secrets to be hidden, as the first keeper found.
    can_hide: OnceLock<bool>,
    /// The most free bytes that a keeper has found on the scratch disk.
    most_room: AtomicU64,
}

impl Keepers {
    /// When this executable is started with `arguments`, it must call [`keep`](crate::keep); and with `--warden`
    /// after those, [`ward`](crate::ward).
    pub fn new(arguments: &[&str], mut settings: Settings) -> Result<Keepers, SettingsError> {
        for path in
            settings.hidden.iter_mut().chain(&mut settings.access_paths).chain([&mut settings.scratch])
        {
            *path = path::absolute(&path)?;
        }
        settings.cgroup = cgroups::prepare(settings.cgroup.as_deref()).map_err(SettingsError::Cgroup)?;
        let is_ours = |name: &OsString| name.as_encoded_bytes().starts_with(b"TABLESTACK_");
        let mut environment: Vec<_> = env::vars_os().filter(|(name, _)| !is_ours(name)).collect();
        let mut other_user = None;
        if let Confinement::User(name) = &settings.confinement {
            let user = User::from_name(name).map_err(io::Error::from)?;
            let user = user.ok_or_else(|| SettingsError::NoSuchUser(name.clone()))?;
            if !unistd::geteuid().is_root() {
                return Err(SettingsError::NotRoot);
            }
            other_user = Some(user.clone());
            environment.push(("HOME".into(), user.dir.into()));
            environment.extend(["USER", "LOGNAME"].map(|variable| (variable.into(), name.into())));
        }
        let user_id = other_user.as_ref().map(|user| user.uid.as_raw());
        let places = Places::new(&settings, other_user);
        let common = places.common.clone();
        let pool = Pool {
            arguments: arguments.iter().map(|&argument| argument.into()).collect(),
            environment,
            places,
            covered: Covered::new(common.cache.realms.clone()),
            tethers: Tethers::of(&settings),
            settings,
            idle: Mutex::default(),
            told_to_stop_at: OnceLock::new(),
            sweeper: Once::new(),
            warden: Warden::new()?,
            user: user_id,
            can_hide: OnceLock::new(),
            most_room: AtomicU64::new(0),
        };
        Ok(Keepers(Arc::new(pool), common))
    }

    /// Keeps the worker's variables whose names begin with `prefix` from its programs. It comes before the first program.
    pub fn withhold(&mut self, prefix: &str) {
        let pool = Arc::get_mut(&mut self.0).expect("no program has run yet");
        pool.environment.retain(|(name, _)| !name.as_encoded_bytes().starts_with(prefix.as_bytes()));
    }

    /// The worker has been told to stop. Whoever told it may be signalling its programs too, as Slurm
    /// does, so from now on a program that a signal ends has not failed.
    pub fn expect_signals(&self) {
        self.0.told_to_stop_at.get_or_init(Instant::now);
    }

    /// The worker is about to exit. The last on its machine removes the cache of inputs.
    pub fn leave(&self) {
        // There may be no cache.
        self.0.places.caches().iter().for_each(|cache| _ = cache.leave());
    }
}

#[async_trait]
impl Sandboxes for Keepers {
    fn of_realm(self: Arc<Self>, realm: &Realm) -> Option<Arc<dyn Sandboxes>> {
        Some(Arc::new(Keepers(self.0.clone(), self.0.places.of(realm))))
    }

    async fn open(&self) -> Result<Box<dyn Sandbox>, SandboxError> {
        while let Some(mut keeper) = self.0.take_idle(&self.1) {
            if let Ok(Ok(Ok(true))) =
                timeout(CLEANING, keeper.ask(&Request::Open { is_resident: false })).await
            {
                return Ok(Box::new(self.0.hire(keeper)));
            }
        }
        Ok(Box::new(self.0.hire_new(&self.1, None).await?))
    }

    async fn start_resident(&self, command: Command) -> Result<Resident, SandboxError> {
        let (line, theirs) = socket_pair().map_err(cannot("make a socket for its program"))?;
        let (hatch, their_hatch) = Socket::new().map_err(cannot("make a socket for its program"))?;
        let printout =
            Pipes::send(&line, their_hatch, self.0.user).map_err(cannot("make pipes for its program"))?;
        let settings = self.0.settings(&self.1).await?;
        let mut secrets = Box::new(Survey::of(&settings));
        let mut hired = self.0.hire_new(&self.1, Some(&theirs)).await?;
        if self.0.can_hide.get() == Some(&false) {
            secrets.above = Above::secrets(&settings);
        }
        let (watchdog, saves) = (hired.watchdog(), hired.saves.clone());
        let ended = Owned::spawn(async move {
            let ended = hired.run_program(Request::RunResident(command)).await;
            drop(hired.keeper.take());
            ended
        });
        let (line, hatch, printout) = (Box::new(line), Box::new(hatch), Arc::new(printout));
        Ok(Resident { line, hatch, printout, ended, watchdog, secrets, saves })
    }

    fn promise_room(&self, megabytes: u32) -> Box<dyn Send + Sync> {
        Box::new(Promise::new(self.1.cache.clone(), megabytes))
    }

    async fn keep_promises(&self) {
        self.0.keep_promises().await;
    }

    fn memory_file(&self) -> io::Result<Box<dyn MemoryFile>> {
        Ok(Box::new(Anonymous::new()?))
    }

    async fn identify(&self, command: &Command) -> Option<[u8; 32]> {
        crate::executables::identify(command, &self.0.environment).await
    }

    async fn examine(&self) -> Result<(), String> {
        crate::examination::examine(self.0.settings.scratch.clone()).await
    }

    fn uptime(&self) -> Duration {
        timer::uptime()
    }
}

impl Pool {
    /// Those for a keeper of this place, whose folder then exists.
    async fn settings(&self, place: &Place) -> Result<Settings, SandboxError> {
        let mut settings =
            Settings { share: place.share.clone(), ..self.tethers.follow(self.settings.clone()) };
        if let Some(share) = place.share.clone() {
            // The common cache has what all teams read before the first directory was set.
            settings.hidden.extend([share.top().into(), self.places.common.cache.folder.clone()]);
            let prepared = tokio::task::spawn_blocking(move || share.prepare()).await;
            prepared.unwrap_or_else(|panic| Err(panic.into())).map_err(no_folder(&settings.scratch))?;
            let uncovered = self.covered.end_uncovered().await;
            self.idle().retain(|(keeper, _)| !keeper.timer.has_expired());
            await_gone(uncovered).await?;
        }
        Ok(settings)
    }

    fn has_promised(&self) -> bool {
        self.places.common.cache.promised.load(Relaxed) > 0
    }

    async fn keep_promises(&self) {
        if self.has_promised() {
            let caches = self.places.caches();
            let _ =
                tokio::task::spawn_blocking(move || caches.iter().for_each(|it| it.keep_promises())).await;
        }
    }

    fn idle(&self) -> MutexGuard<'_, VecDeque<(Keeper, Instant)>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes an idle keeper that this thread has used before, so that its answers wake no other thread.
    fn take_idle(&self, place: &Arc<Place>) -> Option<Keeper> {
        let (mut idle, thread) = (self.idle(), thread::current().id());
        let is_own =
            |(keeper, _): &(Keeper, Instant)| keeper.thread == thread && Arc::ptr_eq(&keeper.place, place);
        let rested = idle.iter().rposition(|it| is_own(it) && it.1.elapsed() >= USUAL_CLEANING);
        let position = rested.or_else(|| idle.iter().position(is_own))?;
        idle.remove(position).map(|(keeper, _)| keeper)
    }

    fn hire(self: &Arc<Pool>, keeper: Keeper) -> Hired {
        Hired {
            pool: self.clone(),
            timer: keeper.timer.clone(),
            saves: keeper.saves.clone(),
            supply: Supply::new(keeper.place.cache.clone()),
            keeper: Some(keeper),
            is_running: false,
            is_cramped: false,
            is_cleared: false,
            unconfirmed_bytes: 0,
            doubt: None,
            small_outputs: HashMap::new(),
            room_for_outputs: SMALL_BYTES as u64,
        }
    }

    /// A new keeper, with its folder open. `output` is for a resident program.
    async fn hire_new(
        self: &Arc<Pool>,
        place: &Arc<Place>,
        output: Option<&OwnedFd>,
    ) -> Result<Hired, SandboxError> {
        for _ in 0..STARTS {
            let mut hired = self.hire(self.start(place, output).await?);
            if hired.ask(Request::Open { is_resident: output.is_some() }).await? {
                return Ok(hired);
            }
            drop(hired.keeper.take());
        }
        Err(SandboxError::Interrupted)
    }

    async fn start(
        self: &Arc<Pool>,
        place: &Arc<Place>,
        output: Option<&OwnedFd>,
    ) -> Result<Keeper, SandboxError> {
        self.sweeper.call_once(|| drop(tokio::spawn(sweep(Arc::downgrade(self)))));
        let mut settings = self.settings(place).await?;
        loop {
            let failed = "start a keeper for its program";
            let mut keeper = self.spawn(place, output).map_err(cannot(failed))?;
            let begin = Request::Begin {
                settings: settings.clone(),
                folder: keeper.process.folder.clone(),
                cache: place.cache.folder.clone(),
            };
            let refusal: Option<String> = keeper.ask(&begin).await.map_err(cannot(failed))??;
            let Some(why) = refusal else {
                self.can_hide.get_or_init(|| true);
                return Ok(keeper);
            };
            if let Confinement::Fencing = settings.confinement {
                return Err(SandboxError::Blamed(Blame::Worker, format!("{UNGUARDED} ({why})")));
            }
            // Once hiding has worked, it is relied on: no program may get round it by using up a limit.
            if *self.can_hide.get_or_init(|| {
                tracing::warn!(why, "{FENCED}");
                false
            }) {
                return Err(cannot("hide the worker's credentials")(why));
            }
            // That keeper may be half inside its namespaces, where it can do nothing.
            settings.confinement = Confinement::Fencing;
            // The fence must find the cache there. An attempt does without one that cannot be made.
            let cache = place.cache.clone();
            let _ = tokio::task::spawn_blocking(move || cache.is_off() || cache.join().is_ok()).await;
        }
    }

    fn spawn(&self, place: &Arc<Place>, output: Option<&OwnedFd>) -> io::Result<Keeper> {
        let output = output.map(OwnedFd::try_clone).transpose()?.map_or_else(Stdio::null, Stdio::from);
        let home = match &place.share {
            Some(share) => share.folder.join(random_name()?),
            None => self.settings.scratch.join(format!("{COMMON_PREFIX}{}", random_name()?)),
        };
        let (ours, theirs) = socket_pair()?;
        // A block then goes in one write.
        for end in [ours.as_fd(), theirs.as_fd()] {
            setsockopt(&end, sockopt::SndBuf, &BLOCK_BYTES)?;
        }
        let (answers, requests) = ours.into_split();
        let (timer, life) = Timer::new()?;
        self.rouse_warden()?;
        let child =
            self.command("task-keeper", &[]).stdin(theirs).stdout(output).stderr(timer.share()?).spawn()?;
        let id = child.id();
        let mut process = Process::new(child, life, home, self.user);
        let timer = Arc::new(timer);
        if place.share.is_some() {
            self.covered.add(&timer);
        }
        process.put_under(&self.warden, timer.clone())?;
        let (answers, thread) = (BufReader::new(answers), thread::current().id());
        let saves = Arc::new(Callers::of(id, self.user)?);
        let (unsent, told) = Default::default();
        Ok(Keeper {
            requests,
            unsent,
            answers,
            timer,
            saves,
            owes_answer: false,
            told,
            thread,
            process,
            place: place.clone(),
        })
    }

    fn rouse_warden(&self) -> io::Result<()> {
        self.warden.rouse(|| self.command("task-warden", &["--warden"]))
    }

    fn command(&self, name: &str, more_arguments: &[&str]) -> process::Command {
        // This is the worker's own version, even after an upgrade.
        let mut command = process::Command::new("/proc/self/exe");
        command.arg0(name).args(&self.arguments).args(more_arguments).current_dir("/");
        command.env_clear().envs(self.environment.iter().cloned()).env(SMALL_PAGES, "0");
        command
    }

    async fn was_told_to_stop(&self) -> bool {
        sleep(SIGNAL_SPREAD).await;
        self.told_to_stop_at.get().is_some()
    }
}

fn socket_pair() -> io::Result<(UnixStream, OwnedFd)> {
    let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
    ours.set_nonblocking(true)?;
    Ok((UnixStream::from_std(ours)?, theirs.into()))
}

/// Dismisses idle keepers, and trims the cache. It also sees to the warden, since a busy worker may never need a new keeper.
async fn sweep(pool: Weak<Pool>) {
    while let Some(pool) = pool.upgrade() {
        sleep(IDLE).await;
        if let Err(error) = pool.rouse_warden() {
            tracing::warn!(%error, "cannot start the warden again");
        }
        let caches = pool.places.caches();
        let _ =
            tokio::task::spawn_blocking(move || caches.iter().for_each(|it| it.keep_within_limit())).await;
        let mut idle = pool.idle();
        let stale = idle.partition_point(|(_, since)| since.elapsed() > IDLE);
        let dismissed: Vec<_> = idle.drain(..stale).collect();
        drop((idle, dismissed));
    }
}

/// A keeper at work for one attempt.
struct Hired {
    pool: Arc<Pool>,
    keeper: Option<Keeper>,
    supply: Supply,
    saves: Arc<Callers>,
    timer: Arc<Timer>,
    /// Whether the attempt has yet to hear that its program has ended.
    is_running: bool,
    is_cramped: bool,
    is_cleared: bool,
    unconfirmed_bytes: usize,
    /// Set while a program's success has yet to be confirmed.
    doubt: Option<Doubt>,
    small_outputs: HashMap<String, Bytes>,
    room_for_outputs: u64,
}

/// A program has ended. Only the keeper's surviving for a while shows that no signal was the cause.
struct Doubt {
    ended_at: Instant,
    lasts: Duration,
    by_signal: bool,
    without_handler: Duration,
}

impl Hired {
    async fn run_program(&mut self, request: Request) -> Result<Ended, SandboxError> {
        self.is_running = true;
        let ended = self.await_program(request).await;
        self.is_running = false;
        ended
    }

    async fn await_program(&mut self, request: Request) -> Result<Ended, SandboxError> {
        let has_outputs = matches!(request, Request::Run(_));
        let (ended, room): (Ended, Room) = self.ask(request).await?;
        let is_of_realm = self.keeper()?.place.share.is_some();
        if ended.lacked_room && is_of_realm && self.pool.covered.will_end(&self.timer).await {
            return Err(SandboxError::Interrupted);
        }
        self.is_cramped = room.is_short(self.pool.most_room.fetch_max(room.before, Relaxed));
        // A shell passes on the signal that ended its command as a code.
        let by_signal = matches!(ended.exit, Exit::Signal(_) | Exit::Code(129..));
        let Ended { doubt: lasts, without_handler, .. } = ended;
        let lasts = lasts.min(SIGNAL_SPREAD);
        self.doubt = Some(Doubt { ended_at: Instant::now(), lasts, by_signal, without_handler });
        if !(has_outputs && ended.exit == Exit::Code(0) && ended.leftovers.is_none()) {
            self.dispel_doubt().await?;
        }
        Ok(ended)
    }

    async fn dispel_doubt(&mut self) -> Result<(), SandboxError> {
        let Some(Doubt { ended_at, lasts, by_signal, without_handler }) = self.doubt.take() else {
            return Ok(());
        };
        if !lasts.is_zero() {
            sleep_until((ended_at + lasts).into()).await;
            self.ask::<()>(Request::Ping).await?;
        }
        // The keeper survives a signal that is sent only to the worker and the program. Any program may have obeyed that:
        // one that waits for signals shows no handler.
        let told_at = self.pool.told_to_stop_at.get();
        let told_ago = told_at.and_then(|&at| (ended_at + lasts).checked_duration_since(at));
        let recently = told_ago.filter(|&ago| ago < 2 * SIGNAL_SPREAD);
        let harmless_for = if without_handler.is_zero() { without_handler } else { without_handler + lasts };
        let may_have_obeyed = recently.is_some_and(|ago| harmless_for < ago + SIGNAL_SPREAD);
        if may_have_obeyed || by_signal && self.pool.was_told_to_stop().await {
            return Err(SandboxError::Interrupted);
        }
        if recently.is_some() {
            // A signal to all processes may have killed a part of the program. It reaches the keeper too.
            sleep(SIGNAL_SPREAD).await;
            self.ask::<()>(Request::Ping).await?;
        }
        Ok(())
    }

    /// A failed attempt waits too, or the keeper's next one would inherit its mounts.
    async fn await_saves(&mut self, ended: Result<Ended, SandboxError>) -> Result<Ended, SandboxError> {
        self.is_running = true;
        let is_saved = self.saves.settle(true).await;
        self.is_running = false;
        let ended = ended?;
        if !is_saved {
            self.dispel_doubt().await?;
        }
        let unsaved = (!is_saved && ended.exit == Exit::Code(0)).then_some(Unfinished::Unsaved);
        Ok(Ended { leftovers: ended.leftovers.or(unsaved), ..ended })
    }

    /// Comes when nothing more is wanted of the folder. See [`room`](crate::room).
    async fn finish(&mut self) -> Result<(), SandboxError> {
        let is_sound = self.supply.confirm().await;
        if self.is_cramped || self.pool.has_promised() {
            self.is_cleared = self.ask::<()>(Request::Clear).await.is_ok();
            self.supply = Supply::new(self.supply.cache.clone());
        }
        is_sound
    }

    async fn dismiss(&mut self) {
        drop(self.keeper.take());
        self.timer.gone().await;
    }

    async fn ask<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, SandboxError> {
        let answer = self.keeper()?.ask(&request).await;
        self.unless_killed(answer).await
    }

    fn keeper(&mut self) -> Result<&mut Keeper, SandboxError> {
        self.keeper.as_mut().ok_or(SandboxError::Interrupted)
    }

    async fn unless_killed<T>(
        &mut self,
        answer: io::Result<Result<T, SandboxError>>,
    ) -> Result<T, SandboxError> {
        if let Ok(answer) = answer {
            return answer;
        }
        self.dismiss().await;
        if self.pool.was_told_to_stop().await {
            return Err(SandboxError::Interrupted);
        }
        Err(SandboxError::Failed("the process that kept its program was killed".into()))
    }
}

#[async_trait]
impl Sandbox for Hired {
    fn printout(&mut self) -> Arc<dyn Printout> {
        let told = Arc::<Told>::default();
        self.keeper.iter_mut().for_each(|keeper| keeper.told = Arc::downgrade(&told));
        told
    }

    fn watchdog(&self) -> Arc<dyn Watchdog> {
        self.timer.clone()
    }

    async fn append(&mut self, mut piece: InputPiece) -> Result<(), SandboxError> {
        if self.supply.is_filling() {
            return self.supply.append(piece).await;
        }
        let bytes = mem::take(&mut piece.bytes);
        let sent = self.keeper()?.tell(&Request::Append { piece, len: bytes.len() }, &bytes).await;
        self.unless_killed(sent.map(Ok)).await?;
        self.unconfirmed_bytes += bytes.len().max(SMALL_BYTES);
        if self.unconfirmed_bytes < UNCONFIRMED_BYTES {
            return Ok(());
        }
        self.unconfirmed_bytes = 0;
        self.ask(Request::Ping).await
    }

    async fn find(&mut self, input: LargeInput) -> bool {
        self.supply.find(input).await
    }

    async fn share(&mut self) -> Result<(), SandboxError> {
        self.supply.seal().await
    }

    async fn arrange(&mut self) -> Result<(), SandboxError> {
        match self.supply.found() {
            [] => Ok(()),
            found => self.ask(Request::Give(found.into())).await,
        }
    }

    async fn run(&mut self, command: Command) -> Result<Ended, SandboxError> {
        let limit = command.timeout.map_or(Duration::MAX, |limit| limit.saturating_add(OVERDUE));
        // By now the attempt has locked the entries that it needs.
        self.pool.keep_promises().await;
        if let Ok(ended) = timeout(limit, self.run_program(Request::Run(command))).await {
            let ended = self.await_saves(ended).await?;
            if ended.exit != Exit::Code(0) || ended.leftovers.is_some() {
                self.finish().await?;
            }
            return Ok(ended);
        }
        self.dismiss().await;
        Err(SandboxError::Failed("it timed out, and the process that kept its program did not answer".into()))
    }

    async fn confirm(&mut self) -> Result<(), SandboxError> {
        self.dispel_doubt().await?;
        self.finish().await
    }

    fn is_cramped(&self) -> bool {
        self.is_cramped
    }

    async fn list(&mut self, folder: &str, is_first: bool) -> Result<Vec<String>, SandboxError> {
        self.ask(Request::List { folder: folder.into(), is_first }).await
    }

    async fn size(&mut self, name: &str) -> Result<u64, SandboxError> {
        let room = self.room_for_outputs;
        let (size, bytes): (u64, Option<Bytes>) = self.ask(Request::Size { name: name.into(), room }).await?;
        if let Some(bytes) = bytes.filter(|bytes| (1..=room).contains(&(bytes.len() as u64))) {
            self.room_for_outputs -= bytes.len() as u64;
            self.small_outputs.insert(name.into(), bytes);
        }
        Ok(size)
    }

    async fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Bytes, SandboxError> {
        if let Some(bytes) = self.small_outputs.remove(name).filter(|it| offset == 0 && it.len() == len) {
            return Ok(bytes);
        }
        let answer = self.keeper()?.read(name, offset, len).await;
        self.unless_killed(answer).await
    }
}

impl Drop for Hired {
    /// A keeper that is in the middle of something is hung up on, which ends its program. An attempt that was
    /// stopped while it ran waits for that keeper to be [gone](Watchdog::gone).
    fn drop(&mut self) {
        let close = if self.is_cleared { Vec::new() } else { talk::frame(&Request::Close) };
        if let Some(mut keeper) = self.keeper.take().filter(|keeper| !keeper.owes_answer && !self.is_running)
            && !keeper.timer.has_expired()
            && (close.is_empty() || keeper.requests.try_write(&close).is_ok_and(|len| len == close.len()))
        {
            keeper.unsent.clear();
            self.pool.idle().push_back((keeper, Instant::now()));
        }
    }
}

struct Keeper {
    requests: OwnedWriteHalf,
    /// Whole requests that have no answers. They go with the next that has one.
    unsent: Vec<u8>,
    answers: BufReader<OwnedReadHalf>,
    timer: Arc<Timer>,
    saves: Arc<Callers>,
    owes_answer: bool,
    /// Where its news goes.
    told: Weak<Told>,
    /// The thread whose runtime watches the socket.
    thread: ThreadId,
    process: Process,
    place: Arc<Place>,
}

impl Keeper {
    async fn tell(&mut self, request: &Request, bytes: &[u8]) -> io::Result<()> {
        self.unsent.extend(talk::frame(request));
        if self.unsent.len() + bytes.len() <= SMALL_BYTES {
            self.unsent.extend_from_slice(bytes);
            return Ok(());
        }
        self.owes_answer = true;
        self.requests.write_all_buf(&mut Buf::chain(&mem::take(&mut self.unsent)[..], bytes)).await?;
        self.owes_answer = false;
        Ok(())
    }

    async fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Result<Bytes, SandboxError>> {
        if let Err(error) = self.ask::<()>(&Request::Read { name: name.into(), offset, len }).await? {
            return Ok(Err(error));
        }
        self.owes_answer = true;
        let mut bytes = Vec::with_capacity(len).limit(len);
        while bytes.has_remaining_mut() {
            if self.answers.read_buf(&mut bytes).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        self.owes_answer = false;
        Ok(Ok(bytes.into_inner().into()))
    }

    async fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> io::Result<Result<T, SandboxError>> {
        self.owes_answer = true;
        self.unsent.extend(talk::frame(request));
        self.requests.write_all(&mem::take(&mut self.unsent)).await?;
        let frame = hear(&mut self.answers, &self.told).await?;
        let answer = codec::decode(&frame).map_err(io::Error::other)?;
        self.owes_answer = false;
        Ok(answer)
    }
}

/// Returns the next answer, and passes on the news that comes before it.
async fn hear(answers: &mut (impl AsyncRead + Unpin), told: &Weak<Told>) -> io::Result<Vec<u8>> {
    loop {
        let header = answers.read_u32().await?;
        let len = (header & !talk::IS_NEWS) as usize;
        if len > ANSWER_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut frame = vec![0; len];
        answers.read_exact(&mut frame).await?;
        if header & talk::IS_NEWS == 0 {
            return Ok(frame);
        }
        if let Some(told) = told.upgrade() {
            told.hear(codec::decode(&frame).map_err(io::Error::other)?);
        }
    }
}
