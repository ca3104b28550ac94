//! The standard streams of a step's copies. Each copy gets all of the input, and their output is merged by whole lines.

use super::options::Options;
use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Instant;

const BLOCK_BYTES: usize = 64 << 10;
/// A longer line is passed on in pieces.
const LINE_BYTES: usize = 16 << 20;
/// A pipe takes so many bytes in one piece, however many processes write to it.
const PIPE_BUF: usize = 4096;
/// How long a step's end waits for the rest of a line that a copy's child may be writing, in milliseconds.
const LINE_PATIENCE: u8 = 200;
/// With this variable, an `srun` is only a [relay].
pub const RELAY: &str = "TABLESTACK_SLURM_RELAY";

pub struct Streams {
    input: Option<Arc<Input>>,
    printers: Vec<JoinHandle<io::Result<()>>>,
    /// Closing it tells the printers that the copies have ended.
    running: PipeWriter,
}

impl Streams {
    /// Takes the files for each copy's output and errors.
    pub fn connect(copies: &mut [Child], outputs: Vec<[File; 2]>, options: &Options) -> Result<Streams> {
        let (has_labels, holds_lines) = (options.label, options.label || !options.unbuffered);
        let input = copies.iter().any(|copy| copy.stdin.is_some()).then(Input::new).transpose()?;
        let ((end, running), mut printers) = (io::pipe()?, Vec::new());
        // Any of them may be one file, so they share a lock.
        let (outputs, end) = (Arc::new(Mutex::new(outputs)), Arc::new(end));
        let is_merged = holds_lines && copies.len() > 1;
        let width = (copies.len() - 1).to_string().len();
        for (rank, copy) in copies.iter_mut().enumerate() {
            if let Some((pipe, input)) = copy.stdin.take().zip(input.clone()) {
                thread::Builder::new().spawn(move || input.feed(pipe))?;
            }
            let pipes = [copy.stdout.take().map(OwnedFd::from), copy.stderr.take().map(OwnedFd::from)];
            for (stream, pipe) in pipes.into_iter().enumerate().filter_map(|(at, pipe)| Some((at, pipe?))) {
                let (outputs, end) = (outputs.clone(), end.clone());
                let label = has_labels.then(|| format!("{rank:width$}: "));
                let print = move || {
                    let write = |lines: &[u8]| lock(&outputs)[rank][stream].write_all(lines);
                    let open = pass_lines(pipe.into(), &end, holds_lines, |lines| match &label {
                        Some(label) => write(&labelled(label, lines)),
                        None => write(lines),
                    })?;
                    open.map_or(Ok(()), |pipe| {
                        relay(pipe, lock(&outputs)[rank][stream].try_clone()?, is_merged)
                    })
                };
                printers.push(thread::Builder::new().spawn(print)?);
            }
        }
        Ok(Streams { input, printers, running })
    }

    /// Comes when the copies have ended.
    pub fn finish(self) -> Result<()> {
        drop(self.running);
        let outcomes =
            Vec::from_iter(self.printers.into_iter().map(|it| it.join().expect("copying does not panic")));
        // A reader that has had enough, as `head`, is passed on to the copy, which gets SIGPIPE if it writes more.
        let mut failures = outcomes.into_iter().filter_map(Result::err);
        failures
            .find(|it| it.kind() != io::ErrorKind::BrokenPipe)
            .map_or(Ok(()), Err)
            .context("cannot pass on the output")?;
        let failure = self.input.and_then(|input| lock(&input.progress).failure.take());
        failure.map_or(Ok(()), Err).context("cannot pass on the input")
    }
}

