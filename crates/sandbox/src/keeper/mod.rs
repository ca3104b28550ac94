//! The keeper's process. It has one thread, which does as the worker asks until that hangs up.

mod alarms;
mod cage;
mod confine;
mod environment;
mod fence;
mod folder;
mod gauge;
mod gpus;
mod handlers;
mod inputs;
mod listing;
mod measures;
mod overlay;
mod program;
mod sentinel;
mod teller;
mod tree;

pub(crate) use folder::shortcut_for;

use crate::room::{Room, free_bytes};
use crate::secrets::Above;
use crate::talk::{self, Request};
use crate::{Confinement, Settings, files};
use bytes::Bytes;
use confine::{Covers, Forbidden};
use folder::{DiskTime, Folders};
use inputs::Inputs;
use listing::Listing;
use measures::Measures;
use nix::fcntl::OFlag;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::prctl;
use nix::sys::signal::SigSet;
use program::Watch;
use sentinel::Sentinel;
use serde::Serialize;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use tablestack_client::settling::KEEPER_NAME;
use tablestack_protocol::codec;
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::programs::{Command, FENCED_VARIABLE, WRAPPER_VARIABLE};
use tablestack_worker::sandbox::{InputPiece, SandboxError};

/// A keeper's main function. It must be called while the process has only one thread.
pub fn keep() -> io::Result<()> {
    // With its own session and name, the keeper is reached by neither Ctrl-C nor `killall tablestack`. And if it
    // dies, the worker can find its programs by that session.
    nix::unistd::setsid()?;
    prctl::set_name(KEEPER_NAME)?;
    prctl::set_child_subreaper(true)?;
    close_inherited_files()?;
    renounce_inherited_signals()?;
    let timer = take_timer()?;
    let mut line = Line(io::stdin().as_fd().try_clone_to_owned()?.into());
    let Request::Begin { settings, folder, cache } = line.hear()? else { return Ok(()) };
    let guard = match &settings.confinement {
        Confinement::None | Confinement::Fencing => Ok(Guard::None),
        Confinement::User(name) => confine::change_user(name, &settings).map(Guard::User),
        Confinement::Hiding => match confine::hide(&settings) {
            Ok(covers) => Ok(Guard::Covers(covers)),
            Err(refusal) => return line.answer(Ok(Some(refusal.to_string()))),
        },
    };
    let mut keeper = match guard.and_then(|guard| Keeper::new(&settings, folder, cache, guard, timer)) {
        Ok(keeper) => keeper,
        Err(sandbox_error) => return line.answer::<()>(Err(sandbox_error)),
    };
    // A fence allows only what exists, so it comes after the keeper's folders.
    if let Confinement::Fencing = settings.confinement {
        match fence::fence_off(&settings) {
            Ok(above) => keeper.guard = Guard::Fence(above),
            Err(refusal) => return line.answer(Ok(Some(refusal.to_string()))),
        }
    }
    line.answer(Ok(None::<String>)).and_then(|()| keeper.serve(&mut line))
}

/// Whoever started the worker may have left it files open, and even its access file.
pub(crate) fn close_inherited_files() -> io::Result<()> {
    let names = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
    let open: Vec<i32> = names.filter_map(|name| name.to_str()?.parse().ok()).collect();
    open.into_iter().filter(|&file| file > 2).for_each(|file| _ = nix::unistd::close(file));
    Ok(())
}

/// `nohup` and a script's `&` have the worker ignore signals, and its programs would inherit that, as they would a mask.
/// The keeper catches those instead, to no effect, since a program starts with the default for a signal that was caught.
/// But it must die of the two that stop a worker, or it would report the exit of a program that obeyed them.
fn renounce_inherited_signals() -> io::Result<()> {
    let status = fs::read_to_string("/proc/self/status")?;
    let ignored =
        status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    for signal in (1..=64).filter(|signal| ignored.unwrap_or(0) >> (signal - 1) & 1 == 1) {
        if [SIGINT, SIGTERM].contains(&signal) {
            signal_hook::flag::register_conditional_default(signal, Arc::new(true.into()))?;
        } else if !signal_hook::consts::FORBIDDEN.contains(&signal) {
            // The C library refuses those that it keeps for itself.
            let _ = signal_hook::flag::register(signal, Arc::default());
        }
    }
    Ok(SigSet::empty().thread_set_mask()?)
}

