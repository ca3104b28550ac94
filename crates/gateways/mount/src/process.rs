//! What `/proc` says about the thread that made a request. FUSE gives only the thread's number.

use nix::time::ClockId;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, chownat, statx};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, iter};
use tablestack_client::settling::{KEEPER_NAME, socket_of, socket_of_hidden};

/// A thread, or a process by its first thread. One outside the mount's PID namespace has the number 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Thread(pub u32);

/// A process, told apart from later ones with its number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Process {
    pub id: Thread,
    /// In ticks since the machine started.
    began_at: u64,
}

impl Process {
    pub fn is_gone(self) -> bool {
        self.id.stat(START_TIME) != Some(self.began_at) || self.id.is_gone()
    }

    /// Whether this is a keeper whose worker's lease may have ended, so that its task may be running again elsewhere. It
    /// then kills its processes. But when a frozen machine wakes, they may get a turn before it does.
    pub fn has_lost_its_lease(self) -> bool {
        // The worker keeps setting a timer of the keeper's to the lease's end. Nothing else sets one to an absolute time.
        let has_run_out = |about: String| {
            text_field(&about, "settime flags:") == Some("01")
                && text_field(&about, "it_value:") == Some("(0, 0)")
        };
        let files = fs::read_dir(format!("/proc/{}/fdinfo", self.id.0)).into_iter().flatten().flatten();
        files.filter_map(|it| fs::read_to_string(it.path()).ok()).any(has_run_out) && !self.is_gone()
    }

    pub fn began_before(self, uptime: Duration) -> bool {
        self.began_at < uptime.as_millis() as u64 * rustix::param::clock_ticks_per_second() / 1000
    }
}

/// The clock by which Linux dates the starts of processes.
pub fn uptime() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().map_or(Duration::ZERO, Duration::from)
}

pub type Device = (u32, u32);

/// How Linux knows a file of this mount. It shows whichever of the entry's two numbers it has heard last.
#[derive(Clone, Copy)]
pub struct FileId {
    pub device: Option<Device>,
    pub inodes: [u64; 2],
}

pub struct Descriptor {
    link: PathBuf,
    pub device: Device,
    inode: u64,
}

impl Descriptor {
    /// Takes what Linux has cached, and so asks no file system.
    pub fn at(link: &Path) -> Option<Descriptor> {
        let it = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        Some(Descriptor {
            link: link.into(),
            device: (it.stx_dev_major, it.stx_dev_minor),
            inode: it.stx_ino,
        })
    }

    pub fn is_of(&self, file: FileId) -> bool {
        file.device == Some(self.device) && file.inodes.contains(&self.inode)
    }

    /// The descriptor may be another file's by now.
    fn change_nothing(&self, file: FileId) -> io::Result<()> {
        let held = rustix::fs::open(&self.link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let link = format!("/proc/thread-self/fd/{}", held.as_raw_fd());
        if Descriptor::at(link.as_ref()).is_some_and(|it| it.is_of(file)) {
            chownat(&held, "", None, None, AtFlags::EMPTY_PATH)?;
        }
        Ok(())
    }
}

/// A read of `/proc` that takes this long is waiting for an `exec`.
const EXEC_PATIENCE: Duration = Duration::from_secs(1);

/// Ends a walk through parents, should reused numbers make a loop.
const MOST_ANCESTORS: usize = 256;

// Fields of `stat`, as proc(5) numbers them.
const SESSION: usize = 6;
const FLAGS: usize = 9;
const START_TIME: usize = 22;
const WAIT_STATUS: usize = 52;

const PF_EXITING: u64 = 4;

impl Thread {
    pub const UNKNOWN: Thread = Thread(0);

    /// Whether `/proc` describes this thread. A `/proc` of an outer PID namespace gives the number to a stranger.
    pub fn is_visible(self) -> bool {
        static IS_OWN_PROC: LazyLock<bool> = LazyLock::new(|| {
            // `NSpid` has one number for each namespace from that of `/proc` inwards.
            let status = fs::read_to_string("/proc/self/status");
            status.is_ok_and(|status| text_field(&status, "NSpid:").is_none_or(|ids| !ids.contains('\t')))
        });
        *IS_OWN_PROC && self.ids().is_some()
    }

    pub fn process(self) -> Thread {
        self.ids().map_or(self, |(process, _)| process)
    }

