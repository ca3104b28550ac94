//! What `/proc` says about the thread that made a request. FUSE gives only the thread's number.

use std::ffi::OsString;
use std::sync::LazyLock;
use std::{fs, io, iter};
use tablestack_client::settling::{KEEPER_NAME, socket_of, socket_of_hidden};

/// A thread, or a process by its first thread. One outside the mount's PID namespace has the number 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Thread(pub u32);

/// Ends a walk through parents, should reused numbers make a loop.
const MOST_ANCESTORS: usize = 256;

// Fields of `stat`, as proc(5) numbers them.
const SESSION: usize = 6;
const FLAGS: usize = 9;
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

    /// How many calls of the `write` family the thread has finished.
    pub fn writes_done(self) -> Option<u64> {
        field(&self.read(&format!("task/{}/io", self.0))?, "syscw:")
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

    /// The leader of the thread's session, which a terminal's or a script's programs share.
    pub fn session(self) -> Thread {
        self.stat(SESSION).map_or(Thread::UNKNOWN, |leader| Thread(leader as u32))
    }

    /// Whether the process has a descriptor of a file whose path ends in `path`.
    pub fn has_open(self, path: &str) -> bool {
        self.descriptors_of(path).next().is_some()
    }

    /// If Linux itself has given the process a `flock` on this directory, whether that lock is exclusive.
    pub fn flock_on(self, path: &str, inodes: [u64; 2]) -> Option<bool> {
        self.descriptors_of(path.trim_end_matches('/')).find_map(|descriptor| {
            let about = self.read(&format!("fdinfo/{}", descriptor.to_str()?))?;
            let lock = Vec::from_iter(text_field(&about, "lock:")?.split_ascii_whitespace());
            let [_, "FLOCK", _, mode, _, file, ..] = lock[..] else { return None };
            inodes.contains(&file.rsplit(':').next()?.parse().ok()?).then_some(mode == "WRITE")
        })
    }

    pub fn is_of_a_task(self) -> bool {
        matches!(self.keeper(), Ok(Some(_)))
    }

    /// The keeper of the task that the thread belongs to, and the name of that keeper's socket.
    pub fn keeper(self) -> io::Result<Option<(Thread, String)>> {
        let is_keeper = |name: String| name.trim_end().as_bytes() == KEEPER_NAME.to_bytes();
        let mut eldest = self;
        for process in self.lineage().skip(1) {
            if process.read("comm").is_some_and(is_keeper) {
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

    fn descriptors_of(self, path: &str) -> impl Iterator<Item = OsString> {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", self.0)).into_iter().flatten().flatten();
        descriptors
            .filter(move |it| {
                fs::read_link(it.path()).is_ok_and(|target| target.to_string_lossy().ends_with(path))
            })
            .map(|it| it.file_name())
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
        self.read("maps").is_none_or(|maps| maps.lines().filter(|line| line.contains("s ")).any(is_it))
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

    fn read(self, name: &str) -> Option<String> {
        Some(String::from_utf8_lossy(&fs::read(format!("/proc/{}/{name}", self.0)).ok()?).into_owned())
    }
}

fn field(text: &str, name: &str) -> Option<u64> {
    text_field(text, name)?.parse().ok()
}

fn text_field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}
