//! What a worker needs of its machine to run a real program. This crate has no processes or disks of
//! its own, so that the simulator can run it: whoever makes the [`Host`](crate::Host) brings them.

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::os::fd::BorrowedFd;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;
use std::{fmt, io};
use tablestack_client::task::Owned;
use tablestack_protocol::Time;
use tablestack_protocol::capture::{Capture, Captured};
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::programs::Command;
use tablestack_protocol::resources::Usage;
use tablestack_protocol::teams::Realm;
use tokio::io::{AsyncRead, AsyncWrite};

/// Tells a program its slots. A sandbox derives the program's thread counts from this variable of its command.
pub const SLOTS_VARIABLE: &str = "TABLESTACK_SLOTS";
/// The most [`LargeInput`]s of one attempt. The options of a mount must name them all within a page.
pub const LARGE_INPUTS: usize = 64;
/// The most files and folders in one input or output.
pub const FOLDER_ITEMS: usize = 200_000;
/// Tells a program its memory. A sandbox kills a program that passes this variable of its command.
pub const MEMORY_VARIABLE: &str = "TABLESTACK_MEMORY_MB";
/// Each lists a program's GPUs, with commas between them.
pub const GPU_VARIABLES: [&str; 2] = ["CUDA_VISIBLE_DEVICES", "TABLESTACK_GPUS"];
/// How long the processes that a program leaves may run on, if it has no time limit.
pub const LEFTOVER_WAIT: Duration = Duration::from_secs(60);
/// An interpreter exits with this if its task's other processes are to be killed, as a keeper does after any code but 0.
pub const EXIT_WITHOUT_LEFTOVERS: u8 = 113;
/// When all of a worker's processes are told to stop, the last may hear of it this much later than the first.
pub const SIGNAL_SPREAD: Duration = Duration::from_millis(250);

/// How long to wait before the end of a program or function is believed.
///
/// Slurm, or a machine that shuts down, sends SIGTERM to one process after another. A program that hears first may stop
/// early and exit with 0, and Linux tells nobody why. Only the signal's arrival at the keeper shows it. The wait delays the
/// result, so it is in proportion to the time that the work `ran`. Work that has no handler dies of the signal, and needs
/// only a short wait, for a shell that has outlived the first command of its pipe.
pub fn signal_wait(ran: Duration, handles_sigterm: bool) -> Duration {
    let wait = if handles_sigterm { ran / 2 } else { ran / 50 };
    Duration::from_millis(wait.min(SIGNAL_SPREAD).as_millis() as u64)
}

#[async_trait]
pub trait Sandboxes: Send + Sync {
    /// Those whose files only this realm's programs can read. `None` means that these keep no programs apart.
    fn of_realm(self: Arc<Self>, _: &Realm) -> Option<Arc<dyn Sandboxes>> {
        None
    }
    async fn open(&self) -> Result<Box<dyn Sandbox>, SandboxError>;
    /// Starts a program that serves one task after another, in a sandbox of its own.
    async fn start_resident(&self, command: Command) -> Result<Resident, SandboxError>;
    /// Counts a task's `disk_mb` as promised, until the answer is dropped.
    fn promise_room(&self, _megabytes: u32) -> Box<dyn Send + Sync> {
        Box::new(())
    }
    /// Frees the promised room of what is only kept in case. [`Sandbox::run`] does that by itself.
    async fn keep_promises(&self) {}
    fn memory_file(&self) -> io::Result<Box<dyn MemoryFile>> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// The hash of the file that the command would run, unless that is in the task's folder or cannot be found.
    async fn identify(&self, _: &Command) -> Option<[u8; 32]> {
        None
    }
    /// Tries what every program needs of the machine, and says what is lacking. It hangs if the scratch disk does.
    async fn examine(&self) -> Result<(), String> {
        Ok(())
    }
    /// The time since the machine started. Unlike the monotonic clock, it goes on while the machine is suspended.
    fn uptime(&self) -> Duration;
}

/// Ends a sandbox's processes at a deadline, with no help from the worker.
#[async_trait]
pub trait Watchdog: Send + Sync {
    /// The deadline is an [uptime](Sandboxes::uptime). Setting one that has passed is an error.
    fn set(&self, deadline: Duration) -> Result<(), SandboxError>;
    /// Returns once nothing is left of a sandbox that was dropped while its program ran.
    async fn gone(&self);
}

pub trait Duplex: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Duplex for T {}

/// A file in memory, which resident programs can map.
#[async_trait]
pub trait MemoryFile: Send + Sync {
    async fn append(&self, bytes: Bytes) -> io::Result<()>;
    /// Nobody can change it after this. Returns its size.
    fn seal(&self) -> io::Result<u64>;
    async fn read(&self, offset: u64, len: usize) -> io::Result<Bytes>;
    fn descriptor(&self) -> BorrowedFd<'_>;
}

/// A socket through which a resident program is given files, each with one byte.
pub trait Hatch: Send + Sync {
    fn pass(&self, file: &dyn MemoryFile) -> io::Result<()>;
}

pub struct Resident {
    /// The other end of its standard input, which is a socket.
    pub line: Box<dyn Duplex>,
    /// It gets its end after the two pipes.
    pub hatch: Box<dyn Hatch>,
    /// What it prints into two pipes. It gets those with the first byte on its line, and is to make them its standard
    /// output and standard error. What it prints before that is in [`Ended`].
    pub printout: Arc<dyn Printout>,
    /// Dropping this ends all its processes.
    pub ended: Owned<Result<Ended, SandboxError>>,
    pub watchdog: Arc<dyn Watchdog>,
    pub secrets: Box<dyn Secrets>,
    pub saves: Arc<dyn Saves>,
}