/// The keeper keeps no copy, so the worker sees the socket close when the program has gone.
fn take_output() -> io::Result<Stdio> {
    let output = io::stdout().as_fd().try_clone_to_owned()?;
    nix::unistd::dup2_stdout(File::open("/dev/null")?)?;
    Ok(output.into())
}

/// The worker's [timer](crate::timer) comes in the place of standard error.
fn take_timer() -> io::Result<OwnedFd> {
    let timer = io::stderr().as_fd().try_clone_to_owned()?;
    nix::unistd::dup2_stderr(File::options().write(true).open("/dev/null")?)?;
    Ok(timer)
}

/// The socket to the worker. It has no buffer, so that `poll` tells whether a request waits.
struct Line(UnixStream);

impl Line {
    fn hear(&mut self) -> io::Result<Request> {
        // A `read` that waits would also be woken whenever the worker takes an answer.
        let _ = poll(&mut [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE);
        let mut len = [0; 4];
        self.0.read_exact(&mut len)?;
        codec::decode(&self.take(u32::from_be_bytes(len) as usize)?).map_err(io::Error::other)
    }

    fn take(&mut self, len: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; len];
        self.0.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }

    fn answer_with_bytes(&mut self, answer: Result<Bytes, SandboxError>) -> io::Result<()> {
        let bytes = answer.as_ref().ok().cloned().unwrap_or_default();
        let frame = talk::frame(&answer.map(drop));
        let sent = self.0.write_vectored(&[IoSlice::new(&frame), IoSlice::new(&bytes)]).unwrap_or(0);
        self.0.write_all(frame.get(sent..).unwrap_or_default())?;
        self.0.write_all(&bytes[sent.saturating_sub(frame.len())..])
    }

    fn answer<T: Serialize>(&mut self, answer: Result<T, SandboxError>) -> io::Result<()> {
        self.0.write_all(&talk::frame(&answer))
    }
}

/// What keeps the secrets from the programs.
enum Guard {
    None,
    Covers(Covers),
    Fence(Above),
    User(Forbidden),
}

struct Keeper {
    folders: Folders,
    inputs: Inputs,
    guard: Guard,
    /// Whether it has yet to serve an attempt.
    is_new: bool,
    watch: Watch,
    measures: Measures,
    listing: Option<Listing>,
    /// When the last program ended.
    ended_at: Option<DiskTime>,
    /// A resident program has none.
    sentinel: Option<Sentinel>,
    free_at_opening: u64,
}

impl Keeper {
    fn new(
        settings: &Settings,
        home: PathBuf,
        cache: PathBuf,
        guard: Guard,
        timer: OwnedFd,
    ) -> Result<Keeper, SandboxError> {
        let watch = Watch::new(timer, settings.cgroup.clone()).map_err(cannot("watch for signals"))?;
        let folders = Folders::within(home).map_err(no_folder(&settings.scratch))?;
        let inputs = Inputs::new(cache, matches!(guard, Guard::Covers(_)));
        Ok(Keeper {
            folders,
            inputs,
            guard,
            is_new: true,
            watch,
            measures: Measures::default(),
            listing: None,
            ended_at: None,
            sentinel: None,
            free_at_opening: 0,
        })
    }

    fn serve(&mut self, line: &mut Line) -> io::Result<()> {
        let mut appended = Ok(());
        loop {
            match line.hear()? {
                Request::Append { piece, len } => {
                    let bytes = line.take(len)?;
                    appended = appended.and_then(|()| self.append(&InputPiece { bytes, ..piece }));
                }
                Request::Close => {
                    appended = Ok(());
                    self.close()
                }
                Request::Clear => {
                    appended = Ok(());
                    self.close();
                    self.inputs.discard_spares(&[]);
                    line.answer(Ok(()))?
                }
                _ if appended.is_err() => line.answer(appended.clone())?,
                Request::Open { is_resident } => line.answer(self.open(is_resident))?,
                Request::Give(inputs) => line.answer(self.inputs.give(inputs, &mut self.folders))?,
                Request::Run(command) => self.run(command, Stdio::null(), line)?,
                Request::RunResident(command) => self.run(command, take_output()?, line)?,
                Request::List { folder, is_first } => line.answer(self.list(&folder, is_first))?,
                Request::Size { name, room } => line.answer(self.size(&name, room))?,
                Request::Read { name, offset, len } => {
                    line.answer_with_bytes(self.read(&name, offset, len))?
                }
                Request::Ping => line.answer(Ok(()))?,
                Request::Begin { .. } => {}
            }
        }
    }