    /// The thread's process, its parent, and so on.
    pub fn lineage(self) -> impl Iterator<Item = Thread> {
        let ids = iter::successors(self.ids(), |(_, parent)| parent.ids());
        ids.map(|(process, _)| process).take(MOST_ANCESTORS)
    }

    /// The lineage, as far as it lies within the thread's session or task.
    pub fn script(self) -> Vec<Process> {
        let session = self.session();
        let within = self.lineage().take_while(|it| it.session() == session && !it.is_keeper());
        within.map_while(|id| Some(Process { id, began_at: id.stat(START_TIME)? })).collect()
    }

    /// The program that the process runs.
    pub fn program(self) -> Option<PathBuf> {
        fs::read_link(format!("/proc/{}/exe", self.0)).ok()
    }

    /// Every process.
    pub fn all() -> impl Iterator<Item = Thread> {
        let names = fs::read_dir("/proc").into_iter().flatten().flatten();
        names.filter_map(|it| it.file_name().to_str()?.parse().ok().map(Thread))
    }

    /// How many calls of the `write` family the thread has finished. It must be waiting in one.
    pub fn writes_done(self) -> Option<u64> {
        field(&self.read(&format!("task/{}/io", self.0))?, "syscw:")
    }

    /// The same count, whatever the thread is doing.
    pub fn writes_done_by_now(self) -> Option<u64> {
        field(&self.read_unless_in_exec(format!("task/{}/io", self.0))?, "syscw:")
    }

    /// Whether the thread has called `close`. An exit, an `exec` and a `dup2` close files too, but drop the errors.
    pub fn is_in_close(self) -> bool {
        !self.is_exiting() && self.system_call().is_none_or(|(number, _)| number == nix::libc::SYS_close)
    }

    /// Whether the thread's `write` appends, if it has said so by a flag of `pwritev2`. FUSE does not pass those on.
    pub fn asks_to_append(self) -> Option<bool> {
        const RWF_APPEND: u64 = 0x10;
        const RWF_NOAPPEND: u64 = 0x20;
        let (_, [.., flags]) = self.system_call().filter(|(number, _)| *number == nix::libc::SYS_pwritev2)?;
        (flags & (RWF_APPEND | RWF_NOAPPEND) != 0).then_some(flags & RWF_APPEND != 0)
    }

    /// Whether the thread waits in a call that writes several buffers, if Linux says.
    pub fn is_in_writev(self) -> Option<bool> {
        use nix::libc::{SYS_pwritev, SYS_pwritev2, SYS_writev};
        self.system_call().map(|(number, _)| [SYS_writev, SYS_pwritev, SYS_pwritev2].contains(&number))
    }

    /// How many bytes the call in which the thread waits is to write in all, if Linux says.
    pub fn bytes_being_written(self) -> Option<u64> {
        use nix::libc::{SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_write, SYS_writev, UIO_MAXIOV};
        let (number, [_, address, count, ..]) = self.system_call()?;
        if [SYS_write, SYS_pwrite64].contains(&number) {
            return Some(count);
        }
        if ![SYS_writev, SYS_pwritev, SYS_pwritev2].contains(&number) || count > UIO_MAXIOV as u64 {
            return None;
        }
        // Each buffer has an address and a length.
        let mut buffers = vec![[0; 8]; 2 * count as usize];
        let memory = fs::File::open(format!("/proc/{}/mem", self.0)).ok()?;
        memory.read_exact_at(buffers.as_flattened_mut(), address).ok()?;
        buffers.chunks(2).try_fold(0u64, |sum, buffer| sum.checked_add(u64::from_ne_bytes(buffer[1])))
    }

    /// Whether the thread is known to wait in `lseek`.
    pub fn is_in_seek(self) -> bool {
        self.system_call().is_some_and(|(number, _)| number == nix::libc::SYS_lseek)
    }

    /// The number and the arguments of the call in which the thread waits. Linux may show that only to root.
    fn system_call(self) -> Option<(nix::libc::c_long, [u64; 6])> {
        let began = Instant::now();
        loop {
            let line = self.read_unless_in_exec(format!("task/{}/syscall", self.0))?;
            match Vec::from_iter(line.split_ascii_whitespace())[..] {
                // It has sent its request, and is about to wait for the answer.
                ["running"] if began.elapsed() < EXEC_PATIENCE => {
                    std::thread::sleep(Duration::from_micros(100))
                }
                [number, ref arguments @ .., _, _] => {
                    let parse = |it: &&str| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok();
                    let arguments: Vec<_> = arguments.iter().map(parse).collect::<Option<_>>()?;
                    return Some((number.parse().ok()?, arguments.try_into().ok()?));
                }
                _ => return None,
            }
        }
    }

