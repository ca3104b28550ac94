//! The end of a keeper that has been hung up on. It should end its program and remove its folder, but that program may
//! have killed it or stopped it. Then a thread of the worker does so.

use crate::keeper::shortcut_for;
use crate::litter::remove_folder_of;
use crate::remains::{kill_all, kill_under};
use crate::timer::{Life, Timer};
use crate::warden::{Ward, Warden};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::Pid;
use std::path::PathBuf;
use std::process::Child;
use std::sync::Arc;
use std::sync::mpsc::{self, SendError};
use std::time::{Duration, Instant};
use std::{io, thread};

/// How long a keeper is left to end its program by itself.
const PATIENCE: Duration = Duration::from_millis(100);
/// The pause between two looks at a keeper doubles from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(2), Duration::from_secs(1));

/// A keeper's process. Dropping this makes sure that the process ends.
pub struct Process {
    child: Option<(Child, Life, Option<Ward>)>,
    pub folder: PathBuf,
    /// Whom it runs as, if that is not the worker's user.
    user: Option<u32>,
}

impl Process {
    pub fn new(child: Child, life: Life, folder: PathBuf, user: Option<u32>) -> Process {
        Process { child: Some((child, life, None)), folder, user }
    }

    pub fn put_under(&mut self, warden: &Warden, timer: Arc<Timer>) -> io::Result<()> {
        if let Some((child, _, ward)) = &mut self.child {
            *ward = Some(warden.watch(child, timer)?);
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let (Some(child), folder, user) = (self.child.take(), &self.folder, self.user) else { return };
        let (hand_over, take_over) = mpsc::channel();
        let reaper = move || take_over.recv().map(|(child, folder)| reap(child, folder, user));
        let _ = thread::Builder::new().name("reaper".into()).spawn(reaper);
        // No thread starts if the program has used up all the processes that its user may have.
        if let Err(SendError((child, folder))) = hand_over.send((child, folder.clone())) {
            reap(child, folder, user);
        }
    }
}

fn reap((mut keeper, life, ward): (Child, Life, Option<Ward>), folder: PathBuf, user: Option<u32>) {
    let session = Pid::from_raw(keeper.id() as i32);
    if was_cut_short(await_exit(session, &life)) {
        while kill_all(|process| process.session == session) {
            life.set_killed(kill_under(session));
            thread::sleep(Duration::from_millis(10));
        }
        drop(life);
    } else {
        life.set_killed(true);
    }
    drop(ward);
    // Even a keeper that ended well has left the folders on which its programs had mounted something.
    for folder in shortcut_for(&folder).iter().chain([&folder]) {
        remove_folder_of(user, folder);
    }
    let _ = keeper.wait();
}

/// Whether a keeper was killed or has panicked. It exits with 1 when it finds that its worker has hung up.
fn was_cut_short(status: nix::Result<WaitStatus>) -> bool {
    !matches!(status, Ok(WaitStatus::Exited(_, 0 | 1)))
}

/// A keeper that takes long may only have a large folder to remove, so it is woken and not killed.
/// It is left as a zombie, so that no stranger gets its id, which is its session's too.
fn await_exit(keeper: Pid, life: &Life) -> nix::Result<WaitStatus> {
    let began = Instant::now();
    let mut pause = PAUSES.0;
    loop {
        let status =
            waitid(Id::Pid(keeper), WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT);
        if status != Ok(WaitStatus::StillAlive) {
            return status;
        }
        if began.elapsed() >= PATIENCE {
            life.set_killed(kill_under(keeper));
            let _ = kill(keeper, Signal::SIGCONT);
        }
        thread::sleep(pause);
        pause = PAUSES.1.min(2 * pause);
    }
}