    fn run(&mut self, mut command: Command, input: Stdio, line: &mut Line) -> io::Result<()> {
        if let Guard::Fence(above) = &self.guard
            && environment::has(&command, WRAPPER_VARIABLE)
        {
            let folders = above.0.keys().flat_map(fs::metadata);
            let words = folders.map(|found| format!("{}:{} ", found.dev(), found.ino()));
            command.env.push((FENCED_VARIABLE.into(), words.collect()));
        }
        self.inputs.before_program();
        let ended = self.watch.run(command, input, &self.folders, line);
        self.ended_at = self.folders.home.disk_time();
        let room = Room { before: self.free_at_opening, after: self.free_bytes() };
        let is_trusted = self.inputs.after_program().and(self.require_sound_disk());
        line.answer(ended.and_then(|ended| is_trusted.map(|()| (ended, room))))
    }

    fn free_bytes(&self) -> u64 {
        free_bytes(&self.folders.home.path).unwrap_or(0)
    }

    fn require_sound_disk(&self) -> Result<(), SandboxError> {
        self.sentinel.iter().try_for_each(Sentinel::check).map_err(|error| self.lost_write(error))
    }

    fn lost_write(&self, error: io::Error) -> SandboxError {
        let scratch = self.folders.scratch().display();
        cannot(format_args!("trust its files, since the disk of {scratch} has lost a write"))(error)
    }

    fn close(&mut self) {
        (self.measures, self.listing) = (Measures::default(), None);
        self.inputs.take_back(&self.folders);
        self.folders.close()
    }

    fn open(&mut self, is_resident: bool) -> Result<bool, SandboxError> {
        let is_new = std::mem::take(&mut self.is_new);
        let is_current = match &mut self.guard {
            Guard::None => true,
            Guard::Covers(covers) => covers.are_intact(),
            Guard::Fence(above) => is_new || !above.have_changed(),
            Guard::User(forbidden) => forbidden.check()? || is_new,
        };
        if !is_current || !self.folders.is_usable() || self.require_sound_disk().is_err() {
            return Ok(false);
        }
        self.folders.open().map_err(no_folder(self.folders.scratch()))?;
        if self.sentinel.is_none() && !is_resident {
            let sentinel = Sentinel::new(&self.folders.home.path, matches!(self.guard, Guard::Covers(_)));
            self.sentinel = Some(sentinel.map_err(no_folder(self.folders.scratch()))?);
        }
        self.free_at_opening = self.free_bytes();
        Ok(true)
    }

    fn append(&mut self, piece: &InputPiece) -> Result<(), SandboxError> {
        let name = &piece.name;
        files::append(&self.folders.working(), piece)
            .map(drop)
            .map_err(cannot(format_args!("write the input {name:?} in {}", self.folders.home.path.display())))
    }