    /// Whether this is one of the thread's supplementary groups.
    pub fn is_in_group(self, group: u32) -> bool {
        let status = self.read("status").unwrap_or_default();
        text_field(&status, "Groups:").is_some_and(|all| all.split(' ').any(|it| it.parse() == Ok(group)))
    }

    pub fn has_ended(self) -> bool {
        self != Thread::UNKNOWN && self.ids().is_none()
    }

    /// Whether a fatal signal waits for the thread, which then ends as soon as its request is answered.
    pub fn is_dying(self) -> bool {
        const SIGKILL: u64 = 1 << 8;
        let pending = |status: String| u64::from_str_radix(text_field(&status, "SigPnd:")?, 16).ok();
        self.read("status").and_then(pending).is_some_and(|signals| signals & SIGKILL != 0)
    }

    /// Whether Linux is closing the thread's files at its exit, so that no error can reach the program.
    pub fn is_exiting(self) -> bool {
        self.stat(FLAGS).is_some_and(|flags| flags & PF_EXITING != 0)
    }

    /// Whether the thread is exiting or has ended, even if its parent has yet to wait for it.
    pub fn is_gone(self) -> bool {
        self.stat(FLAGS).is_none_or(|flags| flags & PF_EXITING != 0)
    }

    /// Whether a signal is the cause of the thread's exit.
    pub fn was_killed(self) -> bool {
        self.is_exiting() && self.stat(WAIT_STATUS).is_some_and(|status| status & 0x7f != 0)
    }

    /// Whether the thread is exiting with a status that tells its parent of a failure.
    pub fn is_failing(self) -> bool {
        self.is_exiting() && self.stat(WAIT_STATUS).is_some_and(|status| status != 0)
    }

    /// The leader of the thread's session, which a terminal's or a script's programs share.
    pub fn session(self) -> Thread {
        self.stat(SESSION).map_or(Thread::UNKNOWN, |leader| Thread(leader as u32))
    }

    pub fn has_open(self, file: FileId) -> bool {
        self.descriptors().any(|it| it.is_of(file))
    }

    /// Has Linux ask the mount for the size of a file that the process has open. This waits for the answer.
    pub fn refresh(self, file: FileId) {
        // A descriptor that has been closed meanwhile needs no size.
        ask_this_mount(|| {
            self.descriptors().filter(|it| it.is_of(file)).for_each(|it| drop(fs::metadata(it.link)))
        });
    }

    /// Has Linux ask the mount to change no attribute of a file that the process has open or mapped. This waits for the
    /// answer, and returns the thread that has asked.
    pub fn change_nothing(self, file: FileId) -> Thread {
        ask_this_mount(|| {
            let mut ways = Vec::from_iter(self.descriptors().filter(|it| it.is_of(file)));
            if ways.is_empty() {
                // Only root may follow these links.
                ways.extend(self.links("map_files").filter(|it| it.is_of(file)));
            }
            ways.iter().for_each(|it| drop(it.change_nothing(file)));
        })
    }

    /// If Linux itself has given the process a `flock` on this directory, whether that lock is exclusive.
    pub fn flock_on(self, directory: FileId) -> Option<bool> {
        self.descriptors().filter(|it| it.is_of(directory)).find_map(|descriptor| {
            let about = self.read(&format!("fdinfo/{}", descriptor.link.file_name()?.to_str()?))?;
            let lock = Vec::from_iter(text_field(&about, "lock:")?.split_ascii_whitespace());
            let [_, "FLOCK", _, mode, ..] = lock[..] else { return None };
            Some(mode == "WRITE")
        })
    }

    pub fn is_of_a_task(self) -> bool {
        matches!(self.keeper(), Ok(Some(_)))
    }

    /// The keeper of the thread's task, unless `/proc` hides that.
    pub fn visible_keeper(self) -> Option<Process> {
        let id = self.lineage().skip(1).find(|it| it.is_keeper())?;
        Some(Process { id, began_at: id.stat(START_TIME)? })
    }