/// A last line that has no end gets one, as under Slurm.
fn labelled(label: &str, lines: &[u8]) -> Vec<u8> {
    let lines = lines.split_inclusive(|&byte| byte == b'\n').map(|it| it.strip_suffix(b"\n").unwrap_or(it));
    Vec::from_iter(lines.flat_map(|line| [label.as_bytes(), line, b"\n"])).concat()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// After the `end`, it passes on only what the pipe holds, since a daemon may keep that open. It returns such a pipe.
fn pass_lines(
    mut pipe: File,
    end: &PipeReader,
    holds_lines: bool,
    print: impl Fn(&[u8]) -> io::Result<()>,
) -> io::Result<Option<File>> {
    let (mut held, mut block) = (Vec::new(), vec![0; BLOCK_BYTES]);
    loop {
        let mut sources = [end.as_fd(), pipe.as_fd()].map(|source| PollFd::new(source, PollFlags::POLLIN));
        match poll(&mut sources, PollTimeout::NONE) {
            Err(Errno::EINTR) => continue,
            outcome => outcome?,
        };
        if sources[0].any() != Some(false) {
            let is_closed = sources[1].revents().is_some_and(|it| it.contains(PollFlags::POLLHUP));
            let left = rustix::io::ioctl_fionread(&pipe)?;
            (&pipe).take(left).read_to_end(&mut held)?;
            if !is_closed && holds_lines {
                finish_line(&pipe, &mut held)?;
            }
            return print(&held).map(|()| (!is_closed).then_some(pipe));
        }
        let len = pipe.read(&mut block)?;
        if len == 0 {
            return print(&held).map(|()| None);
        }
        let lines = block[..len].iter().rposition(|&byte| byte == b'\n').map(|last| held.len() + last + 1);
        held.extend(&block[..len]);
        if let Some(whole) =
            lines.filter(|_| holds_lines).or((!holds_lines || held.len() >= LINE_BYTES).then_some(held.len()))
        {
            print(&held[..whole])?;
            held.drain(..whole);
        }
    }
}

/// It reads no byte of the next line.
fn finish_line(mut pipe: &File, held: &mut Vec<u8>) -> io::Result<()> {
    let began = Instant::now();
    while held.last().is_some_and(|&byte| byte != b'\n')
        && began.elapsed().as_millis() < LINE_PATIENCE.into()
        && poll(&mut [PollFd::new(pipe.as_fd(), PollFlags::POLLIN)], LINE_PATIENCE) == Ok(1)
        && (&mut pipe).take(1).read_to_end(held)? == 1
    {}
    Ok(())
}

/// Leaves a process behind that passes on what a copy's children still write, such as the `tee` of a `>(tee log)`.
fn relay(pipe: File, stream: File, is_merged: bool) -> io::Result<()> {
    let mut relay = Command::new(if is_merged { "/proc/self/exe" } else { "cat" });
    relay.env_clear().env("PATH", "/usr/bin:/bin").process_group(0);
    if is_merged {
        relay.arg0("srun").env(RELAY, "");
    }
    relay.stdin(pipe).stdout(stream).stderr(Stdio::null()).spawn().map(drop)
}

/// Passes standard input on by whole lines, beside other processes that do the same.
pub fn relay_lines() -> io::Result<()> {
    let [input, output] =
        [io::stdin().as_fd().try_clone_to_owned(), io::stdout().as_fd().try_clone_to_owned()];
    let (output, (no_end, _running)) = (File::from(output?), io::pipe()?);
    let print = |mut lines: &[u8]| {
        while !lines.is_empty() {
            let is_end = |&byte: &u8| byte == b'\n';
            let last = lines[..lines.len().min(PIPE_BUF)]
                .iter()
                .rposition(is_end)
                .or_else(|| lines.iter().position(is_end));
            let piece;
            (piece, lines) = lines.split_at(last.map_or(lines.len(), |it| it + 1));
            (&output).write_all(piece)?;
        }
        Ok(())
    };
    pass_lines(input?.into(), &no_end, true, print).map(drop)
}

/// Standard input is read as far as the fastest copy wants it, and kept on disk for the others, which may wait for that one.
struct Input {
    source: File,
    kept: File,
    progress: Mutex<Progress>,
    news: Condvar,
}

#[derive(Default)]
struct Progress {
    bytes: u64,
    is_being_read: bool,
    has_ended: bool,
    failure: Option<io::Error>,
}

impl Input {
    fn new() -> Result<Arc<Input>> {
        let kept = tempfile::tempfile().context("cannot keep the input in TMPDIR")?;
        let source = io::stdin().as_fd().try_clone_to_owned()?.into();
        Ok(Arc::new(Input { source, kept, progress: Mutex::default(), news: Condvar::new() }))
    }

    fn feed(&self, mut pipe: ChildStdin) {
        let (mut block, mut offset) = (vec![0; BLOCK_BYTES], 0);
        loop {
            match self.read_at(&mut block, offset) {
                // A copy need not read all of it.
                Ok(len @ 1..) if pipe.write_all(&block[..len]).is_ok() => offset += len as u64,
                Ok(_) => return,
                Err(error) => return lock(&self.progress).failure = Some(error),
            }
        }
    }

    fn read_at(&self, block: &mut [u8], offset: u64) -> io::Result<usize> {
        let progress =
            self.news.wait_while(lock(&self.progress), |it| it.bytes == offset && it.is_being_read);
        let mut progress = progress.unwrap_or_else(PoisonError::into_inner);
        if offset < progress.bytes || progress.has_ended {
            let len = block.len().min((progress.bytes - offset) as usize);
            drop(progress);
            return self.kept.read_exact_at(&mut block[..len], offset).map(|()| len);
        }
        progress.is_being_read = true;
        drop(progress);
        let read = (&self.source)
            .read(block)
            .and_then(|len| self.kept.write_all_at(&block[..len], offset).map(|()| len));
        let (mut progress, len) = (lock(&self.progress), *read.as_ref().unwrap_or(&0));
        (progress.bytes, progress.is_being_read, progress.has_ended) = (offset + len as u64, false, len == 0);
        self.news.notify_all();
        read
    }
}