/// What a sandbox's processes write through mounts.
#[async_trait]
pub trait Saves: Send + Sync {
    /// Waits until it is saved. Returns false if a save was refused, or one of those mounts died, since the last call.
    /// `has_ended` says that the processes have gone.
    async fn settle(&self, has_ended: bool) -> bool;
}

/// What a running program has printed.
pub trait Printout: Send + Sync {
    /// Standard output and standard error.
    fn streams(&self) -> [MutexGuard<'_, Capture>; 2];

    fn so_far(&self) -> [Captured; 2] {
        self.streams().map(|stream| stream.clone().finish())
    }

    fn clear(&self) {
        self.streams().into_iter().for_each(|mut stream| *stream = Capture::default());
    }
}

/// The secrets that a program was kept from when it started.
pub trait Secrets: Send + Sync {
    /// Whether one has been added or replaced since. The program may be able to read that one.
    /// A change of the worker's mounts counts too, since what hides the secrets may hide a new mount.
    fn have_changed(&mut self) -> bool;
}

/// A fresh folder, in which one program runs. Dropping it ends all its processes, and clears the folder away.
#[async_trait]
pub trait Sandbox: Send {
    /// What its program will print. It lags by a moment, and [`Ended`] has the rest.
    fn printout(&mut self) -> Arc<dyn Printout>;
    fn watchdog(&self) -> Arc<dyn Watchdog>;
    /// Writes a piece of an input. If that fails, a later call may be the one to say so.
    async fn append(&mut self, piece: InputPiece) -> Result<(), SandboxError>;
    /// Whether this machine has the input already. It waits for another attempt that is fetching it. After `false`,
    /// the caller must append all of this input and nothing else, and then [`share`](Sandbox::share) it.
    async fn find(&mut self, input: LargeInput) -> bool;
    async fn share(&mut self) -> Result<(), SandboxError>;
    /// Comes after the last input, and puts the large ones into the folder.
    async fn arrange(&mut self) -> Result<(), SandboxError>;
    /// Returns once the program and all that it started have gone, and its [`Saves`] are settled.
    async fn run(&mut self, command: Command) -> Result<Ended, SandboxError>;
    /// Fails if a program that seemed to succeed may have stopped early, for a signal: see [`signal_wait`].
    /// It comes last, and waits until the folder has gone if another task may need its room.
    async fn confirm(&mut self) -> Result<(), SandboxError>;
    /// Whether the program has left so little room on the disk that the next must wait until this folder has gone.
    fn is_cramped(&self) -> bool {
        false
    }
    /// The first or the next names in a folder that the program has left, at any depth, or none if there are no more.
    /// They are relative to that folder, and a folder's ends in `/`.
    async fn list(&mut self, folder: &str, is_first: bool) -> Result<Vec<String>, SandboxError>;
    /// The size of a file that the program has left.
    async fn size(&mut self, name: &str) -> Result<u64, SandboxError>;
    /// Exactly `len` bytes of such a file, and at most a block.
    async fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Bytes, SandboxError>;
}

/// At most a block of a file. A name that ends in `/` makes only a folder.
#[derive(Serialize, Deserialize)]
pub struct InputPiece {
    pub name: String,
    /// The piece at 0 makes the file, with its parents, and fails if the name is taken. Each other follows the one before.
    pub offset: u64,
    pub bytes: Bytes,
    /// The file's time from now on.
    pub time: Option<Time>,
}

/// An input that is worth keeping for other attempts.
#[derive(Clone)]
pub struct LargeInput {
    pub name: String,
    /// Inputs with the same version have the same bytes and times.
    pub version: [u8; 32],
    /// About what it takes on disk.
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SandboxError {
    /// This fails the attempt, and is what the user is told.
    Failed(String),
    /// Like `Failed`, but the [`Blame`] says whether this machine may be at fault.
    Blamed(Blame, String),
    /// A program could not be started here, and might be on another machine.
    Unstarted(String),
    /// The lease may have ended, or the worker is being stopped, which is no fault of the task's.
    Interrupted,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ended {
    pub exit: Exit,
    /// Set if the program exited with 0, but a process that it left has not done its work.
    pub leftovers: Option<Unfinished>,
    pub stdout: Captured,
    pub stderr: Captured,
    /// Whether it failed, and its folder had gone or its disk was full then.
    pub lacked_room: bool,
    /// For how long, before this report, none of its processes was seen to handle SIGTERM. Zero if nobody kept looking.
    pub without_handler: Duration,
    /// Its [`signal_wait`], which begins with this report.
    pub doubt: Duration,
    pub usage: Usage,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Unfinished {
    /// Names the processes that outlasted the wait, and were killed.
    Running(String),
    /// A process that nobody waited for has failed.
    Failed(Exit),
    /// A mount could not save what one of the processes wrote.
    Unsaved,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exit {
    Code(u8),
    Signal(u8),
    /// It was killed at its time limit.
    TimedOut,
    /// It was killed for passing its memory.
    OutOfMemory {
        limit_mb: u64,
        used_mb: u64,
    },
}

impl fmt::Display for Exit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Exit::Code(code) => write!(f, "exited with code {code}"),
            Exit::Signal(signal) => write!(f, "was killed by signal {signal}"),
            Exit::TimedOut => write!(f, "timed out"),
            Exit::OutOfMemory { limit_mb, used_mb } => write!(
                f,
                "was killed for passing its {limit_mb} MB of memory, at {used_mb} MB; raise `memory_mb` or `max_memory_mb`"
            ),
        }
    }
}