    /// The keeper of the task that the thread belongs to, and the name of that keeper's socket.
    pub fn keeper(self) -> io::Result<Option<(Thread, String)>> {
        let mut eldest = self;
        for process in self.lineage().skip(1) {
            if process.is_keeper() {
                return Ok(Some((process, socket_of(process.0)?)));
            }
            eldest = process;
        }
        // The option `hidepid` can end the lineage early. A keeper is then the eldest's parent, or leads its session.
        let Some(status) = eldest.read("status") else { return Ok(None) };
        let Some(parent @ 1..) = field(&status, "PPid:").map(|it| it as u32) else { return Ok(None) };
        let session = text_field(&status, "NSsid:").and_then(|ids| ids.rsplit('\t').next()?.parse().ok());
        let socket = socket_of_hidden([parent, session.unwrap_or(parent)], self.0)?;
        Ok(socket.map(|socket| (Thread(parent), socket)))
    }

    fn is_keeper(self) -> bool {
        self.read("comm").is_some_and(|name| name.trim_end().as_bytes() == KEEPER_NAME.to_bytes())
    }

    pub fn descriptors(self) -> impl Iterator<Item = Descriptor> {
        self.links("fd")
    }

    fn links(self, folder: &str) -> impl Iterator<Item = Descriptor> + use<> {
        let links = fs::read_dir(format!("/proc/{}/{folder}", self.0)).into_iter().flatten().flatten();
        links.filter_map(|link| Descriptor::at(&link.path()))
    }

    /// Whether the process has a shared, writable map of a file with one of these inode numbers. If Linux does not
    /// say, the answer is yes, which is the safe side.
    pub fn may_share_map(self, inodes: [u64; 2]) -> bool {
        let is_it = |line: &str| match Vec::from_iter(line.split_ascii_whitespace())[..] {
            [_, "rw-s" | "rwxs" | "-w-s", _, _, inode, ..] => {
                inode.parse().is_ok_and(|it| inodes.contains(&it))
            }
            _ => false,
        };
        let maps = self.read_unless_in_exec("maps".into());
        maps.is_none_or(|maps| maps.lines().filter(|line| line.contains("s ")).any(is_it))
    }

    /// The thread's process, and that process's parent.
    fn ids(self) -> Option<(Thread, Thread)> {
        let status = self.read("status")?;
        Some((Thread(field(&status, "Tgid:")? as u32), Thread(field(&status, "PPid:")? as u32)))
    }

    fn stat(self, number: usize) -> Option<u64> {
        // The second field is the program's name, which may have spaces.
        let line = self.read(&format!("task/{}/stat", self.0))?;
        line.rsplit_once(") ")?.1.split_ascii_whitespace().nth(number - 3)?.parse().ok()
    }

    /// For the files that Linux locks during an `exec`. Most kernels close files under that lock, and so may be waiting for
    /// this mount.
    fn read_unless_in_exec(self, name: String) -> Option<String> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().spawn(move || sender.send(self.read(&name))).ok()?;
        receiver.recv_timeout(EXEC_PATIENCE).ok()?
    }

    fn read(self, name: &str) -> Option<String> {
        Some(String::from_utf8_lossy(&fs::read(format!("/proc/{}/{name}", self.0)).ok()?).into_owned())
    }
}

/// Makes calls that this mount must answer, in a thread of their own. Returns that thread, which has ended.
fn ask_this_mount(calls: impl FnOnce() + Send) -> Thread {
    let work = || {
        let_go_of_fuse();
        calls();
        Thread(nix::unistd::gettid().as_raw() as u32)
    };
    std::thread::scope(|scope| scope.spawn(work).join().unwrap_or(Thread::UNKNOWN))
}

/// Leaves this thread, which must end soon, without `/dev/fuse`. No signal ends its wait for the mount's own answer. So if the
/// mount is killed meanwhile, the other threads' end must close the connection.
fn let_go_of_fuse() {
    if nix::sched::unshare(nix::sched::CloneFlags::CLONE_FILES).is_err() {
        return;
    }
    for link in fs::read_dir("/proc/thread-self/fd").into_iter().flatten().flatten() {
        if fs::read_link(link.path()).is_ok_and(|it| it == Path::new("/dev/fuse"))
            && let Ok(number) = link.file_name().to_string_lossy().parse::<std::os::fd::RawFd>()
        {
            let _ = nix::unistd::close(number);
        }
    }
}

fn field(text: &str, name: &str) -> Option<u64> {
    text_field(text, name)?.parse().ok()
}

fn text_field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}