    fn output(&self, name: &str) -> Result<File, SandboxError> {
        // Opening a named pipe must not wait.
        let file = File::options()
            .read(true)
            .custom_flags(OFlag::O_NONBLOCK.bits())
            .open(self.folders.working().join(name.trim_end_matches('/')));
        let is_folder = name.ends_with('/');
        match file.and_then(|file| Ok((file.metadata()?, file))) {
            Ok((found, file)) if if is_folder { found.is_dir() } else { found.is_file() } => Ok(file),
            Ok(_) if is_folder => Err(SandboxError::Failed(format!("the output {name:?} is not a folder"))),
            Ok((found, _)) => {
                let hint = if found.is_dir() { "; to save a folder, end its name in /" } else { "" };
                Err(SandboxError::Failed(format!("the output {name:?} is not a regular file{hint}")))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.folders.working().exists() => {
                let path = self.folders.working().join(name);
                self.require_as_left(name, path.ancestors().find(|it| it.exists()))?;
                Err(SandboxError::Failed(format!(
                    "the program exited with code 0, but left no output {name:?}"
                )))
            }
            Err(error) => Err(cannot(format_args!("read the output {name:?}"))(error)),
        }
    }

    fn list(&mut self, folder: &str, is_first: bool) -> Result<Vec<String>, SandboxError> {
        if is_first {
            self.output(folder)?;
            self.listing = Some(Listing::of(self.folders.working().join(folder)));
        }
        let page = self.listing.as_mut().map_or(Ok(Vec::new()), |listing| listing.next_page(folder));
        if !page.as_ref().is_ok_and(|page| !page.is_empty()) {
            self.require_as_left(
                folder,
                self.listing.iter().flat_map(|it| &it.folders).map(PathBuf::as_path),
            )?;
        }
        let page = page?;
        // An overlay that has lost a layer lists its folders as empty.
        if page.is_empty() {
            self.inputs.after_program()?;
        }
        Ok(page)
    }

    /// Fails if a name has come or gone in one of these folders since the program ended, as when the scratch folder is
    /// cleaned. Those to which a link leads elsewhere are not the program's.
    fn require_as_left<'a>(
        &self,
        output: &str,
        folders: impl IntoIterator<Item = &'a Path>,
    ) -> Result<(), SandboxError> {
        let Some(ended_at) = self.ended_at else { return Ok(()) };
        let is_own = |folder: &Path| {
            let real_paths = folder.canonicalize().ok().zip(self.folders.working().canonicalize().ok());
            real_paths.is_none_or(|(folder, working)| folder.starts_with(working))
        };
        // A time beyond the present was set by the program, or before the clock went back.
        let is_later =
            |at: DiskTime| at > ended_at && self.folders.home.disk_time().is_none_or(|now| at <= now);
        let has_changed = |folder: &Path| {
            folder.metadata().ok().is_none_or(|it| is_later((it.mtime(), it.mtime_nsec()))) && is_own(folder)
        };
        match folders.into_iter().any(has_changed) {
            true => Err(cannot(format_args!("read the output {output:?}"))(
                "its folder changed after the program ended",
            )),
            false => Ok(()),
        }
    }

    fn size(&mut self, name: &str, room: u64) -> Result<(u64, Option<Bytes>), SandboxError> {
        let folder = self.folders.working();
        let real_paths = folder.join(name).canonicalize().ok().zip(folder.canonicalize().ok());
        let is_outside = real_paths.is_none_or(|(output, folder)| !output.starts_with(folder));
        let file = self.output(name)?;
        let size = self.measures.take(name, &file, is_outside);
        let size = size.map_err(cannot(format_args!("read the output {name:?}")))?;
        let checked = self.sentinel.iter().try_for_each(|sentinel| sentinel.check_output(&file, size));
        checked.map_err(|error| self.lost_write(error))?;
        Ok((size, (size <= room).then(|| self.read_file(name, &file, 0, size as usize)).transpose()?))
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> Result<Bytes, SandboxError> {
        self.read_file(name, &self.output(name)?, offset, len)
    }

    fn read_file(&mut self, name: &str, file: &File, offset: u64, len: usize) -> Result<Bytes, SandboxError> {
        let bytes = self.measures.read(name, file, offset, len);
        self.require_sound_disk()?;
        bytes.map_err(cannot(format_args!("read the output {name:?}")))
    }
}

/// An error for something that failed here, but might work on another machine.
pub(crate) fn cannot<E: Display>(what: impl Display) -> impl FnOnce(E) -> SandboxError {
    move |error| SandboxError::Blamed(Blame::Unclear, format!("cannot {what}: {error}"))
}

/// The scratch folder is unusable, which is the worker's fault and no task's.
pub(crate) fn no_folder(scratch: &Path) -> impl FnOnce(io::Error) -> SandboxError {
    move |error| {
        SandboxError::Blamed(Blame::Worker, format!("cannot make a folder in {}: {error}", scratch.display()))
    }
}
